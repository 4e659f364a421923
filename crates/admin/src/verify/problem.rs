//! What can be wrong with an object.

use std::fmt;

use tidemark_bucket::{Error as BucketError, Nonce, ObjectKey};
use tidemark_places::Place;

use crate::{Error, Result};

/// A bad object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// The object's key.
    pub key: ObjectKey,
    /// The database's id, which is part of the object's name in the store.
    pub database: Option<Nonce>,
    /// The place of a quorum, if only its object is meant.
    pub place: Option<String>,
    /// What is wrong with the object.
    pub damage: Damage,
    /// False if what the object held is safe elsewhere, or never counted.
    pub needed: bool,
}

/// What is wrong with an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The object cannot be decoded or breaks a rule, for this reason.
    Corrupt(String),
    /// Other objects show that the object was stored, and it is not there.
    Missing,
    /// The object is intact, but was written after tides that the database no longer has.
    Foreign,
}

impl Problem {
    pub(crate) fn new(key: ObjectKey, damage: Damage) -> Self {
        Self { key, database: None, place: None, damage, needed: true }
    }

    /// A bad object in one `place`, for which the other places make up.
    pub(crate) fn in_place(place: &Place, key: ObjectKey, damage: Damage) -> Self {
        Self { place: Some(place.name().into()), needed: false, ..Self::new(key, damage) }
    }

    pub(crate) fn corrupt(key: ObjectKey, why: impl ToString) -> Self {
        Self::new(key, Damage::Corrupt(why.to_string()))
    }

    /// The problem that `error` reports, or else the error.
    pub(crate) fn of(error: impl Into<Error>) -> Result<Self> {
        match error.into() {
            Error::Bucket(BucketError::Corrupt { key, why }) => Ok(Self::corrupt(key, why)),
            other => Err(other),
        }
    }

    /// The object's name in the store, below the database's URL.
    pub fn name(&self) -> String {
        let name =
            self.database.map_or_else(|| self.key.to_string(), |id| self.key.stored_name(id));
        match &self.place {
            Some(place) => format!("{name} in {place}"),
            None => name,
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let aside = match self.key {
            _ if self.needed || self.place.is_some() => "",
            ObjectKey::ManifestCopy(_) | ObjectKey::TideCopy(..) => " (it is only a copy)",
            _ => " (the database no longer depends on it)",
        };
        write!(f, "{} {}{aside}", self.name(), self.damage)
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Corrupt(why) => write!(f, "is corrupt: {why}"),
            Self::Missing => write!(f, "is missing"),
            Self::Foreign => write!(f, "belongs to a history that the database no longer has"),
        }
    }
}

impl From<&Problem> for BucketError {
    fn from(problem: &Problem) -> Self {
        match &problem.damage {
            Damage::Corrupt(why) => Self::corrupt(problem.key, why),
            other => Self::corrupt(problem.key, format!("it {other}")),
        }
    }
}
