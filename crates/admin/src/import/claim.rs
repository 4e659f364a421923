//! An import's hold on the manifest.
//!
//! An import acts as a compactor that runs once. It claims an epoch and names its files by it, so
//! the sweeper's usual rule removes them if it dies, and never while it can still publish.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{Bucket, Folder, Key, Versioned};

use crate::backup::KeySettings;
use crate::{Error, Result};

const OPENED: &str = "a replica or compactor has already run on this database";
const ATTEMPTS: u32 = 10;
const PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Claim<'a> {
    bucket: &'a Bucket,
    manifest: Versioned<Arc<Manifest>>,
}

impl<'a> Claim<'a> {
    /// Takes a new epoch, if the database is still untouched.
    pub async fn make(bucket: &'a Bucket) -> Result<Self> {
        for _ in 0..ATTEMPTS {
            let old = bucket.manifest().await?;
            if old.value.opened {
                return Err(Error::NotEmpty(OPENED));
            }
            if old.value.files().next().is_some() {
                return Err(Error::NotEmpty("this database already has imported rows"));
            }
            let epoch = old.value.epoch + 1;
            let compactor = Manifest::IMPORTER.into();
            let new = Manifest { epoch, compactor, ..Manifest::clone(&old.value) };
            // Without a clear success the epoch may be a rival's, so the next round takes another.
            if let Some(manifest) = bucket.swap_manifest(&old, new).await? {
                let claim = Self { bucket, manifest };
                // An earlier import that was killed can no longer publish what it left.
                claim.delete_files(|of| of < epoch).await?;
                return Ok(claim);
            }
            tokio::time::sleep(PAUSE).await;
        }
        let why = "the bucket turned down every change to the manifest";
        Err(tidemark_bucket::Error::Unreachable(why.into()).into())
    }

    pub fn epoch(&self) -> u64 {
        self.manifest.value.epoch
    }

    /// Fails if the manifest has changed since the claim.
    pub async fn check(&self) -> Result<()> {
        let now = self.bucket.manifest().await?.value;
        if self.holds(&now) { Ok(()) } else { Err(overtaken(&now)) }
    }

    fn holds(&self, now: &Manifest) -> bool {
        now.generation == self.manifest.value.generation
    }

    /// Makes `files` the bottom run. If they come from a backup, they may hold the effects of keyed
    /// writes that were born up to its clock, so those keys are turned away from now on. The
    /// backup's `remember` replaces the one given to `init`.
    pub async fn publish(&self, files: Vec<File>, backup: KeySettings) -> Result<()> {
        self.check().await?;
        let mut new = Manifest::clone(&self.manifest.value);
        new.runs[0].files = files;
        let keys = &mut new.settings.keys;
        keys.first_born = backup.clock.map_or(keys.first_born, |clock| clock.saturating_add(1));
        keys.remember = backup.remember().unwrap_or(keys.remember);
        for _ in 0..ATTEMPTS {
            if let Ok(Some(_)) = self.bucket.swap_manifest(&self.manifest, new.clone()).await {
                return Ok(());
            }
            match self.bucket.manifest().await {
                Ok(now) if !self.holds(&now.value) => return judge(&new, &now.value),
                _ => tokio::time::sleep(PAUSE).await,
            }
        }
        Err(Error::Unknown("the bucket gave no clear answer".into()))
    }

    /// Stores the copy from which `repair` can put the published manifest back.
    pub async fn store_manifest_copy(&self) -> Result<()> {
        let published = self.bucket.manifest().await?.value;
        Ok(self.bucket.store_manifest_copy(&published).await?)
    }

    /// Deletes this import's files. Only for when it is certain that they were not published.
    pub async fn withdraw(&self) -> Result<()> {
        self.delete_files(|of| of == self.epoch()).await
    }

    async fn delete_files(&self, of_epoch: impl Fn(u64) -> bool) -> Result<()> {
        let listed = self.bucket.list(Folder::Snapshots, usize::MAX).await?;
        let keys: Vec<_> = (listed.iter().map(|object| object.key))
            .filter(|key| matches!(key, Key::File(name) if of_epoch(name.epoch)))
            .collect();
        Ok(self.bucket.delete(&keys).await?)
    }
}

/// Whether a swap to `ours` that did not report success took effect, given the manifest `now`.
fn judge(ours: &Manifest, now: &Manifest) -> Result<()> {
    // File ids are random, so only our own swap can have put one of them there.
    let has_our_files = now.files().any(|file| ours.files().any(|our| our.name == file.name));
    if has_our_files || ours.files().next().is_none() && now.settings == ours.settings {
        Ok(())
    } else if now.header.tide == ours.header.tide {
        Err(overtaken(now))
    } else {
        Err(Error::Unknown("a compactor has rewritten the snapshot meanwhile".into()))
    }
}

fn overtaken(now: &Manifest) -> Error {
    Error::NotEmpty(if now.opened { OPENED } else { "another import began on this database" })
}
