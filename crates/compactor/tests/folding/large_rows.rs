//! A row that is larger than a file, among small ones.

use std::collections::BTreeSet;

use tidemark_bucket::FileName;
use tidemark_bucket::format::File;
use tidemark_crdt::Change;
use tidemark_lsm::{CompactionOptions, Policy};

use crate::history::{History, key, set};
use crate::rig::TINY;

const LARGE: usize = 50;

/// A hundred small rows and the large one, in one run.
async fn with_a_large_row() -> History {
    let mut history = History::new(TINY);
    for n in 0..2000u64 {
        let member = format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into();
        history.write(0, LARGE, Change::Add { field: "s".into(), member });
    }
    history.change(0..100, set).await;
    history.quiesce().await;
    history
}

fn files_of_the_large_row(history: &History) -> BTreeSet<FileName> {
    let has_it = |file: &&File| file.meta.spans(key(LARGE).as_bytes());
    history.files().filter(has_it).map(|file| file.name).collect()
}

#[tokio::test(start_paused = true)]
async fn it_spans_files_of_the_usual_size_and_counts_as_one_row() {
    let history = with_a_large_row().await;
    assert!(files_of_the_large_row(&history).len() > 20);
    assert!(history.files().all(|file| file.size() < 2 * TINY.file_size as u64));
    assert_eq!(history.files().map(|file| file.meta.rows).sum::<u32>(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_changes_its_neighbours_does_not_rewrite_it() {
    let mut history = with_a_large_row().await;
    let before = files_of_the_large_row(&history);
    history.change((0..100).filter(|row| *row != LARGE), |row| set(row + 1)).await;
    history.quiesce().await;
    assert!(history.tree.runs()[1..].iter().all(|run| run.files.is_empty()));
    assert_eq!(files_of_the_large_row(&history), before);
}

#[tokio::test(start_paused = true)]
async fn once_it_is_deleted_nobody_reads_its_parts_and_its_space_is_freed() {
    let mut history = with_a_large_row().await;
    for file in history.files().filter(|file| file.meta.continuation.is_some()) {
        for key in file.name.keys() {
            history.rig.bucket.put(key, "unreadable".into()).await.unwrap();
        }
    }
    // Only the size of what is deleted calls for a merge, not the time that has passed.
    history.restart_with(CompactionOptions {
        policy: Policy { full_compaction_rate: 0, ..TINY.policy },
        ..TINY
    });
    let with_neighbours = |row| if row == LARGE { Change::Delete } else { set(0) };
    history.change(LARGE - 1..=LARGE + 1, with_neighbours).await;
    history.check().await;
    assert!(history.files().all(|file| file.meta.parts_size == 0));
}
