//! The cases: each makes a new call, with its right answer.

use serde_json::{Value, json};

use super::call::{Call, Guard, Op, tags_of};
use super::data::{Data, TABLE, prefix_of, row};

pub struct Case {
    pub name: &'static str,
    pub make: fn(&mut Data) -> Made,
}

pub struct Expected {
    pub answer: Value,
    /// What a later read must find under each of these keys.
    pub rows_written: Vec<(String, Value)>,
}

type Made = (Call, Expected);

const fn case(name: &'static str, make: fn(&mut Data) -> Made) -> Case {
    Case { name, make }
}

/// The reads come first, so their answers are those of the imported rows.
pub const ALL: &[Case] = &[
    case("get, warm", |data| get(data.hot_key(5), false, data)),
    case("get, from the disk", |data| get(data.any_key(), false, data)),
    case("get, a missing row", |data| get(data.new_key("none/"), false, data)),
    case("get, strong", |data| get(data.hot_key(5), true, data)),
    case("get, a row of 700 kB", |data| get(data.large_key(), false, data)),
    case("fields, the same row", fields),
    case("read 10 rows, warm", |data| read(10, |data| data.hot_key(20), data)),
    case("read 1,000 rows, warm", |data| read(1000, |data| data.hot_key(1000), data)),
    case("read 1,000 rows, from the disk", |data| read(1000, Data::any_key, data)),
    case("scan 5 rows", |data| scan(data.small_group(), false, data)),
    case("scan 5,000 rows", |data| scan(0, false, data)),
    case("scan 5 rows in reverse", |data| scan(data.small_group(), true, data)),
    case("scan 5,000 rows in reverse", |data| scan(0, true, data)),
    case("query 5 rows", |data| query(data.small_group(), data)),
    case("query 5,000 rows", |data| query(0, data)),
    case("count 5,000 rows", |data| answered(Call::Count { group: 0 }, data.rows_of(0).len())),
    case("tables", |_| answered(Call::Tables, [TABLE])),
    case("digest of 55,000 rows", |data| answered(Call::Digest, data.rows.len())),
    case("write, one set", |data| set(1, Data::value, Guard::None, data)),
    case("write, a value of 60 kB", |data| set(1, |it| it.text(60_000).into(), Guard::None, data)),
    case("write 1,000 rows", |data| set(1000, Data::value, Guard::None, data)),
    case("write, one ranked set", |data| set_ranked(1, data)),
    case("write 1,000 ranked rows", |data| set_ranked(1000, data)),
    case("write, every operation", every_operation),
    case("write, if_exists", increment_existing),
    case("write, with an own key", |data| {
        set(1, Data::value, Guard::Key { key: data.new_key("job/") }, data)
    }),
    case("write, with a condition", |data| set(1, Data::value, Guard::IfMissing, data)),
    case("write and watch 1 row", |data| watch(1, data)),
    case("write and watch 1,000 rows", |data| watch(1000, data)),
];

fn answered(call: Call, answer: impl Into<Value>) -> Made {
    (call, Expected { answer: answer.into(), rows_written: Vec::new() })
}

fn written(ops: Vec<Op>, guard: Guard, rows_written: Vec<(String, Value)>) -> Made {
    (Call::Write { ops, guard }, Expected { answer: Value::Null, rows_written })
}

fn get(key: String, is_strong: bool, data: &Data) -> Made {
    let row = data.rows.get(&key).cloned();
    answered(Call::Get { key, is_strong }, row)
}

fn fields(data: &mut Data) -> Made {
    let key = data.large_key();
    let tags = tags_of(std::slice::from_ref(&data.rows[&key]));
    answered(Call::Fields { key }, tags)
}

fn read(count: usize, key: fn(&mut Data) -> String, data: &mut Data) -> Made {
    let keys = Vec::from_iter((0..count).map(|_| key(data)));
    let rows = Value::from_iter(keys.iter().map(|key| data.rows[key].clone()));
    answered(Call::Read { keys, is_strong: false }, rows)
}

fn scan(group: u32, reverse: bool, data: &Data) -> Made {
    let mut rows = data.rows_of(group);
    if reverse {
        rows.reverse();
    }
    answered(Call::Scan { prefix: prefix_of(group), reverse }, rows)
}

fn query(group: u32, data: &Data) -> Made {
    answered(Call::Query { group }, data.rows_of(group))
}

/// Operations that make `count` rows under `prefix`, in key order, and those rows.
fn new_rows(
    prefix: &str,
    count: usize,
    value: fn(&mut Data) -> Value,
    data: &mut Data,
) -> (Vec<Op>, Vec<(String, Value)>) {
    let new_row = |number| {
        let (key, value) = (format!("{prefix}{number:04}"), value(data));
        let row = row(&key, json!({"v": value}), json!({}), json!({}));
        (Op::new("set", &key, ["v".into(), value]), (key, row))
    };
    (0..count).map(new_row).unzip()
}

fn set(count: usize, value: fn(&mut Data) -> Value, guard: Guard, data: &mut Data) -> Made {
    let (ops, rows) = new_rows(&data.new_key("new/"), count, value, data);
    written(ops, guard, rows)
}

fn set_ranked(count: usize, data: &mut Data) -> Made {
    let (mut ops, mut rows) = new_rows(&data.new_key("new/"), count, Data::value, data);
    for (rank, (op, (_, row))) in (1_800_000_000_000..).zip(ops.iter_mut().zip(&mut rows)) {
        (op.rank, row["ranks"]) = (Some(rank), json!({"v": rank}));
    }
    written(ops, Guard::None, rows)
}

fn every_operation(data: &mut Data) -> Made {
    let [key, deleted] = [(); 2].map(|()| data.new_key("new/"));
    let ops = vec![
        Op::new("set", &key, ["v".into(), 1.into()]),
        Op::new("expire", &key, [3600.into()]),
        Op::new("unset", &key, [tidemark_crdt::DEADLINE_FIELD.into()]),
        Op::new("incr", &key, ["n".into(), 7.into()]),
        Op::new("add", &key, ["tags".into(), "a".into()]),
        Op::new("add", &key, ["tags".into(), "b".into()]),
        Op::new("remove", &key, ["tags".into(), "a".into()]),
        Op::new("delete", &deleted, []),
    ];
    let row = row(&key, json!({"v": 1}), json!({"n": 7}), json!({"tags": ["b"]}));
    written(ops, Guard::None, vec![(key, row), (deleted, Value::Null)])
}

fn increment_existing(data: &mut Data) -> Made {
    let key = data.any_key();
    let row = data.rows.entry(key.clone()).or_default();
    row["counters"]["more"] = (row["counters"]["more"].as_u64().unwrap_or(0) + 1).into();
    written(
        vec![Op::new("incr", &key, ["more".into(), 1.into()])],
        Guard::IfExists,
        vec![(key, row.clone())],
    )
}

fn watch(count: usize, data: &mut Data) -> Made {
    let prefix = data.new_key("watched/");
    let (ops, rows_written) = new_rows(&prefix, count, Data::value, data);
    let answer = rows_written.iter().map(|(key, _)| key.clone()).collect();
    (Call::Watch { prefix, ops }, Expected { answer, rows_written })
}
