//! Tides: a header in an envelope, and then a table of rows.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_crdt::{Dot, LogId, Row, RowKey};

use super::frame::{self, Extensions, Kind, Unpacked};
use super::{Entry, Features, Header, Pulse};
use crate::table::{Resident, Table, TableMeta, TableOptions, TableWriter};
use crate::{Error, Key, Result};

/// The tag of the extension that holds [`Timing::awaited_homes`].
const AWAITED_HOMES: u16 = 2;
/// The tag of the extension that holds [`Timing::dropped`].
const DROPPED: u16 = 3;
/// The tag of the extension that holds [`Timing::fetch_interval`].
const FETCH_INTERVAL: u16 = 4;
/// The tag of the extension that holds [`Timing::throttled_for`].
const THROTTLED_FOR: u16 = 5;

/// The header, the pulse, and the table's description and checksum if it has any rows.
type Front<H> = (H, Pulse, Option<(TableMeta, u32)>);

/// Everything that the gatherer found since the tide before, joined and sorted.
#[derive(Clone)]
pub struct Tide {
    /// Where the database stands after it.
    pub header: Arc<Header>,
    /// When it was sent.
    pub timing: Timing,
    /// Its rows, unless it is empty.
    pub rows: Option<Arc<Resident>>,
}

/// The part of a tide that no read depends on. Mostly it affects when others send their requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timing {
    /// When it was sent.
    pub pulse: Pulse,
    /// These logs should raise their floors at once, because resent writes are waiting for that.
    pub awaited_homes: Vec<LogId>,
    /// The proposals that this tide has dropped, and those that the tide before it has if that is of
    /// the same term. With them, `repair` can make either tide again from the logs.
    pub dropped: Vec<Dot>,
    /// The average time that each replica must leave between its fetches for cold reads. It is zero
    /// unless the store is throttling.
    pub fetch_interval: Duration,
    /// How long the store has been throttling. The next gatherer continues from this value.
    pub throttled_for: Duration,
}

impl Timing {
    fn decode(key: Key, pulse: Pulse, extensions: Extensions) -> Result<Self> {
        Ok(Self {
            pulse,
            awaited_homes: frame::get_extension(key, &extensions, AWAITED_HOMES)?,
            dropped: frame::get_extension(key, &extensions, DROPPED)?,
            fetch_interval: frame::get_extension(key, &extensions, FETCH_INTERVAL)?,
            throttled_for: frame::get_extension(key, &extensions, THROTTLED_FOR)?,
        })
    }
}

impl From<Pulse> for Timing {
    fn from(pulse: Pulse) -> Self {
        Self {
            pulse,
            awaited_homes: Vec::new(),
            dropped: Vec::new(),
            fetch_interval: Duration::ZERO,
            throttled_for: Duration::ZERO,
        }
    }
}

impl Tide {
    /// The object to store in `header`'s slot. `rows` must come in key order.
    pub fn encode<'a>(
        header: &Header,
        timing: impl Into<Timing>,
        rows: impl Iterator<Item = (&'a RowKey, Row)>,
    ) -> Bytes {
        let Timing { pulse, awaited_homes, dropped, fetch_interval, throttled_for } = timing.into();
        let key = Key::Tide(header.term, header.tide);
        let mut writer = TableWriter::new(key, TableOptions::TIDE);
        rows.for_each(|(key, row)| writer.push(key.as_bytes(), &row));
        let (meta, body) = writer.finish().unzip();
        let body = body.unwrap_or_default();
        let has_receipts = meta.as_ref().is_some_and(|meta| RowKey::is_receipt(&meta.last));
        let required = if has_receipts { Features::KEYED_WRITES } else { Features::NONE };
        let front: Front<_> = (header, pulse, meta.map(|meta| (meta, frame::checksum(&body, 0))));
        let mut extensions = Extensions::new();
        frame::put_extension(&mut extensions, AWAITED_HOMES, &awaited_homes);
        frame::put_extension(&mut extensions, DROPPED, &dropped);
        frame::put_extension(&mut extensions, FETCH_INTERVAL, &fetch_interval);
        frame::put_extension(&mut extensions, THROTTLED_FOR, &throttled_for);
        let envelope = frame::pack(key, Kind::Tide, required, &front, &extensions);
        [&envelope[..], &body].concat().into()
    }

    /// The header alone, which has its own checksum and can outlive damage to the rows.
    pub fn decode_header(key: Key, bytes: &[u8]) -> Result<(Header, Timing)> {
        let Unpacked { value: (header, pulse, _), extensions, .. } =
            frame::unpack::<Front<_>>(key, Kind::Tide, bytes)?;
        Ok((header, Timing::decode(key, pulse, extensions)?))
    }

    /// The description of the rows, if there are any. It lies beside the header.
    pub fn decode_meta(key: Key, bytes: &[u8]) -> Result<Option<TableMeta>> {
        let (.., table) = frame::unpack::<Front<Header>>(key, Kind::Tide, bytes)?.value;
        Ok(table.map(|(meta, _)| meta))
    }
}

impl Entry for Tide {
    fn decode(key: Key, bytes: Bytes) -> Result<Self> {
        let Unpacked { value: (header, pulse, table), extensions, length: offset } =
            frame::unpack::<Front<Header>>(key, Kind::Tide, &bytes)?;
        if key != Key::Tide(header.term, header.tide) {
            return Err(Error::corrupt(key, "its header names another tide"));
        }
        let rows = match table {
            Some((_, sum)) if sum != frame::checksum(&bytes[offset..], 0) => {
                return Err(Error::corrupt(key, "its rows fail their checksum"));
            }
            Some((meta, _)) => Some(Resident::new(Table::new(key, offset as u64, meta), bytes)?),
            None => None,
        };
        Ok(Self {
            header: Arc::new(header),
            timing: Timing::decode(key, pulse, extensions)?,
            rows: rows.map(Arc::new),
        })
    }

    fn pulse(&self) -> Pulse {
        self.timing.pulse
    }
}
