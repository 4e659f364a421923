//! What a tide adds to the [`EntryLog`]s of one table's indexes, for their live queries.
//!
//! Each row in the tide gets its entry from before the tide, the one from after it, and one for each
//! state in which own writes have shown it meanwhile (rule I6 in `docs/protocol.md`). A query may
//! have found the row in such a state, although no tide ever leaves it so.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Row, RowKey, Text};
use tidemark_index::{Entries, EntryLog};

use crate::state::{OwnOp, State};

/// The entries of one tide so far.
#[derive(Default)]
pub(super) struct LiveChanges {
    /// It is emptied if the tide takes too much memory. The logs then lack that tide.
    logs: Vec<(Arc<EntryLog>, Entries)>,
    /// The indexed registers of the tide's rows before it.
    old_rows: BTreeMap<RowKey, Row>,
    /// The memory that is left.
    room: usize,
}

impl LiveChanges {
    pub fn new(logs: Vec<Arc<EntryLog>>, room: usize) -> Self {
        let logs = logs.into_iter().map(|log| (log, Entries::default())).collect();
        Self { logs, old_rows: BTreeMap::new(), room }
    }

    /// Whether the table has a live query, which needs every row of the tide.
    pub fn is_wanted(&self) -> bool {
        !self.logs.is_empty()
    }

    /// Notes that the tide has the row `key`, and takes it from the state `old` to `new`.
    pub fn add(&mut self, key: &RowKey, old: Row, new: &Row) {
        self.add_state(key, &old);
        self.add_state(key, new);
        if self.charge(size_of::<(RowKey, Row)>() + key.as_bytes().len() + old.memory()) {
            self.old_rows.insert(key.clone(), old);
        }
    }

    fn add_state(&mut self, key: &RowKey, row: &Row) {
        let mut added = 0;
        for (log, entries) in &mut self.logs {
            let before = entries.memory();
            log.definition.add_entry(key.key().as_bytes(), row, 1, entries);
            added += entries.memory() - before;
        }
        self.charge(added);
    }

    /// Returns whether the entries are still wanted.
    fn charge(&mut self, memory: usize) -> bool {
        match self.room.checked_sub(memory) {
            Some(left) => self.room = left,
            None => *self = Self::default(),
        }
        self.is_wanted()
    }

    /// Sorts the entries so far, so that [`Self::publish`] has less to do under the lock.
    pub fn consolidate(&mut self) {
        self.logs.iter_mut().for_each(|(_, entries)| entries.consolidate());
    }

    /// Adds the tide to the logs. `state` must apply it next, under this hold of the lock. `keys` are
    /// those of the table, and `fields` its indexed registers.
    pub fn publish(mut self, state: &State, keys: &KeyRange, fields: &[Text]) {
        let (tide, old_rows) = (state.header().tide, std::mem::take(&mut self.old_rows));
        let (own, room) =
            (if old_rows.is_empty() { Vec::new() } else { state.shown_rows(keys) }, self.room);
        for (key, ops) in &own {
            let Some(old) = old_rows.get(key) else { continue };
            OwnOp::for_each_layer(ops, tide, |layer| {
                let layer = layer.projected(fields);
                if !layer.is_empty() {
                    let mut shown = old.clone();
                    shown.join(layer, 0);
                    self.add_state(key, &shown);
                }
            });
        }
        if self.room != room {
            self.consolidate();
        }
        self.logs.into_iter().for_each(|(log, entries)| log.push(tide + 1, entries));
    }
}
