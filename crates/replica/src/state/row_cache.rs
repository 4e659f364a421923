//! An LRU cache of joined rows, which each tide updates rather than invalidates.
//!
//! A row is cached with its metadata, which the next tide may need, and also when it does not
//! exist. It does not depend on any file, so it stays valid across compactions.
//!
//! The rows that everyone writes change in every tide, far more often than any one replica reads
//! them. So a delta is only queued when it arrives, and the row is joined with a batch of them when
//! it is next read. A row that is read as JSON keeps that until it changes.

use std::sync::Arc;

use hashlink::LinkedHashMap;
use tidemark_bucket::sst::Value;
use tidemark_crdt::{Row, RowKey, TideNo, Undecodable};

/// The map's own memory for each row.
const ENTRY_OVERHEAD: usize = 168;
/// The most bytes of pending deltas for one row. Joining them takes some tens of microseconds.
const MAX_PENDING_BYTES: usize = 2048;
/// Only a row with at most this much memory is encoded as JSON while the lock is held.
const MAX_ENCODED_MEMORY: usize = 16 << 10;
/// One row may take this fraction of the cache, so that it cannot displace all others.
const MAX_ROW_DIVISOR: usize = 2;

pub(crate) struct RowCache {
    /// Least recently read first.
    rows: LinkedHashMap<RowKey, CachedRow>,
    size: usize,
    budget: usize,
    /// The tidemark of some tide up to the last one applied.
    tidemark: TideNo,
    /// Set while a tide is being joined with copies of the rows.
    inserts_paused: bool,
}

#[derive(Clone)]
pub(crate) struct CachedRow {
    row: Arc<Row>,
    /// What a read returns for `row`, or else empty.
    json: Box<[u8]>,
    /// Encoded deltas still to be joined, end to end and oldest first.
    pending: Vec<u8>,
    /// The row's memory when it was last measured.
    memory: usize,
    /// An upper bound on the row's growth since it was measured.
    growth: usize,
}

impl RowCache {
    pub fn new(budget: usize) -> Self {
        Self { rows: LinkedHashMap::new(), size: 0, budget, tidemark: 0, inserts_paused: false }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.budget);
    }

    /// Whether the row is cached. This does not count as a use of it.
    pub fn contains(&self, key: &RowKey) -> bool {
        self.rows.contains_key(key.as_bytes())
    }

    /// Whether the row is cached, and had a rank when it was last used.
    pub fn has_ranks(&self, key: &RowKey) -> bool {
        self.rows.get(key.as_bytes()).is_some_and(|entry| entry.row.has_ranks())
    }

    pub fn get(&mut self, key: &RowKey) -> Option<Arc<Row>> {
        let entry = self.rows.to_back(key)?;
        if entry.pending.is_empty() {
            return Some(entry.row.clone());
        }
        self.apply_pending(key.as_bytes())
    }

    /// Appends to `out` the JSON of the row `key` with the layer of `own` writes on top, unless that
    /// is large or not cached.
    pub fn write_json(&mut self, key: &RowKey, own: Option<Row>, out: &mut Vec<u8>) -> Option<()> {
        let mut entry = self.rows.to_back(key)?;
        if !entry.pending.is_empty() {
            self.apply_pending(key.as_bytes());
            entry = self.rows.get_mut(key)?;
        }
        let fields = entry.memory.saturating_sub(entry.row.tombstone_memory());
        if fields + own.as_ref().map_or(0, Row::memory) > MAX_ENCODED_MEMORY {
            return None;
        }
        match own {
            Some(own) => serde_json::to_writer(out, &entry.row.value_with(own, key)).ok()?,
            None if entry.json.is_empty() => {
                let start = out.len();
                serde_json::to_writer(&mut *out, &entry.row.value(key)).ok()?;
                entry.json = out[start..].into();
                self.size += entry.json.len();
                self.evict();
            }
            None => out.extend_from_slice(&entry.json),
        }
        Some(())
    }

    /// `row` must be the state at the end of the last tide applied.
    pub fn insert(&mut self, key: RowKey, row: Arc<Row>) {
        // A receipt is rarely read twice.
        if self.inserts_paused || RowKey::is_receipt(key.as_bytes()) {
            return;
        }
        let memory = measure(key.as_bytes(), &row);
        if memory > self.budget / MAX_ROW_DIVISOR {
            return;
        }
        let entry = CachedRow { row, json: Box::default(), pending: Vec::new(), memory, growth: 0 };
        self.size += entry.size();
        self.size -= self.rows.insert(key, entry).map_or(0, |old| old.size());
        self.evict();
    }

    /// Puts a tide's encoded `delta` on top of the row `key`, if that row is cached. Only then is
    /// `delta` called. `tidemark` may be that of any tide up to this one.
    pub fn update<D: AsRef<[u8]>>(
        &mut self,
        key: &[u8],
        delta: impl FnOnce() -> D,
        tidemark: TideNo,
    ) {
        self.tidemark = tidemark;
        let Some(entry) = self.rows.get_mut(key) else { return };
        let delta = delta();
        let delta = delta.as_ref();
        self.size -= entry.size();
        // Joining so large a delta is left to a reader, which does not hold the lock for it.
        if Value::is_split(delta) {
            self.rows.remove(key);
            return;
        }
        entry.pending.extend_from_slice(delta);
        self.size += entry.size();
        if entry.pending.len() > MAX_PENDING_BYTES {
            self.apply_pending(key);
        }
        self.evict();
    }

    /// Takes no new rows until [`Self::resume_with`] or [`Self::clear`].
    pub fn pause_inserts(&mut self) {
        self.inserts_paused = true;
    }

    /// A copy of the row `key`, to be changed without the lock. It does not count as a read.
    pub fn copy_of(&self, key: &[u8]) -> Option<CachedRow> {
        self.rows.get(key).cloned()
    }

    /// Gives each of `rows` that is still cached its new state, or forgets it if there is none.
    /// `tidemark` is as for [`Self::update`].
    pub fn resume_with(&mut self, rows: Vec<(Vec<u8>, Option<CachedRow>)>, tidemark: TideNo) {
        (self.inserts_paused, self.tidemark) = (false, tidemark);
        for (key, new) in rows {
            let Some(entry) = self.rows.get_mut(&key[..]) else { continue };
            self.size -= entry.size();
            match new {
                Some(new) => {
                    self.size += new.size();
                    *entry = new;
                }
                None => drop(self.rows.remove(&key[..])),
            }
        }
        self.evict();
    }

    /// Joins the row `key` with its pending deltas, or forgets it if they cannot be decoded.
    fn apply_pending(&mut self, key: &[u8]) -> Option<Arc<Row>> {
        let entry = self.rows.get_mut(key)?;
        self.size -= entry.size();
        if entry.apply_pending(key, self.tidemark).is_err() {
            self.rows.remove(key);
            return None;
        }
        let row = entry.row.clone();
        if entry.memory > self.budget / MAX_ROW_DIVISOR {
            self.rows.remove(key);
        } else {
            self.size += entry.size();
        }
        self.evict();
        Some(row)
    }

    fn evict(&mut self) {
        while self.size > self.budget
            && let Some((_, coldest)) = self.rows.pop_front()
        {
            self.size -= coldest.size();
        }
    }
}

