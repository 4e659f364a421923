//! The manifest in one place of a quorum (rule Q10 in `docs/protocol.md`).
//!
//! A [`Register`] chooses each manifest, and then *publishes* it under every place's manifest key.
//! Whatever a place has there is true, but it may be old.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::GetOptions;
use parking_lot::Mutex;

use super::download::Fetched;
use super::manifest::check_follows;
use crate::format::{Manifest, MirrorManifest};
use crate::{Bucket, Error, ObjectKey, Result, Revision, Versioned};

/// A publication is given up after this many lost races.
const MAX_ATTEMPTS: usize = 8;

/// What stands behind the manifest's methods of a quorum's clients. Each call tells the `caller` of
/// every manifest that it meets.
pub trait Register: Send + Sync {
    /// Learns of every swap that has returned.
    fn read<'a>(&'a self, caller: &'a Bucket) -> BoxFuture<'a, Result<()>>;
    /// Halts the process if the votes are older than a manifest that it knows.
    fn check_votes<'a>(&'a self, caller: &'a Bucket) -> BoxFuture<'a, Result<()>>;
    /// See [`Bucket::swap_manifest`]. `new` replaces the generation before its own.
    fn swap<'a>(
        &'a self,
        caller: &'a Bucket,
        new: Manifest,
    ) -> BoxFuture<'a, Result<Option<Arc<Manifest>>>>;
}

/// The object under a place's manifest key. It has no manifest if it is damaged, or is left from the
/// time when the place was a mirror.
pub(super) type Held = Versioned<Option<Arc<Manifest>>>;

/// What a client has last seen under its manifest key. It saves downloads, and a read before a swap.
#[derive(Default)]
pub(super) struct LastPublished(Mutex<Option<Held>>);

impl LastPublished {
    pub fn revision(&self) -> Option<Revision> {
        self.0.lock().as_ref().map(|held| held.revision.clone())
    }
}

impl Bucket {
    /// The same client, whose manifest `register` keeps while the places are a quorum.
    pub fn with_register(self, register: Arc<dyn Register>) -> Self {
        Self { register: Some(register), ..self }
    }

    /// The manifest that this one place has, unless it is missing or damaged.
    pub async fn published_manifest(&self) -> Result<Option<Arc<Manifest>>> {
        Ok(self.read_published().await?.and_then(|held| held.value))
    }

    /// Makes this place have the chosen `manifest`, or a later one.
    pub async fn publish_manifest(&self, manifest: &Arc<Manifest>) -> Result<()> {
        let is_behind = |it: &Held| it.value.as_ref().is_none_or(|it| it.rank() < manifest.rank());
        let (rank_of, mut outbid_at) = (|it: &Held| Some(it.value.as_ref()?.rank()), None);
        for _ in 0..MAX_ATTEMPTS {
            let last_seen = self.shared.published.0.lock().clone().filter(is_behind);
            let held = if last_seen.is_some() { last_seen } else { self.read_published().await? };
            if held.as_ref().is_some_and(|held| !is_behind(held)) {
                return Ok(());
            }
            if held.as_ref().is_none_or(|held| held.value.is_none()) {
                Box::pin(self.check_has_no_successor(manifest)).await?;
            }
            // A rival leaves a later manifest. Otherwise all places may have gone back since the choice.
            let rank = held.as_ref().and_then(rank_of);
            if let Some(register) = self.register()
                && outbid_at.replace(rank).is_some_and(|before| rank.is_some() && rank <= before)
            {
                register.check_votes(self).await?;
            }
            let old = held.map(|held| held.revision);
            let stored = self.swap_or_create(ObjectKey::Manifest, manifest.encode(), old).await?;
            let stored = stored.map(|revision| Held { value: Some(manifest.clone()), revision });
            self.shared.published.0.lock().clone_from(&stored);
            if stored.is_some() {
                return Ok(());
            }
        }
        Err(Error::Unreachable("the manifest changes each time that it is read".into()))
    }

    /// Fails if this place has been promoted by force since `manifest`, and has lost its new manifest.
    async fn check_has_no_successor(&self, manifest: &Manifest) -> Result<()> {
        let root = self.get(ObjectKey::Manifest).await?;
        if root.is_some_and(|bytes| MirrorManifest::decode(&bytes).is_ok()) {
            return Ok(());
        }
        for id in self.stored_databases().await?.into_iter().filter(|&id| id != manifest.database) {
            if let Some(copy) = self.for_database(id).newest_manifest_copy().await?
                && let Ok(other) = Manifest::decode(&copy.value)
                && other.places.version >= manifest.places.version
            {
                return Err(self.leave_to_another_database());
            }
        }
        Ok(())
    }

    /// Nothing more is sent to this place, and the other two still make a quorum.
    fn leave_to_another_database(&self) -> Error {
        let error = || Error::Misconfigured("it holds another database".into());
        self.shared.unusable.get_or_init(error).clone()
    }

    /// Notes that `manifest` has been chosen. Halts the process if it cannot be in one history with
    /// the newest that is known.
    pub fn learn_manifest(&self, manifest: &Arc<Manifest>) -> Result<()> {
        self.database.id.get_or_init(|| manifest.database);
        let learned = self.update_known(|known| {
            let mut both = [known.as_ref().map_or(manifest, |(known, _)| &known.value), manifest];
            both.sort_by_key(|it| it.rank());
            if !Arc::ptr_eq(both[0], both[1]) {
                check_follows(both[0], both[1])?;
            }
            Ok(Versioned { value: both[1].clone(), revision: Revision::NONE })
        });
        learned.inspect_err(|error| self.halt_if_fatal(error))
    }

    /// The newest manifest that is known, once `register` has been read.
    pub(super) async fn read_register(
        &self,
        register: &dyn Register,
    ) -> Result<Versioned<Arc<Manifest>>> {
        register.read(self).await?;
        let (known, _) = self.database.manifest.lock().clone().ok_or(Error::NoDatabase)?;
        // Only the newest counts, since one place may have missed the upgrade.
        self.check_format(&known.value).map(|()| known)
    }

    async fn read_published(&self) -> Result<Option<Held>> {
        let last_seen = self.shared.published.0.lock().clone();
        let held = self.fetch_published(last_seen).await?;
        self.shared.published.0.lock().clone_from(&held);
        held.iter().flat_map(|held| &held.value).try_for_each(|it| self.learn_manifest(it))?;
        Ok(held)
    }

    async fn fetch_published(&self, last_seen: Option<Held>) -> Result<Option<Held>> {
        let if_none_match = last_seen.as_ref().and_then(|held| held.revision.0.e_tag.clone());
        let options = GetOptions { if_none_match, ..GetOptions::default() };
        let found = match self.fetch(ObjectKey::Manifest, options).await? {
            Fetched::Unchanged => return Ok(last_seen),
            fetched => fetched.found(),
        };
        let decode = |bytes: &Bytes| {
            let (database, manifest) = match MirrorManifest::is_kind_of(bytes) {
                true => (MirrorManifest::decode(bytes)?.database, None),
                false => {
                    Manifest::decode_valid(bytes).map(|it| (it.database, Some(Arc::new(it))))?
                }
            };
            if Some(&database) == self.database.id.get() {
                return Ok(manifest);
            }
            Err(self.leave_to_another_database())
        };
        let held = self.decode_or_confirm_damage(ObjectKey::Manifest, found, decode).await?;
        Ok(held.map(|Versioned { value, revision }| Held { value: value.flatten(), revision }))
    }
}
