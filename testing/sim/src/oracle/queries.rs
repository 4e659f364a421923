//! What queries, scans of a range and the list of tables must return: a filter over all rows.

use std::cmp::Ordering;

use serde_json::Value;
use tidemark_crdt::{Json, RowKey, RowValue, Text};
use tidemark_replica::{Group, Page, Query, RangeScan, Totals};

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
        let place = |row: &RowValue| Some((values_of(row, fields)?, row.key.clone()));
        let later = Some(if query.reverse { Ordering::Less } else { Ordering::Greater });
        let is_wanted = |row: &RowValue| {
            is_selected(row, (query, fields))
                && after.is_none_or(|after| place(row).partial_cmp(&place(after)) == later)
        };
        let mut rows: Vec<_> = self.rows(writes).filter(is_wanted).collect();
        rows.sort_by(|a, b| place(a).partial_cmp(&place(b)).unwrap_or(Ordering::Equal));
        if query.reverse {
            rows.reverse();
        }
        rows
    }

    /// The totals of all those rows.
    pub fn totals(&self, (query, fields): (&Query, &[Text]), writes: &WriteSet) -> Totals {
        totals_of(&self.matches((query, fields), None, writes), query)
    }

    /// The groups of those rows that come `after` the value of an earlier page.
    pub fn groups(
        &self,
        (query, fields): (&Query, &[Text]),
        after: Option<&Json>,
        writes: &WriteSet,
    ) -> Vec<Group> {
        let value = |row: &RowValue| row.registers[&fields[query.equals.len()]].clone();
        let rows = self.matches((query, fields), None, writes);
        let groups = rows.chunk_by(|a, b| is_same_value(&value(a), &value(b)));
        let groups = groups.map(|rows| Group::new(value(&rows[0]), totals_of(rows, query)));
        let later = Some(if query.reverse { Ordering::Less } else { Ordering::Greater });
        let is_later = |it: &Group| {
            after.is_none_or(|after| Sorted::of(&it.value).partial_cmp(&Sorted::of(after)) == later)
        };
        groups.filter(is_later).collect()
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

/// Whether `query` asks an index on `fields` for `row`.
pub(crate) fn is_selected(row: &RowValue, (query, fields): (&Query, &[Text])) -> bool {
    let Some(values) = values_of(row, fields) else { return false };
    let equals: Vec<_> = query.equals.iter().map(Sorted::of).collect();
    row.table == query.table
        && row.key.starts_with(&*query.prefix)
        && values.starts_with(&equals)
        && query.from.as_ref().is_none_or(|from| values[equals.len()] >= Sorted::of(from))
        && query.to.as_ref().is_none_or(|to| values[equals.len()] < Sorted::of(to))
}

fn values_of(row: &RowValue, fields: &[Text]) -> Option<Vec<Sorted>> {
    fields.iter().map(|field| row.registers.get(field).map(Sorted::of)).collect()
}

fn totals_of(rows: &[RowValue], query: &Query) -> Totals {
    let mut totals = Totals { count: rows.len() as u64, ..Totals::default() };
    for field in query.sum.iter().flatten() {
        let number = |row: &RowValue| thousandths(&row.registers[field]);
        let sum: i128 = rows.iter().filter_map(number).sum();
        let sum = format!(
            "{}{}.{:03}",
            if sum < 0 { "-" } else { "" },
            sum.abs() / 1000,
            sum.abs() % 1000
        );
        let sum = sum.trim_end_matches('0').trim_end_matches('.');
        let sum = serde_json::from_str(sum).expect("it is a number");
        totals.sums.insert(field.to_string(), sum);
        totals.skipped.insert(
            field.to_string(),
            rows.iter().filter(|it| number(it).is_none()).count() as u64,
        );
    }
    totals
}

/// Workloads write integers, and short numbers with up to three decimals.
fn thousandths(value: &Json) -> Option<i128> {
    let of_float = || value.as_str().parse().ok().map(|it: f64| (1000.0 * it).round() as i128);
    value.as_str().parse().ok().map(|it: i128| 1000 * it).or_else(of_float)
}

/// Whether two values are equal, however each is written.
pub(crate) fn is_same_value(a: &Json, b: &Json) -> bool {
    Sorted::of(a) == Sorted::of(b)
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
