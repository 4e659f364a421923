//! Segments behind the end of a retired log.

use std::sync::Arc;

use tidemark_admin::Store;
use tidemark_admin::stranded::{KeptWrite, KeptWrites};
use tidemark_admin::verify::verify;
use tidemark_bucket::{ObjectKey, Prefix};
use tidemark_crdt::Position;

use crate::test_db::{TestDb, incr};

/// Log 2 has ended after slot 1, and these `slots` hold a write to the row `r<slot>` each.
async fn with_segments_in(slots: &[u64], pipelined: bool) -> TestDb {
    let mut db = TestDb::in_use().await;
    db.seal(2).await;
    db.retire(2);
    db.tide().await;
    db.pipelined = pipelined;
    for &seq in slots {
        let key = ObjectKey::Segment(Position { log: 2, seq });
        db.store_segment(key, 2, vec![incr(&format!("r{seq}"), 1)]).await;
    }
    db
}

async fn kept(db: &TestDb) -> Vec<KeptWrites> {
    verify(&db.bucket, Arc::new(())).await.unwrap().kept_writes
}

#[tokio::test(start_paused = true)]
async fn segments_behind_the_seals_count_as_saved_only_if_one_of_them_says_so() {
    assert!(kept(&with_segments_in(&[4, 5], true).await).await.is_empty());
    let found = kept(&with_segments_in(&[4, 5], false).await).await;
    let text = found[0].to_string();
    assert!(found[0].were_saved() && text.contains("/r4\n") && text.contains("/r5\n"), "{text}");
    assert!(text.contains("in 2 of those slots cannot be read"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_repeated_sends_the_same_keys_and_only_then_deletes_the_segments() {
    let db = with_segments_in(&[2, 4], false).await;
    let (store, mut sent) = (Store::from(&db.bucket), Vec::new());
    for is_saved in [false, true] {
        let send = async |write: KeptWrite| {
            sent.push((write.own_key, write.batch.into_ops()));
            (is_saved || sent.len() < 2).then_some(()).ok_or("a timeout".to_owned())
        };
        assert_eq!(kept(&db).await[0].restore(&store, send).await.is_ok(), is_saved);
    }
    assert_eq!([&sent[0].1[..], &sent[1].1[..]].concat(), [incr("r2", 1), incr("r4", 1)]);
    assert!(sent[..2] == sent[2..] && sent[0].0 != sent[1].0);
    assert!(kept(&db).await.is_empty());
    let left = db.bucket.list(Prefix::Log(2), 9).await.unwrap();
    let slot = |seq| ObjectKey::Segment(Position { log: 2, seq });
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.key)), [slot(1), slot(3)]);
}
