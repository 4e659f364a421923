//! Tables that can be read.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_crdt::{ElementRange, Row};

use super::{Block, Filter, Index, StoredPart, Table};
use crate::{Bucket, Result};

/// A table, and a way to get at its bytes.
#[async_trait]
pub trait Source: Send + Sync {
    /// Which table it is.
    fn table(&self) -> &Table;
    /// Its index.
    async fn index(&self) -> Result<Arc<Index>>;
    /// Its `blocks`, all of them and in order.
    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>>;
    /// Its parts at `range`, which comes from [`Table::parts_range`]. It may add those in the next
    /// `readahead` bytes.
    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>>;
}

/// A table read from its bucket with ranged GETs, caching nothing.
pub struct Stored {
    /// Where it is.
    pub bucket: Bucket,
    /// Which table it is.
    pub table: Table,
}

#[async_trait]
impl Source for Stored {
    fn table(&self) -> &Table {
        &self.table
    }

    async fn index(&self) -> Result<Arc<Index>> {
        let decode = |bytes: Bytes| self.table.decode_index(&bytes).map(Arc::new);
        self.table.fetch(&self.bucket, self.table.index_range(), decode).await
    }

    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let range = self.table.blocks_range(index, blocks.clone());
        let decode = |bytes: Bytes| self.table.decode_blocks(index, blocks.clone(), &bytes);
        self.table.fetch(&self.bucket, range, decode).await
    }

    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>> {
        let check = |bytes: Bytes| self.table.check_parts(range.clone(), &bytes);
        self.table.fetch(&self.bucket, range.start..range.end + readahead, check).await
    }
}

/// A table whose whole object is in memory, still compressed.
pub struct Resident {
    table: Table,
    object: Bytes,
    index: Arc<Index>,
}

impl Resident {
    /// Reads `table` out of `object`.
    pub fn new(table: Table, object: Bytes) -> Result<Self> {
        let index = Arc::new(table.decode_index(table.slice(&object, table.index_range())?)?);
        Ok(Self { table, object, index })
    }

    /// The whole object.
    pub fn object(&self) -> &Bytes {
        &self.object
    }

    /// Its index.
    pub fn resident_index(&self) -> &Arc<Index> {
        &self.index
    }

    /// Its filter, if it has one.
    pub fn filter(&self) -> Result<Option<Filter>> {
        let bytes = self.table.slice(&self.object, self.table.filter_range())?;
        (!bytes.is_empty()).then(|| self.table.decode_filter(bytes)).transpose()
    }

    /// Decompresses `blocks`.
    pub fn decode(&self, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let range = self.table.blocks_range(&self.index, blocks.clone());
        self.table.decode_blocks(&self.index, blocks, self.table.slice(&self.object, range)?)
    }

    /// The elements within `range` of the row whose entry in one of its blocks has `value`.
    pub fn row(&self, value: &[u8], range: &ElementRange) -> Result<Row> {
        self.table.row_in(&self.object, value, range)
    }

    /// Decompresses every block.
    pub fn decode_all(&self) -> Result<Vec<Arc<Block>>> {
        self.decode(0..self.index.blocks())
    }
}

#[async_trait]
impl Source for Resident {
    fn table(&self) -> &Table {
        &self.table
    }

    async fn index(&self) -> Result<Arc<Index>> {
        Ok(self.index.clone())
    }

    async fn blocks(&self, _: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        self.decode(blocks)
    }

    async fn parts(&self, range: Range<u64>, _: u64) -> Result<Vec<StoredPart>> {
        self.table.parts_in(&self.object, range)
    }
}
