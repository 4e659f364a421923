//! What a replica reports about itself and the fleet: its status and its metrics.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::format::{File, GathererInfo};
use tidemark_crdt::{LogId, Seq, Text, TideNo};
use tidemark_index::IndexStatus;
use tokio::time::Instant;

use crate::shared::Shared;
use crate::state::OwnLog;
use crate::{Hold, Replica};

/// A status describes a manifest that is at most this old, if the bucket answers.
const MAX_MANIFEST_AGE: Duration = Duration::from_millis(500);
/// A status waits this long for the bucket, and then describes the last manifest seen.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
const TICKS_PER_METRICS_UPDATE: u64 = 4;

/// A replica's state, for people and their dashboards.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Always `replica`.
    pub role: &'static str,
    /// The replica's name.
    pub name: String,
    /// The replica's region.
    pub region: String,
    /// The database's id.
    pub database: String,
    /// Whether the replica is caught up and taking writes.
    pub ready: bool,
    /// Whether the replica is the gatherer.
    pub gathering: bool,
    /// The replica's log, unless it is waiting to be admitted.
    pub log: Option<LogId>,
    /// The last tide applied.
    pub tide: TideNo,
    /// The tidemark of the last tide applied.
    pub tidemark: TideNo,
    /// The time since the last pull, once there has been one.
    pub age_ms: Option<u64>,
    /// The usual round trip to the bucket.
    pub round_trip_ms: u64,
    /// What the replica holds at this moment: `all` only once its local snapshot is complete.
    pub hold: Hold,
    /// The replica's secondary indexes.
    pub indexes: Vec<IndexStatus>,
    /// The number of rows in the row cache.
    pub cached_rows: usize,
    /// The memory for writes that are in no tide yet. Beyond it, writes are refused.
    pub write_buffer_bytes: usize,
    /// How many of the replica's writes a concurrent delete has overruled.
    pub overruled_writes: u64,
    /// Who wrote the last tide.
    pub gatherer: GathererInfo,
    /// The bucket's snapshot, as last seen.
    pub snapshot: SnapshotStatus,
    /// Every live log.
    pub logs: Vec<LogStatus>,
}

/// The bucket's snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct SnapshotStatus {
    /// The compactor that published the snapshot.
    pub compactor: String,
    /// The manifest's generation.
    pub generation: u64,
    /// The last tide in the snapshot.
    pub tide: TideNo,
    /// The number of runs.
    pub runs: usize,
    /// The number of files.
    pub files: usize,
    /// The total size of the files.
    pub bytes: u64,
}

/// One replica, as the last tide's header describes it.
#[derive(Clone, Debug, Serialize)]
pub struct LogStatus {
    /// The replica's log.
    pub log: LogId,
    /// The replica's name.
    pub name: Text,
    /// The replica's region. A compactor's reaper has an empty one.
    pub region: Text,
    /// The log's last segment that a tide includes.
    pub seq: Seq,
    /// How far the log's floor is behind the last tide. An idle replica raises its floor only now
    /// and then.
    pub lag_tides: u64,
    /// How far the last reading of the replica's clock is behind the store's clock. Rows and keys
    /// expire that much later.
    pub clock_lag_s: u64,
    /// Whether the log's next segment is lost or damaged, so that its later writes reach nobody.
    pub damaged: bool,
}

impl Replica {
    /// As [`Self::status`], after reading the bucket's manifest unless that was just done.
    ///
    /// A replica with a local snapshot has no other reason to follow the bucket's snapshot.
    pub async fn current_status(&self) -> Status {
        let shared = &self.shared;
        let refresh = async {
            // Concurrent calls share one GET.
            let _permit = shared.status_refresh.lock().await;
            let is_old = shared.lock().manifest_age(Instant::now()) > MAX_MANIFEST_AGE;
            if is_old && !shared.is_cut_off(&mut shared.lock()) {
                shared.refresh_manifest().await.ok();
            }
        };
        tokio::time::timeout(MANIFEST_TIMEOUT, refresh).await.ok();
        self.status()
    }

