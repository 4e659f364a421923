//! The upkeep of a log-structured snapshot, in any bucket.
//!
//! A *fold* turns the newest tides into a small run on top of the others. A *merge* turns
//! neighbouring runs into one, once the newer ones have grown to rival the oldest. A merge sweeps
//! across the key space in *slices*, and after each the runs are a complete snapshot again:
//!
//! ```text
//!            keys ─────────────────────────────────────►
//! newest     ███████████████████████████████████████████   folded meanwhile
//!            ┌──────────────────┐███████████████████████   input
//!            │      output      │███████████████████████   input
//! oldest     └──────────────────┘███████████████████████   input
//! ```
//!
//! So merging 30 GB needs a few files of extra space, gives way to small merges between slices,
//! and can be finished by whoever comes next.
//!
//! Tides without rows gather in a run without files, on top. The run beneath thus keeps the
//! tidemark that it was trimmed with, and the runs alone tell whether a merge could trim more.
//!
//! The compactor keeps a tree in the database's bucket, and a replica that holds every row keeps
//! one on its disk. A tree knows nothing of manifests, and never deletes a file of its runs.

mod effort;
mod fold;
mod holdings;
mod job;
mod large_rows;
mod output;
mod plan;
mod receipts;
mod slice;
mod tier;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::OptionFuture;
use tidemark_bucket::format::{Header, Run};
use tidemark_bucket::table::{KeyRange, TideInterval};
use tidemark_bucket::{Bucket, Result};
use tidemark_crdt::{KeyWindow, Span};
use tokio::time::{Instant, sleep_until};

pub use self::effort::Effort;
pub use self::fold::FOLD_SIZE;
use self::fold::fold_tides;
pub use self::holdings::Holdings;
use self::job::Job;
use self::large_rows::LargeRows;
use self::output::{Piece, Workshop};
pub use self::plan::{Ages, Policy};
use self::receipts::ExpiredReceipts;
use self::slice::Slice;
use self::tier::Tier;

/// A snapshot, and the work that keeps it small. Dropping it stops that work.
pub struct Tree {
    shop: Workshop,
    header: Arc<Header>,
    /// Oldest first.
    tiers: Vec<Tier>,
    /// The tiers, as readers see them.
    runs: Vec<Run>,
    fold: Option<Fold>,
    last_rows_at: Instant,
    bottom_merged_at: Instant,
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

struct Fold {
    tides: TideInterval,
    header: Arc<Header>,
    /// What it will make, but for the files.
    run: Run,
    job: Job,
}

/// Whose job has ended.
enum Worker {
    Fold,
    Tier(usize),
}

impl Tree {
    /// Takes over `runs`, which cover the tides up to `header`. New files are named by `epoch`.
    pub fn new(
        bucket: Bucket,
        epoch: u64,
        header: Arc<Header>,
        runs: Vec<Run>,
        effort: Effort,
    ) -> Self {
        let holdings = Holdings::default();
        holdings.set_runs(&runs);
        Self {
            shop: Workshop {
                bucket,
                epoch,
                effort,
                holdings,
                large_rows: Arc::new(LargeRows::of(&runs)),
                expired: ExpiredReceipts::default(),
            },
            header,
            tiers: Tier::group(runs.clone()),
            runs,
            fold: None,
            last_rows_at: Instant::now(),
            bottom_merged_at: Instant::now(),
            totals: Totals::default(),
        }
    }

    /// The same tree, which also drops the receipts of the keys that have left `window`.
    pub fn dropping_receipts(mut self, window: KeyWindow) -> Self {
        self.shop.expired = ExpiredReceipts::new(window, &self.header);
        self
    }

    /// That of the last tide in the runs.
    pub fn header(&self) -> &Arc<Header> {
        &self.header
    }

    /// The snapshot, oldest first.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The files that must not be deleted, now and later.
    pub fn holdings(&self) -> Holdings {
        self.shop.holdings.clone()
    }

    /// What it has done so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Whether the last fold has yet to show in the runs.
    pub fn is_folding(&self) -> bool {
        self.fold.is_some()
    }

    /// Whether the last fold has failed at least once, and has not succeeded since.
    pub fn fold_has_failed(&self) -> bool {
        self.fold.as_ref().is_some_and(|fold| fold.job.has_failed())
    }

    /// Starts folding `tides`, the last of which has `header`.
    ///
    /// Keep folding when no tide has rows: that is how the tree learns that the tidemark has moved.
    ///
    /// # Panics
    ///
    /// Unless `tides` are exactly those after [`Self::header`], up to `header`.
    pub fn fold(&mut self, tides: TideInterval, header: Arc<Header>) {
        assert!(!self.is_folding(), "one fold at a time");
        let expected = Span { after: self.header.tide, upto: header.tide };
        assert_eq!(tides.span(), expected, "a tide would be folded twice, or skipped");
        if header.tide == self.header.tide {
            return;
        }
        let vacant = self.tiers.last().filter(|top| !top.is_merging() && top.run.files.is_empty());
        let after = vacant.map_or(self.header.tide, |top| top.run.span.after);
        let span = Span { after, upto: header.tide };
        let run = Run { span, tidemark: header.tidemark, keys: KeyRange::ALL, files: Vec::new() };
        self.fold = Some(Fold { tides, header, run, job: Job::default() });
        self.start_fold();
    }

