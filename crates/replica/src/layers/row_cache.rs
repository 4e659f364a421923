//! Joined rows, kept current from the tides.
//!
//! A row is cached with its metadata, which the next tide may need, and also when it does not
//! exist. It does not depend on any file, so it stays valid across compactions.

use std::sync::Arc;

use hashlink::LinkedHashMap;
use tidemark_crdt::{Row, RowKey, TideNo};

/// The map's own memory for each row.
const ENTRY_OVERHEAD: usize = 128;

pub(crate) struct RowCache {
    /// Least recently read first.
    rows: LinkedHashMap<RowKey, Entry>,
    size: usize,
    budget: usize,
}

struct Entry {
    row: Arc<Row>,
    size: usize,
    /// The most that it can have grown since it was last weighed.
    growth: usize,
}

impl RowCache {
    pub fn new(budget: usize) -> Self {
        Self { rows: LinkedHashMap::new(), size: 0, budget }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.budget);
    }

    pub fn get(&mut self, key: &RowKey) -> Option<Arc<Row>> {
        self.rows.to_back(key).map(|entry| entry.row.clone())
    }

    /// `row` must be the state at the end of the last tide applied.
    pub fn insert(&mut self, key: RowKey, row: Arc<Row>) {
        let size = weigh(key.as_bytes(), &row);
        if size > self.budget {
            return;
        }
        self.size += size;
        self.size -=
            self.rows.insert(key, Entry { row, size, growth: 0 }).map_or(0, |old| old.size);
        self.evict();
    }

    /// Joins a tide's encoded `delta` onto the row `key`, if that is cached. `tidemark` may be that
    /// of any tide up to this one.
    pub fn update(&mut self, key: &[u8], delta: &[u8], tidemark: TideNo) {
        let Some(entry) = self.rows.get_mut(key) else { return };
        let Ok(decoded) = Row::decode(delta) else {
            self.size -= self.rows.remove(key).map_or(0, |entry| entry.size);
            return;
        };
        let row = Arc::make_mut(&mut entry.row);
        row.join(decoded, 0);
        // Trimming and weighing visit the whole row, so a huge one gets them only now and then.
        entry.growth += 8 * delta.len();
        if entry.growth > entry.size / 2 {
            row.trim(tidemark, true);
            let size = weigh(key, row);
            self.size = self.size + size - std::mem::replace(&mut entry.size, size);
            entry.growth = 0;
            self.evict();
        }
    }

    fn evict(&mut self) {
        while self.size > self.budget
            && let Some((_, coldest)) = self.rows.pop_front()
        {
            self.size -= coldest.size;
        }
    }
}

fn weigh(key: &[u8], row: &Row) -> usize {
    ENTRY_OVERHEAD + key.len() + row.memory()
}
