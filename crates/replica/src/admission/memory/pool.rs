//! A memory pool with a FIFO queue: one part of the budget for answers.
//!
//! A read that cannot grow must start again, and its work so far is lost. So released memory goes
//! first to the reads that hold some already, then to those that wait, in order of arrival, and
//! then to new ones.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

#[derive(Debug)]
pub(super) struct Pool {
    capacity: usize,
    /// No share counts as more. For a common pool it is `nearly_full`, since that is never empty.
    max_share: usize,
    /// Seven eighths of the capacity. The queue stops while more is in use, which leaves the rest
    /// for shares to grow into.
    nearly_full: usize,
    used: Mutex<usize>,
    /// A semaphore with one permit, which the head of the queue holds.
    queue: Semaphore,
    released: Notify,
}

/// Some bytes of a [`Pool`]. Dropping the share releases them.
#[derive(Debug)]
pub(super) struct Share {
    pool: Arc<Pool>,
    size: usize,
}

impl Pool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Self::with(capacity, capacity - capacity / 8)
    }

    /// A pool that one share may fill.
    pub fn quota(capacity: usize) -> Arc<Self> {
        Self::with(capacity, capacity)
    }

    fn with(capacity: usize, max_share: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            max_share,
            nearly_full: capacity - capacity / 8,
            used: Mutex::new(0),
            queue: Semaphore::new(1),
            released: Notify::new(),
        })
    }

    pub fn used(&self) -> usize {
        *self.used.lock()
    }

    /// Three quarters of the capacity.
    pub fn crowded_above(&self) -> usize {
        self.capacity / 4 * 3
    }

    /// Whether more than three quarters are in use, or anyone waits.
    pub fn is_crowded(&self) -> bool {
        self.used() > self.crowded_above() || self.queue.available_permits() == 0
    }

    /// Takes `bytes`, if there is room and nobody waits.
    pub fn try_take(self: &Arc<Self>, bytes: usize) -> Option<Share> {
        let mut share = Share { pool: self.clone(), size: 0 };
        (self.queue.available_permits() > 0 && share.resize(bytes)).then_some(share)
    }

    /// Waits in the queue until it can take `bytes`.
    pub async fn take(self: &Arc<Self>, bytes: usize) -> Share {
        let _first = self.queue.acquire().await;
        let mut share = Share { pool: self.clone(), size: 0 };
        while self.used() > self.nearly_full || !share.resize(bytes) {
            self.released.notified().await;
        }
        share
    }
}

impl Share {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Makes the share cover `bytes`, ahead of the queue. Returns false if there is no room.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let size = bytes.min(self.pool.max_share);
        {
            let mut used = self.pool.used.lock();
            let others = *used - self.size;
            if size > self.pool.capacity - others {
                return false;
            }
            *used = others + size;
        }
        if size < std::mem::replace(&mut self.size, size) {
            self.pool.released.notify_one();
        }
        true
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}
