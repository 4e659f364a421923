//! The manifest's copies, and noticing that an older manifest was put over the newest (rule X5 in
//! `docs/protocol.md`).
//!
//! A copy is stored only after its manifest was published. So a manifest that is read after a copy
//! was seen is at least as new, unless it has gone back. A process that believed such a manifest
//! would begin a second history, and its sweeper would delete the files of the first.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::format::{Manifest, Signal};
use crate::log::read_confirmed;
use crate::timing::MIN_TIDE_RETENTION;
use crate::{Bucket, Error, Listed, ObjectKey, Prefix, Result};

/// A process that is starting waits this long for the listing of the copies.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);
/// The sweeper leaves one or two copies, so a listing of this many is nearly always complete.
const COPIES_PER_LISTING: usize = 100;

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

    /// Halts the process if a copy is newer than `manifest`, and than a later reading of it. A
    /// listing that fails or is slow is left to [`Self::require_listed_copies`].
    pub(super) async fn check_is_newest(&self, manifest: &Manifest) -> Result<()> {
        let began = Instant::now();
        let listed = async { Ok(timeout(LIST_TIMEOUT, self.require_listed_copies()).await) };
        let bucket = self.persistent();
        let own_copy = bucket.has_intact_copy(manifest);
        let _ = futures::try_join!(listed, own_copy, bucket.check_newest_copy(manifest))?;
        *self.database.manifest_trusted_at.lock() = Some(began);
        self.check_not_halted()
    }

    /// Looks for a newer copy than `manifest`, whose read `began` then, if this process was paused
    /// or cut off for so long that the manifest may have gone on, had tides swept, and come back.
    pub(super) async fn check_after_absence(
        &self,
        manifest: &Manifest,
        began: Instant,
    ) -> Result<()> {
        // A command does not open the manifest, and must be able to read an old one.
        let Some(trusted_at) = *self.database.manifest_trusted_at.lock() else { return Ok(()) };
        if trusted_at.elapsed() >= manifest.settings.keep.max(MIN_TIDE_RETENTION) {
            self.check_newest_copy(manifest).await?;
        }
        let mut trusted_at = self.database.manifest_trusted_at.lock();
        *trusted_at = (*trusted_at).max(Some(began));
        Ok(())
    }

    /// Returns `Ok` once a listing has shown this process that no copy is newer than the manifest.
    /// Nothing may be swept before that.
    pub async fn require_listed_copies(&self) -> Result<()> {
        let mut after = ObjectKey::ManifestCopy(0);
        while !self.database.has_listed_copies.load(Ordering::Relaxed) {
            let listed = self.list_after(Prefix::Copies, after, COPIES_PER_LISTING).await?;
            self.check_listed_copies(&listed).await?;
            match listed.get(COPIES_PER_LISTING - 1).map(|last| last.key) {
                Some(last @ ObjectKey::ManifestCopy(_)) => after = last,
                _ => self.database.has_listed_copies.store(true, Ordering::Relaxed),
            }
        }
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

    /// Finds the newest copy without LIST. The pointer to it can be out of date, so only the
    /// copy itself is evidence.
    async fn check_newest_copy(&self, manifest: &Manifest) -> Result<()> {
        let key = ObjectKey::NewestCopy;
        let named = match read_confirmed(self, key, |bytes| Signal::decode(key, &bytes)).await {
            Ok(Some((Signal(generation), _))) => u64::from(generation),
            Ok(None) | Err(Error::Corrupt { .. }) => 0,
            Err(error) => return Err(error),
        };
        // The pointer and the copy are sent together, and their sender may have died in between.
        for generation in (manifest.generation + 1..=named).rev().take(2) {
            if self.head(ObjectKey::ManifestCopy(generation)).await?.is_some() {
                return self.check_has_reached(generation).await;
            }
        }
        Ok(())
    }

    /// Halts the process if the manifest is older than `generation`, whose copy has been seen.
    async fn check_has_reached(&self, generation: u64) -> Result<()> {
        let known = self.known_manifest().map_or(0, |(known, _)| known.generation);
        if known >= generation || self.read_manifest().await?.value.generation >= generation {
            return Ok(());
        }
        Err(self.halt_at_copy(generation, "is newer than the manifest"))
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
