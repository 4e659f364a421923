//! What shows that a place of a quorum has been emptied or rolled back (rule Q27 in
//! `docs/protocol.md`).

use bytes::Bytes;

use super::Features;
use super::frame::{self, Kind};
use crate::{ObjectKey, Result};

/// A counter for each place, as one place has them. Its own counter rises while it keeps all that it
/// has acknowledged. The other two are values that those places once had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Continuity(pub [u64; 3]);

impl Continuity {
    /// The object to store at `key`.
    pub fn encode(self, key: ObjectKey) -> Bytes {
        frame::pack(key, Kind::Continuity, Features::NONE, &self.0)
    }

    /// Checks and decodes the object at `key`.
    pub fn decode(key: ObjectKey, bytes: &[u8]) -> Result<Self> {
        frame::unpack(key, Kind::Continuity, bytes).map(Self)
    }

    /// The higher of each two counters.
    pub fn join(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].max(other.0[index])))
    }
}
