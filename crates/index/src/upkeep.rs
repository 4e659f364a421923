//! The background work of the indexes: checkpoints, compactions, and deleting replaced files.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_crdt::TideNo;
use tokio::time::{Instant, timeout};

use crate::checkpoint::Checkpoint;
use crate::compaction::Compaction;
use crate::definition::IndexDefinition;
use crate::indexes::{Indexes, State, Target};
use crate::slot::{IndexState, IndexStatus, Slot};
use crate::tree::{Tree, write_run};

/// Small compactions go on while two indexes have large ones.
const CONCURRENT_COMPACTIONS: usize = 3;
/// A query searches every batch, so this many are worth a checkpoint, however small they are.
const MAX_BATCHES: usize = 256;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Indexes {
    /// Takes over the indexes that an earlier process left on the disk, as far as they are intact.
    pub async fn recover(&self) {
        self.files.list().await;
        let checkpoint = Checkpoint::load(&self.files).await;
        let Some(checkpoint) = checkpoint.filter(|it| it.database == self.options.database) else {
            return;
        };
        *self.saved_tide.lock().await = checkpoint.tide.tide;
        let mut state = self.state.lock();
        state.tide = Some(checkpoint.tide);
        for slot in &mut state.slots {
            if let Some(tree) = checkpoint.tree_of(&slot.definition, &self.files) {
                slot.contents.saved = tree.runs.values().cloned().collect();
                slot.contents.tree = tree;
                slot.make_ready(Instant::now());
            }
        }
    }

    /// Does the background work, until this is dropped.
    pub async fn run_upkeep(self: Arc<Self>) {
        let env = self.files.disk.env();
        let compact = |_| env.spawn_background(self.clone().run_compactions());
        let _compactions = join_all((0..CONCURRENT_COMPACTIONS).map(compact));
        loop {
            let is_due = |state: &mut State| {
                let is_due = |it: &Slot| {
                    let Tree { batches, spilled, .. } = &it.contents.tree;
                    it.is_built() || batches.len() > MAX_BATCHES || !spilled.is_empty()
                };
                let is_half_full = batch_memory(state) > self.options.memory / 8;
                (is_half_full || state.slots.iter().any(is_due)).then_some(())
            };
            if timeout(CHECK_INTERVAL, self.wait(is_due)).await.is_ok() {
                self.save().await;
            }
            self.files.delete_unused().await;
            publish_metrics(&self.status());
        }
    }

    async fn save(self: &Arc<Self>) {
        self.save_through(TideNo::MAX).await;
    }

    /// Makes a checkpoint, unless the last one includes `tide`.
    pub async fn save_through(self: &Arc<Self>, tide: TideNo) {
        let this = self.clone();
        let save = async move {
            let mut saved_tide = this.saved_tide.lock().await;
            if *saved_tide < tide {
                *saved_tide = this.checkpoint().await.unwrap_or_default();
            }
        };
        self.files.disk.env().spawn_background(save).await;
    }

    /// Turns the batches into runs, and stores the checkpoint. Returns its tide.
    async fn checkpoint(&self) -> Option<TideNo> {
        let (tide, frozen) = {
            let mut state = self.state.lock();
            // A scan that ends later may have read a later tide, so completeness is judged now.
            let freeze = |(target, slot): (Target, &mut Slot)| {
                let Tree { batches, spilled, .. } = &slot.contents.tree;
                (target, batches.clone(), spilled.len(), slot.is_complete(), slot.is_built())
            };
            (state.tide?, state.live().map(freeze).collect::<Vec<_>>())
        };
        let database = self.options.database;
        let mut checkpoint = Checkpoint { database, tide, indexes: Vec::new() };
        let mut saved = Vec::new();
        for (target, batches, spilled, is_complete, is_built) in frozen {
            let run = write_run(&self.files, &batches).await;
            let Ok(run) = run.inspect_err(|problem| self.discard(&target, problem)) else {
                continue;
            };
            let runs = self.update(&target, |slot| {
                let tree = &mut slot.contents.tree;
                tree.batches.drain(..batches.len());
                tree.add_run(run);
                tree.adopt_spilled(spilled);
                tree.runs.values().cloned().collect::<Vec<_>>()
            });
            if let Some(runs) = runs.filter(|_| is_complete) {
                let slices = runs.iter().map(|run| run.slices.clone()).collect();
                checkpoint.indexes.push((IndexDefinition::clone(&target.definition), slices));
                saved.push((target, runs, is_built));
            }
        }
        checkpoint.store(&self.files).await;
        for (target, runs, is_built) in saved {
            self.update(&target, |slot| {
                slot.contents.saved = runs;
                if is_built {
                    slot.make_ready(Instant::now());
                }
            });
        }
        Some(tide.tide)
    }

    async fn run_compactions(self: Arc<Self>) {
        loop {
            let begin = |state: &mut State| {
                state.live().find_map(|(target, slot)| Some((target, slot.begin_compaction()?)))
            };
            let (target, mut compaction) = self.wait(begin).await;
            while !compaction.is_finished() && self.step(&target, &mut compaction).await.is_some() {
                // The checkpoint keeps the replaced files on the disk.
                if self.files.is_crowded() {
                    self.save().await;
                    self.files.delete_unused().await;
                }
            }
            self.update(&target, |slot| slot.end_compaction(&compaction));
        }
    }

    /// Takes one step of `compaction`, unless its index is discarded.
    async fn step(&self, target: &Target, compaction: &mut Compaction) -> Option<()> {
        let tree = self.state.lock().slot(target)?.contents.tree.clone();
        let step = compaction.step(&tree, &self.files).await;
        let step = step.inspect_err(|problem| self.discard(target, problem)).ok()?;
        self.update(target, |slot| compaction.install(step, &mut slot.contents.tree))
    }
}

fn batch_memory(state: &State) -> usize {
    state.slots.iter().map(|slot| slot.contents.tree.memory()).sum()
}

/// Metrics need no token, so they name no table or index.
fn publish_metrics(all: &[IndexStatus]) {
    let each = |figure: fn(&IndexStatus) -> f64| all.iter().map(figure);
    let not_ready = each(|it| f64::from(it.state != IndexState::Ready));
    metrics::gauge!("tidemark_indexes_not_ready").set(not_ready.sum::<f64>());
    metrics::gauge!("tidemark_index_build_progress")
        .set(each(|it| it.progress).fold(1.0, f64::min));
    metrics::gauge!("tidemark_index_bytes").set(each(|it| it.bytes as f64).sum::<f64>());
    metrics::gauge!("tidemark_index_runs").set(each(|it| it.runs as f64).fold(0.0, f64::max));
}
