//! A write-through cache of the indexed registers of the rows that changed last.
//!
//! A change to an index needs the row's state before it. A busy row is in every recent tide, and
//! would be the most expensive one to look up. Rows leave this cache in the order of their last
//! change. So it also knows that the newest tides did not change a row that it lacks, and a lookup
//! can leave those tides out.

use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use tidemark_crdt::{Row, RowKey, TideNo};

/// The memory that a cached row takes beyond its key and its encoding.
const ROW_OVERHEAD: usize = 96;

/// Rows with only their tombstones and indexed registers.
pub struct RecentRows {
    budget: usize,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    /// Each encoded row, with the tide since which it has had that state. The oldest is first.
    rows: LinkedHashMap<RowKey, (TideNo, Box<[u8]>)>,
    memory: usize,
    /// The last tide that was begun.
    tide: Option<TideNo>,
    /// Every row that a later tide has changed is cached.
    complete_after: TideNo,
}

impl RecentRows {
    pub(crate) fn new(budget: usize) -> Self {
        Self { budget, inner: Mutex::default() }
    }

    /// Begins `tide`. The caller must then insert each cached row that the tide changes, and if
    /// `is_complete` every other row that it changes too.
    ///
    /// Returns the last earlier tide that may have changed a row which is not cached.
    pub(crate) fn begin(&self, tide: TideNo, is_complete: bool) -> TideNo {
        let inner = &mut *self.inner.lock();
        if inner.tide != Some(tide - 1) {
            *inner = Inner { complete_after: tide - 1, ..Inner::default() };
        }
        while inner.memory > self.budget
            && let Some((key, (since, row))) = inner.rows.pop_front()
        {
            inner.memory -= memory_of(&key, &row);
            inner.complete_after = inner.complete_after.max(since);
        }
        let complete_after = inner.complete_after;
        inner.tide = Some(tide);
        if !is_complete {
            inner.complete_after = tide;
        }
        complete_after
    }

    /// Makes every row a miss, until the next tide begins and frees them.
    pub(crate) fn invalidate(&self) {
        self.inner.lock().tide = None;
    }

    /// The row `key` at the end of `tide`, if that state is cached.
    pub fn get(&self, key: &RowKey, tide: TideNo) -> Option<Row> {
        let inner = self.inner.lock();
        let (since, row) = inner.rows.get(key)?;
        (*since..=inner.tide?).contains(&tide).then(|| Row::decode(row).ok())?
    }

    /// Caches `row` as the state of `key` at the end of `tide`, unless a later tide has begun.
    pub fn insert(&self, key: &RowKey, tide: TideNo, row: &Row) {
        let mut encoded = Vec::with_capacity(256);
        row.encode(&mut encoded);
        let encoded: Box<[u8]> = encoded[..].into();
        let inner = &mut *self.inner.lock();
        if inner.tide != Some(tide) {
            return;
        }
        inner.memory -= inner.rows.remove(key).map_or(0, |(_, old)| memory_of(key, &old));
        // No other row may be evicted during a tide, whose lookups rely on `complete_after`.
        if inner.memory > self.budget + self.budget / 4 {
            inner.complete_after = tide;
            return;
        }
        inner.memory += memory_of(key, &encoded);
        inner.rows.insert(key.clone(), (tide, encoded));
    }
}

fn memory_of(key: &RowKey, encoded: &[u8]) -> usize {
    ROW_OVERHEAD + key.as_bytes().len() + encoded.len()
}
