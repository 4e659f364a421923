//! Marks: increments that can be told apart again in their sum.
//!
//! Mark number `n` of a row adds `4^(n % 31)` to the counter `mark-<n / 31>`. Written in base 4,
//! the counter then says of each marked write whether it counts there not at all, once, or more
//! than once. The database sees nothing but an ordinary counter.

use super::api::{Change, Op, Row, RowId};

const FIELD_PREFIX: &str = "mark-";

/// As many base-4 digits as fit in the signed 64 bits of an increment.
const MARKS_PER_FIELD: u64 = 31;

/// One write's digit in one of a row's counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark<'a> {
    field: &'a str,
    by: i64,
}

impl<'a> Mark<'a> {
    /// The operation that leaves mark `number` on `row`. A row may be sent each number once.
    pub fn op(row: &RowId, number: u64) -> Op {
        let field = format!("{FIELD_PREFIX}{}", number / MARKS_PER_FIELD);
        row.incr(&field, 1 << (2 * (number % MARKS_PER_FIELD)))
    }

    /// Recognises a mark among operations.
    pub fn of(change: &'a Change) -> Option<Self> {
        let Change::Incr { field, by } = change else { return None };
        field.starts_with(FIELD_PREFIX).then_some(Self { field, by: *by })
    }

    /// How many times the marked write counts in `row`.
    pub fn times_in(self, row: Option<&Row>) -> i128 {
        let sum = row.and_then(|row| row.counters.get(self.field)).copied().unwrap_or(0);
        sum.div_euclid(self.by.into()).rem_euclid(4)
    }
}
