//! The life of a mirror: it is read, emptied, removed, added again and swept, all under load.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::cluster::{Cluster, Region};
use crate::torture::{Bucket, TestRun, Verdict, within};

/// No change to a mirror changes an answer, and each ends up with the home's files. The cluster
/// needs three places, three replicas and [short intervals](crate::torture::short_intervals).
pub async fn mirrors(cluster: &Cluster) -> Result<Verdict> {
    TestRun::run("mirrors", cluster, 1, async |test| {
        let london = Bucket::in_region(cluster, Region::London)?;
        let sydney = Bucket::in_region(cluster, Region::Sydney)?;
        test.preload(2000).await?;
        let load = test.load(24);
        for mirror in [&london, &sydney] {
            within(Duration::from_secs(30), async || has_files(mirror).await).await?;
        }

        test.note("London's mirror is emptied, and Sydney's is removed");
        london.empty().await?;
        cluster.set_places(&[Region::UsEast, Region::London]).await?;
        has_files(&london).await?;
        sleep(Duration::from_secs(2)).await;
        sydney.empty().await?;

        test.note("Sydney's mirror is added again");
        cluster.set_places(&Region::ALL).await?;
        has_files(&sydney).await?;
        test.verify().await;
        load.stop().await;

        test.converge().await?;
        test.mirrors_match_the_home().await?;
        test.empty_the_database(100).await?;
        test.mirrors_match_the_home().await
    })
    .await
}

async fn has_files(mirror: &Bucket) -> Result<()> {
    ensure!(mirror.bytes("snapshots/").await? > 0, "a mirror has no file");
    Ok(())
}
