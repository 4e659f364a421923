//! The stored form of a row's optional metadata, for use as `#[serde(with = "…")]`.
//!
//! Each piece starts with a tag. So snapshot files of format 3 need not be rewritten: their pieces
//! have other tags, and are converted when they are read.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format3::OldOrigin;

/// The tag of a piece that is absent.
pub(crate) const ABSENT: u8 = 0;
/// The tag of a piece that is present.
pub(crate) const PRESENT: u8 = 3;

/// A piece of a row that is dropped once no write can need it.
pub trait Metadata: Serialize + DeserializeOwned {
    /// What format 3 stored under the tag 1.
    type Format3: DeserializeOwned + Into<Self>;

    /// Converts what format 3 stored under the tag 2, which only a proposal's add has. The directory
    /// of a large row starts with that tag too, and must not be taken for a tombstone.
    fn of_proposed_add(_: OldOrigin) -> Option<Self> {
        None
    }
}

/// The variants are in the order of their tags.
#[derive(Serialize, Deserialize)]
enum Tagged<T, Old = (), ProposedAdd = ()> {
    Absent,
    Format3(Old),
    Format3ProposedAdd(ProposedAdd),
    Present(T),
}

/// Stores `piece` behind its tag.
pub fn serialize<T: Metadata, S: Serializer>(piece: &Option<T>, to: S) -> Result<S::Ok, S::Error> {
    piece.as_ref().map_or(Tagged::<&T>::Absent, Tagged::Present).serialize(to)
}

/// The inverse of [`serialize`].
#[inline]
pub fn deserialize<'de, T: Metadata, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Ok(match Tagged::<T, T::Format3, OldOrigin>::deserialize(from)? {
        Tagged::Absent => None,
        Tagged::Format3(old) => Some(old.into()),
        Tagged::Format3ProposedAdd(old) => {
            Some(T::of_proposed_add(old).ok_or_else(|| D::Error::custom("unknown tag"))?)
        }
        Tagged::Present(piece) => Some(piece),
    })
}
