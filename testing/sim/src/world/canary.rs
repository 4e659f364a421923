//! Checking a database from outside, while processes of two histories write to it.
//!
//! The oracle cannot follow such a bucket. So a client writes numbered rows, and in the end either
//! `verify` says that the database is damaged, or all replicas agree and have every row that a
//! process of the new history saved, except those that `repair` reported.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_admin::repair::Remedy;
use tidemark_bucket::Task;
use tidemark_crdt::{Change, Op, RowKey};
use tidemark_replica::{Error, Pull};
use tokio::time::{Instant, sleep};

use super::World;
use crate::Violation;
use crate::oracle::{bail, ensure};

const WRITE_INTERVAL: Duration = Duration::from_millis(300);
const ROWS_PER_READ: usize = 16;
/// The time that the processes get to notice what has happened, or to get past a repair.
const RECOVERY_TIME: Duration = Duration::from_secs(20);

/// A client that writes numbered rows, and remembers which were saved.
pub struct Canary {
    world: World,
    saved: Arc<Mutex<BTreeSet<RowKey>>>,
    writing: Task<()>,
}

impl Canary {
    /// Starts writing, to the processes that started after the rollback.
    pub fn start(world: &World) -> Self {
        let saved = Arc::<Mutex<BTreeSet<RowKey>>>::default();
        let writing = world.spawn(write_rows(world.clone(), saved.clone()));
        Self { world: world.clone(), saved, writing }
    }

    /// Runs `repair` and `verify`, and checks the rows unless those find the database damaged.
    pub async fn check_rows_kept_or_reported(self) -> Result<(), Violation> {
        let Self { world, saved, writing } = self;
        sleep(RECOVERY_TIME).await;
        let findings = world.repair().await.unwrap_or_default();
        sleep(RECOVERY_TIME).await;
        drop(writing);
        if !world.verify().await.is_ok_and(|problems| problems.iter().all(|it| !it.needed)) {
            world.context.oracle.lock().tally.damaged_by_rollback += 1;
            return Ok(());
        }
        let mut rows = saved.lock().clone();
        for finding in findings {
            if let Remedy::Retire(lost) = finding.remedy {
                rows.retain(|row| !lost.rows.contains(row));
            }
        }
        let rows = Vec::from_iter(rows);
        let batches = |replica| rows.chunks(ROWS_PER_READ).map(move |rows| (replica, rows));
        for (replica, rows) in world.replicas.iter().flat_map(batches) {
            let (name, mut client) = (replica.name(), world.client());
            client.timeout = RECOVERY_TIME;
            let deadline = Instant::now() + RECOVERY_TIME;
            let answer = loop {
                match client.read(replica, rows.to_vec(), Pull::Strong).await {
                    // The other clients are still at work.
                    Err(Error::Overloaded) if Instant::now() < deadline => {}
                    answer => break answer,
                }
            };
            let Ok(answer) = answer else {
                bail!(History, "verify finds nothing, but {name} answers {:?}", answer.err());
            };
            let lost = rows.iter().zip(answer.value).find(|(_, row)| row.is_none());
            ensure!(lost.is_none(), History, "verify finds nothing, but {name} lacks {lost:?}");
        }
        Ok(())
    }
}

async fn write_rows(world: World, saved: Arc<Mutex<BTreeSet<RowKey>>>) {
    for number in 0.. {
        sleep(WRITE_INTERVAL).await;
        let node = world.rng().pick(&world.replicas);
        if node.is_outdated() {
            continue;
        }
        let row = RowKey::new("probes", &number.to_string()).expect("it is a good key");
        let op = Op { row: row.clone(), change: Change::Incr { field: "n".into(), by: 1 } };
        if world.client().write(&node, vec![op]).await.is_ok() {
            saved.lock().insert(row);
        }
    }
}
