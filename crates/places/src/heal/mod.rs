//! Anti-entropy for one mirror: copying the files that it lacks, publishing manifests in it, and
//! sweeping it (rules M2 and M4 in `docs/protocol.md`).
//!
//! Nothing waits for a healer, and its failures end no epoch. It holds no file that is not being
//! sent, so a mirror that hangs costs a bounded amount of memory.
//!
//! `inventory` decides what to copy, and `claim` whether the bucket may be written at all.

mod claim;
mod inventory;
mod tides;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use metrics::{Counter, Gauge};
use parking_lot::Mutex;
use tidemark_bucket::format::{File, Manifest, MirrorManifest};
use tidemark_bucket::{Backoff, Error, FileName, Listed, ObjectKey, Priority, Result, Versioned};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::claim::claim;
use self::inventory::Inventory;
use crate::mirror::Mirror;
use crate::places::Places;

/// The limits on the copies in flight. Six full files fit, and leave room for a new fold's.
const MAX_COPIES: usize = 16;
const MAX_COPY_BYTES: u64 = 208 << 20;
const BACKOFF: Backoff = Backoff::from_millis(1000);
/// The mirror is listed after this many intervals between manifests, within these bounds.
const MANIFESTS_PER_LISTING: u32 = 6;
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(60);
/// Files are read back at this rate, which is 5 GB a day between regions. The replicas find and
/// restore the damage that matters to them.
const SCRUB_BYTES_PER_SECOND: f64 = (64 << 10) as f64;
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// What a healer needs from the compactor's epoch. `()` is for a process that sweeps nothing.
pub trait Epoch: Send + Sync {
    /// The files that a manifest names, or may yet name.
    fn live_files(&self) -> BTreeSet<FileName>;
    /// Those of a mirror's `files` or tides that may be deleted now.
    fn garbage_among(
        &self,
        files: Vec<Listed>,
    ) -> impl Future<Output = Result<Vec<ObjectKey>>> + Send;
}

impl Epoch for () {
    fn live_files(&self) -> BTreeSet<FileName> {
        BTreeSet::new()
    }

    async fn garbage_among(&self, _: Vec<Listed>) -> Result<Vec<ObjectKey>> {
        Ok(Vec::new())
    }
}

/// Keeps one mirror filled and swept. Several healers of one mirror only waste work.
pub struct Healer {
    places: Places,
    mirror: Arc<Mirror>,
    state: Mutex<State>,
    copy_wanted: Notify,
    upkeep_wanted: Notify,
    missing_files: Gauge,
    failures: Counter,
}

struct State {
    inventory: Inventory,
    /// The mirror's manifest. Nothing is written while it is not known.
    root: Option<Arc<Versioned<MirrorManifest>>>,
    /// The generations that the mirror's manifest can have, unless someone else has changed it.
    expected: [Option<u64>; 2],
    has_copy_failed: bool,
    last_error: Option<(Instant, Error)>,
}

impl Healer {
    /// A healer of `mirror`, which begins with the published `manifest`.
    pub fn new(places: Places, mirror: Arc<Mirror>, manifest: Arc<Manifest>) -> Self {
        let state = State {
            inventory: Inventory::new(manifest),
            root: None,
            expected: [None; 2],
            has_copy_failed: false,
            last_error: None,
        };
        let place = mirror.name().to_owned();
        Self {
            missing_files: mirror.gauge("tidemark_place_missing_files"),
            failures: metrics::counter!("tidemark_place_heal_failures_total", "place" => place),
            places,
            mirror,
            state: Mutex::new(state),
            copy_wanted: Notify::new(),
            upkeep_wanted: Notify::new(),
        }
    }

    /// Tells the healer of a manifest that the home has published.
    pub fn published(&self, manifest: Arc<Manifest>) {
        self.state.lock().inventory.add_manifest(manifest);
        self.copy_wanted.notify_one();
        self.upkeep_wanted.notify_one();
    }

    /// The latest failure, if that came after `since`.
    pub fn failure_since(&self, since: Instant) -> Option<Error> {
        self.state.lock().last_error.clone().filter(|(at, _)| *at > since).map(|(_, error)| error)
    }

