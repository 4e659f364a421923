//! Sorted rows, as tides and snapshot files both hold them.
//!
//! ```text
//! block  block  block  …  index  filter  part  part  …
//! ```
//!
//! Each section is checksummed on its own, so any of them can be fetched alone with a ranged GET. The
//! [`TableMeta`] that says where they lie is kept outside, in the manifest or at the front of the
//! tide, so there is no footer to fetch first: with the index in memory, a row is one round trip.
//!
//! A [`Source`] is a table that can be read, from wherever its bytes are. A [`Merge`] reads many
//! layers of them in key order.
//!
//! A row may have any size, but its share of a block is limited: a larger row is stored as parts
//! (see `part`), and read in chunks by a [`RowReader`].

mod block;
mod columns;
mod cursor;
mod deadlines;
mod elements;
mod filter;
mod index;
mod interval;
mod join;
mod merge;
mod part;
mod prefetch;
mod source;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::RowKey;

pub use self::block::Block;
pub(crate) use self::block::LONGEST_KEY;
pub use self::cursor::{Layer, Readahead};
pub use self::deadlines::possible_deadlines_ms;
pub use self::filter::{Filter, KeyHash};
pub use self::index::Index;
pub use self::interval::TideInterval;
pub use self::join::{Chunk, Delta, Joined, RowReader, SplitRow};
pub use self::merge::{Merge, Versions};
pub use self::part::{Continuation, Directory, Part, RowSize, Splitter, StoredPart, Value};
pub use self::source::{Resident, Source, Stored};
pub use self::writer::{TableOptions, TableWriter};
use crate::error::twice_if_corrupt;
use crate::format::frame;
use crate::{Bucket, Error, Key, Result};

/// The keys from `from` up to, but not including, `until`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The lowest key in the range.
    pub from: Vec<u8>,
    /// The lowest key beyond it, if there is one.
    pub until: Option<Vec<u8>>,
}

impl KeyRange {
    /// Every key.
    pub const ALL: Self = Self { from: Vec::new(), until: None };

    /// The keys of every table's rows: all but the receipts.
    pub fn without_receipts() -> Self {
        Self { from: Vec::new(), until: Some(RowKey::FIRST_RECEIPT.to_vec()) }
    }

    /// The keys that start with `prefix`, which is UTF-8.
    pub fn with_prefix(prefix: &[u8]) -> Self {
        // No UTF-8 text has the byte 0xff.
        Self { from: prefix.to_vec(), until: Some([prefix, &[0xff]].concat()) }
    }

    /// Only `key`.
    pub fn of_key(key: &[u8]) -> Self {
        Self { from: key.to_vec(), until: Some([key, &[0]].concat()) }
    }

    /// Whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        *key >= *self.from && !self.ends_before(key)
    }

    /// Whether `key`, and so every higher key, is beyond the range.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        self.until.as_deref().is_some_and(|until| key >= until)
    }

    /// The keys in both ranges.
    pub fn intersect(&self, other: &Self) -> Self {
        let until = [&self.until, &other.until].into_iter().flatten().min().cloned();
        Self { from: (&self.from).max(&other.from).clone(), until }
    }
}

/// Describes a table that has at least one row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMeta {
    /// Its lowest key.
    pub first: Vec<u8>,
    /// Its highest key.
    pub last: Vec<u8>,
    /// How many rows start in it.
    pub rows: u32,
    /// How many of them have a tombstone.
    pub tombstones: u32,
    /// How many of its entries hold any metadata at all.
    pub unsettled: u32,
    /// The stored bytes of its blocks.
    pub blocks_size: u32,
    /// The stored bytes of its index.
    pub index_size: u32,
    /// The stored bytes of its filter, or 0 if it has none.
    pub filter_size: u32,
    /// The stored bytes of the parts of its large rows.
    pub parts_size: u32,
    /// Present if it only continues the last row of the table before it.
    pub continuation: Option<Continuation>,
    /// No row in it has an earlier deadline. It is known only of a snapshot file, for which the
    /// manifest stores it separately, and is otherwise 0.
    #[serde(skip)]
    pub earliest_deadline_ms: u64,
}

impl TableMeta {
    /// The stored bytes of the whole table.
    pub fn size(&self) -> u64 {
        let sections = [self.blocks_size, self.index_size, self.filter_size, self.parts_size];
        sections.map(u64::from).iter().sum()
    }

    /// Whether it is a continuation of the row `key`.
    pub fn continues(&self, key: &[u8]) -> bool {
        self.continuation.is_some() && self.first == key
    }

    /// Whether `key` lies between its first and last.
    pub fn spans(&self, key: &[u8]) -> bool {
        (&self.first[..]..=&self.last[..]).contains(&key)
    }
}

/// A table at a known place: says which bytes to fetch for each section, and decodes them.
#[derive(Clone, Debug)]
pub struct Table {
    /// The object that holds it.
    pub key: Key,
    /// What it holds.
    pub meta: TableMeta,
    offset: u64,
    salt: u32,
}

