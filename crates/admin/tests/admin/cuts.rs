//! `repair` makes lost tides again from their cuts, exactly, or it refuses.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_admin::repair::{Consent, Remedy, repair};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Entry, Segment};
use tidemark_crdt::{CommitMode, Decision, Dot, Op, Receipt, WriteKey};

use crate::test_db::{TestDb, delete, incr, row};

/// Pushes `op` as a conditional write under `key`, which has not checked the last `behind` tides.
async fn propose(db: &mut TestDb, log: u32, behind: u64, key: &str, op: Op) -> Dot {
    let receipt_row = WriteKey::from_bytes(key.as_bytes()).unwrap().receipt_row().clone();
    let decision = Decision::SavedInTide(0);
    let receipt = Receipt {
        decision,
        checksum: 0,
        hash: tidemark_crdt::RequestHash::Xxh3,
        proposal: None,
        until: None,
    };
    let guards = [op.row.clone()].into_iter().collect();
    let segment = db.push_behind(log, behind, vec![op]).await;
    let receipt = Some((receipt_row, receipt));
    db.propose(segment, CommitMode { is_proposal: true, receipt, guards, ..CommitMode::default() })
        .await
}

async fn bytes_of(db: &TestDb, keys: &[ObjectKey]) -> Vec<Bytes> {
    futures::future::join_all(keys.iter().map(|&key| db.bytes(key))).await
}

