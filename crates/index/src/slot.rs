//! The state machine of one index: waiting, building, ready, and after any failure waiting again.
//! No I/O.
//!
//! A build does not stop the tides. It *claims* the table's keys range by range, in ascending
//! order, and scans each range as of the tide at which it was claimed. Later tides add their
//! changes for the claimed keys only. So each row's entry is counted exactly once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::RowKey;
use tokio::time::Instant;

use crate::compaction::{Compaction, MAX_INPUTS, Policy};
use crate::definition::IndexDefinition;
use crate::entries::EntryRange;
use crate::run::Run;
use crate::tree::{RunId, Tree};

/// The least pause before an index whose build has failed is built again.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A build scans no further while it has this many runs, so that compactions keep up.
const MAX_RUNS: usize = 4 * MAX_INPUTS;

/// Whether an index answers queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum IndexState {
    /// The replica does not have every row on its disk yet, or pauses after a failed build.
    Waiting,
    /// The rows are being scanned.
    Building,
    /// The index answers queries.
    Ready,
}

/// An index's state, for people and their dashboards.
#[derive(Clone, Debug, Serialize)]
pub struct IndexStatus {
    /// The index's table, name and fields.
    #[serde(flatten)]
    pub definition: IndexDefinition,
    /// Whether the index answers queries.
    pub state: IndexState,
    /// The share of the build that is done, from 0 to 1.
    pub progress: f64,
    /// The size of the index's files.
    pub bytes: u64,
    /// The number of runs. A query reads each.
    pub runs: usize,
    /// How many builds this process has begun.
    pub builds: u64,
    /// Why the index was last discarded, until it is ready again.
    pub problem: Option<String>,
}

pub(crate) struct Slot {
    pub definition: Arc<IndexDefinition>,
    /// The keys of the table's rows.
    table: KeyRange,
    pub state: IndexState,
    /// When the build began, or while waiting, when the next may begin.
    build_at: Instant,
    builds: u64,
    problem: Option<String>,
    pub contents: Contents,
}

/// All that is lost when an index is discarded.
#[derive(Default)]
pub(crate) struct Contents {
    pub tree: Tree,
    /// The runs that the checkpoint on the disk names.
    pub saved: Vec<Arc<Run>>,
    /// The first key that is not claimed, if there is one.
    unclaimed: Option<Vec<u8>>,
    /// How many claimed ranges are still being scanned.
    scans: usize,
    progress: f64,
    /// The runs that are being compacted.
    busy: BTreeSet<RunId>,
    /// A range with many removed entries, which a query has had to pass.
    pub wasteful_range: Option<EntryRange>,
}

impl Slot {
    pub fn new(definition: IndexDefinition, now: Instant) -> Self {
        let table = RowKey::prefix(definition.table(), "").expect("the definition was checked");
        Self {
            definition: Arc::new(definition),
            table: KeyRange::with_prefix(table.as_bytes()),
            state: IndexState::Waiting,
            build_at: now,
            builds: 0,
            problem: None,
            contents: Contents::default(),
        }
    }

    /// Distinguishes the index from the discarded ones before it, unless there is none.
    pub fn generation(&self) -> Option<u64> {
        (self.state != IndexState::Waiting).then_some(self.builds)
    }

    /// Forgets the contents. A build that fails again and again takes only a third of the time.
    pub fn discard(&mut self, problem: &str, now: Instant) {
        match self.state {
            IndexState::Waiting => return,
            IndexState::Building => self.build_at = now + RETRY_DELAY + 2 * (now - self.build_at),
            IndexState::Ready => self.build_at = now,
        }
        tracing::warn!(index = %self.definition, problem, "discarding an index, to build it again");
        metrics::counter!("tidemark_index_failures_total").increment(1);
        (self.state, self.problem) = (IndexState::Waiting, Some(problem.into()));
        self.contents = Contents::default();
    }

    /// As [`Self::discard`], when the index itself has not failed, and so needs no pause.
    pub fn outdate(&mut self, problem: &str, now: Instant) {
        if self.state != IndexState::Waiting {
            self.discard(problem, now);
            self.build_at = now;
        }
    }

