//! The manifest's copies, and noticing that an older manifest was put over the newest (rule X5 in
//! `docs/protocol.md`).
//!
//! A copy is stored only after its manifest was published. So a manifest that is read after a copy
//! was seen is at least as new, unless it has gone back. A process that believed such a manifest
//! would begin a second history, and its sweeper would delete the files of the first.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::format::{Manifest, Signal};
use crate::log::read_confirmed;
use crate::timing::MIN_TIDE_RETENTION;
use crate::{Bucket, Error, Listed, ObjectKey, Prefix, Result, Versioned};

/// How long to wait for a listing of the copies, if the pointer to the newest is of no use.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);
/// The sweeper leaves one or two copies, so a listing of this many is nearly always complete.
const COPIES_PER_LISTING: usize = 100;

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
        let (key, bytes) = (ObjectKey::ManifestCopy(manifest.generation), manifest.encode());
        let store_copy = async {
            if !self.create(key, bytes.clone()).await? && !self.has_intact_copy(manifest).await? {
                self.put(key, bytes).await?;
            }
            Ok(())
        };
        let pointer = Signal(manifest.generation.try_into().unwrap_or(u32::MAX));
        let pointer = self.put(ObjectKey::NewestCopy, pointer.encode(ObjectKey::NewestCopy));
        futures::try_join!(store_copy, pointer).map(drop)
    }

    /// Reads the manifest. A process that has just started, or has not read it for so long that it
    /// may have gone on, had tides swept and come back, looks for a newer copy at the same time.
    pub(super) async fn read_checked_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        let began = Instant::now();
        let (manifest, ()) = futures::try_join!(self.read_manifest(), self.check_copies_if_due())?;
        // The process may have been paused during the read.
        self.check_copies_if_due().await?;
        if let Trust::Since(at) = &mut *self.database.trust.lock() {
            *at = began.max(*at);
        }
        Ok(manifest)
    }

    /// A command may read an old manifest, but nobody may swap one.
    pub(super) async fn check_copies_before_swap(&self) -> Result<()> {
        let is_command = *self.database.trust.lock() == Trust::Always;
        if is_command { self.check_copies().await } else { self.check_copies_if_due().await }
    }

    /// Several tasks read the manifest at a start, and one check serves them all.
    async fn check_copies_if_due(&self) -> Result<()> {
        if !self.is_check_due() {
            return Ok(());
        }
        let _turn = self.database.copies_check.lock().await;
        if self.is_check_due() {
            let began = Instant::now();
            self.check_copies().await?;
            *self.database.trust.lock() = Trust::Since(began);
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
    async fn check_copies(&self) -> Result<()> {
        let (known, _) = self.known_manifest().expect("the manifest has been opened");
        if !self.check_newest_copy(&known).await? {
            // If this fails, the process goes on. Its sweeper waits for a listing.
            timeout(LIST_TIMEOUT, self.list_manifest_copies()).await.ok();
        }
        self.check_not_halted()
    }

    /// Returns `Ok` once a listing has shown this process that no copy is newer than the manifest,
    /// and the manifest's own copy is not of another. Nothing may be swept before that.
    pub async fn require_listed_copies(&self) -> Result<()> {
        if !self.database.has_listed_copies.load(Ordering::Relaxed) {
            let (known, _) = self.known_manifest().expect("the manifest has been opened");
            futures::try_join!(self.list_manifest_copies(), self.has_intact_copy(&known))?;
            self.database.has_listed_copies.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn list_manifest_copies(&self) -> Result<()> {
        let mut after = ObjectKey::ManifestCopy(0);
        loop {
            let listed = self.list_after(Prefix::Copies, after, COPIES_PER_LISTING).await?;
            self.check_listed_copies(&listed).await?;
            match listed.get(COPIES_PER_LISTING - 1).map(|last| last.key) {
                Some(last @ ObjectKey::ManifestCopy(_)) => after = last,
                _ => return Ok(()),
            }
        }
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

    /// Checks the manifest against the copy that [`ObjectKey::NewestCopy`] points to, if that is
    /// newer than `known`. Returns `false` if the pointer is of no use. Only a copy is evidence.
    async fn check_newest_copy(&self, known: &Manifest) -> Result<bool> {
        let key = ObjectKey::NewestCopy;
        let named = match read_confirmed(self, key, |bytes| Signal::decode(key, &bytes)).await {
            Ok(Some((Signal(generation), _))) => u64::from(generation),
            Ok(None) | Err(Error::Corrupt { .. }) => return Ok(false),
            Err(error) => return Err(error),
        };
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
