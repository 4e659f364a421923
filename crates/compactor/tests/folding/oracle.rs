//! Whatever is folded, merged, interrupted or resumed, a tree reads as its tides do.

use std::ops::Range;

use proptest::prelude::*;
use tidemark_crdt::{Change, Json};
use tidemark_lsm::CompactionOptions;
use tokio::time::{Duration, timeout};

use crate::history::{History, set};
use crate::rig::TINY;

#[derive(Clone, Debug)]
enum Step {
    /// One log makes the same change to some neighbouring rows.
    Write {
        log: usize,
        first: usize,
        rows: usize,
        change: Change,
    },
    /// One log makes the same kind of change to some neighbouring elements of one row.
    Widen {
        log: usize,
        row: usize,
        elements: Range<usize>,
        change: Change,
    },
    Pull {
        log: usize,
    },
    Tide,
    Fold,
    /// Drives the tree for this many milliseconds, and cancels that wherever it is.
    Work(u64),
    LoseAnswers(bool),
    Restart,
}

fn change() -> impl Strategy<Value = Change> {
    let member = || prop_oneof![Just("a"), Just("b")];
    prop_oneof![
        (0..1000usize).prop_map(set),
        (0..4i64).prop_map(|rank| Change::set("r".into(), Json::of(&rank).unwrap(), Some(rank))),
        Just(Change::Unset { field: "r".into() }),
        any::<i64>().prop_map(|by| Change::Incr { field: "c".into(), by }),
        member().prop_map(|member| Change::Add { field: "s".into(), member: member.into() }),
        member().prop_map(|member| Change::Remove { field: "s".into(), member: member.into() }),
        Just(Change::Delete),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let write = (0..3usize, 0..200usize, prop_oneof![1..3usize, 1..80usize], change());
    prop_oneof![
        12 => write.prop_map(|(log, first, rows, change)| Step::Write { log, first, rows, change }),
        6 => (0..3usize).prop_map(|log| Step::Pull { log }),
        6 => Just(Step::Tide),
        6 => Just(Step::Fold),
        8 => (0..300u64).prop_map(Step::Work),
        1 => prop::bool::weighted(0.3).prop_map(Step::LoseAnswers),
        1 => Just(Step::Restart),
    ]
}

/// As [`step`], but a few rows grow until they span parts and files.
fn step_with_large_rows() -> impl Strategy<Value = Step> {
    let widen = (0..3usize, 0..3usize, 0..120usize, 1..60usize, change()).prop_map(
        |(log, row, first, count, change)| Step::Widen {
            log,
            row: 70 * row,
            elements: first..first + count,
            change,
        },
    );
    prop_oneof![3 => step(), 1 => widen]
}

/// `change`, for element number `n` of its kind.
fn numbered(change: &Change, n: usize) -> Change {
    let mut change = change.clone();
    match &mut change {
        Change::Set { field, .. }
        | Change::SetRanked { field, .. }
        | Change::Unset { field }
        | Change::Incr { field, .. } => {
            field.push_str(&n.to_string());
        }
        Change::Add { field, member } | Change::Remove { field, member } => {
            field.push_str(member);
            *member = format!("{}é{n}", n % 7).into();
        }
        Change::UnsetCounter { .. } | Change::Delete => {}
    }
    change
}

async fn take(history: &mut History, step: Step) {
    match step {
        Step::Write { log, first, rows, change } => {
            (first..first + rows).for_each(|row| history.write(log, row, change.clone()));
        }
        Step::Widen { log, row, elements, change } => {
            elements.for_each(|n| history.write(log, row, numbered(&change, n)));
        }
        Step::Pull { log } => history.seen[log] = history.newest(),
        Step::Tide => history.cut_tide(),
        Step::Fold => history.start_fold(),
        Step::Work(millis) => {
            let work = async {
                loop {
                    history.tree.changed().await.ok();
                    history.check().await;
                }
            };
            timeout(Duration::from_millis(millis), work).await.ok();
        }
        Step::LoseAnswers(lose) => history.faults.lock().lose_answers = lose.then_some("snapshots"),
        Step::Restart => history.restart(),
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(steps: Vec<Step>, options: CompactionOptions) {
    let mut history = History::new(options);
    for step in steps {
        take(&mut history, step).await;
    }
    take(&mut history, Step::LoseAnswers(false)).await;
    take(&mut history, Step::Work(30_000)).await;
    history.fold().await;
    // The first merge to the bottom may have begun before all metadata was stable.
    for _ in 0..2 {
        history.raise_tidemark().await;
    }
    history.check().await;
    assert!(history.tree.runs()[1..].iter().all(|run| run.files.is_empty()));
    assert!(history.files().all(|file| file.meta.rows_with_metadata == 0));
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_with_large_rows(steps: Vec<Step>, options: CompactionOptions) {
    let mut history = History::new(options);
    for step in steps.into_iter().chain([Step::LoseAnswers(false), Step::Work(60_000)]) {
        take(&mut history, step).await;
    }
    history.fold().await;
    history.quiesce().await;
    assert!(history.tree.runs()[1..].iter().all(|run| run.files.is_empty()));
    assert!(history.files().all(|file| file.meta.rows_with_metadata == 0));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_tree_reads_as_its_tides_do_and_ends_without_metadata(
        steps in prop::collection::vec(step(), 0..250),
        file_size in 60..800usize,
        jobs in 1..4usize,
    ) {
        let mut options = CompactionOptions { file_size, jobs, ..TINY };
        options.policy.full_compaction_rate = 64 << 10;
        run(steps, options);
    }

    #[test]
    fn rows_in_parts_read_as_whole_rows_do(
        steps in prop::collection::vec(step_with_large_rows(), 0..200),
        file_size in 200..2000usize,
    ) {
        let mut options = CompactionOptions { file_size, ..TINY };
        options.policy.full_compaction_rate = 1 << 20;
        run_with_large_rows(steps, options);
    }
}
