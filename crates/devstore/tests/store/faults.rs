//! The control API: each fault, whom it hits, and the counts.

use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::{Value, json};
use tidemark_devstore::{Latency, Region, Stats};

use crate::{TestStore, eventually};

const VICTIM: &str = "sydney.replica-7";

/// What came of a request.
#[derive(Debug, PartialEq)]
enum Got {
    Status(u16),
    Disconnected,
}

impl TestStore {
    pub async fn control(&self, method: Method, path: &str, body: Value) -> u16 {
        let request = self.request("", method, &format!("_store/{path}")).json(&body);
        request.send().await.unwrap().status().as_u16()
    }

    async fn set(&self, target: &str, faults: Value) {
        assert_eq!(self.control(Method::PUT, &format!("faults/{target}"), faults).await, 200);
    }

    async fn clear(&self, path: &str) {
        assert_eq!(self.control(Method::DELETE, path, Value::Null).await, 200);
    }

    async fn send(&self, who: &str, method: Method, path: &str) -> Got {
        let body = if method == Method::PUT { "bytes" } else { "" };
        match self.request(who, method, path).body(body).send().await {
            Ok(response) => Got::Status(response.status().as_u16()),
            Err(_) => Got::Disconnected,
        }
    }

    async fn put(&self, who: &str) -> Got {
        self.send(who, Method::PUT, "bkt/key").await
    }

    async fn has_counted_a_put(&self) {
        eventually("the write is under way", async || self.server.stats().requests.put == 1).await;
    }
}

#[tokio::test]
async fn a_reset_closes_the_connection_and_stores_nothing() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"cut": "reset"})).await;
    assert_eq!(store.put(VICTIM).await, Got::Disconnected);
    assert_eq!(store.peek("key").await, None);

    store.clear("faults/replica-7").await;
    assert_eq!(store.put(VICTIM).await, Got::Status(200));
}

#[tokio::test]
async fn a_black_hole_never_answers_and_stores_nothing() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"cut": "drop"})).await;
    assert!(tokio::time::timeout(Duration::from_secs(1), store.put(VICTIM)).await.is_err());
    assert_eq!(store.peek("key").await, None);
    assert_eq!(store.server.stats().requests.put, 0);
}

#[tokio::test]
async fn a_cut_drops_an_answer_that_was_in_flight() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"land_late": 1, "late_ms": 3_000})).await;
    let cut_meanwhile = async {
        eventually("the read is under way", async || store.server.stats().requests.get == 1).await;
        store.set("replica-7", json!({"cut": "reset"})).await;
    };
    let (got, ()) = tokio::join!(store.send(VICTIM, Method::GET, "bkt/key"), cut_meanwhile);
    assert_eq!(got, Got::Disconnected);
}

#[tokio::test]
async fn a_fault_can_be_limited_to_reads_or_to_writes() {
    let store = TestStore::start(Latency::None);
    for cut in ["reads", "writes"] {
        store.set("replica-7", json!({"cut": "reset", "only": cut})).await;
        for (method, path, access) in [
            (Method::GET, "bkt/key", "reads"),
            (Method::HEAD, "bkt/key", "reads"),
            (Method::GET, "bkt?list-type=2", "reads"),
            (Method::PUT, "bkt/key", "writes"),
            (Method::DELETE, "bkt/key", "writes"),
            (Method::POST, "bkt?delete", "writes"),
        ] {
            let got = store.send(VICTIM, method.clone(), path).await;
            assert_eq!(got == Got::Disconnected, access == cut, "{method} {path} with {cut} cut");
        }
    }
}

#[tokio::test]
async fn a_write_whose_answer_is_lost_has_landed() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"lose_answer": 1})).await;
    assert_eq!(store.put(VICTIM).await, Got::Disconnected);
    assert_eq!(store.peek("key").await.unwrap(), "bytes");
}

#[tokio::test]
async fn a_late_write_lands_after_its_client_has_seen_it_fail() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"land_late": 1, "late_ms": 700})).await;
    let sent = Instant::now();
    assert_eq!(store.put(VICTIM).await, Got::Disconnected);

    eventually("the write has landed", async || store.server.stats().objects == 1).await;
    assert!(sent.elapsed() >= Duration::from_millis(700));
    assert_eq!(store.peek("key").await.unwrap(), "bytes");
}

#[tokio::test]
async fn a_write_lands_even_if_its_client_disconnects_while_it_is_in_flight() {
    let store = TestStore::start(Latency::Standard);
    tokio::select! {
        _ = store.put(VICTIM) => {}
        () = store.has_counted_a_put() => {}
    }
    eventually("the write has landed", async || store.peek("key").await.is_some()).await;
}

#[tokio::test]
async fn a_503_or_a_409_stores_nothing() {
    let store = TestStore::start(Latency::None);
    for (fault, put, get) in [("unavailable", 503, 503), ("conflict", 409, 404)] {
        store.set("replica-7", json!({fault: 1})).await;
        assert_eq!(store.put(VICTIM).await, Got::Status(put));
        assert_eq!(store.send(VICTIM, Method::GET, "bkt/key").await, Got::Status(get));
        assert_eq!(store.peek("key").await, None);
    }
}

#[tokio::test]
async fn a_probability_hits_about_that_share_of_requests() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"unavailable": 0.25})).await;
    let mut hit = 0;
    for _ in 0..1_000 {
        hit += u32::from(store.send(VICTIM, Method::GET, "bkt/key").await == Got::Status(503));
    }
    // Seven standard deviations each way.
    assert!((150..350).contains(&hit), "{hit} of 1,000");
}

