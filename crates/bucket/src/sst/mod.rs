//! Sorted string SSTs (SSTs): the immutable format of the rows in tides and snapshot files.
//!
//! ```text
//! block  block  block  …  index  filter  part  part  …
//! ```
//!
//! As in other LSM trees, an SST has compressed blocks, a block index and a filter. Each section
//! has its own checksum, so it can be fetched alone with a ranged GET. There is no footer to fetch
//! first: the [`SstMeta`] that locates the sections is in the manifest, or at the front of the
//! tide. With the index in memory, reading a row takes one round trip.
//!
//! A [`Source`] reads an SST from the bucket, from memory or through a cache. A [`Merge`] is a
//! merging iterator over many layers of SSTs.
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
use tidemark_crdt::{Receipt, RowKey};

pub use self::block::Block;
pub(crate) use self::block::MAX_KEY_SIZE;
pub use self::cursor::{Layer, Readahead};
pub use self::deadlines::possible_deadlines_ms;
pub use self::filter::{Filter, KeyHash};
pub use self::index::Index;
pub use self::interval::TideInterval;
pub use self::join::{Chunk, Delta, Joined, RowReader, SplitRow};
pub use self::merge::{Merge, Versions};
pub use self::part::{Continuation, Directory, Part, RowSize, Splitter, StoredPart, Value};
pub use self::source::{InMemorySst, RemoteSst, Source, SstStore};
pub use self::writer::{SstOptions, SstWriter};
use crate::decode_download;
use crate::format::frame;
use crate::{Bucket, Error, ObjectKey, Result};

/// The keys from `from` up to, but not including, `until`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The lowest key in the range.
    pub from: Vec<u8>,
    /// The exclusive upper bound, if there is one.
    pub until: Option<Vec<u8>>,
}

impl KeyRange {
    /// Every key.
    pub const ALL: Self = Self { from: Vec::new(), until: None };

    /// The keys of all user rows, that is, all keys except those of intents and receipts.
    pub fn without_receipts() -> Self {
        Self { from: RowKey::FIRST_ROW.to_vec(), until: Some(RowKey::FIRST_RECEIPT.to_vec()) }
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

/// Describes an SST that has at least one row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SstMeta {
    /// The lowest key.
    pub first: Vec<u8>,
    /// The highest key.
    pub last: Vec<u8>,
    /// The number of rows that start in the SST, including receipts.
    pub rows: u32,
    /// The number of receipts.
    pub receipts: u32,
    /// The second of uptime by which all receipts of plain keys in the SST have expired, if there
    /// are any.
    pub latest_until: Option<u64>,
    /// The number of rows with a tombstone.
    pub tombstones: u32,
    /// The number of entries that hold any CRDT metadata.
    pub rows_with_metadata: u32,
    /// The stored bytes of the blocks.
    pub blocks_size: u32,
    /// The stored bytes of the index.
    pub index_size: u32,
    /// The stored bytes of the filter, or 0 if there is none.
    pub filter_size: u32,
    /// The stored bytes of the parts of large rows.
    pub parts_size: u32,
    /// Present if the SST only continues the last row of the SST before it.
    pub continuation: Option<Continuation>,
    /// A lower bound on the deadlines of the rows. It is known only for a snapshot file, and is
    /// otherwise 0.
    pub earliest_deadline_ms: u64,
}

impl SstMeta {
    /// The stored bytes of the whole SST.
    pub fn size(&self) -> u64 {
        let sections = [self.blocks_size, self.index_size, self.filter_size, self.parts_size];
        sections.map(u64::from).iter().sum()
    }

    /// The number of rows that start in the SST, without receipts.
    pub fn data_rows(&self) -> u32 {
        self.rows.saturating_sub(self.receipts)
    }

    /// Counts an entry, if it is a receipt.
    pub fn note_receipt(&mut self, key: &[u8], encoded: &[u8]) {
        if RowKey::is_receipt(key) {
            self.receipts += 1;
            self.latest_until = self.latest_until.max(Receipt::decode_until(key, encoded));
        }
    }

