//! The `cloud` profile over sockets. Only lower bounds on times are asserted, since a busy machine
//! makes anything slower. The exact figures are tested beside the model.

use std::io::Read;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use reqwest::{Method, RequestBuilder};
use tidemark_devstore::Latency;

use crate::TestStore;

const SYDNEY: Duration = Duration::from_millis(200);

/// Sends a request until it escapes the profile's rare errors. Returns the body and the whole time.
async fn timed(request: RequestBuilder) -> (bytes::Bytes, Duration) {
    let sent = Instant::now();
    loop {
        let answer = request.try_clone().unwrap().send().await.unwrap();
        if !answer.status().is_server_error() {
            return (answer.bytes().await.unwrap(), sent.elapsed());
        }
    }
}

#[tokio::test]
async fn a_new_connection_pays_a_handshake_and_slow_start_in_each_direction() {
    let store = TestStore::start(Latency::Cloud);
    let content: Vec<u8> = (0..3_000_000_u32).map(|n| (n % 251) as u8).collect();
    // Three million bytes need eight round trips: 14,480 * (2^7 - 1) is less.
    let put = store.request("sydney.replica", Method::PUT, "bkt/key").body(content.clone());
    let (_, time) = timed(put).await;
    assert!(time >= (2 + 8) * SYDNEY, "{time:?}");

    let (body, time) = timed(store.request("sydney.replica", Method::GET, "bkt/key")).await;
    assert!(time >= 8 * SYDNEY, "{time:?}");
    assert!(body == content);
}

#[tokio::test]
async fn the_harsh_profile_repeats_slow_start_on_an_idle_connection() {
    let store = TestStore::start(Latency::Harsh);
    // These bytes need four round trips from the first window.
    store.client("observer").put(&"key".into(), vec![7; 150_000].into()).await.unwrap();
    let get = || timed(store.request("sydney.replica", Method::GET, "bkt/key"));
    get().await;
    get().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let (_, time) = get().await;
    assert!(time >= 4 * SYDNEY, "{time:?}");
}

#[tokio::test]
async fn the_service_time_depends_on_the_kind_of_request() {
    let store = TestStore::start(Latency::Cloud);
    store.client("observer").put(&"key".into(), "bytes".into()).await.unwrap();
    // Each bound is five standard errors under the median of 41 draws, and over the next class's.
    for (method, path, at_least_ms) in [
        (Method::PUT, "bkt/other", 45),
        (Method::DELETE, "bkt/other", 45),
        (Method::GET, "bkt/key", 16),
        (Method::GET, "bkt?list-type=2", 16),
        (Method::GET, "bkt/missing", 7),
        (Method::HEAD, "bkt/key", 7),
    ] {
        let mut times = Vec::new();
        for _ in 0..41 {
            let request = store.request("us-east.replica", method.clone(), path).body("");
            times.push(timed(request).await.1);
        }
        times.sort();
        assert!(times[20].as_millis() >= at_least_ms, "{method} {path}: {:?}", times[20]);
    }
}

#[tokio::test]
async fn a_connection_is_closed_after_100_requests() {
    let store = TestStore::start(Latency::Cloud);
    for number in 1..=201 {
        let request = store.request("us-east.replica", Method::GET, "bkt/missing");
        let answer = request.send().await.unwrap();
        assert_eq!(answer.headers().contains_key("connection"), number % 100 == 0, "{number}");
        answer.bytes().await.unwrap();
    }
    assert_eq!(store.server.stats().clients["replica"].connections, 3);
}

#[test]
fn a_connection_is_closed_after_20_seconds_of_silence() {
    let store = TestStore::start(Latency::Cloud);
    let [mut unused, mut used] = [(); 2].map(|()| TcpStream::connect(store.server.addr()).unwrap());
    std::thread::sleep(Duration::from_secs(1));
    let sent = Instant::now();
    let request = b"GET /bkt/key HTTP/1.1\r\nauthorization: x Credential=london.replica/\r\n\r\n";
    std::io::Write::write_all(&mut used, request).unwrap();

    for stream in [&mut used, &mut unused] {
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
        assert!(sent.elapsed() >= Duration::from_secs(20));
    }
}

#[tokio::test]
async fn a_create_that_is_overtaken_gets_409_and_a_later_one_412() {
    let store = TestStore::start(Latency::Harsh);
    let create = async |key: &str| loop {
        let put = store.request("us-east.replica", Method::PUT, key).header("if-none-match", "*");
        let status = put.body("a").send().await.unwrap().status();
        if !status.is_server_error() {
            return status.as_u16();
        }
    };
    // On a busy machine, the PUTs of one round may not overlap.
    for round in 0..100 {
        let key = format!("bkt/{round}");
        let mut statuses = futures::future::join_all([&key; 8].map(|key| create(key))).await;
        statuses.sort_unstable();
        assert!(statuses[0] == 200 && statuses[1..].iter().all(|it| [409, 412].contains(it)));
        assert_eq!(create(&key).await, 412);
        if statuses.contains(&409) {
            return;
        }
    }
    panic!("no create got a 409");
}
