//! Bad requests get a clear error, and change nothing.

use serde_json::{Value, json};

use crate::{set, start};

#[tokio::test]
async fn a_write_with_any_invalid_part_is_refused_whole() {
    let (_cluster, client) = start(1, &[]).await;
    let good = set("good", 1);
    let invalid_ops = [
        json!(null),
        json!(["delete", "t", "k"]),
        json!({"op": "upsert", "table": "t", "key": "k"}),
        json!({"op": "delete", "table": "t", "key": "k", "when": "now"}),
        json!({"op": "delete", "table": "t/u", "key": "k"}),
        json!({"op": "delete", "table": "t", "key": "good"}),
        json!({"op": "set", "table": "t", "key": "k", "field": "f"}),
        json!({"op": "incr", "table": "t", "key": "k", "field": "f", "by": 1.5}),
        json!({"op": "incr", "table": "t", "key": "k", "field": "f", "by": u64::MAX}),
        json!({"op": "add", "table": "t", "key": "k", "field": "f", "member": 7}),
        set("", 1),
        set(&"k".repeat(1025), 1),
        set("k", "v".repeat(65_535)),
    ];
    for invalid in invalid_ops {
        client.write(&[good.clone(), invalid]).await.refused(400, "invalid");
    }
    client.write(&[]).await.refused(400, "invalid");
    client.write(&vec![good.clone(); 1001]).await.refused(400, "invalid");

    let body = json!({"ops": [good]}).to_string();
    let invalid_bodies: [Vec<u8>; _] = [
        Vec::new(),
        b"\xff\xfe".into(),
        "[".repeat(1 << 20).into(),
        format!("{body} x").into(),
        json!([[good]]).to_string().into(),
        json!({"ops": [good], "if_exist": true}).to_string().into(),
        body.replace("good", r"\ud800").into(),
    ];
    for invalid in invalid_bodies {
        client.post("/v1/write", invalid).await.refused(400, "invalid");
    }
    client.post("/v1/write?timeout_ms=soon", &body).await.refused(400, "invalid");
    let cross_site = client.with("Sec-Fetch-Site", "cross-site");
    cross_site.post("/v1/write", &body).await.refused(403, "forbidden");
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn a_write_may_have_four_mebibytes() {
    let (_cluster, client) = start(1, &[]).await;
    let padded = |key: &str, length: usize| {
        let body = json!({"ops": [set(key, 1)]}).to_string();
        " ".repeat(length - body.len()) + &body
    };
    // The client sends all of its body before it reads, and must still get its answer.
    client.post("/v1/write", padded("over", (4 << 20) + 1)).await.refused(413, "too_large");
    let body = padded("chunked", 20 << 20);
    let head = "POST /v1/write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    let chunked = format!("{head}{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
    client.send(chunked).await.refused(413, "too_large");

    client.post("/v1/write?timeout_ms=60000", padded("within", 4 << 20)).await.ok();
    assert_eq!(client.keys().await, ["within"]);
}

#[tokio::test]
async fn an_invalid_read_is_rejected_with_its_reason() {
    let (_cluster, client) = start(1, &[]).await;
    let long = "k".repeat(1025);
    for target in [
        "/v1/tables/t/rows/",
        "/v1/tables/t/rows/%",
        "/v1/tables/t/rows/%C3",
        &format!("/v1/tables/t/rows/{long}"),
        "/v1/tables//rows/k",
        "/v1/tables/t%00/rows/k",
        "/v1/tables/t/rows/k?pull=eventually",
        "/v1/tables/t/rows/k?pul=strong",
        "/v1/tables/t/rows/k?timeout_ms=18446744073709551615",
        "/v1/tables/t/rows?limit=1001",
        "/v1/tables/t/rows?after=%FF",
        "/v1/tables/t.u/watch",
        &format!("/v1/tables/t/watch?prefix={long}"),
        "/v1/digest?vector=long",
    ] {
        assert!(client.get(target).await.problem(400, "invalid")["outcome"].is_null(), "{target}");
    }
    client.with("Last-Event-ID", "7").get("/v1/tables/t/watch").await.problem(400, "invalid");

    let too_many: Vec<Value> = vec![json!({"table": "t", "key": "k"}); 1001];
    for body in [json!({}), json!({"rows": [{"table": "t"}]}), json!({"rows": too_many})] {
        client.post("/v1/read", body.to_string()).await.problem(400, "invalid");
    }
}

#[tokio::test]
async fn a_session_token_must_be_this_databases_own() {
    let ((_ours, client), (_theirs, stranger)) = tokio::join!(start(1, &[]), start(1, &[]));
    let foreign = stranger.write(&[set("theirs", 1)]).await.ok();
    let own = client.get("/v1/tables/t/rows").await.ok();
    let own = own["session"].as_str().unwrap();
    let foreign = foreign["session"].as_str().unwrap();
    let (joined, unfinished) = (format!("{own}.{foreign}"), format!("{own}."));

    for token in [foreign, &own[1..], "AAAA", "ünïcode", &joined, &unfinished] {
        let forger = client.with("Tidemark-Session", token);
        forger.write(&[set("forged", 1)]).await.refused(400, "invalid");
        forger.get("/v1/tables/t/rows/k").await.problem(400, "invalid");
    }
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn a_request_that_is_no_api_call_gets_a_problem_response() {
    let (_cluster, client) = start(1, &[]).await;
    for target in ["/v2/status", "/v1/", "/v1/tables/t", "/console/../Cargo.toml", "*"] {
        client.get(target).await.problem(404, "not_found");
    }
    let wrong_method = client.get("/v1/write").await;
    wrong_method.refused(405, "method_not_allowed");
    assert_eq!(wrong_method.headers["allow"], "POST");

    client.send("HELO mail\r\n\r\n").await.problem(400, "invalid");
    client
        .send("POST /v1/write HTTP/1.1\r\nContent-Length: x\r\n\r\n")
        .await
        .refused(400, "invalid");
    client.get(&"/long".repeat(30_000)).await.problem(413, "too_large");

    let mut connection = client.connect().await;
    connection.send(client.request("GET", "/v1/status", "")).await;
    connection.answer().await.ok();
    connection.send("nonsense\r\n\r\n").await;
    connection.answer().await.problem(400, "invalid");
    assert!(connection.is_closed().await);
}

#[tokio::test]
async fn a_second_session_header_is_not_ignored() {
    let (_cluster, client) = start(1, &[]).await;
    let older = client.write(&[set("a", 1)]).await.ok();
    let newer = client.write(&[set("b", 1)]).await.ok();
    client.after(&older).after(&newer).write(&[set("c", 1)]).await.refused(400, "invalid");
}
