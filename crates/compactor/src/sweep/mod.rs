//! The sweeper: deletes what the snapshot has absorbed.
//!
//! It belongs to an epoch, and learns only of manifests that were certainly published. It needs
//! no fencing: what it deletes stays safe to delete if it has been deposed without knowing.
//! That is no longer true once an operator has put an older copy of the bucket back, so it reads the
//! manifest before each delete.
//!
//! Nearly all garbage is segments, and the manifest's vector says exactly which, so those are
//! deleted unseen. Everything else is found by listing now and then, which also makes up for any
//! delete that failed and any object that landed late. So there is no queue to lose in a crash.
//! A listing is worked off page by page, so the sweeper's memory does not follow the bucket's size.
//!
//! - `rules` says what may be deleted, and `history` whether it has been kept for long enough.

mod history;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Retention, Settings};
use tidemark_bucket::{Bucket, Error, Folder, Key, Listed, Result, Task};
use tidemark_crdt::{Position, VersionVector};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::history::History;
use self::rules::{Judge, Verdict};
use crate::status::Board;
use crate::tree::Holdings;

/// S3's limit on keys in one bulk delete.
const BATCH: usize = 1000;
const BATCHES_AT_ONCE: usize = 8;
/// Covered segments get a further batch at once for each so many live logs. These fill a batch in
/// about four seconds, so the sweeper keeps up even if a delete takes that long.
const LOGS_PER_BATCH_AT_ONCE: usize = 25;
/// The segments that a manifest covers go in about this many batches, unless they would be tiny.
const PACED_BATCHES: usize = 40;
const MIN_PACED_BATCH: usize = 64;
/// A gatherer lists joins several times a second, so a request this old has had its chance.
const REQUEST_LIFE: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// An epoch's sweeping. Dropping it stops it.
pub(crate) struct Sweeper {
    history: watch::Sender<History>,
    _tasks: [Task<()>; 5],
}

impl Sweeper {
    /// Starts on the bulk threads, for the epoch of the manifest `claimed`.
    pub fn start(bucket: &Bucket, claimed: Arc<Manifest>, held: Holdings, board: &Board) -> Self {
        let (history, receiver) = watch::channel(History::new(claimed, Instant::now()));
        let broom = Broom { bucket: bucket.clone(), history: receiver, held, board: board.clone() };
        let env = bucket.env();
        let tasks = [
            env.spawn_bulk(broom.clone().sweep_logs()),
            env.spawn_bulk(broom.clone().sweep_requests_and_garbage(Folder::Joins)),
            env.spawn_bulk(broom.clone().sweep_requests_and_garbage(Folder::Copies)),
            env.spawn_bulk(broom.clone().sweep_superseded(Folder::Tides)),
            env.spawn_bulk(broom.sweep_superseded(Folder::Snapshots)),
        ];
        Self { history, _tasks: tasks }
    }

    /// The [`Manifest::retention`] for `next`, which is about to be published.
    pub fn retention_for(&self, next: &Manifest) -> Retention {
        let (mut history, now) = (self.history.borrow().clone(), Instant::now());
        history.record(Arc::new(next.clone()), now);
        history.retention(now)
    }

    /// Must be told of each manifest before the tree changes again.
    pub fn published(&self, manifest: Arc<Manifest>) {
        self.history.send_modify(|history| history.record(manifest, Instant::now()));
    }
}

#[derive(Clone)]
struct Broom {
    bucket: Bucket,
    history: watch::Receiver<History>,
    held: Holdings,
    board: Board,
}

impl Broom {
    fn manifest(&self) -> Arc<Manifest> {
        self.history.borrow().manifest.clone()
    }

    /// Waits for the next manifest, but not beyond `deadline`.
    async fn next_manifest(&mut self, deadline: Instant) {
        if let Ok(Err(_)) = timeout_at(deadline, self.history.changed()).await {
            // The epoch is over, and this task is being stopped.
            std::future::pending().await
        }
    }