    /// Drives the work until the runs or the header have changed. Safe to cancel.
    ///
    /// After an error the tree is as it was, and will try that job again after a pause.
    pub async fn changed(&mut self) -> Result<()> {
        loop {
            self.plan();
            self.start_fold();
            self.start_slices();
            let rested = self.jobs().filter_map(|(_, job)| job.resting_until()).min();
            tokio::select! {
                biased;
                (worker, piece) = poll_fn(|context| self.poll_jobs(context)) => {
                    self.take_in(worker, piece?);
                    return Ok(());
                }
                Some(()) = OptionFuture::from(rested.map(sleep_until)) => {}
            }
        }
    }

    fn jobs(&mut self) -> impl Iterator<Item = (Worker, &mut Job)> {
        let fold = self.fold.iter_mut().map(|fold| (Worker::Fold, &mut fold.job));
        let tiers = self.tiers.iter_mut().enumerate();
        fold.chain(tiers.map(|(at, tier)| (Worker::Tier(at), &mut tier.job)))
    }

    fn poll_jobs(&mut self, context: &mut Context<'_>) -> Poll<(Worker, Result<Piece>)> {
        for (worker, job) in self.jobs() {
            if let Poll::Ready(piece) = job.poll(context) {
                return Poll::Ready((worker, piece));
            }
        }
        Poll::Pending
    }

    /// Begins a merge wherever the policy wants one, among neighbours that are not in one yet.
    fn plan(&mut self) {
        let Effort { policy, file_size, .. } = self.shop.effort;
        let ages =
            Ages { quiet: self.last_rows_at.elapsed(), bottom: self.bottom_merged_at.elapsed() };
        // A fold may be about to replace the top run.
        let settled = self.fold.as_ref().map_or(self.header.tide, |fold| fold.run.span.after);
        let is_free = |tier: &&Tier| !tier.is_merging() && tier.run.span.upto <= settled;
        let mut start = 0;
        while start < self.tiers.len() {
            let free = self.tiers[start..].iter().take_while(is_free);
            let free: Vec<_> = free.map(|tier| &tier.run).collect();
            let chosen = policy.plan(&free, file_size, ages);
            let Some(chosen) = chosen.or_else(|| self.shop.expired.plan(&free)) else {
                start += free.len() + 1;
                continue;
            };
            let chosen = start + chosen.start..start + chosen.end;
            let inputs = self.tiers.drain(chosen.clone()).map(|tier| tier.run).collect();
            self.tiers.insert(chosen.start, Tier::merging(inputs));
            start = chosen.start + 1;
        }
    }

    fn start_fold(&mut self) {
        let Some(fold) = &mut self.fold else { return };
        if fold.job.is_ready() {
            let work = fold_tides(self.shop.clone(), fold.run.clone(), fold.tides.clone());
            fold.job.start(self.shop.bucket.env().spawn_bulk(work));
        }
    }

    /// The newest merges go first: they are the smallest, so they rid readers of runs soonest.
    fn start_slices(&mut self) {
        let mut running = self.tiers.iter().filter(|tier| tier.job.is_running()).count();
        for tier in self.tiers.iter_mut().rev().filter(|tier| tier.is_merging()) {
            if tier.job.is_ready() && running < self.shop.effort.jobs {
                let slice = Slice::new(&self.shop, &tier.run, &tier.inputs);
                tier.job.start(self.shop.bucket.env().spawn_bulk(slice.run()));
                running += 1;
            }
        }
    }

    fn take_in(&mut self, worker: Worker, piece: Piece) {
        let Piece { files, until, written, drafts } = piece;
        self.totals.bytes_written += written;
        match worker {
            Worker::Fold => {
                let Fold { tides, header, run, .. } = self.fold.take().expect("it was folding");
                self.count_fold(&tides);
                self.tiers.pop_if(|top| top.run.span.after == run.span.after);
                self.tiers.push(Tier::whole(Run { files, ..run }));
                self.shop.expired.advance_to(&header);
                self.header = header;
            }
            Worker::Tier(at) => {
                self.totals.compactions += u64::from(until.is_none());
                self.tiers[at].advance(files, until);
                if at == 0 {
                    self.bottom_merged_at = Instant::now();
                }
            }
        }
        self.runs = self.tiers.iter().flat_map(Tier::runs).cloned().collect();
        self.shop.holdings.set_runs(&self.runs);
        self.shop.large_rows = Arc::new(LargeRows::of(&self.runs));
        drop(drafts);
        // Before the caller can start another fold, and so keep the top run busy for ever.
        self.plan();
    }

    fn count_fold(&mut self, tides: &TideInterval) {
        self.totals.bytes_folded += tides.size();
        if !tides.layers().is_empty() {
            self.totals.compactions += 1;
            self.last_rows_at = Instant::now();
        }
    }
}
