//! Walking through one layer in key order.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;

use super::prefetch::PartBuffer;
use super::{Block, Delta, Index, KeyRange, Source, Stored};
use crate::format::Run;
use crate::{Bucket, Env, Result};

/// A run or a tide, ready to be read.
#[derive(Clone)]
pub struct Layer {
    /// Its tables, in key order.
    pub sources: Arc<[Arc<dyn Source>]>,
    /// The keys for which it counts.
    pub keys: KeyRange,
}

impl Layer {
    /// A run, read straight from `bucket`.
    pub fn of_run(bucket: &Bucket, run: &Run) -> Self {
        let stored =
            run.files.iter().map(|file| Stored { bucket: bucket.clone(), table: file.table() });
        let sources = stored.map(|source| Arc::new(source) as Arc<dyn Source>).collect();
        Self { sources, keys: run.keys.clone() }
    }

    /// A layer of one table.
    pub fn of_table(source: Arc<dyn Source>) -> Self {
        Self { sources: [source].into(), keys: KeyRange::ALL }
    }
}

/// How far to read ahead in each layer. Requests start small and grow while the reader goes on.
#[derive(Clone, Copy, Debug)]
pub struct Readahead {
    /// Blocks in the first request.
    pub first: usize,
    /// Blocks in the largest request.
    pub most: usize,
    /// Requests in flight, once they are that large.
    pub depth: usize,
}

impl Readahead {
    /// For reading everything, with up to about 32 MiB of memory for each layer.
    pub const BULK: Self = Self { first: 256, most: 256, depth: 3 };
}

/// Some blocks of one table, which is named by its number in the layer.
type Stretch = (usize, Arc<Index>, Range<usize>);

pub(super) struct Cursor {
    env: Env,
    layer: Layer,
    readahead: Readahead,
    /// The next table to open.
    next_source: usize,
    /// The open table, and its blocks that are still to be requested.
    open: Option<Stretch>,
    requests: VecDeque<BoxFuture<'static, Result<Vec<Arc<Block>>>>>,
    /// The current block, and those after it that have arrived.
    blocks: VecDeque<Arc<Block>>,
    at: usize,
    /// The current value, once it has been put together from columns.
    assembled: OnceLock<Vec<u8>>,
    /// The table that each of `requests` is for.
    sources: VecDeque<usize>,
    /// The table that `blocks` are from.
    source: usize,
    /// Shared by the split rows that it meets.
    parts: OnceLock<PartBuffer>,
}

impl Cursor {
    /// Stands on the layer's first row within `keys`, if there is one.
    pub async fn open(
        env: &Env,
        mut layer: Layer,
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<Option<Self>> {
        layer.keys = layer.keys.intersect(keys);
        if layer.keys.ends_before(&layer.keys.from) {
            return Ok(None);
        }
        let next_source = layer.sources.partition_point(|s| s.table().meta.last < layer.keys.from);
        let mut cursor = Self {
            env: env.clone(),
            layer,
            readahead,
            next_source,
            open: None,
            requests: VecDeque::new(),
            blocks: VecDeque::new(),
            at: 0,
            assembled: OnceLock::new(),
            sources: VecDeque::new(),
            source: 0,
            parts: OnceLock::new(),
        };
        cursor.fill().await?;
        cursor.at = cursor.blocks.front().map_or(0, |block| block.seek(&cursor.layer.keys.from));
        Ok(cursor.settle().await?.then_some(cursor))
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

    pub fn source(&self) -> &dyn Source {
        &*self.layer.sources[self.source]
    }

    pub fn delta(&self) -> Result<Delta> {
        let tables = &self.layer.sources[self.source..];
        let buffer = || self.parts.get_or_init(|| PartBuffer::new(true)).clone();
        Delta::decode_with(self.key(), self.value(), tables, buffer)
    }

    /// Moves to the next row, and says whether there is one.
    pub async fn advance(&mut self) -> Result<bool> {
        self.at += 1;
        self.assembled.take();
        self.settle().await
    }

    async fn settle(&mut self) -> Result<bool> {
        if self.blocks.pop_front_if(|block| self.at == block.count()).is_some() {
            self.at = 0;
            if self.blocks.is_empty() {
                self.fill().boxed().await?;
            }
        }
        Ok(!self.blocks.is_empty() && !self.layer.keys.ends_before(self.key()))
    }

    /// Waits for more blocks, if the layer has any.
    async fn fill(&mut self) -> Result<()> {
        let Readahead { first, most, depth } = self.readahead;
        let depth = if first >= most { depth } else { 1 };
        while self.requests.len() < depth
            && let Some((source, index, blocks)) = self.next_request().await?
        {
            self.sources.push_back(source);
            let source = self.layer.sources[source].clone();
            let request = async move { source.blocks(&index, blocks).await };
            let request = if depth > 1 { self.env.spawn(request).boxed() } else { request.boxed() };
            self.requests.push_back(request);
        }
        if let Some((request, source)) = self.requests.pop_front().zip(self.sources.pop_front()) {
            self.source = source;
            self.blocks = request.await?.into();
        }
        self.readahead.first = most.min(first * 4);
        Ok(())
    }

    async fn next_request(&mut self) -> Result<Option<Stretch>> {
        loop {
            if let Some((source, index, left)) = &mut self.open
                && left.start < left.end
            {
                let blocks = left.start..left.end.min(left.start + self.readahead.first);
                left.start = blocks.end;
                return Ok(Some((*source, index.clone(), blocks)));
            }
            let keys = &self.layer.keys;
            let next = self.layer.sources.get(self.next_source);
            let Some(source) = next.filter(|s| !keys.ends_before(&s.table().meta.first)) else {
                return Ok(None);
            };
            // No row starts in a continuation.
            if source.table().meta.continuation.is_none() {
                let index = source.index().await?;
                let end = keys.until.as_ref().map_or(index.blocks(), |until| index.find(until) + 1);
                let blocks = index.find(&keys.from)..end;
                self.open = Some((self.next_source, index, blocks));
            }
            self.next_source += 1;
        }
    }
}
