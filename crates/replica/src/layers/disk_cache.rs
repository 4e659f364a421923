//! Blocks on disk, in the form in which the bucket stores them.
//!
//! They are written in pages of a megabyte, and the oldest page goes first. Each block carries a
//! checksum that also vouches for its place, so the disk need not be trusted and is never synced.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bucket::{Bucket, Key, Task};

use super::caches::BlockId;
use crate::Config;

const LARGEST_PAGE: u64 = 1 << 20;
/// The map of what is where takes about one byte of memory for this many on disk, and may have
/// a twentieth of the memory.
const DISK_PER_MEMORY: u64 = 80;

pub(crate) struct DiskCache {
    disk: Bucket,
    page_size: usize,
    most_pages: usize,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    enabled: bool,
    places: BTreeMap<BlockId, (u64, Range<usize>)>,
    /// The pages on disk, oldest first, each with the task that writes it.
    pages: VecDeque<(u64, Task<()>)>,
    open_page: u64,
    open: Vec<u8>,
}

impl DiskCache {
    pub fn new(disk: Bucket, config: &Config) -> Self {
        let capacity = config.disk.min(config.memory / 20 * DISK_PER_MEMORY);
        let page_size = LARGEST_PAGE.min(capacity / 16).max(1);
        let most_pages = ((capacity / page_size) as usize).saturating_sub(2);
        Self { disk, page_size: page_size as usize, most_pages, inner: Mutex::default() }
    }

    /// The disk holds either this cache or a copy of the database.
    pub fn set_enabled(&self, enabled: bool) {
        self.inner.lock().enabled = enabled && self.most_pages > 0;
    }

    pub(super) async fn get(&self, id: BlockId) -> Option<Bytes> {
        let (page, range) = {
            let inner = self.inner.lock();
            let (page, range) = inner.places.get(&id)?.clone();
            if page == inner.open_page {
                return Some(Bytes::copy_from_slice(&inner.open[range]));
            }
            (page, range)
        };
        self.disk.get_range(Key::Scratch(page), range.start as u64..range.end as u64).await.ok()
    }

    pub(super) fn insert(&self, id: BlockId, stored: &[u8]) {
        let inner = &mut *self.inner.lock();
        if !inner.enabled || stored.len() > self.page_size {
            return;
        }
        if inner.open.len() + stored.len() > self.page_size {
            self.turn_page(inner);
        }
        let start = inner.open.len();
        inner.open.extend_from_slice(stored);
        inner.places.insert(id, (inner.open_page, start..inner.open.len()));
    }

    fn turn_page(&self, inner: &mut Inner) {
        let (page, bytes) = (inner.open_page, Bytes::from(std::mem::take(&mut inner.open)));
        inner.open_page += 1;
        let full = inner.pages.len() >= self.most_pages;
        let evicted = inner.pages.pop_front_if(|_| full).map(|(oldest, _)| oldest);
        if let Some(evicted) = evicted {
            inner.places.retain(|_, (page, _)| *page != evicted);
        }
        let disk = self.disk.clone();
        // If the disk is full or broken, reads of this page will miss.
        let write = async move {
            disk.delete(evicted.map(Key::Scratch).as_slice()).await.ok();
            disk.put(Key::Scratch(page), bytes).await.ok();
        };
        inner.pages.push_back((page, self.disk.env().spawn(write)));
    }
}
