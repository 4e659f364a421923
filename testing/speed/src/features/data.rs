//! The rows of one run. Their keys, fields and sizes all come from the seed.

use std::collections::{BTreeMap, BTreeSet};

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Map, Value, json};

pub const TABLE: &str = "items";
pub const INDEX: &str = "by_group";
pub const INDEX_DEFINITION: &str = "items.by_group=group";

/// The group 0 has this many rows.
const LARGE_GROUP_ROWS: usize = 5000;
const SMALL_GROUPS: u32 = 10_000;
const SMALL_GROUP_ROWS: usize = 5;
const LARGE_ROWS: usize = 4;
const LARGE_ROW_MEMBERS: usize = 30_000;
/// The rows that are read so often that they are cached.
const HOT_ROWS: usize = 1000;

pub struct Data {
    pub random: SmallRng,
    pub rows: BTreeMap<String, Value>,
    small_keys: Vec<String>,
    large_keys: Vec<String>,
}

pub fn row(key: &str, registers: Value, counters: Value, sets: Value) -> Value {
    json!({"table": TABLE, "key": key, "registers": registers, "counters": counters, "sets": sets})
}

pub fn prefix_of(group: u32) -> String {
    format!("g{group}/")
}

impl Data {
    pub fn new(seed: u64) -> Self {
        let (rows, small_keys, large_keys) = Default::default();
        let mut data = Self { random: SmallRng::seed_from_u64(seed), rows, small_keys, large_keys };
        for group in (0..=SMALL_GROUPS).rev() {
            for _ in 0..if group == 0 { LARGE_GROUP_ROWS } else { SMALL_GROUP_ROWS } {
                let members = data.random.random_range(1..4);
                let key = data.add_row(&prefix_of(group), Some(group), members);
                data.small_keys.push(key);
            }
        }
        for _ in 0..LARGE_ROWS {
            let key = data.add_row("large/", None, LARGE_ROW_MEMBERS);
            data.large_keys.push(key);
        }
        data
    }

    fn add_row(&mut self, prefix: &str, group: Option<u32>, members: usize) -> String {
        let mut registers = Map::from_iter(group.map(|it| ("group".into(), it.into())));
        for field in 0..self.random.random_range(1..12) {
            registers.insert(format!("f{field}"), self.value());
        }
        let tags = BTreeSet::from_iter((0..members).map(|_| self.text(30)));
        let (key, counters) = (self.new_key(prefix), json!({"n": self.random.random::<u16>()}));
        self.rows.insert(key.clone(), row(&key, registers.into(), counters, json!({"tags": tags})));
        key
    }

    /// Letters and digits, from half of `length` to all of it.
    pub fn text(&mut self, length: usize) -> String {
        let length = self.random.random_range(length / 2..=length);
        Alphanumeric.sample_string(&mut self.random, length)
    }

    pub fn value(&mut self) -> Value {
        match self.random.random_range(0..4) {
            0 => self.random.random::<u32>().into(),
            1 => json!({"note": format!("é \"{}\"", self.text(20)), "at": [1, true, null]}),
            _ => self.text(40).into(),
        }
    }

    pub fn new_key(&mut self, prefix: &str) -> String {
        format!("{prefix}{}", self.text(24))
    }

    pub fn hot_key(&mut self, among: usize) -> String {
        self.small_keys[self.random.random_range(0..among.min(HOT_ROWS))].clone()
    }

    pub fn any_key(&mut self) -> String {
        self.small_keys.choose(&mut self.random).expect("there are rows").clone()
    }

    pub fn large_key(&mut self) -> String {
        self.large_keys.choose(&mut self.random).expect("there are rows").clone()
    }

    pub fn small_group(&mut self) -> u32 {
        self.random.random_range(1..=SMALL_GROUPS)
    }

    /// In the order of their keys.
    pub fn rows_of(&self, group: u32) -> Vec<Value> {
        let prefix = prefix_of(group);
        let rows =
            self.rows.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
        rows.map(|(_, row)| row.clone()).collect()
    }

    /// All rows, as `tidemark import` takes them.
    pub fn lines(&self) -> String {
        self.rows.values().map(|row| format!("{row}\n")).collect()
    }
}
