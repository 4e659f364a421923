//! The sweeper: deletes what the snapshot has absorbed.
//!
//! It belongs to an epoch, and learns only of manifests that were certainly published. It needs
//! no fencing: what it deletes stays safe to delete if it has been deposed without knowing.
//!
//! Nearly all garbage is segments, and the manifest's vector says exactly which, so those are
//! deleted unseen. Everything else is found by listing now and then, which also makes up for any
//! delete that failed and any object that landed late. So there is no queue to lose in a crash.
//!
//! - `rules` says what may be deleted, and `history` whether it has been kept for long enough.

mod history;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Settings};
use tidemark_bucket::{Bucket, Folder, Key, Listed, Result, Task};
use tidemark_crdt::{Position, VersionVector};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use self::history::History;
use self::rules::{Judge, Verdict};
use crate::status::Board;
use crate::tree::Holdings;

/// S3's limit on keys in one bulk delete.
const BATCH: usize = 1000;
const BATCHES_AT_ONCE: usize = 8;
/// Bounds the memory for a listing. A longer one is worked off in turns.
const MOST_LISTED: usize = 1_000_000;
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

    async fn sweep_logs(mut self) {
        let (mut swept, mut next_listing) = (self.manifest(), Instant::now());
        loop {
            let manifest = self.manifest();
            let (old, new) = (&swept.header.vector, &manifest.header.vector);
            let deleted = self.delete(newly_covered(old, new)).await;
            // Only a listing tells where a retired log's seal lies.
            let mut logs = old.logs.keys().copied().chain(old.next_log..new.next_log);
            let retired = logs.any(|log| new.is_retired(log));
            if retired || deleted.is_err() || Instant::now() >= next_listing {
                let complete = self.sweep_listed_segments(&manifest).await.unwrap_or(false);
                let Settings { snapshot_every, .. } = manifest.settings;
                let pause = listing_gap(manifest.settings).max(3 * snapshot_every);
                next_listing = Instant::now() + if complete { pause } else { RETRY_AFTER };
            }
            swept = manifest;
            self.next_manifest(next_listing).await;
        }
    }

    /// Says whether that was all. `manifest` is older than the listing, so a slot cannot have
    /// become its log's true seal between being listed and being judged.
    async fn sweep_listed_segments(&self, manifest: &Manifest) -> Result<bool> {
        let listing = self.bucket.list(Folder::Logs, MOST_LISTED).await?;
        let judge = Judge::new(manifest, BTreeSet::new());
        let garbage = listing.iter().filter(|&&object| judge.verdict(object) == Verdict::Garbage);
        let garbage: Vec<_> = garbage.map(|object| object.key).collect();
        let complete = listing.len() < MOST_LISTED || garbage.is_empty();
        self.delete(garbage).await?;
        Ok(complete)
    }

    /// A join whose log was retired before any manifest listed it is never covered, and would be
    /// admitted again by every new gatherer. So every request is deleted in the end.
    async fn sweep_requests_and_garbage(mut self, folder: Folder) {
        let mut first_seen = BTreeMap::new();
        loop {
            let listing = self.bucket.list(folder, MOST_LISTED).await.unwrap_or_default();
            let (manifest, now) = (self.manifest(), Instant::now());
            let judge = Judge::new(&manifest, BTreeSet::new());
            let (mut due, mut waiting) = (Vec::new(), BTreeMap::new());
            for object in listing {
                let since = first_seen.get(&object.key).copied().unwrap_or(now);
                match judge.verdict(object) {
                    Verdict::Garbage => due.push(object.key),
                    Verdict::Request if now - since >= REQUEST_LIFE => due.push(object.key),
                    _ => drop(waiting.insert(object.key, since)),
                }
            }
            first_seen = waiting;
            self.delete(due).await.ok();
            self.next_manifest(now + 3 * manifest.settings.snapshot_every).await;
        }
    }

    async fn sweep_superseded(self, folder: Folder) {
        loop {
            let listing = self.bucket.list(folder, MOST_LISTED).await.unwrap_or_default();
            self.delete(self.kept_long_enough(listing)).await.ok();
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

    async fn delete(&self, keys: impl IntoIterator<Item = Key>) -> Result<()> {
        let batches = stream::iter(keys).chunks(BATCH).map(Ok);
        let delete = |batch: Vec<Key>| async move {
            self.bucket.delete(&batch).await.map(|()| self.board.count_swept(&batch))
        };
        batches.try_for_each_concurrent(BATCHES_AT_ONCE, delete).await.inspect_err(|error| {
            metrics::counter!("tidemark_sweep_failures_total").increment(1);
            tracing::warn!(%error, "could not sweep; the next listing will find what is left");
        })
    }
}

/// Objects outstay `keep` by at most this.
fn listing_gap(settings: Settings) -> Duration {
    (settings.keep / 10).clamp(Duration::from_millis(500), Duration::from_secs(60))
}

/// The slots of live logs that `new` covers and `old` does not. None can hold a true seal.
fn newly_covered(old: &VersionVector, new: &VersionVector) -> impl Iterator<Item = Key> + use<> {
    let slots = |(&log, &last)| {
        let first = old.logs.get(&log).map_or(1, |covered| covered + 1);
        (first..=last).map(move |seq| Key::Segment(Position { log, seq }))
    };
    new.logs.iter().map(slots).collect::<Vec<_>>().into_iter().flatten()
}
