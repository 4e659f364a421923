//! An import's claim on the manifest: an epoch, as a fencing token (rules C2 and S2 in
//! `docs/protocol.md`).
//!
//! An import acts as a compactor that runs once. It claims an epoch and names its files by it, so
//! the sweeper's usual rule removes them if it dies, and never while it can still publish.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, Versioned};

use super::traces;
use crate::backup::KeySettings;
use crate::history::now_ms;
use crate::{Error, Result};

const SNAPSHOT_REWRITTEN: &str = "a compactor has rewritten the snapshot meanwhile";
const MAX_ATTEMPTS: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Claim<'a> {
    bucket: &'a Bucket,
    /// As the claim has left it.
    manifest: Arc<Manifest>,
}

impl<'a> Claim<'a> {
    /// Takes a new epoch, if the database is still untouched. Returns `None` if only an import has
    /// changed it.
    pub async fn make(bucket: &'a Bucket) -> Result<Option<Self>> {
        let nonce = Some(Nonce(bucket.env().random()));
        for _ in 0..MAX_ATTEMPTS {
            let old = bucket.manifest().await?;
            if old.value.opened {
                return Err(Error::NotEmpty(why_opened(&old.value)));
            }
            if old.value.files().next().is_some() {
                return Ok(None);
            }
            // The answer to a claim may be lost, or be the rejection of its own hedge.
            if old.value.claim == nonce && old.value.compactor == Manifest::IMPORTER {
                return Self::begin(bucket, old).await.map(Some);
            }
            let (epoch, compactor) = (old.value.epoch + 1, Manifest::IMPORTER.into());
            let new = Manifest { epoch, compactor, claim: nonce, ..Manifest::clone(&old.value) };
            match bucket.swap_manifest(&old, new).await {
                Ok(Some(manifest)) => return Self::begin(bucket, manifest).await.map(Some),
                Ok(None) | Err(tidemark_bucket::Error::Unreachable(_)) => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let why = "the bucket accepted no change to the manifest";
        Err(tidemark_bucket::Error::Unreachable(why.into()).into())
    }

    async fn begin(bucket: &'a Bucket, manifest: Versioned<Arc<Manifest>>) -> Result<Self> {
        let claim = Self { bucket, manifest: manifest.value };
        // An earlier import that was killed can no longer publish what it left.
        claim.delete_files(|of| of < claim.epoch()).await?;
        Ok(claim)
    }

    pub fn epoch(&self) -> u64 {
        self.manifest.epoch
    }

    /// The newest manifest. Fails if the claim has been lost.
    pub async fn check(&self) -> Result<Versioned<Arc<Manifest>>> {
        let now = self.bucket.manifest().await?;
        self.why_lost(&now.value).map_or(Ok(now), |why| Err(Error::NotEmpty(why)))
    }

    /// What has ended the claim, if anything. A change of a setting does not.
    fn why_lost(&self, now: &Manifest) -> Option<&'static str> {
        let claimed = &self.manifest;
        if now.opened {
            Some(why_opened(now))
        } else if now.places != claimed.places {
            // The files have been stored for the old places.
            Some("the database's places have changed during the import")
        } else if (now.epoch, now.claim) != (claimed.epoch, claimed.claim) {
            Some("another import began on this database")
        } else {
            None
        }
    }

    /// Makes `files` the bottom run of the newest manifest.
    pub async fn publish(&self, files: Vec<File>, backup: KeySettings) -> Result<()> {
        let mut old = self.check().await?;
        for _ in 0..MAX_ATTEMPTS {
            let new = self.with_rows(&old.value, files.clone(), &backup);
            if let Ok(Some(_)) = self.bucket.swap_manifest(&old, new.clone()).await {
                return Ok(());
            }
            if let Ok(now) = self.bucket.manifest().await {
                if has_taken_effect(&new, &now.value) {
                    return Ok(());
                }
                if let Some(why) = self.why_lost(&now.value) {
                    return Err(match now.value.header.tide == new.header.tide {
                        true => Error::NotEmpty(why),
                        false => Error::Unknown(SNAPSHOT_REWRITTEN.into()),
                    });
                }
                old = now;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Err(Error::Unknown("the bucket gave no clear answer".into()))
    }

    /// `old` with the rows of `files`. They may hold the effects of dated keys that were created
    /// before the horizon, so those keys are rejected from now on. A backup's `remember` replaces
    /// the database's. The history begins again, since no earlier time had these rows.
    fn with_rows(&self, old: &Manifest, files: Vec<File>, backup: &KeySettings) -> Manifest {
        let (mut new, mut vector) = (old.clone(), backup.vector());
        if !files.is_empty() {
            traces::leave_in(&mut vector);
        }
        new.runs[0].files = files;
        let keys = backup.window(new.settings.remember);
        new.settings.remember = keys.remember;
        if !new.history.window.is_zero() {
            new.history.since_ms = now_ms(self.bucket);
        }
        let header = Arc::make_mut(&mut new.header);
        (header.keys, header.vector) = (keys, vector);
        new
    }

    /// Deletes this import's files. Only for when it is certain that they were not published.
    pub async fn withdraw(&self) -> Result<()> {
        self.delete_files(|of| of == self.epoch()).await
    }

    async fn delete_files(&self, of_epoch: impl Fn(u64) -> bool) -> Result<()> {
        let listed = self.bucket.list(Prefix::Snapshots, usize::MAX).await?;
        let keys: Vec<_> = (listed.iter().map(|object| object.key))
            .filter(|key| matches!(key, ObjectKey::File(name) | ObjectKey::FileTwin(name) if of_epoch(name.epoch)))
            .collect();
        Ok(self.bucket.delete(&keys).await?)
    }
}

/// Whether a swap to `ours` that did not report success took effect, given the manifest `now`.
fn has_taken_effect(ours: &Manifest, now: &Manifest) -> bool {
    // File ids are random, so only our own swap can have put one of them there.
    let has_our_files = now.files().any(|file| ours.files().any(|our| our.name == file.name));
    let has_our_keys = now.settings == ours.settings && now.header.keys == ours.header.keys;
    let is_later = now.generation >= ours.generation;
    has_our_files || ours.files().next().is_none() && has_our_keys && is_later
}

fn why_opened(manifest: &Manifest) -> &'static str {
    match manifest.history.pins.iter().any(|pin| pin.name.is_some() && pin.tide == 1) {
        true => "a snapshot has already been made of this database",
        false => "a replica or compactor has already run on this database",
    }
}