    /// Begins a build, if one is due. Returns whether it did.
    pub fn begin_build(&mut self, now: Instant) -> bool {
        let is_due = self.state == IndexState::Waiting && now >= self.build_at;
        if is_due {
            tracing::info!(index = %self.definition, "building an index");
            (self.state, self.build_at, self.builds) = (IndexState::Building, now, self.builds + 1);
            self.contents.unclaimed = Some(self.table.from.clone());
        }
        is_due
    }

    /// The keys that the build should claim next, if it should go on now.
    pub fn claimable(&self) -> Option<KeyRange> {
        let from = self.contents.unclaimed.clone()?;
        let until = self.table.until.clone();
        (self.contents.tree.runs.len() < MAX_RUNS).then_some(KeyRange { from, until })
    }

    /// Claims the keys below `until`.
    pub fn claim(&mut self, until: Option<Vec<u8>>) {
        self.contents.unclaimed = until.filter(|until| self.table.contains(until));
        self.contents.scans += 1;
    }

    /// Records that a claimed range, which had this `share` of the table, is in the runs.
    pub fn finish_scan(&mut self, share: f64) {
        self.contents.scans -= 1;
        self.contents.progress += share;
    }

    /// The keys for which tides must add their changes.
    pub fn claimed(&self) -> KeyRange {
        self.table.intersect(&KeyRange { from: Vec::new(), until: self.contents.unclaimed.clone() })
    }

    /// Whether the tree has the entries of all rows.
    pub fn is_complete(&self) -> bool {
        let Contents { unclaimed, scans, .. } = &self.contents;
        self.state != IndexState::Waiting && unclaimed.is_none() && *scans == 0
    }

    /// Whether the build lacks only its checkpoint.
    pub fn is_built(&self) -> bool {
        let has_few_runs = self.contents.tree.runs.len() <= MAX_INPUTS;
        self.state == IndexState::Building && self.is_complete() && has_few_runs
    }

    pub fn make_ready(&mut self, now: Instant) {
        tracing::info!(index = %self.definition, took = ?now - self.build_at, "an index is ready");
        (self.state, self.problem) = (IndexState::Ready, None);
    }

    /// Begins a compaction, if one is due.
    pub fn begin_compaction(&mut self) -> Option<Compaction> {
        let is_scanning = !self.is_complete() && self.contents.tree.runs.len() < MAX_RUNS;
        let policy = if is_scanning { Policy::FewRewrites } else { Policy::FewRuns };
        let Contents { tree, busy, wasteful_range, .. } = &mut self.contents;
        let compaction = match wasteful_range.take_if(|_| busy.is_empty()) {
            Some(range) => Compaction::of_range(tree, range),
            None => Compaction::plan(tree, busy, policy)?,
        };
        busy.extend(&compaction.inputs);
        Some(compaction)
    }

    pub fn end_compaction(&mut self, compaction: &Compaction) {
        self.contents.busy.retain(|id| !compaction.inputs.contains(id));
    }

    pub fn status(&self) -> IndexStatus {
        let Contents { tree, progress, .. } = &self.contents;
        IndexStatus {
            definition: IndexDefinition::clone(&self.definition),
            state: self.state,
            progress: if self.state == IndexState::Ready { 1.0 } else { progress.min(0.99) },
            bytes: tree.size(),
            runs: tree.runs.len(),
            builds: self.builds,
            problem: self.problem.clone(),
        }
    }
}

impl IndexStatus {
    /// Says why a query gets no answer.
    pub(crate) fn excuse(&self) -> String {
        let state = match self.state {
            IndexState::Waiting => "is waiting to be built".into(),
            IndexState::Building => format!("is being built ({:.0}%)", 100.0 * self.progress),
            IndexState::Ready => "is not current".into(),
        };
        let cause = self.problem.as_ref().map(|it| format!(", because {it}")).unwrap_or_default();
        format!("the index {} {state} on this replica{cause}", self.definition.full_name())
    }
}
