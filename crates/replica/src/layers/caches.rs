//! Blocks in memory and on disk, and the way to the bytes that neither has.
//!
//! Files never change, so no block ever goes stale. Most cold reads are of a row picked from
//! hundreds of millions, whose block will not be wanted again, so a block is cached only the second
//! time that it is asked for.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use tidemark_bucket::table::{Block, Table};
use tidemark_bucket::{Bucket, Error, Key, Result};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use super::disk_cache::DiskCache;
use super::limiter::FetchLimiter;
use crate::Config;
use crate::config::Budget;
use crate::context::ReadContext;

/// How many blocks are remembered as having been asked for once.
const ASKED_ONCE: usize = 8192;
/// The most reads of the copy on disk at once. Each takes a thread, which has a heap of its own.
const MAX_DISK_READS: usize = 16;

/// An object, and the number of a block in it.
pub(super) type BlockId = (Key, usize);

pub(crate) struct Caches {
    bucket: Bucket,
    pub disk: Bucket,
    disk_reads: Semaphore,
    pub disk_cache: DiskCache,
    memory: Mutex<MemoryCache>,
    pub limiter: FetchLimiter,
    /// Set when the copy of the database on disk has failed a reader.
    pub copy_is_damaged: AtomicBool,
}

struct MemoryCache {
    /// Least recently used first.
    blocks: LinkedHashMap<BlockId, Arc<Block>>,
    size: usize,
    budget: usize,
    asked_once: Vec<u64>,
}

impl Caches {
    pub fn new(bucket: Bucket, disk: Bucket, config: &Config, budget: Budget) -> Self {
        let (blocks, asked_once) = (LinkedHashMap::new(), vec![0; ASKED_ONCE]);
        Self {
            limiter: FetchLimiter::new(bucket.clone()),
            bucket,
            disk_cache: DiskCache::new(disk.clone(), config),
            disk,
            disk_reads: Semaphore::new(MAX_DISK_READS),
            memory: Mutex::new(MemoryCache { blocks, size: 0, budget: budget.blocks, asked_once }),
            copy_is_damaged: AtomicBool::new(false),
        }
    }

    pub(super) fn block(&self, id: BlockId) -> Option<Arc<Block>> {
        self.memory.lock().blocks.to_back(&id).cloned()
    }

    pub(super) async fn stored_block(&self, id: BlockId) -> Option<Bytes> {
        self.disk_cache.get(id).await
    }

    /// Caches a block that was just read, if it has been asked for before. `stored` is its stored
    /// form, if that came from the bucket.
    pub(super) fn offer(&self, id: BlockId, block: &Arc<Block>, stored: Option<&[u8]>) {
        let hash = Xxh3DefaultBuilder.hash_one(id);
        let mut memory = self.memory.lock();
        if std::mem::replace(&mut memory.asked_once[hash as usize % ASKED_ONCE], hash) != hash {
            return;
        }
        memory.size += block.memory();
        memory.size -= memory.blocks.insert(id, block.clone()).map_or(0, |old| old.memory());
        while memory.size > memory.budget
            && let Some((_, coldest)) = memory.blocks.pop_front()
        {
            memory.size -= coldest.memory();
        }
        drop(memory);
        if let Some(stored) = stored {
            self.disk_cache.insert(id, stored);
        }
    }

    /// Frees the blocks of all but `objects`. Most cached blocks are of tides and young runs, which
    /// live for seconds, and would otherwise lie there until the cache was full of them.
    pub fn keep_blocks_of(&self, objects: &BTreeSet<Key>) {
        let MemoryCache { blocks, size, .. } = &mut *self.memory.lock();
        blocks.retain(|(object, _), block| {
            let keep = objects.contains(object);
            *size -= if keep { 0 } else { block.memory() };
            keep
        });
    }

    /// Fetches part of `table` from the copy on disk or from the bucket.
    pub(super) async fn fetch<T>(
        &self,
        table: &Table,
        on_disk: bool,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        if on_disk {
            let _permit = self.disk_reads.acquire().await;
            // The bucket still has the rows, so to a reader this is no worse than a swept file.
            let read = async { decode(self.disk.get_range(table.key, range).await?) };
            return read.await.map_err(|error| {
                tracing::warn!(%error, "the copy on disk is damaged");
                self.copy_is_damaged.store(true, Ordering::Relaxed);
                Error::Gone(table.key)
            });
        }
        ReadContext::note_fetch();
        self.limiter.run(table.fetch(&self.bucket, range, decode)).await
    }
}
