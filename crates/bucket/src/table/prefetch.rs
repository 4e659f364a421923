//! Reading ahead in the parts of large rows.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Directory, Source, StoredPart};
use crate::{Error, Key, Result};

/// The bytes that the first request reads ahead. Each further one reads four times as many.
const MIN_READAHEAD: u64 = 128 << 10;
const MAX_READAHEAD: u64 = 4 << 20;

/// The parts that one layer's reader has fetched ahead. Clones share them.
#[derive(Clone)]
pub(super) struct PartBuffer {
    /// Whether it reads on into the parts of the next rows, as suits a reader of all rows in order.
    across_rows: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The object that `parts` are from.
    object: Option<Key>,
    parts: VecDeque<StoredPart>,
    readahead: u64,
}

impl PartBuffer {
    pub fn new(across_rows: bool) -> Self {
        Self { across_rows, state: Arc::default() }
    }

    /// Part number `part` of `directory`, which is from `source`.
    pub async fn get(
        &self,
        source: &dyn Source,
        directory: &Directory,
        part: usize,
    ) -> Result<StoredPart> {
        let table = source.table();
        let range = table.parts_range(directory, part..part + 1);
        let readahead = {
            let mut state = self.state.lock();
            if let Some(part) = state.take(table.key, range.start) {
                return Ok(part);
            }
            state.readahead = (state.readahead * 4).clamp(MIN_READAHEAD, MAX_READAHEAD);
            state.readahead
        };
        let row = table.parts_range(directory, 0..directory.count());
        let end = if self.across_rows { table.all_parts_range().end } else { row.end };
        let start = range.start;
        let parts =
            source.parts(range.clone(), readahead.min(end.saturating_sub(range.end))).await?;
        let mut state = self.state.lock();
        (state.object, state.parts) = (Some(table.key), parts.into());
        let missing = || Error::corrupt(table.key, "it lacks a part that it lists");
        state.take(table.key, start).ok_or_else(missing)
    }
}

impl State {
    /// The part at `start` of `object`, if it is here. Those before it are dropped.
    fn take(&mut self, object: Key, start: u64) -> Option<StoredPart> {
        while self.parts.pop_front_if(|part| part.start < start).is_some() {}
        self.parts.pop_front_if(|part| self.object == Some(object) && part.start == start)
    }
}
