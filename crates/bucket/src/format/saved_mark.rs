//! A replica's record of how far its log is saved.

use bytes::Bytes;
use tidemark_crdt::Seq;

use super::Features;
use super::frame::{self, Extensions, Kind, Unpacked};
use crate::{Nonce, ObjectKey, Result};

/// The tag of the extension that holds [`SavedMark::owner`].
const OWNER: u16 = 1;

/// The contents of an [`ObjectKey::SavedMark`]. It is stored as a [signal](super::Signal).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedMark {
    /// The nonce of the [owner](super::Owner) that stored the mark.
    pub owner: Nonce,
    /// The log is saved up to this slot.
    pub saved: Seq,
}

impl SavedMark {
    /// A slot up to which the log of `owner` is saved, or 0. After a rollback a log's id is given
    /// out again, so the mark may be about another log.
    pub fn saved_by(self, owner: Nonce) -> Seq {
        if self.owner == owner { self.saved } else { 0 }
    }

    /// The object to store under `key`.
    pub fn encode(self, key: ObjectKey) -> Bytes {
        let (saved, mut extensions) =
            (u32::try_from(self.saved).unwrap_or(u32::MAX), Extensions::new());
        frame::put_extension(&mut extensions, OWNER, &self.owner.0);
        frame::pack(key, Kind::Signal, Features::NONE, &saved, &extensions)
    }

    /// Checks and decodes the object stored under `key`.
    pub fn decode(key: ObjectKey, bytes: &[u8]) -> Result<Self> {
        let Unpacked::<u32> { value, extensions, .. } = frame::unpack(key, Kind::Signal, bytes)?;
        let owner = Nonce(frame::get_extension(key, &extensions, OWNER)?);
        Ok(Self { owner, saved: value.into() })
    }
}
