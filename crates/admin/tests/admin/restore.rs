//! What a restored database keeps beside its rows.

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::history::restore::restore;
use tidemark_admin::history::{At, snapshots};
use tidemark_bucket::format::RestorePlan;
use tidemark_bucket::{Bucket, Env};
use tidemark_crdt::{Change, Json, LogicalTime, Op};
use tidemark_places::Places;

use crate::test_db::{TestDb, incr, row};

/// The latest write of a database that is restored from a new snapshot of `db`.
async fn restored_latest_write(db: &TestDb) -> LogicalTime {
    let (source, store) = (Places::from(&db.bucket), Arc::new(InMemory::new()));
    snapshots::create(&source, Some("s")).await.unwrap();
    let target = || Bucket::new(store.clone(), Env::system(1));
    restore(&source, &At::Snapshot("s".into()), &target(), 1, &()).await.unwrap();
    target().manifest().await.unwrap().value.header.clocks.latest_write
}

#[tokio::test(start_paused = true)]
async fn the_plan_of_a_complete_restore_names_no_row() {
    let (db, store) = (TestDb::in_use().await, Arc::new(InMemory::new()));
    let (source, at) = (Places::from(&db.bucket), At::Tide(db.header.tide));
    let target = || Bucket::new(store.clone(), Env::system(1));
    for _ in 0..2 {
        assert!(restore(&source, &at, &target(), 1, &()).await.unwrap().bytes > 0);
        let plan = target().get(RestorePlan::KEY).await.unwrap().unwrap();
        assert_eq!(RestorePlan::decode(&plan).unwrap().manifest.files().count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn new_writes_come_after_those_of_the_original() {
    let mut db = TestDb::in_use().await;
    db.header.clocks.latest_write = LogicalTime { era: 3, ms: 1000 };
    db.push(1, vec![incr("k", 1)]).await;
    db.tide().await;
    assert_eq!(restored_latest_write(&db).await, db.header.clocks.latest_write);
}

#[tokio::test(start_paused = true)]
async fn new_writes_come_after_those_that_a_snapshot_has_ahead_of_the_tides() {
    let mut db = TestDb::in_use().await;
    let change = Change::set("r".into(), Json::of(&1).unwrap(), Some(7));
    db.push(1, vec![Op { row: row("k"), change }]).await;
    // The timestamp of such a write is the number of the tide that it has seen.
    assert_eq!(restored_latest_write(&db).await, LogicalTime { era: 0, ms: db.header.tide });
}
