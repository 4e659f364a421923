//! Deleting the rows whose deadline has passed.
//!
//! The reaper is a replica that the active compactor runs for this purpose alone. It repeats:
//!
//! 1. Note a tide and its clock, or the store's if that is earlier, and wait for the tidemark to reach
//!    that tide. Every write that was stamped before that time is now gathered, so no timely
//!    extension can be missed.
//! 2. `scan` a snapshot file that may have a deadline up to that time. This only finds candidates.
//! 3. Read each candidate again and, in the same step, propose its delete (`write::purge`). The
//!    gatherer drops that if anyone has touched the row since.
//!
//! It works in passes. A pass visits once each file that was due when the pass began, so no file and
//! no row can keep the others waiting. A row that cannot be deleted yet is left for a later pass.
//!
//! Safety does not depend on there being only one reaper, or on its being quick.

mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tidemark_bucket::format::{Features, Header};
use tidemark_bucket::table::{Source, Table};
use tidemark_bucket::{Bucket, Key, Task};
use tidemark_crdt::TideNo;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::state::Shared;
use crate::{Config, Hold, Replica, SHUTDOWN_PATIENCE};

/// How often it looks for work, and whether its compactor is the active one.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How soon it tries again if it cannot start.
const RESTART_INTERVAL: Duration = Duration::from_secs(2);
/// A file that still has due rows after a visit waits this long for the next.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Deletes due rows while its compactor is the active one. Dropping it stops it as a crash would.
pub struct Reaper {
    stop: watch::Sender<bool>,
    task: Task<()>,
}

impl Reaper {
    /// Starts a reaper for the compactor called `name`. It works while `is_active` says so.
    pub fn start(
        bucket: Bucket,
        name: &str,
        is_active: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let config = Config {
            name: format!("{name}/reaper"),
            hold: Hold::Hot,
            disk: 0,
            ..Config::default()
        };
        let (env, (stop, stopping)) = (bucket.env().clone(), watch::channel(false));
        Self { stop, task: env.spawn(supervise(bucket, config, is_active, stopping)) }
    }

    /// Stops, and seals its log so that it does not hold the tidemark back.
    pub async fn shutdown(self) {
        self.stop.send_replace(true);
        self.task.await;
    }
}

/// Runs a replica for as long as the compactor is active, each time that it is.
async fn supervise(
    bucket: Bucket,
    config: Config,
    is_active: impl Fn() -> bool,
    mut stopping: watch::Receiver<bool>,
) {
    let until_active_is = async |wanted| {
        while is_active() != wanted {
            sleep(POLL_INTERVAL).await;
        }
    };
    while !*stopping.borrow() {
        let start = async {
            until_active_is(true).await;
            let disk = Bucket::local(Arc::new(InMemory::new()), bucket.env().clone());
            Replica::launch(bucket.clone(), disk, config.clone(), true).await
        };
        let replica = tokio::select! {
            biased;
            _ = stopping.changed() => return,
            replica = start => replica,
        };
        let Ok(replica) = replica.inspect_err(|error| tracing::warn!(%error, "no reaper yet"))
        else {
            sleep(RESTART_INTERVAL).await;
            continue;
        };
        tokio::select! {
            biased;
            _ = stopping.changed() => {}
            () = until_active_is(false) => {}
            () = reap_for_ever(&replica.shared) => {}
        }
        // Only this replica can delete its log's seal, so it stays for as long as the process does.
        let process_ends = async {
            stopping.wait_for(|&is_stopping| is_stopping).await.ok();
            sleep(SHUTDOWN_PATIENCE).await;
        };
        tokio::select! {
            biased;
            () = replica.close() => {}
            () = process_ends => {}
        }
    }
}

/// When a file needs its next visit.
#[derive(Clone, Copy)]
struct Visit {
    /// No row that is left in the file has an earlier deadline.
    deadline_ms: u64,
    /// By this process's timer, since the time by which rows are due can be wrong and fall again.
    not_before: Instant,
}

async fn reap_for_ever(shared: &Arc<Shared>) {
    let (mut clock, mut next_visits) = (SettledClock::default(), BTreeMap::<Key, Visit>::new());
    let mut pass = BTreeSet::new();
    while let Err(error) =
        shared.require(Features::KEYED_WRITES, Instant::now() + Duration::from_secs(10)).await
    {
        tracing::warn!(%error, "no row expires yet");
        sleep(Duration::from_secs(10)).await;
    }
    loop {
        let (due_by_ms, snapshot) = {
            let (store_ms, state) = (*shared.bucket.store_time_ms().start(), shared.lock());
            (clock.update(&state.header, store_ms), state.layers.snapshot().clone())
        };
        // A file never changes, so a visit tells when the next is needed.
        let now = Instant::now();
        let visit_of = |table: &Table| {
            let first = Visit { deadline_ms: table.meta.earliest_deadline_ms, not_before: now };
            (table.key, *next_visits.get(&table.key).unwrap_or(&first))
        };
        next_visits = snapshot.files().map(|file| visit_of(file.table())).collect();
        if pass.is_empty() {
            let is_due = |it: &Visit| Some(it.deadline_ms) <= due_by_ms && it.not_before <= now;
            let due = next_visits.iter().filter(|(_, visit)| is_due(visit));
            pass.extend(due.map(|(&key, visit)| (visit.deadline_ms, key)));
        }
        // The longest overdue is first. If a file has been merged away, the next pass has its rows.
        let Some(((deadline_ms, key), due_by_ms)) = pass.pop_first().zip(due_by_ms) else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let Some(file) = snapshot.files().find(|file| file.table().key == key) else { continue };
        let left_ms = scan::reap_file(shared, file, due_by_ms).await.unwrap_or_else(|error| {
            tracing::warn!(%key, %error, "cannot delete the due rows of this file yet");
            shared.upkeep_wanted.notify_one();
            due_by_ms
        });
        let next_visit = match left_ms > due_by_ms {
            true => Visit { deadline_ms: left_ms, not_before: now },
            false => Visit { deadline_ms, not_before: Instant::now() + RETRY_INTERVAL },
        };
        next_visits.insert(key, next_visit);
    }
}

/// The latest time on the database's clock before which every write that was stamped is gathered.
#[derive(Default)]
struct SettledClock {
    settled_ms: Option<u64>,
    /// A tide that the tidemark has yet to reach, and the time that was noted with it.
    noted: Option<(TideNo, u64)>,
}

impl SettledClock {
    /// Takes in the last tide applied, and a time that the store's clock has reached. Returns the
    /// settled time if there is one yet.
    fn update(&mut self, header: &Header, store_ms: u64) -> Option<u64> {
        if let Some((_, clock_ms)) = self.noted.take_if(|(tide, _)| header.tidemark >= *tide) {
            self.settled_ms = Some(clock_ms);
        }
        // The database's clock cannot fall again if it was ever carried ahead. The store's can.
        self.noted.get_or_insert((header.tide, header.clock_ms.min(store_ms)));
        self.settled_ms.map(|settled_ms| settled_ms.min(store_ms))
    }
}
