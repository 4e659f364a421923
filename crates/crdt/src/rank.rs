//! Ranks: a version number from the application, by which the values of a register are ordered before
//! any clock is asked (rule T1d in `docs/protocol.md`).

use serde::{Deserialize, Serialize};

use crate::{Change, Json, Row, Text};

/// The highest wins.
pub type Rank = i64;

/// A register's value with its rank. It is always boxed, so that values without one take no more memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranked {
    /// The register's value.
    pub value: Json,
    /// Its rank.
    pub rank: Rank,
}

/// What one write has put in a register. The first two are stored as an `Option` is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    Unset,
    Plain(Json),
    Ranked(Box<Ranked>),
}

const _: () = assert!(size_of::<Content>() == size_of::<Option<Json>>());

impl Content {
    pub fn of(value: Json, rank: Option<Rank>) -> Self {
        match rank {
            None => Self::Plain(value),
            Some(rank) => Self::Ranked(Box::new(Ranked { value, rank })),
        }
    }

    pub fn json(&self) -> Option<&Json> {
        match self {
            Self::Unset => None,
            Self::Plain(value) => Some(value),
            Self::Ranked(ranked) => Some(&ranked.value),
        }
    }

    pub fn rank(&self) -> Option<Rank> {
        if let Self::Ranked(ranked) = self { Some(ranked.rank) } else { None }
    }

    /// Whether this is an `unset`.
    pub fn is_none(&self) -> bool {
        matches!(self, Self::Unset)
    }

    pub fn heap_size(&self) -> usize {
        match self {
            Self::Unset => 0,
            Self::Plain(value) => value.as_str().len(),
            Self::Ranked(ranked) => size_of::<Ranked>() + ranked.value.as_str().len(),
        }
    }
}

impl Change {
    /// A `set`, with or without a rank.
    pub fn set(field: Text, value: Json, rank: Option<Rank>) -> Self {
        match rank {
            None => Self::Set { field, value },
            Some(rank) => Self::SetRanked { field, ranked: Box::new(Ranked { value, rank }) },
        }
    }

    /// The inverse of [`Self::set`].
    pub fn as_set(&self) -> Option<(&Text, &Json, Option<Rank>)> {
        match self {
            Self::Set { field, value } => Some((field, value, None)),
            Self::SetRanked { field, ranked } => Some((field, &ranked.value, Some(ranked.rank))),
            _ => None,
        }
    }
}

impl Row {
    /// The rank that a read shows for the register `name`, if this delta is the row's whole state.
    pub fn rank(&self, name: &Text) -> Option<Rank> {
        self.registers.get(name)?.rank()
    }

    /// Whether all that this delta has are ranked values, each below what `shown` gives for its register.
    pub fn has_only_lower_ranks(&self, shown: impl Fn(&Text) -> Option<Rank>) -> bool {
        let has_only_registers =
            self.tombstone.is_none() && self.counters.is_empty() && self.sets.is_empty();
        has_only_registers
            && self
                .registers
                .iter()
                .all(|(name, it)| shown(name).is_some_and(|rank| it.is_ranked_below(rank)))
    }

    /// The values of this delta that have lost to a ranked one in it, each as its `set`.
    pub fn outranked(&self) -> impl Iterator<Item = Change> {
        self.registers.iter().flat_map(|(name, register)| {
            let as_set =
                |it: &Content| Some(Change::set(name.clone(), it.json()?.clone(), it.rank()));
            register.outranked().filter_map(as_set)
        })
    }

    /// Whether this layer has any ranked value.
    pub fn has_ranks(&self) -> bool {
        self.registers.values().any(|it| it.rank().is_some())
    }
}
