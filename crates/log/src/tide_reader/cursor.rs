//! A position in the tides. It returns each tide once that is proven to count, and goes from term to
//! term. It only reads, and does not judge why a slot is free.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_crdt::TideNo;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::tide_source::{Absence, Shown, TermSource, TideSources};
use crate::{Found, Log, PrefetchBudget, Tail};

/// The range of the limit on the tides that are fetched at once. Each needs a connection of its
/// own.
pub(super) const WINDOW_LIMITS: RangeInclusive<u64> = 24..=96;
/// A new reader is nearly always behind. A far one begins with this window, since each doubling costs
/// it a long round trip.
const FAR_FIRST_WINDOW: u64 = 8;
const MAX_PROOFS_AT_ONCE: usize = 8;

/// What a [`Cursor`] has come to.
pub(super) enum Reached {
    /// The next tide, and a time until which it was probably the newest.
    Tide(Tide, Option<Instant>),
    /// The term has ended. The caller must [move](Cursor::move_to) to this successor.
    Successor(Nonce),
    Miss(Miss),
    /// In a quorum, the last place has answered a probe that missed.
    Absence(Absence),
    /// The next slot is damaged.
    Corrupt,
}

/// A probe that has brought no tide.
#[derive(Clone, Copy)]
pub(super) struct Miss {
    /// It may be before the cursor's next slot, or after it.
    pub slot: TideId,
    pub sent_at: Instant,
    /// Whether the answers show that no tide counted in the slot then, unless it had been swept.
    pub is_absent: bool,
}

pub(super) struct Cursor {
    pub sources: TideSources,
    term: Nonce,
    source: Arc<dyn TermSource>,
    absences: Option<mpsc::Receiver<Absence>>,
    pub tail: Tail<Tide>,
    budget: Arc<PrefetchBudget>,
    /// The tides that have been fetched, from the first that has no proof yet. Each acknowledges all
    /// but those in flight with it, so they are few.
    unproven: VecDeque<(Tide, Option<Instant>)>,
    /// The search for a proof of the first of those.
    proof: Option<BoxFuture<'static, ()>>,
    /// The searches for the next few, and the last tide that has had one. They begin once a search has been
    /// quicker than the acknowledgements, since a round trip for each tide would then add seconds.
    later_proofs: (FuturesUnordered<BoxFuture<'static, ()>>, TideNo),
    /// The look for the next term, while a slot has a seal.
    successor: Option<BoxFuture<'static, ()>>,
}

impl Cursor {
    /// Starts at the slot `head`, and prefetches within `memory` bytes.
    pub fn new(sources: TideSources, head: TideId, memory: usize) -> Self {
        let ((source, absences), budget) =
            (sources.of_term(head.term), PrefetchBudget::new(memory));
        let window = if source.pacing_place().is_far() { FAR_FIRST_WINDOW } else { 1 };
        let tail = tail(&source, head, &budget).with_window(window);
        Self {
            sources,
            term: head.term,
            source,
            absences,
            tail,
            budget,
            unproven: VecDeque::new(),
            proof: None,
            later_proofs: Default::default(),
            successor: None,
        }
    }

    /// The slot of the next tide.
    pub fn head(&self) -> TideId {
        TideId { term: self.term, tide: self.tail.head() - self.unproven.len() as TideNo }
    }

    /// When the next slot was first seen to be partly sealed.
    pub fn first_sealed(&self) -> Option<Instant> {
        self.source.first_sealed(self.head().tide)
    }

    /// Starts anew at the slot `head`, with the window that `widen` sets. Tides without proof
    /// are discarded, since another term may have tides of their numbers (rule Q6).
    pub fn move_to(
        &mut self,
        head: TideId,
        widen: impl FnOnce(Tail<Tide>, &Tail<Tide>) -> Tail<Tide>,
    ) {
        (self.term, (self.source, self.absences)) = (head.term, self.sources.of_term(head.term));
        self.tail = widen(tail(&self.source, head, &self.budget), &self.tail);
        self.successor = None;
        (self.unproven, self.proof, self.later_proofs) = Default::default();
    }

