//! A tide that `repair` has stored does not show which proposals were dropped.

use std::sync::Arc;

use tidemark_admin::repair::Remedy;
use tidemark_bucket::format::{Announcements, Entry, Segment, SendTiming, Tide};
use tidemark_bucket::{ObjectKey, Prefix};
use tidemark_crdt::{Change, CommitMode, Dot, Json, Op, TideNo, Write, gather};

use crate::test_db::{TestDb, incr, row};

/// Pushes a proposal to increment the row `once`, which the next tide accepts.
async fn accepted(db: &mut TestDb) {
    let key = db.push(1, vec![incr("once", 1)]).await;
    store_proposal(db, key, db.header.tide, db.header.tide).await;
}

/// Pushes the same proposal to another log, for the next tide to drop.
async fn dropped(db: &mut TestDb, seen: TideNo) -> Dot {
    let key = db.push_behind(2, db.header.tide - seen, vec![]).await;
    store_proposal(db, key, seen, 1_000_000).await
}

async fn store_proposal(db: &TestDb, key: ObjectKey, seen: TideNo, timestamp: u64) -> Dot {
    let ObjectKey::Segment(position) = key else { unreachable!() };
    let commit_mode = CommitMode { is_proposal: true, receipt: None, ..CommitMode::default() };
    let write = Write { commit_mode, ..Write::new(seen, timestamp, vec![incr("once", 1)]) };
    let segment = Segment::decode(key, db.bytes(key).await).unwrap();
    let segment = Segment { writes: vec![Arc::new(write)], ..segment };
    db.bucket.put(key, segment.encode(position)).await.unwrap();
    Dot { position, index: 0 }
}

/// Stores a tide without rows that lists `dropped`.
async fn tide_listing(db: &mut TestDb, dropped: Dot) {
    let key = db.tide().await;
    let announcements = Announcements { dropped: vec![dropped], ..SendTiming::default().into() };
    db.bucket.put(key, Tide::encode(&db.header, announcements, std::iter::empty())).await.unwrap();
}

/// The slots and the copies with the number `tide`.
async fn objects_of(db: &TestDb, tide: TideNo) -> Vec<ObjectKey> {
    let mut keys = Vec::new();
    for folder in [Prefix::Tides, Prefix::Copies] {
        keys.extend(db.bucket.list(folder, usize::MAX).await.unwrap().iter().map(|it| it.key));
    }
    keys.retain(
        |key| matches!(*key, ObjectKey::Tide(_, it) | ObjectKey::TideCopy(it, _) if it == tide),
    );
    keys
}

async fn lose(db: &TestDb, tide: TideNo) {
    db.lose(&objects_of(db, tide).await).await;
}

/// Repairs `db`. The write must then count once, or be gone and named.
async fn check_repair(db: &TestDb) {
    let remedies = db.repaired().await;
    let rows = db.export().await.unwrap();
    let is_named = format!("{remedies:?}").contains("once");
    assert!(rows == db.expected() || is_named && !rows.contains("once"), "{remedies:?}");
}

#[tokio::test(start_paused = true)]
async fn the_tide_before_a_deduced_one_takes_no_dropped_proposal() {
    for is_dropped_first in [true, false] {
        let mut db = TestDb::in_use().await;
        let seen = db.header.tide;
        accepted(&mut db).await;
        if !is_dropped_first {
            db.tide().await;
        }
        let dot = dropped(&mut db, seen).await;
        if is_dropped_first {
            db.tide().await;
        }
        tide_listing(&mut db, dot).await;
        tide_listing(&mut db, dot).await;
        lose(&db, seen + 2).await;
        assert_eq!(db.repaired().await, [Remedy::Rebuild]);
        lose(&db, seen + 1).await;
        check_repair(&db).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deduced_tide_whose_rows_are_damaged_takes_no_dropped_proposal() {
    let mut db = TestDb::in_use().await;
    let seen = db.header.tide;
    accepted(&mut db).await;
    let dot = dropped(&mut db, seen).await;
    db.tide().await;
    tide_listing(&mut db, dot).await;
    lose(&db, seen + 1).await;
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    for key in objects_of(&db, seen + 1).await.into_iter().rev() {
        db.flip(key, |size| size - 1).await;
    }
    assert_eq!(db.repaired().await, [Remedy::Rebuild]);
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn a_lost_tide_that_stood_for_several_takes_no_dropped_proposal() {
    let mut db = TestDb::in_use().await;
    let seen = db.header.tide;
    dropped(&mut db, seen).await;
    db.tide().await;
    accepted(&mut db).await;
    db.tide().await;
    db.tide().await;
    lose(&db, seen + 1).await;
    lose(&db, seen + 2).await;
    check_repair(&db).await;
    lose(&db, seen + 2).await;
    check_repair(&db).await;
}

#[tokio::test(start_paused = true)]
async fn the_tide_after_a_deduced_one_takes_no_dropped_proposal() {
    let set = |value: u8| {
        let change = Change::Set { field: "f".into(), value: Json::of(&value).unwrap() };
        vec![Op { row: row("new"), change }]
    };
    let mut db = TestDb::in_use().await;
    let seen = db.header.tide;
    // The next tide overwrites this write, so the deduced tide ends before it.
    db.push(2, set(1)).await;
    let dropped = vec![dropped(&mut db, seen).await];
    db.tide().await;
    db.push_behind(2, 1, set(2)).await;
    let key = db.tide().await;
    let write = Write::new(seen, seen, set(2));
    let announcements = Announcements { dropped, ..SendTiming::default().into() };
    let bytes = Tide::encode(&db.header, announcements, gather(seen + 2, [(2, &write)]));
    db.bucket.put(key, bytes).await.unwrap();
    db.tide().await;
    for tide in [seen + 1, seen + 2] {
        lose(&db, tide).await;
        assert_eq!(db.repaired().await, [Remedy::Rebuild]);
        assert!(db.export().await.unwrap() == db.expected());
    }
}
