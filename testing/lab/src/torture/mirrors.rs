//! Faults of the mirrors, and the check that they are filled again.
//!
//! A mirror's fault excuses nothing. So the history does not record these faults, and they go on
//! while the cluster must recover from the others.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{FutureExt, try_join};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Bucket, Promise, TestRun};
use crate::cluster::{Node, Region, Route};

const FILL_DEADLINE: Duration = Duration::from_secs(30);

impl TestRun<'_> {
    /// Gives each mirror one fault after another while `work` runs. Without mirrors it only waits.
    pub(super) async fn with_failing_mirrors(
        &self,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (finish, finished) = tokio::sync::watch::channel(false);
        let fail = async |&region: &Region| {
            let mut rng = self.rng();
            while !*finished.borrow() {
                sleep(Duration::from_millis(rng.random_range(0..4_000))).await;
                self.fail_mirror(region, &mut rng).await?;
            }
            Ok(())
        };
        let faults = try_join_all(self.cluster.config().places.mirrors().iter().map(fail));
        try_join!(work.inspect(|_| _ = finish.send(true)), faults).map(drop)
    }

    async fn fail_mirror(&self, region: Region, rng: &mut StdRng) -> Result<()> {
        let (store, node) = (self.cluster.store_in(region)?, Node::Mirror(region));
        let lasts = Duration::from_millis(rng.random_range(200..7_000));
        match rng.random_range(0..8) {
            0 => {
                self.note(format!("{node} is emptied"));
                Bucket::in_region(self.cluster, region)?.empty().await
            }
            1 => {
                store.back_up().await?;
                sleep(lasts).await;
                self.note(format!("{node} is rolled back by {lasts:.1?}"));
                store.roll_back().await
            }
            2 => {
                self.note(format!("{node} is throttled for {lasts:.1?}"));
                store.set_partition(Some("2,5")).await?;
                sleep(lasts).await;
                store.set_partition(self.cluster.config().partition.as_deref()).await
            }
            choice => {
                let between = Route::Between(Region::London, Region::Sydney);
                let (route, fault) =
                    (if choice == 3 { between } else { Route::Of(node) }, any_fault(rng));
                self.note(format!("{route:?} has {fault} for {lasts:.1?}"));
                self.cluster.impair(route, &fault).await?;
                sleep(lasts).await;
                self.cluster.reconnect(route).await
            }
        }
    }

    /// Demands that each mirror soon has exactly the home's snapshot files. Writes must have stopped.
    pub async fn mirrors_match_the_home(&self) -> Result<()> {
        let began = self.now();
        for &region in self.cluster.config().places.mirrors() {
            let mirror = Bucket::in_region(self.cluster, region)?;
            let matches = async || {
                let mut wanted = self.bucket.list("snapshots/").await?;
                wanted.retain(|name, _| !name.ends_with("-twin"));
                let [wanted, found] =
                    [wanted, mirror.list("snapshots/").await?].map(BTreeSet::from_iter);
                let difference = wanted.symmetric_difference(&found).next();
                ensure!(difference.is_none(), "the home and {region} differ in {difference:?}");
                for (name, _) in &wanted {
                    let (original, copy) = try_join!(self.bucket.get(name), mirror.get(name))?;
                    ensure!(original == copy, "{region} has other bytes in {name}");
                }
                Ok(wanted.len())
            };
            let files = self.demand(Promise::Bounded, began, FILL_DEADLINE, matches).await?;
            self.note(format!(
                "{region} has the home's {files} files after {:.1?}",
                self.since(began)
            ));
        }
        Ok(())
    }
}

fn any_fault(rng: &mut StdRng) -> Value {
    let mut pick = |choices: &[Value]| choices.choose(rng).cloned().unwrap_or_default();
    let mut fault = pick(&[
        json!({"cut": "drop"}),
        json!({"cut": "reset"}),
        json!({"delay_ms": 1500}),
        json!({"unavailable": 0.5}),
        json!({"denied": 1}),
        json!({"lose_answer": 0.3, "land_late": 0.3}),
    ]);
    fault["only"] = pick(&[Value::Null, Value::Null, "reads".into(), "writes".into()]);
    fault
}
