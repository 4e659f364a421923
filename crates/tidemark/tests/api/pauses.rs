//! Writes that wait in a replica's sockets while it is paused.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use crate::{FIRST, eventually, set, start};

/// Longer than the shortest pause that a replica notices.
const PAUSE: Duration = Duration::from_millis(2500);

#[tokio::test]
async fn a_write_that_waited_through_a_pause_is_not_stamped_however_late_it_is_read() {
    // The read in front of the write waits for the next push, which comes long after the pause.
    let (cluster, client) = start(1, &["--push-gap", "2s"]).await;
    let mut connection = client.connect().await;
    let read = client.request("GET", "/v1/tables/t/rows/other?pull=strong&timeout_ms=60000", "");
    let body = json!({"ops": [set("waited", 1)]}).to_string();
    let write = client.request("POST", "/v1/write?timeout_ms=60000", body);

    cluster.pause(FIRST).unwrap();
    sleep(PAUSE).await;
    connection.send([read, write].concat()).await;
    cluster.resume(FIRST).unwrap();
    connection.answer().await;
    assert!(connection.is_closed().await);

    eventually("a write is saved", async || client.write(&[set("new", 1)]).await.status == 200)
        .await;
    assert_eq!(client.keys().await, ["new"]);
}

#[tokio::test]
async fn a_connection_that_was_quiet_through_a_pause_takes_writes_again() {
    let (cluster, client) = start(1, &[]).await;
    let mut connections = Vec::new();
    for _ in 0..10 {
        connections.push(client.connect().await);
    }
    cluster.pause(FIRST).unwrap();
    sleep(PAUSE).await;
    cluster.resume(FIRST).unwrap();

    // On a busy machine, the replica may take longer to find the connections quiet.
    let write = client.request("POST", "/v1/write", json!({"ops": [set("new", 1)]}).to_string());
    for mut connection in connections {
        sleep(Duration::from_secs(1)).await;
        connection.send(&write).await;
        if connection.answer().await.status == 200 {
            return;
        }
    }
    panic!("every connection was refused");
}