    /// Works for ever.
    pub async fn run(&self, epoch: impl Epoch) {
        futures::join!(
            self.run_copies(&epoch),
            self.run_upkeep(&epoch),
            self.run_tide_sweeps(&epoch),
            self.run_scrub()
        );
    }

    async fn run_copies(&self, epoch: &impl Epoch) {
        let mut fresh = self.places.subscribe_to_files();
        let (mut copies, mut bytes) = (FuturesUnordered::new(), 0);
        loop {
            while let Some(file) = self.begin_copy(copies.len(), bytes) {
                bytes += file.size();
                copies.push(self.copy(file));
            }
            tokio::select! {
                biased;
                Some(file) = fresh.recv() => {
                    let live = epoch.live_files();
                    self.state.lock().inventory.add_fresh(file, &live);
                }
                Some(size) = copies.next() => bytes -= size,
                () = self.copy_wanted.notified() => {}
                () = BACKOFF.wait(self.places.env()) => {}
            }
        }
    }

    /// The next file to copy, while so many `copies` of so many `bytes` are in flight.
    fn begin_copy(&self, copies: usize, bytes: u64) -> Option<File> {
        // The copies share the home's capacity, and this machine's link, with more urgent work.
        let is_home_short =
            self.places.home().is_throttled() || self.places.home().are_file_puts_slow();
        let mut state = self.state.lock();
        let max_copies = if state.has_copy_failed || is_home_short { 1 } else { MAX_COPIES };
        if state.root.is_none() || copies >= max_copies {
            return None;
        }
        let max_size = if copies == 0 { u64::MAX } else { MAX_COPY_BYTES.saturating_sub(bytes) };
        state.inventory.begin_copy(max_size, Instant::now())
    }

    /// Returns the size of `file`, whether or not it could be copied.
    async fn copy(&self, file: File) -> u64 {
        let copied = self.report("copy a file to", self.places.copy_to(&self.mirror, &file).await);
        self.state.lock().has_copy_failed = copied.is_none();
        if copied.is_none() {
            // A read of the mirror's manifest is a cheaper way to find out when it is back.
            self.state.lock().root = None;
            BACKOFF.wait(self.places.env()).await;
        }
        self.state.lock().inventory.end_copy(&file, copied == Some(true), Instant::now());
        self.upkeep_wanted.notify_one();
        file.size()
    }

    /// Each step is tried even if the one before it has failed, since a store may fail only one kind
    /// of request.
    async fn run_upkeep(&self, epoch: &impl Epoch) {
        loop {
            let interval = self.listing_interval();
            let steps = [
                self.report("open", self.open(interval).await),
                self.report("list", self.list(interval).await),
                self.report("publish a manifest in", self.publish().await),
                self.report("sweep", self.sweep(epoch).await),
            ];
            self.missing_files.set(self.state.lock().inventory.missing_files() as f64);
            if steps.contains(&None) {
                BACKOFF.wait(self.places.env()).await;
            } else {
                timeout(interval, self.upkeep_wanted.notified()).await.ok();
            }
        }
    }

    fn root(&self) -> Option<Arc<Versioned<MirrorManifest>>> {
        self.state.lock().root.clone()
    }

    fn listing_interval(&self) -> Duration {
        let settings = self.state.lock().inventory.newest().settings;
        (settings.snapshot_every * MANIFESTS_PER_LISTING)
            .clamp(MIN_LISTING_INTERVAL, MAX_LISTING_INTERVAL)
    }

    fn is_listing_due(&self, interval: Duration) -> bool {
        self.state.lock().inventory.listed_at.is_none_or(|at| at.elapsed() >= interval)
    }

    /// Reads the mirror's manifest after any failure, and before each listing.
    async fn open(&self, interval: Duration) -> Result<()> {
        if self.root().is_some() && !self.is_listing_due(interval) {
            return Ok(());
        }
        let newest = self.state.lock().inventory.newest().clone();
        let claimed = claim(self.places.home(), &newest, &self.mirror).await.map(Arc::new);
        let mut state = self.state.lock();
        state.root = claimed.clone().ok();
        let generation = generation_of(&claimed?.value);
        if generation.is_none() || !state.expected.contains(&generation) {
            // The mirror may have been emptied or rolled back.
            state.inventory.listed_at = None;
        }
        state.expected = [generation; 2];
        self.copy_wanted.notify_one();
        Ok(())
    }

