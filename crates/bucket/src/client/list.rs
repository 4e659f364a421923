//! Listing a folder page by page. After a failure, a listing goes on from its last key.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::ObjectMeta;
use object_store::path::Path;

use super::PAGE_SIZE;
use super::class::RequestClass;
use crate::{Bucket, Error, Listed, ObjectKey, Prefix, Result};

type Objects = BoxStream<'static, object_store::Result<ObjectMeta>>;

/// A listing in progress, in the order of the objects' names.
pub struct Listing {
    bucket: Bucket,
    folder: Prefix,
    /// The name of the last object taken from the store.
    after: Option<Path>,
    /// The open request, and the number of objects that it has given.
    request: Option<(Objects, usize)>,
    /// The objects of the next page that have come so far.
    page: Vec<Listed>,
    is_ordered: bool,
    has_ended: bool,
}

impl Bucket {
    /// Starts a listing of Tidemark's objects in `folder`. Sends nothing yet.
    pub fn listing(&self, folder: Prefix) -> Listing {
        Listing {
            bucket: self.clone(),
            folder,
            after: None,
            request: None,
            page: Vec::new(),
            is_ordered: true,
            has_ended: false,
        }
    }

    /// The first `limit` of Tidemark's objects in `folder`.
    pub async fn list(&self, folder: Prefix, limit: usize) -> Result<Vec<Listed>> {
        self.listing(folder).take(limit).await
    }

    /// As [`Self::list`], for the objects whose names sort after that of `key`.
    pub async fn list_after(
        &self,
        folder: Prefix,
        key: ObjectKey,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        Listing { after: Some(self.path(key).await?), ..self.listing(folder) }.take(limit).await
    }
}

impl Listing {
    /// The next objects, as many as one bulk delete takes, or `None` at the end.
    ///
    /// After an error this can be called again, and then neither skips nor repeats an object.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Listed>>> {
        Ok(Some(self.take(PAGE_SIZE).await?).filter(|page| !page.is_empty()))
    }

    async fn take(&mut self, limit: usize) -> Result<Vec<Listed>> {
        let (bucket, mut failures) = (self.bucket.clone(), 0);
        while self.page.len() < limit && !self.has_ended {
            match self.advance().await {
                // Each page has its own attempts, so a listing of any length can succeed.
                Ok(()) => failures = 0,
                Err(error) => {
                    (self.request, failures) = (None, failures + 1);
                    bucket.shared.sender.wait_to_retry(RequestClass::List, error, failures).await?;
                }
            }
        }
        Ok(std::mem::take(&mut self.page))
    }

    /// Takes one object from the store.
    async fn advance(&mut self) -> Result<()> {
        if self.request.is_none() {
            self.request = Some((self.send().await?, 0));
        }
        let (objects, given) = self.request.as_mut().expect("a request was just sent");
        let next = self.bucket.shared.sender.with_timeout(0, objects.try_next()).await??;
        let Some(ObjectMeta { location, size, .. }) = next else {
            self.has_ended = true;
            return Ok(());
        };
        *given += 1;
        self.bucket
            .shared
            .sender
            .count_requests(RequestClass::List, usize::from(given.is_multiple_of(PAGE_SIZE)));
        self.page.extend(
            ObjectKey::parse_stored(location.as_ref()).map(|(_, key)| Listed { key, size }),
        );
        self.is_ordered &= self.after.as_ref().is_none_or(|last| *last < location);
        self.after = Some(location);
        Ok(())
    }

    async fn send(&mut self) -> Result<Objects> {
        if !self.is_ordered {
            self.has_ended = true;
            let why = "a listing failed, and cannot go on because the store does not list in order";
            return Err(Error::Misconfigured(why.into()));
        }
        let prefix = self.bucket.folder_path(self.folder).await?;
        let store = &self.bucket.shared.store;
        self.bucket.shared.sender.count_requests(RequestClass::List, 1);
        let objects = match &self.after {
            Some(after) => store.list_with_offset(Some(&prefix), after),
            None => store.list(Some(&prefix)),
        };
        Ok(if self.bucket.shared.sender.is_local() { sorted(objects) } else { objects })
    }
}

/// A file system lists in no order, so its whole listing is read first.
fn sorted(objects: Objects) -> Objects {
    let sort = |mut all: Vec<ObjectMeta>| {
        all.sort_unstable_by(|a, b| a.location.cmp(&b.location));
        stream::iter(all).map(Ok)
    };
    objects.try_collect().map_ok(sort).try_flatten_stream().boxed()
}
