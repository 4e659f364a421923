//! One table, wherever its bytes are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_bucket::format::File;
use tidemark_bucket::table::{
    Block, Delta, Filter, Index, KeyHash, Resident, Source, StoredPart, Table, Value,
};
use tidemark_bucket::{Error, Key, Result};
use tidemark_crdt::{ElementRange, Row, RowKey};
use tokio::sync::OnceCell;

use super::caches::Caches;
use crate::context::ReadContext;
use crate::memory::charge_or_stop;

/// A read of more blocks than this is sweeping through, and would only flush the caches.
const LONGEST_CACHED: usize = 16;
/// Readers reserve memory for blocks of the usual size. They are charged for bytes beyond this.
const USUAL_BLOCK_MEMORY: usize = 64 << 10;

/// Which of a table's aids to keep in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Parts {
    pub index: bool,
    pub filter: bool,
}

pub(crate) struct Handle {
    table: Table,
    on_disk: bool,
    caches: Arc<Caches>,
    held: Mutex<Held>,
    /// So that many readers who need the index fetch it once.
    loading: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Held {
    resident: Option<Arc<Resident>>,
    index: Option<Arc<Index>>,
    filter: Option<Arc<Filter>>,
    /// The blocks that lookups are fetching, by number.
    fetching: BTreeMap<usize, Weak<OnceCell<Arc<Block>>>>,
}

/// A table's filter, which can be asked without locking its [`Handle`].
///
/// A cold read asks the filters of hundreds of tides, and few of them are in the processor's cache.
/// With no lock or reference count in that loop, the processor waits for many of them at once.
#[derive(Clone)]
pub(super) struct SharedFilter {
    object: Key,
    filter: Option<Arc<Filter>>,
}

impl SharedFilter {
    /// False only if the table does not have `key`.
    pub fn may_contain(&self, key: &RowKey, hash: KeyHash) -> bool {
        passes(self.filter.as_deref(), self.object, key, hash)
    }
}

fn passes(filter: Option<&Filter>, object: Key, key: &RowKey, hash: KeyHash) -> bool {
    filter.is_none_or(|filter| filter.may_contain(hash)) || !Filter::covers(object, key.as_bytes())
}

impl Handle {
    pub fn of_file(file: &File, on_disk: bool, caches: &Arc<Caches>) -> Arc<Self> {
        Self::new(file.table(), on_disk, caches, Held::default())
    }

    pub fn of_tide(rows: Arc<Resident>, caches: &Arc<Caches>) -> Arc<Self> {
        let (index, filter) = (Some(rows.resident_index().clone()), rows.filter().unwrap_or(None));
        let (table, filter) = (rows.table().clone(), filter.map(Arc::new));
        Self::new(
            table,
            false,
            caches,
            Held { resident: Some(rows), index, filter, ..Held::default() },
        )
    }

    fn new(table: Table, on_disk: bool, caches: &Arc<Caches>, held: Held) -> Arc<Self> {
        let (caches, held) = (caches.clone(), Mutex::new(held));
        Arc::new(Self { table, on_disk, caches, held, loading: Default::default() })
    }

    pub fn is_on_disk(&self) -> bool {
        self.on_disk
    }

    /// The memory that holding the whole object takes, with its aids; 0 if it is not held.
    pub fn resident_size(&self) -> usize {
        let overhead = 1000 + self.table.meta.filter_size as usize;
        self.held.lock().resident.as_ref().map_or(0, |rows| rows.object().len() + overhead)
    }

    /// Lets go of the whole object, and returns its [`Self::resident_size`].
    pub fn release(&self) -> usize {
        let size = self.resident_size();
        self.held.lock().resident = None;
        size
    }

    /// The memory that the index takes, or would.
    pub fn index_memory(&self) -> usize {
        let guess = 3 * self.table.meta.index_size as usize;
        self.held.lock().index.as_ref().map_or(guess, |index| index.memory())
    }

    /// Drops the aids that are not `wanted`, and says which that are must still be loaded.
    pub fn keep_only(&self, wanted: Parts) -> Parts {
        let mut held = self.held.lock();
        held.index.take_if(|_| !wanted.index);
        held.filter.take_if(|_| !wanted.filter);
        Parts {
            index: wanted.index && held.index.is_none(),
            filter: wanted.filter && held.filter.is_none(),
        }
    }

