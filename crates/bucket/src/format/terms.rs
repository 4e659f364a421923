//! Where the terms and the logs are stored (rules Q8 and Q16 in `docs/protocol.md`).
//!
//! A [list of places](super::PlaceList) has a version. Each slot belongs to one version, so no quorum
//! mixes two lists. A term keeps the version that it began with. A slot of a log has the version of
//! the tide that is the log's floor before that slot.

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, TideNo};

use super::{Manifest, TideHeader};
use crate::Nonce;

/// The terms before the snapshot's that stay listed, for readers that are behind.
const KEPT_OLD_TERMS: usize = 8;

/// The terms of a quorum, where a takeover is a swap of the manifest. Other databases list none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// How many takeovers there have been.
    pub takeovers: u64,
    /// The terms from a few before that of the snapshot's last tide on, oldest first.
    pub list: Vec<Term>,
}

/// One term in the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The term's id.
    pub id: Nonce,
    /// The number of its first tide. It holds the tides up to the next term's first.
    pub first: TideNo,
    /// The version of the list of places that it began with.
    pub version: u32,
    /// The place of that list that is nearest to its gatherer.
    pub home: usize,
}

impl Terms {
    /// The term that the last seal of a home names, when the database becomes a quorum. It is the
    /// quorum's first term, has no tide, and is never listed (rule Q17).
    pub const AFTER_HOME: Nonce = Nonce(3);

    /// The id of a quorum's newest term.
    pub fn last_id(&self) -> Nonce {
        self.last().map_or(Self::AFTER_HOME, |term| term.id)
    }

    /// The newest term.
    pub fn last(&self) -> Option<&Term> {
        self.list.last()
    }

    /// How many takeovers there had been once the listed term `id` began.
    pub fn number_of(&self, id: Nonce) -> Option<u64> {
        let later = self.list.iter().rev().position(|term| term.id == id)?;
        Some(self.takeovers.saturating_sub(later as u64))
    }

    /// Whether takeovers can have led from the `earlier` terms to these, as far as both show.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        self.takeovers.checked_sub(earlier.takeovers).is_some_and(|since| {
            let is_listed = |last: &Term| self.number_of(last.id).is_some();
            since >= self.list.len() as u64 || earlier.last().is_none_or(is_listed)
        })
    }

    /// The term in whose log `tide` lies, as far as these terms show.
    pub fn holding(&self, tide: TideNo) -> Option<&Term> {
        self.list.iter().rfind(|term| term.first <= tide)
    }

    /// These terms, without those that a snapshot up to `tide` has long passed.
    pub fn after_snapshot(&self, tide: TideNo) -> Self {
        let begun = self.list.partition_point(|term| term.first <= tide);
        Self { list: self.list[begun.saturating_sub(1 + KEPT_OLD_TERMS)..].to_vec(), ..*self }
    }
}

impl Manifest {
    /// Orders the manifests of one history. A takeover keeps the generation, so that nobody takes it
    /// for a compactor's sign of life.
    pub fn rank(&self) -> (u64, u64) {
        (self.generation, self.terms.takeovers)
    }

    /// This manifest after a takeover by `term`, whose first slot is sealed in the term `old`. It is
    /// `None` if another takeover came first, or the seal may be false (rule Q8).
    pub fn with_term(&self, old: Nonce, term: Term) -> Option<Self> {
        let follows_last = self.terms.last_id() == old
            && self.terms.last().is_none_or(|it| it.first <= term.first);
        let is_true = self.header.tide < term.first;
        let list = [&self.terms.list[..], &[term]].concat();
        let terms = Terms { takeovers: self.terms.takeovers + 1, list };
        (follows_last && is_true).then(|| Self { terms, ..self.clone() })
    }

    /// The version of the list of places of `term`, which goes on after the tide `before`.
    pub fn version_of(&self, term: Nonce, before: &TideHeader) -> u32 {
        let mut listed = self.terms.list.iter();
        match term {
            Terms::AFTER_HOME => listed.next().map_or(self.places.version, |next| next.version),
            _ => listed.find(|it| it.id == term).map_or(before.placement.version, |it| it.version),
        }
    }

    /// Whether the snapshot covers every slot of the earlier lists of places.
    pub fn covers_move(&self) -> bool {
        self.header.placement.version == self.places.version
            && self.header.logs_to_move().next().is_none()
    }

    /// Whether `other` is this manifest, before or after some takeovers.
    pub fn is_same_but_for_terms(&self, other: &Self) -> bool {
        self.generation == other.generation
            && *self == Self { terms: self.terms.clone(), ..other.clone() }
    }
}

/// What a tide's header says about the places of its term and of the live logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The version of the list of places that the term began with.
    pub version: u32,
    /// The place of that list that is nearest to the gatherer.
    pub home: usize,
    /// Whether the gatherer is in another region than that home, because its own place was silent.
    pub is_displaced: bool,
    /// The first tide of the first term that had this version.
    pub since: TideNo,
}

impl Placement {
    /// Begins a term at `home` in the list `version`, with the tide `first`.
    pub fn move_to(&mut self, version: u32, home: usize, first: TideNo) {
        if version != self.version {
            self.since = first;
        }
        (self.version, self.home) = (version, home);
    }

    /// The version of the list that has `tide`, and the next slot of a log whose floor that is.
    /// A move begins only once the one before it is covered, so there are just two.
    pub fn version_at(&self, tide: TideNo) -> u32 {
        self.version.saturating_sub(u32::from(tide < self.since))
    }
}

impl TideHeader {
    /// The version of the list that has the first slot of `log` which this tide does not include.
    pub fn version_of_log(&self, log: LogId) -> u32 {
        self.placement.version_at(self.owners.get(&log).map_or(self.tide, |owner| owner.floor))
    }

    /// The live logs whose next slot lies in an earlier list than this tide.
    pub fn logs_to_move(&self) -> impl Iterator<Item = LogId> {
        let logs = self.owners.keys().copied();
        logs.filter(|&log| self.version_of_log(log) != self.placement.version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_that_stored_no_tide_holds_none() {
        let term = |id, first| Term { id: Nonce(id), first, version: 0, home: 0 };
        let terms = Terms { takeovers: 2, list: vec![term(1, 4), term(2, 9), term(3, 9)] };
        let holders = [3, 8, 9].map(|tide| terms.holding(tide).map(|term| term.id.0));
        assert_eq!(holders, [None, Some(1), Some(3)]);
    }

    #[test]
    fn more_takeovers_in_another_history_do_not_follow() {
        let terms = |takeovers, ids: &[u64]| {
            let term = |&id| Term { id: Nonce(id), first: 1, version: 0, home: 0 };
            Terms { takeovers, list: ids.iter().map(term).collect() }
        };
        let earlier = terms(1, &[1, 2]);
        assert!(terms(2, &[1, 2, 3]).may_follow(&earlier) && terms(9, &[7]).may_follow(&earlier));
        assert!(!terms(2, &[1, 4, 3]).may_follow(&earlier) && !terms(0, &[1]).may_follow(&earlier));
    }

    #[test]
    fn only_the_first_term_of_a_version_moves_the_boundary() {
        let mut placement = Placement::default();
        placement.move_to(0, 1, 3);
        placement.move_to(1, 0, 5);
        placement.move_to(1, 2, 7);
        assert_eq!([2, 4, 5, 7].map(|tide| placement.version_at(tide)), [0, 0, 1, 1]);
    }
}
