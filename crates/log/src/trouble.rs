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
/// A reader has gained on its backlog once it is this many milliseconds less behind. The delays of a
/// healthy reader differ by less.
const GAIN_MS: f64 = 500.0;

/// A time in which requests have failed or been slow, and their work is still not done.
#[derive(Clone, Copy, Debug)]
pub struct Trouble {
    /// When the first such request was sent.
    pub since: Instant,
    /// When the first was noted whose work is still not done.
    pub first_seen: Instant,
    /// When the latest of them was noted.
    pub last_seen: Instant,
    /// When the reader would have had its latest entry, had that come as promptly as any before it.
    pub entry_due_at: Option<Instant>,
    /// When the reader last gained on the backlog with which it began.
    pub gained_at: Option<Instant>,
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
    delays: Option<Delays>,
}

/// The times from the sending of entries to their arrival. They are by two clocks, so only their
/// differences have a meaning.
struct Delays {
    origin: Instant,
    least_ms: f64,
    /// The least delay when the reader began, or last gained.
    reference_ms: f64,
    entry_due_at: Option<Instant>,
    gained_at: Option<Instant>,
}

impl TroubleReport {
    /// The current trouble.
    pub fn get(&self) -> Option<Trouble> {
        let state = self.0.lock();
        let Some(Delays { entry_due_at, gained_at, .. }) = state.delays else {
            return state.trouble;
        };
        state.trouble.map(|trouble| Trouble { entry_due_at, gained_at, ..trouble })
    }

    /// Notes that an entry has just arrived, which was sent at `sent_ms` by its owner's clock.
    pub fn note_entry(&self, sent_ms: u64) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let delays = state.delays.get_or_insert(Delays {
            origin: now,
            least_ms: -(sent_ms as f64),
            reference_ms: -(sent_ms as f64),
            entry_due_at: None,
            gained_at: None,
        });
        let delay_ms = (now - delays.origin).as_secs_f64() * 1000.0 - sent_ms as f64;
        delays.least_ms = delays.least_ms.min(delay_ms);
        let late_by = Duration::from_millis((delay_ms - delays.least_ms) as u64);
        delays.entry_due_at = now.checked_sub(late_by);
        if delay_ms <= delays.reference_ms - GAIN_MS {
            (delays.reference_ms, delays.gained_at) = (delay_ms, Some(now));
        }
    }

    /// Notes that a request which was sent at `sent` has just failed, or is overdue.
    pub fn note(&self, sent: Instant) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if Some(sent) < state.ignored_before {
            return;
        }
        let last = state.last.filter(|&(_, ended)| now - ended < RELAPSE_TIME);
        let since = last.map_or(sent, |(since, _)| since);
        let first =
            Trouble { since, first_seen: now, last_seen: now, entry_due_at: None, gained_at: None };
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

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_gains_only_while_it_is_less_behind_than_ever() {
        let (report, began) = (TroubleReport::default(), Instant::now());
        report.note(began);
        let mut seen = Vec::new();
        // One entry arrives each second: from a backlog, then in step, then ever later, then in a burst.
        for sent_s in [10, 13, 14, 14, 14, 17] {
            report.note_entry(1000 * sent_s);
            let Trouble { entry_due_at, gained_at, .. } = report.get().unwrap();
            seen.push([entry_due_at, gained_at].map(|at| at.map(|at| (at - began).as_secs())));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(seen[0], [Some(0), None]);
        assert_eq!(seen[1..], [1, 2, 2, 2, 5].map(|due| [Some(due), Some(1)]));
    }
}
