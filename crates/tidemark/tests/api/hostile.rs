//! Clients that are slow, that are too many, or that have gone.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::client::Client;
use crate::{FIRST, SECOND, eventually, set, start};

/// A whole write, as it goes on the wire.
fn write(client: &Client, key: &str, query: &str) -> Vec<u8> {
    client.request("POST", &format!("/v1/write{query}"), json!({"ops": [set(key, 1)]}).to_string())
}

#[tokio::test]
async fn a_write_whose_client_has_disconnected_is_never_stamped() {
    let (cluster, client) = start(1, &[]).await;
    // The harness keeps a connection of its own.
    let connections = async || client.metric("tidemark_http_connections").await.unwrap();
    let others = connections().await;
    let mut pooled = Vec::new();
    for _ in 0..10 {
        let mut connection = client.connect().await;
        connection.send(client.request("GET", "/healthz", "")).await;
        connection.answer().await;
        pooled.push(connection);
    }

    // Far too short a pause for the replica to notice that it was paused. When it resumes, each
    // request is in its socket with the FIN behind it.
    cluster.pause(FIRST).unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    for mut connection in pooled {
        connection.send(write(&client, "pooled", "")).await;
        client.connect().await.send(write(&client, "fresh", "")).await;
        // With a second request unread, the server does not read on as far as the FIN.
        client.connect().await.send(write(&client, "pipelined", "").repeat(2)).await;
    }
    cluster.resume(FIRST).unwrap();

    eventually("the connections are gone", async || connections().await <= others).await;
    eventually("a write is saved", async || client.write(&[set("waited", 1)]).await.status == 200)
        .await;
    assert_eq!(client.keys().await, ["waited"]);
    // Otherwise the writes never got as far as the check, and this has tested nothing.
    assert!(client.metric("tidemark_abandoned_writes_total").await > Some(0.0));
}

#[tokio::test]
async fn a_write_whose_client_disconnects_during_the_wait_for_its_session_is_never_stamped() {
    let (cluster, first) = start(2, &[]).await;
    let second = Client::of(&cluster, SECOND);
    let connections = async || second.metric("tidemark_http_connections").await.unwrap();
    let others = connections().await;

    cluster.cut(SECOND).await.unwrap();
    let following = second.after(&first.write(&[set("first", 1)]).await.ok());
    let mut connection = following.connect().await;
    connection.send(write(&following, "pipelined", "").repeat(2)).await;
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    drop(connection);
    cluster.heal(SECOND).await.unwrap();

    eventually("the connection is gone", async || connections().await <= others).await;
    let saved = async || following.write(&[set("waited", 1)]).await.status == 200;
    eventually("a write is saved", saved).await;
    assert_eq!(second.keys().await, ["first", "waited"]);
    assert!(second.metric("tidemark_abandoned_writes_total").await > Some(0.0));
}

#[tokio::test]
async fn a_write_that_waits_long_behind_another_request_on_its_connection_is_refused() {
    let (cluster, client) = start(2, &[]).await;
    let home = Client::of(&cluster, SECOND).get("/readyz").await.ok()["home"].clone();
    // Away from its key's home, this write waits for at least 5 s.
    let born = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3;
    let keyed = client.with("Idempotency-Key", &format!("tidemark:{born}.slow@{home}"));
    let slow = write(&keyed, "slow", "?timeout_ms=30000");

    let (mut together, mut apart) = (client.connect().await, client.connect().await);
    let mut patient = client.connect().await;
    together.send([slow.clone(), write(&client, "together", "")].concat()).await;
    apart.send(&slow).await;
    patient.send(&slow).await;
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    apart.send(write(&client, "apart", "")).await;
    for mut connection in [together, apart] {
        connection.answer().await.ok();
        let refusal = connection.answer().await;
        refusal.refused(503, "not_ready");
        // So no write behind it can pass for a new one.
        assert_eq!(refusal.headers["connection"], "close");
    }

    // A write that is sent after a slow answer has not waited.
    patient.answer().await.ok();
    patient.send(write(&client, "patient", "")).await;
    patient.answer().await.ok();
    assert_eq!(client.keys().await, ["patient", "slow"]);
}

