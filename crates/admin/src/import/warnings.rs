//! Counting the lines that are accepted, but perhaps not as their author meant them.

use parking_lot::Mutex;
use tidemark_crdt::{DEADLINE_FIELD, RowValue};

/// The lines that a warning is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lines {
    /// The number of such rows.
    pub rows: u64,
    /// The line of the first such row.
    pub first_line: u64,
}

/// Counts lines, which threads report in any order.
#[derive(Default)]
pub(super) struct Tally(Mutex<Option<Lines>>);

impl Tally {
    pub fn add(&self, line: u64) {
        let mut lines = self.0.lock();
        let lines = lines.get_or_insert(Lines { rows: 0, first_line: line });
        lines.rows += 1;
        lines.first_line = lines.first_line.min(line);
    }

    pub fn total(&self) -> Option<Lines> {
        *self.0.lock()
    }
}

#[derive(Default)]
pub(super) struct Warnings {
    pub invalid_deadlines: Tally,
    pub without_fields: Tally,
}

impl Warnings {
    /// Checks the `_expires` of the row on `line`, if that is among `fields`.
    pub fn check_deadline(&self, line: u64, fields: &RowValue) {
        if fields.registers.get(DEADLINE_FIELD).is_some_and(|value| !value.is_deadline()) {
            self.invalid_deadlines.add(line);
        }
    }
}
