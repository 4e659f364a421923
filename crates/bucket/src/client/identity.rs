//! Knowing that a bucket is the place of a quorum that it is taken for (rule Q29 in
//! `docs/protocol.md`).
//!
//! A URL does not say which store it is in. With a wrong endpoint it may lead to an empty prefix, which
//! would grant every write and deny every object. So a place's client fails every request until the
//! bucket has *shown* the database. A process begins by reading each place's manifest, and that is enough.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::BoxFuture;

use super::urls::location;
use super::variables::inherits_endpoint;
use crate::format::PlaceInfo;
use crate::{Bucket, Error, ObjectKey, Prefix, Result};

/// The place that a client is meant to reach.
pub(super) struct Identity {
    place: PlaceInfo,
    is_known: AtomicBool,
    has_warned: AtomicBool,
}

impl Bucket {
    /// The same client, which is of no use until its bucket is known to be `place`.
    pub fn expecting(self, place: &PlaceInfo) -> Self {
        let (is_known, has_warned) = Default::default();
        let identity = Identity { place: place.clone(), is_known, has_warned };
        Self { identity: Some(Arc::new(identity)), ..self }
    }

    /// Takes the bucket for its place from now on.
    pub fn trust_as_place(&self) {
        if let Some(identity) = self.in_doubt() {
            identity.is_known.store(true, Relaxed);
            self.database.identified.lock().push(identity.place.clone());
        }
    }

    /// Whether the bucket has ever shown the database to this process, or does so now.
    pub fn shows_database(&self) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move {
            if self.in_doubt().is_none() {
                return Ok(true);
            }
            // A place that has lost only its manifest still has copies under the database's id.
            let unchecked = self.unchecked();
            let is_shown = unchecked.fetch_published(None).await?.is_some()
                || !unchecked.list(Prefix::Copies, 1).await?.is_empty();
            if is_shown {
                self.trust_as_place();
            }
            Ok(is_shown)
        })
    }

    /// Whether a missing or wrong variable may have led this client to the store of the place `other`.
    pub async fn may_have_strayed_to(&self, other: &PlaceInfo) -> Result<bool> {
        let Some(Identity { place, .. }) = self.in_doubt().filter(|_| self.shared.is_http) else {
            return Ok(false);
        };
        let name_of = |it: &PlaceInfo| location(&it.url).map(|it| (it.0, it.1.into_iter().next()));
        // Otherwise the bucket's own name identifies it, in a cloud or at the endpoint that it was given.
        if name_of(place) != name_of(other) && !inherits_endpoint(&place.name) {
            return Ok(false);
        }
        let there = PlaceInfo { url: other.url.clone(), ..place.clone() };
        let found = async { self.connect_to_place(&there)?.head(ObjectKey::Manifest).await };
        match found.await.map_err(Error::at_first_contact) {
            Err(Error::Misconfigured(_)) => Ok(false),
            found => Ok(found?.is_some()),
        }
    }

    /// Fails unless the bucket is known to be the place that this client expects, if any.
    pub(super) async fn check_identity(&self) -> Result<()> {
        let Some(Identity { place, has_warned, .. }) = self.in_doubt() else { return Ok(()) };
        if self.shows_database().await? {
            return Ok(());
        }
        let (name, prefix) = (&place.name, PlaceInfo::variable_prefix(&place.name));
        let why = format!(
            "{place} shows nothing of this database, and does not count. Check the variables \
             {prefix}*, above all the endpoint. If they are right, {name} has been emptied or rolled \
             back; unless a compactor fills it again, run `tidemark repair --accept-loss`, or replace \
             it with `tidemark places set`"
        );
        if !has_warned.swap(true, Relaxed) {
            tracing::warn!(place = name, "{why}");
        }
        Err(Error::Unreachable(why))
    }

    /// The same client, for the requests that find out what its bucket is.
    pub fn unchecked(&self) -> Self {
        Self { identity: None, ..self.clone() }
    }

    fn in_doubt(&self) -> Option<&Identity> {
        let identity = self.identity.as_deref().filter(|it| !it.is_known.load(Relaxed))?;
        // All of a process's clients of one place have the same variables.
        let is_known = self.database.identified.lock().contains(&identity.place);
        identity.is_known.fetch_or(is_known, Relaxed);
        (!is_known).then_some(identity)
    }
}
