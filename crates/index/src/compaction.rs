//! Size-tiered compaction of an index's runs.
//!
//! A compaction moves a range of entries from several runs into the largest of them, one file at a
//! time. The sum of the runs is the same after each step. So a compaction needs little extra room,
//! and one that is interrupted leaves nothing to resume or undo.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::direction::Direction;
use crate::entries::{EntryRange, starting_with};
use crate::files::{Files, Result};
use crate::merge::Merge;
use crate::run::Slice;
use crate::tree::{RunId, Tree};

/// Each input has its own readahead, so this bounds a compaction's memory.
pub(crate) const MAX_INPUTS: usize = 32;
/// A smaller run counts as having this many entries, since every run costs each query two reads.
const MIN_RUN_ENTRIES: u64 = 1024;

/// When a run is merged with the next smaller ones.
#[derive(Clone, Copy)]
pub(crate) enum Policy {
    /// Once they have 20 times its entries. A build then rewrites each entry about twice.
    FewRewrites,
    /// Once they have a quarter of its entries. A query then reads about five runs.
    FewRuns,
}

/// The work that is left of a compaction.
pub(crate) struct Compaction {
    /// The largest is first, and receives the output.
    pub inputs: Vec<RunId>,
    range: EntryRange,
}

/// The output of one step, and the entry before which it ended.
pub(crate) struct Step(Option<Slice>, Vec<u8>);

impl Compaction {
    /// The compaction that is due among the runs of `tree` that are not `busy`, if any.
    pub fn plan(tree: &Tree, busy: &BTreeSet<RunId>, policy: Policy) -> Option<Self> {
        let mut idle = largest_first(tree);
        idle.retain(|id| !busy.contains(id));
        let entries = |id: &RunId| tree.runs[id].entries.max(MIN_RUN_ENTRIES);
        let is_due = |inputs: &&[RunId]| {
            let smaller: u64 = inputs[1..].iter().map(entries).sum();
            match policy {
                Policy::FewRewrites => smaller >= 20 * entries(&inputs[0]),
                Policy::FewRuns => 4 * smaller >= entries(&inputs[0]),
            }
        };
        let mut choices = (0..idle.len()).map(|at| &idle[at..idle.len().min(at + MAX_INPUTS)]);
        Some(Self { inputs: choices.find(is_due)?.to_vec(), range: starting_with(&[]) })
    }

    /// A compaction of `range` in all runs of `tree`.
    pub fn of_range(tree: &Tree, range: EntryRange) -> Self {
        Self { inputs: largest_first(tree), range }
    }

    pub fn is_finished(&self) -> bool {
        self.range.is_empty()
    }

    /// Writes the next file. Nothing else may change the input runs until it is installed.
    pub async fn step(&self, tree: &Tree, files: &Files) -> Result<Step> {
        let runs: Vec<_> =
            self.inputs.iter().filter_map(|id| Some(&**tree.runs.get(id)?)).collect();
        let mut merge = Merge::open(files, &runs, &[], &self.range, Direction::Ascending).await?;
        let output = merge.write_file().await?;
        Ok(Step(output, merge.peek().unwrap_or(&self.range.end).to_vec()))
    }

    /// Replaces the entries that a step has read with its output.
    pub fn install(&mut self, Step(mut output, end): Step, tree: &mut Tree) {
        let done = std::mem::replace(&mut self.range.start, end.clone())..end;
        for id in &self.inputs {
            let run = tree.runs.remove(id).unwrap_or_default().replacing(&done, output.take());
            if !run.slices.is_empty() {
                tree.runs.insert(*id, Arc::new(run));
            }
        }
    }
}

fn largest_first(tree: &Tree) -> Vec<RunId> {
    let mut ids: Vec<_> = tree.runs.keys().copied().collect();
    ids.sort_by_key(|id| Reverse(tree.runs[id].entries));
    ids
}
