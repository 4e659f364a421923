//! Writing the rows of a file into a live database.
//!
//! The file is read twice. The first pass checks every row, so that a bad line writes nothing, and
//! takes a digest. Each write's idempotency key is that digest and the write's number. So the same
//! file counts once, and files that merely begin alike count each.

use std::collections::VecDeque;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Client, RowId, WriteOptions};
use tidemark_crdt::{Change, RowValue};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::Error;
use crate::ops::Ops;

/// A write with a plain key waits for a tide, so many must be in flight.
const WRITE_CONCURRENCY: usize = 256;
/// A row is remembered as the hash of its key, with its line in this many low bits.
const LINE_BITS: u32 = 40;

/// What the first pass has found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checked {
    /// The rows that have a field.
    pub rows: u64,
    /// The rows that have none, and so cannot exist.
    pub without_fields: u64,
    digest: u128,
}

/// How many writes a load has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loaded {
    /// All of them.
    pub writes: u64,
    /// Those that an earlier run had made.
    pub replayed: u64,
}

/// Checks that no key comes twice among `rows`, which come with their lines. That takes 16 bytes of
/// memory for each.
pub fn check(rows: impl Iterator<Item = Result<(u64, RowValue), Error>>) -> Result<Checked, Error> {
    let (mut checked, mut digest, mut keys) = (Checked::default(), Xxh3::new(), Vec::new());
    for row in rows {
        let (line, row) = row?;
        let key = xxh3_128([&row.table, "/", &row.key].concat().as_bytes());
        keys.push(key << LINE_BITS | u128::from(line));
        if row.counters.values().any(|count| i64::try_from(*count).is_err()) {
            let why = format!("line {line}: a counter does not fit in the 64 bits of an increment");
            return Err(Error::Input(why.into()));
        }
        let json = serde_json::to_vec(&row).expect("a row is JSON");
        digest.update(&json);
        match changes(row).next() {
            Some(_) => checked.rows += 1,
            None => checked.without_fields += 1,
        }
    }
    keys.sort_unstable();
    let twice = keys.windows(2).filter(|pair| pair[0] >> LINE_BITS == pair[1] >> LINE_BITS);
    let line = |key: u128| key as u64 % (1 << LINE_BITS);
    match twice.map(|pair| (line(pair[1]), line(pair[0]))).min() {
        Some((second, first)) => {
            Err(Error::Input(format!("lines {first} and {second} have the same key").into()))
        }
        None => Ok(Checked { digest: digest.digest128(), ..checked }),
    }
}

/// Sets the registers of the `rows` that were `checked`, adds their members, and increments their
/// counters. The iterator may block, since the writes run as tasks of their own.
pub async fn load(
    client: &Client,
    checked: &Checked,
    rows: impl Iterator<Item = Result<(u64, RowValue), Error>>,
) -> Result<Loaded, Error> {
    let write = |(ops, number): (Result<Ops, Error>, u64)| {
        let key = Some(format!("load/{:032x}/{number}", checked.digest));
        let (mut client, how) = (client.clone(), WriteOptions { key, ..WriteOptions::default() });
        tokio::spawn(async move { Ok::<_, Error>(client.write_with(ops?.ops, how).await?) })
    };
    // Nothing is sent after a row that cannot be read.
    let mut has_failed = false;
    let writes = batches(rows).take_while(|it| !std::mem::replace(&mut has_failed, it.is_err()));
    let saved = stream::iter(writes.zip(0..)).map(write).buffer_unordered(WRITE_CONCURRENCY);
    let saved = saved.map(|joined| joined.expect("a write does not panic"));
    let count = async |it: Loaded, saved: tidemark_client::Saved| {
        Ok(Loaded { writes: it.writes + 1, replayed: it.replayed + u64::from(saved.replayed) })
    };
    saved.try_fold(Loaded::default(), count).await
}

/// The same rows always give the same writes. Only a row that fills a write by itself is split.
fn batches(
    mut rows: impl Iterator<Item = Result<(u64, RowValue), Error>>,
) -> impl Iterator<Item = Result<Ops, Error>> {
    let mut parts = VecDeque::<Ops>::new();
    std::iter::from_fn(move || {
        while parts.len() < 2 {
            let row = match rows.next() {
                Some(Ok((_, row))) => row,
                Some(Err(error)) => return Some(Err(error)),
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
    let registers = row.registers.into_iter().map(|(field, value)| Change::Set { field, value });
    let counters =
        row.counters.into_iter().map(|(field, by)| Change::Incr { field, by: by as i64 });
    let members = row.sets.into_iter().flat_map(|(field, members)| {
        members.into_iter().map(move |member| Change::Add { field: field.clone(), member })
    });
    registers.chain(counters).chain(members)
}
