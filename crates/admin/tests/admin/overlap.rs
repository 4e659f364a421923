//! A segment that the next one carries is not lost to an export, `verify` or `repair`.

use std::sync::Arc;

use tidemark_admin::repair::{Remedy, repair};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Entry, Seal, Segment};

use crate::test_db::{TestDb, incr};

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

/// Runs `repair`, which must leave nothing open.
async fn remedies(db: &TestDb) -> Vec<Remedy> {
    let findings = repair(&db.bucket, true, Arc::new(())).await.unwrap();
    assert!(findings.iter().all(|finding| !finding.is_open()), "{findings:#?}");
    findings.into_iter().map(|finding| finding.remedy).collect()
}

#[tokio::test(start_paused = true)]
async fn a_lost_damaged_or_sealed_slot_is_named_and_costs_nothing() {
    for fault in ["lost", "damaged", "sealed"] {
        let mut db = TestDb::in_use().await;
        let slots = push_overlapping(&mut db, &["a", "b", "c", "d"]).await;
        let (whole, bad) = (db.export().await.unwrap(), [slots[0], slots[2]]);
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
        assert_eq!(remedies(&db).await, [Remedy::Unneeded, Remedy::Unneeded], "{fault}");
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

    let applied = remedies(&db).await;
    let [Remedy::Skip { slots, .. }, Remedy::Unneeded] = &applied[..] else {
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
    assert!(remedies(&db).await.contains(&Remedy::Rebuild));
    assert!(db.export().await.unwrap() == db.expected());
}
