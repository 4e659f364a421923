//! Which database a [`Bucket`] belongs to, and stopping when the store no longer holds it.
//!
//! Deletes are unconditional, so a process that outlives its database must be unable to name the
//! objects of the next one. A bucket therefore takes the database's id from the first manifest that
//! it reads, and puts that id in every other key (rule X4 in `docs/protocol.md`).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::class::RequestClass;
use super::copy_listing::PendingListing;
use super::manifest_copy::{Pointer, Trust};
use super::twins::SuspectFiles;
use crate::format::Manifest;
use crate::{Bucket, Error, Nonce, ObjectKey, Prefix, Result, Versioned};

/// What a process knows about its database. Clients with separate connections can share it.
#[derive(Default)]
pub(super) struct Database {
    pub id: OnceLock<Nonce>,
    /// The newest manifest known, and when the manifest was last read.
    pub manifest: Mutex<Option<(Versioned<Arc<Manifest>>, Instant)>>,
    /// Whether a swap of the manifest has failed since it was last read in full.
    pub has_swap_failed: AtomicBool,
    /// The flags of the store's shortages in the latest tide.
    pub fleet_shortage: AtomicU8,
    /// See [`Bucket::accept_earlier_formats`].
    accepts_earlier_formats: AtomicBool,
    pub known_places: super::known_places::KnownPlaces,
    pub trust: Mutex<Trust>,
    /// Held by the task that is looking for a copy which is newer than the manifest.
    pub copies_check: tokio::sync::Mutex<()>,
    /// The pointer to the newest copy as it was last seen, which saves a read before it is raised.
    pub pointer: Mutex<Option<Pointer>>,
    /// When the last look at that pointer began that found no newer copy.
    pub pointer_checked_at: Mutex<Option<Instant>>,
    /// Whether a listing has shown that no copy is newer than the manifest.
    pub has_listed_copies: AtomicBool,
    pub pending_listing: PendingListing,
    pub peers: super::peers::Peers,
    pub retired_logs: crate::RetiredLogs,
    pub suspect_files: SuspectFiles,
    pub held_pins: super::pins::HeldPins,
    halted: SetOnce<Error>,
}

impl Bucket {
    /// The id in the keys of a store that has no manifest of the usual kind, such as a local cache.
    pub const PRIVATE: Nonce = Nonce(0);

    /// A client with the same connections, for the database of `other`. The two halt together.
    pub fn sharing_database_with(&self, other: &Self) -> Self {
        let register = self.register.clone().or_else(|| other.register.clone());
        Self { database: other.database.clone(), register, ..self.clone() }
    }

    /// As [`Self::sharing_database_with`], and as patient as `other`.
    pub fn used_like(&self, other: &Self) -> Self {
        Self { patience: other.patience, ..self.sharing_database_with(other) }
    }

    /// A client with the same connections, for the database `id`, whatever the manifest says.
    pub fn for_database(&self, id: Nonce) -> Self {
        Self {
            shared: self.shared.clone(),
            patience: self.patience,
            register: None,
            identity: self.identity.clone().filter(|_| self.database.id.get() == Some(&id)),
            database: Arc::new(Database { id: id.into(), ..Database::default() }),
            is_author: self.is_author,
        }
    }

    /// Lets this client use a database that has not been upgraded to the present format.
    pub fn accept_earlier_formats(&self) {
        self.database.accepts_earlier_formats.store(true, Ordering::Relaxed);
    }

    /// Fails if this client may not use the database of `manifest`, because of its format.
    pub(super) fn check_format(&self, manifest: &Manifest) -> Result<()> {
        // One place alone may lack anything.
        if manifest.places.is_quorum() && self.register.is_none() {
            let why =
                "this database's places are a quorum, which this command does not support yet";
            return Err(Error::Incompatible(why.into()));
        }
        match self.database.accepts_earlier_formats.load(Ordering::Relaxed) {
            true => Ok(()),
            false => manifest.features.require_present_format(),
        }
    }

    /// The database's id. Reads the manifest if the id is not known yet.
    pub async fn database(&self) -> Result<Nonce> {
        match self.database.id.get() {
            Some(&id) => Ok(id),
            None if self.shared.sender.is_local() => Ok(Self::PRIVATE),
            None => Ok(self.manifest().await?.value.database),
        }
    }

