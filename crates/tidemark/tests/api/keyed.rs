//! Writes with an `Idempotency-Key`, and rows that expire.

use std::time::SystemTime;

use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras};

use crate::client::{Answer, Client};
use crate::{FIRST, SECOND, config, eventually, start};

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn incr(by: i64) -> Value {
    json!({"op": "incr", "table": "t", "key": "k", "field": "n", "by": by})
}

/// Sends `body` until the answer is more than "try again", as a client should.
async fn send(client: &Client, key: &str, body: Value) -> Answer {
    loop {
        let answer = client.with("Idempotency-Key", key).post("/v1/write", body.to_string()).await;
        if answer.status < 500 {
            return answer;
        }
    }
}

async fn two_replicas() -> (Cluster, Client, Client) {
    let (cluster, first) = start(2, &[]).await;
    let second = Client::of(&cluster, SECOND);
    (cluster, first, second)
}

#[tokio::test]
async fn a_repeat_gets_the_first_answer_from_any_replica() {
    let (_cluster, first, second) = two_replicas().await;
    let millis = format!("{:012x}", now() * 1000);
    let uuid_v7 = format!("{}-{}-7cc3-98c4-dc0c0c07398f", &millis[..8], &millis[8..]);
    let (prefixed, bare) = (format!("tidemark:{}.order-16", now()), format!("{}.order-17", now()));
    for key in [prefixed, bare, uuid_v7, "order-17".into()] {
        let saved = send(&first, &key, json!({"ops": [incr(500)]})).await.ok();
        let again = send(&second, &key, json!({"ops": [incr(500)]})).await.ok();
        assert_eq!((&again["saved"], &again["replayed"]), (&saved["saved"], &json!(true)));
        let read = second.after(&again).get("/v1/tables/t/rows/k").await.ok();
        assert!(read["version"]["logs"]["0"].as_u64() >= saved["saved"]["seq"].as_u64());
        send(&second, &key, json!({"ops": [incr(1)]})).await.refused(422, "key_reused");
    }
    let read = first.get("/v1/tables/t/rows/k?pull=strong&timeout_ms=60000").await.ok();
    assert_eq!(read["row"]["counters"]["n"], 2000);
    assert_eq!(first.get("/v1/digest").await.ok()["rows"], 1);
}

