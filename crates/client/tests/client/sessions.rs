//! Whatever shows a client some data moves its session.

use std::time::Duration;

use anyhow::Result;
use tidemark_client::{Client, Code, Event, Options, Pull, WriteError, WriteOptions};
use tidemark_lab::cluster::Cluster;
use tokio::time::sleep;

use crate::{FIRST, SECOND, shipment, start, without_retries};

/// A cluster whose first replica has the row `S1`, and learns of nothing more.
async fn with_one_replica_behind() -> Result<Cluster> {
    let cluster = start(2).await?;
    Client::new([cluster.url(FIRST)])?.write([shipment("S1").incr("scans", 1)]).await?;
    Client::new([cluster.url(FIRST)])?.get(&shipment("S1"), Pull::Strong).await?;
    Client::new([cluster.url(SECOND)])?.get(&shipment("S1"), Pull::Strong).await?;
    cluster.cut(FIRST).await?;
    while cluster.is_ready(FIRST).await {
        sleep(Duration::from_millis(50)).await;
    }
    Ok(cluster)
}

/// Checks that the first replica would not show its old row to the session of `db`.
async fn assert_ahead_of_first(cluster: &Cluster, db: &Client) -> Result<()> {
    let options = Options { timeout: Duration::from_secs(2), ..without_retries() };
    let first = Client::with_options([cluster.url(FIRST)], options)?;
    let mut session = first.resume(db.session_token().expect("the session has moved"));
    let answer = session.get(&shipment("S1"), Pull::None).await;
    assert!(answer.is_err(), "{answer:?}");
    Ok(())
}

#[tokio::test]
async fn an_error_that_shows_data_moves_the_session() -> Result<()> {
    let cluster = with_one_replica_behind().await?;
    let (row, new_session) = (shipment("S1"), || Client::new([cluster.url(SECOND)]));
    let keyed = WriteOptions { key: Some("order-17".into()), ..WriteOptions::default() };
    new_session()?.write_with([row.delete()], keyed.clone()).await?;

    let if_exists = WriteOptions { if_exists: true, ..WriteOptions::default() };
    for (options, code) in [(if_exists, Code::NoSuchRow), (keyed, Code::KeyReused)] {
        let mut db = new_session()?;
        let failure = db.write_with([row.incr("scans", 1)], options).await.unwrap_err();
        assert!(matches!(failure, WriteError::Refused(error) if error.code() == Some(code)));
        assert_ahead_of_first(&cluster, &db).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_watch_moves_the_session_of_its_client_and_of_no_clone() -> Result<()> {
    let cluster = with_one_replica_behind().await?;
    let db = Client::new([cluster.url(SECOND)])?;
    let (mut writer, idle) = (db.clone(), db.clone());
    let mut watch = db.watch("shipments", "S").await?;
    let at_start = db.session_token();
    assert!(at_start.is_some(), "a read must not be older than the start of the watch");

    writer.write([shipment("S1").delete()]).await?;
    while !matches!(watch.next().await?, Event::Change(change) if change.row.is_none()) {}
    assert_ne!(db.session_token(), at_start);
    assert_ahead_of_first(&cluster, &db).await?;
    assert_eq!(idle.session_token(), None);
    Ok(())
}
