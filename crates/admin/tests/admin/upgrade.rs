//! The steps of an upgrade of the format. `testing/upgrade` checks it on data of earlier releases.

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::Error;
use tidemark_admin::upgrade::{accept_manifest_from_before_upgrade, migrate};
use tidemark_bucket::format::{Features, Manifest, Seal, Segment, TideId};
use tidemark_bucket::timing::MAX_TIDES_IN_FLIGHT;
use tidemark_bucket::{Bucket, Env, ObjectKey, Prefix};
use tidemark_crdt::Position;

use crate::test_db::{TestDb, incr};

const OLD: Features = Features::FORMAT_4;

/// A database whose processes have format 4, and a way to connect to it. Log 1 has one segment that
/// no tide includes.
async fn old_database() -> (TestDb, impl Fn() -> Bucket) {
    let store = Arc::new(InMemory::new());
    let mut db = TestDb::on(store.clone()).await.filled().await;
    db.header.gatherer.program.understands = OLD;
    db.header.owners.values_mut().for_each(|owner| owner.join.program.understands = OLD);
    db.tide().await;
    db.push(1, vec![incr("ungathered", 1)]).await;
    db.bucket.accept_earlier_formats();
    db.publish(|old| Manifest { features: OLD, ..old }).await;
    (db, move || Bucket::new(store.clone(), Env::system(1)))
}

async fn holds_seal(db: &TestDb, key: ObjectKey) -> bool {
    db.bucket.get(key).await.unwrap().is_some_and(|bytes| Seal::decode(key, &bytes).is_ok())
}

/// The first slots of `log` that hold seals.
async fn seals_of(db: &TestDb, log: u32) -> Vec<u64> {
    let mut seals = Vec::new();
    for seq in 1..10 {
        seals
            .extend(holds_seal(db, ObjectKey::Segment(Position { log, seq })).await.then_some(seq));
    }
    seals
}

async fn all_keys(db: &TestDb) -> Vec<ObjectKey> {
    let mut keys = Vec::new();
    for folder in [Prefix::Logs, Prefix::Tides, Prefix::Copies] {
        keys.extend(db.bucket.list(folder, usize::MAX).await.unwrap().iter().map(|it| it.key));
    }
    keys
}

#[tokio::test]
async fn an_upgrade_seals_every_slot_that_an_old_process_could_fill_and_a_second_does_nothing() {
    let (db, connect) = old_database().await;
    let rows = db.export().await.unwrap();
    let refusal = connect().open_manifest().await.unwrap_err();
    assert!(refusal.to_string().contains("run `tidemark upgrade`"), "{refusal}");

    migrate(&(&connect()).into()).await.unwrap();
    assert!(holds_seal(&db, ObjectKey::Tide(db.header.term, db.header.tide + 1)).await);
    assert_eq!([seals_of(&db, 1).await, seals_of(&db, 2).await], [[3, 4], [2, 3]]);
    assert_eq!(db.export().await.unwrap(), rows);

    let before = (all_keys(&db).await, connect().open_manifest().await.unwrap());
    migrate(&(&connect()).into()).await.unwrap();
    assert_eq!((all_keys(&db).await, connect().open_manifest().await.unwrap()), before);
}

#[tokio::test]
async fn an_upgrade_that_is_finished_beside_new_processes_seals_only_the_old_logs() {
    let (mut db, connect) = old_database().await;
    db.publish(|old| Manifest { features: Features::usual(), ..old }).await;
    db.take_over().await;
    db.header.gatherer.program.understands = Features::known();
    let new_log = db.admit("london-3");
    db.tide().await;

    migrate(&(&connect()).into()).await.unwrap();
    assert!(!holds_seal(&db, ObjectKey::Tide(db.header.term, db.header.tide + 1)).await);
    assert_eq!([seals_of(&db, 1).await, seals_of(&db, new_log).await], [vec![3, 4], vec![]]);
}

#[tokio::test]
async fn an_upgrade_keeps_a_tide_that_has_only_its_copy_and_a_segment_that_is_only_carried() {
    let (mut db, connect) = old_database().await;
    let tide = db.tide().await;
    db.bucket.put(db.header.id().copy_key(), db.bytes(tide).await).await.unwrap();
    let (gap, empty) = (Position { log: 2, seq: 2 }, Segment::empty(db.header.id()));
    let write = db.store_segment(ObjectKey::Segment(gap), db.header.tide, vec![incr("carried", 1)]);
    let carrier = empty.clone().carrying(&Segment { writes: write.await.writes, ..empty });
    db.bucket.put(ObjectKey::Segment(gap.next()), carrier.encode(gap.next())).await.unwrap();
    db.bucket.delete(&[tide, ObjectKey::Segment(gap)]).await.unwrap();

    migrate(&(&connect()).into()).await.unwrap();
    assert!(holds_seal(&db, TideId { tide: db.header.tide + 1, ..db.header.id() }.key()).await);
    assert_eq!(seals_of(&db, 2).await, [4, 5]);
    let rows = db.export().await.unwrap();
    assert!(rows.contains("ungathered") && rows.contains("carried"));
    assert_eq!(db.problems().await, []);
}

#[tokio::test]
async fn an_upgrade_seals_no_hole_and_names_it() {
    let (mut db, connect) = old_database().await;
    db.push(1, vec![incr("behind the hole", 1)]).await;
    let lost = ObjectKey::Segment(Position { log: 1, seq: 2 });
    db.bucket.delete(&[lost]).await.unwrap();

    let error = migrate(&(&connect()).into()).await.unwrap_err();
    assert!(matches!(error, Error::NotFenced(_)) && error.to_string().contains(&lost.to_string()));
    assert_eq!([seals_of(&db, 1).await, seals_of(&db, 2).await], [vec![], vec![2, 3]]);
}

#[tokio::test]
async fn an_upgrade_leaves_a_lost_or_damaged_tide_to_the_old_program() {
    for is_lost in [true, false] {
        let (mut db, connect) = old_database().await;
        let (tide, copy) = (db.tide().await, db.header.id().copy_key());
        for _ in 0..2 * MAX_TIDES_IN_FLIGHT {
            db.tide().await;
        }
        db.bucket.delete(&[tide, copy]).await.unwrap();
        if !is_lost {
            db.bucket.put(tide, "damaged".into()).await.unwrap();
        }
        let before = (all_keys(&db).await, db.bytes(ObjectKey::Manifest).await);

        let error = migrate(&(&connect()).into()).await.unwrap_err();
        assert!(matches!(error, Error::NeedsOldRepair(_)), "{error}");
        assert_eq!((all_keys(&db).await, db.bytes(ObjectKey::Manifest).await), before);
    }
}

#[tokio::test]
async fn an_old_manifest_may_be_repaired_only_if_it_was_put_over_an_upgraded_one() {
    let (db, connect) = old_database().await;
    let is_readable = async || {
        let bucket = connect();
        accept_manifest_from_before_upgrade(&bucket).await.unwrap();
        bucket.manifest().await.is_ok()
    };
    assert!(!is_readable().await);
    let old = db.bytes(ObjectKey::Manifest).await;
    migrate(&(&connect()).into()).await.unwrap();
    db.bucket.put(ObjectKey::Manifest, old).await.unwrap();
    assert!(is_readable().await);
}
