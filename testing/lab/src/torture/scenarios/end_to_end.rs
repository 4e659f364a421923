//! The main job: save a change in one region and see it in the others, while history is compacted
//! and deleted.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::torture::api::{Pull, Query, RowId};
use crate::torture::{TestRun, Verdict, within};

const US_EAST: usize = 0;
const LONDON: usize = 1;
const SYDNEY: usize = 2;

/// Three regions write conflicting changes and end up equal, and when the rows go, so do the
/// bucket's objects. The cluster needs three replicas and [short
/// intervals](crate::torture::short_intervals).
pub async fn end_to_end(cluster: &Cluster) -> Result<Verdict> {
    TestRun::run("end-to-end", cluster, 1, async |test| {
        test.preload(2000).await?;
        one_row_is_written_in_every_region(test).await?;

        test.note("sessions contend for a few rows, and move between regions");
        let load = test.load(24);
        sleep(Duration::from_secs(2)).await;
        history_is_deleted(test).await?;
        test.verify().await;
        sleep(Duration::from_secs(3)).await;
        load.stop().await;

        test.converge().await?;
        test.export_is_complete().await?;
        test.empty_the_database(100).await?;
        test.verify().await;
        Ok(())
    })
    .await
}

async fn one_row_is_written_in_every_region(test: &TestRun<'_>) -> Result<()> {
    let shipment = RowId::new("shipments", "S1");
    let mut client = test.session();
    let booking = [shipment.set("status", "booked"), shipment.add("tags", "fragile")];
    client.write(US_EAST, booking).await.saved()?;

    // The client's token makes Sydney wait for the booking, so the remove has seen the tag.
    let loading = [shipment.set("status", "loaded"), shipment.remove("tags", "fragile")];
    client.write(SYDNEY, loading).await.saved()?;

    let scan = async |replica| test.session().write(replica, [shipment.incr("scans", 1)]).await;
    for outcome in futures::future::join_all([US_EAST, LONDON, SYDNEY].map(scan)).await {
        outcome.saved()?;
    }

    let answer = test.session().read(LONDON, Query::Get(shipment), Pull::Strong).await?;
    let row = answer.row().context("London does not have the shipment")?;
    ensure!(
        answer.register("status") == Some(&json!("loaded"))
            && row.counters.get("scans") == Some(&3)
            && row.sets.is_empty(),
        "London shows {row:?}"
    );
    Ok(())
}

/// Every segment and tide that is in the bucket now is soon gone, while new ones keep coming.
async fn history_is_deleted(test: &TestRun<'_>) -> Result<()> {
    let mut history = test.bucket.list("logs/").await?;
    ensure!(!history.is_empty(), "the bucket holds no segment under load");
    history.extend(test.bucket.list("tides/").await?);
    test.note(format!("waiting for {} segments and tides to be swept", history.len()));

    within(Duration::from_secs(20), async || {
        let now = test.bucket.list("").await?;
        let (tides, segments): (Vec<_>, Vec<_>) = (history.keys())
            .filter(|&name| now.contains_key(name))
            .partition(|name| name.starts_with("tides/"));
        ensure!(segments.is_empty(), "segments are not swept: {segments:?}");
        // Each change of gatherer leaves a seal for good, and starting up may take two.
        ensure!(tides.len() <= 2, "tides are not swept: {tides:?}");
        Ok(())
    })
    .await
}
