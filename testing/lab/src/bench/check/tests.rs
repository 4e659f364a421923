//! The checker must catch planted wrong answers, and must never reject a right one.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::conflicts::judge;
use super::history::{Answer, Bounds, Dot, NEVER, Version, Write};
use super::journal::WriteRecord;
use super::row::{Change, Row};

/// A write by replica `log`, which had seen tide `seen` and was gathered in `tide`.
fn saved(log: u64, seen: u64, tide: u64, changes: &[Change]) -> Write {
    Write {
        replica: Some(log as usize),
        dot: Some(Dot { log, seq: tide }),
        tide: Bounds { earliest: tide, latest: tide },
        seen: Bounds { earliest: seen, latest: seen },
        token: None,
        sent_at: tide,
        known_saved_at: tide,
        changes: changes.to_vec(),
    }
}

fn unknown(log: u64, seen: u64, changes: &[Change]) -> Write {
    let tide = Bounds { earliest: seen + 1, latest: NEVER };
    let seen = Bounds { earliest: seen, latest: NEVER };
    Write { dot: None, tide, seen, ..saved(log, 0, 0, changes) }
}

fn set(value: u64) -> Change {
    Change::Set("r".into(), Some(value))
}

fn incr(by: i128) -> Change {
    Change::Incr("c".into(), by)
}

fn member(adds: bool) -> Change {
    Change::Member("s".into(), "m".into(), adds)
}

/// The row that has exactly these fields.
fn row(fields: &[Change]) -> Option<Row> {
    let mut row = Row::default();
    for field in fields.iter().cloned() {
        match field {
            Change::Set(name, value) => row.registers.extend(value.map(|value| (name, value))),
            Change::Incr(name, by) => *row.counters.entry(name).or_default() += by,
            Change::Member(name, member, _) => drop(row.sets.insert(name, vec![member])),
            Change::Delete => {}
        }
    }
    (row != Row::default()).then_some(row)
}

fn at(tide: u64, fields: &[Change]) -> Answer {
    Answer { replica: 9, version: Version { tide, plus: Vec::new() }, row: row(fields) }
}

fn allows(writes: &[Write], answer: Answer) -> bool {
    judge(&mut writes.to_vec(), &[answer]).is_empty()
}

#[test]
fn without_concurrency_only_one_answer_is_right() {
    let preloaded = Write::preloaded(row(&[set(1), incr(10)]).unwrap());
    let writes = [preloaded, saved(1, 1, 2, &[set(2), incr(1)]), saved(2, 2, 3, &[set(3)])];
    assert!(allows(&writes, at(1, &[set(1), incr(10)])));
    assert!(allows(&writes, at(3, &[set(3), incr(11)])));
    assert!(!allows(&writes, at(3, &[set(2), incr(11)])), "an old value");
    assert!(!allows(&writes, at(2, &[set(3), incr(11)])), "a value from the future");
    assert!(!allows(&writes, at(3, &[set(3), incr(10)])), "a lost increment");
    assert!(!allows(&writes, at(3, &[set(3), incr(12)])), "an increment counted twice");
    assert!(!allows(&writes, at(3, &[set(3), incr(11), member(true)])), "a refused write");
    assert!(!allows(&writes, at(3, &[])), "a lost row");
}

#[test]
fn either_concurrent_value_may_win_but_equal_versions_must_agree() {
    let mut writes = [saved(1, 1, 2, &[set(1)]), saved(2, 1, 3, &[set(2)])];
    assert!(allows(&writes, at(3, &[set(1)])) && allows(&writes, at(3, &[set(2)])));
    assert_eq!(judge(&mut writes, &[at(3, &[set(1)]), at(3, &[set(2)])]).len(), 1);
}