/// Loses `tides` with their copies. The repair must put the same bytes back.
async fn assert_rebuilt(db: &TestDb, tides: &[ObjectKey]) {
    let before = bytes_of(db, tides).await;
    db.lose(tides).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert!(bytes_of(db, tides).await == before);
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn either_winner_of_two_conditional_writes_wins_again() {
    for loser in [0, 1] {
        let mut db = TestDb::in_use().await;
        let rivals = [
            propose(&mut db, 1, 0, "one", incr("a", 1)).await,
            propose(&mut db, 2, 0, "other", incr("a", 2)).await,
        ];
        db.dropped.push(rivals[loser]);
        let lost = [db.tide().await, db.tide().await, db.tide().await];
        db.tide().await;
        assert_rebuilt(&db, &lost).await;
    }
}

#[tokio::test(start_paused = true)]
async fn thousands_of_deletes_and_conflicts_keep_their_tides() {
    let (mut db, mut lost) = (TestDb::in_use().await, Vec::new());
    for turn in 0..40 {
        for number in 0..30 {
            let name = format!("k{:04}", turn * 30 + number);
            db.push(1, vec![delete(&name)]).await;
            let dropped = propose(&mut db, 2, 1, &name, incr(&name, 1)).await;
            db.dropped.push(dropped);
        }
        lost.push(db.tide().await);
        db.push_behind(2, turn % 2, vec![incr(&format!("k{:04}", turn * 30), 7)]).await;
        if turn % 15 == 14 {
            db.store_cuts().await;
        }
    }
    db.tide().await;
    assert_rebuilt(&db, &lost).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_may_begin_and_end_among_the_lost_tides_and_leave_no_seals() {
    let mut db = TestDb::in_use().await;
    let log = db.admit("london-3");
    let mut lost = vec![db.tide().await];
    propose(&mut db, log, 0, "saved", incr("a", 1)).await;
    lost.push(db.tide().await);
    db.retire(log);
    lost.push(db.tide().await);
    // The owner has deleted its seals, and a PUT that was never answered lands late in their place.
    let late = ObjectKey::Segment(tidemark_crdt::Position { log, seq: 2 });
    db.store_segment(late, db.header.tide, vec![incr("a", 100)]).await;
    db.tide().await;
    assert_rebuilt(&db, &lost).await;
}

#[tokio::test(start_paused = true)]
async fn either_object_of_a_batch_is_enough_although_no_tide_follows() {
    for lost_object in [0, 1] {
        let mut db = TestDb::in_use().await;
        propose(&mut db, 1, 0, "key", incr("a", 1)).await;
        let lost = [db.tide().await, db.tide().await];
        let batch = db.store_cuts().await;
        db.lose(&[batch[lost_object]]).await;
        let before = bytes_of(&db, &lost).await;
        db.lose(&lost).await;
        assert_eq!(db.named().await, lost);
        assert!(db.export().await.is_err());
        assert_eq!(db.repaired().await, [Remedy::Rebuild]);
        assert!(bytes_of(&db, &lost).await == before);
    }
}

#[tokio::test(start_paused = true)]
async fn the_plan_shows_that_the_tides_after_the_last_batch_are_given_up() {
    let mut db = TestDb::in_use().await;
    propose(&mut db, 1, 0, "key", incr("kept", 1)).await;
    let mut lost = vec![db.tide().await];
    let rebuilt = db.header.tide;
    db.store_cuts().await;
    lost.push(db.tide().await);
    db.push(2, vec![incr("later", 1)]).await;
    db.lose(&lost).await;

    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
    let plan = Vec::from_iter(plan.into_iter().map(|it| it.remedy));
    let (rows, lacks_segments, lacks_only_cuts) = ([row("later")].into(), false, false);
    let (after, last) = (rebuilt, rebuilt + 1);
    let end = Remedy::Truncate { after, last, proposals: 0, rows, lacks_segments, lacks_only_cuts };
    assert_eq!(plan, [Remedy::Rebuild, end]);
    assert_eq!(db.repaired().await[..2], plan);
    let text = db.export().await.unwrap();
    assert!(text.contains("kept") && text.contains("later"));
}

#[tokio::test(start_paused = true)]
async fn intact_tides_are_given_up_only_on_request_if_the_lost_ones_have_no_cuts() {
    for is_format_4 in [false, true] {
        let mut db = TestDb::in_use().await;
        db.omits_cuts = is_format_4;
        db.push(1, vec![incr("a", 1)]).await;
        let lost = db.tide().await;
        let batch = db.store_cuts().await;
        db.omits_cuts = false;
        db.push(2, vec![incr("a", 2)]).await;
        db.tide().await;
        db.lose(&[lost, batch[0], batch[1]]).await;

        let refused = repair(&db.bucket, true, Arc::new(())).await.unwrap().remove(0);
        assert!(refused.is_open() && refused.to_string().contains("--end-history"), "{refused}");
        assert_eq!(db.named().await, [lost]);
        assert!(matches!(db.repaired_with(Consent::EndHistory).await[0], Remedy::Truncate { .. }));
        assert!(db.export().await.unwrap() == db.expected());
    }
}

#[tokio::test(start_paused = true)]
async fn no_tide_is_made_from_other_segments_than_it_had() {
    let mut db = TestDb::in_use().await;
    let key @ ObjectKey::Segment(slot) = db.push(1, vec![incr("a", 1)]).await else { panic!() };
    let lost = db.tide().await;
    db.tide().await;
    let emptied = Segment { writes: vec![], ..Segment::decode(key, db.bytes(key).await).unwrap() };
    db.bucket.put(key, emptied.encode(slot)).await.unwrap();
    db.lose(&[lost]).await;
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
    assert!(matches!(plan[0].remedy, Remedy::Truncate { .. }), "{plan:?}");
}

#[tokio::test(start_paused = true)]
async fn a_tide_that_a_lost_seal_had_kept_out_is_not_made_from_its_cut() {
    let mut db = TestDb::in_use().await;
    let mut replaced = db.clone();
    replaced.pipelined = true;
    replaced.header.acknowledged = db.header.tide;
    propose(&mut replaced, 1, 0, "refused", incr("a", 1)).await;
    replaced.tide().await;
    replaced.tide().await;
    let seal = db.take_over().await;
    let original = db.bytes(seal).await;
    let first = db.tide().await;
    db.tide().await;
    db.lose(&[seal, first]).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert_eq!(db.bytes(seal).await, original);
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_tide_can_be_lost_again_and_so_can_its_neighbours() {
    let (mut db, mut tides) = (TestDb::in_use().await, Vec::new());
    for turn in 0..3 {
        propose(&mut db, 1, 0, &format!("saved-{turn}"), incr("once", 1)).await;
        let dropped = propose(&mut db, 2, 0, &format!("dropped-{turn}"), incr("once", 100)).await;
        db.dropped.push(dropped);
        tides.push(db.tide().await);
    }
    db.tide().await;
    for at in [1, 0, 2, 1] {
        assert_rebuilt(&db, &tides[at..=at]).await;
    }
}
