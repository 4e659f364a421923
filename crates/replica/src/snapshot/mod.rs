//! Keeps the snapshot that reads use up to date.
//!
//! A replica that holds only hot rows polls the manifest. It loads the indexes of new files,
//! switches to the new snapshot, and evicts the tides that the snapshot includes.
//!
//! A replica that holds everything downloads the snapshot once, and then folds the tides into that
//! local snapshot (see `local`). So it never downloads the output of the compactor's merges. If the
//! local snapshot fails, the replica reads from the bucket while it downloads a new one.
//!
//! With [`Hold::Auto`] it also does so for as long as tides come faster than its one thread folds them.
//!
//! None of this changes what a read returns, and reads never wait for it unless a file is gone.

mod index_loader;
mod local;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{File, Manifest, Slot, Tide, TideId};
use tidemark_bucket::sst::Source;
use tidemark_bucket::{Error, Result};
use tidemark_log::{passed_tides, restore_slot, slots_from};
use tidemark_lsm::FOLD_SIZE;
use tokio::time::{Instant, sleep, timeout};

use self::index_loader::IndexLoader;
use self::local::{Download, FOLD_INTERVAL, LocalSnapshot};
use crate::Hold;
use crate::cache::{CachedSst, Snapshot};
use crate::shared::Shared;
use crate::state::State;

/// A new snapshot is used after this long even if its indexes are not all loaded.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// The bounds on the wait for a new snapshot's files to reach this region's mirror.
const MIN_MIRROR_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MIRROR_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The compactor publishes by the size of the tides as well as by the clock. So a replica also
/// reads the manifest whenever it has received this many bytes of tides.
const TIDE_BYTES_PER_POLL: u64 = FOLD_SIZE / 2;
/// One thread folds this many bytes of tides in well under a [`FOLD_INTERVAL`].
const MAX_CALM_TIDE_BYTES: u64 = 24 << 20;
/// The first pause after a failure of the disk. See also [`max_disk_backoff`].
const MIN_DISK_BACKOFF: Duration = Duration::from_secs(1);
/// The least readahead for the tides that a failed local snapshot had absorbed. Reads fail until
/// all of them have been read, so even a small replica must read many at once. None stays in memory.
const MIN_RECOVERY_READAHEAD: usize = 64 << 20;

pub(crate) struct SnapshotManager {
    shared: Arc<Shared>,
    local: LocalSnapshot,
    /// The manifest of the local snapshot, while reads use it.
    held: Option<Arc<Manifest>>,
    /// The generation of the manifest that reads go to, if it is known.
    generation: Option<u64>,
    index_loader: Option<IndexLoader>,
    disk_backoff: Duration,
    disk_backoff_until: Instant,
    /// While the tides come too fast for a local snapshot: a time, and the bytes received by then.
    outrun: Option<(Instant, u64)>,
}

impl SnapshotManager {
    /// Starts from the local snapshot that an earlier process left on the disk, if that is usable.
    pub async fn recover(shared: Arc<Shared>) -> Self {
        let (local, held) = LocalSnapshot::recover(shared.clone()).await;
        if let Some(held) = &held {
            let snapshot = Snapshot::new(held.header.tide, &held.runs, true, &shared.caches, None);
            shared.lock().start_from(held, snapshot, Instant::now());
        }
        let (disk_backoff, disk_backoff_until) = (MIN_DISK_BACKOFF, Instant::now());
        Self {
            shared,
            local,
            held,
            generation: None,
            index_loader: None,
            disk_backoff,
            disk_backoff_until,
            outrun: None,
        }
    }

    pub async fn run(mut self) {
        let settings = self.shared.settings;
        let poll = (settings.snapshot_every / 2).min(settings.keep / 3).max(MIN_POLL_INTERVAL);
        loop {
            if let Some(held) = self.held.take() {
                (self.generation, self.index_loader) = (None, None);
                let began = Instant::now();
                let outcome = self.local.maintain(held).await;
                if began.elapsed() >= max_disk_backoff(&self.shared) {
                    self.disk_backoff = MIN_DISK_BACKOFF;
                }
                match outcome {
                    Ok(false) => {}
                    Ok(true) => {
                        tracing::warn!(
                            "writes come too fast for the local snapshot; reading from the bucket for now"
                        );
                        self.outrun = Some(self.received_by_now());
                    }
                    Err(error) => self.on_disk_failure(&error),
                }
            }
            let pause = match self.follow_manifest().await {
                Ok(true) => continue,
                Ok(false) => poll,
                Err(error) => {
                    tracing::debug!(%error, "cannot move to the newest snapshot yet");
                    MIN_POLL_INTERVAL
                }
            };
            self.evict();
            sleep(MIN_POLL_INTERVAL / 4).await;
            self.wait_for_manifest(pause).await;
        }
    }

