//! The one connection that all calls to a replica share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use futures::future::try_join_all;
use tidemark_client::{Client, Pull};
use tidemark_lab::cluster::Cluster;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::{FIRST, scans, shipment, start, without_retries};

/// A proxy for the first replica.
#[derive(Default)]
struct Proxy {
    connections: AtomicUsize,
    /// Makes the connections that are open stop carrying bytes, without closing them.
    silence: Notify,
}

async fn proxy(cluster: &Cluster) -> Result<(String, Arc<Proxy>)> {
    let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").await?, Arc::<Proxy>::default());
    let (url, replica) = (format!("http://{}", listener.local_addr()?), cluster.address(FIRST));
    let carry = move |mut client: TcpStream, proxy: Arc<Proxy>| async move {
        proxy.connections.fetch_add(1, SeqCst);
        let mut replica = TcpStream::connect(replica).await?;
        tokio::select! {
            copied = tokio::io::copy_bidirectional(&mut client, &mut replica) => copied,
            () = proxy.silence.notified() => std::future::pending().await,
        }
    };
    let shared = proxy.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(carry(client, shared.clone()));
        }
    });
    Ok((url, proxy))
}

#[tokio::test]
async fn many_waiting_writes_share_one_connection() -> Result<()> {
    let cluster = start(1).await?;
    let (url, proxy) = proxy(&cluster).await?;
    let (mut db, row) = (Client::new([url])?, shipment("S1"));
    try_join_all((0..300).map(async |_| db.clone().write([row.incr("scans", 1)]).await)).await?;
    assert_eq!(scans(&mut db, &row).await?, 300);
    assert_eq!(proxy.connections.load(SeqCst), 1);
    Ok(())
}

#[tokio::test]
async fn a_dead_connection_costs_one_attempt() -> Result<()> {
    let cluster = start(1).await?;
    let (url, proxy) = proxy(&cluster).await?;
    let (mut db, row) = (Client::with_options([url], without_retries())?, shipment("S1"));
    db.write([row.incr("scans", 1)]).await?;

    proxy.silence.notify_waiters();
    assert!(db.get(&row, Pull::None).await.is_err());
    assert_eq!(scans(&mut db, &row).await?, 1);
    Ok(())
}
