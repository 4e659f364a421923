//! The hybrid logical clock that stamps this replica's writes, with a check on the wall clock.
//!
//! Every later write is stamped above all that it has seen. So one timestamp that is years ahead
//! would order all concurrent register writes by chance for years. A wall clock is therefore used
//! only if the store's clock does not prove it ahead, and the database's does not prove it behind.
//! Otherwise the database's clock is used.

use tidemark_bucket::RunningClock;
use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{HybridClock, LogId, Timestamp};
use tokio::time::Instant;

/// How far a wall clock may be ahead of the store's.
const MAX_SKEW_MS: u64 = 1000;

/// The clocks at the moment of a stamp.
#[derive(Clone, Copy)]
pub(crate) struct ClockReadings {
    /// This machine's wall clock.
    pub wall_ms: u64,
    /// An upper bound on the store's clock.
    pub store_ms: u64,
    pub now: Instant,
}

#[derive(Clone)]
pub(super) struct StampClock {
    /// The log that `hybrid` has stamped for. A write has seen only tides and its own log, so a new
    /// log starts a new clock. That forgets the timestamps of writes that were refused.
    log: Option<LogId>,
    hybrid: HybridClock,
    /// The clock in the header of the last tide applied.
    tide_clock_ms: u64,
    tide_applied_at: Instant,
}

impl StampClock {
    pub fn new(header: &TideHeader, now: Instant) -> Self {
        Self {
            log: None,
            hybrid: HybridClock::default(),
            tide_clock_ms: header.clock_ms,
            tide_applied_at: now,
        }
    }

    /// Records the clock of a tide. The estimate may fall, so that replicas which saw different
    /// tides before agree from now on.
    pub fn observe(&mut self, header: &TideHeader, now: Instant) {
        (self.tide_clock_ms, self.tide_applied_at) = (header.clock_ms, now);
    }

    /// The database's clock: the last tide's, plus the time since that tide was applied.
    pub fn database_ms(&self, now: Instant) -> u64 {
        self.tide_clock_ms
            .saturating_add(RunningClock::run_for(now - self.tide_applied_at).as_millis() as u64)
    }

    /// The timestamp of a write that would have had `on_arrival`, had it not waited. The result is
    /// later than that only as far as it must be to exceed all that the write has seen.
    pub fn stamp_after_wait(
        &mut self,
        log: LogId,
        on_arrival: Timestamp,
        header: &TideHeader,
    ) -> Timestamp {
        if self.log.replace(log) != Some(log) {
            self.hybrid = HybridClock::default();
        }
        self.hybrid.stamp(on_arrival, header.tide, header.max_timestamp)
    }

    /// The timestamp of a write to `log` that has seen `header`.
    pub fn stamp(&mut self, log: LogId, clocks: ClockReadings, header: &TideHeader) -> Timestamp {
        let ClockReadings { wall_ms, store_ms, now } = clocks;
        if self.log.replace(log) != Some(log) {
            self.hybrid = HybridClock::default();
        }
        let is_ahead = wall_ms.saturating_sub(store_ms) > MAX_SKEW_MS;
        let trusted_ms = if is_ahead { 0 } else { wall_ms };
        self.hybrid.stamp(trusted_ms.max(self.database_ms(now)), header.tide, header.max_timestamp)
    }
}
