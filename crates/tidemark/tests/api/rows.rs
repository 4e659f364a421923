//! Good requests, and the exact shape of their answers.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::client::Client;
use crate::{SECOND, set, start};

#[tokio::test]
async fn a_session_reads_its_write_on_another_replica() {
    let (cluster, client) = start(2, &[]).await;
    let on = |op: &str, name: &str, value: Value| json!({"op": op, "table": "t", "key": "S1", "field": "f", name: value});
    let ops = [
        set("S1", Value::Null),
        on("incr", "by", json!(-2)),
        on("add", "member", json!("b")),
        on("add", "member", json!("a")),
    ];
    let saved = client.write(&ops).await.ok();
    let (log, seq) = (saved["saved"]["log"].to_string(), saved["saved"]["seq"].as_u64().unwrap());

    let other = Client::of(&cluster, SECOND).after(&saved);
    let answer = other.get("/v1/tables/t/rows/S1?timeout_ms=60000").await;
    assert!(["hit", "miss"].contains(&&*answer.headers["tidemark-cache"]));
    let read = answer.ok();
    let row = json!({
        "table": "t", "key": "S1",
        "registers": {"f": null}, "counters": {"f": -2}, "sets": {"f": ["a", "b"]},
    });
    assert_eq!(read["row"], row);
    assert!(read["version"]["logs"][log].as_u64().unwrap() >= seq);
    assert!(read["stale"].is_boolean() && read["age_ms"].is_u64() && read["session"].is_string());

    let names = json!({"rows": [{"table": "t", "key": "none"}, {"table": "t", "key": "S1"}]});
    let many = other.post("/v1/read?vector=short", names.to_string()).await.ok();
    assert_eq!(many["rows"], json!([null, row]));
    assert!(many["version"]["plus"].is_object() && many["version"]["logs"].is_null());

    let (here, there) = (client.get("/v1/digest").await.ok(), other.get("/v1/digest").await.ok());
    assert_eq!((&here["digest"], &here["rows"]), (&there["digest"], &json!(1)));
}

#[tokio::test]
async fn joined_tokens_stand_for_all_that_each_has_seen() {
    let (cluster, first) = start(2, &[]).await;
    let second = Client::of(&cluster, SECOND);
    for round in 0..10 {
        let (a, b) = ([set("a", round)], [set("b", round)]);
        let saved = <[_; 2]>::from(tokio::join!(first.write(&a), second.write(&b)));
        let tokens = saved.map(|answer| answer.ok()["session"].as_str().unwrap().to_owned());
        let reader = [&first, &second][round % 2].with("Tidemark-Session", &tokens.join("."));
        let page = reader.get("/v1/tables/t/rows?pull=none&timeout_ms=60000").await.ok();
        for row in 0..2 {
            assert_eq!(page["rows"][row]["registers"]["f"], round);
        }
    }
}

#[tokio::test]
async fn any_text_is_a_key() {
    let (_cluster, client) = start(1, &[]).await;
    let longest = "🌊".repeat(256);
    let mut keys = [
        ".", "..", "a/../b", "/", "%", "%41", "a b+c", "?#&=", "\0", "a\nb", "rows", "é", &longest,
    ];
    client.write(&keys.map(|key| set(key, key))).await.ok();

    let encode = |key: &str| utf8_percent_encode(key, NON_ALPHANUMERIC).to_string();
    for key in keys {
        let read = client.get(&format!("/v1/tables/t/rows/{}", encode(key))).await.ok();
        assert_eq!(read["row"]["registers"]["f"], key);
    }

    let (mut paged, mut after) = (Vec::new(), Some(String::new()));
    while let Some(key) = after {
        let page = client.get(&format!("/v1/tables/t/rows?limit=2&after={}", encode(&key))).await;
        paged.extend(page.ok_keys());
        after = page.ok()["next"].as_str().map(str::to_owned);
    }
    keys.sort_unstable();
    assert_eq!(paged, keys);
    assert_eq!(client.get("/v1/tables/t/rows?prefix=%25").await.ok_keys(), ["%", "%41"]);
}

#[tokio::test]
async fn numbers_keep_every_digit() {
    let (_cluster, client) = start(1, &[]).await;
    let most = r#"{"op":"incr","table":"t","key":"k","field":"f","by":9223372036854775807}"#;
    let value = r#"{"op":"set","table":"t","key":"k","field":"f","value":[1.10, 1e400]}"#;
    client.post("/v1/write", format!(r#"{{"ops":[{most},{most},{most},{value}]}}"#)).await.ok();

    let read = client.get("/v1/tables/t/rows/k").await.body;
    assert!(read.contains(r#"{"f":[1.10,1e400]},"counters":{"f":27670116110564327421}"#), "{read}");
}

#[tokio::test]
async fn if_exists_creates_nothing() {
    let (_cluster, client) = start(1, &[]).await;
    let guarded = json!({"ops": [set("S1", 2)], "if_exists": true}).to_string();
    client.post("/v1/write", &guarded).await.refused(409, "no_such_row");
    assert!(client.keys().await.is_empty());

    client.write(&[set("S1", 1)]).await.ok();
    client.post("/v1/write", &guarded).await.ok();
}

#[tokio::test]
async fn one_connection_carries_requests_back_to_back() {
    let (_cluster, client) = start(1, &[]).await;
    let body = json!({"ops": [set("S1", 1)]}).to_string();
    let chunked = format!(
        "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n",
        body.len()
    );
    let mistake = client.request("POST", "/v1/write", "{");
    let read = client.request("GET", "/v1/tables/t/rows", "");

    let mut connection = client.connect().await;
    connection.send([chunked.as_bytes(), &mistake, &read].concat()).await;
    connection.answer().await.ok();
    connection.answer().await.refused(400, "invalid");
    assert_eq!(connection.answer().await.ok_keys(), ["S1"]);
}
