//! The shipments table: its preloaded rows, and the operations that dispatchers apply to them.

use std::io::{self, Write};
use std::sync::mpsc::sync_channel;

use compact_str::format_compact;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bench::check::row::{Row, RowId};

const TABLE: &str = "shipments";
const ROWS_PER_CHUNK: u64 = 4096;

/// A prime above any number of rows, so that stepping by it visits each row once.
const SCRAMBLE: u128 = 2_862_933_555_777_941_801;

const REGISTERS: [&str; 8] =
    ["status", "origin", "dest", "carrier", "customer", "weight_kg", "eta", "vehicle"];
const COUNTERS: [&str; 2] = ["scans", "pieces"];
pub(crate) const CUSTOMERS: u64 = 50_000;
pub(crate) const STATUSES: [&str; 8] =
    ["booked", "collected", "in_transit", "at_depot", "in_customs", "on_van", "delivered", "held"];
const CARRIERS: [&str; 8] = [
    "Harrowgate",
    "Northline",
    "Tasman Cargo",
    "Albion Haulage",
    "Keystone",
    "Bluewater",
    "Southern Cross",
    "Meridian Air",
];
pub(crate) const PORTS: [&str; 24] = [
    "USNYC", "USBOS", "USATL", "USMIA", "USCHI", "USORF", "USSAV", "USLAX", "GBLON", "GBFXT",
    "GBSOU", "GBMNC", "NLRTM", "DEHAM", "FRLEH", "IEDUB", "AUSYD", "AUMEL", "AUBNE", "AUPER",
    "NZAKL", "SGSIN", "CNSHA", "JPTYO",
];
const TAGS: [&str; 8] =
    ["bonded", "chilled", "express", "fragile", "hazmat", "insured", "oversize", "signature"];

/// Which rows are preloaded.
#[derive(Clone, Debug, clap::Args)]
pub struct Shipments {
    /// How many rows to preload.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..10_000_000_000))]
    pub rows: u64,
    /// Picks the data and the traffic.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Also preload a set with this many members, and send 1% of the writes to it.
    #[arg(long, default_value_t = 0, value_name = "MEMBERS")]
    pub big_set: u64,
    /// Also preload this many rows that are past their deadline, spread evenly among the others. No
    /// request names them. Compactors delete them if `--compactor-args=--expire` is given.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    pub overdue: u64,
    /// Generate the rows in key order. By default they come scrambled, which is harder to import.
    // Importing 40 million sorted rows took 13.0 s in place of 15.8. Off so that the harder case is
    // tested. Turn it on to compare the two. See journal/import.md.
    #[arg(long)]
    pub sorted: bool,
}

impl Shipments {
    pub(crate) fn id(index: u64) -> RowId {
        RowId { table: TABLE.into(), key: format_compact!("S{index:010}") }
    }

    pub(crate) fn hot_counter_id() -> RowId {
        RowId { table: "totals".into(), key: "scans".into() }
    }

    pub(crate) fn big_set_id() -> RowId {
        RowId { table: "voyages".into(), key: "V1".into() }
    }

    /// A number that depends only on the seed and on these.
    pub(crate) fn hash<const N: usize>(&self, numbers: [u64; N]) -> u64 {
        xxh3_64_with_seed(numbers.map(u64::to_le_bytes).as_flattened(), self.seed)
    }

    /// The row as it was preloaded, if it was.
    pub(crate) fn preloaded(&self, id: &RowId) -> Option<Row> {
        let mut json = String::new();
        if *id == Shipments::big_set_id() && self.big_set > 0 {
            self.push_big_set(&mut json);
        } else {
            let index = id.key.strip_prefix('S')?.parse().ok()?;
            if index >= self.rows || *id != Shipments::id(index) {
                return None;
            }
            self.push_row(&mut json, index);
        }
        Some(Row::parse(&json).expect("generated rows are well formed").1)
    }