    /// Waits for at most `pause`, until a newer manifest is needed or likely.
    async fn wait_for_manifest(&self, pause: Duration) {
        tokio::select! {
            biased;
            () = self.shared.snapshot_wanted() => {}
            () = wait_for_tides(&self.shared, TIDE_BYTES_PER_POLL, pause) => {}
        }
    }

    /// Evicts the tides that exceed their memory budget. Without a compactor, tides accumulate
    /// above one snapshot, so their indexes and filters must be limited too.
    fn evict(&mut self) {
        let (snapshot, piling_up) = {
            let mut state = self.shared.lock();
            state.evict_tides(Instant::now());
            let layers = state.layers();
            self.shared.caches.keep_blocks_of(&layers.objects());
            (layers.snapshot().clone(), layers.has_released_tides())
        };
        if piling_up {
            self.index_loader = Some(IndexLoader::start(&self.shared, &snapshot));
        }
    }

    fn received_by_now(&self) -> (Instant, u64) {
        (Instant::now(), self.shared.lock().layers().bytes_received())
    }

    /// Whether the tides have outrun the folds, and no [`FOLD_INTERVAL`] since has been calm.
    fn is_outrun(&mut self) -> bool {
        if let Some((_, before)) =
            self.outrun.take_if(|(since, _)| since.elapsed() >= FOLD_INTERVAL)
        {
            self.outrun = Some(self.received_by_now())
                .filter(|it| it.1.abs_diff(before) > MAX_CALM_TIDE_BYTES);
        }
        self.outrun.is_some()
    }

    fn on_disk_failure(&mut self, error: &Error) {
        tracing::warn!(%error, "giving up the local snapshot; reading from the bucket for now");
        metrics::counter!("tidemark_local_copy_failures_total").increment(1);
        self.shared.caches.local_snapshot_is_damaged.store(true, Ordering::Relaxed);
        self.disk_backoff_until = Instant::now() + self.disk_backoff;
        self.disk_backoff = max_disk_backoff(&self.shared).min(2 * self.disk_backoff);
    }

    /// Switches to the bucket's newest snapshot, and continues to download it if a local snapshot
    /// is wanted. Returns whether there is more to do at once.
    async fn follow_manifest(&mut self) -> Result<bool> {
        let manifest = self.shared.refresh_manifest().await?;
        if self.generation != Some(manifest.generation) {
            if !self.adopt(&manifest).await? {
                return Ok(false);
            }
            self.generation = Some(manifest.generation);
        }
        if self.shared.lock().is_closing() {
            return Ok(false);
        }
        let size = manifest.files().map(|file| file.size()).sum();
        let wanted = wants_local_snapshot(&self.shared, size)
            && Instant::now() >= self.disk_backoff_until
            && !self.is_outrun();
        // The disk holds either a local snapshot or a cache, and one is deleted before the other
        // grows.
        if !wanted || self.shared.caches.local_snapshot_is_damaged.load(Ordering::Relaxed) {
            self.local.wipe().await;
        }
        if !wanted {
            self.shared.caches.disk_cache.enable();
            return Ok(false);
        }
        self.shared.caches.disk_cache.disable().await;
        match self.local.download(&manifest).await? {
            Download::Complete => self.held = Some(manifest),
            Download::Incomplete => {}
            Download::DiskFailed(error) => self.on_disk_failure(&error),
        }
        Ok(true)
    }

    /// Switches reads to the snapshot of `manifest`. Returns false if the replica has not pulled
    /// all of that snapshot's tides yet.
    async fn adopt(&mut self, manifest: &Manifest) -> Result<bool> {
        let shared = &self.shared;
        let previous = shared.lock().layers().snapshot().clone();
        let snapshot = Arc::new(Snapshot::in_bucket(manifest, &shared.caches, Some(&previous)));
        // Without a compactor, nobody copies the files.
        if self.generation.is_some() && !manifest.is_vacant() {
            wait_for_mirror(shared, &previous, manifest).await;
        }
        let index_loader = self.index_loader.insert(IndexLoader::start(shared, &snapshot));
        // The first snapshot is in use already, and one that replaces a failed local snapshot is
        // urgent.
        if self.generation.is_some() {
            timeout(WARM_UP_TIMEOUT.min(shared.settings.keep / 4), index_loader.indexed())
                .await
                .ok();
        }
        let reached = |state: &mut State| (state.header().tide >= snapshot.tide).then_some(());
        shared.wait_until(Instant::now() + WARM_UP_TIMEOUT, reached).await;

        // A local snapshot can be ahead of the bucket's snapshot, and have absorbed the tides
        // between.
        let known_after = shared.lock().layers().known_after();
        let older = if previous.on_disk && snapshot.tide < known_after {
            Some(self.tides_between(manifest, known_after).await?)
        } else {
            None
        };
        let state = &mut *shared.lock();
        if let Some(older) = older.filter(|_| state.layers().known_after() == known_after) {
            state.add_older_tides(snapshot.tide, older, Instant::now());
        }
        Ok(state.install_snapshot(snapshot))
    }

