//! The interface for reading an SST, with implementations for the bucket and for memory.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_crdt::{ElementRange, Row};

use super::{Block, Filter, Index, Sst, StoredPart};
use crate::{Bucket, Result};

/// An SST, and a way to read its bytes.
#[async_trait]
pub trait Source: Send + Sync {
    /// The SST's location and metadata.
    fn sst(&self) -> &Sst;
    /// Whether reading the SST needs no request.
    fn is_in_memory(&self) -> bool {
        false
    }
    /// Whether the blocks that a cursor holds count against a budget. The cursor then reads in its
    /// own task, and reads no block ahead that is in memory.
    fn is_metered(&self) -> bool {
        false
    }
    /// Tells a metered source that its cursor has no rows left, and holds no blocks.
    fn release_blocks(&self) {}
    /// The SST's block index.
    async fn index(&self) -> Result<Arc<Index>>;
    /// All of `blocks`, in order.
    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>>;
    /// The parts at `range`, which comes from [`Sst::parts_range`]. The result may also include the
    /// parts in the next `readahead` bytes.
    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>>;
}

/// Where SSTs are stored: one bucket, or several that have the same files.
pub trait SstStore: Clone + Send + Sync + 'static {
    /// Fetches `range` of `sst` and decodes it, with the results of [`Sst::fetch`].
    fn fetch_range<T: Send>(
        &self,
        sst: &Sst,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T> + Send + Sync,
    ) -> impl Future<Output = Result<T>> + Send;
}

impl SstStore for Bucket {
    fn fetch_range<T: Send>(
        &self,
        sst: &Sst,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T> + Send + Sync,
    ) -> impl Future<Output = Result<T>> + Send {
        sst.fetch(self, range, decode)
    }
}

/// An SST read from its bucket with ranged GETs, caching nothing.
pub struct RemoteSst<S = Bucket> {
    /// The bucket that holds the SST.
    pub bucket: S,
    /// The SST's location and metadata.
    pub sst: Sst,
}

#[async_trait]
impl<S: SstStore> Source for RemoteSst<S> {
    fn sst(&self) -> &Sst {
        &self.sst
    }

    async fn index(&self) -> Result<Arc<Index>> {
        let decode = |bytes: Bytes| self.sst.decode_index(&bytes).map(Arc::new);
        self.bucket.fetch_range(&self.sst, self.sst.index_range(), decode).await
    }

    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let range = self.sst.blocks_range(index, blocks.clone());
        let decode = |bytes: Bytes| self.sst.decode_blocks(index, blocks.clone(), &bytes);
        self.bucket.fetch_range(&self.sst, range, decode).await
    }

    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>> {
        let check = |bytes: Bytes| self.sst.check_parts(range.clone(), &bytes);
        self.bucket.fetch_range(&self.sst, range.start..range.end + readahead, check).await
    }
}

/// An SST whose whole object is in memory, still compressed.
pub struct InMemorySst {
    sst: Sst,
    object: Bytes,
    index: Arc<Index>,
}

impl InMemorySst {
    /// Reads `sst` out of `object`.
    pub fn new(sst: Sst, object: Bytes) -> Result<Self> {
        let index = Arc::new(sst.decode_index(sst.slice(&object, sst.index_range())?)?);
        Ok(Self { sst, object, index })
    }

    /// The whole object.
    pub fn object(&self) -> &Bytes {
        &self.object
    }

    /// The SST's block index.
    pub fn index_in_memory(&self) -> &Arc<Index> {
        &self.index
    }

    /// The SST's filter, if it has one.
    pub fn filter(&self) -> Result<Option<Filter>> {
        let bytes = self.sst.slice(&self.object, self.sst.filter_range())?;
        (!bytes.is_empty()).then(|| self.sst.decode_filter(bytes)).transpose()
    }

    /// Decompresses `blocks`.
    pub fn decode(&self, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let range = self.sst.blocks_range(&self.index, blocks.clone());
        self.sst.decode_blocks(&self.index, blocks, self.sst.slice(&self.object, range)?)
    }

    /// The elements within `range` of the row whose entry in one of its blocks has `value`.
    pub fn row(&self, value: &[u8], range: &ElementRange) -> Result<Row> {
        self.sst.row_in(&self.object, value, range)
    }

    /// Decompresses every block.
    pub fn decode_all(&self) -> Result<Vec<Arc<Block>>> {
        self.decode(0..self.index.blocks())
    }
}

#[async_trait]
impl Source for InMemorySst {
    fn sst(&self) -> &Sst {
        &self.sst
    }

    fn is_in_memory(&self) -> bool {
        true
    }

    async fn index(&self) -> Result<Arc<Index>> {
        Ok(self.index.clone())
    }

    async fn blocks(&self, _: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        self.decode(blocks)
    }

    async fn parts(&self, range: Range<u64>, _: u64) -> Result<Vec<StoredPart>> {
        self.sst.parts_in(&self.object, range)
    }
}