#[test]
fn a_delete_beats_all_that_has_not_seen_it() {
    let writes = [
        saved(1, 0, 1, &[incr(1)]),
        saved(2, 1, 2, &[Change::Delete]),
        saved(3, 1, 3, &[incr(2)]),
        saved(1, 2, 4, &[incr(4)]),
    ];
    assert!(allows(&writes, at(3, &[])) && allows(&writes, at(4, &[incr(4)])));
    assert!(!allows(&writes, at(3, &[incr(1)])), "a deleted row is back");
    assert!(!allows(&writes, at(4, &[incr(6)])), "a concurrent write beat the delete");
}

#[test]
fn a_write_that_waits_has_seen_its_token_but_maybe_not_the_rest_of_that_tide() {
    let token = Some(Dot { log: 1, seq: 3 });
    let seen = Bounds { earliest: 1, latest: 3 };
    let waited = Write { token, seen, ..saved(2, 0, 4, &[incr(1)]) };
    let after_delete_in = |log| [saved(log, 1, 3, &[Change::Delete]), waited.clone()];
    assert!(allows(&after_delete_in(1), at(4, &[incr(1)])));
    assert!(!allows(&after_delete_in(1), at(4, &[])), "it lost to its own session's delete");
    assert!(allows(&after_delete_in(3), at(4, &[])), "a delete that came meanwhile may win");
}

fn record(saved: Dot) -> WriteRecord {
    WriteRecord {
        replica: None,
        after: Version::default(),
        saved: Some(saved),
        answered_at: 0,
        sent_at: 0,
        is_answered_by_replica: true,
        first_row: true,
    }
}

#[test]
fn a_write_need_not_have_seen_a_segment_of_its_log_that_only_another_replica_had_shown() {
    for (is_answered_by_replica, may_stay) in [(true, false), (false, true)] {
        let add = saved(1, 0, 2, &[member(true)]);
        let record = WriteRecord { is_answered_by_replica, ..record(add.dot.unwrap()) };
        let add = Write { known_saved_at: record.known_saved_at(), ..add };
        let writes = [add, saved(1, 1, 3, &[member(false)])];
        assert_eq!(allows(&writes, at(3, &[member(true)])), may_stay);
    }
}

#[test]
fn only_the_last_segment_of_a_session_is_beyond_its_tokens_tide() {
    let [tide, first, second, own] = [0, 1, 2, 3].map(|log| Dot { log, seq: 5 });
    let past = |plus: &[Dot]| {
        let after = Version { tide: 1, plus: plus.to_vec() };
        WriteRecord { after, ..record(own) }.foreign_past(own)
    };
    assert_eq!(past(&[first, second]), (vec![first], Some(second)));
    assert_eq!(past(&[first, own]), (vec![first], None));
    assert_eq!(past(&[first, tide]), (vec![first, tide], None));
}

#[test]
fn a_remove_takes_out_only_the_adds_that_it_has_seen() {
    let add = saved(1, 0, 2, &[member(true)]);
    for (seen, stays) in [(1, true), (2, false)] {
        let writes = [add.clone(), saved(2, seen, 3, &[member(false)])];
        assert_eq!(allows(&writes, at(3, &[member(true)])), stays);
        assert_eq!(allows(&writes, at(3, &[])), !stays);
    }
}

#[test]
fn an_unknown_write_appears_wholly_and_once_or_not_at_all() {
    let writes = [unknown(1, 1, &[set(1), incr(5)])];
    assert!(allows(&writes, at(5, &[])) && allows(&writes, at(5, &[set(1), incr(5)])));
    assert!(!allows(&writes, at(5, &[set(1)])), "half of it");
    assert!(!allows(&writes, at(5, &[set(1), incr(3)])), "part of an increment");
    assert!(!allows(&writes, at(5, &[set(1), incr(10)])), "twice");
    assert!(!allows(&writes, at(1, &[set(1), incr(5)])), "before it was sent");
}

#[test]
fn own_segments_count_before_any_tide_has_them() {
    let writes = [saved(1, 1, 4, &[incr(1)]), saved(1, 1, 5, &[incr(2)])];
    let version = Version { tide: 1, plus: vec![Dot { log: 1, seq: 4 }] };
    let own = |sum| Answer { version: version.clone(), ..at(1, &[incr(sum)]) };
    assert!(allows(&writes, own(1)) && !allows(&writes, own(3)));
}

