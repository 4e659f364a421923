//! The hybrid logical clock (HLC) that orders writes to a register (rule W2 in `docs/protocol.md`).

use crate::{TideNo, Timestamp};

/// Gives timestamps to one replica's writes. It follows the wall clock, unless a write that the
/// replica has seen has a higher timestamp.
///
/// Writes of one log that have seen the same tide may share a timestamp, because the join keeps
/// their order. So, unlike the usual HLC, this one increments at most once per tide, and no write
/// rate can drive it ahead of real time.
#[derive(Clone, Debug, Default)]
pub struct HybridClock {
    seen: TideNo,
    last: Timestamp,
}

impl HybridClock {
    /// The timestamp for a write that has seen tide `seen`. `max_timestamp` is the highest
    /// timestamp in the tides up to `seen`.
    pub fn stamp(&mut self, wall_ms: u64, seen: TideNo, max_timestamp: Timestamp) -> Timestamp {
        if seen != self.seen {
            self.seen = seen;
            self.last = self.last.max(max_timestamp).saturating_add(1);
        }
        self.last = self.last.max(wall_ms);
        self.last
    }
}
