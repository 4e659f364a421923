//! `verify` names every bad object, and nothing else.

use tidemark_admin::verify::verify;
use tidemark_bucket::format::{JoinRequest, Manifest, Run, TideHeader};
use tidemark_bucket::sst::KeyRange;
use tidemark_bucket::{Nonce, ObjectKey, Prefix};
use tidemark_crdt::Span;

use crate::test_db::{StageHook, TestDb, incr};

#[tokio::test]
async fn a_flipped_bit_or_a_truncation_in_any_object_is_named() {
    let mut db = TestDb::in_use().await;
    db.take_over().await;
    db.tide().await;
    db.push(1, vec![incr("a", 1)]).await;
    db.bucket
        .put(ObjectKey::Join(Nonce(9)), JoinRequest::default().encode(Nonce(9), 0))
        .await
        .unwrap();
    assert_eq!(db.problems().await, []);

    let mut keys = vec![ObjectKey::Manifest];
    for folder in [Prefix::Snapshots, Prefix::Tides, Prefix::Logs, Prefix::Joins, Prefix::Copies] {
        keys.extend(db.bucket.list(folder, usize::MAX).await.unwrap().iter().map(|o| o.key));
    }
    assert_eq!(keys.len(), 15);
    for key in keys {
        let whole = db.bytes(key).await;
        for at in [0, 5, whole.len() / 2, whole.len() - 1] {
            db.flip(key, |_| at).await;
            assert_eq!(db.named().await, [key]);
            db.truncate(key, at).await;
            assert_eq!(db.named().await, [key]);
            db.bucket.put(key, whole.clone()).await.unwrap();
            if let ObjectKey::Tide(..) = key {
                db.store_copy(key).await;
            }
        }
    }
}

#[tokio::test]
async fn a_missing_object_is_named() {
    let mut db = TestDb::in_use().await;
    let segment = db.push(1, vec![incr("a", 1)]).await;
    let seal = db.take_over().await;
    db.tide().await;
    let seen_tide = db.tide().await;
    db.push(1, vec![incr("a", 1)]).await;
    for key in [db.files().await[0].key(), segment, seal, seen_tide] {
        let whole = db.bytes(key).await;
        db.bucket.delete(&[key]).await.unwrap();
        assert_eq!(db.named().await, [key]);
        db.bucket.put(key, whole).await.unwrap();
    }
}

#[tokio::test]
async fn a_gap_that_a_crash_can_leave_is_no_damage() {
    let mut db = TestDb::in_use().await;
    db.pipelined = true;
    let never_landed = [db.tide().await, db.push_behind(1, 1, vec![incr("a", 1)]).await];
    db.push_behind(1, 1, vec![incr("b", 1)]).await;
    db.tide().await;
    db.bucket.delete(&never_landed).await.unwrap();
    assert_eq!(db.problems().await, []);
}

#[tokio::test]
async fn a_tide_whose_header_breaks_an_invariant_is_named() {
    type Change = fn(&mut TideHeader);
    let changes: [(Change, &str); 3] = [
        (|header| header.tidemark = 0, "tidemark falls"),
        (|header| header.tidemark = header.tide, "above a live log's floor"),
        (|header| header.vector.next_log -= 1, "goes backward"),
    ];
    for (change, reason) in changes {
        let mut db = TestDb::in_use().await;
        db.header.vector.next_log += 1;
        db.tide().await;
        change(&mut db.header);
        let key = db.tide().await;
        let problems = db.problems().await;
        assert!(problems[0].key == key && problems[0].to_string().contains(reason), "{problems:?}");
    }
}

#[tokio::test]
async fn runs_must_cover_each_tide_once_for_every_key() {
    let run = |after, upto, from: &str, until: Option<&str>| Run {
        span: Span { after, upto },
        tidemark: 1,
        keys: KeyRange { from: from.into(), until: until.map(Vec::from) },
        files: vec![],
    };
    let midway =
        |until| vec![run(0, 3, "", Some(until)), run(0, 1, "m", None), run(1, 3, "m", None)];
    for (runs, is_valid) in [
        (midway("m"), true),
        (midway("l"), false),
        (midway("n"), false),
        (vec![run(0, 1, "", None), run(2, 3, "", None)], false),
        (vec![run(0, 2, "", None)], false),
    ] {
        let db = TestDb::in_use().await;
        db.publish(|old| Manifest { runs, ..old }).await;
        assert_eq!(db.named().await, if is_valid { vec![] } else { vec![ObjectKey::Manifest] });
    }
}

#[tokio::test]
async fn a_file_must_be_as_the_manifest_describes_it() {
    let db = TestDb::in_use().await;
    let miscount = |mut manifest: Manifest| {
        manifest.runs[0].files[0].meta.tombstones += 1;
        manifest
    };
    db.publish(miscount).await;
    assert_eq!(db.named().await, [db.files().await[0].key()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_swept_meanwhile_is_no_damage() {
    let mut db = TestDb::in_use().await;
    let (bucket, mut times) = (db.bucket.clone(), 0);
    let hook = StageHook::with(async move |_| {
        times += 1;
        if times <= 3 {
            db.push(1, vec![incr("a", 1)]).await;
            db.tide().await;
            db.compact().await;
        }
    });
    let report = verify(&bucket, hook).await.unwrap();
    assert_eq!((report.problems, report.files), (vec![], 1));
}
