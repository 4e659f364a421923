//! The manifest's copies, and noticing that an older manifest was put over the newest (rule X5 in
//! `docs/protocol.md`).
//!
//! A copy is stored only after its manifest was published. So a manifest that is read after a copy
//! was seen is at least as new, unless it has gone back. A process that believed such a manifest
//! would begin a second history, and its sweeper would delete the files of the first.
//!
//! A quorum has no such copies, since its other places serve.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::ready;
use object_store::PutMode;
use tokio::time::{Instant, timeout};

use super::copy_listing::LIST_TIMEOUT;
use crate::format::{Manifest, Signal};
use crate::timing::MIN_TIDE_RETENTION;
use crate::{Bucket, Error, Listed, ObjectKey, Prefix, Result, Versioned, read_confirmed};

/// How long to wait for another task's check of the copies, before making one too.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// The sweeper leaves one or two copies, so a listing of this many is nearly always complete.
const COPIES_PER_LISTING: usize = 100;
const MAX_POINTER_ATTEMPTS: usize = 8;
/// A check serves the swaps that follow within this time, as those of a process that starts do.
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);

/// The generation that [`ObjectKey::NewestCopy`] names, unless that object is damaged.
pub(super) type Pointer = Versioned<Option<u64>>;

/// Until when a process believes the manifest without looking at its copies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trust {
    /// It is a command, which does not open the manifest, and must be able to read an old one.
    #[default]
    Always,
    /// It has read the manifest only once. It reads it again before it takes a free slot for the
    /// end of the tides, or publishes anything.
    Starting,
    /// The last check, or the last read that it believed, began at this time.
    Since(Instant),
}

impl Bucket {
    /// Stores a second copy of `manifest`, which must have been published. If the manifest is ever
    /// lost, `repair` restores the newest copy, so nothing that a copy needs may be swept before a
    /// later copy is stored.
    ///
    /// Fails with [`Error::Diverged`] if another manifest of that generation has a copy.
    pub async fn store_manifest_copy(&self, manifest: &Manifest) -> Result<()> {
        if manifest.places.is_quorum() { Ok(()) } else { self.store_copy_at_home(manifest).await }
    }

    /// The same, also for the manifest with which a home becomes one place of a quorum.
    pub async fn store_copy_at_home(&self, manifest: &Manifest) -> Result<()> {
        let (key, bytes) = (ObjectKey::ManifestCopy(manifest.generation), manifest.encode());
        let store_copy = async {
            if !self.create(key, bytes.clone()).await? && !self.has_intact_copy(manifest).await? {
                self.put(key, bytes).await?;
            }
            Ok(())
        };
        let raise_pointer = Box::pin(self.raise_pointer(manifest));
        futures::try_join!(store_copy, raise_pointer).map(drop)
    }

    /// Makes [`ObjectKey::NewestCopy`] name `manifest` or a later one. Each PUT is conditional,
    /// since one that landed late would otherwise hide the newest copy.
    async fn raise_pointer(&self, manifest: &Manifest) -> Result<()> {
        let key = ObjectKey::NewestCopy;
        let signal = Signal(manifest.generation.try_into().unwrap_or(u32::MAX));
        let generation = u64::from(signal.0);
        for _ in 0..MAX_POINTER_ATTEMPTS {
            let known = self.database.pointer.lock().take();
            let found = if known.is_some() { known } else { self.read_pointer().await? };
            let mode = match found {
                None => PutMode::Create,
                Some(Versioned { value: Some(named), .. })
                    if named == generation
                        || named > generation && self.check_named_copy(manifest, named).await? =>
                {
                    return Ok(());
                }
                Some(found) => PutMode::Update(found.revision.0),
            };
            let stored = self.store(key, signal.encode(key), mode).await?;
            let is_stored = stored.is_some();
            *self.database.pointer.lock() =
                stored.map(|revision| Versioned { value: Some(generation), revision });
            if is_stored {
                return Ok(());
            }
        }
        Err(Error::Unreachable(format!("{key} changes each time that it is read")))
    }

    async fn read_pointer(&self) -> Result<Option<Pointer>> {
        let key = ObjectKey::NewestCopy;
        let decode = |bytes: Bytes| Signal::decode(key, &bytes).map(|it| u64::from(it.0));
        let Some(Versioned { value, revision }) = self.get_versioned(key).await? else {
            return Ok(None);
        };
        let value = match decode(value) {
            Ok(named) => Some(named),
            Err(_) => match read_confirmed(self, key, decode).await {
                Ok(found) => found.map(|(named, _)| named),
                Err(Error::Corrupt { .. }) => None,
                Err(error) => return Err(error),
            },
        };
        let pointer = Some(Versioned { value, revision });
        self.database.pointer.lock().clone_from(&pointer);
        Ok(pointer)
    }

