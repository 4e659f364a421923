//! Applying the lines of `changes` in order gives the database's rows.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidemark_admin::history::At;
use tidemark_admin::history::changes::{self, Show};
use tidemark_admin::{Error, Selection};
use tidemark_crdt::{Change, Json, Op, TideNo};
use tidemark_places::Places;

use crate::test_db::{TestDb, row};

/// No write has missed more tides than this.
const MAX_BEHIND: u64 = 3;

/// Each register, counter and member, by its row's key, its kind and its name.
type Elements = BTreeMap<(String, &'static str, String), Value>;

async fn lines(db: &TestDb, after: TideNo, show: Show) -> Result<Vec<Value>, Error> {
    let (places, mut out) = (Places::from(&db.bucket), Vec::new());
    let (from, to) = (At::Tide(after), At::Tide(db.header.tide - 1));
    changes::print(&places, &from, Some(&to), &Selection::default(), show, &mut out).await?;
    Ok(str::from_utf8(&out).unwrap().lines().map(|it| it.parse().unwrap()).collect())
}

fn apply(elements: &mut Elements, line: &Value) {
    let key = line["key"].as_str().unwrap();
    let at = |kind, name: &str| (key.to_owned(), kind, name.to_owned());
    let entries = |name| line[name].as_object().into_iter().flatten();
    let texts = |list: &Value| {
        Vec::from_iter(
            list.as_array().into_iter().flatten().map(|it| it.as_str().unwrap().to_owned()),
        )
    };
    elements.retain(|(other, ..), _| line["deleted"] != true || other != key);
    elements.extend(entries("set").map(|(name, value)| (at("register", name), value.clone())));
    texts(&line["unset"]).iter().for_each(|name| drop(elements.remove(&at("register", name))));
    for name in entries("set").map(|it| it.0.clone()).chain(texts(&line["unset"])) {
        elements.remove(&at("rank", &name));
    }
    elements.extend(entries("ranks").map(|(name, rank)| (at("rank", name), rank.clone())));
    for (name, by) in entries("incr") {
        let sum = elements.entry(at("counter", name)).or_insert(json!(0));
        *sum = json!(sum.as_i64().unwrap() + by.as_i64().unwrap());
    }
    elements.extend(texts(&line["add"]["s"]).iter().map(|it| (at("member", it), json!(true))));
    texts(&line["remove"]["s"]).iter().for_each(|it| drop(elements.remove(&at("member", it))));
}

fn elements_of(db: &TestDb) -> Elements {
    let mut elements = Elements::new();
    for row in db.expected().lines().map(|it| it.parse::<Value>().unwrap()) {
        let line = json!({"key": row["key"], "set": row["registers"], "ranks": row["ranks"], "incr": row["counters"], "add": row["sets"]});
        apply(&mut elements, &line);
    }
    elements
}

fn set(value: u64) -> Change {
    Change::Set { field: "r".into(), value: Json::of(&value).unwrap() }
}

async fn with_two_logs() -> TestDb {
    let mut db = TestDb::new().await;
    for name in ["near", "far"] {
        db.admit(name);
    }
    for _ in 0..=MAX_BEHIND {
        db.tide().await;
    }
    db
}

#[tokio::test(start_paused = true)]
async fn a_replay_from_any_tide_gives_the_rows_of_every_later_one() {
    check_replays(set).await;
}

#[tokio::test(start_paused = true)]
async fn a_replay_gives_the_ranks_too() {
    let rank = |value: u64| (!value.is_multiple_of(8)).then_some(value as i64 % 5);
    check_replays(|value| Change::set("r".into(), Json::of(&(value % 3)).unwrap(), rank(value)))
        .await;
}

async fn check_replays(set: impl Fn(u64) -> Change) {
    let (mut db, mut states) = (with_two_logs().await, BTreeMap::new());
    for step in 0..300u64 {
        for log in [1, 2] {
            let random = xxhash_rust::xxh3::xxh3_64(&(2 * step + u64::from(log)).to_le_bytes());
            let [key, kind, behind, value] = [0, 16, 32, 48].map(|bits| random >> bits & 0xffff);
            let (field, member) = ("s".into(), (value % 2).to_string().into());
            let change = match kind % 10 {
                0 => Change::Delete,
                1..=3 => set(value),
                4 => Change::Unset { field: "r".into() },
                5 => Change::Incr { field: "n".into(), by: value as i64 % 3 - 1 },
                6 | 7 => Change::Add { field, member },
                _ => Change::Remove { field, member },
            };
            let ops = vec![Op { row: row(&format!("k{}", key % 2)), change }];
            db.push_behind(log, behind % (MAX_BEHIND + 1), ops).await;
        }
        db.header.tidemark = db.header.tide - MAX_BEHIND;
        db.tide().await;
        states.insert(db.header.tide, elements_of(&db));
    }
    db.tide().await;
    for (&after, state) in states.iter().step_by(7) {
        let (mut replayed, lines) =
            (state.clone(), lines(&db, after, Show::Effects).await.unwrap());
        for (&tide, expected) in states.range(after..) {
            lines.iter().filter(|it| it["tide"] == tide).for_each(|it| apply(&mut replayed, it));
            assert_eq!(replayed, *expected, "from tide {after} to tide {tide}");
        }
    }
}

/// The lines after a tide, where a later write loses to one from before that tide.
async fn after_the_winner(is_winner_swept: bool, show: Show) -> Result<Vec<Value>, Error> {
    let mut db = with_two_logs().await;
    db.push(1, vec![Op { row: row("k"), change: set(1) }]).await;
    db.tide().await;
    db.tide().await;
    if is_winner_swept {
        db.compact().await;
    }
    let after = db.header.tide;
    db.push_behind(2, 3, vec![Op { row: row("k"), change: set(2) }]).await;
    db.tide().await;
    db.tide().await;
    lines(&db, after, show).await
}

#[tokio::test(start_paused = true)]
async fn a_write_that_lost_shows_on_request_and_is_never_judged_without_its_rival() {
    assert!(after_the_winner(false, Show::Effects).await.unwrap().is_empty());
    let shown = after_the_winner(false, Show::AlsoLost).await.unwrap();
    assert_eq!((&shown[0]["lost"], &shown[0]["set"]), (&json!({"set": {"r": 2}}), &Value::Null));

    let refused = after_the_winner(true, Show::Effects).await.unwrap_err();
    assert!(refused.to_string().contains("may have lost to an earlier one"), "{refused}");
}

#[tokio::test(start_paused = true)]
async fn a_rank_loses_to_one_that_is_only_in_the_snapshot() {
    let ranked = |rank| {
        let change = Change::set("r".into(), Json::of(&"v").unwrap(), Some(rank));
        vec![Op { row: row("k"), change }]
    };
    let mut db = with_two_logs().await;
    db.push(1, ranked(9)).await;
    db.tide().await;
    db.tide().await;
    db.compact().await;
    let after = db.header.tide;
    for rank in [3, 10] {
        db.push(2, ranked(rank)).await;
        db.tide().await;
    }
    db.tide().await;
    let shown = lines(&db, after, Show::AlsoLost).await.unwrap();
    assert_eq!(shown[0]["lost"], json!({"set": {"r": "v"}, "ranks": {"r": 3}}));
    assert_eq!((&shown[0]["set"], &shown[1]["ranks"]), (&Value::Null, &json!({"r": 10})));
}

#[tokio::test(start_paused = true)]
async fn each_write_that_loses_within_its_tide_shows_on_request() {
    let ranked = |rank| Op {
        row: row("k"),
        change: Change::set("r".into(), Json::of(&rank).unwrap(), Some(rank)),
    };
    let mut db = with_two_logs().await;
    db.compact().await;
    let after = db.header.tide;
    db.push(1, [2, 3, 1].map(ranked).into()).await;
    db.push(1, vec![Op { row: row("gone"), change: set(7) }]).await;
    db.push(2, vec![ranked(4), Op { row: row("gone"), change: Change::Delete }]).await;
    db.tide().await;
    db.tide().await;
    let shown = lines(&db, after, Show::AlsoLost).await.unwrap();
    let mut lost = Vec::from_iter(shown.iter().filter_map(|it| it["lost"]["set"]["r"].as_i64()));
    lost.sort_unstable();
    assert_eq!(lost, [1, 2, 3, 7]);
    assert_eq!(lines(&db, after, Show::Effects).await.unwrap().len(), 2);
}
