//! A whole copy of the database on the replica's disk.
//!
//! It has the bucket's own layout, with a manifest of its own, and is compacted by the compactor's
//! own code. Nothing is synced: every part is checksummed, and a copy that fails is thrown away.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::format::{File, Header, Manifest, Seal};
use tidemark_bucket::log::check_reachable;
use tidemark_bucket::table::Source;
use tidemark_bucket::{Bucket, Error, Folder, Key, Result};
use tidemark_compactor::tree::Tree;
use tokio::time::{Instant, sleep_until, timeout};

use super::aids::Warming;
use crate::Hold;
use crate::layers::{Handle, Snapshot};
use crate::state::Shared;

/// A copy further behind the bucket's snapshot than this many tides is not worth catching up.
const FURTHEST_BEHIND: u64 = 1500;
/// Downloading stops this often, so that reads can move on to a newer snapshot.
const DOWNLOAD_FOR: Duration = Duration::from_secs(3);
const BYTES_AT_ONCE: u64 = 32 << 20;
const FILES_AT_ONCE: usize = 12;
const FOLD_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// No compactor has this epoch, so the files written here cannot clash with those downloaded.
const LOCAL_EPOCH: u64 = 0;

pub(super) struct LocalCopy {
    shared: Arc<Shared>,
    disk: Bucket,
    /// The files on disk, each with the handle through which a read may still be using it.
    files: BTreeMap<Key, Weak<Handle>>,
    /// Whether the disk may hold anything of a copy.
    dirty: bool,
}

impl LocalCopy {
    /// Takes stock of the disk. Returns the manifest of the copy there, if it is fit to use.
    pub async fn recover(shared: Arc<Shared>) -> (Self, Option<Arc<Manifest>>) {
        let disk = shared.caches.disk.clone();
        delete_all(&disk, Folder::Scratch, |_| true).await;
        let listed = disk.list(Folder::Snapshots, usize::MAX).await.unwrap_or_default();
        let sizes: BTreeMap<_, _> = listed.iter().map(|file| (file.key, file.size)).collect();
        let whole = |file: &File| sizes.get(&file.key()) == Some(&file.size());

        let newest = shared.lock().manifest.0.clone();
        let saved = disk.get(Key::Manifest).await.ok().flatten();
        let saved = saved.and_then(|bytes| Manifest::decode(&bytes).ok()).filter(|saved| {
            saved.database == shared.database
                && saved.header.tide + FURTHEST_BEHIND >= newest.header.tide
                && saved.files().all(whole)
                && shared.wants_copy(saved.files().map(File::size).sum())
        });
        let saved = match saved {
            Some(saved) if is_in_history(&shared.bucket, &saved.header, &newest).await => {
                Some(saved)
            }
            _ => None,
        };
        // Files never change, so those that the bucket still names need no downloading.
        let known = newest.files().chain(saved.iter().flat_map(Manifest::files));
        let files =
            known.filter(|file| whole(file)).map(|file| (file.key(), Weak::new())).collect();
        let copy = Self { shared, disk, files, dirty: true };
        copy.delete_strays().await;
        (copy, saved.map(Arc::new))
    }

    /// Deletes the copy, if there is one.
    pub async fn wipe(&mut self) {
        if std::mem::take(&mut self.dirty) {
            self.files.clear();
            self.disk.delete(&[Key::Manifest]).await.ok();
            self.delete_strays().await;
        }
        self.shared.caches.copy_is_damaged.store(false, Ordering::Relaxed);
    }

    async fn delete_strays(&self) {
        delete_all(&self.disk, Folder::Snapshots, |key| !self.files.contains_key(key)).await;
    }

