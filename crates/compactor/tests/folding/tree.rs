//! What a tree's folds and merges cost, and what they leave behind.

use tidemark_bucket::{Error, Prefix};
use tidemark_crdt::Change;
use tidemark_lsm::{Ages, CompactionOptions, Policy};
use tokio::time::{sleep, timeout};

use crate::history::{History, set};
use crate::rig::{TINY, secs};

const ROWS: usize = 3000;
/// Merges only when sizes call for it.
const NO_FULL_COMPACTION: CompactionOptions =
    CompactionOptions { policy: Policy { full_compaction_rate: 0, ..Policy::DEFAULT }, ..TINY };

/// One run of value-only rows, in many files.
async fn loaded(options: CompactionOptions) -> History {
    let mut history = History::new(TINY);
    history.change(0..ROWS, set).await;
    history.raise_tidemark().await;
    assert!(
        history.files().count() > 30
            && history.files().all(|file| file.meta.rows_with_metadata == 0)
    );
    history.restart_with(options);
    history
}

/// Changes every row, and stops after a few subcompactions of the merge that this causes.
async fn half_merged() -> History {
    let mut history = loaded(NO_FULL_COMPACTION).await;
    (0..ROWS).for_each(|row| history.write(0, row, set(row + 1)));
    history.fold().await;
    for _ in 0..5 {
        history.tree.changed().await.unwrap();
    }
    assert!(history.tree.runs()[0].keys.until.is_some());
    history
}

