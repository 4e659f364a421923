//! The gatherer: reads every replica's log, and several times a second writes all that is new as
//! one tide.
//!
//! Without it each replica would have to read every other's log, and requests would grow with the
//! square of the fleet. With it there is a single process in the path of every change, so it is
//! made easy to replace. It has no state beyond the header of its last tide, saving never waits
//! for it, and every process stands by to take over.
//!
//! - `standby` watches for silence, and seals the old term to begin a new one.
//! - `liveness` tells a slow gatherer from a dead one.
//! - `reign` is one term's work: cutting a tide at each beat, and storing it.
//! - `reader` tails one log, and seals it when told to. `joins` lists who wants a log.
//! - `ledger` decides what the next header says. No I/O.
//! - `proposals` decides which of them count, and `homes` which logs hold resent writes up. No I/O.

mod homes;
mod joins;
mod ledger;
mod liveness;
mod pressure;
mod proposals;
mod reader;
mod reign;
mod rhythm;
mod standby;
mod throttling;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_bucket::format::{Gatherer, Settings};
use tidemark_bucket::log::Progress;
use tidemark_bucket::{Bucket, Task};
use tokio::sync::watch;

/// What a process needs to know in order to gather.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who it is. A compactor takes over sooner than a replica, and asks a replica to step down.
    pub gatherer: Gatherer,
    /// The database's settings.
    pub settings: Settings,
    /// The time between tides while writes are coming, if not the default for the fleet's size.
    pub tide_gap: Option<Duration>,
}

/// A process's readiness to gather. Dropping it stops all gathering at once.
pub struct Gathering {
    active: Arc<AtomicBool>,
    _standby: Task<()>,
}

impl Gathering {
    /// Stands by, and takes over whenever the tides stop.
    ///
    /// `progress` comes from a follower that the process keeps running, also while it gathers.
    pub fn start(bucket: Bucket, progress: watch::Receiver<Progress>, config: Config) -> Self {
        let active = Arc::new(AtomicBool::new(false));
        let env = bucket.env().clone();
        let standby = standby::Standby { bucket, progress, config, active: active.clone() };
        Self { active, _standby: env.spawn(standby.run()) }
    }

    /// Whether this process believes that it is the gatherer.
    pub fn is_active(&self) -> bool {
        self.active.load(Ordering::Relaxed)
    }
}
