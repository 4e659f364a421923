//! What a replica stores: a join, and then segments.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{Admission, LogId, Position, RowKey, Seq, Text, TideNo, Write};

use super::frame::{self, Extensions, Kind, Unpacked};
use super::{Entry, Features, Pulse, StoreReport, TideId};
use crate::table::LONGEST_KEY;
use crate::{Error, Key, Nonce, Result};

/// The tag of the extension that holds each write's [`Admission`]. It needs [`Features::KEYED_WRITES`].
const ADMISSIONS: u16 = 1;
/// The tag of the extension that holds [`Segment::awaited_homes`].
const AWAITED_HOMES: u16 = 2;
/// The tag of the extension that holds [`Segment::report`].
const REPORT: u16 = 3;

/// The writes that a replica took since its last segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// When it was sent.
    pub pulse: Pulse,
    /// Its replica's wall clock at that time, in milliseconds since 1970.
    pub wall_clock_ms: u64,
    /// Its replica knew that all segments of the log up to this one were stored.
    pub acknowledged: Seq,
    /// The last tide that its replica had applied. The floor and each `seen` are in this chain.
    pub applied: TideId,
    /// No later write in this log has a smaller `seen`.
    pub floor: TideNo,
    /// A strong read is waiting, and asks the gatherer to drain every log.
    pub wants_drain: bool,
    /// In the order in which they were stamped.
    pub writes: Vec<Arc<Write>>,
    /// Resent writes are waiting for these logs to raise their floors, or to be retired.
    #[serde(skip)]
    pub awaited_homes: Vec<LogId>,
    /// Its replica's requests to the store since the previous segment.
    #[serde(skip)]
    pub report: StoreReport,
}

impl Segment {
    /// A segment with no writes, from a replica whose last tide is `applied`.
    pub fn empty(applied: TideId) -> Self {
        Self {
            pulse: Pulse::default(),
            wall_clock_ms: 0,
            acknowledged: 0,
            applied,
            floor: applied.tide,
            wants_drain: false,
            writes: Vec::new(),
            awaited_homes: Vec::new(),
            report: StoreReport::default(),
        }
    }

    /// The object to store at `position`.
    pub fn encode(&self, position: Position) -> Bytes {
        let (mut required, mut extensions) = (Features::NONE, Extensions::new());
        if self.writes.iter().any(|write| write.admission != Admission::default()) {
            let admissions: Vec<_> = self.writes.iter().map(|write| &write.admission).collect();
            frame::put_extension(&mut extensions, ADMISSIONS, &admissions);
            required = Features::KEYED_WRITES;
        }
        frame::put_extension(&mut extensions, AWAITED_HOMES, &self.awaited_homes);
        frame::put_extension(&mut extensions, REPORT, &self.report);
        frame::pack(Key::Segment(position), Kind::Segment, required, self, &extensions)
    }
}

impl Entry for Segment {
    fn decode(key: Key, bytes: Bytes) -> Result<Self> {
        let Unpacked::<Self> { value: mut segment, extensions, .. } =
            frame::unpack(key, Kind::Segment, &bytes)?;
        segment.awaited_homes = frame::get_extension(key, &extensions, AWAITED_HOMES)?;
        segment.report = frame::get_extension(key, &extensions, REPORT)?;
        let admissions: Vec<Admission> = frame::get_extension(key, &extensions, ADMISSIONS)?;
        for (write, admission) in segment.writes.iter_mut().zip(admissions) {
            Arc::make_mut(write).admission = admission;
        }
        // No table can hold such a key, so it would bring down one gatherer after another.
        let fits = |row: &RowKey| (1..=LONGEST_KEY).contains(&row.as_bytes().len());
        if !segment.writes.iter().flat_map(|write| write.rows()).all(fits) {
            return Err(Error::corrupt(key, "it holds a key that is empty or too long"));
        }
        // Nor can it hold keys out of order, and receipts are put after all other rows.
        let is_in_order = |write: &Arc<Write>| {
            write.ops.iter().all(|op| op.row.as_bytes() < RowKey::FIRST_RECEIPT)
                && write.admission.receipt.iter().all(|(row, _)| RowKey::is_receipt(row.as_bytes()))
        };
        if !segment.writes.iter().all(is_in_order) {
            return Err(Error::corrupt(key, "it mistakes a receipt for a row, or a row for one"));
        }
        Ok(segment)
    }

    fn pulse(&self) -> Pulse {
        self.pulse
    }
}

/// What a replica says about itself when it asks for a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The replica's name, for people.
    pub name: Text,
    /// Its region, for people.
    pub region: Text,
    /// The format features that it understands.
    pub understands: Features,
}

impl Join {
    /// A replica of this version of the program.
    pub fn new(name: &str, region: &str) -> Self {
        Self { name: name.into(), region: region.into(), understands: Features::known() }
    }

    /// The object to store under `nonce`, with the replica's wall clock.
    pub fn encode(&self, nonce: Nonce, wall_clock_ms: u64) -> Bytes {
        let value = (self, wall_clock_ms);
        frame::pack(Key::Join(nonce), Kind::Join, Features::NONE, &value, &Extensions::new())
    }

    /// Checks and decodes the object stored under `nonce`: the join, and the wall clock.
    pub fn decode(nonce: Nonce, bytes: &[u8]) -> Result<(Self, u64)> {
        Ok(frame::unpack(Key::Join(nonce), Kind::Join, bytes)?.value)
    }
}
