//! What the objects that were read show about those that were not found. No I/O.
//!
//! [`last_stored`] has the rule (X2 in `docs/protocol.md`). Running processes give it the later
//! slots of the log. Here every object has been read, so there are more witnesses:
//!
//! - for a segment, its log's mark;
//! - for a tide, a segment whose replica had applied it, a later term that has it in its
//!   lineage, or a later tide in a mirror;
//! - for a seal of the tide log, any object of a later term.
//!
//! A slot's own copy shows nothing, since it is stored first.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_bucket::format::{Seal, TideHeader, TideId};
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{LogId, Position, Seq, TideNo};
use tidemark_log::{Witness, last_stored};

use super::{Content, History};
use crate::walk::Walk;

impl History {
    /// The objects of `log` after the slot `after`, in order.
    pub fn slots_after(&self, log: LogId, after: Seq) -> impl Iterator<Item = (Seq, &Content)> {
        let slot = |seq| ObjectKey::Segment(Position { log, seq });
        self.segments.range(slot(after + 1)..slot(Seq::MAX)).filter_map(
            |(key, content)| match key {
                ObjectKey::Segment(position) => Some((position.seq, content)),
                _ => None,
            },
        )
    }

    /// The last slot of `log` that is known to have held a segment that counts, given that the
    /// slot `included` did.
    pub fn last_stored_segment(&self, log: LogId, included: Seq) -> Seq {
        let witnesses =
            self.slots_after(log, included).filter_map(|(seq, content)| match content {
                &Content::Seal { successor } => {
                    Some(self.store.witness_of(Seal { successor }, seq))
                }
                Content::Segment { acknowledged, .. } => Some(Witness::Acknowledged(*acknowledged)),
                _ => None,
            });
        last_stored(witnesses).max(included).max(self.last_marked_segment(log, included))
    }

    /// The last slot of `log` that its mark shows to be saved, and that `repair` has not given up.
    fn last_marked_segment(&self, log: LogId, included: Seq) -> Seq {
        let (Some(mark), Some(owner)) = (self.marks.get(&log), self.walk.head.nonce_of(log)) else {
            return 0;
        };
        let end = self.slots_after(log, included).find(|(_, content)| {
            matches!(content, &&Content::Seal { successor } if Seal { successor } == Seal::BY_REPAIR)
        });
        mark.saved_by(owner).min(end.map_or(Seq::MAX, |(seq, _)| seq - 1))
    }

    /// Whether the slot after `slot` carries its segment.
    pub fn is_carried(&self, slot: Position) -> bool {
        self.segments.get(&ObjectKey::Segment(slot.next())).is_some_and(Content::is_carrier)
    }

    /// Whether `slot` may never have held its segment, although the log goes on behind it. That
    /// happens if a seal won the slot, or if the owner died after it had stored only the next one.
    pub fn may_be_bypassed(&self, slot: Position) -> bool {
        let acknowledges = |(_, content): (Seq, &Content)| matches!(content, Content::Segment { acknowledged, .. } if *acknowledged >= slot.seq);
        self.is_carried(slot) && !self.slots_after(slot.log, slot.seq).any(acknowledges)
    }

    /// The slots of live logs in which a seal has taken the place of a lost segment.
    pub fn sealed_holes(&self) -> Vec<ObjectKey> {
        let of_log = |(&log, &included): (&LogId, &Seq)| {
            let stored = self.last_stored_segment(log, included);
            let filled = self.slots_after(log, included).take_while(move |&(seq, _)| seq <= stored);
            let sealed = filled.filter(|(_, content)| {
                matches!(content, &&Content::Seal { successor } if Seal { successor } != Seal::BY_REPAIR)
            });
            let sealed = sealed.map(move |(seq, _)| Position { log, seq });
            sealed.filter(|&slot| !self.may_be_bypassed(slot)).map(ObjectKey::Segment)
        };
        self.walk.head.vector.logs.iter().flat_map(of_log).collect()
    }

