//! The budget for speed: writes pay for the requests that make them show sooner. No I/O.
//!
//! Each stage of a write's way may send one more request for every so many writes. It spends that on
//! a shorter gap, or on requests that race. So speed adds at most a fixed amount to the price of a
//! write, a quiet database sends nothing for it, and a process that falls behind earns no more.
//! `journal/write-path.md` has the curves from which the numbers were chosen.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

/// No load shortens a gap below this. That would save little time, and a far process would have too
/// many requests in flight.
pub const MIN_GAP: Duration = Duration::from_millis(25);
/// A tide's PUTs take this many writes to pay for, and each replica's GETs of it this many more.
const WRITES_PER_TIDE: usize = 860;
const WRITES_PER_TIDE_READER: usize = 8;
/// So many writes in a segment pay for one extra PUT of it. A far replica gets twice as many PUTs, since
/// its writes are the last to show.
const WRITES_PER_EXTRA_PUT: usize = 50;
const MAX_EXTRA_SEGMENT_PUTS: usize = 2;
/// So many writes in a segment pay for one GET of the gatherer's burst. About half of those are sent.
const WRITES_PER_BURST_GET: f64 = 3.0;
/// A shorter burst finds a segment no sooner than one late GET does. A longer one gains nothing more.
const BURST_GETS: RangeInclusive<usize> = 3..=12;
/// One gatherer sends all bursts. So they get shorter once they would have more GETs a second than this.
/// At the peak, that leaves none to the small segments of a fleet in which every replica writes.
const MAX_BURST_GETS_PER_SECOND: f64 = 3_000.0;
/// The rate of writes is averaged over about this time.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// Readers time their probes for several gaps ahead. So a gap changes only when the rate asks for one
/// that differs by this share.
const MIN_GAP_CHANGE: f64 = 0.15;

/// The writes that pay for one tide in a fleet of so many `replicas`.
pub fn writes_per_tide(replicas: usize) -> f64 {
    (WRITES_PER_TIDE + WRITES_PER_TIDE_READER * replicas) as f64
}

/// The extra PUTs of each segment of a log that has `per_second` writes. Only those count that arrive
/// within [`MIN_GAP`], so a log pays for short gaps first.
pub(crate) fn extra_segment_puts(per_second: f64, is_far: bool) -> usize {
    let writes = (per_second * MIN_GAP.as_secs_f64()) as usize * (1 + usize::from(is_far));
    (writes / WRITES_PER_EXTRA_PUT).min(MAX_EXTRA_SEGMENT_PUTS)
}

/// How many writes pay for one GET of a burst, while the fleet has `per_second` writes.
pub fn writes_per_burst_get(per_second: f64) -> usize {
    WRITES_PER_BURST_GET.max(per_second / MAX_BURST_GETS_PER_SECOND).round() as usize
}

/// The most GETs in the burst for the segment after one with so many `writes`, or 1 for one GET at a time.
pub fn burst_gets(writes: usize, writes_per_get: usize) -> usize {
    let gets = (writes / writes_per_get).min(*BURST_GETS.end());
    if BURST_GETS.contains(&gets) { gets } else { 1 }
}

/// The gap in which `writes` arrive at the rate `per_second`, up to `longest`.
pub fn gap_for(writes: f64, per_second: f64, longest: Duration) -> Duration {
    Duration::from_millis((1e3 * writes / per_second) as u64).max(MIN_GAP).min(longest)
}

/// A moving average of the writes a second in one log, and the gap that they pay for.
pub struct WriteRate {
    per_second: f64,
    updated: Instant,
    gap: Duration,
}

impl WriteRate {
    /// A log that has had no write until `now`.
    pub fn new(now: Instant) -> Self {
        Self { per_second: 0.0, updated: now, gap: Duration::MAX }
    }

    /// Counts the `writes` that have come since the last call.
    pub fn count(&mut self, now: Instant, writes: usize) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.per_second *= (-elapsed.div_duration_f64(RATE_PERIOD)).exp();
        self.per_second += writes as f64 / RATE_PERIOD.as_secs_f64();
    }

    /// The average at the last count.
    pub fn per_second(&self) -> f64 {
        self.per_second
    }

    /// As [`gap_for`], but it holds still while the rate nearly does.
    pub fn gap_for(&mut self, writes: f64, longest: Duration) -> Duration {
        let wanted = gap_for(writes, self.per_second, longest);
        if wanted == longest || wanted.abs_diff(self.gap) > wanted.mul_f64(MIN_GAP_CHANGE) {
            self.gap = wanted;
        }
        self.gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_log_buys_nothing_and_a_busy_one_no_more_than_the_limits() {
        let puts =
            |is_far| [0.0, 900.0, 1100.0, 2500.0, 1e6].map(|it| extra_segment_puts(it, is_far));
        assert_eq!([puts(false), puts(true)], [[0, 0, 0, 1, 2], [0, 0, 1, 2, 2]]);
        let gets = |rate| [0, 8, 10, 30, 1000].map(|it| burst_gets(it, writes_per_burst_get(rate)));
        assert_eq!([gets(100.0), gets(30_000.0)], [[1, 1, 3, 10, 12], [1, 1, 1, 3, 12]]);
    }
}
