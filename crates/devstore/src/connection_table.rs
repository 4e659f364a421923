//! LRU eviction of connections, near the limit on open files.
//!
//! Each client keeps as many connections as it once needed, and after short bursts hundreds of
//! clients can together hold more than a process may have open. So near that limit, each new
//! connection closes the one whose last request is oldest. Some descriptors are never given to
//! connections, because without them the store could not open its own files.

use std::sync::Arc;

use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// All open connections.
pub struct ConnectionTable {
    /// One permit for each descriptor that a connection may take.
    descriptors: Arc<Semaphore>,
    /// Eviction starts at this count. It is below the number of permits, since an evicted
    /// connection answers its request before it closes.
    max_connections: usize,
    connections: Mutex<Lru>,
}

#[derive(Default)]
struct Lru {
    /// The connections that have not been evicted, the least recently used first.
    by_use: LinkedHashMap<u64, Arc<Notify>>,
    last_id: u64,
}

/// One open connection.
pub struct TrackedConnection {
    table: Arc<ConnectionTable>,
    id: u64,
    eviction: Arc<Notify>,
    _descriptor: OwnedSemaphorePermit,
}

impl ConnectionTable {
    /// A table that is sized for this process's limit on open files.
    pub fn new() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::with_limit(limit.min(u32::MAX.into()) as usize)
    }

    fn with_limit(open_files: usize) -> Self {
        Self {
            descriptors: Arc::new(Semaphore::new(open_files / 16 * 14)),
            max_connections: open_files / 16 * 13,
            connections: Mutex::default(),
        }
    }

    /// Waits until a descriptor is free, and adds a connection. Evicts another if the table is
    /// full.
    pub async fn register(self: &Arc<Self>) -> TrackedConnection {
        let descriptor = self.descriptors.clone().acquire_owned().await;
        let _descriptor = descriptor.expect("the semaphore is never closed");
        let Lru { by_use, last_id } = &mut *self.connections.lock();
        if by_use.len() >= self.max_connections
            && let Some((_, oldest)) = by_use.pop_front()
        {
            oldest.notify_one();
        }
        *last_id += 1;
        let eviction = Arc::new(Notify::new());
        by_use.insert(*last_id, eviction.clone());
        TrackedConnection { table: self.clone(), id: *last_id, eviction, _descriptor }
    }
}

impl TrackedConnection {
    /// Marks the connection as the most recently used.
    pub fn touch(&self) {
        self.table.connections.lock().by_use.to_back(&self.id);
    }

    /// Completes when the connection should close, once any request on it is answered.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for TrackedConnection {
    fn drop(&mut self) {
        self.table.connections.lock().by_use.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_least_recently_used_makes_room_and_some_descriptors_stay_free() {
        let table = Arc::new(ConnectionTable::with_limit(32));
        let register = || table.register().now_or_never();
        let mut connections = Vec::from_iter((0..26).map_while(|_| register()));
        connections[0].touch();
        connections.extend(std::iter::from_fn(register));
        assert_eq!(connections.len(), 28);
        let evicted = (0..28).filter(|&at| connections[at].evicted().now_or_never().is_some());
        assert_eq!(Vec::from_iter(evicted), [1, 2]);

        connections.remove(1);
        assert!(register().is_some());
    }
}
