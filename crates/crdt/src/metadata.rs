//! The stored form of a row's optional metadata, for use as `#[serde(with = "…")]`.
//!
//! Each piece starts with a tag. So snapshot files of format 3 need not be rewritten: their pieces
//! have other tags, and are converted when they are read.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The tag of a piece that is absent.
pub(crate) const ABSENT: u8 = 0;
/// The tag of a piece that is present.
pub(crate) const PRESENT: u8 = 3;

/// A piece of a row that is dropped once no write can need it.
pub trait Metadata: Serialize + DeserializeOwned {
    /// What format 3 stored under the tag 1.
    type Format3: DeserializeOwned + Into<Self>;
    /// What format 3 stored under the tag 2.
    type Format3Proposed: DeserializeOwned + Into<Self>;
}

/// The variants are in the order of their tags.
#[derive(Serialize, Deserialize)]
enum Tagged<T, Old = (), OldProposed = ()> {
    Absent,
    Format3(Old),
    Format3Proposed(OldProposed),
    Present(T),
}

/// Stores `piece` behind its tag.
pub fn serialize<T: Metadata, S: Serializer>(piece: &Option<T>, to: S) -> Result<S::Ok, S::Error> {
    piece.as_ref().map_or(Tagged::<&T>::Absent, Tagged::Present).serialize(to)
}

/// The inverse of [`serialize`].
#[inline]
pub fn deserialize<'de, T: Metadata, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Ok(match Tagged::<T, T::Format3, T::Format3Proposed>::deserialize(from)? {
        Tagged::Absent => None,
        Tagged::Format3(old) => Some(old.into()),
        Tagged::Format3Proposed(old) => Some(old.into()),
        Tagged::Present(piece) => Some(piece),
    })
}