    /// Deletes the segments that each manifest newly covers, and lists the logs for the rest. A
    /// slow or failing listing does not delay the former.
    async fn sweep_logs(self) {
        let (swept, listing_wanted) = (watch::Sender::new(self.manifest()), Notify::new());
        let covered = self.clone().sweep_covered_segments(&swept, &listing_wanted);
        futures::join!(covered, self.sweep_listed_segments(&swept, &listing_wanted));
    }

    async fn sweep_covered_segments(
        mut self,
        swept: &watch::Sender<Arc<Manifest>>,
        listing_wanted: &Notify,
    ) {
        while self.history.changed().await.is_ok() {
            let (before, manifest) = (swept.borrow().clone(), self.manifest());
            let (old, new) = (&before.header.vector, &manifest.header.vector);
            let covered = newly_covered(old, new);
            let batches = paced(covered, count_newly_covered(old, new), manifest.settings).map(Ok);
            let at_once = BATCHES_AT_ONCE + new.logs.len() / LOGS_PER_BATCH_AT_ONCE;
            let deleted = batches.try_for_each_concurrent(at_once, |it| self.delete(it)).await;
            swept.send_replace(manifest.clone());
            // Only a listing tells where a retired log's seal lies.
            let mut logs = old.logs.keys().copied().chain(old.next_log..new.next_log);
            if deleted.is_err() || logs.any(|log| new.is_retired(log)) {
                listing_wanted.notify_one();
            }
        }
    }

    async fn sweep_listed_segments(&self, swept: &watch::Sender<Arc<Manifest>>, wanted: &Notify) {
        loop {
            // The manifest is older than the listing, so a slot cannot have become its log's true
            // seal between being listed and being judged.
            let manifest = swept.borrow().clone();
            let judge = Judge::new(&manifest, BTreeSet::new());
            let garbage = |page: Vec<Listed>| {
                let garbage = page.iter().filter(|&&it| judge.verdict(it) == Verdict::Garbage);
                garbage.map(|object| object.key).collect()
            };
            let complete = self.sweep_folder(Folder::Logs, garbage).await;
            let pause = listing_gap(manifest.settings).max(3 * manifest.settings.snapshot_every);
            timeout(if complete { pause } else { RETRY_AFTER }, wanted.notified()).await.ok();
        }
    }

    /// A join whose log was retired before any manifest listed it is never covered, and would be
    /// admitted again by every new gatherer. So every request is deleted in the end.
    async fn sweep_requests_and_garbage(mut self, folder: Folder) {
        let mut first_seen = BTreeMap::new();
        loop {
            let mut waiting = BTreeMap::new();
            let due = |page: Vec<Listed>| {
                let (manifest, now) = (self.manifest(), Instant::now());
                let judge = Judge::new(&manifest, BTreeSet::new());
                let is_due = |object: &Listed| match judge.verdict(*object) {
                    Verdict::Request => {
                        let since = first_seen.get(&object.key).copied().unwrap_or(now);
                        let is_old = now - since >= REQUEST_LIFE;
                        waiting.extend((!is_old).then_some((object.key, since)));
                        is_old
                    }
                    verdict => verdict == Verdict::Garbage,
                };
                page.into_iter().filter(is_due).map(|object| object.key).collect()
            };
            self.sweep_folder(folder, due).await;
            first_seen = waiting;
            self.next_manifest(Instant::now() + 3 * self.manifest().settings.snapshot_every).await;
        }
    }

    async fn sweep_superseded(self, folder: Folder) {
        loop {
            self.sweep_folder(folder, |page| self.kept_long_enough(page)).await;
            sleep(listing_gap(self.manifest().settings)).await;
        }
    }

    fn kept_long_enough(&self, listing: Vec<Listed>) -> Vec<Key> {
        // In this order: a file may be published, and then leave the tree, at any moment.
        let held = self.held.names();
        let history = self.history.borrow();
        let (judge, now) = (Judge::new(&history.manifest, held), Instant::now());
        let superseded = listing.into_iter().filter(|&it| judge.verdict(it) == Verdict::Superseded);
        superseded.map(|object| object.key).filter(|&key| history.has_kept(key, now)).collect()
    }

