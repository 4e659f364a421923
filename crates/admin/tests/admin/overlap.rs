//! A segment that the next one carries is not lost to an export, `verify` or `repair`.

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{Entry, Seal, Segment};
use tidemark_bucket::{Bucket, Env, ObjectKey};
use tidemark_crdt::{CommitMode, Decision, Position, Receipt, Write, WriteKey};

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, delete, incr};

/// Pushes a write to each of `rows` in log 1, each segment carrying the one before.
async fn push_overlapping(db: &mut TestDb, rows: &[&str]) -> Vec<ObjectKey> {
    let (mut keys, mut previous) = (Vec::new(), None);
    for row in rows {
        let key = db.push(1, vec![incr(row, 1)]).await;
        let ObjectKey::Segment(position) = key else { unreachable!() };
        let segment = Segment::decode(key, db.bytes(key).await).unwrap();
        if let Some(previous) = previous.replace(segment.clone()) {
            db.bucket.put(key, segment.carrying(&previous).encode(position)).await.unwrap();
        }
        keys.push(key);
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn a_lost_damaged_or_sealed_slot_is_named_and_stored_again() {
    for fault in ["lost", "damaged", "sealed"] {
        let mut db = TestDb::in_use().await;
        let slots = push_overlapping(&mut db, &["a", "b", "c", "d"]).await;
        let (whole, bad) = (db.export().await.unwrap(), [slots[0], slots[2]]);
        let originals = [db.bytes(bad[0]).await, db.bytes(bad[1]).await];
        for key in bad {
            match fault {
                "lost" => db.lose(&[key]).await,
                "damaged" => db.flip(key, |size| size / 2).await,
                _ => db.bucket.put(key, Seal::FINAL.encode(key)).await.unwrap(),
            }
        }
        assert!(db.export().await.unwrap() == whole, "{fault}");
        let problems = db.problems().await;
        assert_eq!(Vec::from_iter(problems.iter().map(|it| it.key)), bad, "{fault}");
        assert!(problems.iter().all(|problem| !problem.needed), "{fault}");
        assert_eq!(db.repaired().await, [Remedy::RestoreSegment, Remedy::RestoreSegment]);
        assert_eq!([db.bytes(bad[0]).await, db.bytes(bad[1]).await], originals, "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_was_passed_without_being_filled_is_no_problem() {
    for is_sealed in [false, true] {
        let mut db = TestDb::in_use().await;
        db.pipelined = true;
        let passed = push_overlapping(&mut db, &["a", "b"]).await[0];
        db.lose(&[passed]).await;
        if is_sealed {
            db.bucket.put(passed, Seal::FINAL.encode(passed)).await.unwrap();
        }
        db.seal(1).await;
        assert_eq!(db.problems().await, []);
        let exported = db.export().await.unwrap();
        db.tide().await;
        assert!(exported == db.expected());
        assert_eq!(db.problems().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_lost_segments_repair_gives_up_only_the_first() {
    let mut db = TestDb::in_use().await;
    let slots = push_overlapping(&mut db, &["given-up", "carried", "behind"]).await;
    db.lose(&slots[..2]).await;
    assert!(db.export().await.is_err());

    let applied = db.repaired().await;
    let [Remedy::Skip { slots, .. }, Remedy::RestoreSegment] = &applied[..] else {
        panic!("{applied:?}")
    };
    assert_eq!(slots.start(), slots.end());
    let text = db.export().await.unwrap();
    assert!(text.contains("carried") && text.contains("behind") && !text.contains("given-up"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_tide_is_rebuilt_with_a_segment_that_only_its_carrier_has() {
    let mut db = TestDb::in_use().await;
    let slots = push_overlapping(&mut db, &["a", "b"]).await;
    let tide = db.tide().await;
    db.tide().await;
    db.lose(&[slots[0], tide]).await;
    assert!(db.repaired().await.contains(&Remedy::Rebuild));
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_that_nothing_acknowledges_is_stored_again_but_a_damaged_seal_is_not() {
    for is_seal in [false, true] {
        let mut db = TestDb::in_use().await;
        db.pipelined = true;
        let key = push_overlapping(&mut db, &["a", "b"]).await[0];
        if is_seal {
            db.bucket.put(key, Seal::FINAL.encode(key)).await.unwrap();
        }
        let original = db.bytes(key).await;
        db.flip(key, |size| size / 2).await;
        let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
        assert_eq!(findings[0].remedy == Remedy::RestoreSegment, !is_seal, "{findings:?}");
        assert_eq!(db.bytes(key).await == original, !is_seal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_tide_is_rebuilt_with_the_last_segments_of_a_log_that_went_on_behind_a_seal() {
    let mut db = TestDb::in_use().await;
    db.pipelined = true;
    let passed = push_overlapping(&mut db, &["a", "b"]).await[0];
    db.bucket.put(passed, Seal::FINAL.encode(passed)).await.unwrap();
    db.seal(1).await;
    let tide = db.tide().await;
    db.retire(1);
    db.pipelined = false;
    db.tide().await;
    db.lose(&[tide]).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert!(db.export().await.unwrap() == db.expected());
}

/// Each write has seen tides that are lost, and so not the delete that has their numbers.
#[tokio::test(start_paused = true)]
async fn a_carried_segment_from_another_chain_cannot_bring_a_deleted_row_back() {
    for is_lost_before_repair in [false, true] {
        let mut db = TestDb::in_use().await;
        let mut other = db.clone();
        let lost = [other.tide().await, other.tide().await];
        let slots = push_overlapping(&mut other, &["first", "k0007", "last"]).await;
        other.lose(&lost).await;
        db.take_over().await;
        db.push(2, vec![delete("k0007")]).await;
        db.tide().await;

        if is_lost_before_repair {
            db.lose(&[slots[1]]).await;
        }
        let remedies = db.repaired().await;
        assert!(matches!(remedies[0], Remedy::Restamp { .. }), "{remedies:?}");
        for lost in [&[][..], &slots[..1], &slots[1..2]] {
            db.lose(lost).await;
            let text = db.export().await.unwrap();
            assert!(text.contains("first") && text.contains("last") && !text.contains("k0007"));
            assert_eq!(db.repaired().await.len(), lost.len());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_segment_of_tides_that_cannot_be_rebuilt_is_gathered_again() {
    let mut db = TestDb::in_use().await;
    let lost = [db.tide().await, db.tide().await];
    let slots = push_overlapping(&mut db, &["a", "b", "c"]).await;
    let ungathered = db.tide().await;
    db.lose(&[lost[0], lost[1], ungathered, slots[1]]).await;
    assert!(db.repaired().await.contains(&Remedy::RestoreSegment));
    assert!(db.export().await.unwrap() == db.expected());
}

/// Stores an empty segment after the one at `key`, which it carries.
async fn push_carrier(db: &TestDb, key: ObjectKey) -> ObjectKey {
    let ObjectKey::Segment(position) = key else { unreachable!() };
    let carried = Segment::decode(key, db.bytes(key).await).unwrap();
    let carrier = Segment::empty(carried.applied).carrying(&carried);
    let next = ObjectKey::Segment(position.next());
    db.bucket.put(next, carrier.encode(position.next())).await.unwrap();
    next
}

#[tokio::test(start_paused = true)]
async fn a_segment_whose_carrier_may_still_come_is_given_up_only_behind_a_seal() {
    for has_empty_segment_behind in [false, true] {
        let mut db = TestDb::in_use().await;
        let bad = db.push(1, vec![incr("unanswered", 1)]).await;
        let carrier = push_carrier(&db, bad).await;
        if has_empty_segment_behind {
            push_carrier(&db, carrier).await;
        }
        db.lose(&[carrier]).await;
        db.flip(bad, |size| size / 2).await;
        assert!(matches!(db.repaired().await[..], [Remedy::Retire(_)]));
        for key in [bad, carrier] {
            assert_eq!(db.bytes(key).await, Seal::BY_REPAIR.encode(key));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_not_ended_at_a_segment_whose_carrier_comes_during_the_repair() {
    let mut db = TestDb::in_use().await;
    let bad = db.push(1, vec![incr("saved", 1)]).await;
    let carrier = push_carrier(&db, bad).await;
    let bytes = db.bytes(carrier).await;
    db.lose(&[carrier]).await;
    db.flip(bad, |size| size / 2).await;
    let owner = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        assert!(db.bucket.create(carrier, bytes).await.unwrap());
    };
    let (findings, ()) = tokio::join!(repair(&db.bucket, true, Arc::new(())), owner);
    assert_eq!(findings.unwrap()[0].remedy, Remedy::AlreadyRepaired);
    assert!(db.export().await.unwrap().contains("saved"));
}

#[tokio::test(start_paused = true)]
async fn a_write_behind_two_lost_segments_is_kept_although_nothing_attests_the_second() {
    let mut db = TestDb::in_use().await;
    let slots = push_overlapping(&mut db, &["given-up", "saved"]).await;
    let carried = Segment::decode(slots[1], db.bytes(slots[1]).await).unwrap();
    let last = Position { log: 1, seq: carried.acknowledged + 2 };
    let carrier = Segment { acknowledged: carried.acknowledged, ..Segment::empty(carried.applied) };
    db.bucket.put(ObjectKey::Segment(last), carrier.carrying(&carried).encode(last)).await.unwrap();
    db.lose(&slots).await;
    assert!(matches!(db.repaired().await[..], [Remedy::Skip { .. }]));
    assert!(db.export().await.unwrap().contains("saved"));
}

/// The plan of a dry run, as the operator reads it.
async fn plan(db: &TestDb) -> String {
    let findings = repair(&db.bucket, false, Arc::new(())).await.unwrap();
    findings.iter().map(|finding| format!("{finding}\n")).collect()
}

#[tokio::test(start_paused = true)]
async fn the_plan_counts_and_names_a_keyed_write_that_only_its_carrier_has() {
    for is_lost in [true, false] {
        let mut db = TestDb::in_use().await;
        let key = db.push(1, vec![]).await;
        let ObjectKey::Segment(position) = key else { unreachable!() };
        let write = Write::new(db.header.tide, 1, vec![incr("precious", 1)]);
        let row = WriteKey::from_bytes(b"once").unwrap().receipt_row().clone();
        let decision = Decision::SavedInTide(0);
        let receipt = Receipt {
            decision,
            checksum: 0,
            hash: tidemark_crdt::RequestHash::Xxh3,
            proposal: None,
            until: None,
        };
        let commit_mode = CommitMode {
            is_proposal: true,
            receipt: Some((row, receipt)),
            ..CommitMode::default()
        };
        let writes = vec![Arc::new(Write { commit_mode, ..write })];
        let segment = Segment { writes, ..Segment::decode(key, db.bytes(key).await).unwrap() };
        db.bucket.put(key, segment.encode(position)).await.unwrap();
        push_carrier(&db, key).await;
        let tide = db.tide().await;
        db.flip(tide, |_| 12).await;
        match is_lost {
            true => db.lose(&[key]).await,
            false => db.flip(key, |size| size / 2).await,
        }
        let plan = plan(&db).await;
        assert!(plan.contains("Up to 1 keyed") && plan.contains("precious"), "{plan}");
        assert!(!plan.contains("unknown writes"), "{plan}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_plan_names_the_carried_rows_of_another_chain() {
    for is_in_new_log in [false, true] {
        let mut db = TestDb::in_use().await;
        let mut other = db.clone();
        let log = if is_in_new_log { other.admit("london-3") } else { 1 };
        let lost = [other.tide().await, other.tide().await];
        let segment = other.push(log, vec![incr("precious", 1)]).await;
        push_carrier(&other, segment).await;
        other.lose(&[lost[0], lost[1], segment]).await;
        db.take_over().await;
        db.tide().await;
        let plan = plan(&db).await;
        assert!(plan.contains("precious"), "{plan}");
    }
}

/// The owner may have passed the first free slot, if the bucket has lost what it stored there.
#[tokio::test(start_paused = true)]
async fn a_retired_log_is_sealed_beyond_a_lost_last_slot() {
    for has_empty_segment_behind in [false, true] {
        let mut db = TestDb::in_use().await;
        let bad = db.push(1, vec![incr("given-up", 1)]).await;
        let carrier = push_carrier(&db, bad).await;
        let last =
            if has_empty_segment_behind { push_carrier(&db, carrier).await } else { carrier };
        db.lose(&[last]).await;
        db.flip(bad, |size| size / 2).await;
        if has_empty_segment_behind {
            db.flip(carrier, |size| size / 2).await;
        }
        db.repaired().await;
        let ObjectKey::Segment(last) = last else { unreachable!() };
        let next = ObjectKey::Segment(last.next());
        assert_eq!(db.bucket.get(next).await.unwrap(), Some(Seal::BY_REPAIR.encode(next)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_whose_carrier_is_damaged_too_is_given_up_only_behind_a_seal() {
    for has_empty_segment_behind in [false, true] {
        let mut db = TestDb::in_use().await;
        let bad = db.push(1, vec![incr("unanswered", 1)]).await;
        let carrier = push_carrier(&db, bad).await;
        if has_empty_segment_behind {
            push_carrier(&db, carrier).await;
        }
        for key in [bad, carrier] {
            db.flip(key, |size| size / 2).await;
        }
        assert!(matches!(db.repaired().await[..], [Remedy::Retire(_)]));
        for key in [bad, carrier] {
            assert_eq!(db.bytes(key).await, Seal::BY_REPAIR.encode(key));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_cannot_seal_beyond_a_lost_last_slot_does_not_seal_that_slot() {
    let store = InMemory::new();
    let mut db = TestDb::on(Arc::new(store.clone())).await.filled().await;
    let bad = db.push(1, vec![incr("given-up", 1)]).await;
    let carrier = push_carrier(&db, bad).await;
    db.lose(&[carrier]).await;
    db.flip(bad, |size| size / 2).await;
    let ObjectKey::Segment(lost) = carrier else { unreachable!() };
    let upper_seal = Seal::BY_REPAIR.encode(ObjectKey::Segment(lost.next()));
    let hanging = Intercepted::new(move |request| {
        let hangs = matches!(request, Request::Put(body) if body == upper_seal);
        async move { if hangs { std::future::pending().await } else { Action::Pass } }
    });
    let operator = Bucket::new(Arc::new(hanging.over(&store)), Env::system(2));
    repair(&operator, true, Arc::new(())).await.unwrap_err();
    assert_eq!(db.bucket.get(carrier).await.unwrap(), None);
    assert!(matches!(db.repaired().await[..], [Remedy::Retire(_)]));
}

#[tokio::test(start_paused = true)]
async fn verify_fails_while_only_its_carrier_has_a_segment() {
    for is_lost in [true, false] {
        let mut db = TestDb::in_use().await;
        db.pipelined = !is_lost;
        let bad = push_overlapping(&mut db, &["a", "b"]).await[0];
        match is_lost {
            true => db.lose(&[bad]).await,
            false => db.flip(bad, |size| size / 2).await,
        }
        assert!(!verify(&db.bucket, Arc::new(())).await.unwrap().is_harmless);
        db.tide().await;
        assert!(verify(&db.bucket, Arc::new(())).await.unwrap().is_harmless);
    }
}
