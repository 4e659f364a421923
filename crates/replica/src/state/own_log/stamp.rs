//! What the own log stamps a write with.

use tidemark_crdt::{LogId, Past, Seq, Timestamp};

use crate::state::times::Times;

/// The store's time may seem to fall by this much, since its bounds may be that wide.
const MAX_JITTER_MS: u64 = 5000;

/// A write's past and its rank among concurrent writes.
#[derive(Clone)]
pub(crate) struct Stamp {
    /// The log that the write arrived at. No other holds the tidemark back for it.
    pub log: LogId,
    pub past: Past,
    /// A segment of that log up to which the tides in `past` include it.
    pub covered: Seq,
    /// The clocks at its arrival. The store's time is its timestamp.
    pub times: Times,
    /// See [`Write::tie`](tidemark_crdt::Write::tie).
    pub tie: u32,
}

/// Gives each write of one log a timestamp and a tie that no other has both of.
///
/// Ties are counted anew in each millisecond, so that tides store them in few bits.
#[derive(Default)]
pub(crate) struct Ranks {
    last: (Timestamp, u32),
    /// Above every tie that was given before the timestamps last fell.
    first_tie: u32,
    highest_tie: u32,
}

impl Ranks {
    /// The timestamp and the tie of a write that arrives at `now_ms`. They rank above those of the
    /// last arrival, unless the clock has been set back since.
    pub fn of_arrival(&mut self, now_ms: Timestamp) -> (Timestamp, u32) {
        let (timestamp, tie) = self.last;
        self.last = match timestamp.checked_sub(now_ms) {
            None => (now_ms, self.first_tie),
            Some(..=MAX_JITTER_MS) => (timestamp, tie.wrapping_add(1)),
            Some(_) => {
                self.first_tie = self.highest_tie.wrapping_add(1);
                (now_ms, self.first_tie)
            }
        };
        self.highest_tie = self.highest_tie.max(self.last.1);
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_does_not_reorder_arrivals_a_lead_does_not_last_and_no_rank_repeats() {
        let mut ranks = Ranks::default();
        let given = [9_000, 9_000, 8_000, 9_001, 1_000, 9_000].map(|ms| ranks.of_arrival(ms));
        assert_eq!(given, [(9_000, 0), (9_000, 1), (9_000, 2), (9_001, 0), (1_000, 3), (9_000, 3)]);
    }
}
