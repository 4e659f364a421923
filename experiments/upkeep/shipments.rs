//! Rows and writes shaped like those of the benchmark's standard workload.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_crdt::{Change, Json, Op, Row, RowKey, RowValue, Text};

const REGISTERS: [&str; 8] =
    ["status", "eta", "vehicle", "origin", "dest", "carrier", "customer", "weight_kg"];
const COUNTERS: [&str; 2] = ["pieces", "scans"];
const STATUSES: [&str; 8] =
    ["booked", "collected", "in_transit", "at_depot", "in_customs", "on_van", "delivered", "held"];
const CARRIERS: [&str; 8] =
    ["Harrowgate", "Northline", "Tasman", "Albion", "Keystone", "Bluewater", "Cross", "Meridian"];
const PORTS: [&str; 16] = [
    "USNYC", "USBOS", "USATL", "USMIA", "USCHI", "GBLON", "GBFXT", "GBSOU", "NLRTM", "DEHAM",
    "AUSYD", "AUMEL", "AUBNE", "NZAKL", "SGSIN", "CNSHA",
];
const TAGS: [&str; 8] =
    ["bonded", "chilled", "express", "fragile", "hazmat", "insured", "oversize", "signature"];
/// A hundred teams of replicas have 2,000 shipments each.
const WORKING_SET: u64 = 200_000;

pub struct Shipments {
    rows: u64,
    booked: u64,
    random: SmallRng,
}

impl Shipments {
    pub fn new(rows: u64) -> Self {
        Self { rows, booked: rows, random: SmallRng::seed_from_u64(1) }
    }

    pub fn row(&mut self, index: u64) -> (RowKey, Row) {
        let key = key(index);
        let row = RowValue {
            table: key.table().into(),
            key: key.key().into(),
            registers: REGISTERS.map(|field| (field.into(), self.value(field))).into(),
            counters: COUNTERS.map(|it| (it.into(), self.random.random_range(0..32))).into(),
            sets: [("tags".into(), vec![self.pick(&TAGS), self.pick(&TAGS)])].into(),
            ..RowValue::default()
        };
        (key, row.into())
    }

    pub fn write(&mut self) -> Vec<Op> {
        let index = match self.random.random_range(0..100) {
            0..2 => return self.book(),
            2..4 => {
                let row = key(self.random.random_range(0..self.rows));
                return vec![Op { row, change: Change::Delete }];
            }
            4..47 => self.random.random_range(0..WORKING_SET) * self.rows / WORKING_SET,
            47..90 => self.random.random_range(0..self.rows),
            _ => self.random.random_range(0..100),
        };
        let ops = self.random.random_range(1..=4);
        (0..ops).map(|_| Op { row: key(index), change: self.change() }).collect()
    }

    fn book(&mut self) -> Vec<Op> {
        self.booked += 1;
        let set = |field| Op { row: key(self.booked), change: self.set(field) };
        ["status", "origin", "dest", "customer"].map(set).into()
    }

    fn change(&mut self) -> Change {
        let field = self.random.random_range(0..24);
        match self.random.random_range(0..100) {
            0..35 => self.set(REGISTERS[field % 3]),
            35..60 => self.set(REGISTERS[field % 8]),
            60..85 => Change::Incr { field: self.pick(&COUNTERS), by: 1 + field as i64 % 3 },
            85..92 => Change::Add { field: "tags".into(), member: self.pick(&TAGS) },
            92..99 => Change::Remove { field: "tags".into(), member: self.pick(&TAGS) },
            _ => Change::Unset { field: "vehicle".into() },
        }
    }

    fn set(&mut self, field: &str) -> Change {
        Change::Set { field: field.into(), value: self.value(field) }
    }

    fn value(&mut self, field: &str) -> Json {
        let mut number = |below: u32| self.random.random_range(0..below);
        let json = match field {
            "weight_kg" => Json::of(&number(2000)),
            "customer" => Json::of(&format!("C{:06}", number(50_000))),
            "vehicle" => Json::of(&format!("TRK-{:05}", number(8000))),
            "eta" => {
                let [month, day, hour, quarter] = [12, 28, 16, 4].map(number);
                let (month, day, hour, minute) = (month + 1, day + 1, hour + 6, 15 * quarter);
                Json::of(&format!("2027-{month:02}-{day:02}T{hour:02}:{minute:02}:00Z"))
            }
            "status" => Json::of(&self.pick(&STATUSES)),
            "carrier" => Json::of(&self.pick(&CARRIERS)),
            _ => Json::of(&self.pick(&PORTS)),
        };
        json.expect("the value is small")
    }

    fn pick(&mut self, choices: &[&str]) -> Text {
        (*choices.choose(&mut self.random).expect("there are choices")).into()
    }
}

fn key(index: u64) -> RowKey {
    RowKey::new("shipments", &format!("S{index:010}")).expect("the key is well formed")
}
