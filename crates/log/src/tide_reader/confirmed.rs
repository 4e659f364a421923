//! When a reader was last *confirmed* to have the newest tide. Answers report their age from this
//! (rule R2 in `docs/protocol.md`). No I/O.
//!
//! A reader goes on working on any 404 that it has no reason to doubt. But a slot is also free
//! while its tide or seal is lost, even if that is put back later. So a time is confirmed only if
//! the 404s of two different objects each show it. One lost object then cannot make an age too low.
//!
//! Several objects may be lost, so the reader also leaves out these 404s:
//!
//! - One for an overdue tide, unless a search has found no later object. A throttled reader does
//!   not search.
//! - One for a slot that was filled before it could be examined. It may have been put back.
//!
//! Nothing waits for this time.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_bucket::format::{TideHeader, TideId};
use tidemark_bucket::timing::VERIFY_404_AFTER;
use tidemark_crdt::TideNo;
use tokio::time::Instant;

use super::cut_time::CutTimeBound;

/// The sources that are kept. A slot's 404 is carried forward only from the tide that acknowledges
/// the slot, and each slot until then may be a source too.
const MAX_SOURCES: usize = 32;

/// What has been found missing.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Slot(TideId),
    /// All copies are one source, because the sweeper deletes them together, and before their slots.
    Copies,
}

/// What the 404s of one source show.
struct Evidence {
    source: Source,
    current_at: Option<Instant>,
    cut_time: CutTimeBound,
}

#[derive(Default)]
pub(super) struct Confirmed {
    at: Option<Instant>,
    /// The source with the latest 404 is last.
    evidence: VecDeque<Evidence>,
    /// The last slot that was found filled when it was examined.
    filled: Option<TideId>,
}

impl Confirmed {
    pub fn at(&self) -> Option<Instant> {
        self.at
    }

    /// Whether the reader may probe copies. One that is further behind could find them missing
    /// because they have been swept.
    pub fn is_near_end(&self) -> bool {
        let slots = self.evidence.iter().filter(|it| it.source != Source::Copies);
        slots.filter_map(|it| it.current_at).any(|at| at.elapsed() <= VERIFY_404_AFTER)
    }

    /// Whether a copy must be found missing to confirm that the last tide is newer than `max_age`.
    pub fn needs_copy(&self, max_age: Duration) -> bool {
        let is_recent = |at: Instant| at.elapsed() <= max_age;
        let mut recent =
            self.evidence.iter().filter(|it| it.cut_time.cut_after().is_some_and(is_recent));
        recent.next().is_none_or(|it| it.source != Source::Copies && recent.next().is_none())
    }

    /// Notes that `slot` was free at `free_at`, and had not been swept. The reader's next slot is
    /// `head`.
    pub fn on_free_slot(&mut self, slot: TideId, free_at: Instant, head: TideId) {
        if self.filled != Some(slot) {
            self.on_missing(Source::Slot(slot), slot, free_at, head);
        }
    }

    /// Notes that `slot` had no copy at `free_at`. A copy is stored before its slot.
    pub fn on_no_copy(&mut self, slot: TideId, free_at: Instant, head: TideId) {
        self.on_missing(Source::Copies, slot, free_at, head);
    }

    fn on_missing(&mut self, source: Source, slot: TideId, free_at: Instant, head: TideId) {
        // A slot beyond a seal is free for ever, so those of other terms show nothing.
        if slot.term != head.term {
            return;
        }
        let known = self.evidence.iter().position(|it| it.source == source);
        let mut evidence = known
            .and_then(|index| self.evidence.remove(index))
            .unwrap_or(Evidence { source, current_at: None, cut_time: CutTimeBound::default() });
        evidence.cut_time.on_free_slot(slot.tide, free_at);
        evidence.current_at = evidence.current_at.max((slot.tide <= head.tide).then_some(free_at));
        if self.evidence.len() == MAX_SOURCES {
            self.evidence.pop_front();
        }
        self.evidence.push_back(evidence);
        self.confirm();
    }

    /// Notes that an examination has found `slot` filled. Its 404s may still be on their way.
    pub fn on_filled(&mut self, slot: TideId) {
        self.filled = Some(slot);
    }

    /// Notes that the reader leaves its term, which may have been sealed at the slot `head`.
    pub fn on_new_term(&mut self, head: TideNo) {
        self.evidence.iter_mut().for_each(|it| it.cut_time.forget_after(head));
    }

    /// See [`CutTimeBound::on_tide`].
    pub fn on_tide(&mut self, header: &TideHeader, sent_ms: u64, now: Instant) {
        for it in &mut self.evidence {
            it.current_at = it.current_at.max(it.cut_time.on_tide(header, sent_ms, now));
        }
        self.confirm();
    }

    /// Makes all times earlier by `missed`, which the reader's timer has not counted.
    pub fn move_back(&mut self, missed: Duration) {
        let earlier = |at: Option<Instant>| at?.checked_sub(missed);
        for it in &mut self.evidence {
            it.cut_time.move_back(missed);
            it.current_at = earlier(it.current_at);
        }
        self.at = earlier(self.at);
    }

    fn confirm(&mut self) {
        let mut latest = None;
        for evidence in &self.evidence {
            self.at = self.at.max(evidence.current_at.min(latest));
            latest = latest.max(evidence.current_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;

    use super::*;

    fn slot(term: u64, tide: TideNo) -> TideId {
        TideId { term: Nonce(term), tide }
    }

    #[test]
    fn a_free_slot_beyond_a_seal_confirms_nothing() {
        let (mut confirmed, now) = (Confirmed::default(), Instant::now());
        confirmed.on_no_copy(slot(1, 5), now, slot(1, 5));
        confirmed.on_free_slot(slot(1, 9), now, slot(1, 5));
        confirmed.on_new_term(6);
        confirmed.on_free_slot(slot(1, 8), now, slot(2, 8));
        let first = tidemark_bucket::format::TideHeader::first(Nonce(2));
        confirmed.on_tide(&TideHeader { tide: 10, acknowledged: 9, ..first }, 0, now);
        assert_eq!(confirmed.at(), None);
    }

    #[test]
    fn the_404s_of_one_slot_confirm_no_more_than_another_source_does() {
        let (mut confirmed, start) = (Confirmed::default(), Instant::now());
        let after = |seconds| start + Duration::from_secs(seconds);
        confirmed.on_free_slot(slot(1, 5), start, slot(1, 5));
        assert_eq!(confirmed.at(), None);
        confirmed.on_free_slot(slot(1, 6), after(1), slot(1, 6));
        confirmed.on_free_slot(slot(1, 6), after(3), slot(1, 6));
        assert_eq!(confirmed.at(), Some(start));
        confirmed.on_no_copy(slot(1, 6), after(2), slot(1, 6));
        assert_eq!(confirmed.at(), Some(after(2)));
    }
}
