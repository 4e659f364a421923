//! Delays that a replica's requests do not cause must not get those requests refused.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::client::Client;
use crate::{FIRST, SECOND, set, start};

/// Sends 300 writes and 300 scans over six seconds, none of which may be refused for load.
async fn expect_no_429(client: &Client) {
    let call = async |number: u64| {
        sleep(Duration::from_millis(10 * number)).await;
        if number.is_multiple_of(2) {
            let write = json!({"ops": [set("a", number)]}).to_string();
            client.post("/v1/write?timeout_ms=60000", write).await
        } else {
            client.get("/v1/tables/t/rows?prefix=a&timeout_ms=60000").await
        }
    };
    for answer in join_all((0..600).map(call)).await {
        assert_ne!(answer.status, 429, "{}", answer.body);
    }
}

/// Sends `first` and then `repeated` without end, if there is any, and discards all that comes
/// back.
async fn flood(mut socket: TcpStream, first: Vec<u8>, repeated: Vec<u8>) {
    let (mut incoming, mut outgoing) = socket.split();
    let send = async {
        outgoing.write_all(&first).await.unwrap();
        while !repeated.is_empty() && outgoing.write_all(&repeated).await.is_ok() {}
    };
    let _ = tokio::join!(send, async { copy(&mut incoming, &mut sink()).await });
}

#[tokio::test]
async fn a_replica_that_keeps_being_stalled_refuses_nothing() {
    let (cluster, client) = start(1, &[]).await;
    let stall = async {
        for _ in 0..24 {
            cluster.pause(FIRST).unwrap();
            sleep(Duration::from_millis(200)).await;
            cluster.resume(FIRST).unwrap();
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::join!(stall, expect_no_429(&client));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_without_a_token_cause_no_429_in_either_protocol() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0tidemark";
    let tokens = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "write hands").unwrap();
    let (cluster, stranger) = start(1, &["--token-file", tokens.path().to_str().unwrap()]).await;
    let client = stranger.with("Authorization", "Bearer hands");

    let metrics = stranger.request("GET", "/metrics", "");
    for (first, repeated) in [(&[][..], &*metrics), (PREFACE, PING)] {
        let mut floods = JoinSet::new();
        for _ in 0..100 {
            let socket = TcpStream::connect(cluster.address(FIRST)).await.unwrap();
            floods.spawn(flood(socket, first.into(), repeated.repeat(100)));
        }
        expect_no_429(&client).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watches_that_saturate_the_thread_cause_no_429() {
    let (cluster, client) = start(2, &[]).await;
    let (watch, mut watches) = (client.request("GET", "/v1/tables/t/watch", ""), JoinSet::new());
    for _ in 0..300 {
        let socket = TcpStream::connect(cluster.address(FIRST)).await.unwrap();
        watches.spawn(flood(socket, watch.clone(), Vec::new()));
    }
    let other = Client::of(&cluster, SECOND);
    let change_rows = async {
        for round in 0..30 {
            let ops: Vec<_> = (0..1000).map(|row| set(&format!("w{row}"), round)).collect();
            tokio::join!(other.write(&ops), sleep(Duration::from_millis(200)));
        }
    };
    tokio::join!(change_rows, expect_no_429(&client));
}
