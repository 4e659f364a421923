//! A store of computed results: cluster 12 of Twitter's cache traces (see [`super::cache`]).
//!
//! Published: keys of 44 bytes, values of 1,030, and that 81% of the keys are used only once.
//! Chosen here: every write has a new key, and reads go to the newest of the other fifth.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use super::Model;
use super::format::{Action, Id, Op, Registers, Row};
use super::sample::{hash, text};

const VALUE_BYTES: f64 = 1_030.0;
const READ_ONE_IN: u64 = 5;
const MEAN_SECONDS_UNTIL_READ: f64 = 10.0;

pub struct Results {
    /// Results are numbered in the order of writing. This counts the preloaded ones too.
    written: u64,
    writes_per_second: f64,
}

impl Results {
    pub fn new(rows: u64, writes_per_second: u64) -> Results {
        Results { written: rows, writes_per_second: writes_per_second as f64 }
    }
}

/// The key has 44 bytes, and says nothing about the result's age.
fn result(number: u64) -> Id {
    let key = format!("predictions:{:016x}{:016x}", hash(number, 0), hash(number, 1));
    Id { table: "results", key }
}

fn value(random: &mut SmallRng) -> Registers {
    [("value", text(VALUE_BYTES, random))].into()
}

impl Model for Results {
    fn items(&self) -> u64 {
        self.written
    }

    fn rows(&self, item: u64, random: &mut SmallRng) -> Vec<Row> {
        vec![result(item).row(value(random))]
    }

    fn write(&mut self, _now: f64, random: &mut SmallRng) -> Vec<Op> {
        self.written += 1;
        result(self.written - 1).set(value(random))
    }

    fn read(&self, random: &mut SmallRng) -> Action {
        let age = random.sample::<f64, _>(Exp1) * MEAN_SECONDS_UNTIL_READ;
        let number = self.written - 1 - (age * self.writes_per_second) as u64 % self.written;
        Action::Read(result(number - number % READ_ONE_IN))
    }
}