impl CachedRow {
    pub fn size(&self) -> usize {
        self.memory + self.json.len() + self.pending.capacity()
    }

    /// The row `key` with the next tide's encoded `delta` on top, unless that is split or cannot be
    /// decoded. As in [`RowCache::update`], a small delta is only queued.
    pub fn joined_with(mut self, key: &[u8], delta: &[u8], tidemark: TideNo) -> Option<Self> {
        if Value::is_split(delta) {
            return None;
        }
        self.pending.extend_from_slice(delta);
        if self.pending.len() > MAX_PENDING_BYTES {
            self.apply_pending(key, tidemark).ok()?;
        }
        Some(self)
    }

    fn apply_pending(&mut self, key: &[u8], tidemark: TideNo) -> Result<(), Undecodable> {
        self.json = Box::default();
        let (row, pending) = (Arc::make_mut(&mut self.row), std::mem::take(&mut self.pending));
        let mut rest = &pending[..];
        while !rest.is_empty() {
            row.join(Row::decode_next(&mut rest)?, 0);
        }
        // Dropping stable metadata and measuring both visit the whole row, so they are amortised
        // over its growth.
        self.growth += 8 * pending.len();
        if self.growth > self.memory / 2 {
            row.drop_stable_metadata(tidemark, true);
            (self.memory, self.growth) = (measure(key, row), 0);
        }
        Ok(())
    }
}

fn measure(key: &[u8], row: &Row) -> usize {
    ENTRY_OVERHEAD + key.len() + row.memory()
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::{Change, Op, Write, gather};

    use super::*;

    /// What `tide` has for the row `key`: it adds one to a counter.
    fn increment(key: &RowKey, tide: TideNo) -> Vec<u8> {
        let op = Op { row: key.clone(), change: Change::Incr { field: "n".into(), by: 1 } };
        let write = Write::new(tide - 1, tide, vec![op]);
        let mut encoded = Vec::new();
        gather(tide, [(1, &write)]).for_each(|(_, row)| row.encode(&mut encoded));
        encoded
    }

    #[test]
    fn a_read_sees_every_delta_however_many_were_waiting() {
        let (key, mut cache) = (RowKey::new("t", "k").unwrap(), RowCache::new(1 << 20));
        cache.insert(key.clone(), Arc::default());
        for tide in 2..2000 {
            cache.update(key.as_bytes(), || increment(&key, tide), tide - 1);
            assert!(cache.size < 4 * MAX_PENDING_BYTES);
            if tide.is_power_of_two() {
                let row = cache.get(&key).unwrap().value(&key).unwrap();
                assert_eq!(row.counters["n"], i128::from(tide) - 1);
            }
        }
    }

    #[test]
    fn a_staged_tide_is_invisible_until_it_is_complete_and_no_row_misses_it() {
        let [old, new] = ["old", "new"].map(|key| RowKey::new("t", key).unwrap());
        let count = |cache: &mut RowCache, key| Some(cache.get(key)?.value(key)?.counters["n"]);
        let mut cache = RowCache::new(1 << 20);
        cache.insert(old.clone(), Arc::default());
        cache.update(old.as_bytes(), || increment(&old, 2), 1);

        cache.pause_inserts();
        let copy = cache.copy_of(old.as_bytes()).unwrap();
        let staged = copy.joined_with(old.as_bytes(), &increment(&old, 3), 1);
        cache.insert(new.clone(), Arc::default());
        assert_eq!(count(&mut cache, &old), Some(1));

        cache.resume_with(vec![(old.as_bytes().to_vec(), staged)], 1);
        assert_eq!(count(&mut cache, &old), Some(2));
        assert_eq!(cache.get(&new), None);
    }

    #[test]
    fn a_row_with_a_delta_that_cannot_be_decoded_is_forgotten() {
        let (key, mut cache) = (RowKey::new("t", "k").unwrap(), RowCache::new(1 << 20));
        cache.insert(key.clone(), Arc::default());
        cache.update(key.as_bytes(), || [0xff], 1);
        assert_eq!((cache.get(&key), cache.size), (None, 0));
    }
}
