//! The memory for answers in progress.

use futures::future::join_all;
use serde_json::json;

use crate::{eventually, set, start};

#[tokio::test]
async fn reads_beyond_the_budget_get_429_and_small_requests_succeed() {
    let (_cluster, client) = start(1, &[]).await;
    for batch in 0..8 {
        let large = |number| set(&format!("large-{batch}-{number}"), "v".repeat(60_000));
        client.write(&(0..60).map(large).collect::<Vec<_>>()).await.ok();
    }
    client.write(&[set("small", 1)]).await.ok();

    // Each answer has 29 MB, which is more than the sockets on the way can hold.
    let name = |at| json!({"table": "t", "key": format!("large-{}-{}", at / 60, at % 60)});
    let all = json!({"rows": Vec::from_iter((0..480).map(name))}).to_string();
    let read = client.request("POST", "/v1/read?timeout_ms=60000", &all);
    let unread = join_all((0..20).map(async |_| {
        let mut connection = client.connect().await;
        connection.send(&read).await;
        (connection.head().await.status, connection)
    }))
    .await;
    let count = |status| unread.iter().filter(|(got, _)| *got == status).count();
    assert!((1..=3).contains(&count(200)) && count(200) + count(429) == 20, "{}", count(200));
    let reserved = async || client.metric("tidemark_answer_bytes").await.unwrap();
    assert!(reserved().await <= f64::from(64 << 20));

    assert_eq!(client.get("/v1/tables/t/rows?prefix=small").await.ok_keys(), ["small"]);
    client.get("/v1/tables/t/rows/large-0-0").await.ok();
    let names = json!({"rows": [{"table": "t", "key": "small"}]});
    client.post("/v1/read", names.to_string()).await.ok();
    client.write(&[set("small", 2)]).await.ok();

    drop(unread);
    eventually("the memory is given back", async || reserved().await == 0.0).await;
    assert_eq!(client.send(&read).await.ok_keys().len(), 480);
}
