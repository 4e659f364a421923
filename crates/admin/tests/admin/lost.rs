//! `verify` names an object that the bucket has lost, and `repair` loses no more than it held.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tidemark_admin::Progress;
use tidemark_admin::repair::{Consent, Remedy, repair};
use tidemark_admin::verify::{Damage, verify};
use tidemark_bucket::format::{Entry, Manifest, Seal, Segment};
use tidemark_bucket::{Bucket, Env, FileName, InitError, Nonce, ObjectKey};
use tidemark_crdt::{Change, Json, Op, Position, Row, gather};
use tidemark_log::{NoSegment, read_saved_mark, seal_log_at, store_saved_mark};
use tokio::time::sleep;

use crate::store::{Action, Intercepted};
use crate::test_db::{TestDb, delete, incr, row};

#[tokio::test(start_paused = true)]
async fn a_lost_segment_costs_only_its_own_writes() {
    let mut db = TestDb::in_use().await;
    let mut lost = Vec::new();
    for key in ["kept-1", "gone", "gone", "kept-2", "gone", "kept-3"] {
        let segment = db.push(1, vec![incr(key, 1)]).await;
        lost.extend((key == "gone").then_some(segment));
    }
    db.lose(&lost).await;
    assert_eq!(db.named().await, lost);
    assert!(db.export().await.is_err());

    let remedies = db.repaired().await;
    assert!(
        matches!(&remedies[..], [Remedy::Skip { slots, .. }, Remedy::Skip { .. }] if *slots == (3..=4))
    );
    let text = db.export().await.unwrap();
    assert!(text.matches("kept").count() == 3 && !text.contains("gone"));
}

