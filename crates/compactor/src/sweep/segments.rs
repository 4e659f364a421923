//! Sweeping the replicas' logs.
//!
//! The segments that a manifest newly covers are deleted by name. A log that has just been retired
//! is listed by itself. A listing of all logs only finds what those two have missed. It also passes
//! the seals of every replica that was ever killed, so it becomes rarer as they become more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Settings, may_be_seal};
use tidemark_bucket::{Listed, ObjectKey, Prefix, Result};
use tidemark_crdt::{LogId, Position, VersionVector};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::rules::{SweepRules, Verdict};
use super::{BACKOFF, DELETE_CONCURRENCY, SweepTask, listing_interval};

/// S3's limit on keys in one bulk delete, and in one page of a listing.
pub(super) const MAX_BATCH: usize = 1000;
/// Covered segments are deleted with one more concurrent batch for each this many live logs. These
/// logs fill a batch in about four seconds, so the sweeper keeps up even if a delete takes that
/// long.
const LOGS_PER_EXTRA_DELETE: usize = 25;
/// The segments that a manifest covers go in about this many batches, unless they would be tiny.
const PACED_BATCHES: usize = 40;
const MIN_PACED_BATCH: usize = 64;

impl SweepTask {
    /// Deletes the segments that each manifest newly covers, and lists the logs for the rest. A
    /// slow or failing listing does not delay the former.
    pub(super) async fn sweep_logs(self) {
        let (swept, listing_wanted) = (watch::Sender::new(self.manifest()), Notify::new());
        let covered = self.clone().sweep_covered_segments(&swept, &listing_wanted);
        futures::join!(covered, self.sweep_listed_segments(&swept, &listing_wanted));
    }

    async fn sweep_covered_segments(
        mut self,
        swept: &watch::Sender<Arc<Manifest>>,
        listing_wanted: &Notify,
    ) {
        while self.tracker.changed().await.is_ok() {
            let (before, manifest) = (swept.borrow().clone(), self.manifest());
            let (old, new) = (&before.header.vector, &manifest.header.vector);
            let covered = newly_covered(old, new);
            let batches = paced(covered, count_newly_covered(old, new), manifest.settings).map(Ok);
            let concurrency = DELETE_CONCURRENCY + new.logs.len() / LOGS_PER_EXTRA_DELETE;
            let deleted = batches.try_for_each_concurrent(concurrency, |it| self.delete(it)).await;
            swept.send_replace(manifest.clone());
            // The listing's batches are large, and take over a minute to fail if DELETE hangs.
            if deleted.is_err() {
                self.failures.set(Prefix::Logs, true);
            }
            // Only a listing tells where a retired log's seal lies.
            if deleted.is_err() || !newly_retired(old, new).is_empty() {
                listing_wanted.notify_one();
            }
        }
    }

    async fn sweep_listed_segments(&self, swept: &watch::Sender<Arc<Manifest>>, wanted: &Notify) {
        loop {
            // The manifest is older than the listing, so a slot cannot have become its log's true
            // seal between being listed and being judged.
            let mut manifest = swept.borrow().clone();
            let (rules, mut seals) = (SweepRules::new(&manifest, BTreeSet::new()), 0);
            let mut stranded = Vec::new();
            let garbage = |page: Vec<Listed>| {
                stranded.extend(keys_with(Verdict::Stranded, &page, &rules));
                seals += page.iter().filter(|object| may_be_seal(object.size)).count();
                keys_with(Verdict::Garbage, &page, &rules)
            };
            let complete = self.sweep_folder(Prefix::Logs, garbage).await;
            if complete {
                self.sweep_stranded(&manifest, stranded).await;
            }
            let (settings, pages_of_seals) = (manifest.settings, seals / MAX_BATCH);
            let usual = listing_interval(settings).max(3 * settings.snapshot_every);
            let due = match complete {
                true => Instant::now() + usual * (1 + pages_of_seals as u32),
                false => Instant::now() + BACKOFF.next_pause(self.bucket.env()),
            };
            while timeout_at(due, wanted.notified()).await.is_ok() {
                let before = std::mem::replace(&mut manifest, swept.borrow().clone());
                let retired = newly_retired(&before.header.vector, &manifest.header.vector);
                if self.failures.contains(Prefix::Logs)
                    || retired.len() > pages_of_seals
                    || self.sweep_retired_logs(&manifest, retired).await.is_err()
                {
                    break;
                }
            }
        }
    }

    async fn sweep_retired_logs(&self, manifest: &Manifest, logs: Vec<LogId>) -> Result<()> {
        let rules = SweepRules::new(manifest, BTreeSet::new());
        for log in logs {
            let mut listing = self.bucket.listing(Prefix::Log(log));
            while let Some(page) = listing.next_page().await? {
                self.delete(keys_with(Verdict::Garbage, &page, &rules)).await?;
            }
        }
        Ok(())
    }
}

fn keys_with(verdict: Verdict, page: &[Listed], rules: &SweepRules) -> Vec<ObjectKey> {
    page.iter().filter(|&&it| rules.verdict(it) == verdict).map(|object| object.key).collect()
}

fn newly_retired(old: &VersionVector, new: &VersionVector) -> Vec<LogId> {
    let logs = old.logs.keys().copied().chain(old.next_log..new.next_log);
    logs.filter(|&log| new.is_retired(log)).collect()
}

/// Spreads `count` keys over most of the time until the next manifest. A store counts each deleted
/// key as a write, so deleting them all at once would make it throttle the replicas' segments.
fn paced(
    keys: impl Iterator<Item = ObjectKey>,
    count: usize,
    settings: Settings,
) -> impl Stream<Item = Vec<ObjectKey>> {
    let size = count.div_ceil(PACED_BATCHES).clamp(MIN_PACED_BATCH, MAX_BATCH);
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
fn newly_covered(
    old: &VersionVector,
    new: &VersionVector,
) -> impl Iterator<Item = ObjectKey> + use<> {
    let slots = |(&log, &last)| {
        let first = old.logs.get(&log).map_or(1, |covered| covered + 1);
        (first..=last).map(move |seq| ObjectKey::Segment(Position { log, seq }))
    };
    new.logs.iter().map(slots).collect::<Vec<_>>().into_iter().flatten()
}
