//! What a process knows of its database's list of places, in a form that is cheap to watch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tokio::sync::Notify;
use tokio::time::Instant;

use super::Register;
use crate::format::{Manifest, PlaceList};
use crate::{Bucket, Versioned};

type Known = Option<(Versioned<Arc<Manifest>>, Instant)>;

#[derive(Default)]
pub(super) struct KnownPlaces {
    /// One more than the version of a quorum's list, or else zero.
    quorum: AtomicU64,
    was_home: AtomicBool,
    changed: Notify,
}

impl Bucket {
    /// The version of the newest known list of places, if that is a quorum. This takes no lock.
    pub fn quorum_version(&self) -> Option<u32> {
        let stored = self.database.known_places.quorum.load(Ordering::Acquire);
        stored.checked_sub(1).map(|version| version as u32)
    }

    /// Whether this client has known the database while that had a home.
    pub fn has_known_home(&self) -> bool {
        self.database.known_places.was_home.load(Ordering::Relaxed)
    }

    /// Waits until this process knows a manifest whose list of places `is_wanted`. Sends no request.
    pub async fn until_places(&self, is_wanted: impl Fn(&PlaceList) -> bool) -> Arc<Manifest> {
        loop {
            let changed = self.database.known_places.changed.notified();
            match self.known_manifest().filter(|(known, _)| is_wanted(&known.places)) {
                Some((known, _)) => return known,
                None => changed.await,
            }
        }
    }

    /// The register, once the database is known to be a quorum.
    pub(super) fn register(&self) -> Option<&dyn Register> {
        self.quorum_version().and(self.register.as_deref())
    }

    /// Replaces the newest known manifest with the one that `choose` picks, given that one.
    pub(super) fn update_known<E>(
        &self,
        choose: impl FnOnce(&Known) -> Result<Versioned<Arc<Manifest>>, E>,
    ) -> Result<(), E> {
        let (mut known, watched) = (self.database.manifest.lock(), &self.database.known_places);
        let newest = choose(&known)?;
        let list = &newest.value.places;
        let has_changed = known.as_ref().is_none_or(|(old, _)| old.value.places != *list);
        if list.is_quorum() {
            watched.quorum.store(u64::from(list.version) + 1, Ordering::Release);
        }
        watched.was_home.fetch_or(!list.is_quorum(), Ordering::Relaxed);
        let wakes = has_changed && list.is_quorum();
        *known = Some((newest, Instant::now()));
        drop(known);
        if wakes {
            watched.changed.notify_waiters();
        }
        Ok(())
    }
}
