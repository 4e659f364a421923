//! What a slot of a sealed log can hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::{self, Kind};
use crate::{Error, Nonce, ObjectKey, Result};

/// The data that a log carries: a segment or a tide.
pub trait Entry: Sized + Send + 'static {
    /// Checks and decodes the object at `key`.
    fn decode(key: ObjectKey, bytes: Bytes) -> Result<Self>;
    /// When the entry was sent, and when the next one is expected.
    fn send_timing(&self) -> SendTiming;
}

/// The schedule of a log, from which a reader predicts when to ask for the next slot.
///
/// The schedule affects only timing, and the owner and the reader need no common clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendTiming {
    /// When this entry was due to be sent, by its owner's monotonic clock.
    pub at_ms: u64,
    /// How long after this entry a reader should first look for the next one.
    pub gap_ms: u16,
    /// Whether entries are likely to keep coming at exactly that gap.
    pub steady: bool,
    /// How much later than usual the owner's slowest recent entries were stored.
    pub jitter_ms: u16,
    /// Backpressure flags. In a segment they report the replica's shortages. In a tide they say why
    /// the gatherer has stretched the gap, and replicas then push no more often than that gap.
    pub pressure: u8,
}

impl SendTiming {
    /// The flag for a shortage of CPU.
    pub const SHORT_OF_CPU: u8 = 1;
    /// The flag for a store that keeps throttling tides or segments.
    pub const THROTTLED: u8 = 2;
    /// The flag for a store that queues tides or segments.
    pub const QUEUEING: u8 = 4;
    /// The flag for a replica that keeps up, but has no CPU to spare for more tides.
    pub const NO_SPARE_CPU: u8 = 8;
}

/// A fencing record. One ends a term's log, and two in a row end a replica's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// In a term's log, the term that continues from this slot.
    pub successor: Nonce,
}

impl Seal {
    /// The size of every seal. Every entry is larger.
    pub const SIZE: u64 = frame::OVERHEAD as u64 + 8;
    /// The seal of a replica's log, which has no successor.
    pub const FINAL: Self = Self { successor: Nonce(0) };
    /// The seal with which `repair` ends a replica's log. Unlike [`Self::FINAL`], it does so alone,
    /// and even if later segments show that its slot once held a segment.
    pub const BY_REPAIR: Self = Self { successor: Nonce(1) };
    /// The seal with which a replica ends its own log. It acts as [`Self::FINAL`] does, and also shows
    /// that no segment lies behind it.
    pub const BY_OWNER: Self = Self { successor: Nonce(2) };

    /// The object to store at `key`.
    pub fn encode(self, key: ObjectKey) -> Bytes {
        frame::wrap(key, Kind::Seal, &self.successor.0.to_le_bytes()).into()
    }

    /// Checks and decodes the object at `key`.
    pub fn decode(key: ObjectKey, bytes: &[u8]) -> Result<Self> {
        let payload = frame::unwrap(key, Kind::Seal, bytes)?.try_into();
        let successor = u64::from_le_bytes(payload.map_err(|why| Error::corrupt(key, why))?);
        Ok(Self { successor: Nonce(successor) })
    }
}

/// Whether an object of `size` bytes in a log may be a seal, intact or truncated. A larger object
/// is certainly no seal. A truncated entry can also be this small.
pub fn may_be_seal(size: u64) -> bool {
    size <= Seal::SIZE
}

/// A slot that is not free.
#[derive(Debug)]
pub enum Slot<T> {
    /// The log's owner filled the slot.
    Filled(T),
    /// Someone ended the log here.
    Sealed(Seal),
}

impl<T: Entry> Slot<T> {
    /// Checks and decodes the object at `key`.
    pub fn decode(key: ObjectKey, bytes: Bytes) -> Result<Self> {
        if Kind::Seal.is_tag_of(&bytes) {
            Seal::decode(key, &bytes).map(Self::Sealed)
        } else {
            T::decode(key, bytes).map(Self::Filled)
        }
    }
}
