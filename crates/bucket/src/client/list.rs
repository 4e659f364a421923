//! Listing a folder, on a store that may list in any order, as an S3 directory bucket does.
//!
//! Callers get their objects sorted. The store's own order only saves requests, and is relied on
//! only after many names have come in order: a listing may then end early, and go on from its last
//! name after a failure. Any other listing is read to its end, and begins again after a failure.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::ObjectMeta;
use object_store::path::Path;

use super::class::RequestClass;
use super::{PAGE_SIZE, Shared};
use crate::{Bucket, Error, Listed, ObjectKey, Prefix, Result};

/// A store that gives this many names in order has sorted them.
const MIN_ORDERED_NAMES: usize = 256;

type Objects = BoxStream<'static, object_store::Result<ObjectMeta>>;

/// A listing in progress.
pub struct Listing {
    bucket: Bucket,
    folder: Prefix,
    /// Only the names after this one are wanted.
    after: Option<Path>,
    /// The open request, and the number of objects that it has given.
    request: Option<(Objects, usize)>,
    /// The objects that have come and have not been returned.
    page: BTreeMap<Path, Listed>,
    order: Order,
    has_ended: bool,
}

/// What the names so far have shown of the store's order.
enum Order {
    /// How many there were, and the last.
    Rising(usize, Path),
    None,
}

impl Order {
    fn new() -> Self {
        Self::Rising(0, Path::default())
    }

    fn record(&mut self, name: &Path) {
        *self = match self {
            Self::Rising(count, last) if &*last < name => Self::Rising(*count + 1, name.clone()),
            _ => Self::None,
        };
    }

    /// A name up to which the listing is complete.
    fn complete_to(&self) -> Option<&Path> {
        match self {
            Self::Rising(MIN_ORDERED_NAMES.., last) => Some(last),
            _ => None,
        }
    }
}

impl Bucket {
    /// Starts a listing of Tidemark's objects in `folder`. Sends nothing yet.
    pub fn listing(&self, folder: Prefix) -> Listing {
        Listing {
            bucket: self.clone(),
            folder,
            after: None,
            request: None,
            page: BTreeMap::new(),
            order: Order::new(),
            has_ended: false,
        }
    }

    /// The first `limit` of Tidemark's objects in `folder`, in the order of their names.
    pub async fn list(&self, folder: Prefix, limit: usize) -> Result<Vec<Listed>> {
        self.listing(folder).first(limit).await
    }

    /// As [`Self::list`], for the objects whose names sort after that of `key`.
    pub async fn list_after(
        &self,
        folder: Prefix,
        key: ObjectKey,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        Listing { after: Some(self.path(key).await?), ..self.listing(folder) }.first(limit).await
    }

    /// Fails if listings do not show the objects that exist, as when the endpoint puts those under
    /// other names. Every folder would then seem to be empty. The manifest serves as the test.
    ///
    /// This sends nothing once a listing has shown any object, and concludes nothing from a failure.
    async fn check_empty_listing(&self) -> Result<()> {
        let Shared { store, sender, are_listings_trusted, .. } = &*self.shared;
        if are_listings_trusted.load(Relaxed) {
            return Ok(());
        }
        let manifest = self.path(ObjectKey::Manifest).await?;
        let exists = async || matches!(self.head(ObjectKey::Manifest).await, Ok(Some(_)));
        // The manifest must be older than the listing.
        if !exists().await {
            return Ok(());
        }
        sender.count_requests(RequestClass::List, 1);
        let Ok(Ok(top)) = sender.with_timeout(0, store.list_with_delimiter(None)).await else {
            return Ok(());
        };
        if top.objects.iter().any(|object| object.location == manifest) {
            are_listings_trusted.store(true, Relaxed);
        } else if exists().await {
            return Err(Error::Misconfigured("the store has the manifest, but does not list it, so saved writes would be missed; \
                 check the endpoint and any gateway".into()));
        }
        Ok(())
    }
}

impl Listing {
    /// Some more objects, as many as one bulk delete takes, or `None` at the end.
    ///
    /// After an error this can be called again, and then skips no object. It may repeat some.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Listed>>> {
        self.read_until(|it| it.page.len() >= PAGE_SIZE).await?;
        let page = Vec::from_iter(std::mem::take(&mut self.page).into_values());
        Ok(Some(page).filter(|page| !page.is_empty()))
    }

    /// Leaves out the objects up to `key` that have not been returned yet, if that saves requests.
    pub async fn skip_to(&mut self, key: ObjectKey) -> Result<()> {
        let path = self.bucket.path(key).await?;
        if self.order.complete_to().is_some_and(|last| *last < path)
            && !self.bucket.shared.lists_only_from_start.load(Relaxed)
        {
            self.order.record(&path);
            self.request = None;
        }
        Ok(())
    }

    async fn first(mut self, limit: usize) -> Result<Vec<Listed>> {
        self.read_until(|it| it.page.len() >= limit && it.order.complete_to().is_some()).await?;
        Ok(self.page.into_values().take(limit).collect())
    }

    async fn read_until(&mut self, has_enough: impl Fn(&Self) -> bool) -> Result<()> {
        let (bucket, mut failures) = (self.bucket.clone(), 0);
        while !has_enough(self) && !self.has_ended {
            match self.advance().await {
                // Each page then has its own attempts, so a listing of any length can succeed.
                Ok(()) if self.order.complete_to().is_some() => failures = 0,
                Ok(()) => {}
                Err(error) => {
                    (self.request, failures) = (None, failures + 1);
                    if !self.has_learned_from(&error) {
                        let sender = &bucket.shared.sender;
                        sender.wait_to_retry(RequestClass::List, error, failures).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether `error` is the first to show that the store cannot start a listing after a key.
    fn has_learned_from(&self, error: &Error) -> bool {
        self.after.is_some()
            && error.to_string().contains("501 Not Implemented")
            && !self.bucket.shared.lists_only_from_start.swap(true, Relaxed)
    }

    /// Takes one object from the store.
    async fn advance(&mut self) -> Result<()> {
        if self.request.is_none() {
            self.request = Some((self.send().await?, 0));
        }
        let (objects, given) = self.request.as_mut().expect("a request was just sent");
        let sender = &self.bucket.shared.sender;
        let next = pin!(async { Ok(sender.with_timeout(0, objects.try_next()).await??) });
        let Some(ObjectMeta { location, size, .. }) =
            sender.attempts.run(RequestClass::List, next).await?
        else {
            Box::pin(self.bucket.check_empty_listing()).await?;
            self.has_ended = true;
            return Ok(());
        };
        self.bucket.shared.are_listings_trusted.store(true, Relaxed);
        *given += 1;
        sender.count_requests(RequestClass::List, usize::from(given.is_multiple_of(PAGE_SIZE)));
        if self.after.as_ref().is_none_or(|after| *after < location) {
            self.order.record(&location);
            if let Some((_, key)) = ObjectKey::parse_stored(location.as_ref()) {
                self.page.insert(location, Listed { key, size });
            }
        }
        Ok(())
    }

    async fn send(&mut self) -> Result<Objects> {
        match self.order.complete_to() {
            Some(last) => self.after = Some(last.clone()),
            None => self.order = Order::new(),
        }
        let (prefix, shared) = (self.bucket.folder_path(self.folder).await?, &self.bucket.shared);
        shared.sender.count_requests(RequestClass::List, 1);
        Ok(match self.after.as_ref().filter(|_| !shared.lists_only_from_start.load(Relaxed)) {
            Some(after) => shared.store.list_with_offset(Some(&prefix), after),
            None => shared.store.list(Some(&prefix)),
        })
    }
}
