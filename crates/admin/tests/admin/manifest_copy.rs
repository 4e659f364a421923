//! `verify` passes a database only if it could survive the loss of its manifest, or of a tide.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use object_store::memory::InMemory;
use tidemark_admin::import::import;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{Manifest, Run, Seal, Settings, TideId};
use tidemark_bucket::sst::KeyRange;
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey};
use tidemark_crdt::Span;

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, incr};

async fn store_copy(db: &TestDb) -> ObjectKey {
    let manifest = db.bucket.manifest().await.unwrap().value;
    db.bucket.store_manifest_copy(&manifest).await.unwrap();
    ObjectKey::ManifestCopy(manifest.generation)
}

async fn passes(db: &TestDb) -> bool {
    verify(&db.bucket, Arc::new(())).await.unwrap().is_harmless
}

#[tokio::test]
async fn a_lost_or_damaged_copy_of_the_manifest_is_named_and_stored_again() {
    for fault in ["lost", "damaged", "lost, and an old one is left"] {
        let store = Arc::new(InMemory::new());
        let mut db = TestDb::on(store.clone()).await.filled().await;
        if fault.contains("old") {
            store_copy(&db).await;
            db.compact().await;
        }
        let copy = store_copy(&db).await;
        match fault {
            "damaged" => db.flip(copy, |size| size / 2).await,
            _ => db.lose(&[copy]).await,
        }
        assert!(db.named().await == [copy] && !passes(&db).await, "{fault}");
        let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
        assert!(plan.len() == 1 && plan[0].is_repairable() && !passes(&db).await, "{fault}");
        assert_eq!(db.repaired().await, [Remedy::CopyManifest]);

        db.lose(&[ObjectKey::Manifest]).await;
        db.bucket = Bucket::new(store, Env::system(1));
        assert!(matches!(db.repaired().await[..], [Remedy::RestoreManifest { .. }]), "{fault}");
        assert!(db.export().await.unwrap() == db.expected());
    }
}

/// A compactor that is killed just after a swap leaves this.
#[tokio::test]
async fn a_manifest_needs_no_copy_of_its_own_while_the_one_before_can_be_used() {
    let db = TestDb::in_use().await;
    store_copy(&db).await;
    db.publish_without_copy(|same| same).await;
    assert_eq!(db.problems().await, []);
    assert_eq!(db.repaired().await, []);
}

#[tokio::test]
async fn an_import_says_if_it_cannot_store_the_copy_and_the_one_from_before_is_not_enough() {
    let store = InMemory::new();
    let db = TestDb::on(Arc::new(store.clone())).await;
    store_copy(&db).await;
    // The first manifest with a file is the swap, and any later one is its copy.
    let is_published = AtomicBool::new(false);
    let failing = Intercepted::new(move |request| {
        let has_file = matches!(request, Request::Put(body)
            if Manifest::decode(&body).is_ok_and(|it| it.files().next().is_some()));
        let is_copy = has_file && is_published.swap(true, Ordering::Relaxed);
        async move { if is_copy { Action::Reject } else { Action::Pass } }
    });
    let bucket = Bucket::new(Arc::new(failing.over(&store)), Env::system(2));
    let row = r#"{"table":"t","key":"k","counters":{"n":1}}"#.as_bytes();
    let imported = import(&bucket, row, None, &Default::default(), Arc::new(())).await.unwrap();
    let copy = ObjectKey::ManifestCopy(db.bucket.manifest().await.unwrap().value.generation);
    assert_eq!(db.named().await, [copy]);
    assert!(imported.lacks_manifest_copy);
    assert_eq!(db.repaired().await, [Remedy::CopyManifest]);
}

#[tokio::test]
async fn the_lost_copy_of_a_tide_is_named() {
    let mut db = TestDb::in_use().await;
    db.push(1, vec![incr("a", 1)]).await;
    let tide = db.tide().await;
    let copy = db.copy(tide).await;
    db.lose(&[copy]).await;
    assert!(db.named().await.contains(&copy), "the copy is not named");
}

#[tokio::test]
async fn the_bad_copy_of_a_tide_or_of_a_seal_fails_verify_until_it_is_stored_again() {
    let mut db = TestDb::in_use().await;
    let old_seal = db.take_over().await;
    db.tide().await;
    db.compact().await;
    for slot in [old_seal, db.take_over().await, db.tide().await] {
        let other_seal = Seal { successor: Nonce(9) }.encode(slot);
        for bad in [None, Some("damaged".into()), Some(other_seal)] {
            let copy = db.copy(slot).await;
            match bad {
                Some(bytes) => db.bucket.put(copy, bytes).await.unwrap(),
                None => db.lose(&[copy]).await,
            }
            let report = verify(&db.bucket, Arc::new(())).await.unwrap();
            assert!(!report.is_harmless && report.problems[0].key == copy, "{report:?}");
            assert_eq!(db.repaired().await, [Remedy::CopyTide]);
            assert_eq!(db.bytes(copy).await, db.bytes(slot).await);
        }
    }
}

#[tokio::test]
async fn a_tide_with_a_seal_for_its_second_object_gets_a_copy() {
    let mut db = TestDb::in_use().await;
    let (slot, id) = (db.tide().await, db.header.id());
    db.tide().await;
    db.bucket.put(id.copy_key(), Seal::FINAL.encode(slot)).await.unwrap();
    assert!(!passes(&db).await);
    assert!(db.repaired().await.contains(&Remedy::CopyTide));
    assert_eq!(db.bytes(id.copy_key()).await, db.bytes(slot).await);
}

#[tokio::test]
async fn an_earlier_copy_is_not_enough_if_it_has_other_settings_or_lacks_its_next_tide() {
    for (has_other_settings, is_behind_seal) in [(true, false), (false, false), (false, true)] {
        let mut db = TestDb::in_use().await;
        if is_behind_seal {
            db.compact().await;
            db.take_over().await;
            db.tide().await;
        }
        store_copy(&db).await;
        let old = db.bucket.manifest().await.unwrap().value;
        if has_other_settings {
            let settings = Settings { remember: old.settings.remember * 2, ..old.settings };
            db.publish_without_copy(|same| Manifest { settings, ..same }).await;
        } else {
            let header = Arc::new(db.header.clone());
            let span = Span { after: old.header.tide, upto: header.tide };
            let run = Run { span, tidemark: 1, keys: KeyRange::ALL, files: Vec::new() };
            let runs = [old.runs.clone(), vec![run]].concat();
            db.publish_without_copy(|same| Manifest { header, runs, ..same }).await;
            let next = TideId { term: db.header.term, tide: old.header.tide + 1 };
            db.lose(&[next.key()]).await;
        }
        let generation = db.bucket.manifest().await.unwrap().value.generation;
        assert!(db.named().await.contains(&ObjectKey::ManifestCopy(generation)));
        assert!(db.repaired().await.contains(&Remedy::CopyManifest));
    }
}

#[tokio::test]
async fn verify_fails_if_every_copy_and_the_pointer_are_gone() {
    let db = TestDb::in_use().await;
    let copy = store_copy(&db).await;
    db.lose(&[copy, ObjectKey::NewestCopy]).await;
    assert!(db.named().await == [copy] && !passes(&db).await);
    assert_eq!(db.repaired().await, [Remedy::CopyManifest]);
}
