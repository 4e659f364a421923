//! Reading the manifest, and replacing it by compare-and-swap (rule C1 in `docs/protocol.md`).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::GetOptions;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::download::Fetched;
use super::manifest_copy::Trust;
use crate::format::{Manifest, Terms, TideId, invariants};
use crate::{
    Backoff, Bucket, Error, Nonce, ObjectKey, Prefix, Result, Revision, Versioned, decode_download,
};

const OPEN_BACKOFF: Backoff = Backoff::from_millis(500);

impl Bucket {
    /// The manifest, as it was at some moment after this call began.
    ///
    /// Fails with [`Error::Diverged`] if it does not follow from one that was read before, or
    /// is found to be older than one of its copies.
    pub fn manifest(&self) -> BoxFuture<'_, Result<Versioned<Arc<Manifest>>>> {
        match self.register() {
            Some(register) => Box::pin(self.read_register(register)),
            None => Box::pin(self.read_checked_manifest()),
        }
    }

    pub(super) async fn read_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        self.fetch_manifest().await.inspect_err(|error| {
            error.raise_alarm();
            self.halt_if_fatal(error);
        })
    }

    /// The newest manifest that this process knows, and when it last read or swapped the manifest.
    pub fn known_manifest(&self) -> Option<(Arc<Manifest>, Instant)> {
        self.database.manifest.lock().as_ref().map(|(known, at)| (known.value.clone(), *at))
    }

    /// Whether the manifest still names the file `key`, which was not found. The file is then lost,
    /// and was not swept. Sends no request if the known manifest does not name it.
    pub(crate) async fn is_in_snapshot(&self, key: ObjectKey) -> Result<bool> {
        Ok(self.was_in_snapshot(key)
            && self.named_file(&self.manifest().await?.value, key).is_some())
    }

    /// Whether the newest manifest that this process knows names the file `key`.
    pub(crate) fn was_in_snapshot(&self, key: ObjectKey) -> bool {
        self.known_manifest().is_some_and(|(known, _)| self.named_file(&known, key).is_some())
    }

    async fn fetch_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        // Taken before the request is sent, so a correct store cannot answer with an older one.
        let known = self.database.manifest.lock().as_ref().map(|(known, _)| known.clone());
        // The home has become one place of a quorum, and may be behind.
        if let Some(register) = self.register() {
            return self.read_register(register).await;
        }
        let if_none_match = known.as_ref().and_then(|known| known.revision.0.e_tag.clone());
        // On Google's store a swap names a generation, which can rise while the ETag stays the same.
        // Only a full answer tells the new one.
        let has_swap_failed = self.database.has_swap_failed.swap(false, Relaxed);
        let if_none_match = if_none_match.filter(|_| !has_swap_failed);
        let options = GetOptions { if_none_match, ..GetOptions::default() };
        let mut fetched = match self.fetch(ObjectKey::Manifest, options.clone()).await {
            // Once the bucket has been seen, the likely cause is a gateway with a wrong route.
            Err(error) if known.is_none() => return Err(error.at_first_contact()),
            fetched => fetched?,
        };
        if matches!(fetched, Fetched::Missing) && known.is_some() {
            // The process stops if this is true, so one answer is not enough. A store that has lost
            // touch with its data may deny every key, but a listing fails then.
            self.list(Prefix::Copies, 1).await?;
            fetched = self.fetch(ObjectKey::Manifest, options).await?;
        }
        let manifest = match (fetched, known) {
            (Fetched::Unchanged, Some(known)) => known,
            (Fetched::Found(found), known) => {
                let Versioned { value, revision } = self.decode_manifest(found).await?;
                self.check_format(&value)?;
                if value.database != *self.database.id.get_or_init(|| value.database) {
                    return Err(Error::Diverged("it holds another database".into()));
                }
                known.map_or(Ok(()), |known| check_follows(&known.value, &value))?;
                Versioned { value, revision }
            }
            (_, Some(_)) => return Err(Error::Diverged("its manifest is gone".into())),
            (_, None) => return Err(Error::NoDatabase),
        };
        self.remember_manifest(&manifest);
        match self.register() {
            Some(register) => self.read_register(register).await,
            None => Ok(manifest),
        }
    }

    /// Decodes the manifest that was `found`, or else one that is downloaded again.
    async fn decode_manifest(&self, found: Versioned<Bytes>) -> Result<Versioned<Arc<Manifest>>> {
        let (key, first) = (ObjectKey::Manifest, Mutex::new(Some(found)));
        let download = || {
            let first = first.lock().take();
            async move {
                let Some(found) = first else {
                    let gone = || Error::Unreachable("its manifest was there a moment ago".into());
                    return Box::pin(self.get_versioned(key)).await?.ok_or_else(gone);
                };
                Ok(found)
            }
        };
        let decode = |Versioned { value, revision }: Versioned<Bytes>| {
            Ok(Versioned { value: Arc::new(Manifest::decode_valid(&value)?), revision })
        };
        decode_download(key, download, decode).await
    }

    fn remember_manifest(&self, manifest: &Versioned<Arc<Manifest>>) {
        manifest.value.places.home.iter().for_each(|home| self.label_metrics(&home.name));
        let generation = manifest.value.generation;
        self.update_known(|known| match known {
            Some((known, _)) if known.value.generation > generation => Err(()),
            Some((known, _)) if known.value.places.is_quorum() => Err(()),
            _ => Ok(manifest.clone()),
        })
        .ok();
    }

    /// Publishes `new`, as the generation after `old`, if `old` is still the manifest. Takeovers
    /// do not count as changes, and the result has their terms.
    ///
    /// `None` does not prove failure: an earlier attempt may have taken effect, or may do so later.
    pub async fn swap_manifest(
        &self,
        old: &Versioned<Arc<Manifest>>,
        mut new: Manifest,
    ) -> Result<Option<Versioned<Arc<Manifest>>>> {
        new.generation = old.value.generation + 1;
        invariants::check_manifest(&new).expect("a new manifest must be valid");
        if let Some(register) = self.register() {
            let chosen = register.swap(self, new).await?;
            return Ok(chosen.map(|value| Versioned { value, revision: Revision::NONE }));
        }
        Box::pin(self.check_copies_before_swap()).await?;
        let revision = self.swap_checked(new.encode(), &old.revision).await?;
        let published = revision.map(|revision| Versioned { value: Arc::new(new), revision });
        Ok(published.inspect(|published| self.remember_manifest(published)))
    }

    /// Makes sure that the manifest's revision changes during this call, so that every swap which has
    /// been sent fails. Returns `false` if the manifest covers the `first` tide of a new term.
    ///
    /// Another process's change is not enough: it may be a duplicate of a swap from before a
    /// rollback, on which the next such swap builds. A compactor leaves time for this swap (rule X6c).
    pub async fn mark_takeover(&self, first: TideId) -> Result<bool> {
        // The swap that begins the quorum's next term does all of this.
        if first.term == Terms::AFTER_HOME {
            return Ok(true);
        }
        // A swap that succeeds shows that this was still the manifest, so it need not be read first.
        let mut old = self.checked_manifest().await?;
        let patient = self.persistent();
        let is_open = |it: &Manifest| it.header.tide < first.tide && !it.places.is_quorum();
        while is_open(&old.value) {
            let (is_marked, read) = futures::join!(self.mark(&old, first.term), patient.manifest());
            if is_marked?.is_some() {
                return Ok(true);
            }
            old = read?;
        }
        Ok(false)
    }

    /// Looks for a newer copy of the manifest now, which saves [`Self::mark_takeover`] a round trip.
    /// If that fails, the takeover looks again.
    pub async fn prepare_takeover(self) {
        self.checked_manifest().await.ok();
    }

    /// Fails if this process cannot swap the manifest. At most the manifest's revision changes.
    pub async fn rehearse_takeover(&self) -> Result<()> {
        // A promise would delay the swaps of others.
        if self.register().is_some() {
            return self.manifest().await.map(drop);
        }
        self.mark(&self.checked_manifest().await?, Nonce(self.env().random())).await.map(drop)
    }

    /// Tries to make every swap of a home's manifest fail that has been sent and has not taken effect.
    /// Returns whether the revision has changed during this call, which shows that.
    pub async fn cancel_swaps(&self) -> Result<bool> {
        let old = self.manifest().await?;
        self.rehearse_takeover().await?;
        let new = self.manifest().await?;
        Ok(new.revision != old.revision && !new.value.places.is_quorum())
    }

    /// Swaps `old` for the same manifest in other bytes. `None` does not prove failure.
    pub async fn mark(
        &self,
        old: &Versioned<Arc<Manifest>>,
        term: Nonce,
    ) -> Result<Option<Versioned<Arc<Manifest>>>> {
        if old.value.places.is_quorum() {
            return Ok(None);
        }
        let bytes = old.value.encode_marked(term);
        let revision = self.swap_checked(bytes, &old.revision).await?;
        let marked = revision.map(|revision| Versioned { revision, value: old.value.clone() });
        Ok(marked.inspect(|marked| self.remember_manifest(marked)))
    }

    /// The newest manifest that this process knows, after a look for a newer copy.
    async fn checked_manifest(&self) -> Result<Versioned<Arc<Manifest>>> {
        if self.known_manifest().is_none() {
            self.manifest().await?;
        }
        Box::pin(self.check_copies_before_swap()).await?;
        Ok(self.database.manifest.lock().as_ref().expect("it has been read").0.clone())
    }

    /// Every swap is sent from here, after [`Self::check_copies_before_swap`]. One that built on an
    /// old manifest would begin a second history.
    async fn swap_checked(&self, bytes: Bytes, old: &Revision) -> Result<Option<Revision>> {
        Box::pin(self.confirm_before_swap()).await?;
        let revision = self.swap(ObjectKey::Manifest, bytes, old).await?;
        self.database.has_swap_failed.fetch_or(revision.is_none(), Relaxed);
        Ok(revision)
    }

    /// The manifest, once it is marked as [`Manifest::opened`]. Every replica and compactor
    /// starts here, and waits for as long as the bucket cannot be reached.
    pub async fn open_manifest(&self) -> Result<Arc<Manifest>> {
        loop {
            match self.mark_opened().await {
                Err(error @ Error::Unreachable(_)) => {
                    tracing::warn!(%error, "waiting for the bucket");
                    OPEN_BACKOFF.wait(self.env()).await;
                }
                result => return result.map(|manifest| manifest.value),
            }
        }
    }

    async fn mark_opened(&self) -> Result<Versioned<Arc<Manifest>>> {
        let first = match self.register() {
            Some(_) => self.manifest().await?,
            None => self.read_manifest().await?,
        };
        {
            let mut trust = self.database.trust.lock();
            *trust = Trust::Starting.max(*trust);
        }
        if first.value.opened {
            return Ok(first);
        }
        loop {
            // The swap must wait for the check of the copies. Another process may mark it meanwhile.
            let manifest = self.manifest().await?;
            if manifest.value.opened {
                return Ok(manifest);
            }
            let opened = Manifest { opened: true, ..Manifest::clone(&manifest.value) };
            if let Some(manifest) = self.swap_manifest(&manifest, opened).await? {
                // A compactor stores one too, but this database may run long without a compactor.
                self.store_manifest_copy(&manifest.value).await.ok();
                return Ok(manifest);
            }
        }
    }
}

