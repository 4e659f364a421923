//! A lower bound on when a tide was cut, by the reader's clock. No I/O.
//!
//! A reader that is in step with the tides rarely finds a free slot. So it estimates its age from
//! the send time in each tide and the usual [delay](super::delay). If the delay was learned from
//! tides that were stored seconds late, that estimate makes old tides look new. The bound here
//! rests on no estimate, and so shows when the estimate is wrong:
//!
//! - If a slot was free at some time, a tide whose header acknowledges that slot was cut later.
//! - The send times of a term's tides say how much later each was cut than the one before.

use std::time::Duration;

use tidemark_crdt::TideNo;
use tokio::time::Instant;

use crate::Nonce;
use crate::format::TideHeader;

#[derive(Default)]
pub(super) struct CutTimeBound {
    /// The latest slot that was verified to be free, and when it was free.
    free_slot: Option<(TideNo, Instant)>,
    /// The term and the send time of the last tide.
    last_tide: Option<(Nonce, u64)>,
    /// The last tide was cut after this time.
    cut_after: Option<Instant>,
}

impl CutTimeBound {
    /// Notes that `slot` had never been filled at the time `free_at`.
    pub fn on_free_slot(&mut self, slot: TideNo, free_at: Instant) {
        if self.free_slot.is_none_or(|(_, known)| known < free_at) {
            self.free_slot = Some((slot, free_at));
        }
    }

    /// Notes the next tide, which was sent at `sent_ms` by its gatherer's clock. Returns the latest
    /// time at which the log is certain not to have had any later tide.
    pub fn on_tide(&mut self, header: &TideHeader, sent_ms: u64) -> Option<Instant> {
        let in_same_term = self.last_tide.filter(|&(term, _)| term == header.term);
        let before_ms = in_same_term.map_or(sent_ms, |(_, ms)| ms);
        // A tide that `repair` has rebuilt may have a send time of zero.
        self.last_tide = Some((header.term, sent_ms.max(before_ms)));
        let elapsed_ms = sent_ms.saturating_sub(before_ms);
        let by_send_time =
            self.cut_after.and_then(|at| at.checked_add(Duration::from_millis(elapsed_ms)));
        let free_at = |last: TideNo| Some(self.free_slot.filter(|&(slot, _)| slot <= last)?.1);
        let certain = by_send_time.max(free_at(header.tide + 1));
        self.cut_after = by_send_time.max(free_at(header.acknowledged));
        certain
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(term: u64, tide: TideNo, acknowledged: TideNo) -> TideHeader {
        TideHeader { tide, acknowledged, ..TideHeader::first(Nonce(term)) }
    }

    #[test]
    fn send_times_count_only_from_a_tide_that_acknowledges_the_free_slot() {
        let (mut bound, start) = (CutTimeBound::default(), Instant::now());
        assert_eq!(bound.on_tide(&header(1, 2, 1), 0), None);
        bound.on_free_slot(3, start);
        // These were in flight together, and may all have been cut long before they were stored.
        assert_eq!(bound.on_tide(&header(1, 3, 2), 1000), Some(start));
        assert_eq!(bound.on_tide(&header(1, 4, 2), 5000), Some(start));
        assert_eq!(bound.on_tide(&header(1, 5, 3), 6000), Some(start));
        let later = start + Duration::from_secs(2);
        assert_eq!(bound.on_tide(&header(1, 6, 5), 8000), Some(later));
        // Another gatherer has another clock.
        assert_eq!(bound.on_tide(&header(2, 7, 6), 90_000), Some(later));
    }

    #[test]
    fn a_rebuilt_tide_without_a_send_time_does_not_move_the_bound_into_the_future() {
        let (mut bound, start) = (CutTimeBound::default(), Instant::now());
        bound.on_free_slot(3, start);
        bound.on_tide(&header(1, 4, 3), 3_600_000);
        bound.on_tide(&header(1, 5, 4), 0);
        let later = start + Duration::from_millis(100);
        assert_eq!(bound.on_tide(&header(1, 6, 5), 3_600_100), Some(later));
    }
}
