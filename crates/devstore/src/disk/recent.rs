//! A FIFO cache of recently written objects of medium size.
//!
//! Every replica fetches each tide just after it is written. With this cache, all those reads share
//! one buffer. Entries are found by the hash of their content, so none can ever be out of date.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;

use super::format::Meta;

/// A smaller object is cheap to read from the page cache.
const MIN_SIZE: u64 = 16 * 1024;
const CAPACITY: usize = 32 << 20;

#[derive(Default)]
pub struct RecentObjectCache(RwLock<Buffers>);

#[derive(Default)]
struct Buffers {
    by_hash: HashMap<u128, Bytes>,
    oldest_first: VecDeque<u128>,
    size: usize,
}

impl RecentObjectCache {
    pub fn get(&self, meta: &Meta) -> Option<Bytes> {
        if !is_cacheable(meta) {
            return None;
        }
        self.0.read().by_hash.get(&meta.hash).cloned()
    }

    pub fn insert(&self, meta: &Meta, bytes: &Bytes) {
        if !is_cacheable(meta) {
            return;
        }
        let mut buffers = self.0.write();
        if buffers.by_hash.insert(meta.hash, bytes.clone()).is_none() {
            buffers.oldest_first.push_back(meta.hash);
            buffers.size += bytes.len();
        }
        while buffers.size > CAPACITY
            && let Some(oldest) = buffers.oldest_first.pop_front()
        {
            buffers.size -= buffers.by_hash.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
    }
}

fn is_cacheable(meta: &Meta) -> bool {
    (MIN_SIZE..=super::CHUNK_SIZE).contains(&meta.size)
}
