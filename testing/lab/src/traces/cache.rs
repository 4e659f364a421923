//! A cache in front of a database: cluster 14 of Twitter's cache traces.
//!
//! The figures are from `stat/2020Mar.md` in <https://github.com/twitter/cache-trace>, which
//! belongs to Yang, Yue and Rashmi, "A large scale analysis of hundreds of in-memory cache clusters
//! at Twitter", OSDI 2020. Chosen here: what a key looks like, and that reads, sets and deletes
//! favour the same keys.

use rand::RngExt;
use rand::rngs::SmallRng;

use super::Model;
use super::format::{Action, Id, Op, Registers, Row};
use super::sample::{hash, popular, text};

const VALUE_BYTES: f64 = 414.0;
const ZIPF_EXPONENT: f64 = 1.2959;
const SET_PERCENT: u32 = 13;
const DELETE_PERCENT: u32 = 22;

pub struct Cache {
    keys: u64,
}

impl Cache {
    pub fn new(rows: u64) -> Cache {
        Cache { keys: rows }
    }

    fn popular_entry(&self, random: &mut SmallRng) -> Id {
        entry(popular(self.keys, ZIPF_EXPONENT, random))
    }
}

/// The key has 96 bytes, most of which name a namespace.
fn entry(item: u64) -> Id {
    let (owner, object) = (hash(item, 0), hash(item, 1));
    let namespace = "production:timeline-service:rendered-entities:version7";
    Id { table: "cache", key: format!("{namespace}:{owner:020}:{object:020}") }
}

fn value(random: &mut SmallRng) -> Registers {
    [("value", text(VALUE_BYTES, random))].into()
}

impl Model for Cache {
    fn items(&self) -> u64 {
        self.keys
    }

    fn rows(&self, item: u64, random: &mut SmallRng) -> Vec<Row> {
        vec![entry(item).row(value(random))]
    }

    fn write(&mut self, _now: f64, random: &mut SmallRng) -> Vec<Op> {
        let entry = self.popular_entry(random);
        match random.random_ratio(SET_PERCENT, SET_PERCENT + DELETE_PERCENT) {
            true => entry.set(value(random)),
            false => vec![entry.delete()],
        }
    }

    fn read(&self, random: &mut SmallRng) -> Action {
        Action::Read(self.popular_entry(random))
    }
}
