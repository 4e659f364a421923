//! Bounds on causality, in tide numbers: which versions include a write, and which writes it had
//! seen.

use serde::{Deserialize, Serialize};

use super::row::{Change, Row};
use crate::bench::clock::Micros;
use crate::check::Truth;

/// A tide number later than any real one.
pub const NEVER: u64 = u64::MAX;

/// A segment's place: a slot in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dot {
    pub log: u64,
    pub seq: u64,
}

impl Dot {
    /// Whether this slot is in log 0, whose slots are the tides. A keyed write may be saved there.
    pub fn is_tide(self) -> bool {
        self.log == 0
    }

    /// Whether a log that has reached this slot has also reached `other`.
    pub fn covers(self, other: Dot) -> bool {
        self.log == other.log && self.seq >= other.seq
    }
}

/// A short version vector: a tide, plus the answering replica's own newer segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub tide: u64,
    pub plus: Vec<Dot>,
}

/// What a read said about one row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub replica: usize,
    pub version: Version,
    pub row: Option<Row>,
}

/// A tide number known to lie between two others, both included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub earliest: u64,
    pub latest: u64,
}

/// One write's changes to one row. The write was saved, or its outcome is unknown.
#[derive(Clone, Debug)]
pub struct Write {
    /// The replica that took the write, if that is known.
    pub replica: Option<usize>,
    /// Where the write was saved, if the client was told.
    pub dot: Option<Dot>,
    /// The tide that gathered the write.
    pub tide: Bounds,
    /// The last tide that the write has wholly seen.
    pub seen: Bounds,
    /// The segment of another log that its session token names. The write has seen that log so far,
    /// but need not have seen the rest of the tide which brought that segment.
    pub token: Option<Dot>,
    /// The write arrived after `sent_at`, and its replica knew it saved by `known_saved_at`.
    pub sent_at: Micros,
    pub known_saved_at: Micros,
    pub changes: Vec<Change>,
}

impl Write {
    /// A preloaded row is a write that every version includes and every other write has seen.
    pub fn preloaded(row: Row) -> Write {
        let origin = Bounds::default();
        Write {
            replica: None,
            dot: None,
            tide: origin,
            seen: origin,
            token: None,
            sent_at: 0,
            known_saved_at: 0,
            changes: row.into_changes(),
        }
    }

    /// Whether a client was told that this write is saved. A write that is saved in a tide has no
    /// `dot`.
    pub fn was_saved(&self) -> bool {
        self.dot.is_some() || (1..NEVER).contains(&self.tide.latest)
    }

    fn may_be_from(&self, replica: Option<usize>) -> bool {
        self.replica.zip(replica).is_none_or(|(mine, other)| mine == other)
    }

    /// Whether this write is part of the version that a replica reported.
    pub fn is_in(&self, version: &Version, replica: Option<usize>) -> Truth {
        if let Some(dot) = self.dot
            && let Some(own) = version.plus.iter().find(|own| own.log == dot.log)
        {
            return own.covers(dot).into();
        }
        let may_be_in_own_segments =
            self.dot.is_none() && self.may_be_from(replica) && !version.plus.is_empty();
        if self.tide.latest <= version.tide {
            Truth::Yes
        } else if self.tide.earliest <= version.tide || may_be_in_own_segments {
            Truth::Maybe
        } else {
            Truth::No
        }
    }

    /// Whether `other` is in this write's causal past: the tides it had seen, what its token
    /// covers, and what its own log had when it arrived.
    pub fn saw(&self, other: &Write) -> Truth {
        if let (Some(mine), Some(theirs)) = (self.dot, other.dot)
            && mine.log == theirs.log
        {
            if theirs.seq >= mine.seq {
                return Truth::No;
            }
            // A write has seen its log only as far as that was saved at its arrival (rule W2).
            let was_there =
                other.known_saved_at <= self.sent_at || other.tide.latest <= self.seen.earliest;
            return if was_there { Truth::Yes } else { Truth::Maybe };
        }
        let may_share_a_log =
            self.may_be_from(other.replica) && (self.dot.is_none() || other.dot.is_none());
        let last_seen = if may_share_a_log { self.tide.latest } else { self.seen.latest };
        let is_in_token = self.token.zip(other.dot).is_some_and(|(token, dot)| token.covers(dot));
        if is_in_token || other.tide.latest <= self.seen.earliest {
            Truth::Yes
        } else if other.tide.earliest <= last_seen {
            Truth::Maybe
        } else {
            Truth::No
        }
    }
}
