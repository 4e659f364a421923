//! Histories that each break one promise. Most are first shown to be fine up to their last call.

use serde_json::{Value, json};

use super::script::{Script, answer, failure, refused, row, saved, the_row, unknown};
use crate::torture::Promise;
use crate::torture::api::{Answer, Digest, Op, Outcome, Pull, Query, RowId, Scan, Write};
use crate::torture::history::{Cut, Event, Exchange, History, SECOND};
use crate::torture::mark::Mark;

const NO_ROW: Value = Value::Null;

fn mark(number: u64) -> Op {
    Mark::op(&the_row(), number)
}

fn marks(sum: u64) -> Value {
    json!({ "counters": { "mark-0": sum } })
}

fn status(value: &str) -> Value {
    json!({ "registers": { "status": value } })
}

/// Session 1 has saved mark 0 as the first segment of log 0.
fn one_saved_write() -> Script {
    let mut script = Script::default();
    script.write(1, [mark(0)], saved(0, 1));
    script
}

fn cut_off() -> Script {
    let mut script = Script::default();
    script.event(Event::Cut(Cut {
        replica: 0,
        reads: true,
        writes: true,
        from: 0,
        until: 60 * SECOND,
    }));
    script
}

#[test]
fn a_saved_write_is_lost() {
    let mut script = one_saved_write();
    script.get(2, [0, 0], NO_ROW).is_fine().get(2, [1, 0], NO_ROW).breaks(Promise::Saved);
}

#[test]
fn a_write_is_saved_into_a_slot_that_readers_have_passed() {
    let mut script = Script::default();
    script.get(2, [5, 0], NO_ROW).write(1, [mark(0)], saved(0, 3)).breaks(Promise::Saved);
}

#[test]
fn a_saved_write_counts_twice() {
    one_saved_write().get(2, [1, 0], marks(2)).breaks(Promise::Once);
}

#[test]
fn an_unknown_write_may_count_once_but_not_twice() {
    let mut script = Script::default();
    script.write(1, [mark(0)], unknown()).get(2, [0, 0], NO_ROW).get(2, [1, 0], marks(1)).is_fine();
    script.get(2, [2, 0], marks(2)).breaks(Promise::Once);
}

#[test]
fn an_unknown_write_appears_and_vanishes() {
    let mut script = Script::default();
    script.write(1, [mark(0)], unknown()).get(2, [1, 0], marks(1));
    script.get(3, [2, 0], NO_ROW).breaks(Promise::Atomic);
}

#[test]
fn half_of_a_write_is_visible() {
    let other = RowId::new("cargo", "2");
    let mut script = Script::default();
    script.write(1, [mark(0), Mark::op(&other, 0)], unknown());
    let half = answer([1, 0], [row(&the_row(), marks(1)), None]);
    script.read(2, Query::Batch(vec![the_row(), other]), half).breaks(Promise::Atomic);
}

#[test]
fn a_refused_write_appears() {
    let mut script = Script::default();
    script.write(1, [mark(0)], refused()).get(2, [1, 0], marks(1)).breaks(Promise::Refused);
}

#[test]
fn a_read_shows_more_than_its_version() {
    one_saved_write().get(2, [0, 0], marks(1)).breaks(Promise::Vector);
}

#[test]
fn a_session_misses_its_own_write() {
    one_saved_write().get(1, [0, 0], NO_ROW).breaks(Promise::Session);
}

#[test]
fn a_session_goes_backward() {
    let mut script = one_saved_write();
    script.get(2, [1, 0], marks(1)).get(3, [0, 0], NO_ROW).is_fine();
    script.get(2, [0, 0], NO_ROW).breaks(Promise::Session);
}

#[test]
fn a_write_is_visible_before_its_cause() {
    let mut script = one_saved_write();
    script.write(1, [mark(1)], saved(1, 1)).get(2, [0, 1], marks(4)).breaks(Promise::Session);
}

#[test]
fn a_strong_read_misses_a_saved_write() {
    let read = Exchange::Read(Query::Get(the_row()), Pull::Strong, Ok(answer([0, 0], [None])));
    one_saved_write().call(2, read).breaks(Promise::Strong);
}

