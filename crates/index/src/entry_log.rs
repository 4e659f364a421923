//! The entries of the rows that recent tides have changed, which live queries search.
//!
//! A live query must tell of each change to a row that matches it or has matched it. So for each row
//! in a tide, the log has every entry that the row has had since it was last in one. They are worked
//! out once and sorted, and a live query then finds its rows by one search, however many others
//! have changed. A log exists only while its index has a live query.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_crdt::TideNo;

use crate::definition::IndexDefinition;
use crate::entries::Entries;

/// About the memory that a tide takes apart from its entries.
const TIDE_OVERHEAD: usize = 128;

/// The logs of a replica's indexes.
pub struct EntryLogs {
    by_name: Mutex<BTreeMap<String, Weak<EntryLog>>>,
    max_memory: usize,
}

impl EntryLogs {
    pub(crate) fn new(max_memory: usize) -> Self {
        Self { by_name: Mutex::default(), max_memory }
    }

    /// The memory that one log may take.
    pub fn max_memory(&self) -> usize {
        self.max_memory
    }

    /// The log of the index with `definition`. If there is none, one begins after `tide`.
    pub fn share(&self, definition: &IndexDefinition, tide: TideNo) -> Arc<EntryLog> {
        let mut logs = self.by_name.lock();
        let slot = logs.entry(definition.full_name()).or_default();
        let log = slot.upgrade().unwrap_or_else(|| {
            let tides = Mutex::new(Tides::after(tide));
            Arc::new(EntryLog {
                definition: definition.clone(),
                max_memory: self.max_memory,
                tides,
            })
        });
        *slot = Arc::downgrade(&log);
        log
    }

    /// The logs that exist for the indexes of `table`.
    pub fn of_table(&self, table: &str) -> Vec<Arc<EntryLog>> {
        let logs = self.by_name.lock();
        logs.values()
            .filter_map(Weak::upgrade)
            .filter(|it| it.definition.table() == table)
            .collect()
    }
}

/// The log of one index. It has consecutive tides, and forgets the oldest when it is full.
pub struct EntryLog {
    /// What the index covers.
    pub definition: IndexDefinition,
    max_memory: usize,
    tides: Mutex<Tides>,
}

struct Tides {
    /// The tide before the first of `entries`.
    after: TideNo,
    entries: VecDeque<Arc<Entries>>,
    memory: usize,
}

impl Tides {
    fn after(after: TideNo) -> Self {
        Self { after, entries: VecDeque::new(), memory: 0 }
    }
}

impl EntryLog {
    /// Adds the [consolidated](Entries::consolidate) `entries` of `tide`. If tides are missing before
    /// it, the log begins again.
    pub fn push(&self, tide: TideNo, entries: Entries) {
        let tides = &mut *self.tides.lock();
        if tides.after + tides.entries.len() as u64 + 1 != tide {
            *tides = Tides::after(tide - 1);
        }
        tides.memory += TIDE_OVERHEAD + entries.memory();
        tides.entries.push_back(Arc::new(entries));
        while tides.memory > self.max_memory
            && let Some(oldest) = tides.entries.pop_front()
        {
            tides.memory -= TIDE_OVERHEAD + oldest.memory();
            tides.after += 1;
        }
    }

    /// The entries of `tide`, if the log has them.
    pub fn get(&self, tide: TideNo) -> Option<Arc<Entries>> {
        let tides = self.tides.lock();
        tides.entries.get(tide.checked_sub(tides.after + 1)? as usize).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_has_only_the_newest_of_consecutive_tides() {
        let logs = EntryLogs::new(3 * TIDE_OVERHEAD);
        let log = logs.share(&"t.i=f".parse().unwrap(), 10);
        let after_push = |tide| {
            log.push(tide, Entries::default());
            Vec::from_iter((0..30).filter(|&tide| log.get(tide).is_some()))
        };
        assert_eq!([11, 12, 13, 14].map(after_push)[3], [12, 13, 14]);
        assert_eq!(after_push(16), [16]);
        assert_eq!((logs.of_table("t").len(), logs.of_table("u").len()), (1, 0));
        drop(log);
        assert!(logs.of_table("t").is_empty());
    }
}