/// Fails unless `later` can have been reached from `earlier` by swaps.
pub fn check_follows(earlier: &Manifest, later: &Manifest) -> Result<()> {
    let follows = earlier == later
        || later.rank() > earlier.rank()
            && later.terms.may_follow(&earlier.terms)
            && later.epoch >= earlier.epoch
            && later.header.tide >= earlier.header.tide
            && !later.header.conflicts_with(earlier.header.id());
    if follows {
        return Ok(());
    }
    let describe =
        |it: &Manifest| format!("generation {} at tide {}", it.generation, it.header.tide);
    let (earlier, later) = (describe(earlier), describe(later));
    Err(Error::Diverged(format!("its manifest has {later}, which does not follow from {earlier}")))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::sleep;

    use super::*;
    use crate::Env;
    use crate::format::Settings;

    #[tokio::test(start_paused = true)]
    async fn swaps_that_land_again_after_a_rollback_do_not_stand_for_a_takeovers_own() {
        let (store, round_trip) = (InMemory::new(), Duration::from_millis(100));
        let old = Bucket::new(Arc::new(store.clone()), Env::system(0));
        let settings = Settings { snapshot_every: round_trip, ..Settings::DEFAULT };
        crate::init(&old, settings).await.unwrap();
        let (wait_get_per_call, wait_put_per_call) = (round_trip, round_trip);
        let config = ThrottleConfig { wait_get_per_call, wait_put_per_call, ..Default::default() };
        let standby = Bucket::new(Arc::new(ThrottledStore::new(store, config)), Env::system(0));
        standby.open_manifest().await.unwrap();
        standby.manifest().await.unwrap();
        let mut published = old.manifest().await.unwrap();

        let land = async |on: &Versioned<Arc<Manifest>>| {
            old.swap_manifest(on, Manifest::clone(&on.value)).await.unwrap()
        };
        let duplicates = async {
            sleep(round_trip / 2).await;
            for _ in 0..2 {
                published = land(&published).await.unwrap();
                sleep(round_trip).await;
            }
        };
        let first = TideId { term: Nonce(1), tide: 2 };
        let (is_marked, ()) = futures::join!(standby.mark_takeover(first), duplicates);
        assert!(is_marked.unwrap());
        assert!(land(&published).await.is_none(), "the next swap of the old history has landed");
    }
}
