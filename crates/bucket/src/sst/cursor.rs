//! An iterator over the rows of one layer, in key order, with readahead.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;

use super::prefetch::PartBuffer;
use super::{Block, Delta, Index, KeyRange, RemoteSst, Source, SstStore};
use crate::format::Run;
use crate::{Env, Result};

/// A run or a tide, ready to be read.
#[derive(Clone)]
pub struct Layer {
    /// The layer's SSTs, in key order.
    pub sources: Arc<[Arc<dyn Source>]>,
    /// The key range in which the layer is valid. Rows outside it are ignored.
    pub keys: KeyRange,
}

impl Layer {
    /// A run, read straight from `bucket`.
    pub fn of_run(bucket: &impl SstStore, run: &Run) -> Self {
        let remote =
            run.files.iter().map(|file| RemoteSst { bucket: bucket.clone(), sst: file.sst() });
        let sources = remote.map(|source| Arc::new(source) as Arc<dyn Source>).collect();
        Self { sources, keys: run.keys.clone() }
    }

    /// A layer of one SST.
    pub fn of_sst(source: Arc<dyn Source>) -> Self {
        Self { sources: [source].into(), keys: KeyRange::ALL }
    }
}

/// How far to read ahead in each layer. Requests start small and grow as the reader continues.
#[derive(Clone, Copy, Debug)]
pub struct Readahead {
    /// Blocks in the first request.
    pub first: usize,
    /// Blocks in the largest request.
    pub max: usize,
    /// Requests in flight, once they have reached `max` blocks.
    pub depth: usize,
}

/// A range of blocks in one SST: the SST's number in the layer, its index, and the block numbers.
type BlockRange = (usize, Arc<Index>, Range<usize>);

pub(super) struct Cursor {
    env: Env,
    layer: Layer,
    readahead: Readahead,
    /// The blocks in the next request.
    request_size: usize,
    /// The next SST to open.
    next_source: usize,
    /// The open SST, and its blocks that are still to be requested.
    open: Option<BlockRange>,
    requests: VecDeque<BoxFuture<'static, Result<Vec<Arc<Block>>>>>,
    /// The current block, and those after it that have arrived.
    blocks: VecDeque<Arc<Block>>,
    at: usize,
    /// The current value, once it has been reassembled from columns.
    assembled: OnceLock<Vec<u8>>,
    /// The SST that each of `requests` is for.
    request_sources: VecDeque<usize>,
    /// The SST that `blocks` are from.
    source: usize,
    /// The readahead buffer that all split rows of this cursor share.
    parts: OnceLock<PartBuffer>,
}

impl Cursor {
    /// A cursor over the layer's rows within `keys`, or `None` if the two ranges do not overlap.
    /// Nothing is read yet.
    pub fn new(env: &Env, mut layer: Layer, keys: &KeyRange, readahead: Readahead) -> Option<Self> {
        // With a zero here, the layer would seem to be empty.
        assert!(readahead.first > 0 && readahead.max > 0 && readahead.depth > 0, "{readahead:?}");
        layer.keys = layer.keys.intersect(keys);
        if layer.keys.ends_before(&layer.keys.from) {
            return None;
        }
        Some(Self {
            env: env.clone(),
            layer,
            readahead,
            request_size: readahead.first,
            next_source: 0,
            open: None,
            requests: VecDeque::new(),
            blocks: VecDeque::new(),
            at: 0,
            assembled: OnceLock::new(),
            request_sources: VecDeque::new(),
            source: 0,
            parts: OnceLock::new(),
        })
    }

    /// The cursor has no row below this key.
    pub fn lower_bound(&self) -> &[u8] {
        &self.layer.keys.from
    }

    /// Skips the keys below `key`, and returns whether any keys remain. The cursor must then be
    /// opened again.
    pub fn skip_to(&mut self, key: &[u8]) -> bool {
        let keys = &mut self.layer.keys;
        if *keys.from < *key {
            key.clone_into(&mut keys.from);
        }
        !keys.ends_before(&keys.from)
    }

    /// Moves to the first row, and returns whether there is one. Nothing is fetched if that row's
    /// block is already here.
    pub async fn open(&mut self) -> Result<bool> {
        let Layer { sources, keys } = &self.layer;
        while self.blocks.pop_front_if(|block| block.seek(&keys.from) == block.count()).is_some() {}
        if self.blocks.is_empty() {
            self.next_source = sources.partition_point(|it| it.sst().meta.last < keys.from);
            (self.open, self.request_size) = (None, self.readahead.first);
            self.requests.clear();
            self.request_sources.clear();
            self.fill().await?;
        }
        self.assembled.take();
        self.at = self.blocks.front().map_or(0, |block| block.seek(self.lower_bound()));
        let has_row = self.skip_exhausted_block().await?;
        if !has_row {
            self.blocks.clear();
            self.layer.sources.get(self.source).inspect(|source| source.release_blocks());
        }
        Ok(has_row)
    }