impl Table {
    pub(crate) fn new(key: Key, offset: u64, meta: TableMeta) -> Self {
        Self { key, meta, offset, salt: key.salt() }
    }

    /// Where in the object the index lies.
    pub fn index_range(&self) -> Range<u64> {
        let start = self.offset + u64::from(self.meta.blocks_size);
        start..start + u64::from(self.meta.index_size)
    }

    /// Where the filter lies: straight after the index.
    pub fn filter_range(&self) -> Range<u64> {
        let start = self.index_range().end;
        start..start + u64::from(self.meta.filter_size)
    }

    /// Where `blocks` lie.
    pub fn blocks_range(&self, index: &Index, blocks: Range<usize>) -> Range<u64> {
        self.offset + index.offset(blocks.start)..self.offset + index.offset(blocks.end)
    }

    /// Decodes the bytes at [`Self::index_range`].
    pub fn decode_index(&self, bytes: &[u8]) -> Result<Index> {
        let block = self.decode_section(self.index_range().start, bytes, Block::decode)?;
        Index::new(&block, &self.meta).map_err(|why| Error::corrupt(self.key, why))
    }

    /// Decodes the bytes at [`Self::filter_range`].
    pub fn decode_filter(&self, bytes: &[u8]) -> Result<Filter> {
        self.decode_section(self.filter_range().start, bytes, Filter::decode)
    }

    /// Decodes the bytes at [`Self::blocks_range`].
    pub fn decode_blocks(
        &self,
        index: &Index,
        blocks: Range<usize>,
        bytes: &[u8],
    ) -> Result<Vec<Arc<Block>>> {
        let base = self.blocks_range(index, blocks.clone()).start;
        let layout =
            if block::has_columns(self.key) { Block::decode_columns } else { Block::decode };
        let decode = |block: usize| {
            let at = self.blocks_range(index, block..block + 1);
            let bytes = self.slice(bytes, at.start - base..at.end - base)?;
            self.decode_section(at.start, bytes, layout).map(Arc::new)
        };
        blocks.map(decode).collect()
    }

    /// Fetches `range` and decodes it. Bytes that fail twice raise the alarm, and so does a snapshot
    /// file that is lost.
    pub async fn fetch<T>(
        &self,
        bucket: &Bucket,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let attempt = || async {
            match bucket.get_range(self.key, range.clone()).await {
                Err(Error::Gone(key)) if Box::pin(bucket.is_in_snapshot(key)).await? => {
                    Err(Error::lost(key))
                }
                fetched => decode(fetched?),
            }
        };
        match twice_if_corrupt(attempt).await {
            Err(Error::Corrupt { .. }) if self.is_covered_tide(bucket).await? => {
                Err(Error::Gone(self.key))
            }
            result => result.inspect_err(Error::raise_alarm),
        }
    }

    /// Whether this is a tide that the snapshot covers. It may have been swept, and then its slot
    /// may hold a false seal for a while. Only the manifest, read afterwards, can rule that out.
    async fn is_covered_tide(&self, bucket: &Bucket) -> Result<bool> {
        let Key::Tide(_, tide) = self.key else { return Ok(false) };
        Ok(Box::pin(bucket.manifest()).await?.value.header.tide >= tide)
    }

    /// Checks every checksum, given the whole `object`, without decompressing the rows.
    pub fn check(&self, object: &[u8]) -> Result<()> {
        if object.len() as u64 != self.all_parts_range().end {
            return Err(Error::corrupt(self.key, "it has the wrong size"));
        }
        let index = self.decode_index(self.slice(object, self.index_range())?)?;
        let blocks = (0..index.blocks()).map(|block| self.blocks_range(&index, block..block + 1));
        for section in blocks.chain([self.filter_range()]).filter(|section| !section.is_empty()) {
            self.decode_section(section.start, self.slice(object, section)?, |_| Ok(()))?;
        }
        self.parts_in(object, self.all_parts_range()).map(drop)
    }

    fn slice<'a>(&self, bytes: &'a [u8], range: Range<u64>) -> Result<&'a [u8]> {
        let section = bytes.get(range.start as usize..range.end as usize);
        section.ok_or_else(|| Error::corrupt(self.key, "it is truncated"))
    }

    fn decode_section<T>(
        &self,
        start: u64,
        bytes: &[u8],
        decode: fn(&[u8]) -> Result<T, &'static str>,
    ) -> Result<T> {
        let checked = frame::strip_checksum(bytes, section_salt(self.salt, start - self.offset));
        checked.and_then(decode).map_err(|why| Error::corrupt(self.key, why))
    }
}

/// A section's checksum also vouches for its place, so that no cache can pass off one block as another.
fn section_salt(table_salt: u32, offset: u64) -> u32 {
    table_salt ^ offset as u32
}
