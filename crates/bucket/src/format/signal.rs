//! The small objects by which gatherers tell standbys that a silence is not a death.
//!
//! They decide only when a takeover happens, so any of them may be lost, late or damaged.

use bytes::Bytes;

use super::Features;
use super::frame::{self, Extensions, Kind};
use crate::{Key, Result};

/// The number in a [`Key::SignOfLife`] or a [`Key::FalseTakeovers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal(pub u32);

impl Signal {
    /// The object to store under `key`.
    pub fn encode(self, key: Key) -> Bytes {
        frame::pack(key, Kind::Signal, Features::NONE, &self.0, &Extensions::new())
    }

    /// Checks and decodes the object stored under `key`.
    pub fn decode(key: Key, bytes: &[u8]) -> Result<Self> {
        Ok(Self(frame::unpack(key, Kind::Signal, bytes)?.value))
    }
}
