//! Chooses the tides that a reader [looks at again](super::recheck). No I/O.
//!
//! A rollback takes the tides of some span of time, and shows only to a reader that asks for one of
//! them. In a small fleet each reader asks for every tide that has gathered segments. A large fleet
//! could not afford that, nor could a throttled store, so each reader then leaves some out.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{TideHeader, TideId};
use tokio::time::Instant;

use crate::Progress;

/// With up to this many live logs, nothing is left out.
const SMALL_FLEET: usize = 8;
/// Each further log adds this much to the time between two samples.
const INTERVAL_PER_LOG: Duration = Duration::from_millis(25);
/// Unless that would be every tide. A large fleet then leaves out every other one.
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a tide, the reader may have been paused, and another history may have begun.
const PAUSE: Duration = Duration::from_millis(1250);
/// This many samples are checked at once, so that a recheck needs few connections.
const BATCH_SIZE: usize = 8;
/// While rechecks fail, every other sample is dropped when there are more than this many.
const MAX_SAMPLES: usize = 128;

pub(super) struct Samples {
    /// Whether to take as few samples as in a large fleet.
    pub is_sparse: bool,
    /// The fleet counts as having at least this many logs.
    pub min_logs: usize,
    tides: Vec<TideId>,
    /// The reader's last tide, and when it came.
    last: (Arc<TideHeader>, Instant),
    /// The time between two tides.
    gap: Duration,
    /// The latest sample, and when it was taken.
    sampled: (Arc<TideHeader>, Instant),
}

impl Samples {
    pub fn new(header: Arc<TideHeader>) -> Self {
        let (tides, last) = (vec![header.id()], (header, Instant::now()));
        Self {
            is_sparse: false,
            min_logs: 0,
            tides,
            gap: Duration::ZERO,
            sampled: last.clone(),
            last,
        }
    }

    /// The least time between two samples, and between two rechecks.
    pub fn interval(&self) -> Duration {
        let further_logs =
            self.last.0.vector.logs.len().max(self.min_logs).saturating_sub(SMALL_FLEET);
        let longest = MAX_INTERVAL.max(self.gap * 3 / 2);
        if self.is_sparse {
            MAX_INTERVAL
        } else {
            longest.min(INTERVAL_PER_LOG * further_logs as u32)
        }
    }

    /// Notes that the reader has come to another tide. Returns whether there are enough samples for a
    /// recheck.
    pub fn on_tide(&mut self, at: &Progress) -> bool {
        let now = Instant::now();
        let (before, came_at) = std::mem::replace(&mut self.last, (at.header.clone(), now));
        self.gap = Duration::from_millis(at.send_timing.gap_ms.into());
        // A reader that is still catching up comes to the hole by itself.
        if at.current_at.is_none() {
            return false;
        }
        if now - came_at > PAUSE {
            self.add(before.id());
        }
        let has_gathered = self.last.0.vector != self.sampled.0.vector;
        if has_gathered && now - self.sampled.1 >= self.interval() {
            self.sample_last();
        }
        self.tides.len() >= BATCH_SIZE
    }

    /// The samples since the last call. The reader's last tide is the next sample, so that no rollback
    /// falls between two rechecks.
    pub fn take(&mut self) -> Vec<TideId> {
        let tides = std::mem::take(&mut self.tides);
        self.sample_last();
        tides
    }

    /// Takes back `tides` that could not be checked.
    pub fn put_back(&mut self, tides: Vec<TideId>) {
        let later = std::mem::take(&mut self.tides);
        tides.into_iter().chain(later).for_each(|id| self.add(id));
    }

    fn sample_last(&mut self) {
        self.sampled = (self.last.0.clone(), Instant::now());
        self.add(self.last.0.id());
    }

    fn add(&mut self, id: TideId) {
        if self.tides.len() >= MAX_SAMPLES {
            self.tides = self.tides.iter().copied().step_by(2).collect();
        }
        if !self.tides.contains(&id) {
            self.tides.push(id);
        }
    }
}
