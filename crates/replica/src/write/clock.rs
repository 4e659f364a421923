//! The timestamps of this replica's writes. No I/O.
//!
//! Every later write is stamped above all that it has seen. So one timestamp that is years ahead
//! would order all concurrent register writes by chance for years. A wall clock that is far from
//! the database's clock is therefore not used.

use tidemark_bucket::RunningClock;
use tidemark_bucket::format::Header;
use tidemark_crdt::{HybridClock, Timestamp};

/// Far more than the time that a tide takes to arrive, by which the estimate lags.
const MAX_SKEW_MS: u64 = 3000;

pub(crate) struct StampClock {
    hybrid: HybridClock,
    /// The database's clock, as far as the tides show.
    database: RunningClock,
}

impl StampClock {
    pub fn new(header: &Header) -> Self {
        Self { hybrid: HybridClock::default(), database: RunningClock::new(header.clock_ms) }
    }

    pub fn observe(&mut self, header: &Header) {
        self.database.advance_to(header.clock_ms);
    }

    /// How far `wall_clock_ms` is ahead of the database's clock.
    pub fn skew_ms(&self, wall_clock_ms: u64) -> f64 {
        wall_clock_ms as f64 - self.database.now_ms() as f64
    }

    /// The timestamp of a write that has seen the tide with `header`.
    pub fn stamp(&mut self, wall_clock_ms: u64, header: &Header) -> Timestamp {
        let database_ms = self.database.now_ms();
        let is_plausible = wall_clock_ms.abs_diff(database_ms) <= MAX_SKEW_MS;
        let now_ms = if is_plausible { wall_clock_ms } else { database_ms };
        self.hybrid.stamp(now_ms, header.tide, header.highest)
    }
}
