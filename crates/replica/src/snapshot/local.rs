//! The local snapshot: a full LSM tree of the database on the replica's disk (`--hold all`).
//!
//! It has the bucket's own layout, with a manifest of its own, and is compacted by the compactor's
//! own code. Nothing is synced: every part is checksummed, and a local snapshot that fails a check
//! is discarded.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::format::{File, Manifest, TideHeader, may_be_seal};
use tidemark_bucket::sst::{Source, SstStore};
use tidemark_bucket::{Bucket, Error, ObjectKey, Prefix, Result};
use tidemark_log::{check_reachable, read_passed_tide};
use tidemark_lsm::Tree;
use tidemark_places::Places;
use tokio::time::{Instant, sleep_until, timeout};

use super::index_loader::IndexLoader;
use super::wants_local_snapshot;
use crate::Hold;
use crate::cache::{CachedSst, Snapshot};
use crate::shared::Shared;
use crate::state::State;

/// A local snapshot that is more than this many tides behind the bucket's snapshot is discarded at
/// the start.
const MAX_TIDES_BEHIND: u64 = 1500;
/// A download is interrupted after this long, so that reads can switch to a newer snapshot.
const DOWNLOAD_ROUND_DURATION: Duration = Duration::from_secs(3);
const MAX_DOWNLOAD_BATCH_BYTES: u64 = 32 << 20;
/// Hardly a link could deliver more than this while a resync waits.
const MAX_RESYNC_DOWNLOAD_BYTES: u64 = 256 << 20;
const DOWNLOAD_CONCURRENCY: usize = 12;
/// A fold is far behind if tides of this many bytes wait for it, and of twice their memory.
const MIN_FAR_BEHIND: usize = 128 << 20;
pub(super) const FOLD_INTERVAL: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The files are listed this often, so that their loss is noticed before a read needs them.
const LIST_INTERVAL: Duration = Duration::from_secs(5);
/// No compactor has this epoch, so the files written here cannot clash with those downloaded.
const LOCAL_EPOCH: u64 = 0;

/// The outcome of one round of downloading.
pub(super) enum Download {
    /// Every file of the manifest is on the disk.
    Complete,
    /// Some files are still missing.
    Incomplete,
    /// A write to the disk failed.
    DiskFailed(Error),
}

pub(super) struct LocalSnapshot {
    shared: Arc<Shared>,
    disk: Bucket,
    /// The files on disk, each with the reader through which a read may still be using it.
    files: BTreeMap<ObjectKey, Weak<CachedSst>>,
    /// Whether the disk may hold any part of a local snapshot.
    dirty: bool,
}

impl LocalSnapshot {
    /// Lists the files on the disk. Returns the manifest of the local snapshot there, if it is
    /// usable.
    pub async fn recover(shared: Arc<Shared>) -> (Self, Option<Arc<Manifest>>) {
        let disk = shared.caches.disk.clone();
        delete_all(&disk, Prefix::Scratch, |_| true).await.ok();
        let sizes = file_sizes(&disk).await.unwrap_or_default();
        let is_complete = |file: &File| sizes.get(&file.key()) == Some(&file.size());

        let newest = shared.lock().manifest().clone();
        let saved = disk.get(ObjectKey::Manifest).await.ok().flatten();
        let saved = saved.and_then(|bytes| Manifest::decode(&bytes).ok());
        let saved = saved.filter(|saved| saved.database == shared.database);
        if let Some(saved) = saved.as_ref().filter(|it| it.header.diverges_from(&newest.header)) {
            report_rollback(&saved.header);
        }
        let saved = saved.filter(|saved| {
            saved.header.tide + MAX_TIDES_BEHIND >= newest.header.tide
                && saved.files().all(is_complete)
                && wants_local_snapshot(&shared, saved.files().map(File::size).sum())
        });
        let saved = match saved {
            Some(saved) if is_in_history(&shared.places, &saved.header, &newest).await => {
                Some(saved)
            }
            _ => None,
        };
        // Files never change, so those that the bucket still names need no downloading.
        let known = newest.files().chain(saved.iter().flat_map(Manifest::files));
        let files =
            known.filter(|file| is_complete(file)).map(|file| (file.key(), Weak::new())).collect();
        let local = Self { shared, disk, files, dirty: true };
        local.delete_orphans().await.ok();
        (local, saved.map(Arc::new))
    }

    /// Deletes the local snapshot, if there is one. If that fails, the next call tries again.
    pub async fn wipe(&mut self) {
        if self.dirty {
            self.files.clear();
            let manifest = self.disk.delete(&[ObjectKey::Manifest]).await;
            // A disk that did not answer at the start still has the pages of an earlier process.
            let pages = delete_all(&self.disk, Prefix::Scratch, |_| true).await;
            self.dirty = self.delete_orphans().await.and(manifest).and(pages).is_err();
        }
        self.shared.caches.local_snapshot_is_damaged.store(false, Ordering::Relaxed);
    }

