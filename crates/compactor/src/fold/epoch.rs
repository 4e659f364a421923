//! One epoch of folding and publishing.
//!
//! Every replica fetches every manifest, so there is one for each beat, and it brings whatever the
//! merges have done since the last. It comes even if nothing has changed: it is also the sign of
//! life that keeps the standbys waiting. So a compactor that cannot fold must give the epoch up.
//!
//! Replicas keep the tides in memory until a manifest covers them. So under heavy traffic a beat
//! comes early, and every fold is published as soon as it ends.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tidemark_bucket::format::{Manifest, Retention};
use tidemark_bucket::log::check_reachable;
use tidemark_bucket::{Error, Result, Task, Versioned};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Folding;
use super::backlog::Batch;
use super::stall::Stall;
use crate::sweep::Sweeper;
use crate::tree::{FOLD_SIZE, Totals, Tree};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// With this many runs, a backlog is folded only at the beat, so that merges can keep pace.
const CROWDED: usize = 48;
/// Google Cloud Storage accepts one write a second to an object.
const MIN_PUBLISH_INTERVAL: Duration = Duration::from_secs(1);
const SIZE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Epoch<'a> {
    process: &'a Folding,
    published: Versioned<Arc<Manifest>>,
    tree: Tree,
    counted: Totals,
    sweeper: Sweeper,
    next_beat: Instant,
    next_size_check: Instant,
    /// When the next manifest is due. While a beat's manifest waits for its fold, this is the time
    /// at which to go without it.
    publish_by: Option<Instant>,
    /// No manifest is published before this time.
    publish_from: Instant,
    fetching: Option<Task<Result<Batch>>>,
    /// Whether the last batch left tides behind.
    behind: bool,
    stall: &'a mut Stall,
}

/// Why an epoch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    /// Another compactor has swapped the manifest.
    Deposed,
    /// The process is shutting down.
    Stopped,
    /// No tide could be folded for too long.
    Stalled,
}

impl<'a> Epoch<'a> {
    pub fn new(
        process: &'a Folding,
        claimed: Versioned<Arc<Manifest>>,
        stall: &'a mut Stall,
    ) -> Self {
        stall.on_claim();
        let Folding { bulk_bucket, effort, board, .. } = process;
        let Manifest { epoch, header, runs, settings, .. } = &*claimed.value;
        let tree = Tree::new(bulk_bucket.clone(), *epoch, header.clone(), runs.clone(), *effort)
            .dropping_receipts(settings.keys);
        Self {
            process,
            sweeper: Sweeper::start(bulk_bucket, claimed.value.clone(), tree.holdings(), board),
            published: claimed,
            tree,
            counted: Totals::default(),
            next_beat: Instant::now(),
            next_size_check: Instant::now(),
            publish_by: None,
            publish_from: Instant::now(),
            fetching: None,
            behind: false,
            stall,
        }
    }

    /// Works until a rival has swapped the manifest, folding has stalled, or `stopping` is true.
    pub async fn run(mut self, stopping: &mut watch::Receiver<bool>) -> End {
        let end = loop {
            let publish_by = self.publish_by.map(|due| sleep_until(due.max(self.publish_from)));
            tokio::select! {
                biased;
                () = async { drop(stopping.wait_for(|&stop| stop).await) } => break End::Stopped,
                Some(()) = OptionFuture::from(publish_by) => {
                    self.publish_by = None;
                    if !self.publish(&self.process.name).await {
                        return End::Deposed;
                    }
                    if self.stall.has_timed_out(self.published.value.settings) {
                        break End::Stalled;
                    }
                }
                () = sleep_until(self.next_beat) => self.on_beat(),
                Some(batch) = OptionFuture::from(self.fetching.as_mut()) => self.on_batch(batch),
                change = self.tree.changed() => self.on_change(change),
                () = sleep_until(self.next_size_check) => self.check_size(),
            }
        };
        self.publish("").await;
        end
    }

    fn on_beat(&mut self) {
        let every = self.published.value.settings.snapshot_every;
        self.next_beat = (self.next_beat + every).max(Instant::now() + every / 2);
        self.publish_by.get_or_insert(Instant::now() + every / 2);
        self.fetch();
    }

