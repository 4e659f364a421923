//! Where the buckets do not show whether a write counts, a command decides that, waits or fails.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tidemark_admin::export::Options;
use tidemark_admin::history::{At, changes, snapshots};
use tidemark_admin::{Error, Selection};
use tidemark_bucket::format::{Seal, Segment};
use tidemark_bucket::{Bucket, Env, ObjectKey};
use tidemark_crdt::{CommitMode, Write};
use tidemark_places::Places;
use tokio::time::sleep;

use crate::quorum_rig::{ALL, Rig};
use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, export_with, incr};

/// A stopped database whose last tide has only its copy, that slot, and a client that cannot write.
async fn killed_between_copy_and_tide(is_proposal: bool) -> (TestDb, ObjectKey, Bucket) {
    let store = InMemory::new();
    let mut db = TestDb::on(Arc::new(store.clone())).await.filled().await;
    let ops = vec![incr("last", 1)];
    let key @ ObjectKey::Segment(at) = db.push(1, ops.clone()).await else { unreachable!() };
    let commit_mode = CommitMode { is_proposal, ..CommitMode::default() };
    let write = Write { commit_mode, ..Write::new(db.header.tide, 0, ops) };
    let segment = Segment { writes: vec![write.into()], ..Segment::empty(db.header.id()) };
    db.bucket.put(key, segment.encode(at)).await.unwrap();
    let slot = db.tide().await;
    db.copy(slot).await;
    db.lose(&[slot]).await;
    let only_reads = Intercepted::new(async |request| match request {
        Request::Get(_) => Action::Pass,
        Request::Put(_) => Action::Reject,
    });
    (db, slot, Bucket::new(Arc::new(only_reads.over(&store)), Env::system(1)))
}

#[tokio::test(start_paused = true)]
async fn a_proposal_is_exported_only_once_no_seal_can_beat_its_tide() {
    let (db, slot, _) = killed_between_copy_and_tide(true).await;
    assert!(db.export().await.unwrap() == db.expected());
    // A paused standby's seal had won the copy's key, and was lost there.
    assert!(!db.bucket.create(slot, Seal::FINAL.encode(slot)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn an_export_that_may_only_read_does_not_vouch_for_a_proposal_whose_tide_has_only_its_copy() {
    let (db, slot, only_reads) = killed_between_copy_and_tide(true).await;
    let refused = export_with(&only_reads, &Options::default(), Arc::new(())).await;
    assert!(matches!(refused, Err(Error::Refused(why)) if why.contains("not decided")));

    let options = Options { skip_corrupt: true, ..Options::default() };
    let (rows, done) = export_with(&only_reads, &options, Arc::new(())).await.unwrap();
    assert!(rows == db.expected() && done.in_doubt == Some(slot));
}

#[tokio::test(start_paused = true)]
async fn an_undecided_tide_of_saved_writes_needs_no_decision_and_is_not_named() {
    let (db, _, only_reads) = killed_between_copy_and_tide(false).await;
    let (rows, done) = export_with(&only_reads, &Options::default(), Arc::new(())).await.unwrap();
    assert!(rows == db.expected());
    assert_eq!(done.tide, db.header.tide - 1);
}

/// A stopped quorum in which only the third place has the last write, and the key of its segment.
async fn with_last_segment_in_one_place() -> (Rig, ObjectKey) {
    let rig = Rig::new().await;
    let (last, key) = (rig.ungathered[2], ObjectKey::Segment(rig.ungathered[2]));
    let bytes = rig.direct(0).get(key).await.unwrap().unwrap();
    for slot in std::iter::successors(Some(last), |it| Some(it.next())).take(8) {
        rig.lose(ALL, ObjectKey::Segment(slot)).await;
    }
    rig.direct(2).put(key, bytes).await.unwrap();
    (rig, key)
}

#[tokio::test(start_paused = true)]
async fn an_exported_segment_of_one_place_counts_although_the_next_gatherer_misses_that_place() {
    for down in [None, Some(0), Some(1)] {
        let (rig, _) = with_last_segment_in_one_place().await;
        rig.cut_off(down);
        assert_eq!(rig.exported().await.unwrap(), [1; 7]);
        down.inspect(|&place| rig.delay(place, 5));
        rig.cut_off(Some(2));
        rig.goes_on_with([1; 7]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_beside_seals_is_neither_exported_nor_kept_in_a_snapshot() {
    let (rig, key) = with_last_segment_in_one_place().await;
    for place in [0, 1] {
        rig.direct(place).put(key, Seal::FINAL.encode(key)).await.unwrap();
    }
    assert!(rig.exported().await.unwrap_err().to_string().contains("not decided"));
    snapshots::create(&rig.connect(), Some("s")).await.unwrap_err();

    let options = Options { skip_corrupt: true, ..Options::default() };
    let (rows, done) = export_with(&rig.connect(), &options, Arc::new(())).await.unwrap();
    assert!(rows.contains("seg-3") && done.in_doubt == Some(key));
}

async fn changes_in(places: &Places, from: At, to: Option<At>) -> (String, Result<u64, Error>) {
    let mut out = Vec::new();
    let done = changes::print(
        places,
        &from,
        to.as_ref(),
        &Selection::default(),
        changes::Show::Effects,
        &mut out,
    )
    .await;
    (String::from_utf8(out).unwrap(), done)
}

#[tokio::test(start_paused = true)]
async fn the_changes_until_now_have_every_saved_write_or_fail() {
    let mut db = TestDb::in_use().await;
    let (places, from) = (Places::from(&db.bucket), At::Tide(db.header.tide - 1));
    db.push(1, vec![incr("waiting", 1)]).await;
    let (lines, done) = changes_in(&places, from.clone(), None).await;
    assert!(lines.contains("k0001") && matches!(done, Err(Error::Refused(_))), "{done:?}");

    let take_over = async {
        sleep(Duration::from_secs(4)).await;
        db.take_over().await;
        sleep(Duration::from_secs(3)).await;
        db.tide().await;
    };
    let ((lines, done), ()) = tokio::join!(changes_in(&places, from, None), take_over);
    assert!(lines.contains("waiting") && done.is_ok(), "{done:?}");
}

#[tokio::test(start_paused = true)]
async fn a_time_after_the_last_tide_is_refused_while_a_paused_gatherer_may_hold_an_earlier_one() {
    const DATE_S: u64 = 1_700_000_000;
    let mut db = TestDb::new().await;
    db.header.clocks.store.time_s = DATE_S;
    db = db.filled().await;
    let (places, from) = (Places::from(&db.bucket), At::Tide(db.header.tide - 1));
    let up_to = async || {
        let to = At::Time((DATE_S + 3) * 1000);
        let (lines, done) = changes_in(&places, from.clone(), Some(to)).await;
        done.map(|_| lines)
    };
    db.push(1, vec![incr("held", 1)]).await;
    assert!(matches!(up_to().await, Err(Error::Refused(why)) if why.contains("wait for")));

    // Nothing waits any more, so a stopped database can answer.
    db.tide().await;
    assert!(up_to().await.unwrap().contains("held"));
}