    /// Fetches the index, and with it the filter if that is wanted too.
    pub async fn load(&self, with_filter: bool) -> Result<Arc<Index>> {
        let _only_one = self.loading.lock().await;
        let loaded =
            |held: &Held| held.index.clone().filter(|_| !with_filter || held.filter.is_some());
        if let Some(index) = loaded(&self.held.lock()) {
            return Ok(index);
        }
        let (index, filter) = (self.table.index_range(), self.table.filter_range());
        let decode = |bytes: Bytes| {
            let (index, filter) = bytes.split_at((index.end - index.start) as usize);
            let filter = (!filter.is_empty()).then(|| self.table.decode_filter(filter));
            Ok((Arc::new(self.table.decode_index(index)?), filter.transpose()?))
        };
        let range = index.start..if with_filter { filter.end } else { index.end };
        let (index, filter) = self.caches.fetch(&self.table, self.on_disk, range, decode).await?;
        let mut held = self.held.lock();
        held.index = Some(index.clone());
        held.filter = filter.map(Arc::new).or(held.filter.take());
        Ok(index)
    }

    /// Fetches the filter alone.
    pub async fn load_filter(&self) -> Result<()> {
        let (range, decode) =
            (self.table.filter_range(), |bytes: Bytes| self.table.decode_filter(&bytes));
        let filter = self.caches.fetch(&self.table, self.on_disk, range, decode).await?;
        self.held.lock().filter = Some(Arc::new(filter));
        Ok(())
    }

    /// False only if the table does not have `key`.
    pub fn may_contain(&self, key: &RowKey, hash: KeyHash) -> bool {
        passes(self.held.lock().filter.as_deref(), self.table.key, key, hash)
            && self.table.meta.spans(key.as_bytes())
    }

    /// Its filter, if the whole object is in memory. Otherwise one that passes every key.
    pub(super) fn resident_filter(&self) -> SharedFilter {
        let held = self.held.lock();
        let filter = held.filter.clone().filter(|_| held.resident.is_some());
        SharedFilter { object: self.table.key, filter }
    }

    /// What the table has for `key` within `range`, if the whole object is in memory.
    pub fn resident_row(&self, key: &RowKey, range: &ElementRange) -> Option<Result<Option<Row>>> {
        let rows = self.held.lock().resident.clone()?;
        let block = self.resident_block(&rows, rows.resident_index().find(key.as_bytes()));
        Some(block.and_then(|block| {
            block.get(key.as_bytes()).map(|value| rows.row(&value, range)).transpose()
        }))
    }

    /// Whether the whole object is in memory, and has the row `key` in parts.
    pub fn has_resident_split(&self, key: &RowKey) -> bool {
        let key = key.as_bytes();
        self.table.meta.parts_size > 0
            && (self.resident_blocks(key, key).into_iter().flatten())
                .any(|block| block.get(key).is_some_and(|value| Value::is_split(&value)))
    }

    /// The blocks that may have a key from `first` to `last`, if the whole object is in memory.
    pub fn resident_blocks(&self, first: &[u8], last: &[u8]) -> Option<Vec<Arc<Block>>> {
        let rows = self.held.lock().resident.clone()?;
        let index = rows.resident_index();
        rows.decode(index.find(first)..index.find(last) + 1).ok()
    }

    fn resident_block(&self, rows: &Resident, number: usize) -> Result<Arc<Block>> {
        let id = (self.table.key, number);
        if let Some(block) = self.caches.block(id) {
            return Ok(block);
        }
        let block = rows.decode(number..number + 1)?.remove(0);
        self.caches.offer(id, &block, None);
        Ok(block)
    }