    /// The replica's state, and what it knows of the fleet. This sends no request.
    pub fn status(&self) -> Status {
        let (shared, ready) = (&self.shared, self.is_ready());
        let state = shared.lock();
        let (header, manifest) = (state.header(), state.manifest());
        let logs =
            header.owners.iter().zip(header.vector.logs.values()).map(|((&log, owner), &seq)| {
                let (name, region) = (owner.join.name.clone(), owner.join.region.clone());
                LogStatus {
                    log,
                    name,
                    region,
                    seq,
                    lag_tides: header.tide.saturating_sub(owner.floor),
                    clock_lag_s: header.clocks.store.time_s.saturating_sub(owner.clock.time_s),
                    damaged: header.damaged_logs.contains(&log),
                }
            });
        Status {
            role: "replica",
            name: shared.config.name.clone(),
            region: shared.config.region.clone(),
            database: shared.database.to_string(),
            ready,
            gathering: self.tasks.gathering.as_ref().is_some_and(|it| it.is_active()),
            log: state.own_log().map(OwnLog::id),
            tide: header.tide,
            tidemark: header.tidemark,
            age_ms: state.pull_age(Instant::now()).map(|age| age.as_millis() as u64),
            round_trip_ms: shared.bucket.round_trip().as_millis() as u64,
            hold: if state.layers().has_every_row() { Hold::All } else { Hold::Hot },
            indexes: shared.indexes.as_ref().map_or(Vec::new(), |indexes| indexes.status()),
            cached_rows: state.row_cache().len(),
            write_buffer_bytes: shared.budget.own_writes,
            overruled_writes: state.overruled_writes(),
            gatherer: header.gatherer.clone(),
            snapshot: SnapshotStatus {
                compactor: manifest.compactor.clone(),
                generation: manifest.generation,
                tide: manifest.header.tide,
                runs: manifest.runs.len(),
                files: manifest.files().count(),
                bytes: manifest.files().map(File::size).sum(),
            },
            logs: logs.collect(),
        }
    }
}

/// Ticks for as long as the process runs, so that a pause can be detected. It also wakes the tasks
/// whose condition depends on the time, and publishes the metrics.
pub(crate) async fn run_ticks(shared: Arc<Shared>) {
    for tick in 0u64.. {
        tokio::time::sleep(TICK_INTERVAL).await;
        shared.lock_after_suspend_check().tick();
        if tick.is_multiple_of(TICKS_PER_METRICS_UPDATE) && !shared.is_reaper {
            publish_metrics(&shared);
        }
    }
}

fn publish_metrics(shared: &Shared) {
    let mut state = shared.lock();
    let ready = shared.may_write(&mut state, Instant::now()).is_ok();
    let header = state.header();
    let age = state.pull_age(Instant::now()).map_or(f64::INFINITY, |age| age.as_secs_f64());
    metrics::gauge!("tidemark_ready").set(f64::from(ready));
    metrics::gauge!("tidemark_pull_age_seconds").set(age);
    metrics::gauge!("tidemark_tide").set(header.tide as f64);
    metrics::gauge!("tidemark_tidemark_lag_tides").set((header.tide - header.tidemark) as f64);
    let clock_lag_s = header.clocks.store.time_s.saturating_sub(header.clocks.slowest_s);
    metrics::gauge!("tidemark_slowest_clock_lag_seconds").set(clock_lag_s as f64);
    metrics::gauge!("tidemark_live_logs").set(header.vector.logs.len() as f64);
    metrics::gauge!("tidemark_cached_rows").set(state.row_cache().len() as f64);
    metrics::gauge!("tidemark_scheduling_delay_seconds").set(shared.cpu.delay());
    metrics::gauge!("tidemark_cpu_pressure").set(f64::from(shared.cpu.is_under_pressure()));
    let rate_limit = shared.caches.limiter.rate_limit().unwrap_or(f64::INFINITY);
    metrics::gauge!("tidemark_fetch_rate_limit").set(rate_limit);
    metrics::counter!("tidemark_overruled_writes_total").absolute(state.overruled_writes());
}