    /// Deletes what `choose` picks from each page of `folder`. Says whether every delete succeeded.
    async fn sweep_folder(
        &self,
        folder: Folder,
        choose: impl FnMut(Vec<Listed>) -> Vec<Key>,
    ) -> bool {
        let deletes = self.pages(folder).map(choose).map(|keys| self.delete(keys));
        let results = deletes.buffer_unordered(BATCHES_AT_ONCE);
        results.fold(true, |all, result| std::future::ready(all && result.is_ok())).await
    }

    /// Every page of `folder`. A page that fails is reported, and asked for again until it comes.
    fn pages(&self, folder: Folder) -> impl Stream<Item = Vec<Listed>> + use<> {
        stream::unfold(self.bucket.listing(folder), move |mut listing| async move {
            loop {
                match listing.next_page().await {
                    Ok(page) => return Some((page?, listing)),
                    Err(error) => report_failure("list", &error),
                }
                sleep(RETRY_AFTER).await;
            }
        })
    }

    async fn delete(&self, keys: Vec<Key>) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        self.check_manifest().await.inspect_err(|error| report_failure("manifest", error))?;
        self.bucket.delete(&keys).await.inspect_err(|error| report_failure("delete", error))?;
        self.board.count_swept(&keys);
        Ok(())
    }

    /// Returns `Ok` once the bucket's manifest is known to be this epoch's own.
    ///
    /// The read fails if the bucket was rolled back or replaced. But an older copy of the bucket may
    /// since have gone past this epoch's last manifest, on the same tides and with other files. So a
    /// later generation counts only if this epoch then turns out to have published it. If it has
    /// not, the epoch is over and this task is stopped.
    async fn check_manifest(&self) -> Result<()> {
        let found = self.bucket.manifest().await?.value.generation;
        let mut history = self.history.clone();
        if history.wait_for(|history| history.manifest.generation >= found).await.is_err() {
            std::future::pending().await
        }
        Ok(())
    }
}

fn report_failure(request: &'static str, error: &Error) {
    metrics::counter!("tidemark_sweep_failures_total").increment(1);
    tracing::warn!(request, %error, "a request of the sweeper failed; the sweep is repeated later");
}

/// Objects outstay `keep` by at most this.
fn listing_gap(settings: Settings) -> Duration {
    (settings.keep / 10).clamp(Duration::from_millis(500), Duration::from_secs(60))
}

/// Spreads `count` keys over most of the time until the next manifest. A store counts each deleted
/// key as a write, so deleting them all at once would make it throttle the replicas' segments.
fn paced(
    keys: impl Iterator<Item = Key>,
    count: usize,
    settings: Settings,
) -> impl Stream<Item = Vec<Key>> {
    let size = count.div_ceil(PACED_BATCHES).clamp(MIN_PACED_BATCH, BATCH);
    let interval = settings.snapshot_every.mul_f64(0.8 * size as f64 / count.max(size) as f64);
    let began = Instant::now();
    stream::iter(keys).chunks(size).enumerate().then(move |(number, batch)| async move {
        sleep_until(began + interval * number as u32).await;
        batch
    })
}

fn count_newly_covered(old: &VersionVector, new: &VersionVector) -> usize {
    new.logs.iter().map(|(log, last)| (last - old.logs.get(log).unwrap_or(&0)) as usize).sum()
}

/// The slots of live logs that `new` covers and `old` does not. None can hold a true seal.
fn newly_covered(old: &VersionVector, new: &VersionVector) -> impl Iterator<Item = Key> + use<> {
    let slots = |(&log, &last)| {
        let first = old.logs.get(&log).map_or(1, |covered| covered + 1);
        (first..=last).map(move |seq| Key::Segment(Position { log, seq }))
    };
    new.logs.iter().map(slots).collect::<Vec<_>>().into_iter().flatten()
}
