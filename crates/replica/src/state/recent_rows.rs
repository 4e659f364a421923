//! The rows that this replica has written lately, kept only to name them if the bucket is rolled back
//! (rule X4 in `docs/protocol.md`). The bucket may then have no trace of those writes.

use std::collections::VecDeque;

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Position, RowKey};

use super::State;

/// Enough for about ten thousand rows.
const MAX_MEMORY: usize = 1 << 20;
/// About the memory that an entry takes besides its key, with the queue's spare room.
const ENTRY_OVERHEAD: usize = 80;

/// Each row with the segment that wrote to it, oldest first.
#[derive(Default)]
pub(crate) struct RecentRows {
    rows: VecDeque<(Position, RowKey)>,
    memory: usize,
    /// How many older entries were dropped.
    forgotten: u64,
}

impl RecentRows {
    pub(super) fn add<'a>(&mut self, position: Position, rows: impl Iterator<Item = &'a RowKey>) {
        let memory_of = |row: &RowKey| row.as_bytes().len() + ENTRY_OVERHEAD;
        for row in rows {
            if self.rows.back().is_none_or(|(at, last)| (*at, last) != (position, row)) {
                self.memory += memory_of(row);
                self.rows.push_back((position, row.clone()));
            }
            while let Some((_, row)) = self.rows.pop_front_if(|_| self.memory > MAX_MEMORY) {
                (self.memory, self.forgotten) = (self.memory - memory_of(&row), self.forgotten + 1);
            }
        }
    }

    /// Logs an error for each segment, with its rows.
    pub fn report(mut self) {
        if self.forgotten > 0 {
            let rows = self.forgotten;
            tracing::error!(rows, "the bucket may also lack earlier writes, which are not named");
        }
        for segment in self.rows.make_contiguous().chunk_by(|a, b| a.0 == b.0) {
            let key = ObjectKey::Segment(segment[0].0);
            let rows = Vec::from_iter(segment.iter().map(|(_, row)| row));
            tracing::error!(%key, ?rows, "the bucket may lack this replica's writes to these rows");
        }
    }
}

impl State {
    /// Takes the rows of the latest writes, saved or not.
    pub fn take_recent_rows(&mut self) -> RecentRows {
        std::mem::take(&mut self.recent_rows)
    }
}
