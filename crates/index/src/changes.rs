//! What one tide changes in one index, in bounded memory.
//!
//! The entries have the rows' values, so a small tide can change gigabytes of them. What does not fit
//! in the buffer is spilled to the disk, as runs.

use std::sync::Arc;

use crate::compaction::MAX_INPUTS;
use crate::entries::Entries;
use crate::files::{Files, Result};
use crate::indexes::Indexes;
use crate::run::Run;
use crate::tree::{write_run, write_sum};

/// The changes so far, which are the sum of a batch and some runs.
#[derive(Default)]
pub struct Changes {
    pub(crate) batch: Entries,
    pub(crate) spilled: Vec<Arc<Run>>,
    spills: usize,
}

impl Changes {
    /// Adds `entries`, in any order. After an error the index must be discarded.
    pub async fn add(&mut self, entries: &Entries, indexes: &Indexes) -> Result<()> {
        self.batch.append(entries);
        if self.batch.memory() > indexes.max_batch_memory() {
            Box::pin(self.spill(&indexes.files)).await?;
        }
        Ok(())
    }

    /// Every query holds some of each run in memory, so runs of equal size are merged at once.
    async fn spill(&mut self, files: &Files) -> Result<()> {
        self.consolidate();
        let batch = Arc::new(std::mem::take(&mut self.batch));
        self.spilled.push(write_run(files, &[batch]).await?.into());
        self.spills += 1;
        let mut runs_of_size = self.spills;
        while runs_of_size.is_multiple_of(MAX_INPUTS) {
            let inputs = self.spilled.split_off(self.spilled.len() - MAX_INPUTS);
            let inputs = Vec::from_iter(inputs.iter().map(|run| &**run));
            self.spilled.push(write_sum(files, &inputs, &[]).await?.into());
            runs_of_size /= MAX_INPUTS;
        }
        Ok(())
    }

    /// See [`Entries::consolidate`].
    pub fn consolidate(&mut self) {
        self.batch.consolidate();
    }
}
