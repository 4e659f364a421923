//! The timestamps of this replica's writes. No I/O.
//!
//! Every later write is stamped above all that it has seen. So one timestamp that is years ahead
//! would order all concurrent register writes by chance for years. A wall clock is therefore used
//! only if the store's clock does not prove it ahead, and the database's does not prove it behind.
//! Otherwise the database's clock is used.

use tidemark_bucket::RunningClock;
use tidemark_bucket::format::Header;
use tidemark_crdt::{HybridClock, LogId, Timestamp};

/// How far a wall clock may be ahead of the store's.
const MAX_SKEW_MS: u64 = 1000;

pub(crate) struct StampClock {
    /// The log that `hybrid` has stamped for. A write has seen only tides and its own log, so a new
    /// log starts afresh. That forgets the timestamps of writes that were refused.
    log: Option<LogId>,
    hybrid: HybridClock,
    /// The last tide's clock, which has run on since that tide was applied.
    database: RunningClock,
}

impl StampClock {
    pub fn new(header: &Header) -> Self {
        let database = RunningClock::new(header.clock_ms);
        Self { log: None, hybrid: HybridClock::default(), database }
    }

    /// Takes in a tide. The estimate may fall, so that replicas which saw different tides before
    /// agree from now on.
    pub fn observe(&mut self, header: &Header) {
        self.database = RunningClock::new(header.clock_ms);
    }

    /// The database's clock, as far as the tides show.
    pub fn database_ms(&self) -> u64 {
        self.database.now_ms()
    }

    /// The timestamp of a write to `log` that has seen `header`. The store shows at most `store_ms`.
    pub fn stamp(
        &mut self,
        log: LogId,
        wall_clock_ms: u64,
        store_ms: u64,
        header: &Header,
    ) -> Timestamp {
        if self.log.replace(log) != Some(log) {
            self.hybrid = HybridClock::default();
        }
        let is_ahead = wall_clock_ms.saturating_sub(store_ms) > MAX_SKEW_MS;
        let trusted_ms = if is_ahead { 0 } else { wall_clock_ms };
        self.hybrid.stamp(trusted_ms.max(self.database_ms()), header.tide, header.highest)
    }
}