#[tokio::test]
async fn a_target_is_a_name_a_region_or_everyone() {
    let store = TestStore::start(Latency::None);
    let clients = [VICTIM, "sydney.replica-70", "london.replica-8", "test"];
    for (target, how_many) in [("replica-7", 1), ("region:sydney", 2), ("all", 4)] {
        store.set(target, json!({"unavailable": 1})).await;
        for (position, client) in clients.into_iter().enumerate() {
            let expected = Got::Status(if position < how_many { 503 } else { 200 });
            assert_eq!(store.put(client).await, expected, "{client} with a fault on {target}");
        }
        assert_eq!(store.control(Method::GET, "healthz", Value::Null).await, 200);
        store.clear("faults").await;
    }
}

#[tokio::test]
async fn a_target_may_be_percent_encoded() {
    let store = TestStore::start(Latency::None);
    for target in ["region%3Asydney", "region%3asydney", "dock%2B7"] {
        store.set(target, json!({"unavailable": 1})).await;
        assert_eq!(store.put("sydney.dock+7").await, Got::Status(503), "{target}");
        store.clear(&format!("faults/{target}")).await;
    }
}

#[tokio::test]
async fn a_mistaken_fault_is_refused_rather_than_ignored() {
    let store = TestStore::start(Latency::None);
    for (path, body) in [
        ("faults/all", json!({"unavailable": 10})),
        ("faults/all", json!({"unavailible": 1})),
        ("faults/all", json!({"cut": "sever"})),
        ("faults/region:paris", json!({"cut": "drop"})),
    ] {
        assert_eq!(store.control(Method::PUT, path, body).await, 400);
    }
    assert_eq!(store.put(VICTIM).await, Got::Status(200));
}

#[tokio::test]
async fn requests_and_bytes_are_counted_for_each_client() {
    let store = TestStore::start(Latency::None);
    store.put(VICTIM).await;
    store.send(VICTIM, Method::GET, "bkt/key").await;
    store.send(VICTIM, Method::HEAD, "bkt/key").await;
    store.send("us-east.compactor-0", Method::GET, "bkt/key").await;
    store.put("local.import").await;
    store.send("local.import", Method::DELETE, "bkt/other").await;

    let answer = store.request("", Method::GET, "_store/stats").send().await.unwrap();
    let stats: Value = answer.json().await.unwrap();
    let client = |region: Value, [put, get, delete]: [u32; 3], up: u32, down: u32| {
        let requests = json!({"put": put, "get": get, "list": 0, "delete": delete});
        let gets = match get {
            0 => json!({}),
            _ => {
                json!({"other": {"requests": get, "hits": get, "repeats": get - 1, "not_found": 0}})
            }
        };
        // The test's clients share one connection, which counts for the first to use it.
        let connections = u32::from(region == "sydney");
        json!({
            "region": region, "requests": requests, "bytes_up": up, "bytes_down": down,
            "connections": connections, "throttled": 0, "gets": gets,
        })
    };
    let expected = json!({
        "latency": "none",
        "requests": {"put": 2, "get": 3, "list": 0, "delete": 1},
        "cross_region_bytes": 10,
        "objects": 1,
        "bytes": 5,
        "clients": {
            "replica-7": client(json!("sydney"), [1, 2, 0], 5, 5),
            "compactor-0": client(json!("us-east"), [0, 1, 0], 0, 5),
            "import": client(Value::Null, [1, 0, 1], 5, 0),
        },
    });
    assert_eq!(stats, expected);

    let dollars = serde_json::from_value::<Stats>(stats).unwrap().dollars(Region::HOME);
    assert!((dollars - 0.000_011_200_59).abs() < 1e-12, "{dollars}");
}

#[tokio::test]
async fn gets_are_counted_by_folder_whatever_the_layout_inside_it() {
    let store = TestStore::start(Latency::None);
    for path in ["bkt/db/tides/0a/1/5", "bkt/logs/tides/00c0ffee/1/0a/5"] {
        for method in [Method::GET, Method::PUT, Method::GET, Method::GET] {
            store.send(VICTIM, method, path).await;
        }
    }
    store.send(VICTIM, Method::GET, "bkt/db/manifest").await;

    let gets = json!(store.server.stats().clients["replica-7"].gets);
    let expected = json!({
        "tides": {"requests": 6, "hits": 4, "repeats": 2, "not_found": 2},
        "manifest": {"requests": 1, "hits": 0, "repeats": 0, "not_found": 1},
    });
    assert_eq!(gets, expected);
}

#[tokio::test]
async fn the_delays_of_all_targets_of_a_client_add_up() {
    let store = TestStore::start(Latency::None);
    for target in ["region:sydney", "all"] {
        store.set(target, json!({"delay_ms": 150})).await;
    }
    let sent = Instant::now();
    assert_eq!(store.put(VICTIM).await, Got::Status(200));
    assert!(sent.elapsed() >= Duration::from_millis(300));
}

#[tokio::test]
async fn one_folder_can_be_denied() {
    let store = TestStore::start(Latency::None);
    store.set("replica-7", json!({"denied": 1, "folder": "snapshots"})).await;
    for (key, status) in [("db/snapshots/0a/1", 403), ("db/tides/1", 200), ("db/snapshots", 200)] {
        let got = store.send(VICTIM, Method::PUT, &format!("bkt/{key}")).await;
        assert_eq!((got, store.peek(key).await.is_some()), (Got::Status(status), status == 200));
    }
}