    /// Brings the next beat forward if enough tides wait to be folded.
    fn check_size(&mut self) {
        self.next_size_check = Instant::now() + SIZE_CHECK_INTERVAL;
        // A stall is measured in manifests, so failures must not make them more frequent.
        let may_fold =
            !self.is_busy() && !self.stall.has_failed() && self.tree.runs().len() < CROWDED;
        if may_fold && self.process.recent.size_after(self.tree.header().tide) >= FOLD_SIZE {
            self.next_beat = Instant::now();
        }
    }

    fn is_busy(&self) -> bool {
        self.fetching.is_some() || self.tree.is_folding()
    }

    fn fetch(&mut self) {
        if !self.is_busy() {
            let Folding { bulk_bucket, recent, .. } = self.process;
            let batch = recent.clone().batch_after(bulk_bucket.clone(), self.tree.header().clone());
            self.fetching = Some(bulk_bucket.env().spawn_bulk(batch));
        }
    }

    fn on_batch(&mut self, batch: Result<Batch>) {
        self.fetching = None;
        self.behind = batch.as_ref().is_ok_and(Batch::is_full);
        match batch {
            Ok(batch) => self.tree.fold(batch.tides, batch.header),
            Err(error) => {
                complain(&error);
                self.stall.on_failure();
            }
        }
        self.go_on();
    }

    fn on_change(&mut self, change: Result<()>) {
        change.inspect_err(complain).ok();
        if self.tree.fold_has_failed() {
            self.stall.on_failure();
        }
        self.process.board.count_work(self.counted, self.tree.totals());
        self.counted = self.tree.totals();
        self.go_on();
    }

    /// Once a fold is over, publishes it, and starts on any backlog.
    fn go_on(&mut self) {
        if self.is_busy() {
            return;
        }
        if self.publish_by.is_some() || self.tree.header().tide > self.published.value.header.tide {
            self.publish_by = Some(Instant::now());
        }
        if self.behind && self.tree.runs().len() < CROWDED {
            self.fetch();
        }
    }

    /// Publishes the tree under the name `compactor`, and says whether the epoch is still ours.
    ///
    /// The tree stands still meanwhile. So whatever a swap in flight names is among its holdings,
    /// and safe from the sweeper, however the swap ends.
    async fn publish(&mut self, compactor: &str) -> bool {
        let mut new = Manifest {
            generation: self.published.value.generation + 1,
            compactor: compactor.into(),
            header: self.tree.header().clone(),
            runs: self.tree.runs().to_vec(),
            retention: Retention::default(),
            ..*self.published.value
        };
        new.retention = self.sweeper.retention_for(&new);
        let Some(published) = self.swap(new).await else { return false };
        let every = published.value.settings.snapshot_every;
        self.publish_from = Instant::now() + MIN_PUBLISH_INTERVAL.min(every / 4);
        self.process.store_manifest_copy(&published.value).await;
        self.process.board.saw_manifest(&published.value);
        let covers_new_tides = published.value.header.tide > self.published.value.header.tide;
        self.stall.on_publish(covers_new_tides, self.is_busy());
        self.sweeper.published(published.value.clone());
        self.published = published;
        true
    }

    /// Keeps at it until `new` is known to have been published, or a rival's manifest is found.
    /// Halts the process instead if the bucket has been rolled back to before the tides in `new`.
    async fn swap(&self, new: Manifest) -> Option<Versioned<Arc<Manifest>>> {
        let bucket = &self.process.bucket;
        loop {
            let reachable = check_reachable(bucket, &self.published.value.header, &new.header);
            reachable.await.inspect_err(|error| bucket.halt_if_fatal(error)).ok()?;
            if let Ok(Some(swapped)) = bucket.swap_manifest(&self.published, new.clone()).await {
                return Some(swapped);
            }
            // It may have collided with itself. Unlike a claim, this can be proven: nobody else
            // publishes in an epoch that was clearly won.
            match bucket.manifest().await {
                Ok(found) if *found.value == new => return Some(found),
                Ok(found) if found.value.generation >= new.generation => return None,
                Ok(_) | Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }
}

/// Nothing is skipped: the job that failed is tried again, and the others go on.
fn complain(error: &Error) {
    metrics::counter!("tidemark_compaction_failures_total").increment(1);
    match error {
        Error::Corrupt { .. } => error.raise_alarm(),
        _ => tracing::warn!(%error, "a compaction failed, and will be tried again"),
    }
}
