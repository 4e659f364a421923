//! Sorting more rows than fit in memory.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use tidemark_crdt::{RowValue, Text};

use crate::Spool;

/// The bytes of rows that are sorted in memory.
const RUN_SIZE: usize = 32 << 20;
/// So many runs are merged at once. Each takes an open file and a megabyte.
const FAN_IN: usize = 32;

/// Shorter keys come first, so that numbered rows are sorted already.
pub type Rank = (Text, usize, Text);

/// The order of [`sorted`].
pub fn rank(row: &RowValue) -> Rank {
    (row.table.clone(), row.key.len(), row.key.clone())
}

/// The `rows` by their [`rank`]. They are copied within the folder `temp`. `see` gets the encoding of
/// each, in that order.
pub fn sorted(rows: Spool, temp: &Path, see: impl FnMut(&[u8])) -> io::Result<Spool> {
    sort_in_runs(rows, RUN_SIZE, temp, see)
}

fn sort_in_runs(
    rows: Spool,
    run_size: usize,
    temp: &Path,
    see: impl FnMut(&[u8]),
) -> io::Result<Spool> {
    let (mut rows, mut runs, mut count) = (rows.into_rows()?.peekable(), Vec::new(), 0usize);
    while rows.peek().is_some() {
        let (mut held, mut size) = (Vec::new(), 0);
        while size < run_size
            && let Some(row) = rows.next().transpose()?
        {
            let encoded = postcard::to_io(&row, Vec::new()).expect("a vector takes any bytes");
            size += encoded.capacity() + row.key.len() + size_of::<(Rank, Vec<u8>)>();
            held.push((rank(&row), encoded));
        }
        held.sort_unstable();
        let mut run = Spool::new(temp)?;
        held.iter().try_for_each(|(_, encoded)| run.push_encoded(encoded))?;
        runs.push(run.into_rows()?);
        count += 1;
        // As the digits of a number carry, so that only runs of about one size are merged.
        let mut carry = count;
        while carry.is_multiple_of(FAN_IN) {
            let merged = merge(runs.split_off(runs.len() - FAN_IN), temp, |_| ())?;
            runs.push(merged.into_rows()?);
            carry /= FAN_IN;
        }
    }
    drop(rows);
    merge(runs, temp, see)
}

fn merge(
    mut runs: Vec<impl Iterator<Item = io::Result<RowValue>>>,
    temp: &Path,
    mut see: impl FnMut(&[u8]),
) -> io::Result<Spool> {
    let (mut merged, count) = (Spool::new(temp)?, runs.len());
    let mut next_of = |run: usize| Some(runs[run].next()?.map(|row| ((rank(&row), run), row)));
    let mut firsts: BTreeMap<_, _> =
        (0..count).filter_map(&mut next_of).collect::<io::Result<_>>()?;
    while let Some(((_, run), row)) = firsts.pop_first() {
        see(merged.push(&row)?);
        firsts.extend(next_of(run).transpose()?);
    }
    Ok(merged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_sorted_whatever_the_number_of_runs() {
        let temp = &std::env::temp_dir();
        for run_size in [1, 1000, RUN_SIZE] {
            let mut rows = Spool::new(temp).unwrap();
            for key in (0..1100).map(|it| it * 7 % 1100) {
                let row = format!(r#"{{"table":"t","key":"{key}"}}"#);
                rows.push(&serde_json::from_str(&row).unwrap()).unwrap();
            }
            let rows = sort_in_runs(rows, run_size, temp, |_| ()).unwrap().into_rows().unwrap();
            assert!(rows.map(|it| it.unwrap().key.parse::<u32>().unwrap()).eq(0..1100));
        }
    }
}
