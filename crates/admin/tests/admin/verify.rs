//! `verify` names every bad object, and nothing else.

use tidemark_admin::verify::verify;
use tidemark_bucket::format::{Header, Join, Manifest, Run};
use tidemark_bucket::table::KeyRange;
use tidemark_bucket::{Folder, Key, Nonce};
use tidemark_crdt::Span;

use crate::stage::{Meddler, Stage, incr};

#[tokio::test]
async fn a_flipped_bit_or_a_truncation_in_any_object_is_named() {
    let mut stage = Stage::in_use().await;
    stage.take_over().await;
    stage.tide().await;
    stage.push(1, vec![incr("a", 1)]).await;
    stage.bucket.put(Key::Join(Nonce(9)), Join::default().encode(Nonce(9), 0)).await.unwrap();
    assert_eq!(stage.problems().await, []);

    let mut keys = vec![Key::Manifest];
    for folder in [Folder::Snapshots, Folder::Tides, Folder::Logs, Folder::Joins] {
        keys.extend(stage.bucket.list(folder, usize::MAX).await.unwrap().iter().map(|o| o.key));
    }
    assert_eq!(keys.len(), 9);
    for key in keys {
        let whole = stage.bytes(key).await;
        for at in [0, 5, whole.len() / 2, whole.len() - 1] {
            stage.flip(key, |_| at).await;
            assert_eq!(stage.named().await, [key]);
            stage.truncate(key, at).await;
            assert_eq!(stage.named().await, [key]);
            stage.bucket.put(key, whole.clone()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_missing_object_is_named() {
    let mut stage = Stage::in_use().await;
    let segment = stage.push(1, vec![incr("a", 1)]).await;
    let seal = stage.take_over().await;
    stage.tide().await;
    let seen_tide = stage.tide().await;
    stage.push(1, vec![incr("a", 1)]).await;
    for key in [stage.files().await[0].key(), segment, seal, seen_tide] {
        let whole = stage.bytes(key).await;
        stage.bucket.delete(&[key]).await.unwrap();
        assert_eq!(stage.named().await, [key]);
        stage.bucket.put(key, whole).await.unwrap();
    }
}

#[tokio::test]
async fn a_gap_that_a_crash_can_leave_is_no_damage() {
    let mut stage = Stage::in_use().await;
    stage.pipelined = true;
    let never_landed = [stage.tide().await, stage.push_behind(1, 1, vec![incr("a", 1)]).await];
    stage.push_behind(1, 1, vec![incr("b", 1)]).await;
    stage.tide().await;
    stage.bucket.delete(&never_landed).await.unwrap();
    assert_eq!(stage.problems().await, []);
}

#[tokio::test]
async fn a_tide_that_takes_something_back_is_named() {
    type Change = fn(&mut Header);
    let changes: [(Change, &str); 3] = [
        (|header| header.tidemark = 0, "tidemark falls"),
        (|header| header.tidemark = header.tide, "above a live log's floor"),
        (|header| header.vector.next_log -= 1, "goes backward"),
    ];
    for (change, reason) in changes {
        let mut stage = Stage::in_use().await;
        stage.header.vector.next_log += 1;
        stage.tide().await;
        change(&mut stage.header);
        let key = stage.tide().await;
        let problems = stage.problems().await;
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
    for (runs, sound) in [
        (midway("m"), true),
        (midway("l"), false),
        (midway("n"), false),
        (vec![run(0, 1, "", None), run(2, 3, "", None)], false),
        (vec![run(0, 2, "", None)], false),
    ] {
        let stage = Stage::in_use().await;
        stage.publish(|old| Manifest { runs, ..old }).await;
        assert_eq!(stage.named().await, if sound { vec![] } else { vec![Key::Manifest] });
    }
}

#[tokio::test]
async fn a_file_must_be_as_the_manifest_describes_it() {
    let stage = Stage::in_use().await;
    let miscount = |mut manifest: Manifest| {
        manifest.runs[0].files[0].meta.tombstones += 1;
        manifest
    };
    stage.publish(miscount).await;
    assert_eq!(stage.named().await, [stage.files().await[0].key()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_swept_meanwhile_is_no_damage() {
    let mut stage = Stage::in_use().await;
    let (bucket, mut times) = (stage.bucket.clone(), 0);
    let meddler = Meddler::with(async move |_| {
        times += 1;
        if times <= 3 {
            stage.push(1, vec![incr("a", 1)]).await;
            stage.tide().await;
            stage.compact().await;
        }
    });
    let report = verify(&bucket, meddler).await.unwrap();
    assert_eq!((report.problems, report.files), (vec![], 1));
}