    /// What the objects show about the end of the tides.
    pub fn tides_end(&self) -> TidesEnd<'_> {
        let Self { walk, tides, copies, segments, mirrored, .. } = self;
        TidesEnd { walk, tides, copies, segments, mirrored }
    }

    /// The term that the slot at which the walk ended leads to, if it has the copy of a seal.
    pub fn copied_successor(&self) -> Option<Nonce> {
        match self.copies.get(&ObjectKey::TideCopy(self.walk.head.tide + 1, self.walk.term()))? {
            Content::Seal { successor } => Some(*successor),
            _ => None,
        }
    }

    /// The seals that ended the recent terms before that of the snapshot, each with a term that
    /// follows it. They are never swept, because they fence off the gatherers of those terms.
    pub fn old_seals(&self) -> impl Iterator<Item = (ObjectKey, Nonce)> {
        let header = &self.walk.manifest.header;
        let successors = header.lineage.iter().skip(1).map(|end| end.term).chain([header.term]);
        let ends = header.lineage.iter().filter(|_| self.walk.follows_seals());
        ends.zip(successors).flat_map(|(&end, successor)| {
            let seals = self.seals_between(end, successor);
            seals.into_iter().map(move |key| (key, successor))
        })
    }

    /// The seal after the tide `end`, and those of the terms without tides that came between it and
    /// `successor`. A lineage does not name such terms, so only the seal before each one does.
    fn seals_between(&self, end: TideId, successor: Nonce) -> Vec<ObjectKey> {
        let slot = |term| ObjectKey::Tide(term, end.tide + 1);
        let (mut seals, mut term) = (vec![slot(end.term)], end.term);
        while let Some(&Content::Seal { successor: next }) = self.tides.get(&slot(term))
            && next != successor
            && !seals.contains(&slot(next))
        {
            term = next;
            seals.push(slot(term));
        }
        seals
    }
}

/// The end of a walk, and objects that were stored before the walk got there.
#[derive(Clone, Copy)]
pub(crate) struct TidesEnd<'a> {
    pub walk: &'a Walk,
    pub tides: &'a BTreeMap<ObjectKey, Content>,
    pub copies: &'a BTreeMap<ObjectKey, Content>,
    pub segments: &'a BTreeMap<ObjectKey, Content>,
    pub mirrored: &'a [Arc<TideHeader>],
}

impl<'a> TidesEnd<'a> {
    /// The headers beyond the end of the walk that may continue its chain.
    pub fn later_headers(self) -> impl Iterator<Item = &'a TideHeader> {
        let (walk, all) = (self.walk, self.tides.values().chain(self.copies.values()));
        let mirrored = self.mirrored.iter().map(Arc::as_ref);
        all.filter_map(Content::header).chain(mirrored).filter(move |header| {
            let is_sealed = header.term != walk.term() && walk.terms.contains(&header.term);
            let is_unchosen = header.may_be_ahead() && !walk.terms.contains(&header.term);
            header.tide > walk.head.tide
                && !is_sealed
                && !is_unchosen
                && !header.diverges_from(&walk.head)
        })
    }

    /// The last slot of the walk's last term that is known to have held a tide.
    pub fn last_stored_tide(self) -> TideNo {
        let term = self.walk.term();
        let by_headers = self.later_headers().filter_map(|header| match header.term == term {
            true => Some(header.acknowledged),
            false => header.lineage.iter().find(|end| end.term == term).map(|end| end.tide),
        });
        let by_others =
            self.copies.values().chain(self.segments.values()).filter_map(|it| match it {
                Content::Segment { applied, .. } if applied.term == term => Some(applied.tide),
                Content::Manifest(copy) if copy.header.term == term => Some(copy.header.tide),
                _ => None,
            });
        let head = self.walk.head.tide;
        let later =
            self.tides.range(ObjectKey::Tide(term, head + 2)..=ObjectKey::Tide(term, TideNo::MAX));
        let seals = later.filter_map(|(key, content)| match *key {
            ObjectKey::Tide(_, tide) if content.is_seal() && self.walk.follows_seals() => {
                Some(Witness::Seal(tide))
            }
            _ => None,
        });
        last_stored(by_headers.chain(by_others).map(Witness::Acknowledged).chain(seals))
            .max(head)
            .max(self.walk.chain.last_settled(term))
    }

    /// Whether the slot at which the walk ended is known to have been filled before it was read.
    pub fn was_filled(self) -> bool {
        let walk = self.walk;
        let is_unreached = |term: Nonce| !walk.terms.contains(&term);
        let is_unreached_seal = |(key, content): (&ObjectKey, &Content)| match *key {
            ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
                tide == walk.head.tide + 1 && is_unreached(term) && content.is_seal()
            }
            _ => false,
        };
        self.last_stored_tide() > walk.head.tide
            || self.later_headers().any(|header| is_unreached(header.term))
            || walk.follows_seals() && self.tides.iter().chain(self.copies).any(is_unreached_seal)
    }
}
