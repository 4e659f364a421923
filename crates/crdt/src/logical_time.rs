//! One order for all writes (rule T1 in `docs/protocol.md`).
//!
//! This is a hybrid logical clock: a write's logical time is its timestamp, raised above that of every
//! write that it has seen. In the textbook one, a single timestamp from the future raises all later
//! times until the clocks have caught up. Here the next write begins a new *era* instead, which
//! counts for more than any timestamp.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The main part of a write's place in the order of all writes. Its log and its tie decide between
/// equal ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogicalTime {
    /// How often writes have had to get past a time from the future.
    pub era: u32,
    /// The write's timestamp, unless that had to be raised.
    pub ms: Timestamp,
}

impl LogicalTime {
    /// The logical time of a write with `timestamp`, if `self` is the latest that it has seen. A
    /// time after `plausible_ms` is taken for one from the future.
    #[must_use]
    pub fn next(self, timestamp: Timestamp, plausible_ms: Timestamp) -> Self {
        match self.era.checked_add(1) {
            Some(era) if self.ms > plausible_ms => Self { era, ms: timestamp },
            _ => Self { ms: timestamp.max(self.ms.saturating_add(1)), ..self },
        }
    }
}

/// What a write stores of its place in the order, besides its timestamp.
///
/// It is stored as one integer, in the place where format 4 has the tie alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Order {
    /// The era of the write's [`LogicalTime`].
    pub era: u32,
    /// How far that time is after the write's timestamp.
    pub raised_ms: u64,
    /// Orders the writes of one log that have the same logical time.
    pub tie: u32,
}

impl Order {
    /// The order of a write in the first era, whose timestamp was not raised.
    pub fn of_tie(tie: u32) -> Self {
        Self { tie, ..Self::default() }
    }
}

impl From<u128> for Order {
    fn from(packed: u128) -> Self {
        Self { tie: packed as u32, era: (packed >> 32) as u32, raised_ms: (packed >> 64) as u64 }
    }
}

impl From<Order> for u128 {
    fn from(Order { era, raised_ms, tie }: Order) -> Self {
        Self::from(raised_ms) << 64 | Self::from(era) << 32 | Self::from(tie)
    }
}
