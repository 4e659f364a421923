//! An export is of one version, and the newest.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_admin::Error;
use tidemark_admin::export::Options;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_bucket::Error as BucketError;

use crate::test_db::{StageHook, TestDb, delete, export_with, incr, row};

#[tokio::test]
async fn it_joins_the_snapshot_with_every_tide_across_terms() {
    let mut db = TestDb::in_use().await;
    // Enough tides to be folded in several groups, with deletes that overrule concurrent writes.
    for n in 0..700 {
        let key = format!("k{:04}", n % 41);
        db.push_behind(1, 1, vec![incr(&key, n), incr(&format!("new{n}"), 1)]).await;
        db.push(2, vec![delete(&format!("k{:04}", (n + n % 3) % 41))]).await;
        if n % 300 == 0 {
            db.take_over().await;
        }
        db.tide().await;
    }
    for direct in [false, true] {
        let options = Options { direct, ..Options::default() };
        let (text, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
        assert!(text == db.expected());
        assert_eq!((done.tide, &done.vector), (db.header.tide, &db.header.vector));
    }
}

/// Exports while the whole snapshot is replaced and swept at the start of each of `stages`.
/// Returns the text, and what the database held after each of those changes.
async fn export_while_compacting(
    options: Options,
    stages: &'static [&'static str],
) -> Result<(String, Vec<String>), Error> {
    let mut db = TestDb::in_use().await;
    let (bucket, states) = (db.bucket.clone(), Arc::new(Mutex::new(Vec::new())));
    let record = states.clone();
    let hook = StageHook::with(async move |name| {
        if stages.get(record.lock().len()) == Some(&name) {
            db.push(1, vec![incr("k0000", 1), incr("k2999", 1)]).await;
            db.tide().await;
            db.compact().await;
            record.lock().push(db.expected());
        }
    });
    let (text, _) = export_with(&bucket, &options, hook).await?;
    Ok((text, states.lock().clone()))
}

#[tokio::test(flavor = "multi_thread")]
async fn it_follows_the_manifest_until_it_has_captured_a_version_and_then_keeps_to_that() {
    let stages = &["copying", "copying", "writing"];
    let (text, states) = export_while_compacting(Options::default(), stages).await.unwrap();
    assert_eq!(states.len(), 3);
    assert!(text == states[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_direct_export_fails_rather_than_mix_versions() {
    let options = Options { direct: true, ..Options::default() };
    let result = export_while_compacting(options, &["writing"]).await;
    assert!(matches!(result, Err(Error::TooSlow(_))));
}

#[tokio::test]
async fn a_bad_block_is_an_error_or_else_costs_only_the_rows_that_are_named() {
    let db = TestDb::in_use().await;
    let file = db.files().await[0].key();
    // The first block holds k0001, which a later tide increments.
    db.flip_with_twin(file, |_| 20).await;
    db.flip_with_twin(file, |size| size / 3).await;
    let failure = db.export().await.unwrap_err();
    assert!(matches!(failure, Error::Bucket(BucketError::Corrupt { key, .. }) if key == file));

    let options = Options { skip_corrupt: true, ..Options::default() };
    let (text, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
    let is_kept = |line: &&str| {
        let key = row(&line[r#"{"table":"t","key":""#.len()..][..5]);
        done.skipped.iter().all(|lost| !lost.0.contains(key.as_bytes()))
    };
    assert!(text.lines().eq(db.expected().lines().filter(is_kept)));
    assert!(done.skipped.len() == 2 && done.rows > 2900 && !text.contains("k0001"));
}

#[tokio::test]
async fn a_missing_file_or_a_bad_tide_is_never_skipped_silently() {
    let mut db = TestDb::in_use().await;
    let before = db.expected();
    db.push(1, vec![incr("a", 1)]).await;
    let tide = db.tide().await;
    db.flip(tide, |size| size - 1).await;
    assert!(db.export().await.unwrap_err().to_string().contains(&tide.to_string()));
    let options = Options { skip_corrupt: true, ..Options::default() };
    let (text, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
    assert!(text == before && done.stopped_at == [tide]);

    db.compact().await;
    db.bucket.delete(&db.files().await[0].name.keys()).await.unwrap();
    assert!(db.export().await.unwrap_err().to_string().contains("missing"));
}

#[tokio::test]
async fn each_block_is_taken_from_the_file_or_the_twin_that_has_it() {
    for (cut, flipped) in [(0, 1), (1, 0)] {
        let db = TestDb::in_use().await;
        let keys = db.files().await[0].name.keys();
        db.truncate(keys[cut], db.bytes(keys[cut]).await.len() / 2).await;
        db.flip(keys[flipped], |_| 20).await;
        let options = Options { skip_corrupt: true, ..Options::default() };
        let (text, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
        assert!(done.skipped.is_empty() && text == db.expected(), "{:?}", done.skipped);
        let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
        assert_eq!(plan[0].remedy, Remedy::Salvage(Vec::new()));
    }
}
