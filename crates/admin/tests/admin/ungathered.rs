//! An export includes the saved writes that are in no tide yet, or fails.

mod doubts;

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::Error;
use tidemark_admin::export::Options;
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Env, Error as BucketError, Nonce, ObjectKey};
use tidemark_log::store_saved_mark;
use tokio::sync::{Notify, watch};

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, delete, export_with, incr};

async fn assert_fails_at(db: &TestDb, damaged: ObjectKey) {
    let error = db.export().await.unwrap_err();
    assert!(matches!(error, Error::Bucket(BucketError::Corrupt { key, .. }) if key == damaged));
    let options = Options { skip_corrupt: true, ..Options::default() };
    let (_, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
    assert_eq!(done.stopped_at, [damaged]);
}

#[tokio::test]
async fn they_are_joined_as_the_next_tide_would_join_them() {
    let mut db = TestDb::in_use().await;
    // The first increment has not seen the delete of k0002 in the last tide, and the second has.
    db.push_behind(1, 1, vec![incr("k0002", 1), incr("new", 1)]).await;
    db.push(1, vec![incr("k0002", 2), incr("k0003", 1)]).await;
    db.push(2, vec![delete("k0003"), incr("new", 4)]).await;
    let exported = db.export().await.unwrap();
    db.tide().await;
    assert!(exported == db.expected());
}

#[tokio::test]
async fn a_log_counts_only_up_to_a_seal_or_to_a_slot_that_was_never_filled() {
    let mut db = TestDb::in_use().await;
    db.pipelined = true;
    db.push(1, vec![incr("saved-1", 1)]).await;
    db.push(2, vec![incr("saved-2", 1)]).await;
    let sealed = db.push(1, vec![incr("refused", 1)]).await;
    let in_flight = db.push(2, vec![incr("refused", 1)]).await;
    for log in [1, 2] {
        db.push(log, vec![incr("refused", 1)]).await;
    }
    db.bucket.put(sealed, Seal::FINAL.encode(sealed)).await.unwrap();
    db.bucket.delete(&[in_flight]).await.unwrap();
    let text = db.export().await.unwrap();
    assert!(text.contains("saved-1") && text.contains("saved-2") && !text.contains("refused"));
}

#[tokio::test]
async fn a_corrupt_or_lost_segment_fails_the_export() {
    let mut db = TestDb::in_use().await;
    let segment = db.push(1, vec![incr("a", 1)]).await;
    db.flip(segment, |size| size / 2).await;
    assert_fails_at(&db, segment).await;

    db.seal(1).await;
    db.bucket.delete(&[segment]).await.unwrap();
    assert_fails_at(&db, segment).await;
}

#[tokio::test]
async fn lost_last_segments_fail_the_export_if_their_owner_has_marked_them_as_saved() {
    let mut db = TestDb::in_use().await;
    let first = db.push(1, vec![incr("lost", 1)]).await;
    let ObjectKey::Segment(last) = db.push(1, vec![incr("lost", 1)]).await else { unreachable!() };
    db.bucket.delete(&[first, ObjectKey::Segment(last)]).await.unwrap();
    let owner = db.bucket.manifest().await.unwrap().value.header.nonce_of(1).unwrap();
    store_saved_mark(&db.bucket, last, Nonce(!owner.0)).await.unwrap();
    db.export().await.unwrap();

    store_saved_mark(&db.bucket, last, owner).await.unwrap();
    assert_fails_at(&db, first).await;
}

#[tokio::test]
async fn a_seal_in_a_hole_fails_the_export_unless_repair_stored_it() {
    let mut db = TestDb::in_use().await;
    let hole = db.push(1, vec![incr("lost", 1)]).await;
    let also_lost = db.push(1, vec![incr("lost", 1)]).await;
    db.push(1, vec![incr("behind", 1)]).await;
    db.bucket.delete(&[hole, also_lost]).await.unwrap();
    assert_fails_at(&db, hole).await;

    db.bucket.put(hole, Seal::FINAL.encode(hole)).await.unwrap();
    assert_fails_at(&db, hole).await;

    db.bucket.put(hole, Seal::BY_REPAIR.encode(hole)).await.unwrap();
    assert!(!db.export().await.unwrap().contains("behind"));
}

#[tokio::test]
async fn a_lost_tide_that_a_saved_write_depends_on_fails_the_export() {
    for from_new_log in [false, true] {
        let mut db = TestDb::in_use().await;
        let log = if from_new_log { db.admit("london-3") } else { 1 };
        let tide = db.tide().await;
        db.push(log, vec![incr("a", 1)]).await;
        db.lose(&[tide]).await;
        assert_fails_at(&db, tide).await;
    }
}

/// Exports a database with one ungathered write, and after it the slot that `append` fills. Makes
/// `change` just before the export reads those. The export must equal the state at the last tide.
async fn export_during(
    append: impl AsyncFnOnce(&mut TestDb) -> ObjectKey,
    change: impl AsyncFnOnce(&mut TestDb, ObjectKey),
) {
    let store = InMemory::new();
    let mut db = TestDb::on(Arc::new(store.clone())).await;
    db.take_over().await;
    let log = db.admit("london-1");
    db.tide().await;
    db.push(log, vec![incr("saved", 1)]).await;
    let slot = append(&mut db).await;

    let (reached, (release, released)) = (Arc::new(Notify::new()), watch::channel(false));
    let notify = reached.clone();
    let gated = Intercepted::new(move |request| {
        let (notify, mut released) = (notify.clone(), released.clone());
        async move {
            if matches!(request, Request::Get(path) if path.starts_with("logs/")) {
                notify.notify_one();
                released.wait_for(|&released| released).await.unwrap();
            }
            Action::Pass
        }
    });
    let (bucket, options) =
        (Bucket::new(Arc::new(gated.over(&store)), Env::system(1)), Options::default());
    let (exported, ()) = tokio::join!(export_with(&bucket, &options, Arc::new(())), async {
        reached.notified().await;
        change(&mut db, slot).await;
        release.send_replace(true);
    });
    assert_eq!(exported.unwrap().0, db.expected());
}

async fn save(db: &mut TestDb) -> ObjectKey {
    db.push(1, vec![incr("saved", 2)]).await
}

#[tokio::test]
async fn a_segment_that_is_gathered_meanwhile_counts_once() {
    export_during(save, async |db, _| _ = db.tide().await).await;
}

#[tokio::test]
async fn a_segment_that_is_swept_meanwhile_is_not_missed_even_if_a_false_seal_replaces_it() {
    for false_seal in [false, true] {
        export_during(save, async |db, segment| {
            db.tide().await;
            db.compact().await;
            if false_seal {
                db.bucket.put(segment, Seal::FINAL.encode(segment)).await.unwrap();
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_refused_write_that_lands_in_place_of_a_deleted_seal_is_left_out() {
    let sealed = async |db: &mut TestDb| db.seal(1).await;
    export_during(sealed, async |db, seal| {
        db.retire(1);
        db.tide().await;
        // The owner has applied that tide and deleted the seal, and then its old request lands.
        db.store_segment(seal, 2, vec![incr("refused", 1)]).await;
    })
    .await;
}

#[tokio::test]
async fn the_last_tides_are_read_from_their_copies_if_they_are_lost() {
    let mut db = TestDb::in_use().await;
    db.pipelined = true;
    // Like an accepted proposal, this write can be read only from its tide.
    let segment = db.push(1, vec![incr("only-in-the-tide", 1)]).await;
    let log = db.admit("london-2");
    let tides = [db.tide().await, db.tide().await];
    db.push(log, vec![incr("in-no-tide", 1)]).await;
    for tide in tides {
        db.copy(tide).await;
    }
    db.lose(&[segment, tides[0], tides[1]]).await;
    let exported = db.export().await.unwrap();
    db.tide().await;
    assert!(exported == db.expected());
}

#[tokio::test]
async fn the_copy_of_a_tide_that_a_seal_has_beaten_is_not_exported() {
    let mut db = TestDb::in_use().await;
    let mut replaced = db.clone();
    let segment = replaced.push(1, vec![incr("dropped", 1)]).await;
    let slot = replaced.tide().await;
    replaced.copy(slot).await;
    db.lose(&[segment, slot]).await;
    let ObjectKey::Tide(term, tide) = db.take_over().await else { unreachable!() };
    assert!(db.export().await.unwrap() == db.expected());

    db.bucket.put(ObjectKey::TideCopy(tide, term), db.bytes(slot).await).await.unwrap();
    db.lose(&[slot]).await;
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test]
async fn a_copy_is_not_exported_if_a_standby_is_about_to_seal_its_slot() {
    let db = TestDb::in_use().await;
    let mut replaced = db.clone();
    let segment = replaced.push(1, vec![incr("dropped", 1)]).await;
    let slot = replaced.tide().await;
    replaced.copy(slot).await;
    db.lose(&[segment, slot]).await;
    let take_over = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        db.clone().take_over().await
    };
    let (exported, _) = tokio::join!(db.export(), take_over);
    assert!(exported.unwrap() == db.expected());
}

#[tokio::test]
async fn an_export_follows_the_copy_of_a_lost_seal() {
    let mut db = TestDb::in_use().await;
    let seal = db.take_over().await;
    db.copy(seal).await;
    let segment = db.push(1, vec![incr("later", 1)]).await;
    db.tide().await;
    db.lose(&[segment, seal]).await;
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test]
async fn a_lost_tide_that_only_later_tides_attest_fails_the_export() {
    for later in ["tides", "copies", "another term"] {
        let mut db = TestDb::in_use().await;
        // Like an accepted proposal, this write can be read only from its tide.
        let segment = db.push(1, vec![incr("only-in-the-tide", 1)]).await;
        let lost = [db.tide().await, db.tide().await];
        if later == "another term" {
            let seal = db.take_over().await;
            db.lose(&[seal]).await;
        }
        let last = db.tide().await;
        if later == "copies" {
            db.copy(last).await;
            db.lose(&[last]).await;
        }
        db.lose(&[segment, lost[0], lost[1]]).await;
        assert_fails_at(&db, lost[0]).await;
    }
}

#[tokio::test]
async fn a_lost_seal_before_later_tides_fails_the_export() {
    let mut db = TestDb::in_use().await;
    let seal = db.take_over().await;
    db.tide().await;
    db.lose(&[seal]).await;
    assert_fails_at(&db, seal).await;
}

#[tokio::test]
async fn tides_behind_a_slot_that_was_never_filled_do_not_fail_the_export() {
    let mut db = TestDb::in_use().await;
    let mut killed = db.clone();
    killed.pipelined = true;
    let never_stored = killed.tide().await;
    killed.tide().await;
    killed.tide().await;
    db.lose(&[never_stored]).await;
    assert!(db.export().await.unwrap() == db.expected());
    db.take_over().await;
    assert!(db.export().await.unwrap() == db.expected());
    db.tide().await;
    db.compact().await;
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test]
async fn a_manifest_that_is_older_than_its_copy_fails_the_export() {
    let store = Arc::new(InMemory::new());
    let mut db = TestDb::on(store.clone()).await;
    let old = db.bytes(ObjectKey::Manifest).await;
    db = db.filled().await;
    db.compact().await;
    db.bucket.store_manifest_copy(&db.bucket.manifest().await.unwrap().value).await.unwrap();
    db.bucket.put(ObjectKey::Manifest, old).await.unwrap();
    db.bucket = Bucket::new(store, Env::system(1));
    assert_fails_at(&db, ObjectKey::Manifest).await;
}
