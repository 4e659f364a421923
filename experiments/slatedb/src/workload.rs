//! Writes with the number and size of operations of Tidemark's standard workload.
//!
//! Each field of a row is a key of its own, so that no write has to read first. Increments and set
//! operations are plain puts of the same size, which asks less of SlateDB than of Tidemark.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use slatedb::WriteBatch;

/// The last write of a run, which every reader must be able to read.
pub const LAST_KEY: &str = "last";

const HUBS: u64 = 100;

/// Fields, each with the length of its usual value.
const FIELDS: [(&str, usize); 10] = [
    ("status", 10),
    ("status", 10),
    ("eta", 22),
    ("vehicle", 11),
    ("dest", 7),
    ("carrier", 13),
    ("scans", 1),
    ("pieces", 1),
    ("tags/express", 1),
    ("tags/fragile", 1),
];

pub struct Workload {
    random: SmallRng,
    rows: u64,
}

impl Workload {
    pub fn new(seed: u64, rows: u64) -> Workload {
        Workload { random: SmallRng::seed_from_u64(seed), rows }
    }

    /// One to four changes to one row.
    pub fn write(&mut self) -> WriteBatch {
        let rows = if self.random.random_bool(0.1) { HUBS } else { self.rows };
        let row = self.random.random_range(0..rows);
        let mut batch = WriteBatch::new();
        for _ in 0..self.random.random_range(1..=4) {
            let (field, length) = FIELDS[self.random.random_range(0..FIELDS.len())];
            let value: Vec<_> =
                (0..length).map(|_| self.random.random_range(b'0'..=b'9')).collect();
            batch.put(format!("shipments/S{row:010}/{field}"), value);
        }
        batch
    }
}
