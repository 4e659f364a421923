//! Upkeep of the snapshot that reads go to.
//!
//! A replica that holds only hot rows follows the manifest: it loads the indexes of new files, moves
//! to the new snapshot, and lets go of the tides that this covers. One that holds everything
//! downloads the snapshot once and then folds the tides into its own `copy`, so that it never pays
//! to download the compactor's rewrites. If that copy fails in any way, it goes back to the bucket
//! and starts another.
//!
//! None of this changes what a read returns, and reads never wait for it unless a file is gone.

mod aids;
mod copy;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use tidemark_bucket::format::{Manifest, Slot, TideId};
use tidemark_bucket::log::{restore_slot, slots_from};
use tidemark_bucket::{Error, Result};
use tidemark_compactor::tree::FOLD_SIZE;
use tokio::time::{Instant, sleep, timeout};

use self::aids::Warming;
use self::copy::LocalCopy;
use crate::Hold;
use crate::layers::{Handle, Snapshot};
use crate::state::{Shared, State};

/// A new snapshot is put to use after this long even if its indexes are not all loaded.
const WARM_UP_FOR: Duration = Duration::from_secs(2);
const SHORTEST_POLL: Duration = Duration::from_millis(200);
/// The compactor publishes by the size of the tides as well as by the clock. So a replica also
/// reads the manifest whenever it has received this many bytes of tides.
const TIDE_BYTES_PER_POLL: u64 = FOLD_SIZE / 2;
/// After the disk has failed, it is left alone for twice as long each time, between these two.
const DISK_REST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));

pub(crate) struct Keeper {
    shared: Arc<Shared>,
    copy: LocalCopy,
    /// The manifest of the copy on disk, while reads go to that.
    held: Option<Arc<Manifest>>,
    /// The generation of the manifest that reads go to, if it is known.
    generation: Option<u64>,
    warming: Option<Warming>,
    disk_rest: Duration,
    disk_rests_until: Instant,
}

impl Keeper {
    /// Looks at what an earlier life left on the disk, and starts from it if that is worthwhile.
    pub async fn recover(shared: Arc<Shared>) -> Self {
        let (copy, held) = LocalCopy::recover(shared.clone()).await;
        if let Some(held) = &held {
            let snapshot = Snapshot::new(held.header.tide, &held.runs, true, &shared.caches, None);
            shared.lock().start_over(held.header.clone(), snapshot);
        }
        let (disk_rest, disk_rests_until) = (DISK_REST.0, Instant::now());
        Self { shared, copy, held, generation: None, warming: None, disk_rest, disk_rests_until }
    }

    pub async fn run(mut self) {
        let settings = self.shared.settings;
        let poll = (settings.snapshot_every / 2).min(settings.keep / 3).max(SHORTEST_POLL);
        loop {
            if let Some(held) = self.held.take() {
                (self.generation, self.warming) = (None, None);
                if let Err(error) = self.copy.maintain(held).await {
                    self.rest_disk(&error);
                }
            }
            let pause = match self.follow_manifest().await {
                Ok(true) => continue,
                Ok(false) => poll,
                Err(error) => {
                    tracing::debug!(%error, "cannot move to the newest snapshot yet");
                    SHORTEST_POLL
                }
            };
            self.shed();
            sleep(SHORTEST_POLL / 4).await;
            self.wait_for_manifest(pause).await;
        }
    }

    /// Waits for at most `pause`, until a newer manifest is needed or likely.
    async fn wait_for_manifest(&self, pause: Duration) {
        let enough = self.shared.lock().layers.bytes_received() + TIDE_BYTES_PER_POLL;
        let has_enough =
            |state: &mut State| (state.layers.bytes_received() >= enough).then_some(());
        tokio::select! {
            biased;
            () = self.shared.upkeep_wanted.notified() => {}
            _ = self.shared.wait_until(Instant::now() + pause, has_enough) => {}
        }
    }

    /// With no compactor, tides pile up under one snapshot, and their aids must be rationed too.
    fn shed(&mut self) {
        let (snapshot, piling_up) = {
            let layers = &mut self.shared.lock().layers;
            layers.shed(self.shared.budget.tides);
            self.shared.caches.keep_blocks_of(&layers.objects());
            (layers.snapshot().clone(), layers.has_released_tides())
        };
        if piling_up {
            self.warming = Some(Warming::start(&self.shared, &snapshot));
        }
    }

    fn rest_disk(&mut self, error: &Error) {
        tracing::warn!(%error, "giving up the copy on disk; reading from the bucket for now");
        metrics::counter!("tidemark_local_copy_failures_total").increment(1);
        self.shared.caches.copy_is_damaged.store(true, Ordering::Relaxed);
        self.disk_rests_until = Instant::now() + self.disk_rest;
        self.disk_rest = DISK_REST.1.min(2 * self.disk_rest);
    }

