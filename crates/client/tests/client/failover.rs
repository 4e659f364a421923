//! Failing over.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use tidemark_client::{Client, Options, Pull, WriteError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::{FIRST, SECOND, THIRD, client, scans, shipment, start, without_retries};

#[tokio::test]
async fn a_request_that_is_too_long_fails_for_good_and_moves_no_other_session() -> Result<()> {
    let cluster = start(1).await?;
    let (proxy, row) = (TcpListener::bind("127.0.0.1:0").await?, shipment("S1"));
    let urls = [format!("http://{}", proxy.local_addr()?), cluster.url(FIRST)];
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = proxy.accept().await {
            let answer = b"HTTP/1.1 431 Too Long\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
            stream.read_u8().await.ok();
            stream.write_all(answer).await.ok();
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
        }
    });
    let timeout = Duration::from_secs(60);
    let options = Options { http1: true, timeout, ..without_retries() };
    let mut db = Client::with_options(urls, options)?;
    // A session that had moved would get an answer from the replica.
    for _ in 0..2 {
        assert!(!db.get(&row, Pull::None).await.unwrap_err().is_transient());
    }

    // Over HTTP/2, a replica answers with a bare 431, or closes the connection.
    for token_length in [0, 100, 1000, 100_000] {
        let options = Options { token: Some("x".repeat(token_length)), ..without_retries() };
        let mut db = Client::with_options([cluster.url(FIRST)], options)?;
        let error = db.get(&shipment(&"k".repeat(65_400)), Pull::None).await.unwrap_err();
        assert!(!error.is_transient(), "{token_length}: {error}");
    }
    Ok(())
}

#[tokio::test]
async fn under_load_and_crashes_nothing_counts_twice() -> Result<()> {
    let cluster = start(3).await?;
    let db = client(&cluster)?;
    let writers: Vec<_> = (0..16).map(|index| tokio::spawn(count(db.clone(), index))).collect();
    for node in [FIRST, SECOND] {
        sleep(Duration::from_secs(1)).await;
        cluster.restart(node).await?;
    }
    for writer in writers {
        writer.await??;
    }
    cluster.wait_ready(THIRD).await
}

/// Gives each write a counter of its own, which must come to 1.
async fn count(mut db: Client, index: usize) -> Result<()> {
    let row = shipment(&format!("S{index}"));
    let mut saved = Vec::new();
    for write in 0..15 {
        let field = format!("write-{write}");
        db.write([row.incr(&field, 1)]).await?;
        saved.push(field);
    }
    let counters = db.get(&row, Pull::Strong).await?.value.unwrap().counters;
    assert!(saved.iter().all(|field| counters.contains_key(field)), "{saved:?} in {counters:?}");
    assert!(counters.values().all(|&count| count == 1), "{counters:?}");
    Ok(())
}

#[tokio::test]
async fn a_stale_read_is_repeated_at_a_replica_that_was_stale_before() -> Result<()> {
    let (near, far) = (Arc::new(AtomicU64::new(2000)), Arc::new(AtomicU64::new(9000)));
    let mut db = Client::with_options(
        [of_age(near).await?, of_age(far.clone()).await?],
        Options { http1: true, ..Options::default() },
    )?;
    assert_eq!(db.get(&shipment("S1"), Pull::Recent).await?.age_ms, 2000);
    far.store(0, Ordering::Relaxed);
    sleep(Duration::from_millis(1100)).await;
    let read = async || db.clone().get(&shipment("S1"), Pull::Recent).await;
    let (first, second) = tokio::try_join!(read(), read())?;
    assert!(!first.stale && !second.stale);
    Ok(())
}

/// An HTTP/1.1 server that answers every read with `age_ms`, and never says that it is ready.
async fn of_age(age_ms: Arc<AtomicU64>) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let answer = async |mut client: TcpStream, age_ms: u64| {
        let status = if client.read_u8().await? == b'P' { 200 } else { 503 };
        let body = serde_json::json!({
            "rows": [null], "version": {"tide": 1, "next_log": 1, "logs": {}},
            "session": "t", "age_ms": age_ms, "stale": age_ms > 1000,
        });
        let answer = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}");
        client.write_all(answer.as_bytes()).await?;
        client.shutdown().await?;
        tokio::io::copy(&mut client, &mut tokio::io::sink()).await
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(answer(client, age_ms.load(Ordering::Relaxed)));
        }
    });
    Ok(url)
}

#[tokio::test]
async fn failing_fast_ends_a_refused_write_but_not_one_in_doubt() -> Result<()> {
    let cluster = start(1).await?;
    let retry_for = Duration::from_secs(3600);
    let options = Options { fail_fast: true, retry_for, ..Options::default() };
    let (mut db, row) = (Client::with_options([cluster.url(FIRST)], options)?, shipment("S1"));
    let black_hole = serde_json::json!({"cut": "drop", "only": "writes"});
    cluster.store()?.set_fault("replica-0", &black_hole).await?;

    let mut other = db.clone();
    let outage = async {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let metrics = async || http.get(cluster.url(FIRST) + "/metrics").send().await?.text().await;
        while metrics().await?.contains("tidemark_http_unknown_writes_total 0") {
            sleep(Duration::from_millis(50)).await;
        }
        cluster.cut(FIRST).await?;
        while cluster.is_ready(FIRST).await {
            sleep(Duration::from_millis(50)).await;
        }
        let outcome = other.write([row.incr("scans", 100)]).await;
        assert!(matches!(outcome, Err(WriteError::Refused(_))), "{outcome:?}");
        cluster.heal(FIRST).await
    };
    let both =
        async { tokio::try_join!(async { Ok(db.write([row.incr("scans", 1)]).await?) }, outage) };
    tokio::time::timeout(Duration::from_secs(120), both).await??;
    assert_eq!(scans(&mut client(&cluster)?, &row).await?, 1);
    Ok(())
}
