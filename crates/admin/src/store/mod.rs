//! A database's objects as a command sees them: those of its home, or those of a quorum's places
//! together. So `export`, `verify` and `repair` are written once for both.
//!
//! In a quorum each request goes to every place, and one of them may be down (rule Q2 in
//! `docs/protocol.md`).
//!
//! - `ask` sends a request to the places, and says when one may be left out.
//! - `merge` says which place's answer stands for all. No I/O.
//! - `logs` reads segments and tides, and says what ends a log.
//! - `end` finds the end of a quorum's tides, although more keep coming.
//! - `files` finds the copies of a snapshot file.
//! - `moving` reads in both lists of places during a move, and begins again after one.
//! - `retries` repeats a read that has failed.

mod ask;
mod end;
mod files;
mod logs;
mod merge;
mod moving;
mod retries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, may_be_seal};
use tidemark_bucket::{
    Bucket, Env, Error, Listed, ObjectKey, Prefix, Result, Revision, Versioned, read_confirmed,
};
use tidemark_places::{Kind, Place, Places, Quorum};
use tokio::time::Instant;

use self::ask::{Check, Patience, Unheard};
pub(crate) use self::files::FileCopy;
pub(crate) use self::logs::Chain;
pub(crate) use self::merge::{Holding, Object};
use self::moving::OtherList;
pub(crate) use self::moving::{is_due_to_move, is_moving, refuse_during_move};
use self::retries::Retries;

/// The objects of one database. Clones share what they have noticed.
#[derive(Clone)]
pub struct Store {
    places: Places,
    /// See [`Self::across_move`].
    other: Option<OtherList>,
    unheard: Arc<Mutex<Unheard>>,
    /// The index of the last place that has left a request unanswered.
    left_out: Arc<Mutex<Option<usize>>>,
    patience: Patience,
    /// The objects that were read, and that a place had damaged or only one place had.
    weak: Arc<Mutex<BTreeSet<ObjectKey>>>,
    /// See [`Self::checking_later`].
    later_checks: Option<Arc<Mutex<Vec<Check>>>>,
    /// See [`Self::retrying`].
    retries: Option<Arc<Retries>>,
}

/// An object, with what it takes to [replace](Store::replace) it.
pub(crate) struct Held {
    pub value: Bytes,
    /// By the index of each place that has anything under the key.
    revisions: BTreeMap<usize, Revision>,
}

impl From<&Places> for Store {
    fn from(places: &Places) -> Self {
        Self {
            places: places.clone(),
            other: None,
            unheard: Arc::default(),
            left_out: Arc::default(),
            patience: Patience::UntilDown,
            weak: Arc::default(),
            later_checks: None,
            retries: None,
        }
    }
}

impl From<&Bucket> for Store {
    fn from(home: &Bucket) -> Self {
        Self::from(&Places::from(home))
    }
}

impl Store {
    pub(crate) fn places(&self) -> &Places {
        &self.places
    }

    /// See [`Places::home`].
    pub(crate) fn home(&self) -> &Bucket {
        self.places.home()
    }

    pub(crate) fn quorum(&self) -> Option<&Quorum> {
        self.places.quorum()
    }

    pub(crate) fn env(&self) -> &Env {
        self.places.env()
    }

    /// See [`Bucket::manifest`].
    #[crate::boxed]
    pub(crate) async fn manifest(&self) -> Result<Arc<Manifest>> {
        Ok(self.retry(|| self.home().manifest()).await?.value)
    }

    /// The same store, for a long command: it repeats a read that fails. A write is never repeated.
    pub fn retrying(self) -> Self {
        Self { retries: self.retries.or_else(|| Some(Retries::new().into())), ..self }
    }

