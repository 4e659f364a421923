//! The bytes of middling objects that were written lately.
//!
//! Every replica fetches each tide within moments of its writing. From here they all share one
//! buffer. Entries are found by the hash of their content, so none can ever be out of date.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;

use super::format::Meta;

/// Anything smaller costs next to nothing to read from the page cache.
const SMALLEST: u64 = 16 * 1024;
const CAPACITY: usize = 32 << 20;

#[derive(Default)]
pub struct Fresh(RwLock<Buffers>);

#[derive(Default)]
struct Buffers {
    by_hash: HashMap<u128, Bytes>,
    oldest_first: VecDeque<u128>,
    size: usize,
}

impl Fresh {
    pub fn get(&self, meta: &Meta) -> Option<Bytes> {
        if !is_middling(meta) {
            return None;
        }
        self.0.read().by_hash.get(&meta.hash).cloned()
    }

    pub fn insert(&self, meta: &Meta, bytes: &Bytes) {
        if !is_middling(meta) {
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

fn is_middling(meta: &Meta) -> bool {
    (SMALLEST..=super::PIECE).contains(&meta.size)
}