    async fn delete_orphans(&self) -> Result<()> {
        delete_all(&self.disk, Prefix::Snapshots, |key| !self.files.contains_key(key)).await
    }

    /// Fails if a listing shows that a file of `tree` is missing or truncated.
    async fn check_files(&self, tree: &Tree) -> Result<()> {
        let Ok(sizes) = file_sizes(&self.disk).await else { return Ok(()) };
        let lost = files_of(tree).find(|file| sizes.get(&file.key()) != Some(&file.size()));
        lost.map_or(Ok(()), |file| Err(Error::corrupt(file.key(), "the disk has lost it")))
    }

    /// Downloads files of `manifest` for one round. An `Err` is a failure of the bucket.
    pub async fn download(&mut self, manifest: &Manifest) -> Result<Download> {
        self.dirty = true;
        self.delete_unused(manifest.files()).await;
        let missing: Vec<_> =
            manifest.files().filter(|file| !self.files.contains_key(&file.key())).collect();
        let (mut missing, began) = (&missing[..], Instant::now());
        while !missing.is_empty() && began.elapsed() < DOWNLOAD_ROUND_DURATION {
            // Rate-limited fetches are slow, and a whole batch of them would delay the next
            // snapshot.
            let is_rate_limited = self.shared.caches.limiter.rate_limit().is_some();
            let (mut size, files) = (0, if is_rate_limited { 1 } else { DOWNLOAD_CONCURRENCY });
            let fits = missing.iter().take(files).take_while(|file| {
                size += file.size();
                size <= MAX_DOWNLOAD_BATCH_BYTES
            });
            let batch;
            (batch, missing) = missing.split_at(fits.count().max(1));
            let fetches: Vec<_> = batch.iter().map(|file| fetch(&self.shared, file)).collect();
            let fetched = tokio::select! {
                biased;
                fetched = try_join_all(fetches) => fetched?,
                // A file of this snapshot is gone, and a read is waiting for the next snapshot.
                () = self.shared.snapshot_wanted() => break,
            };
            for (file, bytes) in batch.iter().zip(fetched) {
                let Some(bytes) = bytes else { continue };
                if let Err(error) = self.disk.put(file.key(), bytes).await {
                    return Ok(Download::DiskFailed(error));
                }
                self.files.insert(file.key(), Weak::new());
            }
        }
        let is_complete = manifest.files().all(|file| self.files.contains_key(&file.key()));
        Ok(if is_complete { Download::Complete } else { Download::Incomplete })
    }

    /// Serves reads from the local snapshot that `base` describes, and folds new tides into it.
    /// Returns when the replica has resynced past it, when it has outgrown the disk, when it has
    /// failed, or when it is optional and cannot keep up. Returns whether it was the last of these.
    pub async fn maintain(&mut self, mut base: Arc<Manifest>) -> Result<bool> {
        let shared = self.shared.clone();
        let (header, runs) = (base.header.clone(), base.runs.clone());
        let options = shared.config.compaction;
        let mut tree = Tree::new(self.disk.clone(), LOCAL_EPOCH, header, runs, options);
        let (mut fits, mut last_fold) = (self.publish(&base, &tree).await?, Instant::now());
        let mut next_check = Instant::now() + CHECK_INTERVAL;
        let (mut last_listing, mut is_outrun) = (Instant::now(), false);
        while fits {
            tokio::select! {
                biased;
                changed = tree.changed() => match changed {
                    Ok(()) => fits = self.publish(&base, &tree).await?,
                    // The disk may be full of replaced files that reads are still using. The tree
                    // tries again after a pause. That cannot help if a tide has been swept.
                    Err(Error::Unreachable(_)) if self.files.len() > files_of(&tree).count() => {}
                    Err(error) => return Err(error),
                },
                () = sleep_until(next_check) => {
                    next_check = Instant::now() + CHECK_INTERVAL;
                    self.delete_unused(files_of(&tree)).await;
                    if last_listing.elapsed() >= LIST_INTERVAL {
                        self.check_files(&tree).await?;
                        last_listing = Instant::now();
                    }
                }
                // A read may have found the local snapshot damaged.
                () = shared.snapshot_wanted() => {}
            }
            if shared.caches.local_snapshot_is_damaged.load(Ordering::Relaxed) {
                return Err(Error::corrupt(
                    ObjectKey::Manifest,
                    "a file that it names could not be read",
                ));
            }
            if let Some(next) = self.download_for_resync().await {
                base = next;
                let (header, runs) = (base.header.clone(), base.runs.clone());
                tree = Tree::new(self.disk.clone(), LOCAL_EPOCH, header, runs, options);
                fits = self.publish(&base, &tree).await?;
            }
            let state = shared.lock();
            let tides = state
                .layers()
                .interval_after(tree.header().tide)
                .filter(|_| state.layers().snapshot().on_disk);
            let Some(tides) = tides else { break };
            let is_far_behind = tides.size() as usize > MIN_FAR_BEHIND.max(2 * shared.budget.tides);
            if shared.config.hold == Hold::Auto && (state.layers().is_fold_late() || is_far_behind)
            {
                is_outrun = true;
                break;
            }
            let due = last_fold.elapsed() >= FOLD_INTERVAL.min(shared.settings.snapshot_every)
                || tides.size() as usize > shared.budget.tides / 4
                || state.layers().awaits_fold(shared.budget.tides);
            // While the replica shuts down, its successor may already be using the disk.
            if due
                && !state.is_closing()
                && !tree.is_folding()
                && state.header().tide > tree.header().tide
            {
                last_fold = Instant::now();
                tree.fold(tides, state.header().clone());
            }
        }
        drop(tree);
        self.delete_orphans().await.ok();
        Ok(is_outrun)
    }