    /// What the table has for the `wanted` keys, each under the number that it came with. `tables`
    /// are this table and those that follow it in its layer.
    pub async fn deltas<'a>(
        &self,
        wanted: Vec<(usize, &'a RowKey)>,
        tables: &[Arc<dyn Source>],
    ) -> Result<Vec<(usize, Delta)>> {
        let index = &self.index().await?;
        let mut by_block: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        for (at, key) in wanted {
            by_block.entry(index.find(key.as_bytes())).or_default().push((at, key));
        }
        // Each block is dropped as soon as its rows are decoded.
        let fetch = |(block, wanted): (usize, Vec<(usize, &'a RowKey)>)| async move {
            let block = self.shared_block(index, block).await?;
            let mut rows = Vec::new();
            for (at, key) in wanted {
                if let Some(value) = block.get(key.as_bytes()) {
                    rows.push((at, Delta::decode(key.as_bytes(), &value, tables)?));
                }
            }
            drop(block);
            charge_or_stop(rows.iter().map(|(_, delta)| delta.memory()).sum()).await;
            Ok::<_, Error>(rows)
        };
        let fetches: Vec<_> = by_block.into_iter().map(fetch).collect();
        Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
    }

    /// One block. Readers who want it at the same time share one fetch. If that fails, or its
    /// reader gives up, the next of them fetches.
    async fn shared_block(&self, index: &Index, number: usize) -> Result<Arc<Block>> {
        let fetch = || async { Ok(self.blocks(index, number..number + 1).await?.remove(0)) };
        if self.on_disk || self.resident_size() > 0 {
            return fetch().await;
        }
        let cell = {
            let fetching = &mut self.held.lock().fetching;
            fetching.get(&number).and_then(Weak::upgrade).unwrap_or_else(|| {
                let cell = Arc::new(OnceCell::new());
                fetching.insert(number, Arc::downgrade(&cell));
                cell
            })
        };
        if Arc::strong_count(&cell) > 1 {
            ReadContext::note_fetch();
        }
        let block = cell.get_or_try_init(fetch).await.cloned();
        self.held.lock().fetching.remove(&number);
        block
    }

    async fn load_blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let resident = self.held.lock().resident.clone();
        if let Some(rows) = resident {
            return blocks.map(|number| self.resident_block(&rows, number)).collect();
        }
        let mut found = self.cached_blocks(index, blocks.clone()).await;
        let rest = blocks.start + found.len()..blocks.end;
        if rest.is_empty() {
            return Ok(found);
        }
        let range = self.table.blocks_range(index, rest.clone());
        let decode =
            |bytes: Bytes| Ok((self.table.decode_blocks(index, rest.clone(), &bytes)?, bytes));
        let (fetched, bytes) =
            self.caches.fetch(&self.table, self.on_disk, range.clone(), decode).await?;
        for (number, block) in rest.zip(&fetched).filter(|_| blocks.len() <= LONGEST_CACHED) {
            let at = self.table.blocks_range(index, number..number + 1);
            let stored = &bytes[(at.start - range.start) as usize..(at.end - range.start) as usize];
            self.caches.offer((self.table.key, number), block, (!self.on_disk).then_some(stored));
        }
        found.extend(fetched);
        Ok(found)
    }

    /// The first of `blocks` that the caches have, up to one that they do not.
    async fn cached_blocks(&self, index: &Index, blocks: Range<usize>) -> Vec<Arc<Block>> {
        let mut found = Vec::new();
        for number in blocks {
            let id = (self.table.key, number);
            if let Some(block) = self.caches.block(id) {
                found.push(block);
                continue;
            }
            // Damage on the disk is only a miss.
            let Some(stored) = self.caches.stored_block(id).await else { break };
            let Ok(decoded) = self.table.decode_blocks(index, number..number + 1, &stored) else {
                break;
            };
            self.caches.offer(id, &decoded[0], None);
            found.extend(decoded);
        }
        found
    }
}

#[async_trait]
impl Source for Handle {
    fn table(&self) -> &Table {
        &self.table
    }

    async fn index(&self) -> Result<Arc<Index>> {
        let index = self.held.lock().index.clone();
        match index {
            Some(index) => Ok(index),
            None => self.load(false).await,
        }
    }

    /// Large blocks are charged by their stored size before they are fetched, and for the rest
    /// once they are decompressed.
    async fn blocks(&self, index: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let (usual, range) =
            (blocks.len() * USUAL_BLOCK_MEMORY, self.table.blocks_range(index, blocks.clone()));
        let stored = (range.end - range.start) as usize;
        charge_or_stop(stored.saturating_sub(usual)).await;
        let blocks = self.load_blocks(index, blocks).await?;
        let decompressed: usize = blocks.iter().map(|block| block.memory()).sum();
        charge_or_stop(decompressed.saturating_sub(stored.max(usual))).await;
        Ok(blocks)
    }

    /// Parts are not cached: one large row would displace the blocks of all others.
    async fn parts(&self, range: Range<u64>, readahead: u64) -> Result<Vec<StoredPart>> {
        let resident = self.held.lock().resident.clone();
        if let Some(rows) = resident {
            return rows.parts(range, readahead).await;
        }
        let check = |bytes: Bytes| self.table.check_parts(range.clone(), &bytes);
        self.caches
            .fetch(&self.table, self.on_disk, range.start..range.end + readahead, check)
            .await
    }
}
