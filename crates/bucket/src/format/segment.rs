//! What a replica stores: a join, and then segments.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{Op, Position, Text, TideNo, Write};

use super::frame::{self, Kind};
use super::{Entry, Pulse};
use crate::table::LONGEST_KEY;
use crate::{Error, Key, Nonce, Result};

/// The writes that a replica took since its last segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// When it was sent.
    pub pulse: Pulse,
    /// No later write in this log has a smaller `seen`.
    pub floor: TideNo,
    /// A strong read is waiting, and asks the gatherer to drain every log.
    pub wants_drain: bool,
    /// In the order in which they were stamped.
    pub writes: Vec<Arc<Write>>,
}

impl Segment {
    /// The object to store at `position`.
    pub fn encode(&self, position: Position) -> Bytes {
        frame::pack(Key::Segment(position), Kind::Segment, self)
    }
}

impl Entry for Segment {
    fn decode(key: Key, bytes: Bytes) -> Result<Self> {
        let segment: Self = frame::unpack(key, Kind::Segment, &bytes)?.value;
        // No table can hold such a key, so it would bring down one gatherer after another.
        let fits = |op: &Op| (1..=LONGEST_KEY).contains(&op.row.as_bytes().len());
        if !segment.writes.iter().flat_map(|write| &write.ops).all(fits) {
            return Err(Error::corrupt(key, "it holds a key that is empty or too long"));
        }
        Ok(segment)
    }

    fn pulse(&self) -> Pulse {
        self.pulse
    }
}

/// A replica's request for a log. What it says is for people only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The replica's name.
    pub name: Text,
    /// Its region.
    pub region: Text,
}

impl Join {
    /// The object to store under `nonce`.
    pub fn encode(&self, nonce: Nonce) -> Bytes {
        frame::pack(Key::Join(nonce), Kind::Join, self)
    }

    /// Checks and decodes the object stored under `nonce`.
    pub fn decode(nonce: Nonce, bytes: &[u8]) -> Result<Self> {
        Ok(frame::unpack(Key::Join(nonce), Kind::Join, bytes)?.value)
    }
}
