//! Watchers that hang up all the time, and resume on other replicas.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::Trial;
use tidemark_lab::torture::api::RowId;
use tokio::time::sleep;

use crate::play;

#[tokio::test]
async fn a_watcher_misses_no_change_however_often_it_resumes() -> Result<()> {
    play("watch", 3, async |trial| {
        let watchers = [trial.watch("parcels").await?, trial.watch("cargo").await?];
        let load = trial.load(8);
        try_join_all((0..3).map(|replica| book_parcels(trial, replica, "calm"))).await?;
        load.stop().await;
        trial.converge().await?;
        for watcher in &watchers {
            let tally = trial.watcher_is_current(watcher).await?;
            // Reading the whole table after a reset would hide what had been missed before it.
            ensure!(tally.resumes > 3 && tally.resets == 0, "with nothing wrong: {tally:?}");
        }

        trial.note("one replica is wiped, and another sleeps until it is retired");
        let load = trial.load(8);
        trial.cluster.pause(Node::Replica(2))?;
        trial.cluster.wipe(Node::Replica(1)).await?;
        trial.restart(Node::Replica(1)).await?;
        let (booked, ()) =
            tokio::join!(book_parcels(trial, 0, "storm"), sleep(Duration::from_secs(8)));
        trial.cluster.resume(Node::Replica(2))?;
        booked.and(book_parcels(trial, 0, "after").await)?;
        load.stop().await;
        trial.converge().await?;
        for watcher in &watchers {
            trial.watcher_is_current(watcher).await?;
        }
        Ok(())
    })
    .await
}

/// No parcel is changed twice, except to delete it, so no later event makes up for a missed one.
async fn book_parcels(trial: &Trial<'_>, replica: usize, season: &str) -> Result<()> {
    let parcel = |batch, n| RowId::new("parcels", format!("{season}-{replica}-{batch}-{n}"));
    let mut session = trial.session();
    for batch in 1..=15 {
        let bookings = (0..10).map(|n| parcel(batch, n).set("status", "booked"));
        session.write(replica, bookings.chain([parcel(batch - 1, 0).delete()])).await.saved()?;
    }
    Ok(())
}
