//! When a reader of a quorum was last *confirmed* to have the newest tide. Answers report their age
//! from this (rule Q25 in `docs/protocol.md`). No I/O.
//!
//! A reader goes on working on the 404s of two places. But one of those may have forgotten a tide
//! that the other has yet to get. So a time is confirmed only by the 404s of every place of Q2.
//! Those that leave a slow place out are provisional: they lapse when the next tide comes, unless they
//! have been upheld by then.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_bucket::format::{TideHeader, TideId};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

use super::cut_time::CutTimeBound;
use crate::tide_source::{Absence, Basis};

/// The absences that may wait for the reader to rule out a sweep.
const MAX_WAITING: usize = 256;
/// The last place answers before the reader has got this many further tides.
const MAX_RECENT_TIDES: usize = 32;
/// No tide is stored and swept within this time after the reader was current.
const SWEEP_MARGIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct QuorumAge {
    confirmed_at: Option<Instant>,
    /// The last time at which two places lacked the reader's next slot, while the third was slow.
    provisional: Option<Instant>,
    cut_time: CutTimeBound,
    /// The absences that may still mean "already swept".
    waiting: VecDeque<Absence>,
    /// What each of the term's latest tides has acknowledged, and its send time.
    recent: VecDeque<(TideNo, u64)>,
    /// The last tide that a resync has skipped.
    skipped: TideNo,
    /// How long the last absence took to be answered by every place.
    pub last_wait: Duration,
}

impl QuorumAge {
    pub fn confirmed_at(&self) -> Option<Instant> {
        // A time is provisional only if there is another to go back to.
        self.confirmed_at.max(self.confirmed_at.and(self.provisional))
    }

    /// A confirmed time after which the last tide was cut.
    pub fn cut_after(&self) -> Option<Instant> {
        self.cut_time.cut_after()
    }

    pub fn on_absence(&mut self, absence: Absence) {
        if absence.basis != Basis::Upheld {
            self.last_wait = absence.at.elapsed();
        }
        if self.waiting.len() == MAX_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(absence);
    }

    /// Counts the absences that no sweep can explain, since the reader was `current_at` about their
    /// time or later. Its next slot is `head`.
    pub fn confirm(&mut self, current_at: Instant, head: TideId, now: Instant) {
        self.waiting.retain(|&Absence { slot, at, basis, .. }| {
            // A slot beyond a seal is free for ever, so those of other terms show nothing.
            if slot.term != head.term || slot.tide <= self.skipped {
                return false;
            }
            let counts = at <= current_at + SWEEP_MARGIN;
            if basis == Basis::Pair {
                let is_next = counts && slot.tide == head.tide;
                self.provisional = self.provisional.max(is_next.then_some(at));
            } else if counts {
                self.cut_time.on_free_slot(slot.tide, at);
                if let Some(&(_, sent_ms)) = self.recent.iter().find(|it| it.0 >= slot.tide) {
                    self.cut_time.on_earlier_cut(sent_ms, at, now);
                }
                let reached = (slot.tide <= head.tide).then_some(at);
                self.confirmed_at = self.confirmed_at.max(reached).max(self.cut_time.cut_after());
            }
            // The reader may be about to prove the tide before that slot.
            !counts || slot.tide == head.tide + 1
        });
    }

    /// See [`CutTimeBound::on_tide`].
    pub fn on_tide(&mut self, header: &TideHeader, sent_ms: u64, now: Instant) {
        self.provisional = None;
        if self.recent.len() == MAX_RECENT_TIDES {
            self.recent.pop_front();
        }
        // A tide that `repair` has rebuilt may have a send time of zero.
        self.recent.extend((sent_ms > 0).then_some((header.acknowledged, sent_ms)));
        self.confirmed_at = self.confirmed_at.max(self.cut_time.on_tide(header, sent_ms, now));
    }

    /// Notes that the reader goes on after a snapshot that covers `tide`.
    pub fn on_resync(&mut self, tide: TideNo) {
        (self.skipped, self.provisional) = (tide, None);
    }

    /// Notes that the reader leaves its term, which may have been sealed at the slot `head`.
    pub fn on_new_term(&mut self, head: TideNo) {
        self.cut_time.forget_after(head);
        self.recent.clear();
    }

    /// Makes all times earlier by `missed`, which the reader's timer has not counted.
    pub fn move_back(&mut self, missed: Duration) {
        self.cut_time.move_back(missed);
        self.confirmed_at = self.confirmed_at.and_then(|at| at.checked_sub(missed));
        self.provisional = None;
        self.waiting.clear();
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;

    use super::*;

    fn slot(term: u64, tide: TideNo) -> TideId {
        TideId { term: Nonce(term), tide }
    }

    fn absence(slot: TideId, at: Instant, basis: Basis) -> Absence {
        Absence { slot, at, is_extra: false, basis }
    }

    #[test]
    fn an_absence_without_a_slow_place_lapses_with_the_next_tide_unless_it_is_upheld() {
        for is_upheld in [false, true] {
            let (mut age, start) = (QuorumAge::default(), Instant::now());
            let at = start + Duration::from_secs(15);
            age.on_absence(absence(slot(1, 5), start, Basis::Everyone));
            age.on_absence(absence(slot(1, 5), at, Basis::Pair));
            age.confirm(at, slot(1, 5), at);
            assert_eq!(age.confirmed_at(), Some(at));
            if is_upheld {
                age.on_absence(absence(slot(1, 5), at, Basis::Upheld));
                age.confirm(at, slot(1, 5), at);
            }
            age.on_tide(&TideHeader { tide: 5, ..TideHeader::first(Nonce(1)) }, 1, at);
            assert_eq!(age.confirmed_at(), Some(if is_upheld { at } else { start }));
        }
    }

    #[test]
    fn an_absence_counts_only_once_a_sweep_cannot_explain_it() {
        let (mut age, start) = (QuorumAge::default(), Instant::now());
        let at = start + Duration::from_secs(60);
        age.on_absence(absence(slot(1, 5), at, Basis::Everyone));
        age.confirm(start, slot(1, 5), at);
        assert_eq!(age.confirmed_at(), None);
        age.confirm(at, slot(1, 5), at);
        assert_eq!(age.confirmed_at(), Some(at));
    }

    #[test]
    fn a_slot_that_was_skipped_is_of_another_term_or_lies_ahead_confirms_nothing() {
        let (mut age, at) = (QuorumAge::default(), Instant::now());
        age.on_resync(7);
        for slot in [slot(2, 7), slot(1, 8), slot(2, 9)] {
            age.on_absence(absence(slot, at, Basis::Everyone));
        }
        age.confirm(at, slot(2, 8), at);
        assert_eq!(age.confirmed_at(), None);
    }
}
