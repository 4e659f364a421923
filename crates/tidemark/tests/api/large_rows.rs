//! A row past 64 MiB, and reading a row in pages.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::client::Client;
use crate::{eventually, set, start};

/// The row of each page.
async fn pages(client: &Client, path: &str, limit: usize) -> Vec<Value> {
    let (mut rows, mut after) = (Vec::new(), String::new());
    loop {
        let query = format!("limit={limit}&after={after}&timeout_ms=60000");
        let mut page = client.get(&format!("{path}&{query}")).await.ok();
        rows.push(page["row"].take());
        let Some(next) = page["next"].as_str() else { return rows };
        after = utf8_percent_encode(next, NON_ALPHANUMERIC).to_string();
    }
}

#[tokio::test]
async fn pages_have_registers_then_counters_then_members() {
    let (_cluster, client) = start(1, &[]).await;
    let on = |op: &str, name: &str, value: Value| json!({"op": op, "table": "t", "key": "a/b", "field": "f", name: value});
    let add = |member: &str| on("add", "member", json!(member));
    let ops = [add("x/y"), add(""), add("z"), on("incr", "by", json!(2)), set("a/b", 1)];
    let client = client.after(&client.write(&ops).await.ok());

    let row = |registers, counters, sets| json!({"table": "t", "key": "a/b", "registers": registers, "counters": counters, "sets": sets});
    let expected = [
        row(json!({"f": 1}), json!({"f": 2}), json!({})),
        row(json!({}), json!({}), json!({"f": ["", "x/y"]})),
        row(json!({}), json!({}), json!({"f": ["z"]})),
    ];
    assert_eq!(pages(&client, "/v1/tables/t/fields?key=a%2Fb", 2).await, expected);
    assert_eq!(pages(&client, "/v1/tables/t/fields?key=a%2Fb", 1).await.len(), 5);
    assert_eq!(pages(&client, "/v1/tables/t/fields?key=none", 1).await, [Value::Null]);
    for query in ["after=f", "after=sets/f", "after=registers/a+b", "limit=10001"] {
        client.get(&format!("/v1/tables/t/fields?key=a&{query}")).await.problem(400, "invalid");
    }
}

#[tokio::test]
async fn a_row_past_the_limit_is_refused_whole_and_named_by_scans_and_watches() {
    let (_cluster, mut client) = start(1, &[]).await;
    let value = "v".repeat(65_000);
    for write in 0..18 {
        let op = |n| json!({"op": "set", "table": "t", "key": "b c", "field": format!("f{write}-{n}"), "value": value});
        let ops: Vec<_> = (0..60).map(op).collect();
        eventually("the write is saved", async || client.write(&ops).await.status == 200).await;
    }
    let mut watch = client.connect().await;
    watch
        .send(client.request("GET", "/v1/tables/t/watch?prefix=b&pull=strong&timeout_ms=60000", ""))
        .await;
    assert_eq!(watch.head().await.status, 200);
    client = client.after(&client.write(&[set("a", 1), set("b c", 1), set("d", 1)]).await.ok());

    let refusal = client.get("/v1/tables/t/rows/b%20c?timeout_ms=60000").await;
    let detail = refusal.problem(413, "too_large")["detail"].to_string();
    assert!(detail.contains("GET /v1/tables/t/fields?key=b%20c"), "{detail}");

    let scan = client.get("/v1/tables/t/rows?timeout_ms=60000").await;
    assert_eq!(scan.ok_keys(), ["a", "d"]);
    assert_eq!(scan.ok()["too_large"], json!(["b c"]));

    let pages = pages(&client, "/v1/tables/t/fields?key=b%20c", 1000).await;
    let counts = pages.iter().map(|row| row["registers"].as_object().unwrap().len());
    assert_eq!((counts.sum::<usize>(), pages.len()), (18 * 60 + 1, 17));

    let mut events = String::new();
    while !events.contains("data: ") {
        events += &watch.chunk().await.unwrap();
    }
    assert!(events.contains("event: too_large\n") && events.contains(r#""key":"b c""#), "{events}");
}
