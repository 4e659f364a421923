//! Going through rows in descending order of keys.
//!
//! SSTs are merged only forward. So this merges just their keys backward, and then looks those rows
//! up, as a batch read would.

use std::collections::BinaryHeap;

use futures::future::try_join_all;
use tidemark_bucket::sst::{KeyRange, Layer};
use tidemark_bucket::{Error, Result};
use tidemark_crdt::RowKey;

use super::pinned::PinnedRows;
use super::walk::Visitor;
use crate::admission::memory::cooperate;
use crate::shared::Shared;

/// The keys that are first taken from each layer. Most layers are tides, and contribute a few.
const MIN_KEYS: usize = 32;
/// A layer that runs out gives four times as many keys, up to this.
const MAX_KEYS: usize = 8192;
/// About how many keys a block holds, for sizing requests.
const KEYS_PER_BLOCK: usize = 100;

/// Shows the rows within `keys` to `visitor` from the last to the first, until it says to stop. It
/// is expected to want `expected` rows.
pub(super) async fn walk_backward(
    shared: &Shared,
    rows: &PinnedRows,
    keys: &KeyRange,
    expected: usize,
    visitor: &mut impl Visitor,
) -> Result<()> {
    let tides = rows.view.tides.iter().map(|tide| Layer::of_sst(tide.clone()));
    let runs = rows.view.snapshot.layers(keys).map(|run| Tail::new(run, keys, expected));
    let mut tails: Vec<_> = runs.chain(tides.map(|it| Tail::new(it, keys, MIN_KEYS))).collect();
    let own = rows.own.keys().map(|key| (key.clone(), false)).collect();
    tails.push(Tail { keys: own, rest: None, wanted: 0 });

    // For equal keys, the newest layer is on top.
    let lasts = try_join_all(tails.iter_mut().map(Tail::pop)).await?.into_iter().enumerate();
    let numbered = |(layer, last): (usize, Option<_>)| last.map(|(key, gone)| (key, layer, gone));
    let mut heap: BinaryHeap<(RowKey, usize, bool)> = lasts.filter_map(numbered).collect();
    let (mut batch, mut previous) = (Vec::new(), None);
    while let Some((key, layer, is_deleted)) = heap.pop() {
        cooperate(key.as_bytes().len()).await;
        if previous.replace(key.clone()).as_ref() != Some(&key) && !is_deleted {
            batch.push(key);
        }
        if batch.len() >= expected
            && !rows.visit(shared, &std::mem::take(&mut batch), visitor).await?
        {
            return Ok(());
        }
        heap.extend(numbered((layer, tails[layer].pop().await?)));
    }
    rows.visit(shared, &batch, visitor).await.map(drop)
}

/// The keys of one layer, to be taken from the end.
struct Tail {
    /// The last keys, ascending, each with whether the layer only deletes its row.
    keys: Vec<(RowKey, bool)>,
    /// The part of the layer below those, unless that is known to be empty.
    rest: Option<Layer>,
    /// How many keys to read next.
    wanted: usize,
}

impl Tail {
    fn new(layer: Layer, keys: &KeyRange, wanted: usize) -> Self {
        let rest = Some(Layer { keys: layer.keys.intersect(keys), ..layer });
        Self { keys: Vec::new(), rest, wanted }
    }

    async fn pop(&mut self) -> Result<Option<(RowKey, bool)>> {
        while self.keys.is_empty()
            && let Some(rest) = self.rest.take()
        {
            self.rest = Box::pin(self.read_end_of(rest)).await?;
            self.wanted = MAX_KEYS.min(4 * self.wanted);
        }
        Ok(self.keys.pop())
    }

    /// Reads the last keys of `layer`, and returns what is left of it.
    async fn read_end_of(&mut self, mut layer: Layer) -> Result<Option<Layer>> {
        let range = &layer.keys;
        let reached = layer.sources.partition_point(|it| !range.ends_before(&it.sst().meta.first));
        // No row starts in a continuation.
        let source =
            layer.sources[..reached].iter().rfind(|it| it.sst().meta.continuation.is_none());
        let source = source.filter(|it| it.sst().meta.last >= range.from);
        let Some(source) = source.filter(|_| !range.ends_before(&range.from)) else {
            return Ok(None);
        };
        let index = source.index().await?;
        let last = range.until.as_ref().map_or(index.blocks() - 1, |until| index.find(until));
        let end = (last + usize::from(!range.ends_before(&index.separator(last)))).max(1);
        let start =
            end.saturating_sub(1 + self.wanted / KEYS_PER_BLOCK).max(index.find(&range.from));
        let blocks = source.blocks(&index, start..end).await?;

        let entries = blocks.iter().flat_map(|block| (0..block.count()).map(move |at| (block, at)));
        let within = entries.rev().filter(|(block, at)| range.contains(block.key(*at)));
        for (block, at) in within.take(self.wanted) {
            let key = RowKey::from_bytes(block.key(at));
            let key = key.map_err(|why| Error::corrupt(source.sst().key, why))?;
            self.keys.push((key, block.is_only_tombstone(at)));
        }
        self.keys.reverse();
        let until = match self.keys.first().filter(|_| self.keys.len() == self.wanted) {
            Some((lowest, _)) => lowest.as_bytes().to_vec(),
            None => index.separator(start),
        };
        if range.ends_before(&until) {
            return Err(Error::corrupt(source.sst().key, "its index is out of order"));
        }
        layer.keys.until = Some(until);
        Ok(Some(layer))
    }
}
