//! `repair` says what is lost, acts only when told to, and never guesses.

use std::sync::Arc;
use std::time::Duration;

use tidemark_admin::repair::{Finding, Remedy, repair};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{Entry, Seal, Tide};
use tidemark_bucket::{Nonce, ObjectKey, generation_marks};
use tidemark_crdt::Position;
use tidemark_log::{PutOutcome, put_slot, store_saved_mark};

use crate::test_db::{TestDb, delete, incr, row};

/// Repairs the one piece of damage at `key`, having checked that a dry run leaves it alone.
async fn repair_one(db: &TestDb, key: ObjectKey) -> Finding {
    let before = db.bucket.get(key).await.unwrap();
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap().remove(0);
    assert!(plan.problem.key == key && !plan.applied, "{plan}");
    assert_eq!(db.bucket.get(key).await.unwrap(), before);
    let done = repair(&db.bucket, true, Arc::new(())).await.unwrap().remove(0);
    assert_eq!(done.remedy, plan.remedy);
    done
}

#[tokio::test(start_paused = true)]
async fn the_seal_of_an_interrupted_repair_is_no_evidence_for_the_next() {
    let mut db = TestDb::in_use().await;
    let bad = db.push(2, vec![incr("unknown", 1)]).await;
    db.pipelined = true;
    db.push(2, vec![incr("never-saved", 1)]).await;
    db.truncate(bad, Seal::SIZE as usize).await;
    let damaged = db.bytes(bad).await;
    let first = repair_one(&db, bad).await;
    assert!(matches!(first.remedy, Remedy::Retire(_)), "{first}");

    // As if it had stopped after sealing the end of the log.
    db.bucket.put(bad, damaged).await.unwrap();
    assert_eq!(repair_one(&db, bad).await.remedy, first.remedy);
}

