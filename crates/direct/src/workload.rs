//! One replica's writes, with the operations and sizes of the standard workload.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_crdt::{Change, Json, Op, RowKey, Write};

const ROWS: u64 = 1_000_000;
const STATUSES: [&str; 4] = ["booked", "collected", "in_transit", "delivered"];
const TAGS: [&str; 4] = ["chilled", "express", "fragile", "oversize"];

pub struct Workload {
    random: SmallRng,
    rate: f64,
    next_due_ms: f64,
}

impl Workload {
    pub fn new(seed: u64, rate: f64, first_due_ms: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), rate, next_due_ms: first_due_ms as f64 }
    }

    /// The writes that have come due by `now_ms`, each with the time at which it did.
    pub fn due_by(&mut self, now_ms: u64) -> (Vec<u64>, Vec<Arc<Write>>) {
        let (mut times, mut writes) = (Vec::new(), Vec::new());
        while self.next_due_ms <= now_ms as f64 {
            let due = self.next_due_ms as u64;
            times.push(due);
            writes.push(Arc::new(self.write(due)));
            self.next_due_ms -= (1.0 - self.random.random::<f64>()).ln() * 1000.0 / self.rate;
        }
        (times, writes)
    }

    fn write(&mut self, due_ms: u64) -> Write {
        let key = format!("S{:010}", self.random.random_range(0..ROWS));
        let row = RowKey::new("shipments", &key).expect("the key is valid");
        let count = self.random.random_range(1..=4);
        let ops = (0..count).map(|_| Op { row: row.clone(), change: self.change() }).collect();
        Write { seen: due_ms / 50, timestamp: 1_800_000_000_000 + due_ms, ops }
    }

    fn change(&mut self) -> Change {
        let random = &mut self.random;
        let set = |field: &str, value: &str| Change::Set {
            field: field.into(),
            value: Json::of(&value).expect("the value is short"),
        };
        match random.random_range(0..100) {
            0..25 => set("status", STATUSES.choose(random).expect("there are some")),
            25..45 => set("vehicle", &format!("TRK-{:05}", random.random_range(0..8000))),
            45..60 => {
                let (month, day) = (random.random_range(1..13), random.random_range(1..29));
                let hour = random.random_range(6..22);
                set("eta", &format!("2027-{month:02}-{day:02}T{hour:02}:00:00Z"))
            }
            60..85 => Change::Incr { field: "scans".into(), by: random.random_range(1..4) },
            _ => {
                let tag = *TAGS.choose(random).expect("there are some");
                Change::Add { field: "tags".into(), member: tag.into() }
            }
        }
    }
}
