//! A log-structured merge tree (LSM tree) with size-tiered compaction, in any bucket.
//!
//! A *fold* (flush) turns the newest tides into a small sorted run on top of the others. A *merge*
//! (compaction) turns neighbouring runs into one, once the newer ones are large enough compared
//! with the oldest. Unlike in most LSM trees, a newer version of a row does not replace an older
//! one: the two are CRDT deltas, and are joined. So each run covers an exact span of tides, and
//! each tide must be folded exactly once.
//!
//! A merge advances through the key space in *subcompactions*, one after another. After each, the
//! runs are a complete snapshot again:
//!
//! ```text
//!            keys ─────────────────────────────────────►
//! newest     ███████████████████████████████████████████   folded meanwhile
//!            ┌──────────────────┐███████████████████████   input
//!            │      output      │███████████████████████   input
//! oldest     └──────────────────┘███████████████████████   input
//! ```
//!
//! So merging 30 GB needs only a few files of extra space, lets small merges run between its
//! subcompactions, and can be resumed by another process.
//!
//! Tides without rows accumulate in a run without files, on top. The run beneath thus keeps the
//! tidemark with which it was written, and the runs alone show whether a merge could drop more
//! stable metadata.
//!
//! The compactor keeps a tree in the database's bucket, and a replica that holds every row keeps
//! one on its disk. A tree knows nothing of manifests, and never deletes a file of its runs.
//!
//! - [`Tree`] holds the runs and schedules the jobs. `tier` has the state of one merge.
//! - `plan` chooses the merges, with the help of `large_rows` and `receipts`.
//! - `fold` and `subcompaction` are the two kinds of `job`. Both write their SSTs through `output`.
//! - `live_files` tells the tree's owner which files it must not delete.

mod fold;
mod job;
mod large_rows;
mod live_files;
mod options;
mod output;
mod plan;
mod receipts;
mod subcompaction;
mod tier;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::OptionFuture;
use tidemark_bucket::Result;
pub use tidemark_bucket::format::Ages;
use tidemark_bucket::format::{Run, TideHeader};
use tidemark_bucket::sst::{KeyRange, TideInterval};
use tidemark_crdt::{Span, TideNo};
use tidemark_places::Places;
use tokio::time::{Instant, sleep_until};

pub use self::fold::FOLD_SIZE;
use self::fold::fold_tides;
use self::job::Job;
use self::large_rows::LargeRows;
pub use self::live_files::{LiveFiles, PendingFiles};
pub use self::options::CompactionOptions;
use self::output::{JobContext, JobOutput};
pub use self::plan::Policy;
use self::receipts::ExpiredReceipts;
use self::subcompaction::Subcompaction;
use self::tier::Tier;

/// An LSM tree and its background jobs. Dropping the tree stops the jobs.
pub struct Tree {
    context: JobContext,
    header: Arc<TideHeader>,
    /// Oldest first.
    tiers: Vec<Tier>,
    /// The tiers, as readers see them.
    runs: Vec<Run>,
    fold: Option<Fold>,
    last_rows_at: Instant,
    bottom_merged_at: Instant,
    /// The part of each age that passed before those instants, in other processes.
    inherited: Ages,
    /// The tide at which the tree took over. The inherited budget is for a merge that reaches it.
    inherited_at: TideNo,
    totals: Totals,
}

/// What a tree has done since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Folds that had any rows, and merges that were finished.
    pub compactions: u64,
    /// The bytes of rows in the tides that were folded.
    pub bytes_folded: u64,
    /// The bytes of the files that were written.
    pub bytes_written: u64,
}

/// A fold in progress.
struct Fold {
    tides: TideInterval,
    header: Arc<TideHeader>,
    /// The run that the fold will produce, without its files.
    run: Run,
    job: Job,
}

/// Identifies a job: the fold, or the merge of the tier with this index.
enum JobId {
    Fold,
    Tier(usize),
}

impl Tree {
    /// Takes over `runs`, which cover the tides up to `header`. New files are named by `epoch`.
    pub fn new(
        places: impl Into<Places>,
        epoch: u64,
        header: Arc<TideHeader>,
        runs: Vec<Run>,
        options: CompactionOptions,
    ) -> Self {
        let live_files = LiveFiles::default();
        live_files.set_runs(&runs);
        Self {
            context: JobContext {
                places: places.into(),
                epoch,
                options,
                live_files,
                large_rows: Arc::new(LargeRows::of(&runs)),
                expired: ExpiredReceipts::at(&header),
            },
            inherited_at: header.tide,
            header,
            tiers: Tier::group(runs.clone()),
            runs,
            fold: None,
            last_rows_at: Instant::now(),
            bottom_merged_at: Instant::now(),
            inherited: Ages::default(),
            totals: Totals::default(),
        }
    }