    /// Downloads the snapshot that a resync is waiting for, if there is one and it may come in time.
    /// Returns its manifest once the replica reads from it.
    async fn download_for_resync(&mut self) -> Option<Arc<Manifest>> {
        let shared = self.shared.clone();
        let (manifest, mut reply) = shared.wanted_download.lock().take()?;
        let missing = manifest.files().filter(|file| !self.files.contains_key(&file.key()));
        if missing.map(File::size).sum::<u64>() > MAX_RESYNC_DOWNLOAD_BYTES {
            reply.send(false).ok();
            return None;
        }
        let is_complete = loop {
            tokio::select! {
                biased;
                () = reply.closed() => return None,
                download = self.download(&manifest) => match download.ok()? {
                    Download::Complete => break true,
                    Download::Incomplete => {}
                    Download::DiskFailed(_) => break false,
                },
            }
        };
        reply.send(is_complete).ok().filter(|()| is_complete)?;
        let has_resynced =
            |state: &mut State| (state.header().tide >= manifest.header.tide).then_some(());
        shared.wait_until(Instant::now() + DOWNLOAD_ROUND_DURATION, has_resynced).await?;
        shared.lock().layers().snapshot().on_disk.then_some(manifest)
    }

    /// Switches reads to the tree's current runs. Returns whether the local snapshot can stay in
    /// use.
    async fn publish(&mut self, base: &Manifest, tree: &Tree) -> Result<bool> {
        let shared = self.shared.clone();
        let mut manifest =
            Manifest { header: tree.header().clone(), runs: tree.runs().to_vec(), ..base.clone() };
        if manifest.header.tide > base.header.tide {
            manifest.recent_deletes =
                shared.lock().recent_deletes().for_manifest(manifest.header.tide);
        }
        // After a restart, an index can go on only from rows that are no newer than it is.
        if let Some(indexes) = &shared.indexes {
            indexes.save_through(manifest.header.tide).await;
        }
        self.disk.put(ObjectKey::Manifest, manifest.encode()).await?;

        let previous = shared.lock().layers().snapshot().clone();
        let snapshot = Snapshot::new(
            manifest.header.tide,
            &manifest.runs,
            true,
            &shared.caches,
            Some(&previous),
        );
        let snapshot = Arc::new(snapshot);
        drop(previous);
        self.files.extend(snapshot.files().map(|file| (file.sst().key, Arc::downgrade(file))));
        IndexLoader::start(&shared, &snapshot).indexed().await;
        let installed = {
            let state = &mut *shared.lock();
            let installed = state.install_snapshot(snapshot);
            state.evict_tides(Instant::now());
            shared.caches.keep_blocks_of(&state.layers().objects());
            installed
        };
        self.delete_unused(manifest.files()).await;
        let size: u64 = manifest.files().map(File::size).sum();
        Ok(installed && (shared.config.hold == Hold::All || size <= shared.config.disk / 8 * 7))
    }

    /// Deletes the files that are not among `wanted` and that no read is using.
    async fn delete_unused(&mut self, wanted: impl Iterator<Item = &File>) {
        let named: std::collections::BTreeSet<_> = wanted.map(File::key).collect();
        let unused =
            self.files.extract_if(.., |key, sst| !named.contains(key) && sst.strong_count() == 0);
        let unused: Vec<_> = unused.map(|(key, _)| key).collect();
        self.disk.delete(&unused).await.ok();
    }
}

fn files_of(tree: &Tree) -> impl Iterator<Item = &File> {
    tree.runs().iter().flat_map(|run| &run.files)
}

