//! The time without the jumps that some clock has not confirmed (rule T3b in `docs/protocol.md`).
//! No I/O.
//!
//! In the headers, an outage looks like a jump of all clocks. Only the timer of a process that ran
//! meanwhile tells them apart.

use tidemark_bucket::format::{Clocks, Reading, TimeNote};
use tidemark_bucket::timing::MAX_TIMER_DRIFT;
use tokio::time::Instant;

use super::OwnClocks;

/// A clock has jumped if it gains this much on the timer. Rounding and late answers explain less.
pub(super) const MIN_JUMP_S: u64 = 5;

/// Follows the store's clock or this machine's, whichever has not jumped, and else the timer.
#[derive(Clone, Copy)]
pub(crate) struct SteadyTime {
    time_ms: u64,
    at: Instant,
}

impl SteadyTime {
    pub fn new(clocks: OwnClocks, timer: Instant) -> Self {
        Self { time_ms: clocks.store_ms, at: timer }
    }

    /// Takes on the jump that an earlier gatherer has noted in `last`, its last tide's clocks. This
    /// process may have started after that jump.
    pub fn inherit(&mut self, last: &Clocks, clocks: OwnClocks, timer: Instant) {
        if let Some(steady_s) = last.noted_s(TimeNote::Steady) {
            // A clock that is behind its last reading does not have that reading's jump.
            let counted_s = |now_ms: u64, last: Reading| {
                let now_s = now_ms / 1000;
                now_s.checked_sub(last.time_s).unwrap_or(now_s.saturating_sub(steady_s))
            };
            let since_s = counted_s(clocks.store_ms, last.store)
                .min(counted_s(clocks.wall_ms, last.gatherer));
            let time_ms = steady_s.saturating_add(since_s).saturating_mul(1000);
            *self = Self { time_ms, at: timer };
        }
    }

    /// Returns the Unix second at `timer`. Every clock that counts has shown `slowest_ms`.
    pub fn advance(&mut self, clocks: OwnClocks, slowest_ms: u64, timer: Instant) -> u64 {
        let by_timer_ms = self.time_ms.saturating_add((timer - self.at).as_millis() as u64);
        let is_steady = |ms: &u64| ms.abs_diff(by_timer_ms) < MIN_JUMP_S * 1000;
        let is_in_doubt =
            (slowest_ms..clocks.store_ms).contains(&by_timer_ms) || is_steady(&slowest_ms);
        let otherwise_ms = if is_in_doubt { by_timer_ms } else { clocks.store_ms };
        let steady_ms = [clocks.store_ms, clocks.wall_ms].into_iter().find(is_steady);
        // Small steps must add up to a jump, so a clock is followed no faster than a timer may drift.
        let drift_ms = (timer - self.at).mul_f64(MAX_TIMER_DRIFT).as_millis() as u64;
        let limit_ms = by_timer_ms.saturating_add(drift_ms);
        if steady_ms.is_some_and(|ms| ms > limit_ms) {
            return limit_ms / 1000;
        }
        // While the timer alone counts, it does so from one moment, so that no rounding adds up.
        let time_ms = steady_ms.unwrap_or(otherwise_ms);
        if time_ms != by_timer_ms {
            *self = Self { time_ms, at: timer };
        }
        time_ms / 1000
    }
}
