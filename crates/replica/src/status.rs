//! What a replica can tell of itself and of the fleet.

use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::format::{File, Gatherer};
use tidemark_crdt::{LogId, Seq, Text, TideNo};

use crate::state::Shared;
use crate::write::OwnLog;
use crate::{Hold, Replica};

/// A status describes a manifest that is at most this old, if the bucket answers.
const MAX_MANIFEST_AGE: Duration = Duration::from_millis(500);
/// A status waits this long for the bucket, and then describes the last manifest seen.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A replica's state, for people and their dashboards.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Always `replica`.
    pub role: &'static str,
    /// Its name.
    pub name: String,
    /// Its region.
    pub region: String,
    /// The database's id.
    pub database: String,
    /// Whether it is caught up and taking writes.
    pub ready: bool,
    /// Whether it is the gatherer.
    pub gathering: bool,
    /// Its log, unless it is joining.
    pub log: Option<LogId>,
    /// The last tide applied.
    pub tide: TideNo,
    /// That tide's tidemark.
    pub tidemark: TideNo,
    /// The time since the last pull, once there has been one.
    pub age_ms: Option<u64>,
    /// The usual round trip to the bucket.
    pub round_trip_ms: u64,
    /// What it holds at this moment: `all` only once its copy is complete.
    pub hold: Hold,
    /// Rows in its cache.
    pub cached_rows: usize,
    /// How many of its writes a concurrent delete has overruled.
    pub overruled_writes: u64,
    /// Who wrote the last tide.
    pub gatherer: Gatherer,
    /// The bucket's snapshot, as last seen.
    pub snapshot: SnapshotStatus,
    /// Every live log.
    pub logs: Vec<LogStatus>,
}

/// The bucket's snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct SnapshotStatus {
    /// Who published it.
    pub compactor: String,
    /// The manifest's generation.
    pub generation: u64,
    /// The last tide in it.
    pub tide: TideNo,
    /// Its runs.
    pub runs: usize,
    /// Its files.
    pub files: usize,
    /// Its size.
    pub bytes: u64,
}

/// One replica, as the tides tell of it.
#[derive(Clone, Debug, Serialize)]
pub struct LogStatus {
    /// Its log.
    pub log: LogId,
    /// Its name.
    pub name: Text,
    /// Its region.
    pub region: Text,
    /// Its last segment gathered.
    pub seq: Seq,
    /// How far its floor is behind the last tide. An idle replica raises its floor only now and then.
    pub lag_tides: u64,
}

impl Replica {
    /// As [`Self::status`], after reading the bucket's manifest unless that was just done.
    ///
    /// A replica with a copy on disk has no other reason to follow the bucket's snapshot.
    pub async fn current_status(&self) -> Status {
        let shared = &self.shared;
        let refresh = async {
            // Calls that come together share one request.
            let _turn = shared.status_refresh.lock().await;
            let is_old = shared.lock().manifest.1.elapsed() > MAX_MANIFEST_AGE;
            if is_old && !shared.is_cut_off(&mut shared.lock()) {
                shared.refresh_manifest().await.ok();
            }
        };
        tokio::time::timeout(MANIFEST_TIMEOUT, refresh).await.ok();
        self.status()
    }

    /// Its state, and the fleet's as far as it knows. It sends no request.
    pub fn status(&self) -> Status {
        let (shared, ready) = (&self.shared, self.is_ready());
        let state = shared.lock();
        let (header, (manifest, _)) = (&state.header, &state.manifest);
        let logs =
            header.owners.iter().zip(header.vector.logs.values()).map(|((&log, owner), &seq)| {
                let (name, region) = (owner.join.name.clone(), owner.join.region.clone());
                LogStatus {
                    log,
                    name,
                    region,
                    seq,
                    lag_tides: header.tide.saturating_sub(owner.floor),
                }
            });
        Status {
            role: "replica",
            name: shared.config.name.clone(),
            region: shared.config.region.clone(),
            database: shared.database.to_string(),
            ready,
            gathering: self.tasks.gathering.is_active(),
            log: state.own.as_ref().map(OwnLog::id),
            tide: header.tide,
            tidemark: header.tidemark,
            age_ms: state.health.age().map(|age| age.as_millis() as u64),
            round_trip_ms: shared.bucket.round_trip().as_millis() as u64,
            hold: if state.layers.snapshot().on_disk { Hold::All } else { Hold::Hot },
            cached_rows: state.rows.len(),
            overruled_writes: state.overruled,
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

impl Shared {
    pub(crate) fn publish_metrics(&self) {
        let mut state = self.lock();
        let ready = self.may_write(&mut state, tokio::time::Instant::now()).is_ok();
        let header = &state.header;
        let age = state.health.age().map_or(f64::INFINITY, |age| age.as_secs_f64());
        metrics::gauge!("tidemark_ready").set(f64::from(ready));
        metrics::gauge!("tidemark_pull_age_seconds").set(age);
        metrics::gauge!("tidemark_tide").set(header.tide as f64);
        metrics::gauge!("tidemark_tidemark_lag_tides").set((header.tide - header.tidemark) as f64);
        metrics::gauge!("tidemark_live_logs").set(header.owners.len() as f64);
        metrics::gauge!("tidemark_cached_rows").set(state.rows.len() as f64);
        metrics::gauge!("tidemark_scheduling_delay_seconds").set(self.cpu.delay());
        metrics::gauge!("tidemark_cpu_pressure").set(f64::from(self.cpu.is_under_pressure()));
        let rate_limit = self.caches.limiter.rate_limit().unwrap_or(f64::INFINITY);
        metrics::gauge!("tidemark_fetch_rate_limit").set(rate_limit);
        metrics::counter!("tidemark_overruled_writes_total").absolute(state.overruled);
    }
}