#[test]
fn a_deleted_row_comes_back() {
    let mut script = Script::default();
    script.write(1, [the_row().set("status", "booked")], saved(0, 1));
    script.write(2, [the_row().delete()], saved(1, 1)).get(3, [1, 1], NO_ROW).is_fine();
    script.get(3, [9, 9], status("booked")).breaks(Promise::Deleted);
}

#[test]
fn a_write_that_may_have_seen_a_delete_is_first_hidden_and_then_shown() {
    let mut script = Script::default();
    script.write(1, [the_row().delete()], saved(0, 1)).write(2, [mark(0)], saved(1, 1));
    script.get(3, [1, 1], NO_ROW).is_fine().get(3, [2, 2], marks(1)).breaks(Promise::Deleted);
}

#[test]
fn a_write_survives_a_delete_that_it_cannot_have_seen() {
    let mut script = Script::default();
    script.write(1, [the_row().delete()], saved(0, 1)).write(2, [mark(0)], saved(1, 1));
    script.get(3, [0, 1], marks(1)).is_fine().get(3, [1, 1], marks(1)).breaks(Promise::Deleted);
}

#[test]
fn a_register_keeps_a_value_that_a_later_write_had_seen() {
    let mut script = Script::default();
    script.write(1, [the_row().set("status", "booked")], saved(0, 1));
    script.write(1, [the_row().set("status", "loaded")], saved(1, 1));
    script.get(2, [1, 1], status("booked")).breaks(Promise::Conflicts);
}

#[test]
fn a_write_need_not_see_a_delete_in_its_log_unless_that_was_saved_before_it_was_sent() {
    let history = |is_concurrent: bool| {
        let mut script = Script::default();
        script.write(1, [the_row().delete()], saved(1, 1)).write(2, [mark(0)], saved(1, 2));
        if is_concurrent {
            script.history.calls[1].sent = 0;
        }
        script.get(3, [0, 2], Value::Null);
        script
    };
    history(true).is_fine();
    history(false).breaks(Promise::Saved);
}

#[test]
fn a_write_must_see_a_delete_in_its_log_only_if_its_own_replica_has_shown_that() {
    let history = |reader: usize| {
        let mut script = Script::default();
        script.write(1, [the_row().delete()], saved(1, 1)).get(2, [0, 1], Value::Null);
        script.write(3, [mark(0)], saved(1, 2)).get(4, [0, 2], Value::Null);
        let calls = &mut script.history.calls;
        calls[0].answered = calls[2].answered;
        (calls[0].replica, calls[1].replica, calls[2].replica) = (0, reader, 0);
        script
    };
    history(1).is_fine();
    history(0).breaks(Promise::Saved);
}

#[test]
fn concurrent_register_writes_take_turns_winning() {
    let mut script = Script::default();
    script.write(1, [the_row().set("status", "booked")], saved(0, 1));
    script.write(2, [the_row().set("status", "loaded")], saved(1, 1));
    script.get(3, [1, 1], status("booked")).is_fine();
    script.get(3, [2, 2], status("loaded")).breaks(Promise::Conflicts);
}

#[test]
fn a_remove_beats_a_concurrent_add() {
    let mut script = Script::default();
    script.write(1, [the_row().remove("tags", "red")], saved(0, 1));
    script.write(2, [the_row().add("tags", "red")], saved(1, 1));
    script.get(3, [1, 1], NO_ROW).breaks(Promise::Conflicts);
}

#[test]
fn a_counter_at_zero_vanishes() {
    let mut script = Script::default();
    script.write(1, [the_row().incr("scans", 0)], saved(0, 1));
    script.get(2, [1, 0], NO_ROW).breaks(Promise::Conflicts);
}

#[test]
fn equal_versions_give_different_rows() {
    let mut script = Script::default();
    script.write(1, [the_row().add("tags", "red")], saved(0, 1));
    script.write(2, [the_row().remove("tags", "red")], saved(1, 1));
    script.get(3, [1, 1], NO_ROW).is_fine();
    script.get(4, [1, 1], json!({ "sets": { "tags": ["red"] } })).breaks(Promise::Vector);
}