    /// The tides with rows after the snapshot of `manifest`, up to `upto`, left in the bucket.
    async fn tides_between(
        &self,
        manifest: &Manifest,
        upto: u64,
    ) -> Result<Vec<(u64, Arc<CachedSst>)>> {
        let (bucket, header) = (&self.shared.bucket, &manifest.header);
        let left_in_bucket = |tide: Tide| {
            let sst = CachedSst::of_tide(tide.rows?, &self.shared.caches);
            sst.release();
            Some((tide.header.tide, sst))
        };
        if self.shared.places.quorum().is_some() {
            let passed = self.shared.lock().header().clone();
            let memory = self.shared.budget.backlog.max(MIN_RECOVERY_READAHEAD);
            let tides = passed_tides(&self.shared.places, header, &passed, memory as u64);
            let tides = tides.take((upto - header.tide) as usize);
            return tides
                .try_filter_map(|tide| ready(Ok(left_in_bucket(tide))))
                .try_collect()
                .await;
        }
        let mut next = TideId { term: header.term, tide: header.tide + 1 };
        let mut slots = std::pin::pin!(slots_from(bucket, next, vec![next.term]));
        let mut ssts = Vec::new();
        while next.tide <= upto {
            match slots.try_next().await {
                Ok(Some(Slot::Sealed(seal))) => next.term = seal.successor,
                Ok(Some(Slot::Filled(tide))) => {
                    ssts.extend(left_in_bucket(tide));
                    next.tide += 1;
                }
                // Every tide reader may have passed this slot, so no other process would restore
                // it.
                Ok(None) | Err(Error::Corrupt { .. }) => {
                    let held_tide = self.shared.lock().header().descends_from(next);
                    restore_slot(bucket, next, held_tide).await?;
                    return Err(Error::Gone(next.key()));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(ssts)
    }
}

/// Waits for at most `limit`, until so many more `bytes` of tides have come.
async fn wait_for_tides(shared: &Shared, bytes: u64, limit: Duration) {
    let enough = shared.lock().layers().bytes_received() + bytes;
    let has_enough = |state: &mut State| (state.layers().bytes_received() >= enough).then_some(());
    shared.wait_until(Instant::now() + limit, has_enough).await;
}

/// Waits for a while until this region's mirror has the files that `manifest` adds to `previous`.
/// The wait ends early if a read finds an old file gone, or if tides are filling the memory.
async fn wait_for_mirror(shared: &Shared, previous: &Snapshot, manifest: &Manifest) {
    if shared.places.local_mirror().is_none() {
        return;
    }
    let known = BTreeSet::from_iter(previous.files().map(|file| file.sst().key));
    let mut new = Vec::from_iter(manifest.files().map(File::key).filter(|it| !known.contains(it)));
    new.reverse();
    let limit = (shared.settings.snapshot_every / 2).clamp(MIN_MIRROR_TIMEOUT, MAX_MIRROR_TIMEOUT);
    tokio::select! {
        biased;
        () = Box::pin(shared.places.wait_for_files(&new)) => {}
        () = wait_for_tides(shared, shared.budget.tides as u64 / 3, limit) => {}
        () = shared.snapshot_wanted() => shared.request_snapshot_check(),
    }
}

/// The longest pause after a failure of the disk. It grows by a second for each megabyte that the
/// next try would download. A local snapshot that lasts this long resets the backoff.
fn max_disk_backoff(shared: &Shared) -> Duration {
    let size = shared.lock().manifest().files().map(|file| file.size()).sum();
    Duration::from_micros(size).clamp(Duration::from_secs(10), Duration::from_secs(600))
}

/// Whether to keep a local snapshot of `size` bytes. A quarter of the disk is left for merging.
fn wants_local_snapshot(shared: &Shared, size: u64) -> bool {
    match shared.config.hold {
        Hold::All => true,
        Hold::Auto => size <= shared.config.disk / 4 * 3,
        Hold::Hot => false,
    }
}
