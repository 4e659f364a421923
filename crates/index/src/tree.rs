//! The contents of one index at one moment: runs on the disk, and batches in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::direction::Direction;
use crate::entries::{Entries, starting_with};
use crate::files::{Files, Result};
use crate::merge::Merge;
use crate::run::Run;
use crate::selection::Selection;

/// Identifies a run within its tree.
pub(crate) type RunId = u64;

/// An index is the sum of all of these. A clone is cheap, and keeps the files from being deleted.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    pub runs: BTreeMap<RunId, Arc<Run>>,
    next_run: RunId,
    /// The changes of the tides since the last checkpoint, oldest first. This is the memtable.
    pub batches: Vec<Arc<Entries>>,
    /// The changes of those tides that were too large for a batch. They are kept apart from `runs`,
    /// which a checkpoint of an earlier tide may be about to name.
    pub spilled: Vec<Arc<Run>>,
}

impl Tree {
    pub fn add_run(&mut self, run: impl Into<Arc<Run>>) {
        let run = run.into();
        if !run.slices.is_empty() {
            self.runs.insert(self.next_run, run);
            self.next_run += 1;
        }
    }

    /// Makes ordinary runs of the first `count` spilled ones.
    pub fn adopt_spilled(&mut self, count: usize) {
        let later = self.spilled.split_off(count);
        std::mem::replace(&mut self.spilled, later).into_iter().for_each(|run| self.add_run(run));
    }

    /// `batch` must be [consolidated](Entries::consolidate).
    pub fn add_batch(&mut self, batch: Entries) {
        if !batch.is_empty() {
            self.batches.push(Arc::new(batch));
        }
    }

    /// The memory that the batches take.
    pub fn memory(&self) -> usize {
        self.batches.iter().map(|batch| batch.memory()).sum()
    }

    /// The bytes of the runs' files.
    pub fn size(&self) -> u64 {
        self.all_runs().map(|run| run.size).sum()
    }

    pub fn all_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.values().chain(&self.spilled)
    }

    pub async fn read<'a>(&self, files: &'a Files, selection: &Selection) -> Result<Merge<'a>> {
        let runs: Vec<_> = self.all_runs().map(|run| &**run).collect();
        Merge::open(files, &runs, &self.batches, &selection.range, selection.direction).await
    }
}

/// Stores the sum of `batches` as a run.
pub(crate) async fn write_run(files: &Files, batches: &[Arc<Entries>]) -> Result<Run> {
    write_sum(files, &[], batches).await
}

/// Stores the sum of `runs` and `batches` as one run.
pub(crate) async fn write_sum(
    files: &Files,
    runs: &[&Run],
    batches: &[Arc<Entries>],
) -> Result<Run> {
    let mut merge =
        Merge::open(files, runs, batches, &starting_with(&[]), Direction::Ascending).await?;
    let mut slices = Vec::new();
    while merge.peek().is_some() {
        slices.extend(merge.write_file().await?);
    }
    Ok(Run::new(slices))
}