    /// The ids of all databases that have objects under this prefix, whatever the manifest says.
    pub async fn stored_databases(&self) -> Result<BTreeSet<Nonce>> {
        let list = async |folder: Prefix| {
            let name = folder.stored_name(Self::PRIVATE);
            let top = Path::from(name.split_once('/').map_or(&*name, |(top, _)| top));
            let attempt = || async {
                Ok(self
                    .shared
                    .sender
                    .with_timeout(0, self.shared.store.list_with_delimiter(Some(&top)))
                    .await??)
            };
            let below =
                self.shared.sender.retry(RequestClass::List, attempt).await?.common_prefixes;
            let id_of =
                |path: &Path| path.filename().filter(|it| it.len() == 16).and_then(Nonce::parse);
            Ok::<_, Error>(below.iter().filter_map(id_of).collect::<Vec<_>>())
        };
        let ids = futures::future::try_join_all(Prefix::OF_DATABASE.map(list)).await?;
        Ok(ids.into_iter().flatten().collect())
    }

    /// The name of the first object below the URL that `matches`, whether or not it is Tidemark's.
    pub async fn find_object(&self, matches: impl Fn(&str) -> bool) -> Result<Option<String>> {
        let attempt = || async {
            let mut objects = self.shared.store.list(None);
            while let Some(found) = self.shared.sender.with_timeout(0, objects.try_next()).await?? {
                if matches(found.location.as_ref()) {
                    return Ok(Some(found.location.into()));
                }
            }
            Ok(None)
        };
        self.shared.sender.retry(RequestClass::List, attempt).await
    }

    /// The [stored databases](Self::stored_databases) that have a copy of their manifest, as every
    /// database does from its creation. The others were deleted, and an old process has written a
    /// few more objects.
    pub async fn databases_with_manifest_copy(&self) -> Result<Vec<Nonce>> {
        let mut ids = Vec::new();
        for id in self.stored_databases().await? {
            let copies = self.for_database(id).list(Prefix::Copies, usize::MAX).await?;
            if copies.iter().any(|copy| matches!(copy.key, ObjectKey::ManifestCopy(_))) {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    /// The manifest's copy with the highest generation that a LIST shows.
    pub async fn newest_manifest_copy(&self) -> Result<Option<Versioned<Bytes>>> {
        let keys = self.list(Prefix::Copies, usize::MAX).await?.into_iter().map(|it| it.key);
        match keys.filter(|key| matches!(key, ObjectKey::ManifestCopy(_))).max() {
            Some(key) => self.get_versioned(key).await,
            None => Ok(None),
        }
    }

    /// The name of an object as the store lists it, for people.
    pub fn name_of(&self, key: ObjectKey) -> String {
        self.database.id.get().map_or_else(|| key.to_string(), |&id| key.stored_name(id))
    }

    /// Every request starts here or at [`Self::folder_path`], so none is sent after a halt.
    pub(super) async fn path(&self, key: ObjectKey) -> Result<Path> {
        self.check_may_send()?;
        let id = if key.is_in_database() { self.database().await? } else { Self::PRIVATE };
        Ok(Path::parse(key.stored_name(id)).expect("keys are plain ASCII"))
    }

    pub(super) async fn folder_path(&self, folder: Prefix) -> Result<Path> {
        self.check_may_send()?;
        self.check_identity().await?;
        Ok(folder.stored_name(self.database().await?).into())
    }

    /// Fails if the process has halted, or this one bucket has turned out to be of no use.
    pub fn check_may_send(&self) -> Result<()> {
        self.shared.unusable.get().cloned().map_or_else(|| self.check_not_halted(), Err)
    }

    /// If `error` is [fatal](Error::is_fatal), makes every later request fail with it.
    pub fn halt_if_fatal(&self, error: &Error) {
        if error.is_fatal() && self.database.halted.set(error.clone()).is_ok() {
            tracing::error!(%error, "this process will not use the bucket again");
        }
    }

    /// The logs that this process has seen retired.
    pub fn retired_logs(&self) -> &crate::RetiredLogs {
        &self.database.retired_logs
    }

    /// Fails if a fatal error has occurred.
    pub fn check_not_halted(&self) -> Result<()> {
        self.database.halted.get().cloned().map_or(Ok(()), Err)
    }

    /// Waits for a fatal error.
    pub async fn halted(&self) -> Error {
        self.database.halted.wait().await.clone()
    }
}
