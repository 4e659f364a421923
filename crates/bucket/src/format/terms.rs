//! Where the terms and the logs are stored (rules Q8 and Q16 in `docs/protocol.md`).
//!
//! A [list of places](super::PlaceList) has a version. Each term and each log keeps the version that
//! it began with, so no quorum mixes two lists.

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, TideNo};

use super::Manifest;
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
    /// The newest term.
    pub fn last(&self) -> Option<&Term> {
        self.list.last()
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
        let follows_last =
            self.terms.last().is_some_and(|it| it.id == old && it.first <= term.first);
        let is_true = self.header.tide < term.first;
        let list = [&self.terms.list[..], &[term]].concat();
        let terms = Terms { takeovers: self.terms.takeovers + 1, list };
        (follows_last && is_true).then(|| Self { terms, ..self.clone() })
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
    /// Each earlier version that a live log may have, oldest first, with the first log that is too
    /// new to have it. A log has the version of the term that admitted it.
    pub older_logs: Vec<(u32, LogId)>,
}

impl Placement {
    /// Begins a term at `home` in the list `version`. The first log that it admits is `next_log`.
    pub fn move_to(&mut self, version: u32, home: usize, next_log: LogId) {
        if version != self.version {
            self.older_logs.push((self.version, next_log));
        }
        (self.version, self.home) = (version, home);
    }

    /// The version of the list of places that the live `log` began with.
    pub fn version_of(&self, log: LogId) -> u32 {
        let older = self.older_logs.iter().find(|&&(_, until)| log < until);
        older.map_or(self.version, |&(version, _)| version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_keeps_the_version_of_the_term_that_admitted_it() {
        let mut placement = Placement::default();
        placement.move_to(0, 1, 3);
        placement.move_to(1, 0, 5);
        placement.move_to(2, 2, 7);
        assert_eq!([4, 5, 6, 7].map(|log| placement.version_of(log)), [0, 1, 1, 2]);
    }

    #[test]
    fn a_term_that_stored_no_tide_holds_none() {
        let term = |id, first| Term { id: Nonce(id), first, version: 0, home: 0 };
        let terms = Terms { takeovers: 2, list: vec![term(1, 4), term(2, 9), term(3, 9)] };
        let holders = [3, 8, 9].map(|tide| terms.holding(tide).map(|term| term.id.0));
        assert_eq!(holders, [None, Some(1), Some(3)]);
    }
}
