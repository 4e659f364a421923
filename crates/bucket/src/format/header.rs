//! Where the database stands after a tide.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, Text, TideNo, Timestamp, VersionVector};

use super::Join;
use crate::Nonce;

/// All that a reader or a new gatherer needs in order to go on from a tide.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The reign in whose log the tide lies, and in which to look for the next.
    pub term: Nonce,
    /// Whose reign that is.
    pub gatherer: Gatherer,
    /// The tide's number.
    pub tide: TideNo,
    /// The segments included in the tides so far.
    pub vector: VersionVector,
    /// An entry for each live log.
    pub owners: BTreeMap<LogId, Owner>,
    /// Every write in a later tide has seen all tides up to this one.
    pub tidemark: TideNo,
    /// The highest timestamp so far.
    pub highest: Timestamp,
    /// The newest tide that included a segment asking for a drain.
    pub drain_asked: TideNo,
    /// Every write that was saved before this tide was cut is included by now.
    pub drained: TideNo,
}

/// The replica that owns a live log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
            gatherer: Gatherer { role: Role::Compactor, name: Text::default() },
            tide: 1,
            vector: VersionVector::default(),
            owners: BTreeMap::new(),
            tidemark: 1,
            highest: 0,
            drain_asked: 0,
            drained: 0,
        }
    }

    /// The live log that was admitted for the join `nonce`.
    pub fn log_of(&self, nonce: Nonce) -> Option<LogId> {
        self.owners.iter().find(|(_, owner)| owner.nonce == nonce).map(|(&log, _)| log)
    }
}