    /// Goes on from the `ages` that the previous owner of the runs had reached.
    pub fn with_ages(self, ages: Ages) -> Self {
        Self { inherited: ages, ..self }
    }

    /// The time that has been saved up for a full compaction.
    pub fn ages(&self) -> Ages {
        Ages {
            quiet: self.inherited.quiet.saturating_add(self.last_rows_at.elapsed()),
            bottom: self.inherited.bottom.saturating_add(self.bottom_merged_at.elapsed()),
        }
    }

    /// The header of the last tide in the runs.
    pub fn header(&self) -> &Arc<TideHeader> {
        &self.header
    }

    /// The snapshot, oldest first.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The files that must not be deleted, now and later.
    pub fn live_files(&self) -> LiveFiles {
        self.context.live_files.clone()
    }

    /// The work that the tree has done so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Whether a fold has been started, and its result is not in the runs yet.
    pub fn is_folding(&self) -> bool {
        self.fold.is_some()
    }

    /// Whether the last fold has failed at least once, and has not succeeded since.
    pub fn fold_has_failed(&self) -> bool {
        self.fold.as_ref().is_some_and(|fold| fold.job.has_failed())
    }

    /// Whether any merge has been begun, and is not finished.
    pub fn is_merging(&self) -> bool {
        self.tiers.iter().any(Tier::is_merging)
    }

    /// Whether the last attempt of any merge was a failure.
    pub fn merge_has_failed(&self) -> bool {
        self.tiers.iter().any(|tier| tier.job.has_failed())
    }

    /// Starts folding `tides`, the last of which has `header`.
    ///
    /// Keep folding when no tide has rows: that is how the tree learns that the tidemark has moved.
    ///
    /// # Panics
    ///
    /// Unless `tides` are exactly those after [`Self::header`], up to `header`.
    pub fn fold(&mut self, tides: TideInterval, header: Arc<TideHeader>) {
        assert!(!self.is_folding(), "one fold at a time");
        let expected = Span { after: self.header.tide, upto: header.tide };
        assert_eq!(tides.span(), expected, "a tide would be folded twice, or skipped");
        if header.tide == self.header.tide {
            return;
        }
        let empty_top =
            self.tiers.last().filter(|top| !top.is_merging() && top.run.files.is_empty());
        let after = empty_top.map_or(self.header.tide, |top| top.run.span.after);
        let span = Span { after, upto: header.tide };
        let run = Run { span, tidemark: header.tidemark, keys: KeyRange::ALL, files: Vec::new() };
        self.fold = Some(Fold { tides, header, run, job: Job::default() });
        self.start_fold();
    }

    /// Drives the work until the runs or the header have changed. Safe to cancel.
    ///
    /// After an error the tree is unchanged, and will retry the failed job after a backoff.
    pub async fn changed(&mut self) -> Result<()> {
        loop {
            self.plan();
            self.start_fold();
            self.start_subcompactions();
            let retry_at = self.jobs().filter_map(|(_, job)| job.backoff_until()).min();
            tokio::select! {
                biased;
                (id, output) = poll_fn(|cx| self.poll_jobs(cx)) => {
                    self.install(id, output?);
                    return Ok(());
                }
                Some(()) = OptionFuture::from(retry_at.map(sleep_until)) => {}
            }
        }
    }

    fn jobs(&mut self) -> impl Iterator<Item = (JobId, &mut Job)> {
        let fold = self.fold.iter_mut().map(|fold| (JobId::Fold, &mut fold.job));
        let tiers = self.tiers.iter_mut().enumerate();
        fold.chain(tiers.map(|(at, tier)| (JobId::Tier(at), &mut tier.job)))
    }

    fn poll_jobs(&mut self, cx: &mut Context<'_>) -> Poll<(JobId, Result<JobOutput>)> {
        for (id, job) in self.jobs() {
            if let Poll::Ready(output) = job.poll(cx) {
                return Poll::Ready((id, output));
            }
        }
        Poll::Pending
    }

