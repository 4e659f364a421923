//! Watchers that disconnect all the time, and resume on other replicas.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::TestRun;
use tidemark_lab::torture::api::RowId;
use tokio::time::sleep;

use crate::run_scenario;

#[tokio::test]
async fn a_watcher_misses_no_change_however_often_it_resumes() -> Result<()> {
    run_scenario("watch", 3, async |test| {
        let watchers = [test.watch("parcels").await?, test.watch("cargo").await?];
        let load = test.load(8);
        try_join_all((0..3).map(|replica| book_parcels(test, replica, "calm"))).await?;
        load.stop().await;
        test.converge().await?;
        for watcher in &watchers {
            let counts = test.watcher_is_current(watcher).await?;
            // Reading the whole table after a reset would hide what had been missed before it.
            ensure!(counts.resumes > 3 && counts.resets == 0, "with nothing wrong: {counts:?}");
        }

        test.note("one replica is wiped, and another is paused until it is retired");
        let load = test.load(8);
        test.cluster.pause(Node::Replica(2))?;
        test.cluster.wipe(Node::Replica(1)).await?;
        test.restart(Node::Replica(1)).await?;
        let (booked, ()) =
            tokio::join!(book_parcels(test, 0, "storm"), sleep(Duration::from_secs(8)));
        test.cluster.resume(Node::Replica(2))?;
        booked.and(book_parcels(test, 0, "after").await)?;
        load.stop().await;
        test.converge().await?;
        for watcher in &watchers {
            test.watcher_is_current(watcher).await?;
        }
        Ok(())
    })
    .await
}

/// No parcel is changed twice, except to delete it, so no later event makes up for a missed one.
async fn book_parcels(test: &TestRun<'_>, replica: usize, phase: &str) -> Result<()> {
    let parcel = |batch, n| RowId::new("parcels", format!("{phase}-{replica}-{batch}-{n}"));
    let mut session = test.session();
    for batch in 1..=15 {
        let bookings = (0..10).map(|n| parcel(batch, n).set("status", "booked"));
        session.write(replica, bookings.chain([parcel(batch - 1, 0).delete()])).await.saved()?;
    }
    Ok(())
}
