//! Tides: a header in an envelope, and then a table of rows.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_crdt::{Row, RowKey};

use super::frame::{self, Kind};
use super::{Entry, Header, Pulse};
use crate::table::{Resident, Table, TableMeta, TableOptions, TableWriter};
use crate::{Error, Key, Result};

/// The header, the pulse, and the table's description and checksum if it has any rows.
type Front<H> = (H, Pulse, Option<(TableMeta, u32)>);

/// Everything that the gatherer found since the tide before, joined and sorted.
#[derive(Clone)]
pub struct Tide {
    /// Where the database stands after it.
    pub header: Arc<Header>,
    /// When it was sent.
    pub pulse: Pulse,
    /// Its rows, unless it is empty.
    pub rows: Option<Arc<Resident>>,
}

impl Tide {
    /// The object to store in `header`'s slot. `rows` must come in key order.
    pub fn encode<'a>(
        header: &Header,
        pulse: Pulse,
        rows: impl Iterator<Item = (&'a RowKey, Row)>,
    ) -> Bytes {
        let key = Key::Tide(header.term, header.tide);
        let mut writer = TableWriter::new(key, TableOptions::TIDE);
        rows.for_each(|(key, row)| writer.push(key.as_bytes(), &row));
        let (meta, body) = writer.finish().unzip();
        let body = body.unwrap_or_default();
        let front: Front<_> = (header, pulse, meta.map(|meta| (meta, frame::checksum(&body, 0))));
        [&frame::pack(key, Kind::Tide, &front)[..], &body].concat().into()
    }

    /// The header alone, which has its own checksum and can outlive damage to the rows.
    pub fn decode_header(key: Key, bytes: &[u8]) -> Result<(Header, Pulse)> {
        let ((header, pulse, _), _) = frame::unpack::<Front<_>>(key, Kind::Tide, bytes)?;
        Ok((header, pulse))
    }

    /// The description of the rows, if there are any. It lies beside the header.
    pub fn decode_meta(key: Key, bytes: &[u8]) -> Result<Option<TableMeta>> {
        let ((.., table), _) = frame::unpack::<Front<Header>>(key, Kind::Tide, bytes)?;
        Ok(table.map(|(meta, _)| meta))
    }
}

impl Entry for Tide {
    fn decode(key: Key, bytes: Bytes) -> Result<Self> {
        let ((header, pulse, table), offset) =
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
        Ok(Self { header: Arc::new(header), pulse, rows: rows.map(Arc::new) })
    }

    fn pulse(&self) -> Pulse {
        self.pulse
    }
}
