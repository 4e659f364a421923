//! An export includes the saved writes that are in no tide yet, or fails.

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::Error;
use tidemark_admin::export::Options;
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Env, Error as BucketError, Key};
use tokio::sync::{Notify, watch};

use crate::stage::{Stage, delete, export_with, incr};
use crate::store::{Action, Intercepted, Request};

async fn assert_fails_at(stage: &Stage, damaged: Key) {
    let error = stage.export().await.unwrap_err();
    assert!(matches!(error, Error::Bucket(BucketError::Corrupt { key, .. }) if key == damaged));
    let options = Options { skip_corrupt: true, ..Options::default() };
    let (_, done) = export_with(&stage.bucket, &options, Arc::new(())).await.unwrap();
    assert_eq!(done.stopped_at, [damaged]);
}

#[tokio::test]
async fn they_are_joined_as_the_next_tide_would_join_them() {
    let mut stage = Stage::in_use().await;
    // The first increment has not seen the delete of k0002 in the last tide, and the second has.
    stage.push_behind(1, 1, vec![incr("k0002", 1), incr("new", 1)]).await;
    stage.push(1, vec![incr("k0002", 2), incr("k0003", 1)]).await;
    stage.push(2, vec![delete("k0003"), incr("new", 4)]).await;
    let exported = stage.export().await.unwrap();
    stage.tide().await;
    assert!(exported == stage.expected());
}

#[tokio::test]
async fn a_log_counts_only_up_to_a_seal_or_to_a_slot_that_was_never_filled() {
    let mut stage = Stage::in_use().await;
    stage.pipelined = true;
    stage.push(1, vec![incr("saved-1", 1)]).await;
    stage.push(2, vec![incr("saved-2", 1)]).await;
    let sealed = stage.push(1, vec![incr("refused", 1)]).await;
    let in_flight = stage.push(2, vec![incr("refused", 1)]).await;
    for log in [1, 2] {
        stage.push(log, vec![incr("refused", 1)]).await;
    }
    stage.bucket.put(sealed, Seal::FINAL.encode(sealed)).await.unwrap();
    stage.bucket.delete(&[in_flight]).await.unwrap();
    let text = stage.export().await.unwrap();
    assert!(text.contains("saved-1") && text.contains("saved-2") && !text.contains("refused"));
}

#[tokio::test]
async fn a_corrupt_or_lost_segment_fails_the_export() {
    let mut stage = Stage::in_use().await;
    let segment = stage.push(1, vec![incr("a", 1)]).await;
    stage.flip(segment, |size| size / 2).await;
    assert_fails_at(&stage, segment).await;

    stage.seal(1).await;
    stage.bucket.delete(&[segment]).await.unwrap();
    assert_fails_at(&stage, segment).await;
}

#[tokio::test]
async fn a_lost_tide_that_a_saved_write_depends_on_fails_the_export() {
    for from_new_log in [false, true] {
        let mut stage = Stage::in_use().await;
        let log = if from_new_log { stage.admit("london-3") } else { 1 };
        let tide = stage.tide().await;
        stage.push(log, vec![incr("a", 1)]).await;
        stage.bucket.delete(&[tide]).await.unwrap();
        assert_fails_at(&stage, tide).await;
    }
}

/// Exports a database with one ungathered write, and after it the slot that `append` fills. Makes
/// `change` just before the export reads those. The export must equal the state at the last tide.
async fn export_during(
    append: impl AsyncFnOnce(&mut Stage) -> Key,
    change: impl AsyncFnOnce(&mut Stage, Key),
) {
    let store = InMemory::new();
    let mut stage = Stage::on(Arc::new(store.clone())).await;
    stage.take_over().await;
    let log = stage.admit("london-1");
    stage.tide().await;
    stage.push(log, vec![incr("saved", 1)]).await;
    let slot = append(&mut stage).await;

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
        change(&mut stage, slot).await;
        release.send_replace(true);
    });
    assert_eq!(exported.unwrap().0, stage.expected());
}

async fn save(stage: &mut Stage) -> Key {
    stage.push(1, vec![incr("saved", 2)]).await
}

#[tokio::test]
async fn a_segment_that_is_gathered_meanwhile_counts_once() {
    export_during(save, async |stage, _| _ = stage.tide().await).await;
}

#[tokio::test]
async fn a_segment_that_is_swept_meanwhile_is_not_missed_even_if_a_false_seal_replaces_it() {
    for false_seal in [false, true] {
        export_during(save, async |stage, segment| {
            stage.tide().await;
            stage.compact().await;
            if false_seal {
                stage.bucket.put(segment, Seal::FINAL.encode(segment)).await.unwrap();
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_refused_write_that_lands_in_place_of_a_deleted_seal_is_left_out() {
    let sealed = async |stage: &mut Stage| stage.seal(1).await;
    export_during(sealed, async |stage, seal| {
        stage.retire(1);
        stage.tide().await;
        // The owner has applied that tide and deleted the seal, and then its old request lands.
        stage.store_segment(seal, 2, vec![incr("refused", 1)]).await;
    })
    .await;
}
