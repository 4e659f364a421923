//! A circuit breaker for one place, as a source of tides.
//!
//! A place that answers promptly is still of no use if the gatherer cannot reach it. So the breaker
//! counts the tides that the place did not have in time, for whatever reason, and closes again only
//! when a trial finds a new tide there. No reader waits for a trial.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::{Bucket, ObjectKey, Task};
use tokio::time::{Instant, timeout};

/// A place is avoided after this many failures in a row.
const MAX_FAILURES: u32 = 2;
const TRIAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Detour {
    failures: Arc<AtomicU32>,
    /// The last trial, and when it began.
    trial: Mutex<Option<(Instant, Task<()>)>>,
}

impl Detour {
    pub fn is_avoided(&self) -> bool {
        self.failures.load(Relaxed) >= MAX_FAILURES
    }

    /// Whether the place had the last tide in time that it was asked for.
    pub fn is_complete(&self) -> bool {
        self.failures.load(Relaxed) == 0
    }

    /// Notes whether the place had a tide in time.
    pub fn record(&self, had_tide: bool) {
        let count = |failures: u32| Some(if had_tide { 0 } else { failures.saturating_add(1) });
        self.failures.fetch_update(Relaxed, Relaxed, count).ok();
    }

    /// Notes that the place has not answered a probe that two others have.
    pub fn avoid(&self) {
        self.failures.store(MAX_FAILURES, Relaxed);
    }

    /// If `place` is avoided, finds out whether it has the tide `key` within `patience`.
    pub fn try_again(&self, place: &Bucket, key: ObjectKey, patience: Duration) {
        let mut trial = self.trial.lock();
        let is_due = |(began, _): &(Instant, _)| began.elapsed() >= TRIAL_INTERVAL.max(patience);
        if self.is_avoided() && trial.as_ref().is_none_or(is_due) {
            let (asked, failures) = (place.clone(), self.failures.clone());
            let ask = async move {
                if let Ok(Ok(Some(_))) = timeout(patience, asked.head(key)).await {
                    failures.store(0, Relaxed);
                }
            };
            *trial = Some((Instant::now(), place.env().spawn(ask)));
        }
    }
}
