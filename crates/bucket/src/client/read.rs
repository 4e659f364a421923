//! Reading an object, a range of it, or its size.

use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStoreExt};
use tokio::time::Instant;

use super::class::RequestClass;
use super::download::Fetched;
use super::pool;
use super::priority::Patience;
use crate::damage::MAX_READS;
use crate::{Bucket, Error, ObjectKey, Result, Versioned};

impl Bucket {
    /// A whole object.
    pub async fn get(&self, key: ObjectKey) -> Result<Option<Bytes>> {
        Ok(self.get_versioned(key).await?.map(|got| got.value))
    }

    /// A whole slot, for a reader of old tides. It is asked for as a range, so that it takes no
    /// connection from the reader of the newest.
    pub async fn get_without_priority(&self, key: ObjectKey) -> Result<Option<Bytes>> {
        let options = GetOptions { range: Some((0..).into()), ..GetOptions::default() };
        Ok(self.fetch(key, options).await?.found().map(|got| got.value))
    }

    /// A whole object and its revision.
    pub async fn get_versioned(&self, key: ObjectKey) -> Result<Option<Versioned<Bytes>>> {
        let shared = self.shared.sender.downloads.wait_for_shared(&self.path(key).await?).await;
        let if_none_match = shared.as_ref().and_then(|body| body.revision.0.e_tag.clone());
        Ok(match self.fetch(key, GetOptions { if_none_match, ..GetOptions::default() }).await? {
            Fetched::Unchanged => shared,
            fetched => fetched.found(),
        })
    }

    /// A whole object, unless `accepts` rejects its size. Its body is then not downloaded.
    pub async fn get_if(
        &self,
        key: ObjectKey,
        accepts: impl Fn(u64) -> bool,
    ) -> Result<Option<Bytes>> {
        let fetched = self.fetch_if(key, GetOptions::default(), accepts).await?;
        Ok(fetched.found().map(|got| got.value))
    }

    /// The size of an object.
    pub async fn head(&self, key: ObjectKey) -> Result<Option<u64>> {
        let path = self.path(key).await?;
        let attempt = || async {
            match self.size_of(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                other => Ok(Some(other?)),
            }
        };
        let class = RequestClass::read_of(key);
        let size =
            self.read_patiently(|| self.shared.sender.send_hedged(class, 0, attempt)).await?;
        if size.is_none() {
            self.check_identity().await?;
        }
        Ok(size)
    }

    /// As [`Self::head`], but quicker, since the store reads no byte of the object. `None` does not
    /// show that the object is absent: the bucket, or a gateway's route, may be missing instead.
    pub async fn head_expected(&self, key: ObjectKey) -> Result<Option<u64>> {
        let (path, mut options) = (self.path(key).await?, GetOptions::new().with_head(true));
        options.extensions.insert(pool::ExpectsObject);
        let attempt = || async {
            match self.get_once(&path, options.clone()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                other => Ok(Some(other?.meta.size)),
            }
        };
        self.shared.sender.send_hedged(RequestClass::read_of(key), 0, attempt).await
    }

    /// Asks for the size of `key` once, so that no retry or hedge hides a failure.
    pub async fn rehearse_read(&self, key: ObjectKey) -> Result<()> {
        let path = self.path(key).await?;
        self.shared.sender.count_requests(RequestClass::read_of(key), 1);
        match self.shared.sender.with_timeout(0, self.size_of(&path)).await? {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Over HTTP this is a GET of one byte. The answer to a HEAD has no body, so its 404 does not
    /// say whether the object is missing, or the bucket, or a gateway's route.
    async fn size_of(&self, path: &Path) -> object_store::Result<u64> {
        if self.shared.is_http {
            let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
            match self.get_once(path, options).await {
                // An empty object has no first byte.
                Err(error @ object_store::Error::Generic { .. }) if is_about_range(&error) => {}
                answer => return Ok(answer?.meta.size),
            }
        }
        Ok(self.shared.store.head(path).await?.size)
    }

    /// A byte range of an object that is expected to exist.
    pub async fn get_range(&self, key: ObjectKey, range: Range<u64>) -> Result<Bytes> {
        let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
        for _ in 0..MAX_READS {
            let error = match self.fetch(key, options.clone()).await.map(Fetched::found) {
                Ok(Some(got)) if got.value.len() as u64 == range.end - range.start => {
                    return Ok(got.value);
                }
                Ok(Some(_)) => None,
                Ok(None) => return Err(Error::Gone(key)),
                Err(error) if is_about_range(&error) => Some(error),
                Err(error) => return Err(error),
            };
            // An answer may have been cut short on its way, so only the size shows damage.
            if self.head(key).await?.is_some_and(|size| size < range.end) {
                return Err(Error::corrupt(key, "it is truncated"));
            }
            error.map_or(Ok(()), Err)?;
        }
        Err(Error::Unreachable(format!("each download of {key} ends early")))
    }

    /// One GET or HEAD, with no timeout or retry.
    pub(super) async fn get_once(
        &self,
        path: &Path,
        options: GetOptions,
    ) -> object_store::Result<GetResult> {
        match &self.shared.direct_reads {
            Some(direct) => Box::pin(direct.get(&*self.shared.store, path, options)).await,
            None => self.shared.store.get_opts(path, options).await,
        }
    }

    pub(super) async fn fetch(&self, key: ObjectKey, options: GetOptions) -> Result<Fetched> {
        self.fetch_if(key, options, |_| true).await
    }

    async fn fetch_if(
        &self,
        key: ObjectKey,
        options: GetOptions,
        accepts: impl Fn(u64) -> bool,
    ) -> Result<Fetched> {
        let path = self.path(key).await?;
        let attempt = || async {
            match self.get_once(&path, options.clone()).await {
                Ok(answer) => Ok(Ok(answer)),
                Err(object_store::Error::NotFound { .. }) => Ok(Err(Fetched::Missing)),
                Err(object_store::Error::NotModified { .. }) => Ok(Err(Fetched::Unchanged)),
                Err(error) => Err(error.into()),
            }
        };
        let is_range = options.range.is_some();
        let class = if is_range { RequestClass::RangeRead } else { RequestClass::read_of(key) };
        let ask = || self.shared.sender.send_hedged(class, 0, attempt);
        let bodies = &self.shared.sender.downloads;
        let is_entry =
            !is_range && matches!(key.original(), ObjectKey::Segment(_) | ObjectKey::Tide(..));
        let once = || async {
            let began = Instant::now();
            let answer = self.read_patiently(ask).await?;
            // Only compactors ask, and their merges are persistent.
            if is_range && self.patience != Patience::Usual {
                self.shared.sender.monitor().file_reads.record(began.elapsed());
            }
            self.require_date()?;
            match answer {
                Ok(answer) if !accepts(answer.meta.size) => Ok(Ok(Fetched::Rejected)),
                Ok(answer) if is_entry => {
                    let object = answer.meta.clone();
                    Ok(bodies
                        .receive_shared(object, Box::pin(self.download(class, answer, ask)))
                        .await)
                }
                Ok(answer) => Ok(self.download(class, answer, ask).await),
                Err(Fetched::Missing) => self.check_identity().await.map(|()| Ok(Fetched::Missing)),
                Err(unchanged) => Ok(Ok(unchanged)),
            }
        };
        match once().await? {
            Err(_) => once().await?,
            fetched => fetched,
        }
    }
}

/// `object_store` has no error of its own for a range that starts past the end.
fn is_about_range(error: &impl ToString) -> bool {
    let text = error.to_string().to_lowercase();
    text.contains(" range") || text.contains("content-range")
}