    /// Moves to the bucket's newest snapshot, and goes on copying it if it is to be held. Says
    /// whether there is more to do straight away.
    async fn follow_manifest(&mut self) -> Result<bool> {
        let manifest = self.shared.refresh_manifest().await?;
        if self.generation != Some(manifest.generation) {
            if !self.adopt(&manifest).await? {
                return Ok(false);
            }
            self.generation = Some(manifest.generation);
        }
        if self.shared.lock().closing {
            return Ok(false);
        }
        let size = manifest.files().map(|file| file.size()).sum();
        let wanted = self.shared.wants_copy(size) && Instant::now() >= self.disk_rests_until;
        // The disk holds either a copy or a cache, and one is deleted before the other grows.
        if !wanted || self.shared.caches.copy_is_damaged.load(Ordering::Relaxed) {
            self.copy.wipe().await;
        }
        if !wanted {
            self.shared.caches.disk_cache.enable();
            return Ok(false);
        }
        self.shared.caches.disk_cache.disable().await;
        match self.copy.download(&manifest).await? {
            Ok(complete) => self.held = complete.then_some(manifest),
            Err(error) => self.rest_disk(&error),
        }
        Ok(true)
    }

    /// Sends reads to the snapshot of `manifest`, unless the tides pulled have yet to reach it.
    async fn adopt(&mut self, manifest: &Manifest) -> Result<bool> {
        let shared = &self.shared;
        let previous = shared.lock().layers.snapshot().clone();
        let snapshot = Arc::new(Snapshot::in_bucket(manifest, &shared.caches, Some(&previous)));
        let warming = self.warming.insert(Warming::start(shared, &snapshot));
        // The first snapshot is in use already, and one that replaces a failed copy is urgent.
        if self.generation.is_some() {
            timeout(WARM_UP_FOR.min(shared.settings.keep / 4), warming.indexed()).await.ok();
        }
        let reached = |state: &mut State| (state.header.tide >= snapshot.tide).then_some(());
        shared.wait_until(Instant::now() + WARM_UP_FOR, reached).await;

        // A copy on disk can be ahead of the bucket's snapshot, and have absorbed the tides between.
        let known_after = shared.lock().layers.known_after();
        let older = if previous.on_disk && snapshot.tide < known_after {
            Some(self.tides_between(manifest, known_after).await?)
        } else {
            None
        };
        let state = &mut *shared.lock();
        if let Some(older) = older.filter(|_| state.layers.known_after() == known_after) {
            state.layers.extend_back(snapshot.tide, older);
        }
        let installed = state.layers.install(snapshot, state.header.tide);
        shared.announce();
        Ok(installed)
    }

    /// The tides with rows after the snapshot of `manifest`, up to `upto`, left in the bucket.
    async fn tides_between(
        &self,
        manifest: &Manifest,
        upto: u64,
    ) -> Result<Vec<(u64, Arc<Handle>)>> {
        let (bucket, header) = (&self.shared.bucket, &manifest.header);
        let mut next = TideId { term: header.term, tide: header.tide + 1 };
        let mut slots = std::pin::pin!(slots_from(bucket, next, vec![next.term]));
        let mut handles = Vec::new();
        while next.tide <= upto {
            match slots.try_next().await {
                Ok(Some(Slot::Sealed(seal))) => next.term = seal.successor,
                Ok(Some(Slot::Filled(tide))) => {
                    if let Some(rows) = tide.rows {
                        let handle = Handle::of_tide(rows, &self.shared.caches);
                        handle.release();
                        handles.push((next.tide, handle));
                    }
                    next.tide += 1;
                }
                // Every follower may have passed this slot, so nobody else would put it back.
                Ok(None) | Err(Error::Corrupt { .. }) => {
                    let held_tide = self.shared.lock().header.descends_from(next);
                    restore_slot(bucket, next, held_tide).await?;
                    return Err(Error::Gone(next.key()));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(handles)
    }
}

impl Shared {
    pub(crate) async fn refresh_manifest(&self) -> Result<Arc<Manifest>> {
        let manifest = self.bucket.manifest().await?.value;
        // Upkeep and a status can both be reading it, and the older answer may come last.
        let known = &mut self.lock().manifest;
        if known.0.generation <= manifest.generation {
            *known = (manifest.clone(), Instant::now());
        }
        Ok(manifest)
    }

    /// Whether to start a copy of a snapshot of `size` bytes. A quarter is left for merging.
    fn wants_copy(&self, size: u64) -> bool {
        match self.config.hold {
            Hold::All => true,
            Hold::Auto => size <= self.config.disk / 4 * 3,
            Hold::Hot => false,
        }
    }
}