#[tokio::test(start_paused = true)]
async fn a_log_is_retired_at_what_may_have_been_a_seal_and_its_paused_owner_can_save_no_more() {
    let mut db = TestDb::in_use().await;
    db.push(2, vec![incr("kept", 1)]).await;
    let bad = db.push(2, vec![incr("unknown", 1)]).await;
    // If a seal won the slot before this segment, the writes in it were never saved.
    db.pipelined = true;
    db.push(2, vec![incr("a", 1), delete("b")]).await;
    db.truncate(bad, Seal::SIZE as usize).await;

    let done = repair_one(&db, bad).await;
    let Remedy::Retire(lost) = &done.remedy else { panic!("{done}") };
    assert_eq!((lost.log, lost.first, lost.last, &lost.unreadable[..]), (2, 3, 4, &[3..=3][..]));
    assert_eq!(lost.rows, [row("a"), row("b")].into());
    assert!(done.applied && done.to_string().contains("sydney-2"));
    assert_eq!(db.problems().await, []);

    let next = ObjectKey::Segment(Position { log: 2, seq: 5 });
    assert_eq!(
        put_slot(&db.bucket, next, "a segment".into()).await,
        PutOutcome::Sealed(Seal::BY_REPAIR)
    );
    // A paused gatherer may have read the segment while it was intact, and is fenced off too.
    let tide = ObjectKey::Tide(db.header.term, db.header.tide + 1);
    assert!(matches!(put_slot(&db.bucket, tide, "a tide".into()).await, PutOutcome::Sealed(_)));
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_object_that_is_larger_than_a_seal_is_taken_for_a_segment() {
    for is_attested in [true, false] {
        let mut db = TestDb::in_use().await;
        let bad = db.push(2, vec![incr("unknown", 1)]).await;
        db.pipelined = !is_attested;
        db.push(2, vec![incr("later", 1)]).await;
        db.flip(bad, |size| size / 2).await;

        let done = repair_one(&db, bad).await;
        assert!(matches!(done.remedy, Remedy::Skip { .. }), "{done}");
        assert!(db.export().await.unwrap().contains("later"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_repaired_meanwhile_does_not_hide_a_later_bad_one() {
    let mut db = TestDb::in_use().await;
    let repaired = db.push(2, vec![incr("kept", 1)]).await;
    let bad = db.push(2, vec![incr("unknown", 1)]).await;
    let whole = db.bytes(repaired).await;
    for key in [repaired, bad] {
        db.flip(key, |size| size / 2).await;
    }

    let put_back = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        db.bucket.put(repaired, whole).await.unwrap();
    };
    let (findings, ()) = tokio::join!(repair(&db.bucket, true, Arc::new(())), put_back);
    let findings = findings.unwrap();
    let outcomes: Vec<_> = findings.iter().map(|it| (it.problem.key, it.applied)).collect();
    assert_eq!(outcomes, [(bad, true), (repaired, false)]);
    assert_eq!(db.problems().await, []);
}

#[tokio::test]
async fn a_bad_segment_that_a_tide_includes_costs_nothing() {
    let mut db = TestDb::in_use().await;
    let segment = db.push(1, vec![incr("a", 1)]).await;
    db.tide().await;
    db.flip(segment, |size| size / 2).await;
    assert_eq!(repair_one(&db, segment).await.remedy, Remedy::Unneeded);
    let report = verify(&db.bucket, Arc::new(())).await.unwrap();
    assert!(report.is_harmless && report.problems.len() == 1, "{report:?}");

    let needed = db.push(1, vec![incr("a", 1)]).await;
    db.flip(needed, |size| size / 2).await;
    assert!(!verify(&db.bucket, Arc::new(())).await.unwrap().is_harmless);
}

/// Two tides that each hold writes of both logs to the same rows. Returns the first.
async fn two_busy_tides(db: &mut TestDb) -> ObjectKey {
    db.push(2, vec![delete("k0007"), incr("hub", 1)]).await;
    db.push(1, vec![incr("hub", 2)]).await;
    db.push(1, vec![delete("k0007")]).await;
    db.admit("london-3");
    let first = db.tide().await;
    db.push_behind(1, 1, vec![incr("hub", 4), incr("k0007", 1)]).await;
    db.push_behind(2, 1, vec![incr("hub", 8)]).await;
    db.push(2, vec![incr("k0007", 16)]).await;
    db.admit("sydney-4");
    db.tide().await;
    first
}

#[tokio::test]
async fn a_tide_whose_header_survives_is_rebuilt_byte_for_byte() {
    let mut db = TestDb::in_use().await;
    let tide = two_busy_tides(&mut db).await;
    let original = db.bytes(tide).await;
    assert_eq!(Tide::decode(tide, original.clone()).unwrap().announcements.awaited_homes, [2]);
    db.truncate(tide, original.len() - 9).await;
    assert_eq!(repair_one(&db, tide).await.remedy, Remedy::Rebuild);
    assert_eq!(db.bytes(tide).await, original);
}

#[tokio::test]
async fn a_tide_whose_header_is_lost_is_rebuilt_from_the_cut_in_the_next() {
    let mut db = TestDb::in_use().await;
    let tide = two_busy_tides(&mut db).await;
    let (original, _) = Tide::decode_header(tide, &db.bytes(tide).await).unwrap();
    db.truncate(tide, 0).await;
    assert_eq!(repair_one(&db, tide).await.remedy, Remedy::Rebuild);
    assert_eq!(Tide::decode_header(tide, &db.bytes(tide).await).unwrap().0, original);
    assert!(db.export().await.unwrap() == db.expected());
    assert_eq!(db.problems().await, []);
}

#[tokio::test]
async fn a_rebuilt_tide_has_a_write_that_the_next_one_overwrites() {
    let set = |value: u8| {
        let value = tidemark_crdt::Json::of(&value).unwrap();
        let change = tidemark_crdt::Change::Set { field: "f".into(), value };
        vec![tidemark_crdt::Op { row: crate::test_db::row("new"), change }]
    };
    let mut db = TestDb::in_use().await;
    let seen = db.header.tide;
    db.push_behind(1, 0, set(1)).await;
    let lost = db.tide().await;
    let original = db.bytes(lost).await;
    db.push_behind(1, db.header.tide - seen, set(2)).await;
    db.tide().await;
    db.lose(&[lost]).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert_eq!(db.bytes(lost).await, original);
}

#[tokio::test]
async fn a_rebuilt_tide_makes_a_strong_read_wait_for_a_drain_that_began_after_its_request() {
    for is_in_lost_tide in [true, false] {
        let mut db = TestDb::in_use().await;
        let asked = db.header.tide + if is_in_lost_tide { 1 } else { 2 };
        let mut tides = Vec::new();
        for _ in 0..2 {
            if db.header.tide + 1 == asked {
                db.header.drain_asked = asked;
            }
            tides.push(db.tide().await);
        }
        db.lose(&tides[..1]).await;
        assert_eq!(db.repaired().await, [Remedy::Rebuild]);
        let (rebuilt, _) = Tide::decode_header(tides[0], &db.bytes(tides[0]).await).unwrap();
        assert_eq!(rebuilt.drain_asked, if is_in_lost_tide { asked } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_tide_is_not_guessed_at_if_its_header_is_lost() {
    let mut db = TestDb::in_use().await;
    db.push(1, vec![incr("a", 1)]).await;
    let tide = db.tide().await;
    db.flip(tide, |_| 12).await;
    let done = repair_one(&db, tide).await;
    assert!(matches!(done.remedy, Remedy::Truncate { .. }) && done.applied);
    assert!(Seal::decode(tide, &db.bytes(tide).await).is_ok());
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test]
async fn a_seal_gets_its_successor_back_from_its_own_bytes_or_from_the_tides() {
    let mut db = TestDb::in_use().await;
    let seal = db.take_over().await;
    let original = db.bytes(seal).await;
    for at in 0..original.len() {
        db.flip(seal, |_| at).await;
        assert!(repair_one(&db, seal).await.applied);
        assert_eq!(db.bytes(seal).await, original);
    }
    // The repairs have given the seal a copy.
    db.lose(&[db.copy(seal).await]).await;
    db.truncate(seal, 7).await;
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap().remove(0);
    assert!(matches!(plan.remedy, Remedy::Truncate { .. }), "its successor may yet resume");

    db.take_over().await;
    db.tide().await;
    assert!(repair_one(&db, seal).await.applied);
    assert_eq!(db.bytes(seal).await, original);

    db.compact().await;
    db.truncate(seal, 7).await;
    assert!(repair_one(&db, seal).await.applied);
    assert_eq!(db.problems().await, []);
}

#[tokio::test(start_paused = true)]
async fn damage_after_a_bad_tide_is_repaired_in_the_same_run() {
    let mut db = TestDb::in_use().await;
    let tide = two_busy_tides(&mut db).await;
    let segment = db.push(1, vec![incr("a", 1)]).await;
    for key in [tide, segment] {
        db.flip(key, |size| size - 1).await;
    }
    let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    assert!(findings.len() == 2 && findings.iter().all(|finding| finding.applied));
    assert_eq!(db.problems().await, []);
}

#[tokio::test]
async fn a_bad_snapshot_file_is_left_alone_and_its_lost_keys_are_named() {
    let db = TestDb::in_use().await;
    let file = db.files().await[0].key();
    db.flip_with_twin(file, |_| 20).await;
    let done = repair_one(&db, file).await;
    assert!(done.is_open() && done.to_string().contains(r#"rows from "t/k0000" to"#), "{done}");
}

#[tokio::test]
async fn a_bad_snapshot_file_or_twin_costs_nothing_and_is_stored_again_from_the_other() {
    let db = TestDb::in_use().await;
    for key in db.files().await[0].name.keys() {
        for is_lost in [true, false] {
            match is_lost {
                true => db.lose(&[key]).await,
                false => db.flip(key, |_| 20).await,
            }
            assert!(db.export().await.unwrap() == db.expected());
            assert_eq!(db.named().await, [key]);
            assert_eq!(db.repaired().await, [Remedy::RestoreFile]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_tide_beyond_the_end_of_the_chain_is_harmless() {
    let mut db = TestDb::in_use().await;
    db.pipelined = true;
    let (never_stored, behind) = (db.tide().await, db.tide().await);
    db.lose(&[never_stored]).await;
    db.flip(behind, |size| size / 2).await;
    assert_eq!(repair_one(&db, behind).await.remedy, Remedy::Unneeded);
    let report = verify(&db.bucket, Arc::new(())).await.unwrap();
    assert!(report.is_harmless && report.problems.len() == 1, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_a_log_that_only_a_lost_history_admitted_is_deleted() {
    let db = TestDb::in_use().await;
    let next_log = db.bucket.manifest().await.unwrap().value.header.vector.next_log;
    let [known, lost] = [1, next_log + 5].map(|log| Position { log, seq: 1 });
    for last in [known, lost] {
        store_saved_mark(&db.bucket, last, Nonce(1)).await.unwrap();
    }
    assert_eq!(db.named().await, [ObjectKey::SavedMark(lost.log)]);
    assert!(repair_one(&db, ObjectKey::SavedMark(lost.log)).await.applied);
    assert_eq!(db.named().await, []);
}

/// It would keep every process from confirming the manifest while LIST fails.
#[tokio::test(start_paused = true)]
async fn the_mark_of_a_generation_that_only_a_lost_history_reached_is_deleted() {
    let db = TestDb::in_use().await;
    let kept = db.bucket.manifest().await.unwrap().value.generation;
    generation_marks::store(&db.bucket, 0, kept).await.unwrap();
    assert_eq!(db.named().await, []);

    generation_marks::store(&db.bucket, kept, kept + 1).await.unwrap();
    assert_eq!(db.named().await, [ObjectKey::GenerationMark(kept + 1)]);
    let done = repair_one(&db, ObjectKey::GenerationMark(kept + 1)).await;
    assert!(matches!(done.remedy, Remedy::Discard { objects: 1, has_snapshot: true, .. }));
    assert_eq!(db.named().await, []);
}
