//! A watch whose waits are cancelled.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_client::{Change, Client, Event, Watch};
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