    /// Downloads files of `manifest` for a while, and says whether it now has them all. The outer
    /// error is the bucket's, and the inner is the disk's.
    pub async fn download(&mut self, manifest: &Manifest) -> Result<Result<bool>> {
        self.dirty = true;
        self.delete_unused(manifest.files()).await;
        let missing: Vec<_> =
            manifest.files().filter(|file| !self.files.contains_key(&file.key())).collect();
        let (mut missing, began) = (&missing[..], Instant::now());
        while !missing.is_empty() && began.elapsed() < DOWNLOAD_FOR {
            // Rationed fetches are slow, and a whole batch of them would delay the next snapshot.
            let is_rationed = self.shared.caches.limiter.rate_limit().is_some();
            let (mut size, files) = (0, if is_rationed { 1 } else { FILES_AT_ONCE });
            let fits = missing.iter().take(files).take_while(|file| {
                size += file.size();
                size <= BYTES_AT_ONCE
            });
            let batch;
            (batch, missing) = missing.split_at(fits.count().max(1));
            let fetches: Vec<_> = batch.iter().map(|file| fetch(&self.shared, file)).collect();
            let fetched = tokio::select! {
                biased;
                fetched = try_join_all(fetches) => fetched?,
                // A file of this snapshot is gone, and a read is waiting for the next snapshot.
                () = self.shared.upkeep_wanted.notified() => break,
            };
            for (file, bytes) in batch.iter().zip(fetched) {
                let Some(bytes) = bytes else { continue };
                if let Err(error) = self.disk.put(file.key(), bytes).await {
                    return Ok(Err(error));
                }
                self.files.insert(file.key(), Weak::new());
            }
        }
        Ok(Ok(manifest.files().all(|file| self.files.contains_key(&file.key()))))
    }

    /// Serves reads from the copy that `held` describes, and folds new tides into it. Returns when
    /// the replica has leapt past it, or it has outgrown the disk, or it has failed.
    pub async fn maintain(&mut self, held: Arc<Manifest>) -> Result<()> {
        let shared = self.shared.clone();
        let (header, runs) = (held.header.clone(), held.runs.clone());
        let mut tree =
            Tree::new(self.disk.clone(), LOCAL_EPOCH, header, runs, shared.config.effort)
                .dropping_receipts(shared.settings.keys);
        let (mut fits, mut last_fold) = (self.publish(&held, &tree).await?, Instant::now());
        let mut next_look = Instant::now() + LOOK_EVERY;
        while fits {
            tokio::select! {
                biased;
                changed = tree.changed() => match changed {
                    Ok(()) => fits = self.publish(&held, &tree).await?,
                    // The disk may be full of replaced files that reads are still using. The tree
                    // tries again after a pause. That cannot help if a tide has been swept.
                    Err(Error::Unreachable(_)) if self.files.len() > files_of(&tree).count() => {}
                    Err(error) => return Err(error),
                },
                () = sleep_until(next_look) => {
                    next_look = Instant::now() + LOOK_EVERY;
                    self.delete_unused(files_of(&tree)).await;
                }
                // A read may have found the copy damaged.
                () = shared.upkeep_wanted.notified() => {}
            }
            if shared.caches.copy_is_damaged.load(Ordering::Relaxed) {
                return Err(Error::corrupt(
                    Key::Manifest,
                    "a file that it names could not be read",
                ));
            }
            let state = shared.lock();
            let tides = state
                .layers
                .interval_after(tree.header().tide)
                .filter(|_| state.layers.snapshot().on_disk);
            let Some(tides) = tides else { break };
            let due = last_fold.elapsed() >= FOLD_EVERY.min(shared.settings.snapshot_every)
                || tides.size() as usize > shared.budget.tides / 4;
            // While it shuts down, its successor may already be using the disk.
            if due && !state.closing && !tree.is_folding() && state.header.tide > tree.header().tide
            {
                last_fold = Instant::now();
                tree.fold(tides, state.header.clone());
            }
        }
        drop(tree);
        self.delete_strays().await;
        Ok(())
    }

    /// Sends reads to the tree as it now is. Says whether the copy can go on.
    async fn publish(&mut self, held: &Manifest, tree: &Tree) -> Result<bool> {
        let shared = self.shared.clone();
        let manifest =
            Manifest { header: tree.header().clone(), runs: tree.runs().to_vec(), ..held.clone() };
        self.disk.put(Key::Manifest, manifest.encode()).await?;

        let previous = shared.lock().layers.snapshot().clone();
        let snapshot = Snapshot::new(
            manifest.header.tide,
            &manifest.runs,
            true,
            &shared.caches,
            Some(&previous),
        );
        let snapshot = Arc::new(snapshot);
        drop(previous);
        self.files.extend(snapshot.files().map(|file| (file.table().key, Arc::downgrade(file))));
        Warming::start(&shared, &snapshot).indexed().await;
        let installed = {
            let state = &mut *shared.lock();
            let installed = state.layers.install(snapshot, state.header.tide);
            state.layers.shed(shared.budget.tides);
            shared.caches.keep_blocks_of(&state.layers.objects());
            installed
        };
        shared.announce();
        self.delete_unused(manifest.files()).await;
        let size: u64 = manifest.files().map(File::size).sum();
        Ok(installed && (shared.config.hold == Hold::All || size <= shared.config.disk / 8 * 7))
    }