    /// Whether the SST is a continuation of the row `key`.
    pub fn continues(&self, key: &[u8]) -> bool {
        self.continuation.is_some() && self.first == key
    }

    /// Whether `key` is within the SST's key range.
    pub fn spans(&self, key: &[u8]) -> bool {
        (&self.first[..]..=&self.last[..]).contains(&key)
    }
}

/// An SST within an object. It gives the byte range of each section, and decodes the sections.
#[derive(Clone, Debug)]
pub struct Sst {
    /// The object that holds the SST.
    pub key: ObjectKey,
    /// The SST's key range, counts and section sizes.
    pub meta: SstMeta,
    offset: u64,
    salt: u32,
}

impl Sst {
    pub(crate) fn new(key: ObjectKey, offset: u64, meta: SstMeta) -> Self {
        Self { key, meta, offset, salt: key.salt() }
    }

    /// The byte range of the index in the object.
    pub fn index_range(&self) -> Range<u64> {
        let start = self.offset + u64::from(self.meta.blocks_size);
        start..start + u64::from(self.meta.index_size)
    }

    /// The byte range of the filter, which follows the index.
    pub fn filter_range(&self) -> Range<u64> {
        let start = self.index_range().end;
        start..start + u64::from(self.meta.filter_size)
    }

    /// The byte range of `blocks`.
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

    /// Fetches `range` and decodes it, from its twin if this is a file that is missing or damaged.
    /// Raises the alarm if the same bytes fail twice (rule X1 in `docs/protocol.md`), or if a file of the
    /// current snapshot is missing.
    pub async fn fetch<T>(
        &self,
        bucket: &Bucket,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (range, decode) = (&range, &decode);
        let read = |key| decode_download(key, move || bucket.get_range(key, range.clone()), decode);
        let error = match read(self.key).await {
            Err(error @ (Error::Gone(_) | Error::Corrupt { .. })) => error,
            result => return result,
        };
        let is_damaged = matches!(error, Error::Corrupt { .. });
        let result = match self.key {
            // A missing file that is known to have been replaced costs no further request.
            ObjectKey::File(name) if is_damaged || bucket.was_in_snapshot(self.key) => {
                Box::pin(self.fall_back(bucket, error, read(ObjectKey::FileTwin(name)))).await
            }
            _ if is_damaged && self.is_covered_tide(bucket).await? => Err(Error::Gone(self.key)),
            _ => Err(error),
        };
        // A replica mends its own disk, and `verify` would find nothing in the bucket.
        if bucket.is_local() { result } else { result.inspect_err(Error::raise_alarm) }
    }

    /// What the read of the `twin` gives, after this file has failed with `error`.
    async fn fall_back<T>(
        &self,
        bucket: &Bucket,
        error: Error,
        twin: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // The file was most likely swept, which the manifest shows within the same round trip.
        let (twin, is_named) = futures::join!(twin, bucket.is_in_snapshot(self.key));
        match twin {
            Ok(found) => {
                bucket.report_bad_file(self.key);
                return Ok(found);
            }
            Err(Error::Gone(_) | Error::Corrupt { .. }) if matches!(error, Error::Gone(_)) => {}
            Err(Error::Gone(_) | Error::Corrupt { .. }) => return Err(error),
            Err(failure) => return Err(failure),
        }
        // The twin may have been swept after that manifest was read, so a loss takes a later one.
        let is_lost = is_named? && bucket.is_in_snapshot(self.key).await?;
        Err(if is_lost { Error::lost(self.key) } else { error })
    }

    /// Whether this is a tide that the snapshot covers. It may have been swept, and then its slot
    /// may hold a false seal for a while. Only the manifest, read afterwards, can rule that out.
    async fn is_covered_tide(&self, bucket: &Bucket) -> Result<bool> {
        let ObjectKey::Tide(_, tide) = self.key else { return Ok(false) };
        Ok(bucket.manifest().await?.value.header.tide >= tide)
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

/// Makes a section's checksum cover its location too, so that a cache that returns the wrong block
/// is detected.
fn section_salt(sst_salt: u32, offset: u64) -> u32 {
    sst_salt ^ offset as u32
}