/// Whether the tide with `header` is in the bucket's chain of tides. It is not, for example, after
/// the bucket was restored from a backup (rule X4 in `docs/protocol.md`).
async fn is_in_history(places: &Places, header: &TideHeader, manifest: &Manifest) -> bool {
    if header.tide <= manifest.header.tide {
        return manifest.header.descends_from(header.id());
    }
    // A 503 must not cost the local snapshot, whose download would need many more requests.
    let places = places.map_clients(Bucket::persistent);
    if let Some(quorum) = places.quorum() {
        return header.descends_from(manifest.header.id())
            && read_passed_tide(quorum.clone(), header.id()).await.is_ok();
    }
    let bucket = places.home();
    // Tides are stored several at a time, so a backup can have this one and lack an earlier one.
    let first = (header.acknowledged.max(manifest.header.tide) + 1).min(header.tide);
    // Tides that were stored after a rollback have a gap before them, so earlier ones are sampled.
    let powers_of_two = (0..u64::BITS).filter_map(|power| first.checked_sub(1 << power));
    let term_starts = header.lineage.iter().map(|end| end.tide + 1);
    let earlier = powers_of_two.chain(term_starts).filter(|&tide| tide > manifest.header.tide);
    let slots = earlier.chain(first..=header.tide);
    let heads: Vec<_> = slots
        .filter_map(|tide| Some(bucket.head(ObjectKey::Tide(header.term_of(tide)?, tide))))
        .collect();
    if !header.descends_from(manifest.header.id()) {
        return false;
    }
    let Ok(sizes) = try_join_all(heads).await else { return false };
    // A gatherer that outlived the rollback may have stored those tides since.
    let reached = check_reachable(bucket, &manifest.header, header).await;
    if matches!(reached, Err(Error::Diverged(_))) {
        report_rollback(header);
    }
    reached.is_ok() && sizes.iter().all(|size| size.is_some_and(|size| !may_be_seal(size)))
}

/// Raises an alarm because the disk has the tide with `header`, which the bucket does not lead to.
fn report_rollback(header: &TideHeader) {
    let why = "this replica's disk has it, but the bucket's history does not. The bucket was rolled \
               back, and lacks the writes that were saved since its backup";
    Error::corrupt(header.id().key(), why).raise_alarm();
}

/// The bytes of `file`, unless other background fetches keep it waiting for too long.
async fn fetch(shared: &Shared, file: &File) -> Result<Option<bytes::Bytes>> {
    let permit = timeout(DOWNLOAD_ROUND_DURATION, shared.caches.limiter.background_permit(true));
    let Ok(_permit) = permit.await else { return Ok(None) };
    let check = |bytes| file.check(&bytes).map(|()| bytes);
    shared.places.fetch_range(&file.sst(), 0..file.size(), check).await.map(Some)
}

async fn file_sizes(disk: &Bucket) -> Result<BTreeMap<ObjectKey, u64>> {
    let listed = disk.list(Prefix::Snapshots, usize::MAX).await?;
    Ok(listed.iter().map(|file| (file.key, file.size)).collect())
}

async fn delete_all(
    disk: &Bucket,
    folder: Prefix,
    unwanted: impl Fn(&ObjectKey) -> bool,
) -> Result<()> {
    let listed = disk.list(folder, usize::MAX).await?;
    let keys: Vec<_> = listed.iter().map(|object| object.key).filter(unwanted).collect();
    disk.delete(&keys).await
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use tidemark_bucket::Env;

    use super::*;

    #[tokio::test]
    async fn a_local_snapshot_is_not_in_the_history_if_only_its_last_tides_survived_a_rollback() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let manifest = bucket.manifest().await.unwrap().value;
        let header =
            TideHeader { tide: 60, acknowledged: 59, ..TideHeader::clone(&manifest.header) };
        for (tides, is_complete) in [(2..=20, false), (55..=60, false), (21..=54, true)] {
            for tide in tides {
                bucket.put(ObjectKey::Tide(header.term, tide), vec![0; 100].into()).await.unwrap();
            }
            assert_eq!(
                is_in_history(&bucket.clone().into(), &header, &manifest).await,
                is_complete
            );
        }
    }

    #[tokio::test]
    async fn a_local_snapshot_is_not_in_the_history_of_a_backup_that_lacks_an_earlier_tide() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let manifest = bucket.manifest().await.unwrap().value;
        let header = TideHeader { tide: 3, ..TideHeader::clone(&manifest.header) };
        for (tide, is_complete) in [(3, false), (2, true)] {
            bucket.put(ObjectKey::Tide(header.term, tide), vec![0; 100].into()).await.unwrap();
            assert_eq!(
                is_in_history(&bucket.clone().into(), &header, &manifest).await,
                is_complete
            );
        }
    }
}
