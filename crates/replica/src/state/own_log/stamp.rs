//! What the own log stamps a write with.

use tidemark_bucket::format::Tide;
use tidemark_crdt::{LogId, LogicalTime, Order, Past, Seq, TideNo, Timestamp};
use tokio::time::Instant;

use crate::state::times::Times;

/// The store's time may seem to fall by this much, since its bounds may be that wide.
const MAX_JITTER_MS: u64 = 5000;
/// A right timestamp may be this far ahead of the store's time as another replica knows it.
const MAX_LEAD_MS: u64 = 1000;
/// The ties from this one on are for strong writes, and for those whose time was raised.
const LATE_TIES: u32 = 1 << 31;

/// A write's past and what decides its place in the order of all writes.
#[derive(Clone)]
pub(crate) struct Stamp {
    /// The log that the write arrived at. No other holds the tidemark back for it.
    pub log: LogId,
    pub past: Past,
    /// A segment of that log up to which the tides in `past` include it.
    pub covered: Seq,
    /// The latest logical time in `past`.
    pub latest_seen: LogicalTime,
    /// The store's date in the last tide applied at the arrival.
    pub tide_date_ms: u64,
    pub moment: Moment,
}

impl Stamp {
    /// The write's place after all that it has seen (rule T1 in `docs/protocol.md`).
    ///
    /// A new era disturbs the order of concurrent writes. So it takes two witnesses, this replica's
    /// clock and the gatherer's, and one that is merely behind begins none.
    pub fn order(&self) -> Order {
        let Moment { times: Times { store_ms, .. }, tie, arrival } = self.moment;
        let by_gatherer_ms = self.tide_date_ms.saturating_add(Tide::MAX_DATE_LAG_MS);
        let plausible_ms = store_ms.saturating_add(MAX_LEAD_MS).max(by_gatherer_ms);
        let LogicalTime { era, ms } = self.latest_seen.next(store_ms, plausible_ms);
        // Writes with many timestamps can be raised to this one time, so their own ties could repeat.
        let is_shared = ms == self.latest_seen.ms.saturating_add(1);
        Order {
            era,
            raised_ms: ms - store_ms,
            tie: if is_shared { LATE_TIES | arrival } else { tie },
        }
    }
}

/// When a write arrived, or its strong pull ended.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    /// The store's time is the write's timestamp.
    pub times: Times,
    /// See [`Order::tie`].
    pub tie: u32,
    /// How many writes have arrived at the log, up to this one.
    arrival: u32,
}

/// Gives each write of one log a timestamp and a tie that no other has both of.
///
/// The ties of arrivals are counted anew in each millisecond, so that tides store them in few bits.
#[derive(Default)]
pub(crate) struct Moments {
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

impl Moments {
    /// The moment of a write that arrives `at` an instant when the clocks show `now`. It is after that
    /// of the last arrival, unless the clock has been set back since.
    pub fn of_arrival(&mut self, now: Times, at: Instant) -> Moment {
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
        Moment { times: Times { store_ms, ..now }, tie, arrival: self.arrivals }
    }

    /// The moment of a strong write whose pull ends `now`, and has seen `version`.
    ///
    /// Its timestamp is new, like its past. Pulls that end together resume in any order, so they
    /// share a timestamp, and are ordered by their arrivals.
    pub fn of_pull(&mut self, arrived: Moment, version: (TideNo, Seq), now: Times) -> Moment {
        self.last_pull.take_if(|(seen, _)| *seen != version);
        let (_, times) = *self.last_pull.get_or_insert((version, now));
        Moment { times, tie: LATE_TIES | arrived.arrival, ..arrived }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(store_ms: u64) -> Times {
        Times { store_ms, ..Times::default() }
    }

    fn order(moment: Moment) -> (Timestamp, u32) {
        (moment.times.store_ms, moment.tie)
    }

    #[test]
    fn jitter_does_not_reorder_arrivals_a_lead_does_not_last_and_no_moment_repeats() {
        let (mut moments, now) = (Moments::default(), Instant::now());
        let given = [9_000, 9_000, 8_000, 9_001, 1_000, 9_000]
            .map(|ms| order(moments.of_arrival(at(ms), now)));
        assert_eq!(given, [(9_000, 0), (9_000, 1), (9_000, 2), (9_001, 0), (1_000, 3), (9_000, 3)]);
    }

    #[test]
    fn a_write_follows_what_it_has_seen_and_only_two_witnesses_begin_an_era() {
        let mut moments = Moments::default();
        let mut order_after = |seen_ms, tide_date_ms| {
            let moment = moments.of_arrival(at(10_000), Instant::now());
            let (past, latest_seen) = (Past::of_tides(1), LogicalTime { era: 3, ms: seen_ms });
            let order =
                Stamp { log: 1, past, covered: 0, latest_seen, tide_date_ms, moment }.order();
            (order.era, order.raised_ms, order.tie)
        };
        assert_eq!(order_after(9_000, 9_000), (3, 0, 0));
        assert_eq!(order_after(10_000, 9_000), (3, 1, LATE_TIES | 2));
        assert_eq!(order_after(9_000, 0), (3, 0, 2));
        assert_eq!(order_after(70_000, 69_000), (3, 60_001, LATE_TIES | 4));
        assert_eq!(order_after(70_000, 9_000), (4, 0, 4));
    }

    #[test]
    fn pulls_are_ordered_by_what_they_have_seen_and_then_by_their_arrivals() {
        let mut moments = Moments::default();
        let [slow, first, second] = [1, 2, 3].map(|ms| moments.of_arrival(at(ms), Instant::now()));
        let second = order(moments.of_pull(second, (7, 0), at(500)));
        let first = order(moments.of_pull(first, (7, 0), at(501)));
        let slow = order(moments.of_pull(slow, (8, 0), at(550)));
        assert!((500, 0) < first && first < second && second < slow);
    }
}