    /// Reads the manifest. A process that has just started, or has not read it for so long that it
    /// may have gone on, had tides swept and come back, looks for a newer copy at the same time.
    pub(super) async fn read_checked_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        let began = Instant::now();
        let read = self.read_manifest().shared();
        let check = self.check_copies_if_due(read.clone().map(drop));
        let (manifest, ()) = futures::try_join!(read, check)?;
        // The process may have been paused during the read.
        self.check_copies_if_due(ready(())).await?;
        if let Trust::Since(at) = &mut *self.database.trust.lock() {
            *at = began.max(*at);
        }
        // The check passes if the newest manifest is right. `repair` may have replaced this one.
        let known = self.database.manifest.lock().as_ref().map(|(known, _)| known.clone());
        Ok(known.filter(|it| it.value.generation > manifest.value.generation).unwrap_or(manifest))
    }

    /// A command may read an old manifest, and a running process may never have seen the newer one.
    /// But nobody may swap an old one. A running process needs no new listing, which could delay a
    /// takeover: nothing that its manifest needs can have been swept yet.
    pub(super) async fn check_copies_before_swap(&self) -> Result<()> {
        if *self.database.trust.lock() == Trust::Always {
            self.request_listing();
            return self.check_copies(ready(())).await;
        }
        let checked_at = *self.database.pointer_checked_at.lock();
        let is_checked = checked_at.is_some_and(|at| at.elapsed() < MAX_CHECK_AGE);
        if is_checked || self.is_check_due() { Ok(()) } else { self.check_copies(ready(())).await }
    }

    /// Makes the check that is due after a start or a pause, and waits for what it has requested.
    pub(super) async fn confirm_before_swap(&self) -> Result<()> {
        self.check_copies_if_due(ready(())).await?;
        self.confirm_manifest().await
    }

    /// Several tasks read the manifest at a start, and one check serves them all.
    async fn check_copies_if_due(&self, read: impl Future<Output = ()>) -> Result<()> {
        if !self.is_check_due() {
            return Ok(());
        }
        // The task that has the turn may have set its future aside, to wait for this one.
        let _turn = timeout(TURN_TIMEOUT, self.database.copies_check.lock()).await;
        if self.is_check_due() {
            let began = Instant::now();
            self.request_listing();
            self.check_copies(read).await?;
            let mut trust = self.database.trust.lock();
            *trust = Trust::Since(began).max(*trust);
        }
        Ok(())
    }

    fn is_check_due(&self) -> bool {
        let keep = self.known_manifest().map(|(known, _)| known.settings.keep);
        match *self.database.trust.lock() {
            Trust::Always => false,
            Trust::Starting => true,
            Trust::Since(at) => at.elapsed() >= keep.unwrap_or_default().max(MIN_TIDE_RETENTION),
        }
    }

    /// Halts the process if a copy shows that the manifest has gone back.
    /// It waits for a `read` of the manifest that is under way, which usually saves another.
    async fn check_copies(&self, read: impl Future<Output = ()>) -> Result<()> {
        let began = Instant::now();
        let (pointer, ()) = futures::join!(self.read_pointer(), read);
        let (known, _) = self.known_manifest().expect("the manifest has been read");
        let is_checked = match pointer?.and_then(|pointer| pointer.value) {
            Some(named) => self.check_named_copy(&known, named).await?,
            None => false,
        };
        if !is_checked {
            self.request_listing();
            // If this fails, the process goes on, and the listing is repeated in the background.
            timeout(LIST_TIMEOUT, self.list_if_pending()).await.ok();
        }
        self.check_not_halted()?;
        *self.database.pointer_checked_at.lock() = Some(began);
        Ok(())
    }

    /// Returns `Ok` once a listing has shown this process that no copy is newer than the manifest,
    /// and the manifest's own copy is not of another. Nothing may be swept before that.
    pub async fn require_listed_copies(&self) -> Result<()> {
        if self.register().is_none() && !self.database.has_listed_copies.load(Ordering::Relaxed) {
            let (known, _) = self.known_manifest().expect("the manifest has been opened");
            futures::try_join!(self.list_manifest_copies(), self.has_intact_copy(&known))?;
            self.database.has_listed_copies.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(super) async fn list_manifest_copies(&self) -> Result<()> {
        let (mut after, began) = (ObjectKey::ManifestCopy(0), Instant::now());
        loop {
            let listed = self.list_after(Prefix::Copies, after, COPIES_PER_LISTING).await?;
            self.check_listed_copies(&listed).await?;
            match listed.get(COPIES_PER_LISTING - 1).map(|last| last.key) {
                Some(last @ ObjectKey::ManifestCopy(_)) => after = last,
                _ => break,
            }
        }
        self.note_listed(began);
        Ok(())
    }

    /// Halts the process if a copy among `listed` is newer than the manifest. Sends no request
    /// unless one is newer than every manifest that this process has seen.
    pub async fn check_listed_copies(&self, listed: &[Listed]) -> Result<()> {
        let generation = |object: &Listed| match object.key {
            ObjectKey::ManifestCopy(generation) => Some(generation),
            _ => None,
        };
        self.check_has_reached(listed.iter().filter_map(generation).max().unwrap_or(0)).await
    }

    /// Checks the manifest against the copy that [`ObjectKey::NewestCopy`] has `named`, if that is
    /// newer than `known`. Returns `false` if the pointer is of no use. Only a copy is evidence.
    async fn check_named_copy(&self, known: &Manifest, named: u64) -> Result<bool> {
        if named <= known.generation || self.has_reached(named).await? {
            return Ok(true);
        }
        // The pointer and the copy are sent together, and their sender may have died in between.
        for generation in (known.generation + 1..=named).rev().take(2) {
            if self.head(ObjectKey::ManifestCopy(generation)).await?.is_some() {
                return self.check_has_reached(generation).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Whether the manifest has reached `generation`. Reads it unless that is already known.
    async fn has_reached(&self, generation: u64) -> Result<bool> {
        let known = self.known_manifest().map_or(0, |(known, _)| known.generation);
        Ok(known >= generation || self.read_manifest().await?.value.generation >= generation)
    }

    /// Halts the process if the manifest is older than `generation`, whose copy has been seen.
    async fn check_has_reached(&self, generation: u64) -> Result<()> {
        match self.has_reached(generation).await? {
            true => Ok(()),
            false => Err(self.halt_at_copy(generation, "is newer than the manifest")),
        }
    }

    /// Whether `manifest` has an intact copy. Halts the process if that is of another manifest.
    async fn has_intact_copy(&self, manifest: &Manifest) -> Result<bool> {
        let key = ObjectKey::ManifestCopy(manifest.generation);
        match read_confirmed(self, key, |bytes| Manifest::decode(&bytes)).await {
            Ok(Some((copy, _))) if copy.is_same_snapshot(manifest) => Ok(true),
            Ok(Some(_)) => Err(self.halt_at_copy(manifest.generation, "is of another manifest")),
            Ok(None) | Err(Error::Corrupt { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn halt_at_copy(&self, generation: u64, why: &str) -> Error {
        let why = format!("{} {why}", ObjectKey::ManifestCopy(generation));
        Error::corrupt(ObjectKey::Manifest, &why).raise_alarm();
        let error = Error::Diverged(why);
        self.halt_if_fatal(&error);
        error
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::Env;

    /// A database at its third generation, with the first two manifests, and a way to connect.
    async fn database() -> ([Manifest; 2], impl Fn() -> Bucket) {
        let store = Arc::new(InMemory::new());
        let connect = move || Bucket::new(store.clone(), Env::system(0));
        let bucket = connect();
        crate::init(&bucket, Default::default()).await.unwrap();
        let first = Manifest::clone(&bucket.manifest().await.unwrap().value);
        let second = Manifest::clone(&bucket.open_manifest().await.unwrap());
        let old = bucket.manifest().await.unwrap();
        let third = bucket.swap_manifest(&old, second.clone()).await.unwrap().unwrap();
        bucket.store_manifest_copy(&third.value).await.unwrap();
        ([first, second], connect)
    }

    async fn start(bucket: Bucket) -> Result<()> {
        bucket.open_manifest().await?;
        bucket.manifest().await.map(drop)
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_command_nor_a_start_swaps_an_old_manifest() {
        let ([first, _], connect) = database().await;
        connect().put(ObjectKey::Manifest, first.encode()).await.unwrap();
        let command = connect();
        let old = command.manifest().await.unwrap();
        let swapped = command.swap_manifest(&old, first.clone()).await;
        assert!(matches!(swapped, Err(Error::Diverged(_))));
        assert!(matches!(start(connect()).await, Err(Error::Diverged(_))));
        assert_eq!(connect().get(ObjectKey::Manifest).await.unwrap(), Some(first.encode()));
    }

    #[tokio::test(start_paused = true)]
    async fn many_generations_without_a_copy_block_neither_a_command_nor_the_first_start() {
        let store = Arc::new(InMemory::new());
        let connect = || Bucket::new(store.clone(), Env::system(0));
        crate::init(&connect(), Default::default()).await.unwrap();
        // Each import that fails has claimed the manifest, and stored no copy.
        for _ in 0..12 {
            let import = connect();
            let old = import.manifest().await.unwrap();
            import.swap_manifest(&old, Manifest::clone(&old.value)).await.unwrap().unwrap();
        }
        timeout(Duration::from_secs(10), start(connect())).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_is_stored_late_stops_nobody_and_hides_no_newer_one() {
        let ([_, second], connect) = database().await;
        connect().store_manifest_copy(&second).await.unwrap();
        start(connect()).await.unwrap();
        connect().put(ObjectKey::Manifest, second.encode()).await.unwrap();
        assert!(matches!(start(connect()).await, Err(Error::Diverged(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pointer_that_is_damaged_or_names_no_copy_stops_nobody_and_is_replaced() {
        let key = ObjectKey::NewestCopy;
        for bad in [Signal(99).encode(key), "damaged".into()] {
            let (_, connect) = database().await;
            let bucket = connect();
            bucket.put(key, bad).await.unwrap();
            start(bucket.clone()).await.unwrap();
            let manifest = bucket.manifest().await.unwrap().value;
            bucket.store_manifest_copy(&manifest).await.unwrap();
            let pointer = bucket.read_pointer().await.unwrap().unwrap();
            assert_eq!(pointer.value, Some(manifest.generation));
        }
    }
}
