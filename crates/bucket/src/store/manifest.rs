//! Reading and swapping the manifest.

use std::sync::Arc;
use std::time::Duration;

use object_store::GetOptions;

use super::Fetched;
use crate::error::twice_if_corrupt;
use crate::format::Manifest;
use crate::{Bucket, Error, Key, Result, Versioned};

const RETRY_AFTER: Duration = Duration::from_millis(500);

impl Bucket {
    /// The manifest, as it was at some moment after this call began.
    pub async fn manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        twice_if_corrupt(|| self.fetch_manifest()).await.inspect_err(Error::raise_alarm)
    }

    async fn fetch_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        let known = self.0.manifest.lock().clone();
        let if_none_match = known.as_ref().and_then(|known| known.revision.0.e_tag.clone());
        let options = GetOptions { if_none_match, ..GetOptions::default() };
        match (self.fetch(Key::Manifest, options).await?, known) {
            (Fetched::Unchanged, Some(known)) => Ok(known),
            (Fetched::Found(Versioned { value, revision }), known) => {
                let value = Arc::new(Manifest::decode(&value)?);
                if known.is_some_and(|known| known.value.database != value.database) {
                    let why = "the database in this bucket was replaced; restart this process";
                    return Err(Error::Misconfigured(why.into()));
                }
                let manifest = Versioned { value, revision };
                *self.0.manifest.lock() = Some(manifest.clone());
                Ok(manifest)
            }
            _ => Err(Error::NoDatabase),
        }
    }

    /// Publishes `new`, as the generation after `old`, if `old` is still the manifest.
    ///
    /// `None` is not a clear failure: an earlier attempt may have landed, or may yet.
    pub async fn swap_manifest(
        &self,
        old: &Versioned<Arc<Manifest>>,
        mut new: Manifest,
    ) -> Result<Option<Versioned<Arc<Manifest>>>> {
        new.generation = old.value.generation + 1;
        let revision = self.swap(Key::Manifest, new.encode(), &old.revision).await?;
        Ok(revision.map(|revision| Versioned { value: Arc::new(new), revision }))
    }

    /// The manifest, once it is marked as [`Manifest::opened`]. Every replica and compactor
    /// starts here, and waits for as long as the bucket cannot be reached.
    pub async fn open_manifest(&self) -> Result<Arc<Manifest>> {
        loop {
            match self.mark_opened().await {
                Err(error @ Error::Unreachable(_)) => {
                    tracing::warn!(%error, "waiting for the bucket");
                    tokio::time::sleep(RETRY_AFTER).await;
                }
                result => return result.map(|manifest| manifest.value),
            }
        }
    }

    async fn mark_opened(&self) -> Result<Versioned<Arc<Manifest>>> {
        loop {
            let manifest = self.manifest().await?;
            if manifest.value.opened {
                return Ok(manifest);
            }
            let opened = Manifest { opened: true, ..Manifest::clone(&manifest.value) };
            if let Some(manifest) = self.swap_manifest(&manifest, opened).await? {
                return Ok(manifest);
            }
        }
    }
}