#[tokio::test(start_paused = true)]
async fn an_empty_segment_does_not_lift_the_tidemark_past_a_write_that_has_waited() {
    let mut db = TestDb::in_use().await;
    let owner = db.header.owners.get_mut(&1).unwrap();
    let oldest_seen = owner.oldest_seen;
    owner.floor = oldest_seen + 1;
    db.tide().await;
    let lost = db.push(1, vec![incr("gone", 1)]).await;
    db.push_behind(1, db.header.tide - oldest_seen, vec![incr("waited", 1)]).await;
    db.lose(&[lost]).await;
    assert!(matches!(db.repaired().await[..], [Remedy::Skip { .. }]));
    assert_eq!(Segment::decode(lost, db.bytes(lost).await).unwrap().oldest_seen, oldest_seen);
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_is_left_to_an_owner_that_writes_it_again() {
    let mut db = TestDb::in_use().await;
    let lost = db.push(1, vec![incr("a", 1)]).await;
    db.push(1, vec![incr("b", 1)]).await;
    let whole = db.bytes(lost).await;
    db.lose(&[lost]).await;
    let owner = async {
        sleep(Duration::from_secs(3)).await;
        assert!(db.bucket.create(lost, whole).await.unwrap());
    };
    let (findings, ()) = tokio::join!(repair(&db.bucket, true, Arc::new(())), owner);
    assert_eq!(findings.unwrap()[0].remedy, Remedy::AlreadyRepaired);
}

#[tokio::test(start_paused = true)]
async fn no_segment_is_given_up_while_its_owner_stores_them_again_one_by_one() {
    let mut db = TestDb::in_use().await;
    let mut lost = Vec::new();
    for _ in 0..20 {
        let key = db.push(1, vec![incr("a", 1)]).await;
        db.push(1, vec![incr("b", 1)]).await;
        lost.push((key, db.bytes(key).await));
        db.lose(&[key]).await;
    }
    let owner = async {
        for (key, whole) in lost {
            sleep(Duration::from_secs(3)).await;
            assert!(db.bucket.create(key, whole).await.unwrap(), "{key} was given up");
        }
    };
    let (findings, ()) = tokio::join!(repair(&db.bucket, true, Arc::new(())), owner);
    assert!(findings.unwrap().iter().all(|it| it.remedy == Remedy::AlreadyRepaired));
}

#[tokio::test(start_paused = true)]
async fn no_segment_is_given_up_while_its_log_grows() {
    let mut db = TestDb::in_use().await;
    let lost = db.push(1, vec![incr("a", 1)]).await;
    db.push(1, vec![incr("b", 1)]).await;
    db.lose(&[lost]).await;
    let bucket = db.bucket.clone();
    let idle_owner = async {
        for _ in 0..10 {
            sleep(Duration::from_secs(10)).await;
            db.push(1, vec![incr("b", 1)]).await;
        }
    };
    let (findings, ()) = tokio::join!(repair(&bucket, true, Arc::new(())), idle_owner);
    assert!(matches!(findings.unwrap()[0].remedy, Remedy::Blocked(_)));
    assert_eq!(db.named().await, [lost]);
}

#[tokio::test(start_paused = true)]
async fn corrupt_and_lost_segments_cost_only_their_own_writes() {
    let mut db = TestDb::in_use().await;
    let mut slots = Vec::new();
    for key in ["gone", "kept-1", "gone", "gone", "kept-2", "gone"] {
        slots.push(db.push(1, vec![incr(key, 1)]).await);
    }
    db.flip(slots[0], |size| size / 2).await;
    db.lose(&[slots[2]]).await;
    db.truncate(slots[3], 0).await;
    db.flip(slots[5], |size| size - 1).await;
    let skipped = db.repaired().await.into_iter().map(|remedy| match remedy {
        Remedy::Skip { slots, .. } => slots,
        // The last segment has no carrier, so the log ends before it.
        Remedy::Retire(lost) if lost.first == 7 => lost.first..=lost.last,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(skipped), [2..=2, 4..=5, 7..=7]);
    let text = db.export().await.unwrap();
    assert!(text.matches("kept").count() == 2 && !text.contains("gone"));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_retired_before_a_lost_segment_is_sealed_at_its_true_end() {
    let mut db = TestDb::in_use().await;
    let mut slots = Vec::new();
    for _ in 0..4 {
        slots.push(db.push(1, vec![incr("a", 1)]).await);
    }
    let far = ObjectKey::Segment(tidemark_crdt::Position { log: 1, seq: 5_000 });
    db.store_segment(far, db.header.tide, vec![incr("a", 1)]).await;
    db.lose(&[slots[0], slots[2]]).await;
    let [Remedy::Retire(lost)] = &db.repaired().await[..] else { panic!() };
    let unreadable = [2..=2, 4..=4, 6..=4_999];
    assert_eq!((lost.last, lost.writes, &lost.unreadable[..]), (5_000, 3, &unreadable[..]));
}

#[tokio::test]
async fn lost_and_corrupt_tides_are_put_back_from_their_copies() {
    let mut db = TestDb::in_use().await;
    let (mut tides, mut originals) = (Vec::new(), Vec::new());
    for n in 0..4 {
        db.push(1, vec![incr("a", n)]).await;
        let tide = db.tide().await;
        db.copy(tide).await;
        tides.push(tide);
        originals.push(db.bytes(tide).await);
    }
    db.lose(&tides[..2]).await;
    db.flip(tides[2], |_| 12).await;
    let mut named = db.named().await;
    named.sort();
    assert_eq!(named, tides[..3]);

    assert_eq!(db.repaired().await, vec![Remedy::RestoreTide; 3]);
    for (&tide, original) in tides.iter().zip(originals) {
        assert_eq!(db.bytes(tide).await, original);
    }
}

#[tokio::test(start_paused = true)]
async fn repairing_a_log_does_not_seal_over_a_lost_last_tide() {
    let mut db = TestDb::in_use().await;
    db.push(2, vec![incr("kept", 1)]).await;
    let last = db.tide().await;
    let original = db.bytes(db.copy(last).await).await;
    let segment = db.push_behind(1, 1, vec![incr("gone", 1)]).await;
    db.push_behind(1, 1, vec![incr("later", 1)]).await;
    db.lose(&[last, segment]).await;
    assert!(matches!(db.repaired().await[..], [Remedy::Skip { .. }]));
    assert_eq!(db.bytes(last).await, original);
}

#[tokio::test]
async fn a_lost_seal_is_not_replaced_by_the_copy_of_the_tide_that_it_beat() {
    let mut db = TestDb::in_use().await;
    let mut replaced = db.clone();
    let slot = replaced.tide().await;
    replaced.copy(slot).await;
    replaced.pipelined = true;
    replaced.tide().await;
    assert_eq!(db.take_over().await, slot);
    db.tide().await;
    assert_eq!(db.problems().await, [], "what lies behind a seal is no damage");

    let original = db.bytes(slot).await;
    db.lose(&[slot]).await;
    assert_eq!(db.named().await, [slot]);
    assert_eq!(db.repaired().await, [Remedy::Reseal]);
    assert_eq!(db.bytes(slot).await, original);
}

#[tokio::test]
async fn a_lost_seal_that_the_snapshot_has_passed_is_written_again() {
    let mut db = TestDb::in_use().await;
    let seal = db.take_over().await;
    db.tide().await;
    db.compact().await;
    let original = db.bytes(seal).await;
    db.lose(&[seal]).await;
    assert_eq!(db.named().await, [seal]);
    assert_eq!(db.repaired().await, [Remedy::Reseal]);
    assert_eq!(db.bytes(seal).await, original);
}

#[tokio::test]
async fn a_tide_that_is_lost_with_its_copy_is_rebuilt_even_if_it_began_a_term() {
    let mut db = TestDb::in_use().await;
    db.take_over().await;
    db.push(1, vec![delete("k0007")]).await;
    let lost = db.tide().await;
    db.push(2, vec![incr("k0007", 5)]).await;
    db.tide().await;
    db.lose(&[lost]).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert!(db.export().await.unwrap() == db.expected());
}

/// Loses a term's last two tides and its seal, and returns the two tides of the next term.
async fn lose_end_of_term(db: &mut TestDb) -> [ObjectKey; 2] {
    db.push(1, vec![incr("a", 1)]).await;
    let joined = db.admit("london-3");
    let mut lost = vec![db.tide().await];
    db.push(joined, vec![incr("a", 2)]).await;
    lost.push(db.tide().await);
    let seal = db.take_over().await;
    db.push(2, vec![incr("a", 4)]).await;
    let first = db.tide().await;
    db.push(1, vec![incr("a", 8)]).await;
    let second = db.tide().await;
    db.lose(&lost).await;
    db.lose(&[seal]).await;
    assert_eq!(db.named().await, lost);
    [first, second]
}

#[tokio::test(start_paused = true)]
async fn the_tides_after_lost_ones_are_kept_although_the_seal_between_is_lost() {
    let mut db = TestDb::in_use().await;
    lose_end_of_term(&mut db).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn the_writes_of_tides_that_cannot_be_rebuilt_are_gathered_again() {
    let mut db = TestDb::in_use().await;
    let after = db.header.tide;
    db.omits_cuts = true;
    let later = lose_end_of_term(&mut db).await;
    db.bucket.delete(&later).await.unwrap();

    let remedies = db.repaired_with(Consent::EndHistory).await;
    let (rows, lacks_segments, lacks_only_cuts) = ([row("a")].into(), false, true);
    assert_eq!(
        remedies[0],
        Remedy::Truncate {
            after,
            last: after + 4,
            proposals: 0,
            rows,
            lacks_segments,
            lacks_only_cuts
        }
    );
    let is_lowered = |it: &Remedy| matches!(it, Remedy::Restamp { tide, .. } if *tide == after);
    assert!(remedies.len() == 4 && remedies[1..].iter().all(is_lowered), "{remedies:?}");
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_a_log_that_lost_tides_had_admitted_still_shows_its_lost_segments() {
    let mut db = TestDb::in_use().await;
    let log = db.admit("london-3");
    let mut lost = vec![db.tide().await, db.tide().await];
    db.push(log, vec![incr("kept", 1)]).await;
    for _ in 0..3 {
        lost.push(db.push(log, vec![incr("gone", 1)]).await);
    }
    let nonce = db.header.nonce_of(log).unwrap();
    store_saved_mark(&db.bucket, Position { log, seq: 3 }, nonce).await.unwrap();
    db.lose(&lost).await;
    let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    let text = String::from_iter(findings.iter().map(ToString::to_string));
    assert!(text.contains("Lost: slots 2 to 3 of log 3"), "{text}");
    assert!(matches!(db.repaired().await[..], [Remedy::Retire(_)]));
    assert!(db.export().await.unwrap().contains("kept"));
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_is_all_that_is_left_of_a_log_is_not_deleted_without_naming_the_loss() {
    for (is_damaged, named) in [(false, "slots 1 to 3"), (true, "an unknown number of slots")] {
        let db = TestDb::in_use().await;
        store_saved_mark(&db.bucket, Position { log: 3, seq: 3 }, Nonce(3)).await.unwrap();
        if is_damaged {
            db.flip(ObjectKey::SavedMark(3), |size| size / 2).await;
        }
        let text = repair(&db.bucket, true, Arc::new(())).await.unwrap()[0].to_string();
        assert!(text.contains(&format!("Lost: {named} of log 3")), "{text}");
        assert!(!text.contains("Lost: nothing"), "{text}");
        assert_eq!(db.problems().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_an_emptied_log_is_named_if_a_later_log_is_admitted_again() {
    let mut db = TestDb::in_use().await;
    let (emptied, kept) = (db.admit("london-3"), db.admit("london-4"));
    let lost = [db.tide().await, db.tide().await];
    db.push(kept, vec![incr("kept", 1)]).await;
    let saved = Position { log: emptied, seq: 3 };
    store_saved_mark(&db.bucket, saved, db.header.nonce_of(emptied).unwrap()).await.unwrap();
    db.lose(&lost).await;
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap().remove(0);
    assert!(plan.to_string().contains("Lost: unknown writes"), "{plan}");
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_an_emptied_log_is_named_after_its_id_was_given_out_again() {
    let mut db = TestDb::in_use().await;
    // The tides that gave this id to the first owner are lost, and so are its segments.
    store_saved_mark(&db.bucket, Position { log: 3, seq: 3 }, Nonce(77)).await.unwrap();
    assert_eq!(db.admit("london-3"), 3);
    db.tide().await;
    let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    let text = String::from_iter(findings.iter().map(ToString::to_string));
    assert!(text.contains("Lost: slots 1 to 3 of log 3"), "the loss is not named: {text}");
}

/// A database whose log 3 has the mark of an earlier owner, and the nonce of its present one.
async fn with_reused_log_id() -> (TestDb, Nonce) {
    let mut db = TestDb::in_use().await;
    store_saved_mark(&db.bucket, Position { log: 3, seq: 3 }, Nonce(77)).await.unwrap();
    assert_eq!(db.admit("london-3"), 3);
    db.tide().await;
    let owner = db.header.nonce_of(3).unwrap();
    (db, owner)
}

async fn assert_earlier_log_is_named_until_its_loss_is_accepted(db: &TestDb) {
    for accept_loss in [false, true] {
        assert!(db.named().await.contains(&ObjectKey::OrphanMark(3, 3, Nonce(77))));
        let findings = repair(&db.bucket, accept_loss, Arc::new(())).await.unwrap();
        let text = String::from_iter(findings.iter().map(ToString::to_string));
        assert_eq!(text.matches("Lost: slots 1 to 3 of log 3").count(), 1, "{text}");
    }
    assert_eq!(db.problems().await, []);
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_an_earlier_owner_is_named_after_the_new_owner_has_overwritten_it() {
    let (mut db, owner) = with_reused_log_id().await;
    db.push(3, vec![incr("new", 1)]).await;
    db.push(3, vec![]).await;
    store_saved_mark(&db.bucket, Position { log: 3, seq: 1 }, owner).await.unwrap();
    assert_earlier_log_is_named_until_its_loss_is_accepted(&db).await;
    assert_eq!(read_saved_mark(&db.bucket, 3).await.unwrap().unwrap().saved_by(owner), 1);
}

#[tokio::test(start_paused = true)]
async fn the_mark_of_an_earlier_owner_is_named_after_it_was_swept_with_the_new_log() {
    for is_swept in [true, false] {
        let (mut db, owner) = with_reused_log_id().await;
        seal_log_at(&db.bucket, Position { log: 3, seq: 1 }, owner, NoSegment::Free).await.unwrap();
        if is_swept {
            db.retire(3);
            db.tide().await;
            db.compact().await;
            db.bucket.delete(&[ObjectKey::SavedMark(3)]).await.unwrap();
        }
        assert_earlier_log_is_named_until_its_loss_is_accepted(&db).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_tides_after_lost_ones_are_kept_with_the_order_of_their_writes() {
    for has_takeover in [false, true] {
        let mut db = TestDb::in_use().await;
        db.push(1, vec![incr("a", 1), delete("k0005")]).await;
        let joined = db.admit("london-3");
        let mut lost = vec![db.tide().await];
        db.push(joined, vec![incr("a", 2)]).await;
        lost.push(db.tide().await);
        if has_takeover {
            db.take_over().await;
        }
        db.push(1, vec![delete("k0007"), delete("k0008")]).await;
        db.tide().await;
        db.push(2, vec![incr("k0005", 4), incr("k0007", 4)]).await;
        db.tide().await;
        db.push(2, vec![incr("k0008", 8)]).await;
        let ungathered = db.tide().await;
        db.lose(&lost).await;
        db.lose(&[ungathered]).await;

        assert_eq!(db.repaired().await, [Remedy::Rebuild]);
        assert!(db.export().await.unwrap() == db.expected());
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_is_interrupted_around_its_seal_counts_each_write_once() {
    for has_sealed in [false, true] {
        let mut db = TestDb::in_use().await;
        db.omits_cuts = true;
        let mut tides = Vec::new();
        for by in [1, 2, 4, 8] {
            db.push(1, vec![incr("a", by)]).await;
            let key = db.tide().await;
            tides.push((key, db.bytes(key).await));
        }
        let lost: Vec<_> = tides.drain(..2).map(|(key, _)| key).collect();
        db.lose(&lost).await;
        assert!(matches!(db.repaired_with(Consent::EndHistory).await[0], Remedy::Truncate { .. }));

        for (key, bytes) in tides {
            db.bucket.put(key, bytes).await.unwrap();
        }
        if !has_sealed {
            db.lose(&lost[..1]).await;
        }
        db.repaired_with(Consent::EndHistory).await;
        assert!(db.export().await.unwrap() == db.expected());
    }
}

#[tokio::test(start_paused = true)]
async fn tides_are_not_given_up_while_a_gatherer_adds_to_them() {
    let mut db = TestDb::in_use().await;
    db.omits_cuts = true;
    let lost = [db.tide().await, db.tide().await];
    db.tide().await;
    db.lose(&lost).await;
    let bucket = db.bucket.clone();
    let gatherer = async {
        sleep(Duration::from_secs(1)).await;
        db.tide().await;
    };
    let (findings, ()) = tokio::join!(repair(&bucket, Consent::EndHistory, Arc::new(())), gatherer);
    assert!(matches!(findings.unwrap()[0].remedy, Remedy::Blocked(_)));
    assert_eq!(db.named().await, lost);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_passes_lost_tides_during_a_repair_leaves_nothing_open() {
    let mut db = TestDb::in_use().await;
    db.omits_cuts = true;
    let lost = [db.tide().await, db.tide().await];
    db.tide().await;
    db.lose(&lost).await;
    let bucket = db.bucket.clone();
    let compactor = async {
        sleep(Duration::from_secs(1)).await;
        db.compact().await;
    };
    let (findings, ()) =
        tokio::join!(repair(&bucket, Consent::EndHistory, Arc::new(())), compactor);
    let findings = findings.unwrap();
    assert!(findings.len() == 1 && findings[0].remedy == Remedy::AlreadyRepaired, "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_from_another_chain_cannot_bring_a_deleted_row_back() {
    let mut db = TestDb::in_use().await;
    let (common, mut other) = (db.header.tide, db.clone());
    let lost = [other.tide().await, other.tide().await];
    let foreign = other.push(2, vec![incr("k0007", 1), incr("kept", 1)]).await;
    other.lose(&lost).await;
    db.take_over().await;
    db.push(1, vec![delete("k0007")]).await;
    db.tide().await;

    let problems = db.problems().await;
    assert!(matches!(&problems[..], [it] if it.key == foreign && it.damage == Damage::Foreign));
    assert!(db.export().await.is_err());
    let rows = [row("k0007"), row("kept")].into();
    let restamp = Remedy::Restamp { log: 2, slots: 2..=2, writes: 1, tide: common, rows };
    assert_eq!(db.repaired().await, [restamp]);
    let text = db.export().await.unwrap();
    assert!(text.contains("kept") && !text.contains("k0007"));
}

#[tokio::test(start_paused = true)]
async fn tides_and_logs_of_another_chain_are_named_and_deleted() {
    let mut db = TestDb::in_use().await;
    let mut other = db.clone();
    let lost = [other.tide().await, other.take_over().await];
    let log = other.admit("london-3");
    let tide = other.tide().await;
    let foreign = [tide, other.copy(tide).await, other.push(log, vec![incr("a", 1)]).await];
    other.lose(&lost).await;
    db.take_over().await;
    db.tide().await;
    assert_eq!(db.named().await, foreign);
    let rows = [row("a")].into();
    assert_eq!(
        db.repaired().await,
        [Remedy::Discard { objects: 3, writes: 1, rows, has_snapshot: false, marks: vec![] }]
    );
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_a_tide_of_another_chain_are_named_before_it_is_deleted() {
    let mut db = TestDb::in_use().await;
    let mut other = db.clone();
    let mut lost = vec![other.tide().await, other.take_over().await];
    lost.push(other.push(1, vec![incr("only-there", 1)]).await);
    other.tide().await;
    other.lose(&lost).await;
    db.take_over().await;
    db.tide().await;
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap().remove(0).to_string();
    assert!(plan.contains("only-there") && !plan.contains("Lost: nothing"), "{plan}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_lacks_very_many_segments_is_retired() {
    let db = TestDb::in_use().await;
    let far = ObjectKey::Segment(tidemark_crdt::Position { log: 1, seq: 5_000_000 });
    db.store_segment(far, db.header.tide, vec![incr("a", 1)]).await;
    let [Remedy::Retire(lost)] = &db.repaired().await[..] else { panic!() };
    assert_eq!((lost.writes, &lost.unreadable[..]), (1, &[2..=4_999_999][..]));
}

/// A database in use with a copy of its manifest, and a way to connect as a new process would.
async fn with_manifest_copy() -> (TestDb, impl Fn() -> Bucket) {
    let store = Arc::new(InMemory::new());
    let db = TestDb::on(store.clone()).await.filled().await;
    db.bucket.store_manifest_copy(&db.bucket.manifest().await.unwrap().value).await.unwrap();
    (db, move || Bucket::new(store.clone(), Env::system(1)))
}

#[tokio::test]
async fn a_lost_or_corrupt_manifest_is_put_back_from_its_copy() {
    for is_lost in [false, true] {
        let (mut db, connect) = with_manifest_copy().await;
        let epoch = db.bucket.manifest().await.unwrap().value.epoch;
        match is_lost {
            true => db.lose(&[ObjectKey::Manifest]).await,
            false => db.flip(ObjectKey::Manifest, |size| size / 2).await,
        }
        db.bucket = connect();
        assert_eq!(db.named().await, [ObjectKey::Manifest]);
        assert!(matches!(db.repaired().await[..], [Remedy::RestoreManifest { .. }]));
        assert!(db.export().await.unwrap() == db.expected());
        assert!(db.bucket.manifest().await.unwrap().value.epoch > epoch + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_plan_shows_the_losses_behind_a_lost_manifest_and_a_lost_tide() {
    let (mut db, connect) = with_manifest_copy().await;
    let tide = db.tide().await;
    db.copy(tide).await;
    let segment = db.push(2, vec![incr("gone", 1)]).await;
    db.push(2, vec![incr("kept", 1)]).await;
    db.lose(&[segment, tide, ObjectKey::Manifest]).await;
    db.bucket = connect();
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
    assert!(plan.iter().any(|it| it.to_string().contains("from sydney-2")), "{plan:?}");
    assert_eq!(db.repaired().await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_loss_that_the_plan_could_not_show_is_left_for_another_run() {
    let mut db = TestDb::in_use().await;
    let log = db.admit("london-3");
    let tide = db.tide().await;
    db.copy(tide).await;
    let segment = db.push(log, vec![incr("gone", 1)]).await;
    db.push(log, vec![incr("kept", 1)]).await;
    db.lose(&[segment, tide]).await;
    let first = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    assert!(first[1].is_open() && first[1].to_string().contains("from london-3"), "{first:?}");
    assert!(matches!(db.repaired().await[..], [Remedy::Skip { .. }]));
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_announced_before_it_is_applied() {
    struct Operator(Bucket, ObjectKey, Mutex<String>);
    impl Progress for Operator {
        fn begin(&self, _: &'static str, _: Option<u64>) {}
        fn advance(&self, _: u64) {}
        fn announce(&self, text: &str) {
            assert_eq!(self.0.head(self.1).now_or_never().unwrap().unwrap(), None);
            self.2.lock().push_str(text);
        }
    }
    let mut db = TestDb::in_use().await;
    let segment = db.push(2, vec![incr("gone", 1)]).await;
    db.push(2, vec![incr("kept", 1)]).await;
    db.lose(&[segment]).await;
    let operator = Arc::new(Operator(db.bucket.clone(), segment, Mutex::default()));
    assert!(repair(&db.bucket, true, operator.clone()).await.unwrap()[0].applied);
    assert!(operator.2.lock().contains("from sydney-2"));
}

#[tokio::test]
async fn an_old_manifest_over_a_newer_one_is_replaced_by_the_newer_copy() {
    let (mut db, connect) = with_manifest_copy().await;
    let old = db.bytes(ObjectKey::Manifest).await;
    db.compact().await;
    db.bucket.store_manifest_copy(&db.bucket.manifest().await.unwrap().value).await.unwrap();
    db.bucket.put(ObjectKey::Manifest, old).await.unwrap();
    db.bucket = connect();
    assert!(matches!(db.repaired().await[..], [Remedy::RestoreManifest { .. }]));
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn a_second_history_on_an_old_manifest_is_given_up_and_its_rows_are_named() {
    for (second_tides, generations) in [(1, 0), (6, 0), (6, 1), (6, 2), (6, 9)] {
        let (mut db, connect) = with_manifest_copy().await;
        db.compact().await;
        let (old, mut second) = (db.bytes(ObjectKey::Manifest).await, db.clone());
        db.push(1, vec![incr("first", 1)]).await;
        for _ in 0..3 {
            db.tide().await;
        }
        db.compact().await;
        db.bucket.put(ObjectKey::Manifest, old).await.unwrap();
        (db.bucket, second.bucket) = (connect(), connect());
        second.take_over().await;
        let log = second.admit("london-3");
        second.tide().await;
        second.push(log, vec![incr("second", 1)]).await;
        for _ in 0..second_tides {
            second.tide().await;
        }
        let mut manifest = Manifest::decode(&db.bytes(ObjectKey::Manifest).await).unwrap();
        manifest.generation += generations;
        db.bucket.put(ObjectKey::Manifest, manifest.encode()).await.unwrap();

        let done = repair(&db.bucket, true, Arc::new(())).await.unwrap();
        let Remedy::ResumeFirstHistory { rows, .. } = &done[0].remedy else { panic!("{done:?}") };
        assert_eq!(*rows, [row("second")].into());
        db.repaired().await;
        assert!(db.export().await.unwrap() == db.expected());
    }
}

#[tokio::test]
async fn what_an_earlier_database_left_is_no_damage() {
    let store = Arc::new(InMemory::new());
    let earlier = TestDb::on(store.clone()).await.filled().await;
    let id = Manifest::decode(&earlier.bytes(ObjectKey::Manifest).await).unwrap().database;
    let db = TestDb::on(store).await.filled().await;
    let report = verify(&db.bucket, Arc::new(())).await.unwrap();
    assert_eq!(report.problems, []);
    let [other] = &report.other_databases[..] else { panic!("{report:?}") };
    assert!(other.id == id && other.folders.contains(&format!("snapshots/{id}/")));
}

#[tokio::test]
async fn the_manifest_has_a_copy_from_the_start() {
    let store = Arc::new(InMemory::new());
    let connect = || Bucket::new(store.clone(), Env::system(1));
    tidemark_bucket::init(&connect(), Default::default()).await.unwrap();
    connect().delete(&[ObjectKey::Manifest]).await.unwrap();
    assert!(repair(&connect(), true, Arc::new(())).await.unwrap()[0].applied);
    assert_eq!(verify(&connect(), Arc::new(())).await.unwrap().problems, []);
}

#[tokio::test]
async fn init_refuses_a_database_that_has_lost_its_manifest() {
    let (db, connect) = with_manifest_copy().await;
    db.lose(&[ObjectKey::Manifest]).await;
    let refusal = tidemark_bucket::init(&connect(), Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("tidemark repair"), "{refusal}");
    assert_eq!(connect().get(ObjectKey::Manifest).await.unwrap(), None);
}

#[tokio::test]
async fn init_refuses_a_database_that_has_lost_every_copy_of_its_manifest() {
    let seal = ObjectKey::Tide(Nonce(1), 2);
    let file = ObjectKey::File(FileName { epoch: 1, id: Nonce(1) });
    for key in [seal, file] {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(1));
        bucket.for_database(Nonce(0xaa)).put(key, Seal::FINAL.encode(key)).await.unwrap();
        let refusal = tidemark_bucket::init(&bucket, Default::default()).await.unwrap_err();
        assert!(matches!(refusal, InitError::LostManifestAndCopies), "{refusal}");
        assert_eq!(bucket.get(ObjectKey::Manifest).await.unwrap(), None);
    }
}

#[tokio::test]
async fn init_accepts_an_emptied_prefix_to_which_old_processes_went_on_writing() {
    let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(1));
    let segment = ObjectKey::Segment(Position { log: 1, seq: 9 });
    for key in [
        ObjectKey::Join(Nonce(1)),
        ObjectKey::Tide(Nonce(1), 9),
        ObjectKey::TideCopy(9, Nonce(1)),
        segment,
    ] {
        bucket.for_database(Nonce(0xaa)).put(key, vec![0; 100].into()).await.unwrap();
    }
    tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
}

#[tokio::test]
async fn a_lost_manifest_is_put_back_beside_what_an_earlier_database_left() {
    let (mut db, connect) = with_manifest_copy().await;
    let earlier = connect().for_database(Nonce(0xaa));
    for key in [ObjectKey::Join(Nonce(1)), ObjectKey::TideCopy(1, Nonce(1))] {
        earlier.put(key, "left behind".into()).await.unwrap();
    }
    db.lose(&[ObjectKey::Manifest]).await;
    db.bucket = connect();
    assert!(matches!(db.repaired().await[..], [Remedy::RestoreManifest { .. }]));
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test]
async fn a_seal_that_has_grown_is_told_from_a_tide_by_its_copy() {
    let mut db = TestDb::in_use().await;
    let slot @ ObjectKey::Tide(term, tide) = db.take_over().await else { unreachable!() };
    let original = db.bytes(slot).await;
    db.bucket.put(ObjectKey::TideCopy(tide, term), original.clone()).await.unwrap();
    db.tide().await;
    db.bucket.put(slot, vec![0; 4096].into()).await.unwrap();
    assert_eq!(db.repaired().await, [Remedy::Reseal]);
    assert_eq!(db.bytes(slot).await, original);
}

/// A database whose first manifest, with no rows, is put over the newest. Returns the copies of the
/// last two manifests, which name the same file. Only what that file lacks has not been swept.
async fn with_first_manifest_put_back(has_later_tide: bool) -> (TestDb, [ObjectKey; 2]) {
    let store = Arc::new(InMemory::new());
    let db = TestDb::on(store.clone()).await;
    let first = db.bytes(ObjectKey::Manifest).await;
    let mut db = db.filled().await;
    db.compact().await;
    if has_later_tide {
        db.tide().await;
    }
    db.lose(&[ObjectKey::ManifestCopy(db.bucket.manifest().await.unwrap().value.generation)]).await;
    let mut copies = Vec::new();
    for _ in 0..2 {
        let manifest = db.publish_without_copy(|same| same).await;
        db.bucket.store_manifest_copy(&manifest).await.unwrap();
        copies.push(ObjectKey::ManifestCopy(manifest.generation));
    }
    db.bucket.put(ObjectKey::Manifest, first).await.unwrap();
    db.bucket = Bucket::new(store, Env::system(1));
    (db, copies.try_into().unwrap())
}

#[tokio::test(start_paused = true)]
async fn an_old_manifest_is_replaced_by_an_earlier_copy_if_the_newest_is_damaged() {
    let (db, [_, newest]) = with_first_manifest_put_back(true).await;
    db.flip(newest, |size| size / 2).await;
    let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    assert!(matches!(findings[0].remedy, Remedy::RestoreManifest { .. }), "{findings:?}");
    assert!(findings.iter().all(|finding| !finding.is_open()), "{findings:?}");
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn the_plan_says_that_unknown_writes_are_lost_with_a_snapshot() {
    for (has_later_tide, fault) in
        [(true, "damaged"), (false, "damaged"), (true, "lost"), (false, "without its file")]
    {
        let (db, copies) = with_first_manifest_put_back(has_later_tide).await;
        for copy in copies {
            match fault {
                "damaged" => db.flip(copy, |size| size / 2).await,
                "lost" => db.lose(&[copy]).await,
                _ => {
                    let copy = Manifest::decode(&db.bytes(copy).await).unwrap();
                    db.lose(&copy.files().next().unwrap().name.keys()).await;
                }
            }
        }
        let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap().remove(0).to_string();
        assert!(plan.contains("unknown writes"), "{fault}: {plan}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_may_not_delete_the_old_tides_fails_before_it_changes_anything() {
    let store = InMemory::new();
    let mut db = TestDb::on(Arc::new(store.clone())).await.filled().await;
    db.omits_cuts = true;
    let lost = [db.tide().await, db.tide().await];
    db.tide().await;
    db.lose(&lost).await;
    let denying = Intercepted::new(|_| async { Action::Pass }).over(&store).without_deletes();
    let operator = Bucket::new(Arc::new(denying), Env::system(2));
    let plan = repair(&operator, false, Arc::new(())).await.unwrap().remove(0);
    repair(&operator, Consent::EndHistory, Arc::new(())).await.unwrap_err();
    assert_eq!(db.named().await, lost);
    assert!(plan.to_string().contains("delete"), "{plan}");
    assert!(matches!(db.repaired_with(Consent::EndHistory).await[..], [Remedy::Truncate { .. }]));
}

/// Saves a write in `log` that sets a register to its own `timestamp`.
async fn push_set(
    db: &mut TestDb,
    log: u32,
    timestamp: u64,
    seen: u64,
    plus: Option<Position>,
) -> Position {
    let change = Change::Set { field: "v".into(), value: Json::of(&timestamp).unwrap() };
    let key = db.push(log, vec![Op { row: row("a"), change }]).await;
    let ObjectKey::Segment(at) = key else { unreachable!() };
    let mut segment = Segment::decode(key, db.bytes(key).await).unwrap();
    segment.oldest_seen = seen;
    let write = Arc::make_mut(&mut segment.writes[0]);
    (write.timestamp, write.seq, write.needs_only_tides) = (timestamp, at.seq, false);
    write.past.seen = seen;
    write.past = plus.into_iter().fold(write.past.clone(), |past, upto| past.with(upto));
    db.bucket.put(key, segment.encode(at)).await.unwrap();
    at
}

/// The second write saw the first through a token, and the third saw it only through a lost tide.
#[tokio::test(start_paused = true)]
async fn writes_from_a_lost_history_give_one_value_in_any_order_of_joins() {
    let mut db = TestDb::in_use().await;
    db.omits_cuts = true;
    let after = db.header.tide;
    let first = push_set(&mut db, 1, 900, after, None).await;
    let joined = db.admit("london-3");
    let mut lost = vec![db.tide().await];
    let second = push_set(&mut db, 2, 100, after, Some(first)).await;
    let third = push_set(&mut db, 2, 200, after + 1, Some(second)).await;
    db.push(joined, vec![incr("b", 1)]).await;
    lost.extend([db.tide().await, db.take_over().await]);
    let later = db.tide().await;
    db.lose(&lost).await;
    db.bucket.delete(&[later]).await.unwrap();
    assert!(matches!(db.repaired_with(Consent::EndHistory).await[0], Remedy::Truncate { .. }));

    let mut layers = Vec::new();
    for (tide, at) in (after + 1..).zip([first, second, third]) {
        let key = ObjectKey::Segment(at);
        let segment = Segment::decode(key, db.bytes(key).await).unwrap();
        layers.extend(gather(tide, [(at.log, &*segment.writes[0])]).map(|(_, delta)| delta));
    }
    let join = |mut lower: Row, upper, after| {
        lower.join(upper, after);
        lower
    };
    let [low, middle, high] = <[Row; 3]>::try_from(layers).unwrap();
    let upwards = join(join(low.clone(), middle.clone(), after), high.clone(), after);
    let downwards = join(low, join(middle, high, after + 1), after);
    assert_eq!(upwards.register(&"v".into()), downwards.register(&"v".into()));
}
