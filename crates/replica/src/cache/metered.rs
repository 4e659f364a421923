//! Counting the blocks that a merge holds against the memory for answers.
//!
//! A merge holds decompressed blocks of each of its layers. There are few runs, and a read's
//! estimate covers them. But there may be any number of tides.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidemark_bucket::Result;
use tidemark_bucket::sst::{Block, Index, Source, Sst, StoredPart};

use crate::admission::memory::{Held, buffer_or_stop};

/// About the memory that a GET takes until its answer is decoded, apart from the bytes themselves.
const FETCH_MEMORY: usize = 4 << 10;
/// About the memory of a tide's block, which is at most this many times its stored size.
const BLOCK_MEMORY: usize = 40 << 10;
const EXPANSION: usize = 2;

/// An SST as one cursor of one read uses it.
pub(crate) struct Metered {
    source: Arc<dyn Source>,
    /// Covers the latest blocks. A cursor asks for more only when it has dropped those.
    held: Mutex<Option<Held>>,
}

impl Metered {
    pub fn source(source: Arc<dyn Source>) -> Arc<dyn Source> {
        Arc::new(Self { source, held: Mutex::default() })
    }

    /// About the most that a cursor holds to open `tide`, if it fetches that many `blocks` at first.
    pub fn opening_memory(tide: &dyn Source, blocks: usize) -> usize {
        let (blocks, fetch) = if tide.is_in_memory() { (1, 0) } else { (blocks, FETCH_MEMORY) };
        fetch + (blocks * BLOCK_MEMORY).min(EXPANSION * tide.sst().meta.blocks_size as usize)
    }

    async fn hold(&self, bytes: usize) {
        self.release_blocks();
        let held = buffer_or_stop(bytes).await;
        *self.held.lock() = Some(held);
    }

    /// A read that has run out of memory stops here, before it decompresses another block.
    async fn hold_for_fetch(&self, range: Range<u64>) {
        let for_fetch = FETCH_MEMORY + (range.end - range.start) as usize;
        self.hold(if self.is_in_memory() { 0 } else { for_fetch }).await;
    }
}

#[async_trait]
impl Source for Metered {
    fn sst(&self) -> &Sst {
        self.source.sst()
    }

    fn is_in_memory(&self) -> bool {
        self.source.is_in_memory()
    }

    fn is_metered(&self) -> bool {
        true
    }

    fn release_blocks(&self) {
        drop(self.held.lock().take());
    }

    async fn index(&self) -> Result<Arc<Index>> {
        self.hold_for_fetch(self.sst().index_range()).await;
        self.source.index().await
    }

    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        self.hold_for_fetch(self.sst().blocks_range(index, blocks.clone())).await;
        let blocks = self.source.blocks(index, blocks).await?;
        self.hold(blocks.iter().map(|block| block.memory()).sum()).await;
        Ok(blocks)
    }

    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>> {
        self.source.parts(range, readahead).await
    }
}
