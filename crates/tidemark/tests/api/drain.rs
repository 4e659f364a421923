//! What a load balancer needs: readiness for reads, and a shutdown that fails no request.

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidemark_lab::cluster::Cluster;

use crate::client::Client;
use crate::{FIRST, SECOND, eventually, set, start};

async fn readiness(client: &Client) -> [u16; 2] {
    [client.get("/readyz").await.status, client.get("/readyz?for=reads").await.status]
}

async fn exits_cleanly(cluster: &Cluster) {
    eventually("it exits", async || cluster.exit_status(FIRST).is_some()).await;
    assert!(cluster.exit_status(FIRST).unwrap().success());
}

#[tokio::test]
async fn a_replica_without_its_bucket_is_ready_for_reads_if_it_has_ever_caught_up() {
    let (cluster, client) = start(1, &[]).await;
    assert_eq!(readiness(&client).await, [200, 200]);
    client.get("/readyz?for=read").await.problem(400, "invalid");

    cluster.cut(FIRST).await.unwrap();
    eventually("it takes no writes", async || readiness(&client).await[0] == 503).await;
    assert_eq!(readiness(&client).await, [503, 200]);

    cluster.restart(FIRST).await.unwrap();
    eventually("it listens", async || client.is_listening().await).await;
    assert_eq!(readiness(&client).await, [503, 503]);
}

#[tokio::test]
async fn a_draining_replica_is_not_ready_but_serves_until_a_second_signal() {
    let (cluster, client) = start(1, &["--drain", "1h"]).await;
    cluster.signal(FIRST, Signal::SIGTERM).unwrap();
    eventually("it drains", async || cluster.log(FIRST).contains("shutting down")).await;
    assert_eq!(readiness(&client).await, [503, 503]);
    assert_eq!(client.get("/healthz").await.status, 200);
    assert_eq!(client.metric("tidemark_ready").await, Some(0.0));

    let saved = client.with("Idempotency-Key", "k").write(&[set("draining", 1)]).await.ok();
    assert!(saved["clock"].is_number() && saved["home"] == Value::Null, "{saved}");
    assert_eq!(client.keys().await, ["draining"]);

    cluster.signal(FIRST, Signal::SIGTERM).unwrap();
    exits_cleanly(&cluster).await;
}

#[tokio::test]
async fn an_open_connection_is_asked_to_close_before_any_of_its_requests_fails() {
    let (cluster, client) = start(1, &["--drain", "10s"]).await;
    let (mut connection, status) =
        (client.connect().await, client.request("GET", "/v1/status", ""));
    let mut is_asked_to_close = async || {
        connection.send(&status).await;
        let answer = connection.answer().await;
        answer.ok();
        answer.headers.contains_key("connection")
    };
    assert!(!is_asked_to_close().await);
    cluster.signal(FIRST, Signal::SIGTERM).unwrap();
    eventually("the connection is asked to close", is_asked_to_close).await;
    assert!(!client.get("/v1/status").await.headers.contains_key("connection"), "only once");
    exits_cleanly(&cluster).await;
}

#[tokio::test]
async fn calls_that_were_accepted_are_finished_after_the_drain() {
    let (cluster, client) = start(2, &[]).await;
    let keyed = client.with("Idempotency-Key", "k");
    let accepted = [
        client.begin_post("/v1/write?timeout_ms=60000", json!({"ops": [set("plain", 1)]})).await,
        keyed.begin_post("/v1/write?timeout_ms=60000", json!({"ops": [set("keyed", 1)]})).await,
        client.begin_post("/v1/read?timeout_ms=60000&pull=strong", json!({"rows": []})).await,
    ];
    let mut idle = client.connect().await;
    idle.send(client.request("GET", "/v1/status", "")).await;
    idle.answer().await.ok();

    cluster.signal(FIRST, Signal::SIGTERM).unwrap();
    eventually("the port is closed", async || !client.is_listening().await).await;
    let late = json!({"ops": [set("late", 1)]}).to_string();
    idle.send(client.request("POST", "/v1/write", late)).await;
    idle.answer().await.refused(503, "not_ready");
    futures::future::join_all(accepted.map(async |mut connection| {
        connection.send("}").await;
        connection.answer().await.ok();
    }))
    .await;
    exits_cleanly(&cluster).await;
    assert_eq!(Client::of(&cluster, SECOND).keys().await, ["keyed", "plain"]);
}
