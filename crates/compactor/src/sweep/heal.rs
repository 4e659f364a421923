//! Healing one place of a quorum (rule Q14 in `docs/protocol.md`).
//!
//! A place that was silent, or has forgotten, lacks files and seals. The sweeper's listings show
//! which, and they are copied from the other places. Segments, tides and votes need no healing, since
//! the next snapshot replaces them. A place that has gone back is healed only once it has been replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::{File, Manifest, Seal, may_be_seal};
use tidemark_bucket::{Error, Listed, ObjectKey, Prefix, Result, read_confirmed};
use tidemark_log::is_exactly_seal;
use tidemark_places::{Kind, Place, Quorum};
use tokio::sync::watch;

use super::{SweepTask, report_failure};

const COPY_CONCURRENCY: usize = 6;
const SEAL_CONCURRENCY: usize = 8;
/// A listing shows no damage that leaves the size as it was. So this many seals are read after each.
const SCRUBBED_SEALS: usize = 8;
/// With a shorter `keep`, an earlier snapshot's files are gone too soon to be of use.
const MIN_KEEP_FOR_WHOLE: Duration = Duration::from_secs(10);

/// The seals in the last listing of the logs or of the tides, by the index of each place.
type ListedSeals = [BTreeMap<usize, BTreeSet<ObjectKey>>; 2];

/// The healer of one place.
#[derive(Clone)]
pub(super) struct PlaceHealer {
    quorum: Quorum,
    place: Place,
    seals: Arc<Mutex<ListedSeals>>,
    /// The seals that have been read since all were last read.
    scrubbed: Arc<Mutex<BTreeSet<ObjectKey>>>,
    /// The named files that the last listing lacked. The first is the newest.
    missing: watch::Sender<Vec<File>>,
}