#[tokio::test(start_paused = true)]
async fn files_that_no_newer_key_falls_into_are_not_rewritten() {
    let mut history = loaded(TINY).await;
    let before = history.names();
    history.change([100, 2900].into_iter(), |_| set(7)).await;
    history.raise_tidemark().await;

    assert_eq!(history.tree.runs().len(), 1);
    // Two files were touched, and the last may be too small for a trivial move.
    assert!((2..=3).contains(&before.difference(&history.names()).count()));
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn appending_row_by_row_leaves_at_most_one_small_file() {
    let mut history = loaded(TINY).await;
    for row in ROWS..ROWS + 100 {
        history.change([row].into_iter(), set).await;
        history.raise_tidemark().await;
        let small = history.files().filter(|file| file.size() < TINY.file_size as u64 / 4);
        assert!(small.count() <= 1);
    }
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn another_process_resumes_a_merge_where_it_stopped() {
    let mut history = half_merged().await;
    let done = history.tree.runs()[0].files.clone();
    history.restart();
    history.check().await;
    history.run_until_idle().await;

    assert_eq!(history.tree.runs().len(), 1);
    assert!(history.tree.runs()[0].files.starts_with(&done));
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_that_is_asked_for_during_a_merge_follows_that_merge() {
    let mut history = half_merged().await;
    history.write(0, 1, Change::Delete);
    history.fold().await;
    assert!(history.tree.is_merging());
    let policy = Policy { full_compaction_rate: 1, ..TINY.policy };
    history.restart_with(CompactionOptions { policy, ..TINY });
    history.restart_at(Ages { bottom: secs(1 << 32), ..Ages::default() });
    history.run_until_idle().await;

    assert_eq!(history.tree.runs().len(), 1);
    assert!(history.tree.ages().bottom < secs(60), "the request has been served");
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn folds_and_small_merges_overtake_a_big_merge() {
    let mut history = half_merged().await;
    history.restart_with(CompactionOptions { jobs: 1, ..NO_FULL_COMPACTION });
    for value in 0..8 {
        history.write(0, 1, set(value));
        history.fold().await;
    }
    while history.tree.totals().compactions == 8 {
        history.tree.changed().await.unwrap();
    }
    assert!(history.tree.runs()[0].keys.until.is_some(), "the big merge is still under way");
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn tombstones_count_with_the_size_of_the_rows_they_delete() {
    let mut history = loaded(NO_FULL_COMPACTION).await;
    history.change(0..ROWS, |_| Change::Delete).await;
    assert_eq!(history.tree.runs().len(), 1);
    history.raise_tidemark().await;
    assert_eq!(history.files().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn unsets_go_without_further_writes() {
    let mut history = loaded(TINY).await;
    history.change(0..ROWS, |_| Change::Unset { field: "r".into() }).await;
    history.raise_tidemark().await;
    assert_eq!(history.files().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_tidemark_keeps_tombstones_and_causes_no_work() {
    let mut history = loaded(TINY).await;
    history.change(0..ROWS, |_| Change::Delete).await;
    let written = history.tree.totals().bytes_written;
    for _ in 0..50 {
        sleep(secs(3600)).await;
        history.change(0..0, set).await;
    }
    assert_eq!(history.tree.totals().bytes_written, written);
    assert_eq!(history.tree.runs().len(), 2);

    // The log that was stuck had not seen the deletes.
    history.write(2, 5, set(5));
    history.fold().await;
    assert!(history.rig.read(history.tree.runs()).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_of_a_large_database_waits_until_it_has_been_quiet_for_long() {
    let mut history = loaded(CompactionOptions {
        policy: Policy { full_compaction_rate: 100, ..TINY.policy },
        ..TINY
    })
    .await;
    history.change((0..ROWS).step_by(20), |_| set(7)).await;
    let due_in = secs(history.files().map(|file| file.size()).sum::<u64>() / 100);
    sleep(due_in * 9 / 10).await;
    history.raise_tidemark().await;
    assert!(history.tree.runs().len() > 1);
    sleep(due_in / 10).await;
    history.raise_tidemark().await;
    assert_eq!(history.tree.runs().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_file_stops_its_own_merge_and_nothing_else() {
    let mut history = half_merged().await;
    let [key, twin] = history.tree.runs()[1].files[5].name.keys();
    history.rig.bucket.delete(&[twin]).await.unwrap();
    let good = history.rig.bucket.get(key).await.unwrap().unwrap();
    let mut bad = good.to_vec();
    bad[30] ^= 1;
    history.rig.bucket.put(key, bad.into()).await.unwrap();

    let error = loop {
        if let Err(error) = history.tree.changed().await {
            break error;
        }
    };
    assert!(matches!(error, Error::Corrupt { key: named, .. } if named == key));
    for value in 0..200 {
        history.write(0, value % 7, set(value));
        history.fold().await;
        timeout(secs(1), history.tree.changed()).await.ok();
    }
    assert!(history.tree.runs().len() < 12);

    history.rig.bucket.put(key, good).await.unwrap();
    sleep(secs(10)).await;
    history.run_until_idle().await;
    assert_eq!(history.tree.runs()[0].keys.until, None);
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_fold_deletes_its_files_and_is_tried_again() {
    let mut history = History::new(TINY);
    history.faults.lock().lose_answers = Some("snapshots");
    history.write(0, 1, set(1));
    history.cut_tide();
    history.start_fold();
    assert!(matches!(history.tree.changed().await, Err(Error::Unreachable(_))));
    assert!(history.tree.is_folding() && history.tree.header().tide == 1);
    assert!(history.rig.list(Prefix::Snapshots).await.is_empty());

    history.faults.lock().lose_answers = None;
    history.tree.changed().await.unwrap();
    assert_eq!(history.tree.header().tide, 2);
    history.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_large_fold_stores_the_files_of_several_key_ranges_at_once() {
    let mut times = Vec::new();
    for jobs in [1, 3] {
        let mut history = History::new(CompactionOptions { jobs, ..TINY });
        (0..4 * ROWS).for_each(|row| history.write(0, row, set(row)));
        let began = tokio::time::Instant::now();
        history.fold().await;
        times.push(began.elapsed());
        history.check().await;
    }
    assert!(2 * times[1] < times[0], "{times:?}");
}