#[tokio::test]
async fn row_deleted_is_final_for_its_key() {
    const STRONG: &str = "/v1/write?timeout_ms=60000&pull=strong";
    let (_cluster, client) = start(1, &[]).await;
    let (keyed, body) = (client.with("Idempotency-Key", "scan"), json!({"ops": [incr(1)]}));
    client.write(&[incr(1)]).await.ok();
    let mut waiting = keyed.begin_post(STRONG, body.clone()).await;
    client.write(&[json!({"op": "delete", "table": "t", "key": "k"})]).await.ok();
    waiting.send("}").await;
    waiting.answer().await.refused(422, "row_deleted");

    let again = keyed.post(STRONG, body.to_string()).await;
    assert_eq!(again.problem(422, "row_deleted")["replayed"], true);
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn a_dated_key_gets_row_deleted_as_no_such_row() {
    const STRONG: &str = "/v1/write?timeout_ms=60000&pull=strong";
    let (_cluster, client) = start(1, &[]).await;
    let key = format!("tidemark:{}.scan", now());
    let (keyed, body) = (client.with("Idempotency-Key", &key), json!({"ops": [incr(1)]}));
    client.write(&[incr(1)]).await.ok();
    let mut waiting = keyed.begin_post(STRONG, body.clone()).await;
    client.write(&[json!({"op": "delete", "table": "t", "key": "k"})]).await.ok();
    waiting.send("}").await;
    waiting.answer().await.refused(409, "no_such_row");

    let again = keyed.post(STRONG, body.to_string()).await;
    let again = again.problem(409, "no_such_row");
    assert_eq!([&again["replayed"], &again["deleted"]], [true, true]);
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn any_other_string_of_up_to_255_bytes_is_a_plain_key() {
    let (_cluster, client) = start(1, &[]).await;
    let (longest, uuid_v4) = ("k".repeat(255), "017f22e2-79b0-4cc3-98c4-dc0c0c07398f");
    let keys = ["a", "A", "\" a\"", "a b", "é", "me@example.org", "1042.3@x", uuid_v4, &longest];
    for _ in 0..2 {
        let write = async |key| send(&client, key, json!({"ops": [incr(1)]})).await.ok();
        futures::future::join_all(keys.map(write)).await;
    }
    let read = client.get("/v1/tables/t/rows/k?pull=strong&timeout_ms=60000").await.ok();
    assert_eq!(read["row"]["counters"]["n"], keys.len());
    send(&client, &"k".repeat(256), json!({"ops": [incr(1)]})).await.refused(400, "invalid");
}

#[tokio::test]
async fn the_order_of_members_does_not_make_another_write() {
    let (_cluster, client) = start(1, &[]).await;
    let client = client.with("Idempotency-Key", &format!("tidemark:{}.x", now()));
    let write = async |value: &str| {
        let op = format!(r#"{{"op":"set","table":"t","key":"k","field":"f","value":{value}}}"#);
        client.post("/v1/write?timeout_ms=60000", format!(r#"{{"ops":[{op}]}}"#)).await
    };
    write(r#"{"at":[{"lat":1,"lon":2}],"by":"é"}"#).await.ok();
    assert_eq!(write(r#"{"by":"\u00e9","at":[{"lon":2,"lat":1}]}"#).await.ok()["replayed"], true);
    write(r#"{"at":[{"lat":2,"lon":1}],"by":"é"}"#).await.refused(422, "key_reused");
}

#[tokio::test]
async fn a_failed_if_exists_stays_failed() {
    let (_cluster, first, second) = two_replicas().await;
    let (key, body) =
        (format!("tidemark:{}.x", now()), json!({"ops": [incr(1)], "if_exists": true}));
    send(&first, &key, body.clone()).await.refused(409, "no_such_row");
    let created = second.write(&[incr(10)]).await.ok();
    let again = send(&second.after(&created), &key, body).await;
    assert_eq!(again.problem(409, "no_such_row")["replayed"], true);
}

#[tokio::test]
async fn if_exists_finds_a_row_that_was_just_saved_at_another_replica() {
    let (_cluster, first, second) = two_replicas().await;
    let update = |key| {
        let op = json!({"op": "incr", "table": "t", "key": key, "field": "n", "by": 1});
        (op.clone(), json!({"ops": [op], "if_exists": true}))
    };
    let (create, body) = update("strong");
    first.write(&[create]).await.ok();
    second.post("/v1/write?pull=strong&timeout_ms=60000", body.to_string()).await.ok();

    let (create, body) = update("keyed");
    first.write(&[create]).await.ok();
    send(&second, &format!("tidemark:{}.x", now()), body).await.ok();
}

#[tokio::test]
async fn a_key_that_only_looks_dated_is_plain_and_no_two_spellings_are_one_key() {
    let (_cluster, client) = start(1, &[]).await;
    let (now, old_uuid_v7) = (now(), "017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
    let mut keys = ["1042.3", "10.0.0.7-req-1", old_uuid_v7].map(String::from).to_vec();
    keys.extend([old_uuid_v7.to_uppercase(), format!("{}.x", now + 7200)]);
    keys.extend(["", "0", "tidemark:", "tidemark:0"].map(|start| format!("{start}{now}.x")));
    for is_repeat in [false, true] {
        for key in &keys {
            let answer = send(&client, key, json!({"ops": [incr(1)]})).await.ok();
            assert!(!is_repeat || answer["replayed"] == true, "{key}");
        }
        let read = client.get("/v1/tables/t/rows/k?pull=strong&timeout_ms=60000").await.ok();
        assert_eq!(read["row"]["counters"]["n"], keys.len());
    }
}

#[tokio::test]
async fn a_duration_that_waits_long_for_its_key_is_not_taken_for_a_wrong_clock() {
    let (_cluster, first, second) = two_replicas().await;
    let home = &send(&first, "hints", json!({"ops": [incr(1)]})).await.ok()["home"];
    let key = format!("tidemark:{}.late@{home}", now() + 18);
    let body = json!({"ops": [{"op": "expire", "table": "t", "key": "k", "after_s": 600}]});
    let keyed = second.with("Idempotency-Key", &key);
    keyed.post("/v1/write?timeout_ms=60000", body.to_string()).await.ok();
}

#[tokio::test]
async fn a_dated_key_must_carry_a_time_that_the_database_remembers() {
    let (_cluster, client) = start(1, &[]).await;
    let write = async |key: &str| send(&client, key, json!({"ops": [incr(1)]})).await;
    let old = format!("tidemark:{}.x", now() - 7200);
    assert_eq!(write(&old).await.problem(410, "key_expired")["outcome"], "unknown");
    for key in [
        "",
        "tidemark:order-17",
        &format!("tidemark:{}.x", now() + 7200),
        &format!("tidemark:{}.a@b", now()),
    ] {
        write(key).await.refused(400, "invalid");
    }
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn a_compactor_deletes_the_rows_that_are_due() {
    let cluster = Cluster::start(ClusterConfig {
        init: Extras::args(["--retire-after", "12s", "--snapshot-every", "1s"]),
        compactor: Extras::args(["--expire"]),
        ..config(1, &[])
    });
    let cluster = cluster.await.unwrap();
    let client = Client::of(&cluster, FIRST);
    let expires = |key, value| json!({"op": "set", "table": "t", "key": key, "field": "_expires", "value": value});
    let ops = [("due", json!(now())), ("later", json!(now() + 3600))];
    for value in [json!(86400), json!(0), json!(-1), json!(now() * 1000), json!(now().to_string())]
    {
        client.write(&[expires("invalid", value)]).await.refused(400, "invalid");
    }
    client.write(&ops.map(|(key, value)| expires(key, value))).await.ok();
    eventually("the row expired", async || client.keys().await == ["later"]).await;

    let expire =
        |key, after_s| json!({"op": "expire", "table": "t", "key": key, "after_s": after_s});
    client.write(&[expire("invalid", -1)]).await.refused(400, "invalid");
    client.write(&[expire("later", 1), expire("tomorrow", 86400)]).await.ok();
    eventually("the row expired", async || client.keys().await == ["tomorrow"]).await;
}