    /// Begins a merge wherever the policy wants one, among neighbours that are not in one yet.
    fn plan(&mut self) {
        let CompactionOptions { policy, file_size, .. } = self.context.options;
        let ages = self.ages();
        // A fold may be about to replace the top run.
        let fold_start = self.fold.as_ref().map_or(self.header.tide, |fold| fold.run.span.after);
        let is_free = |tier: &&Tier| !tier.is_merging() && tier.run.span.upto <= fold_start;
        let mut start = 0;
        while start < self.tiers.len() {
            let free = self.tiers[start..].iter().take_while(is_free);
            let free: Vec<_> = free.map(|tier| &tier.run).collect();
            let chosen = policy.plan(&free, file_size, ages);
            let Some(chosen) = chosen.or_else(|| self.context.expired.plan(&free)) else {
                start += free.len() + 1;
                continue;
            };
            let chosen = start + chosen.start..start + chosen.end;
            let is_idle = |tier: &Tier| !tier.is_merging() && !tier.job.is_running();
            assert!(self.tiers[chosen.clone()].iter().all(is_idle), "a run would be in two merges");
            let inputs = self.tiers.drain(chosen.clone()).map(|tier| tier.run).collect();
            self.tiers.insert(chosen.start, Tier::merging(inputs));
            start = chosen.start + 1;
        }
    }

    fn start_fold(&mut self) {
        let Some(fold) = &mut self.fold else { return };
        if fold.job.is_ready() {
            let work = fold_tides(self.context.clone(), fold.run.clone(), fold.tides.clone());
            fold.job.start(self.context.places.env().spawn_background(work));
        }
    }

    /// The newest merges go first: they are the smallest, so they reduce read amplification
    /// soonest.
    fn start_subcompactions(&mut self) {
        let mut running = self.tiers.iter().filter(|tier| tier.job.is_running()).count();
        for tier in self.tiers.iter_mut().rev().filter(|tier| tier.is_merging()) {
            if tier.job.is_ready() && running < self.context.options.jobs {
                let subcompaction = Subcompaction::new(&self.context, &tier.run, &tier.inputs);
                tier.job.start(self.context.places.env().spawn_background(subcompaction.run()));
                running += 1;
            }
        }
    }

    /// Puts the output of a finished job into the runs.
    fn install(&mut self, id: JobId, output: JobOutput) {
        let JobOutput { files, until, written, pending } = output;
        self.totals.bytes_written += written;
        match id {
            JobId::Fold => {
                let Fold { tides, header, run, .. } = self.fold.take().expect("it was folding");
                self.count_fold(&tides);
                let replaced = self.tiers.pop_if(|top| top.run.span.after == run.span.after);
                if run.span.after < self.header.tide {
                    // The fold extends an empty top run, which `plan` must have left alone.
                    let is_empty = |top: Tier| !top.is_merging() && top.run.files.is_empty();
                    assert!(replaced.is_some_and(is_empty), "the top run changed during a fold");
                }
                self.tiers.push(Tier::whole(Run { files, ..run }));
                self.context.expired = ExpiredReceipts::at(&header);
                self.header = header;
            }
            JobId::Tier(at) => {
                self.totals.compactions += u64::from(until.is_none());
                self.tiers[at].advance(files, until);
                if at == 0 {
                    self.bottom_merged_at = Instant::now();
                    // An operator asks for a full compaction by that budget. A merge that was under way
                    // then, or that takes only some runs, lacks the deletes which it is meant for.
                    if self.tiers[0].run.span.upto >= self.inherited_at {
                        self.inherited.bottom = Duration::ZERO;
                    }
                }
            }
        }
        self.runs = self.tiers.iter().flat_map(Tier::runs).cloned().collect();
        self.context.live_files.set_runs(&self.runs);
        self.context.large_rows = Arc::new(LargeRows::of(&self.runs));
        drop(pending);
        // Plan now. Otherwise the caller could always start another fold first, and the top run
        // would never be merged.
        self.plan();
    }

    fn count_fold(&mut self, tides: &TideInterval) {
        self.totals.bytes_folded += tides.size();
        if !tides.layers().is_empty() {
            self.totals.compactions += 1;
            (self.last_rows_at, self.inherited.quiet) = (Instant::now(), Duration::ZERO);
        }
    }
}
