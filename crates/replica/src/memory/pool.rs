//! One part of the budget for answers, and the queue for it.
//!
//! A read that cannot grow must start again, and its work so far is lost. So memory that is given
//! back goes first to the reads that hold some already, then to those that wait, in order of
//! arrival, and then to new ones.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

#[derive(Debug)]
pub(super) struct Pool {
    capacity: usize,
    /// Seven eighths of the capacity. No share counts as more, since a busy pool is never empty.
    /// The queue stops while more is in use, which leaves the rest for shares to grow into.
    nearly_full: usize,
    used: Mutex<usize>,
    /// Its one permit is held by the first in the queue.
    queue: Semaphore,
    given_back: Notify,
}

/// Some bytes of a [`Pool`]. They are given back when it is dropped.
#[derive(Debug)]
pub(super) struct Share {
    pool: Arc<Pool>,
    size: usize,
}

impl Pool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            nearly_full: capacity - capacity / 8,
            used: Mutex::new(0),
            queue: Semaphore::new(1),
            given_back: Notify::new(),
        })
    }

    pub fn used(&self) -> usize {
        *self.used.lock()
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
            self.given_back.notified().await;
        }
        share
    }
}

impl Share {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn is_of(&self, pool: &Arc<Pool>) -> bool {
        Arc::ptr_eq(&self.pool, pool)
    }

    /// Makes it cover `bytes`, ahead of the queue. Returns false if there is no room.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let size = bytes.min(self.pool.nearly_full);
        {
            let mut used = self.pool.used.lock();
            let others = *used - self.size;
            if size > self.pool.capacity - others {
                return false;
            }
            *used = others + size;
        }
        if size < std::mem::replace(&mut self.size, size) {
            self.pool.given_back.notify_one();
        }
        true
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
    }
}
