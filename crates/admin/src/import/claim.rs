//! An import's claim on the manifest: an epoch, as a fencing token (rules C2 and S2 in
//! `docs/protocol.md`).
//!
//! An import acts as a compactor that runs once. It claims an epoch and names its files by it, so
//! the sweeper's usual rule removes them if it dies, and never while it can still publish.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, Versioned};

use crate::backup::KeySettings;
use crate::history::now_ms;
use crate::{Error, Result};

const ALREADY_OPENED: &str = "a replica or compactor has already run on this database";
const MAX_ATTEMPTS: u32 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Claim<'a> {
    bucket: &'a Bucket,
    manifest: Versioned<Arc<Manifest>>,
}

impl<'a> Claim<'a> {
    /// Takes a new epoch, if the database is still untouched. Returns `None` if only an import has
    /// changed it.
    pub async fn make(bucket: &'a Bucket) -> Result<Option<Self>> {
        let nonce = Some(Nonce(bucket.env().random()));
        for _ in 0..MAX_ATTEMPTS {
            let old = bucket.manifest().await?;
            if old.value.opened {
                return Err(Error::NotEmpty(ALREADY_OPENED));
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
        let claim = Self { bucket, manifest };
        // An earlier import that was killed can no longer publish what it left.
        claim.delete_files(|of| of < claim.epoch()).await?;
        Ok(claim)
    }

    pub fn epoch(&self) -> u64 {
        self.manifest.value.epoch
    }

    /// Fails if the manifest has changed since the claim.
    pub async fn check(&self) -> Result<()> {
        let now = self.bucket.manifest().await?.value;
        if self.holds(&now) { Ok(()) } else { Err(lost_claim_error(&now)) }
    }

    fn holds(&self, now: &Manifest) -> bool {
        now.generation == self.manifest.value.generation
    }

    /// Makes `files` the bottom run. They may hold the effects of dated keys that were created
    /// before the horizon, so those keys are rejected from now on. A backup's `remember` replaces
    /// the one given to `init`. The history begins again, since no earlier time had these rows.
    pub async fn publish(&self, files: Vec<File>, backup: KeySettings) -> Result<()> {
        self.check().await?;
        let mut new = Manifest::clone(&self.manifest.value);
        new.runs[0].files = files;
        let keys = backup.window(new.settings.remember);
        new.settings.remember = keys.remember;
        if !new.history.window.is_zero() {
            new.history.since_ms = now_ms(self.bucket);
        }
        let header = Arc::make_mut(&mut new.header);
        (header.keys, header.vector) = (keys, backup.vector());
        for _ in 0..MAX_ATTEMPTS {
            if let Ok(Some(_)) = self.bucket.swap_manifest(&self.manifest, new.clone()).await {
                return Ok(());
            }
            match self.bucket.manifest().await {
                Ok(now) if !self.holds(&now.value) => {
                    return resolve_unclear_swap(&new, &now.value);
                }
                _ => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
        Err(Error::Unknown("the bucket gave no clear answer".into()))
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
fn resolve_unclear_swap(ours: &Manifest, now: &Manifest) -> Result<()> {
    // File ids are random, so only our own swap can have put one of them there.
    let has_our_files = now.files().any(|file| ours.files().any(|our| our.name == file.name));
    let has_our_keys = now.settings == ours.settings && now.header.keys == ours.header.keys;
    if has_our_files || ours.files().next().is_none() && has_our_keys {
        Ok(())
    } else if now.header.tide == ours.header.tide {
        Err(lost_claim_error(now))
    } else {
        Err(Error::Unknown("a compactor has rewritten the snapshot meanwhile".into()))
    }
}

fn lost_claim_error(now: &Manifest) -> Error {
    Error::NotEmpty(if now.opened {
        ALREADY_OPENED
    } else {
        "another import began on this database"
    })
}
