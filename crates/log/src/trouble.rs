//! Tells the owner of a [`Tail`](super::Tail) that failed or slow probes keep it from the end of
//! its log.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Bucket;
use tidemark_bucket::timing::SLOW_READ;
use tokio::time::{Instant, timeout};

/// Trouble that returns within this time continues the last.
const RELAPSE_TIME: Duration = Duration::from_secs(2);

/// A time in which requests have failed or been slow, and their work is still not done.
#[derive(Clone, Copy, Debug)]
pub struct Trouble {
    /// When the first such request was sent.
    pub since: Instant,
    /// When the first was noted whose work is still not done.
    pub first_seen: Instant,
    /// When the latest of them was noted.
    pub last_seen: Instant,
}

/// The current [`Trouble`] of one reader, if it has any. Clones share it.
#[derive(Clone, Default)]
pub struct TroubleReport(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    trouble: Option<Trouble>,
    /// Since when the last trouble had lasted, and when it ended.
    last: Option<(Instant, Instant)>,
    ignored_before: Option<Instant>,
}

impl TroubleReport {
    /// The current trouble.
    pub fn get(&self) -> Option<Trouble> {
        self.0.lock().trouble
    }

    /// Notes that a request which was sent at `sent` has just failed, or is overdue.
    pub fn note(&self, sent: Instant) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if Some(sent) < state.ignored_before {
            return;
        }
        let last = state.last.filter(|&(_, ended)| now - ended < RELAPSE_TIME);
        let since = last.map_or(sent, |(since, _)| since);
        let first = Trouble { since, first_seen: now, last_seen: now };
        state.trouble.get_or_insert(first).last_seen = now;
    }

    /// Runs `reads`, and notes trouble if they are overdue while no long download explains that.
    pub async fn watch<T>(&self, bucket: &Bucket, reads: impl Future<Output = T>) -> T {
        let (sent, mut reads) = (Instant::now(), pin!(reads));
        loop {
            match timeout(SLOW_READ, &mut reads).await {
                Ok(result) => return result,
                Err(_) if bucket.is_downloading() => {}
                Err(_) => self.note(sent),
            }
        }
    }

    /// Notes that the reader has all that was stored before `at`.
    pub fn read_up_to(&self, at: Instant) {
        let mut state = self.0.lock();
        if let Some(ended) = state.trouble.take_if(|trouble| trouble.first_seen <= at) {
            state.last = Some((ended.since, Instant::now()));
        }
        state.ignored_before = state.ignored_before.max(Some(at));
    }

    /// Ends the trouble, and ignores the requests in flight.
    pub fn clear(&self) {
        self.read_up_to(Instant::now());
    }
}
