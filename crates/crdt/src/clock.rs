//! The hybrid logical clock.

use crate::{TideNo, Timestamp};

/// Stamps one replica's writes: by the wall clock where that agrees with causality, and just
/// above everything seen where it does not.
///
/// Writes of one log that have seen the same tide may share a timestamp, because the join keeps
/// their order. So the clock ticks at most once a tide, and no write rate can drive it ahead of
/// real time.
#[derive(Clone, Debug, Default)]
pub struct HybridClock {
    seen: TideNo,
    last: Timestamp,
}

impl HybridClock {
    /// The timestamp of a write that has seen tide `seen`, in which none is above `highest`.
    pub fn stamp(&mut self, wall_ms: u64, seen: TideNo, highest: Timestamp) -> Timestamp {
        if seen != self.seen {
            self.seen = seen;
            self.last = self.last.max(highest).saturating_add(1);
        }
        self.last = self.last.max(wall_ms);
        self.last
    }
}