impl PlaceHealer {
    /// One for each place of `quorum`.
    pub fn of_each(quorum: &Quorum) -> Vec<Self> {
        let seals = Arc::<Mutex<_>>::default();
        let healer = |place: &Place| Self {
            quorum: quorum.clone(),
            place: place.clone(),
            seals: seals.clone(),
            scrubbed: Arc::default(),
            missing: watch::Sender::default(),
        };
        quorum.places().iter().map(healer).collect()
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    /// Makes the place have `manifest` or a later one, as it must before it loses what that covers.
    pub async fn publish(&self, manifest: &Arc<Manifest>) -> Result<()> {
        let bucket = self.place.bucket();
        if bucket.published_manifest().await?.is_none_or(|it| it.rank() < manifest.rank()) {
            self.quorum.check_votes().await?;
            bucket.publish_manifest(manifest).await?;
        }
        Ok(())
    }

    /// Records that the place has every file of `manifest`. Its newest manifest may name a file that
    /// is still on its way, so this one serves if the other two places are destroyed.
    pub async fn note_whole(&self, manifest: &Manifest) {
        if manifest.settings.keep >= MIN_KEEP_FOR_WHOLE
            && let Err(error) =
                self.place.bucket().put(ObjectKey::WholeSnapshot, manifest.encode()).await
        {
            report_failure("whole", &error);
        }
    }

    pub fn set_missing(&self, files: Vec<File>) {
        self.missing.send_replace(files);
    }

    /// Copies the missing files, newest first, for ever. One that fails waits for the next listing.
    pub async fn run_copies(self, sweep: SweepTask) {
        let gauge = metrics::gauge!("tidemark_place_missing_files", "place" => self.place.name().to_owned());
        let _reset = ResetOnDrop(gauge.clone());
        let (mut missing, mut copied) = (self.missing.subscribe(), BTreeSet::new());
        while missing.changed().await.is_ok() {
            // A listing that came during the last round may be older than its copies.
            let mut files = missing.borrow_and_update().clone();
            files.retain(|file| !copied.contains(&file.name));
            copied.clear();
            gauge.set(files.len() as f64);
            let copy = |file| self.copy(&sweep, file);
            let mut copies = stream::iter(files).map(copy).buffer_unordered(COPY_CONCURRENCY);
            while let Some(result) = copies.next().await {
                match result {
                    Ok(file) => {
                        gauge.decrement(1);
                        copied.insert(file.name);
                    }
                    Err(error) => report_failure("copy", &error),
                }
            }
            if !missing.has_changed().unwrap_or(false) {
                copied.clear();
            }
        }
    }

    async fn copy(&self, sweep: &SweepTask, file: File) -> Result<File> {
        let (key, mut failure) = (file.key(), None);
        let names_it = |manifest: &Manifest| sweep.bucket.named_file(manifest, key).is_some();
        let is_named = || sweep.bucket.known_manifest().is_some_and(|(known, _)| names_it(&known));
        let others = self.quorum.nearest(Kind::FileRead).into_iter();
        for source in others.filter(|it| it.index() != self.place.index()) {
            if !is_named() {
                break;
            }
            match source.bucket().get_file(&file, key).await {
                Ok(Some(found)) if found.checked.is_ok() => {
                    self.place.bucket().put(key, found.bytes).await?;
                    self.count("file");
                    return Ok(file);
                }
                Ok(_) => {}
                Err(error) => failure = Some(error),
            }
        }
        match failure {
            _ if !is_named() => Ok(file),
            Some(error) => Err(error),
            // This epoch may have ended long ago, and a later one has swept the file.
            None if !names_it(&sweep.bucket.manifest().await?.value) => Ok(file),
            None => Err(Error::lost(key)).inspect_err(Error::raise_alarm),
        }
    }

    /// Notes the seals that a listing of `folder` has `found` in this place. Puts back those that it
    /// lacks or has damaged, if the snapshot covers them.
    ///
    /// A seal that only one place has may be the last that stops a paused owner.
    pub async fn heal_seals(&self, sweep: &SweepTask, folder: Prefix, found: BTreeSet<ObjectKey>) {
        let manifest = sweep.manifest();
        let (unread, mut keys) = (self.next_to_scrub(&found, &manifest), Vec::new());
        {
            let listed = &mut self.seals.lock()[usize::from(folder == Prefix::Tides)];
            let all: BTreeSet<_> = listed.values().flatten().copied().collect();
            let is_lacking = |key: &ObjectKey| !found.contains(key);
            keys.extend(all.into_iter().filter(|key| is_lacking(key) && manifest.has_ended(*key)));
            listed.insert(self.place.index(), found);
        }
        let keys = stream::iter(keys.into_iter().chain(unread).map(Ok));
        let heal = |key| self.heal_seal(&manifest, key);
        if let Err(error) = keys.try_for_each_concurrent(SEAL_CONCURRENCY, heal).await {
            report_failure("seal", &error);
        }
    }

    /// A few of these `seals`, so that each gets its turn.
    fn next_to_scrub(&self, seals: &BTreeSet<ObjectKey>, manifest: &Manifest) -> Vec<ObjectKey> {
        let mut scrubbed = self.scrubbed.lock();
        let ended = seals.iter().rev().copied().filter(|&key| manifest.has_ended(key));
        let next = Vec::from_iter(ended.filter(|&key| scrubbed.insert(key)).take(SCRUBBED_SEALS));
        if next.len() < SCRUBBED_SEALS {
            scrubbed.retain(|key| !seals.contains(key));
        }
        next
    }

    async fn heal_seal(&self, manifest: &Arc<Manifest>, key: ObjectKey) -> Result<()> {
        let (bucket, decode) = (self.place.bucket(), |bytes: &[u8]| Seal::decode(key, bytes));
        let size = match read_confirmed(bucket, key, |bytes| decode(&bytes)).await {
            Ok(Some(_)) => return Ok(()),
            Ok(None) => None,
            Err(Error::Corrupt { .. }) => bucket.head(key).await?,
            Err(error) => return Err(error),
        };
        let is_entry = size.is_some_and(|size| !may_be_seal(size));
        // A segment may be the last copy of its writes, so it stays until it is swept (rule S4).
        if is_entry && matches!(key, ObjectKey::Segment(_)) {
            return Ok(());
        }
        // The listings may be old, and the owner may have deleted its seals since.
        let others = self.quorum.places().iter().filter(|it| it.index() != self.place.index());
        let others = others.filter(|it| !it.is_silent(Kind::read_of(key)));
        let held = join_all(others.map(|it| it.bucket().get(key))).await;
        let seals = Vec::from_iter(held.into_iter().filter_map(|it| decode(&it.ok()??).ok()));
        // One seal may never have ended a log, so it does not replace an entry.
        if seals.len() > usize::from(is_entry) {
            self.publish(manifest).await?;
            match size {
                Some(_) => bucket.put(key, seals[0].encode(key)).await?,
                None => drop(bucket.create(key, seals[0].encode(key)).await?),
            }
            self.count("seal");
        }
        Ok(())
    }

    /// Deletes the twins among the seals that were `found` in the copies, once their slots are sealed
    /// in all three places, or their owner has deleted those seals.
    pub async fn sweep_twin_seals(&self, sweep: &SweepTask, found: BTreeSet<ObjectKey>) {
        let (manifest, places) = (sweep.manifest(), self.quorum.places());
        if places.iter().any(Place::is_silent_for_any) {
            return;
        }
        let if_unneeded = |twin: ObjectKey| async move {
            let heads = places.iter().map(|it| it.bucket().head(twin.original()));
            let sizes = try_join_all(heads).await.ok()?;
            let is_sealed = sizes.iter().all(|it| it.is_some_and(is_exactly_seal));
            (is_sealed || sizes.iter().all(Option::is_none)).then_some(twin)
        };
        let ended = |key: &ObjectKey| key.original() != *key && manifest.has_ended(key.original());
        let twins = stream::iter(Vec::from_iter(found.into_iter().filter(ended))).map(if_unneeded);
        let twins: Vec<_> = twins.buffered(SEAL_CONCURRENCY).collect().await;
        sweep.delete(twins.into_iter().flatten().collect()).await.ok();
    }

    fn count(&self, kind: &'static str) {
        let place = self.place.name().to_owned();
        metrics::counter!("tidemark_place_healed_total", "place" => place, "kind" => kind)
            .increment(1);
    }
}

/// After an epoch, another process reports on the place, or the place has left.
struct ResetOnDrop(metrics::Gauge);

impl Drop for ResetOnDrop {
    fn drop(&mut self) {
        self.0.set(0);
    }
}

/// The keys in `page` that hold seals.
pub(super) fn seals_in(page: &[Listed]) -> impl Iterator<Item = ObjectKey> {
    page.iter().filter(|it| is_exactly_seal(it.size)).map(|it| it.key)
}