    /// Writes every row as JSON Lines. Several threads generate them, in a repeatable order.
    pub fn write_all(&self, out: &mut dyn Write) -> io::Result<()> {
        let threads = std::thread::available_parallelism()?.get().min(8);
        let chunks = self.rows.div_ceil(ROWS_PER_CHUNK);
        std::thread::scope(|scope| {
            let start_generator = |first: usize| {
                let (sender, receiver) = sync_channel(4);
                let mut mine = (first as u64..chunks).step_by(threads);
                scope.spawn(move || mine.all(|chunk| sender.send(self.chunk(chunk)).is_ok()));
                receiver
            };
            let generators: Vec<_> = (0..threads).map(start_generator).collect();
            let mut in_turn = generators.iter().cycle().map_while(|chunks| chunks.recv().ok());
            in_turn.try_for_each(|chunk| out.write_all(chunk.as_bytes()))
        })?;
        let mut last = String::new();
        if self.big_set > 0 {
            self.push_big_set(&mut last);
        }
        (0..self.overdue).for_each(|index| self.push_overdue_row(&mut last, index));
        out.write_all(last.as_bytes())?;
        out.flush()
    }

    fn chunk(&self, chunk: u64) -> String {
        let mut json = String::with_capacity(320 * ROWS_PER_CHUNK as usize);
        let step = if self.sorted { 1 } else { SCRAMBLE };
        for position in chunk * ROWS_PER_CHUNK..self.rows.min((chunk + 1) * ROWS_PER_CHUNK) {
            self.push_row(&mut json, (u128::from(position) * step % u128::from(self.rows)) as u64);
        }
        json
    }

