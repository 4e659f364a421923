//! Delete-wins rows, last-writer-wins registers, counters and observed-remove sets.
//!
//! A write *counts* in an answer if the answer's version includes it and it [survives the row's
//! deletes](survives_deletes). The rules for fields take the *entries* of one field: each write
//! that touched the field, with what it did there.

use std::fmt;

use super::Truth::{self, Maybe, No, Yes};

/// Identifies a write among the writes to one row.
pub type WriteIndex = usize;

/// What a checker knows about the writes to one row, at the version of one answer.
pub trait Evidence {
    /// Whether the version includes `write`, and no delete overrules it.
    fn counts(&self, write: WriteIndex) -> Truth;

    /// Whether `other` is in the causal past of `write`. No write has seen itself.
    fn has_seen(&self, write: WriteIndex, other: WriteIndex) -> Truth;
}

/// One delete of a row, in relation to one version and one write to that row.
#[derive(Clone, Copy, Debug)]
pub struct Delete {
    /// Whether the version includes the delete.
    pub is_included: Truth,
    /// Whether the write had seen the delete.
    pub was_seen: Truth,
}

/// Delete wins: a write survives only if it had seen every delete that the version includes.
#[inline]
pub fn survives_deletes(deletes: impl Iterator<Item = Delete>) -> Truth {
    !Truth::any(deletes.map(|delete| delete.is_included.min(!delete.was_seen)))
}

/// Whether one of the `rivals` counts and has seen `write`.
fn is_superseded(
    evidence: &impl Evidence,
    write: WriteIndex,
    rivals: impl Iterator<Item = WriteIndex>,
) -> Truth {
    Truth::any(rivals.map(|rival| evidence.has_seen(rival, write).and(|| evidence.counts(rival))))
}

/// The writes that may have given a register the value `shown`, where `None` means unset.
/// Timestamps are hidden, so any write that counts and that no other has seen may be the winner.
pub fn possible_winners<V: PartialEq>(
    evidence: &impl Evidence,
    entries: &[(WriteIndex, Option<V>)],
    shown: Option<V>,
) -> impl Iterator<Item = WriteIndex> {
    let with_value = entries.iter().filter(move |(_, value)| *value == shown);
    with_value.map(|&(write, _)| write).filter(move |&write| {
        let rivals = entries.iter().map(|&(rival, _)| rival);
        evidence.counts(write) != No && is_superseded(evidence, write, rivals) != Yes
    })
}

/// Whether a register may have the value `shown`. It is also unset if no write to it counts.
pub fn allows_register<V: PartialEq>(
    evidence: &impl Evidence,
    entries: &[(WriteIndex, Option<V>)],
    shown: Option<V>,
) -> bool {
    let is_unset = shown.is_none();
    possible_winners(evidence, entries, shown).next().is_some()
        || (is_unset && entries.iter().all(|&(write, _)| evidence.counts(write) != Yes))
}

/// Why a counter cannot have the value that an answer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CounterError {
    Missing,
    NeverIncremented { shown: i128 },
    OutOfRange { shown: i128, min: i128, max: i128 },
}

impl fmt::Display for CounterError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => write!(f, "is missing"),
            Self::NeverIncremented { shown } => write!(f, "is {shown}, though no increment counts"),
            Self::OutOfRange { shown, min, max } => {
                write!(f, "is {shown}, not within {min}..={max}")
            }
        }
    }
}

/// A counter is the sum of the increments that count, and exists if there is at least one.
pub fn check_counter(
    evidence: &impl Evidence,
    entries: &[(WriteIndex, i128)],
    shown: Option<i128>,
) -> Result<(), CounterError> {
    let (mut min, mut max, mut exists) = (0, 0, No);
    for &(write, by) in entries {
        let counts = evidence.counts(write);
        exists = exists.max(counts);
        match counts {
            Yes => (min, max) = (min + by, max + by),
            Maybe => (min, max) = (min + by.min(0), max + by.max(0)),
            No => {}
        }
    }
    match shown {
        None if exists == Yes => Err(CounterError::Missing),
        Some(shown) if exists == No => Err(CounterError::NeverIncremented { shown }),
        Some(shown) if !(min..=max).contains(&shown) => {
            Err(CounterError::OutOfRange { shown, min, max })
        }
        _ => Ok(()),
    }
}

/// What one write does to one member of a set. It can do both: remove the adds that it has seen,
/// and then add the member again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Membership {
    pub removes: bool,
    pub adds: bool,
}

/// Whether a set may have a member (`is_shown`), or may lack it. The member is present if an add of
/// it counts, and no remove that counts has seen that add.
pub fn allows_member(
    evidence: &impl Evidence,
    entries: &[(WriteIndex, Membership)],
    is_shown: bool,
) -> bool {
    let adds = entries.iter().filter(|(_, change)| change.adds).map(|&(write, _)| write);
    let removes = || entries.iter().filter(|(_, change)| change.removes).map(|&(write, _)| write);
    let remains = |add| evidence.counts(add).and(|| !is_superseded(evidence, add, removes()));
    Truth::any(adds.map(remains)) != Truth::from(!is_shown)
}
