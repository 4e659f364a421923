//! The size of a tide, and the time to encode it and to apply it, on unlike workloads.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_bucket::format::{Entry, JoinRequest, Owner, Reading, SendTiming, Tide, TideHeader};
use tidemark_bucket::{Nonce, Result};
use tidemark_crdt::{
    Change, CommitMode, Decision, Json, LogId, Op, Position, Receipt, RowKey, Write, WriteKey,
    gather,
};

use crate::shipments::Shipments;

const TIDE: u64 = 3_000_000;
const NOW_MS: u64 = 1_800_000_000_000;
const REPEATS: usize = 25;
/// A replica is taken to have cached one in this many of a tide's rows.
const CACHED_ONE_IN: usize = 100;
/// The saved segments of a log that its replica shows on top of the tides.
const UNCOVERED_SEGMENTS: usize = 3;
const WORDS: [&str; 12] = [
    "the", "order", "was", "sent", "late", "please", "check", "with", "our", "depot", "on", "time",
];

type Workload = fn(&mut SmallRng, &mut Shipments) -> Vec<Op>;

pub fn measure() -> Result<()> {
    println!("Bytes are for each write, and times are the best of {REPEATS}, in µs for each tide.");
    println!(
        "| Workload | Writes | Logs | Header | Rows | Receipts | Encode | Header | Apply | No row | One row | All rows |"
    );
    let standard: Workload = |_, shipments| shipments.write();
    let trials: [(&str, Workload, usize, LogId); 12] = [
        ("standard", standard, 1, 3),
        ("standard", standard, 10, 3),
        ("standard", standard, 100, 30),
        ("standard", standard, 1500, 300),
        ("standard", standard, 15_000, 1000),
        ("sessions", sessions, 1500, 300),
        ("documents", documents, 1500, 300),
        ("many tables", many_tables, 1500, 300),
        ("hot rows", hot_rows, 1500, 300),
        ("hot counters", hot_counters, 1500, 300),
        ("big sets", big_sets, 1500, 300),
        ("deletes", deletes, 1500, 300),
    ];
    trials.into_iter().try_for_each(|(name, workload, writes, logs)| {
        print!("| {name} | {writes} | {logs} ");
        measure_one(workload, writes, logs)
    })
}

fn measure_one(workload: Workload, count: usize, logs: LogId) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(2);
    let header = header(logs, random);
    let writes = writes(workload, count, &header, random);
    let encode = || {
        let rows = gather(TIDE, writes.iter().map(|(log, write)| (*log, write)));
        Tide::encode(&header, SendTiming::default(), rows)
    };
    let (key, bytes) = (header.id().key(), encode());
    let rows = Tide::decode(key, bytes.clone())?.rows.expect("there are writes");
    let index = rows.index_in_memory();
    let receipts = index.find(b"~\x01") + 1;
    let row_blocks = (0..receipts).take_while(|&block| index.separator(block)[0] != b'~').count();
    let table = tidemark_bucket::sst::Source::sst(&*rows);
    let receipt_bytes = table.blocks_range(index, row_blocks..receipts).count();
    let table_bytes = table.meta.size() as usize;
    for size in [bytes.len() - table_bytes, table_bytes - receipt_bytes, receipt_bytes] {
        print!("| {:.1} ", size as f64 / count as f64);
    }
    let read = |blocks, step| {
        let blocks = rows.decode(blocks).expect("it was just encoded");
        let entries = blocks.iter().flat_map(|it| (0..it.count()).map(move |at| (it, at)));
        entries.step_by(step).for_each(|(block, at)| _ = black_box(block.value(at)));
    };
    let times = [
        best_time(encode),
        best_time(|| Tide::decode_header(key, &bytes)),
        best_time(|| read(0..row_blocks, CACHED_ONE_IN)),
        best_time(|| rows.decode(0..1)),
        best_time(|| read(0..1, usize::MAX)),
        best_time(|| read(0..receipts, 1)),
    ];
    times.iter().for_each(|time| print!("| {:.0} ", time.as_secs_f64() * 1e6));
    println!("|");
    Ok(())
}

fn best_time<T>(work: impl Fn() -> T) -> Duration {
    let time = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    (0..REPEATS).map(time).min().unwrap_or_default()
}

fn header(logs: LogId, random: &mut SmallRng) -> TideHeader {
    let mut header = TideHeader { tide: TIDE, ..TideHeader::first(Nonce(7)) };
    for log in 1..=logs {
        let region = ["us-east", "eu-west", "ap-south"][random.random_range(0..3)];
        let join = JoinRequest::new(&format!("replica-{}", random.random_range(0..logs)), region);
        let floor = TIDE - random.random_range(2..10);
        let read_at_ms = NOW_MS + 300 - 50 * (TIDE - floor);
        let time_s = read_at_ms / 1000;
        let clock = Reading { time_s, uptime_s: time_s + TIDE / 20 - NOW_MS / 1000 };
        let owner = Owner::new(floor, Nonce(random.random()), join);
        header
            .owners
            .insert(log, Owner { clock, open_from: WriteKey::open_from(read_at_ms), ..owner });
        header.vector.logs.insert(log, 60_000 + random.random_range(0..6000));
    }
    header
}

