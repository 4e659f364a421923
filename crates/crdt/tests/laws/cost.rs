//! No join is quadratic.
//!
//! These tests read no clock. Each takes about a second, at a size where a join that visits or
//! moves every entry for each operation takes many minutes.

use tidemark_crdt::{
    Change, Json, LogId, Op, Past, Position, Row, RowKey, RowValue, Text, TideNo, Write, gather,
};

const MANY: u32 = 500_000;

fn key() -> RowKey {
    RowKey::new("t", "k").unwrap()
}

fn write(seen: TideNo, timestamp: u32, change: Change) -> Write {
    Write::new(seen, timestamp.into(), vec![Op { row: key(), change }])
}

/// A write in the segment `seq` of `log`, which has seen tide 1 and that log's earlier segments.
fn in_log(log: LogId, seq: u64, timestamp: u32, change: Change) -> (LogId, Write) {
    let past = Past::of_tides(1).with(Position { log, seq: seq - 1 });
    (log, Write { past, seq, ..write(1, timestamp, change) })
}

/// Names that sort in the opposite order of their numbers, so that each new one goes first.
fn name(number: u32) -> Text {
    format!("{:07}", MANY - number).into()
}

fn set(field: Text, value: u32) -> Change {
    Change::Set { field, value: Json::of(&value).unwrap() }
}

/// The row that `writes` make in `tide`, after it was stored.
fn gathered(tide: TideNo, writes: impl Iterator<Item = (LogId, Write)>) -> Row {
    let writes: Vec<_> = writes.collect();
    let (_, row) = gather(tide, writes.iter().map(|(log, write)| (*log, write))).next().unwrap();
    let mut bytes = Vec::new();
    row.encode(&mut bytes);
    Row::decode(&bytes).unwrap()
}

/// What a read returns when `layer` is all there is.
fn read(layer: Row) -> RowValue {
    let mut row = Row::default();
    row.join(layer, 0);
    row.value(&key()).unwrap()
}

#[test]
fn one_tide_with_many_fields_of_one_row() {
    let row = gathered(2, (0..MANY).map(|n| (1, write(1, 1, set(name(n), n)))));
    assert_eq!(read(row).registers.len(), MANY as usize);
}

#[test]
fn many_tides_with_one_field_each_while_readers_hold_the_row() {
    let mut row = Row::default();
    for n in 0..MANY / 2 {
        let (tide, _held) = (TideNo::from(n) + 2, row.clone());
        let change = match n % 2 {
            0 => Change::Incr { field: name(n), by: 1 },
            _ => Change::Add { field: "s".into(), member: name(n) },
        };
        row.join(gathered(tide, [(1, write(tide - 1, n, change))].into_iter()), 0);
    }
    let value = row.value(&key()).unwrap();
    assert_eq!(value.counters.len() + value.sets["s"].len(), MANY as usize / 2);
}

#[test]
fn a_counter_with_many_causal_contexts() {
    let increment = || Change::Incr { field: "n".into(), by: 1 };
    let row = gathered(9, (1..=2 * MANY).rev().map(|log| in_log(log, 2, 1, increment())));
    assert_eq!(read(row).counters["n"], (2 * MANY).into());
}

#[test]
fn a_register_with_many_candidates_that_outrank_many_writes_without_context() {
    let with_context = (1..=MANY).rev().map(|log| in_log(log, 2, MANY + log, set("r".into(), log)));
    let without_context = (0..MANY).map(|n| (MANY + 1, write(8, n, set("r".into(), 0))));
    let row = gathered(9, with_context.chain(without_context));
    assert_eq!(read(row).registers["r"], Json::of(&MANY).unwrap());
}

#[test]
fn a_register_with_many_values_and_many_writes_that_have_each_seen_one() {
    let older = (1..=MANY).rev().map(|log| in_log(log, 2, MANY + log, set("r".into(), log)));
    let newer = (2..=MANY).map(|log| in_log(log, 3, 1, set("r".into(), 0)));
    assert_eq!(read(gathered(9, older.chain(newer))).registers["r"], Json::of(&1).unwrap());
}

#[test]
fn a_member_with_many_adds_and_many_removes_that_have_each_seen_one() {
    let (field, member) = (Text::from("s"), Text::from("m"));
    let add = Change::Add { field: field.clone(), member: member.clone() };
    let remove = Change::Remove { field, member };
    let adds = (1..=MANY).rev().map(|log| in_log(log, 2, 1, add.clone()));
    let removes = (2..=MANY).map(|log| in_log(log, 3, 1, remove.clone()));
    assert_eq!(read(gathered(9, adds.chain(removes))).sets["s"], ["m"]);
}
