//! The way from one process of a trial to one place: it adds the distance, and counts the requests.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tokio::time::sleep;

use crate::cost::{Content, Counts, Route, Usage};

/// A timer fires this much late, on average.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Link {
    pub store: Arc<dyn ObjectStore>,
    pub round_trip: Duration,
    pub route: Route,
    pub usage: Arc<Mutex<Usage>>,
}

impl Link {
    fn count(&self, path: Option<&Path>, add: impl FnOnce(&mut Counts)) {
        let content = match path.and_then(|it| ObjectKey::parse_stored(it.as_ref())) {
            Some((_, ObjectKey::Segment(at))) => Content::Segment(at.log),
            Some((_, ObjectKey::Tide(..) | ObjectKey::TideCopy(..))) => Content::Tide,
            Some((_, ObjectKey::File(_) | ObjectKey::FileTwin(_))) => Content::File,
            _ => Content::Other,
        };
        add(self.usage.lock().entry((self.route, content)).or_default());
    }
}

/// Runs `request` between the two halves of a `round_trip`.
async fn delayed<T>(round_trip: Duration, request: impl Future<Output = T>) -> T {
    let Some(one_way) = (round_trip / 2).checked_sub(TIMER_LATENESS) else { return request.await };
    sleep(one_way).await;
    let answer = request.await;
    sleep(one_way).await;
    answer
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, at: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.count(Some(at), |counts| {
            counts.puts += 1.0;
            counts.bytes_up += body.content_length() as f64;
        });
        delayed(self.round_trip, self.store.put_opts(at, body, opts)).await
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        self.count(Some(at), |counts| counts.gets += 1.0);
        let has_body = !options.head;
        let found = delayed(self.round_trip, self.store.get_opts(at, options)).await?;
        let size = if has_body { found.range.end - found.range.start } else { 0 };
        self.count(Some(at), |counts| {
            counts.hits += 1.0;
            counts.downloads += f64::from(size == found.meta.size);
            counts.bytes_down += size as f64;
        });
        Ok(found)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.count(None, |counts| counts.lists += 1.0);
        let listed = delayed(self.round_trip, self.store.list(prefix).collect::<Vec<_>>());
        listed.map(stream::iter).flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.count(None, |counts| counts.lists += 1.0);
        delayed(self.round_trip, self.store.list_with_delimiter(prefix)).await
    }

    /// Deletes are free, and no write waits for one.
    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(paths)
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(at, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}