/// Half of the logs have a segment in a tide. One client beside each makes a library's keys.
fn writes(
    workload: Workload,
    count: usize,
    header: &TideHeader,
    random: &mut SmallRng,
) -> Vec<(LogId, Write)> {
    let mut shipments = Shipments::new(400_000_000);
    let logs: Vec<_> = header.owners.iter().step_by(2).collect();
    let write = |number: usize| {
        let (&log, owner) = logs[number * logs.len() / count];
        let timestamp = NOW_MS - 50 * (TIDE - owner.floor) + random.random_range(0..100);
        let name = format!("{:012x}{:x}@{log}", owner.nonce.0 >> 16, 70_000 + number);
        let key = WriteKey::new(NOW_MS / 1000, &name).expect("the key is well formed");
        let decision = Decision::SavedAtHome(header.vector.logs[&log]);
        let receipt = Receipt {
            decision,
            checksum: random.random(),
            hash: tidemark_crdt::RequestHash::Xxh3,
            proposal: None,
            until: None,
        };
        let receipt = Some((key.receipt_row().clone(), receipt));
        let seen = owner.floor + random.random_range(0..2);
        let write = Write::new(seen, timestamp, workload(random, &mut shipments));
        (
            log,
            Write {
                commit_mode: CommitMode { is_proposal: false, receipt, ..CommitMode::default() },
                ..write
            },
        )
    };
    let mut writes: Vec<_> = (0..count).map(write).collect();
    for of_log in writes.chunk_by_mut(|a, b| a.0 == b.0) {
        let earlier =
            (0..UNCOVERED_SEGMENTS * of_log.len()).flat_map(|_| workload(random, &mut shipments));
        stamp(of_log, header, &Vec::from_iter(earlier));
    }
    writes
}

/// Stamps one segment's writes as a replica would whose own uncovered segments have `earlier`.
fn stamp(writes: &mut [(LogId, Write)], header: &TideHeader, earlier: &[Op]) {
    let (half, mut arrivals) = (writes.len() / 2, BTreeMap::new());
    for (index, (log, write)) in writes.iter_mut().enumerate() {
        write.seq = header.vector.logs[log];
        write.order.tie = *arrivals.entry(write.timestamp).and_modify(|tie| *tie += 1).or_insert(0);
        let saved = Position { log: *log, seq: write.seq - 2 - u64::from(index < half) };
        write.past = write.past.clone().with(saved);
        let is_affected = |op: &Op| {
            let replaces = !matches!(op.change, Change::Incr { .. } | Change::Add { .. });
            earlier.iter().any(|it| it.row == op.row && (replaces || it.change == Change::Delete))
        };
        write.needs_only_tides = !write.ops.iter().any(is_affected);
    }
}

fn op(table: &str, key: &str, change: Change) -> Op {
    Op { row: RowKey::new(table, key).expect("the key is well formed"), change }
}

fn set(field: &str, value: impl serde::Serialize) -> Change {
    Change::Set { field: field.into(), value: Json::of(&value).expect("the value is small") }
}

/// Random keys, and values that do not compress.
fn sessions(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    let key = format!("session:{:032x}:state", random.random::<u128>());
    let token: String = (0..200).map(|_| random.random_range('#'..='Z')).collect();
    let until = NOW_MS + random.random_range(0..100_000);
    vec![op("cache", &key, set("token", token)), op("cache", &key, set("until", until))]
}

/// Values of some kilobytes of text.
fn documents(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    let length = random.random_range(50..1000);
    let text: Vec<_> = (0..length).map(|_| WORDS[random.random_range(0..WORDS.len())]).collect();
    let key = format!("/users/{}/notes/{}", random.random::<u16>(), random.random::<u8>());
    vec![op("files", &key, set("body", text.join(" ")))]
}

/// Few field names or values occur twice.
fn many_tables(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    let one = |_| {
        let table = format!("tenant_{}", random.random_range(0..5000));
        let field = format!("metric_{}", random.random_range(0..2000));
        op(&table, &random.random::<u16>().to_string(), set(&field, random.random::<f32>()))
    };
    (0..3).map(one).collect()
}

fn hot_rows(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    let key = random.random_range(0..5).to_string();
    let change = Change::Incr { field: "views".into(), by: random.random_range(1..100) };
    vec![op("totals", &key, change), op("totals", &key, set("last", random.random::<u16>()))]
}

fn hot_counters(random: &mut SmallRng, shipments: &mut Shipments) -> Vec<Op> {
    hot_rows(random, shipments)[..1].to_vec()
}

fn big_sets(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    let (field, member) = ("followers".into(), format!("u{}", random.random::<u32>()).into());
    let change = match random.random_bool(0.8) {
        true => Change::Add { field, member },
        false => Change::Remove { field, member },
    };
    vec![op("accounts", &random.random_range(0..3).to_string(), change)]
}

fn deletes(random: &mut SmallRng, _: &mut Shipments) -> Vec<Op> {
    vec![op("queue", &format!("{:012}", random.random_range(0..5000)), Change::Delete)]
}
