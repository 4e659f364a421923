//! Where the database stands after a tide.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, Text, TideNo, Timestamp, VersionVector};

use super::{Features, Join};
use crate::{Key, Nonce};

/// The earlier terms that a header remembers.
const MAX_LINEAGE: usize = 16;

/// Identifies a tide, and with it the whole chain of tides before it: a term has one writer, and
/// starts from one tide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TideId {
    /// The term in whose log the tide lies.
    pub term: Nonce,
    /// The tide's number.
    pub tide: TideNo,
}

impl TideId {
    /// The tide's slot.
    pub fn key(self) -> Key {
        Key::Tide(self.term, self.tide)
    }
}

/// All that a reader or a new gatherer needs in order to go on from a tide.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The reign in whose log the tide lies, and in which to look for the next.
    pub term: Nonce,
    /// Whose reign that is.
    pub gatherer: Gatherer,
    /// The tide's number.
    pub tide: TideNo,
    /// The last tide of each recent term before this one, oldest first.
    pub lineage: Vec<TideId>,
    /// The gatherer knew that all tides up to this one were stored when it cut this tide.
    pub acknowledged: TideNo,
    /// Whether the next tide may be so large that no reader should download it twice.
    pub next_may_be_large: bool,
    /// The database's clock, in milliseconds since 1970. It never falls, and steps forward only to a
    /// time that both the store's clock and some machine's have reached.
    pub clock_ms: u64,
    /// The segments included in the tides so far.
    #[serde(with = "super::live_logs::vector")]
    pub vector: VersionVector,
    /// An entry for each live log.
    #[serde(with = "super::live_logs::owners")]
    pub owners: BTreeMap<LogId, Owner>,
    /// Every write in a later tide has seen all tides up to this one.
    pub tidemark: TideNo,
    /// The highest timestamp so far.
    pub highest: Timestamp,
    /// The newest tide that included a segment asking for a drain.
    pub drain_asked: TideNo,
    /// Every write that was saved before this tide was cut is included by now.
    pub drained: TideNo,
    /// The newest tide with which a new gatherer had read every log to its end, or to its damage.
    pub caught_up: TideNo,
}

/// The replica that owns a live log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    /// No write of this log in a later tide has a smaller `seen`.
    pub floor: TideNo,
    /// The nonce of its join, by which it finds itself.
    pub nonce: Nonce,
    /// What it said of itself.
    pub join: Join,
}

/// The process that gathers in a term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gatherer {
    /// What it is.
    pub role: Role,
    /// Its name, for people.
    pub name: Text,
    /// The format features that it understands.
    pub understands: Features,
}

impl Gatherer {
    /// A process of this version of the program.
    pub fn new(role: Role, name: &str) -> Self {
        Self { role, name: name.into(), understands: Features::known() }
    }
}

/// The two kinds of process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// The preferred gatherer.
    Compactor,
    /// The gatherer of last resort.
    Replica,
}

impl Header {
    /// The header of a new database. Tide 1 is never stored: it stands for what was imported, so
    /// that every write has seen it, and `term` has no gatherer, so that the first standby takes over.
    pub fn first(term: Nonce) -> Self {
        Self {
            term,
            gatherer: Gatherer::new(Role::Compactor, ""),
            tide: 1,
            lineage: Vec::new(),
            acknowledged: 1,
            next_may_be_large: false,
            clock_ms: 0,
            vector: VersionVector::default(),
            owners: BTreeMap::new(),
            tidemark: 1,
            highest: 0,
            drain_asked: 0,
            drained: 0,
            caught_up: 0,
        }
    }

    /// The header that the first tide of the new `term` starts from.
    pub fn succeeded_by(&self, term: Nonce, gatherer: Gatherer) -> Self {
        let forgotten = (self.lineage.len() + 1).saturating_sub(MAX_LINEAGE);
        let lineage = [&self.lineage[forgotten..], &[self.id()]].concat();
        Self {
            term,
            gatherer,
            tide: self.tide + 1,
            lineage,
            acknowledged: self.tide,
            ..self.clone()
        }
    }

    /// Which tide this is.
    pub fn id(&self) -> TideId {
        TideId { term: self.term, tide: self.tide }
    }

    /// The term of tide number `tide` in this chain, unless that tide is later than this one or
    /// older than the lineage.
    pub fn term_of(&self, tide: TideNo) -> Option<Nonce> {
        let oldest = self.lineage.first().map_or(0, |end| end.tide);
        let mut ends = self.lineage.iter().copied().chain([self.id()]);
        ends.find(|end| (oldest..=end.tide).contains(&tide)).map(|end| end.term)
    }

    /// Whether `other` is known to be this tide or an earlier one of its chain.
    pub fn descends_from(&self, other: TideId) -> bool {
        self.term_of(other.tide) == Some(other.term)
    }

    /// Whether no chain can hold both this tide and `other`, as far as this header shows.
    pub fn conflicts_with(&self, other: TideId) -> bool {
        self.term_of(other.tide).is_some_and(|term| term != other.term)
            || self.lineage.iter().any(|end| end.term == other.term && end.tide < other.tide)
    }

    /// Whether `other` is known not to be this tide or an earlier one of its chain.
    pub fn rules_out(&self, other: TideId) -> bool {
        other.tide > self.tide || self.conflicts_with(other)
    }

    /// Whether no chain can hold both tides, as far as either header shows.
    pub fn diverges_from(&self, other: &Self) -> bool {
        self.conflicts_with(other.id()) || other.conflicts_with(self.id())
    }

    /// The live log that was admitted for the join `nonce`.
    pub fn log_of(&self, nonce: Nonce) -> Option<LogId> {
        self.owners.iter().find(|(_, owner)| owner.nonce == nonce).map(|(&log, _)| log)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes on from `header` in `term`, up to tide `last`.
    fn continued(header: &Header, term: u64, last: TideNo) -> Header {
        Header { tide: last, ..header.succeeded_by(Nonce(term), header.gatherer.clone()) }
    }

    fn id(term: u64, tide: TideNo) -> TideId {
        TideId { term: Nonce(term), tide }
    }

    #[test]
    fn a_header_tells_its_own_chain_from_a_fork() {
        let fork_point = continued(&Header::first(Nonce(1)), 2, 10);
        let header = continued(&fork_point, 3, 20);
        for ancestor in [id(1, 1), id(2, 2), id(2, 10), id(3, 11), id(3, 20)] {
            assert!(header.descends_from(ancestor) && !header.conflicts_with(ancestor));
        }
        for foreign in [id(2, 11), id(2, 500), id(4, 15), id(3, 10)] {
            assert!(header.conflicts_with(foreign) && !header.descends_from(foreign));
        }
        for possible_future in [id(3, 21), id(4, 21)] {
            assert!(!header.conflicts_with(possible_future));
        }
        assert!(header.diverges_from(&continued(&fork_point, 4, 500)));
        assert!(!header.diverges_from(&continued(&header, 4, 500)));
    }

    #[test]
    fn nothing_is_claimed_about_tides_older_than_the_lineage() {
        let next = |header: Header, term| continued(&header, term, 10 * term);
        let header = (2..40).fold(Header::first(Nonce(1)), next);
        assert_eq!(header.lineage.len(), MAX_LINEAGE);
        assert!(!header.descends_from(id(2, 15)) && !header.conflicts_with(id(2, 15)));
        assert!(header.descends_from(id(38, 375)));
    }
}