    /// Goes on at a later `tide` of the same term, with the same timing.
    pub fn skip_to(&mut self, tide: TideNo) {
        self.tail.skip_to(tide);
        (self.unproven, self.proof, self.later_proofs) = Default::default();
    }

    /// Goes back to `tide`, which the caller found invalid, and reads it again after a pause.
    pub fn reject(&mut self, tide: TideNo) {
        self.tail.reject(tide);
        (self.unproven, self.proof, self.later_proofs) = Default::default();
    }

    fn seek_later_proofs(&mut self) {
        let (searches, last) = &mut self.later_proofs;
        for (tide, _) in self.unproven.iter().take(MAX_PROOFS_AT_ONCE).skip(1) {
            if tide.header.tide > *last && !self.source.is_proven(tide.header.tide) {
                *last = tide.header.tide;
                searches.push(self.source.clone().find_proof(*last));
            }
        }
    }

    /// Waits for the next result. Safe to cancel.
    pub async fn next(&mut self) -> Reached {
        loop {
            let head = self.head();
            if let Some(successor) = self.source.successor_at(head.tide) {
                return Reached::Successor(successor);
            }
            // The probe that has proven a tide may have upheld an absence, on which the tide's age rests.
            if let Some(absence) = self.absences.as_mut().and_then(|it| it.try_recv().ok()) {
                return Reached::Absence(absence);
            }
            if let Some((tide, newest_until)) =
                self.unproven.pop_front_if(|_| self.source.is_proven(head.tide))
            {
                self.proof = None;
                self.source.on_returned(&tide);
                return Reached::Tide(tide, newest_until);
            }
            if !self.unproven.is_empty() && self.proof.is_none() {
                self.proof = Some(self.source.clone().find_proof(head.tide));
            }
            let is_sealed = |slot| self.source.first_sealed(slot).is_some();
            if self.successor.is_none() && (is_sealed(head.tide) || is_sealed(self.tail.head())) {
                self.successor = Some(self.source.clone().look_for_successor());
            }
            self.tail.set_quiet_interval(self.source.pace_at(self.tail.head()));
            let absence = OptionFuture::from(self.absences.as_mut().map(|it| it.recv()));
            let found = tokio::select! {
                biased;
                Some(()) = OptionFuture::from(self.proof.as_mut()) => {
                    self.proof = None;
                    self.seek_later_proofs();
                    continue;
                }
                Some(()) = OptionFuture::from(self.successor.as_mut()) => {
                    self.successor = None;
                    continue;
                }
                Some(()) = self.later_proofs.0.next() => continue,
                Some(Some(absence)) = absence => return Reached::Absence(absence),
                found = self.tail.next() => found,
            };
            match found {
                Found::Entry(tide, newest_until) => {
                    self.source.on_fetched(&tide);
                    self.unproven.push_back((tide, newest_until));
                }
                // A false seal leads to a term that has no tides. The 404 there leads to a resync.
                Found::Seal(seal) => return Reached::Successor(seal.successor),
                Found::Nothing(sent_at) => {
                    let slot = TideId { term: self.term, tide: self.tail.last_free_slot() };
                    let is_absent = match self.source.shown_by_miss(slot.tide, sent_at) {
                        Shown::Nothing => continue,
                        shown => shown == Shown::Absent,
                    };
                    return Reached::Miss(Miss { slot, sent_at, is_absent });
                }
                Found::Corrupt(_) => return Reached::Corrupt,
            }
        }
    }
}

fn tail(source: &Arc<dyn TermSource>, head: TideId, budget: &Arc<PrefetchBudget>) -> Tail<Tide> {
    let (log, window) = (Log::Term(head.term), *WINDOW_LIMITS.start());
    Tail::of_source(source.clone(), log, head.tide, window, budget.clone())
}