#[test]
fn values_are_compared_as_json() {
    let parse = |value: &str| {
        Row::parse(&format!(r#"{{"table":"t","key":"k","registers":{{"r":{value}}}}}"#)).unwrap()
    };
    assert_eq!(parse(r#"{"a": 1, "b": null}"#), parse(r#"{"b":null,"a":1}"#));
    assert_eq!(parse(r#""\u00e9""#), parse(r#""é""#));
    assert_ne!(parse("1"), parse(r#""1""#));

    let (id, row) = parse("null");
    let ops = r#"[{"op":"set","table":"t","key":"k","field":"r","value":null}]"#;
    assert_eq!(Change::parse_all(ops).unwrap()[&id], row.into_changes());
}

/// The one right answer, from exact knowledge of every write. Later writes have higher timestamps.
fn oracle(writes: &[Write], tide: u64) -> Option<Row> {
    let saw = |a: &Write, b: &Write| {
        b.tide.latest <= a.seen.latest || (a.replica == b.replica && b.dot < a.dot)
    };
    let included = || writes.iter().filter(|write| write.tide.latest <= tide);
    let deletes = || included().filter(|write| write.changes[0] == Change::Delete);
    let counted = || included().filter(|write| deletes().all(|delete| saw(write, delete)));
    let removed = |add: &Write| counted().any(|it| it.changes[0] == member(false) && saw(it, add));
    let remains = |write: &Write| match write.changes[0] {
        Change::Member(_, _, adds) => adds && !removed(write),
        _ => true,
    };
    let fields = counted().filter(|write| remains(write)).map(|write| write.changes[0].clone());
    row(&fields.collect::<Vec<_>>())
}

fn random_history(random: &mut SmallRng) -> Vec<Write> {
    let mut logs = [(0, 0); 3];
    let write = |now: u64| {
        let log = random.random_range(0..logs.len());
        let (seen, tide) = &mut logs[log];
        *seen = now.saturating_sub(random.random_range(0..4)).max(*seen);
        *tide = (now + random.random_range(1..4)).max(*tide + 1);
        let changes = [set(now), incr(1 << now), member(true), member(false), Change::Delete];
        saved(log as u64, *seen, *tide, &[changes[random.random_range(0..5)].clone()])
    };
    (1..25).map(write).collect()
}

/// The same write as a client might know it.
fn with_uncertainty(write: &Write, random: &mut SmallRng) -> Write {
    let mut widen = |exact: Bounds| Bounds {
        earliest: exact.earliest.saturating_sub(random.random_range(0..2)),
        latest: exact.latest + random.random_range(0..2),
    };
    let (mut tide, seen) = (widen(write.tide), widen(write.seen));
    tide.earliest = tide.earliest.max(seen.earliest + 1);
    if random.random_bool(0.1) {
        return unknown(write.replica.unwrap() as u64, seen.earliest, &write.changes);
    }
    Write { tide, seen, ..write.clone() }
}

#[test]
fn random_histories_pass_and_their_planted_errors_do_not() {
    for seed in 0..1000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut writes = random_history(random);
        let answers = (0..40).map(|tide| Answer { row: oracle(&writes, tide), ..at(tide, &[]) });
        let mut answers: Vec<Answer> = answers.collect();

        let mut uncertain: Vec<Write> =
            writes.iter().map(|write| with_uncertainty(write, random)).collect();
        assert_eq!(judge(&mut uncertain, &answers), [], "seed {seed}");

        let planted = random.random_range(0..answers.len());
        let row = answers[planted].row.get_or_insert_default();
        *row.counters.entry("c".into()).or_default() += 1 << random.random_range(1..25);
        let caught: BTreeSet<usize> = judge(&mut writes, &answers).iter().map(|it| it.0).collect();
        assert_eq!(caught, BTreeSet::from([planted]), "seed {seed}");
    }
}
