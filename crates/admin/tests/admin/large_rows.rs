//! Rows that are stored in parts, through import, export and verify.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde_json::json;
use tidemark_admin::{Error, export, import};
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Change, Op, Row, RowValue};

use crate::test_db::{TestDb, export_with, incr, row};

/// So little memory that a line of a megabyte is sorted on disk, and its row spans files.
fn low_memory() -> import::Options {
    import::Options { memory: 256 << 10, file_size: 100 << 10, ..Default::default() }
}

fn noise(n: u64) -> String {
    format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// A line of about 1.5 MB, in the least convenient order and with repeated members.
fn long_line(key: &str) -> String {
    let list = |count: u64, item: fn(u64) -> String| {
        let mut items: Vec<_> = (0..count).map(item).collect();
        items.shuffle(&mut StdRng::seed_from_u64(1));
        items.join(", ")
    };
    let members = list(20_100, |n| json!(format!("{}\0\"é", noise(n % 20_000))).to_string());
    let counters = list(9000, |n| format!(r#""c{n}": -1{n}00000000000000000000"#));
    let registers = list(9000, |n| format!(r#""r{n}": [1e400, "{}"]"#, noise(n)));
    let ranks = list(4500, |n| format!(r#""r{}": {}"#, 2 * n, n as i64 - 9));
    format!(
        r#" {{"ranks": {{{ranks}}}, "sets": {{"s": [{members}], "none": [], "z": ["", "a"]}}, "counters": {{{counters}}}, "registers": {{"first": 1, {registers}, "last": null}}, "key": "{key}", "table": "t"}} "#
    )
}

/// What an export must print for `line`, by way of a whole row in memory.
fn normalized(line: &str) -> String {
    let value: RowValue = serde_json::from_str(line).unwrap();
    let key = value.check().unwrap();
    serde_json::to_string(&Row::from(value).value(&key)).unwrap() + "\n"
}

fn short_line(key: &str) -> String {
    json!({"table": "t", "key": key, "counters": {"n": 1}}).to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_line_in_any_order_comes_back_as_a_short_one_would() {
    let lines = [short_line("a"), long_line("b"), long_line("b\\u0000"), short_line("c")];
    let blank = " ".repeat(200_000);
    let input = [&lines[3], &lines[2], &blank, &lines[0], &lines[1]].map(String::as_str).join("\n");
    for options in [low_memory(), import::Options::default()] {
        let db = TestDb::new().await;
        assert_eq!(db.import(&input, &options).await.unwrap().rows, 4);
        assert_eq!(db.problems().await, []);
        let expected: String = lines.iter().map(|line| normalized(line)).collect();
        assert!(db.export().await.unwrap() == expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_long_line_is_named() {
    let (good, db) = (long_line("b"), TestDb::new().await);
    let endless = format!(r#"{{"key": "{}"#, "x".repeat(17 << 20));
    for (bad, reason) in [
        (good[..good.len() - 2].to_owned(), "EOF"),
        (good.clone() + "{}", "trailing"),
        (good.replace("\"r8\"", "\"r 8\""), "field name"),
        (good.replace("\"key\"", "\"colour\""), "unknown field"),
        (good.replace("\"counters\"", "\"registers\""), "duplicate field"),
        (good.replace("\"key\": \"b\",", ""), "missing field"),
        (long_line("a"), "already on line 1"),
        (endless, "far too long"),
    ] {
        let input = [long_line("a"), bad, short_line("c")].join("\n");
        match db.import(&input, &low_memory()).await {
            Err(Error::BadLine { line: 2, why }) if why.contains(reason) => {}
            other => panic!("expected {reason}, and got {other:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_joins_the_parts_in_the_snapshot_the_tides_and_the_logs() {
    let mut db = TestDb::in_use().await;
    let change = |members: std::ops::Range<u64>, is_add: bool| {
        let op = |n| {
            let (field, member) = ("s".into(), noise(n).repeat(30).into());
            let change = if is_add {
                Change::Add { field, member }
            } else {
                Change::Remove { field, member }
            };
            Op { row: row("k1500"), change }
        };
        members.map(op).collect::<Vec<_>>()
    };
    db.push(1, change(0..1000, true)).await;
    db.tide().await;
    db.compact().await;
    db.push(2, change(500..1400, false)).await;
    db.tide().await;
    db.push(1, vec![incr("k1500", 1)]).await;
    db.tide().await;
    db.push(1, change(900..1900, true)).await;
    let exported = db.export().await.unwrap();
    db.tide().await;
    assert!(exported == db.expected());
    assert_eq!(db.problems().await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_a_file_of_a_large_row_costs_that_row_whole_or_not_at_all() {
    let lines = [short_line("a"), long_line("b"), short_line("c")];
    let skipping = export::Options { skip_corrupt: true, ..Default::default() };
    // The first byte of a file is in its envelope, and the last is in a part.
    for (number, in_part, is_lost) in [(0, true, true), (0, false, false), (2, false, true)] {
        let db = TestDb::new().await;
        db.import(&lines.join("\n"), &low_memory()).await.unwrap();
        let files = db.files().await;
        let file = files.iter().filter(|file| file.meta.parts_size > 0).nth(number).unwrap();
        db.flip_with_twin(file.key(), |size| if in_part { size - 1 } else { 0 }).await;
        assert_eq!(db.named().await, file.name.keys());

        let (text, done) = export_with(&db.bucket, &skipping, Arc::new(())).await.unwrap();
        let kept = lines.iter().filter(|line| !is_lost || **line != lines[1]);
        assert!(text == kept.map(|line| normalized(line)).collect::<String>());
        let skipped: Vec<_> = done.skipped.into_iter().map(|lost| lost.0).collect();
        assert_eq!(skipped, Vec::from_iter(is_lost.then(|| KeyRange::of_key(row("b").as_bytes()))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_deadline_in_a_long_line_is_reported() {
    let input = [short_line("a"), long_line("b").replace(r#""first": 1"#, r#""_expires": 1"#)];
    let imported = TestDb::new().await.import(&input.join("\n"), &low_memory()).await.unwrap();
    let expected = import::Lines { rows: 1, first_line: 2 };
    assert_eq!(imported.invalid_deadlines, Some(expected));
}