    /// Deletes the files that are not among `wanted` and that no read is using.
    async fn delete_unused(&mut self, wanted: impl Iterator<Item = &File>) {
        let named: std::collections::BTreeSet<_> = wanted.map(File::key).collect();
        let unused = self
            .files
            .extract_if(.., |key, handle| !named.contains(key) && handle.strong_count() == 0);
        let unused: Vec<_> = unused.map(|(key, _)| key).collect();
        self.disk.delete(&unused).await.ok();
    }
}

fn files_of(tree: &Tree) -> impl Iterator<Item = &File> {
    tree.runs().iter().flat_map(|run| &run.files)
}

/// Whether the tide with `header` is in the bucket's chain of tides. It is not, for example, after
/// an older copy of the bucket was put back.
async fn is_in_history(bucket: &Bucket, header: &Header, manifest: &Manifest) -> bool {
    if header.tide <= manifest.header.tide {
        return manifest.header.descends_from(header.id());
    }
    // Tides are stored several at a time, so a backup can have this one and lack an earlier one.
    let first = (header.acknowledged.max(manifest.header.tide) + 1).min(header.tide);
    // Tides that were stored after a rollback have a gap before them, so earlier ones are sampled.
    let powers_of_two = (0..u64::BITS).filter_map(|power| first.checked_sub(1 << power));
    let term_starts = header.lineage.iter().map(|end| end.tide + 1);
    let earlier = powers_of_two.chain(term_starts).filter(|&tide| tide > manifest.header.tide);
    let slots = earlier.chain(first..=header.tide);
    let heads: Vec<_> = slots
        .filter_map(|tide| Some(bucket.head(Key::Tide(header.term_of(tide)?, tide))))
        .collect();
    header.descends_from(manifest.header.id())
        && try_join_all(heads)
            .await
            .is_ok_and(|sizes| sizes.iter().all(|&size| size > Some(Seal::SIZE)))
        // A gatherer that outlived the rollback may have stored those tides since.
        && check_reachable(bucket, &manifest.header, header).await.is_ok()
}

/// The bytes of `file`, unless other background fetches keep it waiting for too long.
async fn fetch(shared: &Shared, file: &File) -> Result<Option<bytes::Bytes>> {
    let permit = timeout(DOWNLOAD_FOR, shared.caches.limiter.background_permit(true));
    let Ok(_permit) = permit.await else { return Ok(None) };
    let check = |bytes| file.check(&bytes).map(|()| bytes);
    file.table().fetch(&shared.bucket, 0..file.size(), check).await.map(Some)
}

async fn delete_all(disk: &Bucket, folder: Folder, unwanted: impl Fn(&Key) -> bool) {
    let listed = disk.list(folder, usize::MAX).await.unwrap_or_default();
    let keys: Vec<_> = listed.iter().map(|object| object.key).filter(unwanted).collect();
    disk.delete(&keys).await.ok();
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use tidemark_bucket::Env;

    use super::*;

    #[tokio::test]
    async fn a_copy_is_not_in_the_history_because_its_last_tides_landed_after_a_rollback() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let manifest = bucket.manifest().await.unwrap().value;
        let header = Header { tide: 60, acknowledged: 59, ..Header::clone(&manifest.header) };
        for (tides, is_complete) in [(2..=20, false), (55..=60, false), (21..=54, true)] {
            for tide in tides {
                bucket.put(Key::Tide(header.term, tide), vec![0; 100].into()).await.unwrap();
            }
            assert_eq!(is_in_history(&bucket, &header, &manifest).await, is_complete);
        }
    }

    #[tokio::test]
    async fn a_copy_is_not_in_the_history_of_a_backup_that_lacks_a_tide_before_its_last() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let manifest = bucket.manifest().await.unwrap().value;
        let header = Header { tide: 3, ..Header::clone(&manifest.header) };
        for (tide, is_complete) in [(3, false), (2, true)] {
            bucket.put(Key::Tide(header.term, tide), vec![0; 100].into()).await.unwrap();
            assert_eq!(is_in_history(&bucket, &header, &manifest).await, is_complete);
        }
    }
}
