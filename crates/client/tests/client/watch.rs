//! Live changes, across the loss of a replica.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_client::{Change, Client, Event, Pull, RowId, Scan, Watch};
use tokio::time::timeout;

use crate::{FIRST, SECOND, THIRD, client, shipment, start};

async fn next_change(watch: &mut Watch) -> Result<Change> {
    match timeout(Duration::from_secs(60), watch.next()).await?? {
        Event::Change(change) => Ok(change),
        other => bail!("expected a change, and got {other:?}"),
    }
}

async fn expect_keys(watch: &mut Watch, keys: &[&str]) -> Result<()> {
    let mut missing: BTreeSet<_> = keys.iter().copied().collect();
    while !missing.is_empty() {
        let change = next_change(watch).await?;
        assert!(change.key.starts_with('S'), "{change:?} is outside the prefix");
        missing.remove(change.key.as_str());
    }
    Ok(())
}

#[tokio::test]
async fn a_watch_misses_nothing_when_its_replica_dies() -> Result<()> {
    let cluster = start(2).await?;
    let mut writer = Client::new([cluster.url(SECOND)])?;
    let mut watch = client(&cluster)?.watch("shipments", "S").await?;
    let saved = writer.write([shipment("S1").set("status", "booked")]).await?;
    assert!(next_change(&mut watch).await?.version.includes(saved));

    cluster.kill(FIRST).await?;
    for key in ["S2", "other", "S3"] {
        writer.write([shipment(key).set("status", "booked")]).await?;
    }
    expect_keys(&mut watch, &["S2", "S3"]).await?;

    // A bookmark also carries a watch across a restart of the listener itself.
    let bookmark = watch.bookmark().unwrap().to_owned();
    drop(watch);
    writer.write([shipment("S1").delete()]).await?;
    let mut watch = writer.watch_from("shipments", "S", &bookmark).await?;
    while next_change(&mut watch).await?.row.is_some() {}
    Ok(())
}

#[tokio::test]
async fn a_watch_leaves_a_paused_replica() -> Result<()> {
    let cluster = start(2).await?;
    let mut writer = Client::new([cluster.url(SECOND)])?;
    let mut watch = client(&cluster)?.watch("shipments", "S").await?;
    writer.write([shipment("S1").set("status", "booked")]).await?;
    expect_keys(&mut watch, &["S1"]).await?;

    cluster.pause(FIRST)?;
    writer.write([shipment("S2").set("status", "booked")]).await?;
    expect_keys(&mut watch, &["S2"]).await
}

#[tokio::test]
async fn a_watch_gets_past_a_paused_replica_however_often_its_waits_are_cancelled() -> Result<()> {
    let cluster = start(3).await?;
    let mut writer = Client::new([cluster.url(THIRD)])?;
    let mut watch = client(&cluster)?.watch("shipments", "S").await?;
    writer.write([shipment("S1").set("status", "booked")]).await?;
    expect_keys(&mut watch, &["S1"]).await?;

    cluster.pause(SECOND)?;
    cluster.kill(FIRST).await?;
    writer.write([shipment("S2").set("status", "booked")]).await?;
    for _ in 0..600 {
        if let Ok(event) = timeout(Duration::from_millis(100), watch.next()).await
            && matches!(event?, Event::Change(change) if change.key == "S2")
        {
            return Ok(());
        }
    }
    bail!("the watch never reached the third replica")
}

#[tokio::test]
async fn a_watch_has_a_bookmark_before_its_first_event() -> Result<()> {
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let bookmark = db.watch("shipments", "S").await?.bookmark().unwrap().to_owned();
    db.write([shipment("S1").set("status", "booked")]).await?;
    expect_keys(&mut db.watch_from("shipments", "S", &bookmark).await?, &["S1"]).await
}

#[tokio::test]
async fn a_watch_leaves_a_replica_that_is_cut_off() -> Result<()> {
    let cluster = start(2).await?;
    let mut watch = client(&cluster)?.watch("shipments", "S").await?;
    cluster.cut(FIRST).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    Client::new([cluster.url(SECOND)])?.write([shipment("S1").set("status", "booked")]).await?;
    expect_keys(&mut watch, &["S1"]).await
}

#[tokio::test]
async fn a_deeply_nested_value_is_watched_and_read() -> Result<()> {
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let mut watch = db.watch("shipments", "S").await?;
    let deep = "[".repeat(30_000) + &"]".repeat(30_000);
    let op =
        format!(r#"{{"op":"set","table":"shipments","key":"S1","field":"route","value":{deep}}}"#);
    let write =
        reqwest::Client::builder().no_proxy().build()?.post(cluster.url(FIRST) + "/v1/write");
    write.body(format!(r#"{{"ops":[{op}]}}"#)).send().await?.error_for_status()?;

    assert!(next_change(&mut watch).await?.row.unwrap().registers["route"].as_str() == deep);
    let page = db.page("shipments", &Scan::default()).await?.value;
    assert!(page.rows[0].registers["route"].as_str() == deep);
    Ok(())
}

#[tokio::test]
async fn a_watch_of_keys_names_the_rows_that_change() -> Result<()> {
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let mut watch = db.watch_keys("shipments", "S", None).await?;
    db.write([shipment("S1").set("status", "booked")]).await?;
    let event = timeout(Duration::from_secs(60), watch.next()).await??;
    assert!(matches!(&event, Event::Key(change) if change.key == "S1"), "{event:?}");
    Ok(())
}

#[tokio::test]
async fn an_event_that_waited_is_not_older_than_the_sessions_calls() -> Result<()> {
    let cluster = start(1).await?;
    let (mut db, mut other) = (client(&cluster)?, client(&cluster)?);
    let mut watch = db.watch("shipments", "S").await?;
    let mut witness = other.watch("shipments", "S").await?;
    let keys = Vec::from_iter((0..20).map(|n| format!("S{n}")));
    for key in &keys {
        other.write([shipment(key).set("status", "booked")]).await?;
        expect_keys(&mut witness, &[key]).await?;
    }
    let deleted = other.write(keys.iter().map(|key| shipment(key).delete())).await?;
    assert_eq!(db.get(&shipment("S0"), Pull::Strong).await?.value, None);
    for _ in &keys {
        let change = next_change(&mut watch).await?;
        assert!(change.row.is_none() && change.version.includes(deleted), "{change:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_row_that_is_read_again_is_not_older_than_its_event() -> Result<()> {
    let cluster = start(2).await?;
    let (mut db, mut second) = (client(&cluster)?, Client::new([cluster.url(SECOND)])?);
    let other = || [RowId::new("other", "row").set("status", "booked")];
    let second_log = second.write(other()).await?.log;
    // The watch stays at the second replica, and the calls go back to the first.
    cluster.pause(FIRST)?;
    let mut watch = db.watch("shipments", "S").await?;
    cluster.resume(FIRST)?;
    while db.write(other()).await?.log == second_log {}
    for key in (0..10).map(|n| format!("S{n}")) {
        let saved = second.write([shipment(&key).set("status", "booked")]).await?;
        db.write(other()).await?;
        let mut change = next_change(&mut watch).await?;
        while change.key != key {
            change = next_change(&mut watch).await?;
        }
        assert!(change.row.is_some() && change.version.includes(saved), "{change:?}");
    }
    Ok(())
}
