//! What a slot of a sealed log can hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::{self, Kind};
use crate::{Error, Key, Nonce, Result};

/// The data that a log carries: a segment or a tide.
pub trait Entry: Sized + Send + 'static {
    /// Checks and decodes the object at `key`.
    fn decode(key: Key, bytes: Bytes) -> Result<Self>;
    /// When it was sent.
    fn pulse(&self) -> Pulse;
}

/// The rhythm of a log, from which a reader works out when to ask for the next slot.
///
/// It only ever affects timing, and the two ends need no common clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// When this entry was due to be sent, by its owner's monotonic clock.
    pub at_ms: u64,
    /// How long after it a reader should first look for the next entry.
    pub gap_ms: u16,
    /// Whether entries are likely to keep coming at exactly that gap.
    pub steady: bool,
    /// How much later than usual the owner's slowest recent entries were stored.
    pub spread_ms: u16,
    /// In a segment, 1 while its replica is short of CPU. In a tide, how many times the gatherer has
    /// doubled the gap, rounded up. Replicas then push no more often either.
    pub pressure: u8,
}

/// Ends a log. Whatever lies behind it does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// In a term's log, the term that goes on from this slot.
    pub successor: Nonce,
}

impl Seal {
    /// The size of every seal. Every entry is larger.
    pub const SIZE: u64 = frame::OVERHEAD as u64 + 8;
    /// The seal of a replica's log, which has no successor.
    pub const FINAL: Self = Self { successor: Nonce(0) };

    /// The object to store at `key`.
    pub fn encode(self, key: Key) -> Bytes {
        frame::wrap(key, Kind::Seal, &self.successor.0.to_le_bytes()).into()
    }

    /// Checks and decodes the object at `key`.
    pub fn decode(key: Key, bytes: &[u8]) -> Result<Self> {
        let payload = frame::unwrap(key, Kind::Seal, bytes)?.try_into();
        let successor = u64::from_le_bytes(payload.map_err(|why| Error::corrupt(key, why))?);
        Ok(Self { successor: Nonce(successor) })
    }
}

/// A slot that is not free.
#[derive(Debug)]
pub enum Slot<T> {
    /// Its owner filled it.
    Filled(T),
    /// Someone ended the log here.
    Sealed(Seal),
}

impl<T: Entry> Slot<T> {
    /// Checks and decodes the object at `key`.
    pub fn decode(key: Key, bytes: Bytes) -> Result<Self> {
        if Kind::Seal.marks(&bytes) {
            Seal::decode(key, &bytes).map(Self::Sealed)
        } else {
            T::decode(key, bytes).map(Self::Filled)
        }
    }
}
