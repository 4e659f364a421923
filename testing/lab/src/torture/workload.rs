//! What the clients ask for, chosen so that the checker can be strict about the answers.
//!
//! There are four tables:
//!
//! - `cargo` is written concurrently by all sessions, with every kind of operation. Each write
//!   leaves a [`Mark`] in the row, so a read shows exactly which writes count in it.
//! - `notes` is written concurrently too, but has no marks, so its rows can run out of fields and
//!   vanish.
//! - `ledger` takes a mark from every write and is not deleted from. It tells whether a write of
//!   unknown outcome took effect, even if a delete has hidden all else that it did.
//! - `ballast` is loaded once, to give the snapshot several blocks and levels.
//!
//! Only a few contended rows are hot at a time, and that window moves. The rows behind it are
//! folded into the snapshot and lose their metadata, and are still requested now and then.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::api::{Op, Pull, Query, RowId, Scan, Write};
use super::mark::Mark;

const HOT_ROWS: u64 = 5;
/// After this many writes, one hot row of each table is replaced by a new one.
const WRITES_PER_WINDOW_STEP: u64 = 100;
const WRITES_PER_LEDGER_ROW: u64 = 500;

/// Generates writes and reads. All sessions share one generator, so that no two leave the same
/// mark.
#[derive(Debug, Default)]
pub struct Workload {
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    writes: u64,
    marks: BTreeMap<RowId, u64>,
    ballast: Vec<RowId>,
}

impl Workload {
    /// The operation that leaves the next mark on a row.
    pub fn mark(&self, row: &RowId) -> Op {
        self.state.lock().mark(row)
    }

    /// A write of `rows` new ballast rows, whose keys and values do not compress well.
    pub fn ballast(&self, rng: &mut StdRng, rows: usize) -> Write {
        let rows: Vec<RowId> = (0..rows).map(|_| RowId::new("ballast", noise(rng, 32))).collect();
        let write = rows.iter().map(|row| row.set("load", noise(rng, 400))).into();
        self.state.lock().ballast.extend(rows);
        write
    }

    /// A write that touches only the ledger.
    pub fn ledger_write(&self) -> Write {
        [self.state.lock().ledger_entry()].into()
    }

    /// A write to between one and three rows, and to the ledger.
    pub fn write(&self, rng: &mut StdRng) -> Write {
        let mut state = self.state.lock();
        let mut ops = vec![state.ledger_entry()];
        let mut rows: Vec<RowId> = (0..rng.random_range(1..=3)).map(|_| state.row(rng)).collect();
        rows.sort();
        rows.dedup();
        for row in rows {
            if rng.random_bool(0.04) {
                ops.push(row.delete());
                continue;
            }
            for _ in 0..rng.random_range(1..=3) {
                let unique = format!("w{}.{}", state.writes, ops.len());
                ops.push(change(rng, &row, unique));
            }
            if row.table == "cargo" {
                ops.push(state.mark(&row));
            }
        }
        Write { ops, if_exists: rng.random_bool(0.15) }
    }

    /// A read of any kind, at any freshness.
    pub fn read(&self, rng: &mut StdRng) -> (Query, Pull) {
        let state = self.state.lock();
        let query = match rng.random_range(0..100) {
            0..45 => Query::Get(state.row(rng)),
            45..80 => Query::Batch(state.batch(rng)),
            80..98 => Query::Scan(state.scan(rng)),
            _ => Query::Digest,
        };
        let pull = match rng.random_range(0..10) {
            0..6 => Pull::Recent,
            6..9 => Pull::None,
            _ => Pull::Strong,
        };
        (query, pull)
    }
}

impl State {
    fn mark(&mut self, row: &RowId) -> Op {
        let marks = self.marks.entry(row.clone()).or_default();
        *marks += 1;
        Mark::op(row, *marks - 1)
    }

    fn ledger_entry(&mut self) -> Op {
        self.writes += 1;
        self.mark(&ledger_row(self.writes))
    }

    fn row(&self, rng: &mut StdRng) -> RowId {
        if rng.random_bool(0.03)
            && let Some(row) = self.ballast.choose(rng)
        {
            return row.clone();
        }
        let oldest_hot = self.writes / WRITES_PER_WINDOW_STEP;
        let oldest = if rng.random_bool(0.1) { 0 } else { oldest_hot };
        let number = rng.random_range(oldest..oldest_hot + HOT_ROWS);
        if rng.random_bool(0.65) {
            RowId::new("cargo", format!("{number:05}"))
        } else {
            RowId::new("notes", format!("{number:05} ü/%?"))
        }
    }

    /// Rows together with the ledger, so that a write can be seen whole or not at all.
    fn batch(&self, rng: &mut StdRng) -> Vec<RowId> {
        let mut rows: Vec<RowId> = (0..6).map(|_| self.row(rng)).collect();
        let recent = self.writes.saturating_sub(WRITES_PER_LEDGER_ROW);
        rows.extend([self.writes, recent, rng.random_range(0..=self.writes)].map(ledger_row));
        rows
    }

    fn scan(&self, rng: &mut StdRng) -> Scan {
        let RowId { table, key } = self.row(rng);
        let prefix = key[..rng.random_range(0..=4)].to_owned();
        let after = rng.random_bool(0.5).then_some(key);
        Scan { table, prefix, after, limit: rng.random_range(1..=12) }
    }
}

fn ledger_row(write: u64) -> RowId {
    RowId::new("ledger", format!("{:05}", write / WRITES_PER_LEDGER_ROW))
}

fn change(rng: &mut StdRng, row: &RowId, unique: String) -> Op {
    let field = ["a", "b"][rng.random_range(0..2)];
    let member = ["red", "grün"][rng.random_range(0..2)];
    // All three kinds of field share their names, which must not make them collide.
    match rng.random_range(0..100) {
        0..25 => row.set(field, value(rng, unique)),
        25..45 => row.unset(field),
        45..62 => row.add(field, member),
        62..85 => row.remove(field, member),
        // A counter would keep a row of `notes` from ever running out of fields.
        _ if row.table == "notes" => row.unset(field),
        85..98 => row.incr(field, rng.random_range(-9..=9)),
        _ => row.incr(field, if rng.random() { i64::MAX } else { i64::MIN }),
    }
}

/// Nearly always a value that names the write that it came from.
fn value(rng: &mut StdRng, unique: String) -> Value {
    match rng.random_range(0..20) {
        0 => Value::Null,
        1..4 => json!({ "by": unique, "with": [1.5, true, "\"quotes\""] }),
        _ => unique.into(),
    }
}

/// Random hexadecimal digits.
pub fn noise(rng: &mut StdRng, length: usize) -> String {
    (0..length).map(|_| char::from(b"0123456789abcdef"[rng.random_range(0..16)])).collect()
}