    pub fn key(&self) -> &[u8] {
        self.blocks[0].key(self.at)
    }

    pub fn value(&self) -> &[u8] {
        self.assembled.get().map(Vec::as_slice).unwrap_or_else(|| {
            match self.blocks[0].value(self.at) {
                Cow::Borrowed(value) => value,
                Cow::Owned(value) => self.assembled.get_or_init(|| value),
            }
        })
    }

    /// The mean size of the entries in the current block. The exact size of a tide's row is known
    /// only after decompression.
    pub fn mean_entry_size(&self) -> usize {
        self.blocks[0].memory() / self.blocks[0].count()
    }

    pub fn is_only_tombstone(&self) -> bool {
        self.blocks[0].is_only_tombstone(self.at)
    }

    pub fn may_have_tombstone(&self) -> bool {
        self.blocks[0].may_have_tombstone(self.at)
    }

    pub fn source(&self) -> &dyn Source {
        &*self.layer.sources[self.source]
    }

    pub fn delta(&self) -> Result<Delta> {
        let sources = &self.layer.sources[self.source..];
        let buffer = || self.parts.get_or_init(PartBuffer::for_scan).clone();
        Delta::decode_with(self.key(), self.value(), sources, buffer)
    }

    /// Moves to the next row, and returns whether there is one.
    pub async fn advance(&mut self) -> Result<bool> {
        self.at += 1;
        self.assembled.take();
        self.skip_exhausted_block().await
    }

    async fn skip_exhausted_block(&mut self) -> Result<bool> {
        if self.blocks.pop_front_if(|block| self.at == block.count()).is_some() {
            self.at = 0;
            if self.blocks.is_empty() {
                self.fill().boxed().await?;
            }
        }
        Ok(!self.blocks.is_empty() && !self.layer.keys.ends_before(self.key()))
    }

    fn is_metered(&self) -> bool {
        self.layer.sources.first().is_some_and(|source| source.is_metered())
    }

    /// Whether the cursor should get each block only when it is needed: that takes no time, and
    /// holding the block takes memory from other reads.
    pub fn is_lazy(&self) -> bool {
        self.is_metered() && self.layer.sources.iter().all(|source| source.is_in_memory())
    }

    /// Waits for more blocks, if the layer has any.
    async fn fill(&mut self) -> Result<()> {
        let Readahead { max, depth, .. } = self.readahead;
        let depth = if self.request_size >= max && !self.is_metered() { depth } else { 1 };
        while self.requests.len() < depth
            && let Some((source, index, blocks)) = self.next_request().await?
        {
            self.request_sources.push_back(source);
            let source = self.layer.sources[source].clone();
            let request = async move { source.blocks(&index, blocks).await };
            let request = if depth > 1 { self.env.spawn(request).boxed() } else { request.boxed() };
            self.requests.push_back(request);
        }
        if let Some((request, source)) =
            self.requests.pop_front().zip(self.request_sources.pop_front())
        {
            self.source = source;
            self.blocks = request.await?.into();
        }
        debug_assert_eq!(self.requests.len(), self.request_sources.len());
        self.request_size = max.min(self.request_size * 4);
        Ok(())
    }

    async fn next_request(&mut self) -> Result<Option<BlockRange>> {
        let size = if self.is_lazy() { 1 } else { self.request_size };
        loop {
            if let Some((source, index, left)) = &mut self.open
                && left.start < left.end
            {
                let blocks = left.start..left.end.min(left.start + size);
                left.start = blocks.end;
                return Ok(Some((*source, index.clone(), blocks)));
            }
            let keys = &self.layer.keys;
            let next = self.layer.sources.get(self.next_source);
            let Some(source) = next.filter(|s| !keys.ends_before(&s.sst().meta.first)) else {
                return Ok(None);
            };
            // No row starts in a continuation.
            if source.sst().meta.continuation.is_none() {
                let index = source.index().await?;
                let blocks = index.blocks_of(keys);
                self.open = Some((self.next_source, index, blocks));
            }
            self.next_source += 1;
        }
    }
}