    /// Runs a `read` that uses the clients directly, and repeats it if this store is [`Self::retrying`].
    pub(crate) async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        match &self.retries {
            Some(retries) => retries.run(self.env(), read).await,
            None => read().await,
        }
    }

    /// As [`Self::retry`], for a caller that goes on with a stream by itself after this `error`.
    pub(crate) async fn wait_to_repeat(
        &self,
        error: Error,
        first_failure: &mut Option<Instant>,
    ) -> Result<()> {
        let Some(retries) = &self.retries else { return Err(error) };
        retries.wait_to_repeat(self.env(), error, first_failure).await
    }

    /// The objects that have been read, and that a place had damaged or only one place had.
    pub(crate) fn weak_objects(&self) -> BTreeSet<ObjectKey> {
        self.weak.lock().clone()
    }

    /// What each place of `quorum` that answers has under `key`.
    #[crate::boxed]
    pub(crate) async fn read_each(
        &self,
        quorum: &Quorum,
        key: ObjectKey,
    ) -> Result<Vec<(Place, Option<Object>)>> {
        let kind = Kind::read_of(key);
        // Of any object but an entry or a file, the silent place may have a newer version.
        let is_found = |held: &Option<Object>| {
            kind != Kind::Read && held.as_ref().is_some_and(|it| it.holding == Holding::Entry)
        };
        self.ask_each_list(quorum, kind, |place| read_in(place, key), is_found).await
    }

    /// All of `folder`. An object has a seal's size if any place has a seal there.
    #[crate::boxed]
    pub(crate) async fn list(&self, folder: Prefix) -> Result<Vec<Listed>> {
        let Some(quorum) = self.quorum() else {
            return self.retry(|| self.home().list(folder, usize::MAX)).await;
        };
        let list = |place: Place| async move { place.bucket().list(folder, usize::MAX).await };
        let listings = self.ask_each_list(quorum, Kind::List, list, |_| false).await?;
        let mut all = Vec::from_iter(listings.into_iter().flat_map(|(_, listed)| listed));
        all.sort_unstable_by_key(|object| (object.key, object.size));
        all.dedup_by_key(|object| object.key);
        Ok(all)
    }

    /// The size of an object: the largest, if the places differ.
    pub(crate) async fn head(&self, key: ObjectKey) -> Result<Option<u64>> {
        Ok(self.sizes(key).await?.into_iter().max())
    }

    /// The size of the object in each place that has one.
    #[crate::boxed]
    async fn sizes(&self, key: ObjectKey) -> Result<Vec<u64>> {
        let Some(quorum) = self.quorum() else {
            return Ok(Vec::from_iter(self.retry(|| self.home().head(key)).await?));
        };
        let head = |place: Place| async move { place.bucket().head(key).await };
        let kind = Kind::read_of(key);
        let is_found = |size: &Option<u64>| {
            size.is_some_and(|it| {
                kind == Kind::FileRead || kind == Kind::TideRead && !may_be_seal(it)
            })
        };
        let sizes = self.ask_each_list(quorum, kind, head, is_found).await?;
        Ok(sizes.into_iter().filter_map(|(_, size)| size).collect())
    }

    pub(crate) async fn get(&self, key: ObjectKey) -> Result<Option<Bytes>> {
        Ok(self.get_versioned(key).await?.map(|held| held.value))
    }

    pub(crate) async fn get_versioned(&self, key: ObjectKey) -> Result<Option<Held>> {
        let Some(quorum) = self.quorum() else {
            let held =
                |Versioned { value, revision }| Held { value, revisions: [(0, revision)].into() };
            return Ok(self.retry(|| self.home().get_versioned(key)).await?.map(held));
        };
        let answers = self.read_each(quorum, key).await?;
        let objects = Vec::from_iter(answers.iter().map(|(_, object)| object.as_ref()));
        if merge::is_weak(&objects) {
            self.weak.lock().insert(key);
        }
        let revision = |(place, object): &(Place, Option<Object>)| {
            Some((place.index(), object.as_ref()?.stored.revision.clone()))
        };
        let revisions = answers.iter().filter_map(revision).collect();
        let merged = merge::merged(&objects, quorum.majority());
        let mut value = merged.map(|it| it.stored.value.clone());
        // A gatherer takes an entry from a twin too.
        if let Some(twin) = slot_twin(key)
            && merged.is_none_or(|it| it.holding > Holding::RepairSeal)
        {
            let twins = self.read_each(quorum, twin).await?.into_iter().filter_map(|it| it.1);
            if let Some(entry) = twins.into_iter().find(|it| it.holding == Holding::Entry) {
                self.weak.lock().insert(key);
                value = Some(entry.stored.value);
            }
        }
        Ok(value.map(|value| Held { value, revisions }))
    }

    /// The decoded object at `key`. Damage in transit is not taken for damage in the store.
    pub(crate) async fn read<T>(
        &self,
        key: ObjectKey,
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.quorum() {
            Some(_) => self.get(key).await?.map(decode).transpose(),
            None => {
                let read = || read_confirmed(self.home(), key, &decode);
                Ok(self.retry(read).await?.map(|(it, _)| it))
            }
        }
    }

    pub(crate) async fn put(&self, key: ObjectKey, bytes: Bytes) -> Result<()> {
        let Some(quorum) = self.quorum() else { return self.home().put(key, bytes).await };
        let put = |place: Place| {
            let bytes = bytes.clone();
            async move {
                place.bucket().put(key, bytes.clone()).await?;
                put_twin(place.bucket(), key, bytes).await
            }
        };
        self.ask(quorum, Kind::write_of(key), put).await.map(drop)
    }

    /// Stores an object where there is none. `false` means that some place said there was one.
    pub(crate) async fn create(&self, key: ObjectKey, bytes: Bytes) -> Result<bool> {
        self.swap(key, None, bytes).await
    }

    /// Puts `new` at `key` where that still holds `old`, and says whether `new` is there now.
    pub(crate) async fn replace(
        &self,
        key: ObjectKey,
        old: Option<Held>,
        new: Bytes,
    ) -> Result<bool> {
        // A failed condition may be due to our own earlier attempt.
        Ok(self.swap(key, old, new.clone()).await? || self.get(key).await? == Some(new))
    }

    async fn swap(&self, key: ObjectKey, old: Option<Held>, new: Bytes) -> Result<bool> {
        let swap = |index: usize, bucket: Bucket| {
            let (old, new) =
                (old.as_ref().and_then(|it| it.revisions.get(&index).cloned()), new.clone());
            let has_twins = self.quorum().is_some();
            async move {
                let is_swapped = bucket.swap_or_create(key, new.clone(), old).await?.is_some();
                if is_swapped && has_twins {
                    put_twin(&bucket, key, new).await?;
                }
                Ok(is_swapped)
            }
        };
        let Some(quorum) = self.quorum() else { return swap(0, self.home().clone()).await };
        let swaps =
            self.ask(quorum, Kind::write_of(key), |it| swap(it.index(), it.bucket().clone()));
        Ok(swaps.await?.iter().all(|&(_, is_swapped)| is_swapped))
    }

    pub(crate) async fn delete(&self, keys: &[ObjectKey]) -> Result<()> {
        match self.quorum() {
            Some(quorum) => {
                let twins = keys.iter().filter_map(|&key| slot_twin(key));
                quorum.delete(&Vec::from_iter(twins.chain(keys.iter().copied()))).await
            }
            None => self.home().delete(keys).await,
        }
    }
}

/// The twin of a tide's slot, or of its copy.
fn slot_twin(key: ObjectKey) -> Option<ObjectKey> {
    key.twin().filter(|_| matches!(key, ObjectKey::Tide(..) | ObjectKey::TideCopy(..)))
}

/// Makes the twin of a slot agree with the `bytes` that a command has put in that slot.
async fn put_twin(place: &Bucket, key: ObjectKey, bytes: Bytes) -> Result<()> {
    OptionFuture::from(slot_twin(key).map(|twin| place.put(twin, bytes))).await.unwrap_or(Ok(()))
}

/// Damage counts only if it comes twice with the same bytes, since `repair` overwrites it.
async fn read_in(place: Place, key: ObjectKey) -> Result<Option<Object>> {
    let (bucket, last) = (place.bucket(), Mutex::new(Bytes::new()));
    let decode = |bytes: &Bytes| {
        last.lock().clone_from(bytes);
        Holding::of(key, bytes)
    };
    let held =
        bucket.decode_or_confirm_damage(key, bucket.get_versioned(key).await?, decode).await?;
    Ok(held.map(|Versioned { value, revision }| Object {
        holding: value.unwrap_or(Holding::Damage),
        stored: Versioned { value: last.into_inner(), revision },
    }))
}
