//! The first pass, which checks every row of the file, and the writes that the rows become.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;

use tidemark_client::RowId;
use tidemark_crdt::{Change, RowValue, Text};
use tidemark_formats::Spool;
use tidemark_formats::sort::{rank, sorted};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::Loaded;
use crate::Error;
use crate::ops::{self, Ops};

/// A row is remembered as the hash of its key, with its line in this many low bits.
const LINE_BITS: u32 = 40;

/// Rows that have passed the first pass.
pub struct Checked {
    pub(super) rows: Spool,
    pub(super) digest: u128,
    pub(super) counts: Loaded,
    /// The first and the last row of each table.
    pub(super) bounds: Vec<RowId>,
}

impl Checked {
    /// How many rows there are, with or without fields.
    pub fn count(&self) -> u64 {
        self.counts.rows + self.counts.without_fields
    }
}

/// Checks that a replica would take each of `rows`, which come with their lines, and that no key comes
/// twice. That takes 16 bytes of memory for each. Their copy is kept in the folder `temp`.
pub fn check(
    rows: impl Iterator<Item = Result<(u64, RowValue), Error>>,
    temp: &Path,
) -> Result<Checked, Error> {
    let (mut counts, mut digest, mut keys) = (Loaded::default(), Xxh3::new(), Vec::new());
    let mut tables = BTreeMap::<Text, [Text; 2]>::new();
    let mut copy = Spool::new(temp).map_err(Error::Temp)?;
    let (mut last, mut is_sorted, mut has_counters) = (None, true, false);
    for row in rows {
        let (line, mut row) = row?;
        row.sets.values_mut().for_each(|members| members.sort_unstable());
        is_sorted &= last.replace(rank(&row)) < last;
        has_counters |= !row.counters.is_empty();
        let key = xxh3_128([&row.table, "/", &row.key].concat().as_bytes());
        keys.push(key << LINE_BITS | u128::from(line));
        if row.counters.values().any(|count| i64::try_from(*count).is_err()) {
            let why = format!("line {line}: a counter does not fit in the 64 bits of an increment");
            return Err(Error::Input(why.into()));
        }
        digest.update(copy.push(&row).map_err(Error::Temp)?);
        let (table, key) = (row.table.clone(), row.key.clone());
        let mut changes = changes(row).peekable();
        if changes.peek().is_none() {
            counts.without_fields += 1;
            continue;
        }
        ops::check(&table, &key, changes)
            .map_err(|why| Error::Input(format!("line {line}: {why}").into()))?;
        counts.rows += 1;
        let [first, last] = tables.entry(table).or_insert_with(|| [key.clone(), key.clone()]);
        if key < *first {
            *first = key;
        } else if key > *last {
            *last = key;
        }
    }
    if counts.rows == 0 {
        return Err(Error::Input("the input has no row with a field".into()));
    }
    let of_table = |(table, keys): (Text, [Text; 2])| keys.map(|key| RowId::new(&*table, &*key));
    let bounds = tables.into_iter().flat_map(of_table).collect();
    keys.sort_unstable();
    let twice = keys.windows(2).filter(|pair| pair[0] >> LINE_BITS == pair[1] >> LINE_BITS);
    let line = |key: u128| key as u64 % (1 << LINE_BITS);
    if let Some((second, first)) = twice.map(|pair| (line(pair[1]), line(pair[0]))).min() {
        return Err(Error::Input(format!("lines {first} and {second} have the same key").into()));
    }
    let (rows, digest) = match has_counters && !is_sorted {
        true => in_order(copy, temp).map_err(Error::Temp)?,
        false => (copy, digest.digest128()),
    };
    Ok(Checked { rows, digest, counts, bounds })
}

/// The sorted `rows` and their digest. An increment's key has that digest and the number of its write,
/// so neither may depend on the order of the file.
fn in_order(rows: Spool, temp: &Path) -> std::io::Result<(Spool, u128)> {
    let mut digest = Xxh3::new();
    let rows = sorted(rows, temp, |encoded| digest.update(encoded))?;
    Ok((rows, digest.digest128()))
}

/// The same rows always give the same writes. Only a row that fills a write by itself is split.
pub(super) fn batches(
    mut rows: impl Iterator<Item = std::io::Result<RowValue>>,
) -> impl Iterator<Item = Result<Ops, Error>> {
    let mut parts = VecDeque::<Ops>::new();
    std::iter::from_fn(move || {
        while parts.len() < 2 {
            let row = match rows.next() {
                Some(Ok(row)) => row,
                Some(Err(error)) => return Some(Err(Error::Temp(error))),
                None => break,
            };
            for part in Ops::split(&RowId::new(&*row.table, &*row.key), changes(row)) {
                match parts.back_mut() {
                    Some(last) if last.has_room_for(&part) => last.append(part),
                    _ => parts.push_back(part),
                }
            }
        }
        parts.pop_front().map(Ok)
    })
}

fn changes(row: RowValue) -> impl Iterator<Item = Change> {
    let registers = row.registers.into_iter().map(move |(field, value)| {
        let rank = row.ranks.get(&field).copied();
        Change::set(field, value, rank)
    });
    let counters =
        row.counters.into_iter().map(|(field, by)| Change::Incr { field, by: by as i64 });
    let members = row.sets.into_iter().flat_map(|(field, members)| {
        members.into_iter().map(move |member| Change::Add { field: field.clone(), member })
    });
    registers.chain(counters).chain(members)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const DIGEST: u128 = 223_177_018_611_340_758_212_883_259_877_308_624_342;

    /// These make the keys of receipts that released programs have stored.
    #[test]
    fn the_digest_and_the_writes_of_the_same_rows_never_change() {
        let row = |number: u64| {
            let text = "x".repeat(if number < 20 { 1 } else { 60_000 });
            let row = json!({
                "table": "t", "key": format!("{number:02}"), "registers": {"r": text},
                "counters": {"n": number + 1}, "sets": {"s": ["b", "a"]},
            });
            Ok((number + 1, serde_json::from_str(&row.to_string()).unwrap()))
        };
        let checked = check((0..40).rev().map(row), &std::env::temp_dir()).unwrap();
        let writes = batches(checked.rows.into_rows().unwrap()).map(|it| it.unwrap().rows.len());
        assert_eq!((checked.digest, Vec::from_iter(writes)), (DIGEST, vec![16, 12, 8, 4]));
    }
}