#[test]
fn a_digest_changes_without_a_write() {
    let digest = |seqs, hash: &str| Answer {
        digest: Some(Digest { digest: hash.to_owned(), rows: 1 }),
        ..answer(seqs, [])
    };
    let mut script = one_saved_write();
    script.read(2, Query::Digest, digest([0, 0], "a")).read(2, Query::Digest, digest([1, 0], "b"));
    script.is_fine().read(2, Query::Digest, digest([7, 7], "c")).breaks(Promise::Vector);
}

#[test]
fn a_scan_skips_a_row() {
    let scan = |after: Option<&str>| {
        let (table, prefix) = ("cargo".to_owned(), String::new());
        Query::Scan(Scan { table, prefix, after: after.map(str::to_owned), limit: 10 })
    };
    let mut script = one_saved_write();
    script.read(2, scan(Some("1")), answer([1, 0], [])).is_fine();
    script.read(2, scan(None), answer([1, 0], [])).breaks(Promise::Saved);
}

#[test]
fn a_conditional_write_recreates_a_deleted_row() {
    let mut script = one_saved_write();
    script.write(1, [the_row().delete()], saved(0, 2));
    script.write(1, Write { ops: vec![mark(1)], if_exists: true }, saved(0, 3));
    script.breaks(Promise::IfExists);
}

#[test]
fn a_conditional_write_is_refused_though_its_row_exists() {
    let guarded = |number| Write { ops: vec![mark(number)], if_exists: true };
    let no_row = || Outcome::Refused(failure(409, "no_such_row"));
    let mut script = one_saved_write();
    script.write(2, guarded(1), no_row()).is_fine();
    script.write(1, guarded(2), no_row()).breaks(Promise::IfExists);
}

#[test]
fn a_cut_off_replica_says_saved() {
    cut_off().write(1, [mark(0)], saved(0, 1)).breaks(Promise::Saved);
}

#[test]
fn a_cut_off_replica_is_slow_to_notice() {
    let late_calls = [
        Exchange::Write([mark(1)].into(), unknown()),
        Exchange::Ready(true),
        Exchange::Read(Query::Get(the_row()), Pull::Recent, Ok(answer([0, 0], [None]))),
    ];
    for exchange in late_calls {
        let mut script = cut_off();
        script.write(1, [mark(0)], unknown()).call(1, Exchange::Ready(true)).is_fine();
        script.now = 5 * SECOND;
        script.call(2, exchange).breaks(Promise::CutOff);
    }
}

#[test]
fn a_healed_replica_is_slow_to_save() {
    let healed = Event::Healed { replica: 0, at: 0 };
    one_saved_write().event(healed.clone()).is_fine();
    let mut script = Script { now: 10 * SECOND, ..Script::default() };
    script.event(healed).write(1, [mark(0)], saved(0, 1)).breaks(Promise::Recovery);
}

#[test]
fn a_healed_replica_only_answers_a_keyed_write_that_another_may_have_saved() {
    let mut script = one_saved_write();
    script.history.calls[0].is_keyed = true;
    script.event(Event::Healed { replica: 0, at: 0 }).breaks(Promise::Recovery);
}

#[test]
fn a_restarted_replica_answers_from_its_old_disk() {
    let mut old = answer([0, 0], [None]);
    old.version.tide = 0;
    let mut script = Script::default();
    script.get(1, [0, 0], NO_ROW).read(2, Query::Get(the_row()), old).is_fine();
    script.event(Event::Restart { replica: 0, at: SECOND }).breaks(Promise::CatchUp);
}

#[test]
fn an_answer_is_a_500_or_an_empty_row() {
    let crash = Outcome::Unknown(failure(500, "internal"));
    Script::default().write(1, [mark(0)], crash).breaks(Promise::Interface);
    Script::default().get(1, [0, 0], json!({})).breaks(Promise::Interface);
}

#[test]
fn a_history_breaks_the_same_promise_after_being_saved_and_loaded() {
    let mut script = one_saved_write();
    script.write(
        1,
        [the_row().incr("big", i64::MAX), the_row().incr("big", i64::MAX)],
        saved(0, 2),
    );
    script.get(2, [2, 0], json!({ "counters": { "mark-0": 2, "big": u64::MAX - 1 } }));
    let dir = tempfile::tempdir().unwrap();
    script.history.save(dir.path()).unwrap();
    script.history = History::load(dir.path()).unwrap();
    script.breaks(Promise::Once);
}