    async fn list(&self, interval: Duration) -> Result<()> {
        if self.root().is_some() && self.is_listing_due(interval) {
            let began = Instant::now();
            let (listed, twins) = self.mirror.list_files_and_twins().await?;
            let inventory = &mut self.state.lock().inventory;
            inventory.set_listing(listed, began);
            inventory.twins = twins;
            inventory.set_history(self.places.home().named_files(inventory.newest()));
            self.copy_wanted.notify_one();
        }
        Ok(())
    }

    /// Moves the mirror's manifest forward. Its condition also shows at once if the mirror has been
    /// emptied or rolled back.
    async fn publish(&self) -> Result<()> {
        let complete = self.state.lock().inventory.newest_complete();
        let (Some(old), Some(manifest)) = (self.root(), complete) else { return Ok(()) };
        if generation_of(&old.value) >= Some(manifest.generation) {
            return Ok(());
        }
        self.places.home().check_not_halted()?;
        self.state.lock().expected[1] = Some(manifest.generation);
        let value = MirrorManifest {
            database: manifest.database,
            name: self.mirror.name().to_owned(),
            places: manifest.places.clone(),
            snapshot: Some(Manifest::clone(&manifest)),
        };
        let swapped =
            self.mirror.bucket()?.swap(ObjectKey::Manifest, value.encode(), &old.revision).await;
        let mut state = self.state.lock();
        if let Ok(Some(revision)) = swapped {
            state.root = Some(Arc::new(Versioned { value, revision }));
            state.expected = [Some(manifest.generation); 2];
            return Ok(());
        }
        state.root = None;
        self.upkeep_wanted.notify_one();
        swapped.map(drop)
    }

    async fn sweep(&self, epoch: &impl Epoch) -> Result<()> {
        let Some(root) = self.root() else { return Ok(()) };
        let unnamed = self.state.lock().inventory.unnamed_by(root.value.snapshot.as_ref());
        let garbage = epoch.garbage_among(unnamed).await?;
        self.mirror.bucket()?.delete(&garbage).await?;
        self.state.lock().inventory.remove(&garbage);
        Ok(())
    }

    /// Slowly checks the checksums of files that no replica reads.
    async fn run_scrub(&self) {
        // A round takes days. Compactors that live for less must not all check the same files.
        let (mut turn, mut pause) = (self.places.env().random() as u32 as usize, Duration::ZERO);
        loop {
            sleep(pause.max(MIN_SCRUB_INTERVAL)).await;
            let manifest = self.state.lock().inventory.newest().clone();
            turn += 1;
            let file = manifest.files().nth(turn % manifest.files().count().max(1));
            let is_calm =
                self.mirror.bucket().is_ok_and(|bucket| !bucket.limits(Priority::ColdRead));
            if let Some(file) = file.filter(|_| is_calm && self.root().is_some()) {
                let checked = self.places.restore_if_damaged(&self.mirror, file).await;
                self.report("check a file of", checked);
                pause = Duration::from_secs_f64(file.size() as f64 / SCRUB_BYTES_PER_SECOND);
            }
        }
    }

    fn report<T>(&self, action: &str, result: Result<T>) -> Option<T> {
        let note = |error| {
            self.failures.increment(1);
            tracing::warn!(place = self.mirror.name(), %error, "cannot {action} a mirror");
            self.state.lock().last_error = Some((Instant::now(), error));
        };
        result.map_err(note).ok()
    }
}

impl Drop for Healer {
    /// Another process reports on the mirror from now on.
    fn drop(&mut self) {
        self.missing_files.set(0);
        self.mirror.forget_silence();
    }
}

fn generation_of(root: &MirrorManifest) -> Option<u64> {
    root.snapshot.as_ref().map(|manifest| manifest.generation)
}
