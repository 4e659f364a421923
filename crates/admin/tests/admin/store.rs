//! A store in memory that asks the test before it serves a request.

use std::fmt;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};

pub enum Request {
    /// A GET, with its path.
    Get(String),
    /// A PUT, with its body.
    Put(Bytes),
}

/// What to do with a PUT. A GET is served, unless it is hidden.
pub enum Action {
    Pass,
    /// Apply the PUT twice, and return the second result.
    Duplicate,
    /// Store nothing, and report that its condition failed.
    Reject,
    /// Answer a GET with 404, although LIST shows the object.
    Hide,
}

pub struct Intercepted {
    inner: InMemory,
    denies_deletes: bool,
    hook: Box<dyn Fn(Request) -> BoxFuture<'static, Action> + Send + Sync>,
}

impl Intercepted {
    pub fn new<F: Future<Output = Action> + Send + 'static>(
        hook: impl Fn(Request) -> F + Send + Sync + 'static,
    ) -> Self {
        Self {
            inner: InMemory::new(),
            denies_deletes: false,
            hook: Box::new(move |request| hook(request).boxed()),
        }
    }

    /// Serves the objects of `inner`, which the test can also reach directly.
    pub fn over(self, inner: &InMemory) -> Self {
        Self { inner: inner.clone(), ..self }
    }

    /// Denies every delete, as a policy may.
    pub fn without_deletes(self) -> Self {
        Self { denies_deletes: true, ..self }
    }
}

impl fmt::Debug for Intercepted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.inner, f)
    }
}

impl fmt::Display for Intercepted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.inner, f)
    }
}

type Answer<T> = object_store::Result<T>;

#[async_trait]
impl ObjectStore for Intercepted {
    async fn put_opts(&self, at: &Path, body: PutPayload, how: PutOptions) -> Answer<PutResult> {
        match (self.hook)(Request::Put(body.clone().into())).await {
            Action::Pass | Action::Hide => {}
            Action::Duplicate => drop(self.inner.put_opts(at, body.clone(), how.clone()).await?),
            Action::Reject => {
                let (path, source) = (at.to_string(), "rejected by the test".into());
                return Err(object_store::Error::Precondition { path, source });
            }
        }
        self.inner.put_opts(at, body, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Answer<Box<dyn MultipartUpload>> {
        self.inner.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Answer<GetResult> {
        if let Action::Hide = (self.hook)(Request::Get(at.to_string())).await {
            let (path, source) = (at.to_string(), "hidden by the test".into());
            return Err(object_store::Error::NotFound { path, source });
        }
        self.inner.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, Answer<Path>>,
    ) -> BoxStream<'static, Answer<Path>> {
        if self.denies_deletes {
            let deny = |path: Answer<Path>| {
                let (path, source) = (path?.to_string(), "denied by the test".into());
                Err(object_store::Error::PermissionDenied { path, source })
            };
            return all.map(deny).boxed();
        }
        self.inner.delete_stream(all)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Answer<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Answer<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Answer<()> {
        self.inner.copy_opts(from, to, how).await
    }
}
