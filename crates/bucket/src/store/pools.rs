//! Which connections a request goes over.
//!
//! Across an ocean, connections are not alike. A new one costs a round trip to open, and one that
//! has carried only small answers costs several more for a large one, while TCP widens its window.
//! A pool hands out whichever is free. So the two kinds of request that every write waits for, and
//! that come in an even stream, each have a pool that no burst of cold reads can drain or dilute.

use std::sync::Arc;

use object_store::ObjectStore;

use crate::Key;

/// Clients of one store, each with its own connections.
pub(super) struct Pools {
    pub tides: Arc<dyn ObjectStore>,
    pub segments: Arc<dyn ObjectStore>,
    pub rest: Arc<dyn ObjectStore>,
}

impl Pools {
    /// For a store whose connections are not ours to arrange.
    pub fn shared(store: Arc<dyn ObjectStore>) -> Self {
        Self { tides: store.clone(), segments: store.clone(), rest: store }
    }

    /// The client for a whole object.
    pub fn of(&self, key: Key) -> &dyn ObjectStore {
        match key {
            Key::Tide(..) => &*self.tides,
            Key::Segment(_) => &*self.segments,
            _ => &*self.rest,
        }
    }
}
