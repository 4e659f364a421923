//! What the own log stamps a write with.

use tidemark_crdt::{LogId, Past, Seq, Timestamp};

/// A write's past and its rank among concurrent writes.
#[derive(Clone)]
pub(crate) struct Stamp {
    /// The log that the write arrived at. No other holds the tidemark back for it.
    pub log: LogId,
    pub past: Past,
    /// A segment of that log up to which the tides in `past` include it.
    pub covered: Seq,
    pub timestamp: Timestamp,
    /// See [`Write::tie`](tidemark_crdt::Write::tie).
    pub tie: u32,
}

/// Gives each write of one log a timestamp and a tie that no other has both of.
///
/// Arrivals count their ties from 0 in each millisecond, so that tides store them in few bits. They
/// take the even ones. The odd ones are for writes whose timestamps are raised later.
#[derive(Default)]
pub(crate) struct Ranks {
    last_arrival: (Timestamp, u32),
    raised: u32,
}

impl Ranks {
    /// A timestamp of at least `earliest`, and a tie, that rank above every earlier arrival.
    pub fn of_arrival(&mut self, earliest: Timestamp) -> (Timestamp, u32) {
        let (timestamp, tie) = self.last_arrival;
        let next =
            tie.checked_add(2).map_or((timestamp.saturating_add(1), 0), |it| (timestamp, it));
        self.last_arrival = next.max((earliest, 0));
        self.last_arrival
    }

    /// The tie for a write that gets a later timestamp than that of its arrival.
    pub fn tie_of_raised(&mut self) -> u32 {
        self.raised = self.raised.wrapping_add(2);
        self.raised + 1
    }
}
