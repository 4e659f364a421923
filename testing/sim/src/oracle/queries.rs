//! What queries, scans of a range and the list of tables must return: a filter over all rows.

use std::cmp::Ordering;

use serde_json::Value;
use tidemark_crdt::{Json, RowKey, RowValue, Text};
use tidemark_replica::{Page, Query, RangeScan};

use super::{Oracle, WriteSet};

impl Oracle {
    /// All rows that `query` asks of an index on `fields`, in order, that come `after` a row of an
    /// earlier page.
    pub fn matches(
        &self,
        (query, fields): (&Query, &[Text]),
        after: Option<&RowValue>,
        writes: &WriteSet,
    ) -> Vec<RowValue> {
        let place = |row: &RowValue| {
            let values = fields.iter().map(|field| row.registers.get(field).map(Sorted::of));
            Some((values.collect::<Option<Vec<_>>>()?, row.key.clone()))
        };
        let equals: Vec<_> = query.equals.iter().map(Sorted::of).collect();
        let is_wanted = |row: &RowValue| {
            let Some((values, key)) = place(row) else { return false };
            row.table == query.table
                && key.starts_with(&*query.prefix)
                && values.starts_with(&equals)
                && query.from.as_ref().is_none_or(|from| values[equals.len()] >= Sorted::of(from))
                && query.to.as_ref().is_none_or(|to| values[equals.len()] < Sorted::of(to))
                && after.is_none_or(|after| place(row) > place(after))
        };
        let mut rows: Vec<_> = self.rows(writes).filter(is_wanted).collect();
        rows.sort_by(|a, b| place(a).partial_cmp(&place(b)).unwrap_or(Ordering::Equal));
        rows
    }

    pub fn range_page(&self, range: &RangeScan, writes: &WriteSet, max_size: usize) -> Page {
        let RangeScan { scan, before, reverse } = range;
        let is_wanted = |key: &&RowKey| {
            key.as_bytes().starts_with(scan.prefix.as_bytes())
                && Some(*key) > scan.after.as_ref()
                && before.as_ref().is_none_or(|before| *key < before)
        };
        let found = self.row_keys().filter(is_wanted).filter_map(|key| self.row(key, writes));
        let mut found: Vec<_> = found.collect();
        if *reverse {
            found.reverse();
        }
        let (rows, has_more) = first_page(found, scan.limit, max_size);
        let next = rows.last().filter(|_| has_more).map(|last| last.key.clone());
        Page { rows, too_large: Vec::new(), next }
    }

    pub fn tables(&self, prefix: &str, writes: &WriteSet) -> Vec<Text> {
        let rows = self.rows(writes).filter(|row| row.key.starts_with(prefix));
        let mut tables: Vec<_> = rows.map(|row| row.table).collect();
        tables.dedup();
        tables
    }
}

/// The first `limit` of `rows`, or those up to the one that passes `max_size`, and whether there are
/// more.
pub(crate) fn first_page(
    rows: impl IntoIterator<Item = RowValue>,
    limit: usize,
    max_size: usize,
) -> (Vec<RowValue>, bool) {
    let (mut page, mut size) = (Vec::new(), 0);
    for row in rows {
        if page.len() == limit || size > max_size {
            return (page, true);
        }
        size += row.size() + row.escapes_size();
        page.push(row);
    }
    (page, false)
}

/// A JSON value whose derived order is the documented one.
#[derive(PartialEq, PartialOrd)]
enum Sorted {
    Null,
    Bool(bool),
    /// The nearest float, and then what that lacks of a large integer.
    Number(f64, i128),
    String(String),
    Array(Vec<Sorted>),
    Object(Vec<(String, Sorted)>),
}

impl Sorted {
    fn of(json: &Json) -> Self {
        let mut value: Value = serde_json::from_str(json.as_str()).expect("workloads write JSON");
        value.sort_all_objects();
        Self::new(value)
    }

    fn new(value: Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Bool(it) => Self::Bool(it),
            Value::Number(number) => {
                let float = number.as_f64().expect("workloads write no huge numbers");
                Self::Number(float, number.as_i128().map_or(0, |exact| exact - float as i128))
            }
            Value::String(it) => Self::String(it),
            Value::Array(items) => Self::Array(items.into_iter().map(Self::new).collect()),
            Value::Object(members) => {
                Self::Object(members.into_iter().map(|(name, it)| (name, Self::new(it))).collect())
            }
        }
    }
}