#[tokio::test]
async fn a_write_that_waits_long_behind_an_unread_answer_is_refused() {
    let (_cluster, client) = start(1, &[]).await;
    for batch in 0..4 {
        let rows = (0..60).map(|row| set(&format!("large-{batch}-{row}"), "v".repeat(60_000)));
        let body = json!({"ops": Vec::from_iter(rows)}).to_string();
        client.post("/v1/write?timeout_ms=60000", body).await.ok();
    }
    let scan = client.request("GET", "/v1/tables/t/rows?limit=1000&timeout_ms=60000", "");
    let mut connection = client.connect().await;
    // The answers together are larger than the buffers of the sockets.
    connection.send([scan.repeat(4), write(&client, "behind", "")].concat()).await;
    tokio::time::sleep(std::time::Duration::from_millis(2500)).await;
    for _ in 0..4 {
        connection.answer().await;
    }
    connection.answer().await.refused(503, "not_ready");
}

#[tokio::test]
async fn slow_headers_and_bodies_run_out_of_time() {
    let (_cluster, client) = start(1, &[]).await;
    let mut idle = client.connect().await;

    let request = write(&client, "slow", "?timeout_ms=300");
    let (most, rest) = request.split_at(request.len() - 1);
    let mut slow_body = client.connect().await;
    slow_body.send(most).await;
    slow_body.answer().await.refused(504, "timeout");
    slow_body.send(rest).await;
    assert!(slow_body.is_closed().await);

    let mut slow_head = client.connect().await;
    slow_head.send(&request[..40]).await;
    slow_head.answer().await.refused(504, "timeout");
    assert!(slow_head.is_closed().await);

    // A pooled connection that has been silent for as long is not subject to that deadline.
    idle.send(write(&client, "pooled", "")).await;
    idle.answer().await.ok();
    assert_eq!(client.keys().await, ["pooled"]);
}

#[tokio::test]
async fn too_many_requests_get_429() {
    let (_cluster, client) = start(1, &["--max-requests", "2"]).await;
    let request = write(&client, "held", "?timeout_ms=60000");
    let mut holders = [client.connect().await, client.connect().await];
    for holder in &mut holders {
        holder.send(&request[..request.len() - 1]).await;
    }
    eventually("both are in flight", async || {
        client.metric("tidemark_http_requests_in_flight").await == Some(2.0)
    })
    .await;

    let answer = client.write(&[set("excess", 1)]).await;
    answer.refused(429, "overloaded");
    assert_eq!(answer.headers["retry-after"], "1");
    assert_eq!(client.get("/healthz").await.status, 200);

    for holder in &mut holders {
        holder.send(&request[request.len() - 1..]).await;
        holder.answer().await.ok();
    }
    assert_eq!(client.keys().await, ["held"]);
}

#[tokio::test]
async fn too_many_connections_get_429() {
    let (_cluster, client) = start(1, &["--max-connections", "4"]).await;
    let mut holders = Vec::new();
    for _ in 0..4 {
        holders.push(client.connect().await);
    }
    eventually("they are all taken", async || {
        holders.push(client.connect().await);
        client.get("/v1/status").await.status == 429
    })
    .await;

    drop(holders);
    eventually("there is room again", async || client.get("/v1/status").await.status == 200).await;
}

#[tokio::test]
async fn large_bodies_share_a_budget_and_leave_small_ones_alone() {
    let (_cluster, client) = start(1, &["--max-bytes", "1MiB"]).await;
    let large = |key: &str| set(key, "v".repeat(60_000));
    client.write(&vec![large("too much"); 20]).await.refused(429, "overloaded");
    client.write(&[large("large")]).await.ok();

    // 30 MB is more than the kernel's socket buffers hold.
    let names = json!({"rows": vec![json!({"table": "t", "key": "large"}); 500]});
    let mut reader = client.connect().await;
    reader.send(client.request("POST", "/v1/read?timeout_ms=60000", names.to_string())).await;
    // An answer of up to an eighth of this budget is small, and has room of its own.
    let three = json!({"rows": vec![json!({"table": "t", "key": "large"}); 3]}).to_string();
    let large_read = async || client.post("/v1/read", &three).await.status;
    eventually("the budget is spent", async || large_read().await == 429).await;
    client.write(&[set("small", 1)]).await.ok();
    client.get("/v1/tables/t/rows/small").await.ok();

    assert_eq!(reader.answer().await.ok_keys().len(), 500);
    eventually("the budget is back", async || large_read().await == 200).await;
    assert_eq!(client.keys().await, ["large", "small"]);
}
