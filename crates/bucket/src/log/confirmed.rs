//! When a reader was last *confirmed* to have the newest tide. Answers report their age from this
//! (rule R2 in `docs/protocol.md`). No I/O.
//!
//! A reader goes on working on any 404 that it has no reason to doubt. But a slot is also free
//! while its tide or seal is lost, so these 404s confirm nothing:
//!
//! - One for an overdue tide, unless a search has found no later object. A throttled reader does
//!   not search.
//! - One for a slot that was filled before it could be examined. It may have been put back.
//!
//! Nothing waits for this time, and no request is sent for it.

use std::time::Duration;

use tidemark_crdt::TideNo;
use tokio::time::Instant;

use super::cut_time::CutTimeBound;
use crate::format::{TideHeader, TideId};

#[derive(Default)]
pub(super) struct Confirmed {
    at: Option<Instant>,
    cut_time: CutTimeBound,
    /// The last slot that was found filled when it was examined.
    filled: Option<TideId>,
}

impl Confirmed {
    pub fn at(&self) -> Option<Instant> {
        self.at
    }

    /// Notes a 404 that shows that `slot` had never been filled at `free_at`. The reader's next slot
    /// is `head`. A slot beyond a seal is free for ever, so those of other terms show nothing.
    pub fn on_free_slot(&mut self, slot: TideId, free_at: Instant, head: TideId) {
        if slot.term != head.term || self.filled == Some(slot) {
            return;
        }
        self.cut_time.on_free_slot(slot.tide, free_at);
        self.at = self.at.max((slot.tide <= head.tide).then_some(free_at));
    }

    /// Notes that an examination has found `slot` filled. Its 404s may still be on their way.
    pub fn on_filled(&mut self, slot: TideId) {
        self.filled = Some(slot);
    }

    /// Notes that the reader leaves its term, which may have been sealed at the slot `head`.
    pub fn on_new_term(&mut self, head: TideNo) {
        self.cut_time.forget_after(head);
    }

    /// See [`CutTimeBound::on_tide`].
    pub fn on_tide(&mut self, header: &TideHeader, sent_ms: u64, now: Instant) {
        self.at = self.at.max(self.cut_time.on_tide(header, sent_ms, now));
    }

    /// Makes all times earlier by `missed`, which the reader's timer has not counted.
    pub fn move_back(&mut self, missed: Duration) {
        self.cut_time.move_back(missed);
        self.at = self.at.and_then(|at| at.checked_sub(missed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Nonce;

    #[test]
    fn a_free_slot_beyond_a_seal_confirms_nothing() {
        let slot = |term, tide| TideId { term: Nonce(term), tide };
        let (mut confirmed, now) = (Confirmed::default(), Instant::now());
        confirmed.on_free_slot(slot(1, 9), now, slot(1, 5));
        confirmed.on_new_term(6);
        confirmed.on_free_slot(slot(1, 8), now, slot(2, 8));
        let first = crate::format::TideHeader::first(Nonce(2));
        confirmed.on_tide(&TideHeader { tide: 10, acknowledged: 9, ..first }, 0, now);
        assert_eq!(confirmed.at(), None);
    }
}