    fn push_row(&self, json: &mut String, index: u64) {
        let random = &mut SmallRng::seed_from_u64(self.hash([index]));
        json.extend([r#"{"table":""#, TABLE, r#"","key":"S"#]);
        push_digits(json, index, 10);
        for (position, field) in REGISTERS.into_iter().enumerate() {
            json.extend([if position == 0 { r#"","registers":{""# } else { ",\"" }, field, "\":"]);
            push_value(json, field, random);
        }
        json.push_str(r#"},"counters":{"pieces":"#);
        push_digits(json, random.random_range(1..40), 1);
        json.push_str(r#","scans":"#);
        push_digits(json, random.random_range(0..25), 1);
        let first = random.random_range(0..TAGS.len() - 1);
        let second = random.random_range(first + 1..TAGS.len());
        json.extend([r#"},"sets":{"tags":[""#, TAGS[first], "\",\"", TAGS[second], "\"]}}\n"]);
    }

    fn push_overdue_row(&self, json: &mut String, index: u64) {
        let beside = u128::from(index) * u128::from(self.rows) / u128::from(self.overdue);
        let key = format!("{}-{index}", Shipments::id(beside as u64).key);
        let registers = serde_json::json!({"status": "delivered", "_expires": 1_000_000_000});
        let row = serde_json::json!({"table": TABLE, "key": key, "registers": registers});
        json.extend([row.to_string().as_str(), "\n"]);
    }

    fn push_big_set(&self, json: &mut String) {
        let RowId { table, key } = Shipments::big_set_id();
        let cargo: Vec<_> = (0..self.big_set).map(|index| Shipments::id(index).key).collect();
        let row = serde_json::json!({"table": table, "key": key, "sets": {"cargo": cargo}});
        json.extend([row.to_string().as_str(), "\n"]);
    }
}

/// Builds a write's JSON array of operations.
#[derive(Default)]
pub(crate) struct Ops(String);

impl Ops {
    /// Any everyday change to a shipment.
    pub fn update(&mut self, row: &RowId, random: &mut SmallRng) {
        match random.random_range(0..100) {
            0..35 => self.set(row, pick(&["status", "eta", "vehicle"], random), random),
            35..60 => self.set(row, pick(&REGISTERS, random), random),
            60..85 => self.incr(row, pick(&COUNTERS, random), random.random_range(1..4)),
            85..92 => self.member("add", row, "tags", pick(&TAGS, random)),
            92..99 => self.member("remove", row, "tags", pick(&TAGS, random)),
            _ => self.begin("unset", row, Some("vehicle")).push('}'),
        }
    }

    pub fn book(&mut self, row: &RowId, random: &mut SmallRng) {
        for field in ["status", "origin", "dest", "customer"] {
            self.set(row, field, random);
        }
    }

    pub fn delete(&mut self, row: &RowId) {
        self.begin("delete", row, None).push('}');
    }

    pub fn incr(&mut self, row: &RowId, field: &str, by: u64) {
        self.begin("incr", row, Some(field)).push_str(r#","by":"#);
        push_digits(&mut self.0, by, 1);
        self.0.push('}');
    }

    pub fn member(&mut self, op: &str, row: &RowId, field: &str, member: &str) {
        self.begin(op, row, Some(field)).extend([r#","member":""#, member, "\"}"]);
    }

    pub fn finish(self) -> String {
        self.0 + "]"
    }

    fn set(&mut self, row: &RowId, field: &str, random: &mut SmallRng) {
        self.begin("set", row, Some(field)).push_str(r#","value":"#);
        push_value(&mut self.0, field, random);
        self.0.push('}');
    }

    fn begin(&mut self, op: &str, row: &RowId, field: Option<&str>) -> &mut String {
        let json = &mut self.0;
        json.reserve(128);
        json.push(if json.is_empty() { '[' } else { ',' });
        json.extend([
            r#"{"op":""#,
            op,
            r#"","table":""#,
            &row.table,
            r#"","key":""#,
            &row.key,
            "\"",
        ]);
        if let Some(field) = field {
            json.extend([r#","field":""#, field, "\""]);
        }
        json
    }
}

fn pick(choices: &[&'static str], random: &mut SmallRng) -> &'static str {
    choices.choose(random).expect("there are choices")
}

fn push_value(json: &mut String, field: &str, random: &mut SmallRng) {
    let mut push_number = |before: &str, range: std::ops::Range<u64>, width| {
        json.push_str(before);
        push_digits(json, random.random_range(range), width);
    };
    match field {
        "weight_kg" => return push_number("", 1..2_000, 1),
        "customer" => push_number("\"C", 0..CUSTOMERS, 6),
        "vehicle" => push_number("\"TRK-", 0..8_000, 5),
        "eta" => {
            push_number("\"2027-", 1..13, 2);
            push_number("-", 1..29, 2);
            push_number("T", 6..22, 2);
            json.push_str(pick(&[":00:00Z", ":15:00Z", ":30:00Z", ":45:00Z"], random));
        }
        "status" => json.extend(["\"", pick(&STATUSES, random)]),
        "carrier" => json.extend(["\"", pick(&CARRIERS, random)]),
        _ => json.extend(["\"", pick(&PORTS, random)]),
    }
    json.push('"');
}

/// Appends a number, padded with zeros. `write!` would halve the rate at which rows are made.
fn push_digits(json: &mut String, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    json.extend([&"0000000000"[..width.saturating_sub(digits.len())], digits]);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn lines(shipments: &Shipments) -> String {
        let mut out = Vec::new();
        shipments.write_all(&mut out).unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn every_row_comes_once_and_can_be_computed_again() {
        let shipments = Shipments { rows: 10_000, seed: 7, big_set: 5, overdue: 0, sorted: false };
        let text = lines(&shipments);
        let mut ids = BTreeSet::new();
        for (id, row) in text.lines().map(|line| Row::parse(line).unwrap()) {
            assert_eq!(shipments.preloaded(&id), Some(row));
            assert!(ids.insert(id));
        }
        assert_eq!(ids.len(), 10_001);
        assert!((280..320).contains(&(text.len() / ids.len())));
        assert_eq!(shipments.preloaded(&Shipments::id(10_000)), None);
        assert_ne!(text, lines(&Shipments { seed: 8, ..shipments }));
    }
}
