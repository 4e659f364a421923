//! Whether the store has throttled the fleet in one round of counting.
//!
//! A store that is short of capacity refuses the same share of everyone's requests. A failing proxy
//! or endpoint refuses those of a few replicas, and slowing the others would not help them. So up to
//! half of the replicas are left out of each round: those that had the most 503s in *earlier* rounds.
//! In a real shortage that is chance, and the rest still show the same share.

use std::collections::BTreeMap;

use tidemark_bucket::format::{RequestCount, RequestCounts};
use tidemark_crdt::LogId;

/// A store sends the odd 503 at any load. A round is throttled only with this share, and this many.
const THROTTLED_SHARE: f64 = 0.01;
const THROTTLED_COUNT: f64 = 2.0;
/// With each round, a replica's earlier 503s count for this much of what they did.
const DECAY: f64 = 0.9;
/// Below this they are forgotten.
const MIN_REMEMBERED: f64 = 0.1;

#[derive(Default)]
pub(super) struct Round {
    reads: Tally,
    writes: Tally,
    /// The recent 503s of each replica that has had any.
    recent: BTreeMap<LogId, f64>,
    /// Sorted.
    left_out: Vec<LogId>,
}

#[derive(Default)]
struct Tally {
    served: f64,
    throttled: f64,
}

impl Tally {
    /// Throttled requests are reported at once, so they are recent and count in full.
    fn add(&mut self, count: RequestCount, weight: f64) {
        self.served += f64::from(count.served) * weight;
        self.throttled += f64::from(count.throttled);
    }

    fn is_throttled(&self) -> bool {
        self.throttled >= THROTTLED_COUNT.max(THROTTLED_SHARE * (self.served + self.throttled))
    }
}

impl Round {
    /// Counts the gatherer's requests.
    pub fn add_own(&mut self, counts: RequestCounts) {
        self.add(counts, 1.0);
    }

    /// Counts the requests that `log` has reported.
    pub fn add_report(&mut self, log: LogId, counts: RequestCounts, weight: f64) {
        let throttled = f64::from(counts.reads.throttled) + f64::from(counts.writes.throttled);
        if throttled > 0.0 {
            *self.recent.entry(log).or_default() += throttled;
        }
        if self.left_out.binary_search(&log).is_err() {
            self.add(counts, weight);
        }
    }

    fn add(&mut self, counts: RequestCounts, weight: f64) {
        self.reads.add(counts.reads, weight);
        self.writes.add(counts.writes, weight);
    }

    /// Says whether reads and writes were throttled, and starts the next round.
    pub fn finish(&mut self, live_logs: usize) -> [bool; 2] {
        self.recent.values_mut().for_each(|count| *count *= DECAY);
        self.recent.retain(|_, count| *count >= MIN_REMEMBERED);
        self.left_out = self.recent.keys().copied().collect();
        self.left_out.sort_by(|a, b| self.recent[b].total_cmp(&self.recent[a]));
        self.left_out.truncate(live_logs / 2);
        self.left_out.sort_unstable();
        [&mut self.reads, &mut self.writes].map(|tally| std::mem::take(tally).is_throttled())
    }
}
