//! What the own log stamps a write with.

use tidemark_crdt::{LogId, Past, Seq, TideNo, Timestamp};
use tokio::time::Instant;

use crate::state::times::Times;

/// The store's time may seem to fall by this much, since its bounds may be that wide.
const MAX_JITTER_MS: u64 = 5000;
/// The ties from this one on are for strong writes.
const PULLED_TIES: u32 = 1 << 31;

/// A write's past and its rank among concurrent writes.
#[derive(Clone)]
pub(crate) struct Stamp {
    /// The log that the write arrived at. No other holds the tidemark back for it.
    pub log: LogId,
    pub past: Past,
    /// A segment of that log up to which the tides in `past` include it.
    pub covered: Seq,
    pub rank: Rank,
}

/// What orders a write among concurrent ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rank {
    /// The store's time is the write's timestamp.
    pub times: Times,
    /// See [`Write::tie`](tidemark_crdt::Write::tie).
    pub tie: u32,
    /// How many writes have arrived at the log, up to this one.
    arrival: u32,
}

/// Gives each write of one log a timestamp and a tie that no other has both of.
///
/// The ties of arrivals are counted anew in each millisecond, so that tides store them in few bits.
#[derive(Default)]
pub(crate) struct Ranks {
    arrivals: u32,
    last_arrival: (Timestamp, u32),
    /// When the clocks showed that timestamp.
    read_at: Option<Instant>,
    /// Above the tie of every arrival from before the timestamps last fell.
    first_tie: u32,
    highest_tie: u32,
    /// The tide and the own segment that the last pull saw, and when a pull first saw those.
    last_pull: Option<((TideNo, Seq), Times)>,
}

impl Ranks {
    /// The rank of a write that arrives `at` an instant when the clocks show `now`. It is above that
    /// of the last arrival, unless the clock has been set back since.
    pub fn of_arrival(&mut self, now: Times, at: Instant) -> Rank {
        let (timestamp, tie) = self.last_arrival;
        // The clock has also lost the time that has passed since it showed that timestamp.
        let passed_ms = self.read_at.map_or(0, |read_at| (at - read_at).as_millis() as u64);
        let (store_ms, tie) = match timestamp.checked_sub(now.store_ms).map(|ms| ms + passed_ms) {
            None => (now.store_ms, self.first_tie),
            Some(..=MAX_JITTER_MS) => (timestamp, tie.wrapping_add(1)),
            Some(_) => {
                self.first_tie = self.highest_tie.wrapping_add(1);
                (now.store_ms, self.first_tie)
            }
        };
        if store_ms == now.store_ms {
            self.read_at = Some(at);
        }
        (self.last_arrival, self.highest_tie) = ((store_ms, tie), self.highest_tie.max(tie));
        self.arrivals = self.arrivals.wrapping_add(1);
        Rank { times: Times { store_ms, ..now }, tie, arrival: self.arrivals }
    }

    /// The rank of a strong write whose pull ends `now`, and has seen `version`.
    ///
    /// Its timestamp is new. If it were below that of a write which is seen, a third write could rank
    /// between the two, and so win one register of a batch and lose another. Pulls that end together
    /// resume in any order, so they share a timestamp, and rank by their arrivals.
    pub fn of_pull(&mut self, arrived: Rank, version: (TideNo, Seq), now: Times) -> Rank {
        self.last_pull.take_if(|(seen, _)| *seen != version);
        let (_, times) = *self.last_pull.get_or_insert((version, now));
        Rank { times, tie: PULLED_TIES | arrived.arrival, ..arrived }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(store_ms: u64) -> Times {
        Times { store_ms, ..Times::default() }
    }

    fn order(rank: Rank) -> (Timestamp, u32) {
        (rank.times.store_ms, rank.tie)
    }

    #[test]
    fn jitter_does_not_reorder_arrivals_a_lead_does_not_last_and_no_rank_repeats() {
        let (mut ranks, now) = (Ranks::default(), Instant::now());
        let given = [9_000, 9_000, 8_000, 9_001, 1_000, 9_000]
            .map(|ms| order(ranks.of_arrival(at(ms), now)));
        assert_eq!(given, [(9_000, 0), (9_000, 1), (9_000, 2), (9_001, 0), (1_000, 3), (9_000, 3)]);
    }

    #[test]
    fn pulls_rank_by_what_they_have_seen_and_then_by_their_arrivals() {
        let mut ranks = Ranks::default();
        let [slow, first, second] = [1, 2, 3].map(|ms| ranks.of_arrival(at(ms), Instant::now()));
        let second = order(ranks.of_pull(second, (7, 0), at(500)));
        let first = order(ranks.of_pull(first, (7, 0), at(501)));
        let slow = order(ranks.of_pull(slow, (8, 0), at(550)));
        assert!((500, 0) < first && first < second && second < slow);
    }
}
