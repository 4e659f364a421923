//! Time limits on the requests to the replica's disk, so that a disk that hangs fails instead.
//!
//! A request to a file cannot be cancelled, and blocks a thread until the disk answers. So each
//! runs in a task that outlives its caller, and only a fixed number run at once. While one is
//! *overdue*, the others of its kind fail at once. While a read is overdue, all do. Callers handle
//! that as any other failure of the disk, and read from the bucket.

use std::fmt;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions,
    PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tidemark_bucket::{Env, Task};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, timeout};

/// The most requests in progress, and so the most threads that a hung disk can block.
const MAX_REQUESTS: usize = 64;
/// A read is overdue after this long, plus a second for each megabyte. A client waits for it.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for all other requests.
pub(super) const OTHER_TIMEOUT: Duration = Duration::from_secs(6);
/// An overdue read may be the fault of one file, so the disk is tried again after this long.
const PAUSE_AFTER_READ: Duration = Duration::from_secs(15);
/// Time is counted in steps, so that a pause of the process counts as only one.
const STEP: Duration = Duration::from_millis(250);

/// A store whose requests all end in time. Clones share it.
#[derive(Clone)]
pub(crate) struct TimedDisk {
    /// Empty until the disk has been opened.
    store: Arc<OnceLock<Arc<dyn ObjectStore>>>,
    env: Env,
    threads: Arc<Semaphore>,
    overdue: watch::Sender<Overdue>,
    tasks: Arc<Mutex<Vec<Task<()>>>>,
}

/// The requests that have failed for their callers, and have not ended yet.
#[derive(Default)]
struct Overdue {
    reads: usize,
    listings: usize,
    /// No change may overtake these: a write that ended late could undo a delete.
    changes: usize,
    last_read_at: Option<Instant>,
}

impl Overdue {
    /// Whether requests of `kind` fail at once. Only slow reads stop reads, since a read that fails
    /// costs the local snapshot.
    fn stops(&self, kind: Kind) -> bool {
        let is_recent = self.last_read_at.is_some_and(|at| at.elapsed() < PAUSE_AFTER_READ);
        self.reads + self.listings + self.changes == MAX_REQUESTS
            || self.reads > 0 && is_recent
            || kind == Kind::Listing && self.listings > 0
            || kind == Kind::Change && self.changes > 0
    }

    fn count_of(&mut self, kind: Kind) -> &mut usize {
        match kind {
            Kind::Read => &mut self.reads,
            Kind::Listing => &mut self.listings,
            Kind::Change => &mut self.changes,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Read,
    Listing,
    Change,
}

/// The result of `work`, unless the process has run for `limit` without it.
pub(crate) async fn within<F: Future + Unpin>(limit: Duration, work: &mut F) -> Option<F::Output> {
    for _ in 0..limit.as_millis() / STEP.as_millis() {
        if let Ok(result) = timeout(STEP, &mut *work).await {
            return Some(result);
        }
    }
    None
}

fn hung() -> Error {
    Error::Generic { store: "disk", source: "it does not answer".into() }
}

impl TimedDisk {
    /// Every request fails until `store` is set.
    pub fn new(store: Arc<OnceLock<Arc<dyn ObjectStore>>>, env: Env) -> Self {
        let threads = Arc::new(Semaphore::new(MAX_REQUESTS));
        Self { store, env, threads, overdue: Default::default(), tasks: Arc::default() }
    }

    /// Runs `request`, which moves `bytes`.
    async fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self,
        kind: Kind,
        bytes: u64,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T> {
        let not_open = || Error::Generic { store: "disk", source: "it is not open".into() };
        let request = request(self.store.get().ok_or_else(not_open)?.clone());
        let base = if kind == Kind::Read { READ_TIMEOUT } else { OTHER_TIMEOUT };
        let (limit, overdue) = (base + Duration::from_micros(bytes), self.overdue.clone());
        let thread = tokio::select! {
            biased;
            () = until_stopped(&overdue, kind) => return Err(hung()),
            thread = self.threads.clone().acquire_owned() => thread,
        };
        let (sender, answer) = oneshot::channel();
        self.keep(self.env.spawn(async move {
            run_to_end(request, kind, limit, overdue, sender).await;
            drop(thread);
        }));
        answer.await.map_err(|_| hung())?
    }

    fn keep(&self, task: Task<()>) {
        let mut tasks = self.tasks.lock();
        tasks.retain_mut(|task| task.now_or_never().is_none());
        tasks.push(task);
    }
}

async fn until_stopped(overdue: &watch::Sender<Overdue>, kind: Kind) {
    overdue.subscribe().wait_for(|overdue| overdue.stops(kind)).await.ok();
}

/// Runs `request`, and sends its result. After `limit`, or when its kind is stopped, it drops
/// `answer` instead, and counts the request in `overdue` until it ends.
async fn run_to_end<T>(
    request: impl Future<Output = T>,
    kind: Kind,
    limit: Duration,
    overdue: watch::Sender<Overdue>,
    answer: oneshot::Sender<T>,
) {
    let mut request = pin!(request);
    let is_late = tokio::select! {
        biased;
        result = within(limit, &mut request) => match result {
            Some(result) => return drop(answer.send(result)),
            None => true,
        },
        () = until_stopped(&overdue, kind) => false,
    };
    overdue.send_modify(|overdue| {
        if is_late && !overdue.stops(kind) {
            tracing::warn!(?limit, "the disk does not answer");
        }
        *overdue.count_of(kind) += 1;
        if is_late && kind == Kind::Read {
            overdue.last_read_at = Some(Instant::now());
        }
    });
    drop(answer);
    request.await;
    overdue.send_modify(|overdue| *overdue.count_of(kind) -= 1);
}

#[async_trait]
impl ObjectStore for TimedDisk {
    async fn put_opts(&self, at: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        let (at, bytes) = (at.clone(), body.content_length() as u64);
        let put =
            |store: Arc<dyn ObjectStore>| async move { store.put_opts(&at, body, opts).await };
        self.clone().run(Kind::Change, bytes, put).await
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        let bytes = match &options.range {
            Some(GetRange::Bounded(range)) => range.end.saturating_sub(range.start),
            _ => 0,
        };
        let at = at.clone();
        let get = |store: Arc<dyn ObjectStore>| async move {
            let is_head = options.head;
            let mut answer = store.get_opts(&at, options).await?;
            if is_head {
                return Ok(answer);
            }
            // So far the file has only been opened.
            let empty = GetResultPayload::Stream(stream::empty().boxed());
            let body = GetResult {
                payload: std::mem::replace(&mut answer.payload, empty),
                meta: answer.meta.clone(),
                range: answer.range.clone(),
                attributes: Default::default(),
                extensions: Default::default(),
            };
            let body = stream::iter([Ok(body.bytes().await?)]).boxed();
            Ok(GetResult { payload: GetResultPayload::Stream(body), ..answer })
        };
        self.clone().run(Kind::Read, bytes, get).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let disk = self.clone();
        let delete = move |path: Path| {
            let delete = |store: Arc<dyn ObjectStore>| async move {
                store.delete(&path).await.map(|()| path)
            };
            disk.clone().run(Kind::Change, 0, delete)
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list(prefix.as_ref()).try_collect::<Vec<_>>().await
        };
        let listed = self.clone().run(Kind::Listing, 0, list);
        listed.map_ok(|files| stream::iter(files).map(Ok)).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list_with_delimiter(prefix.as_ref()).await
        };
        self.clone().run(Kind::Listing, 0, list).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "uploads in parts have no time limit".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "copies have no time limit".into() })
    }
}

impl fmt::Display for TimedDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the replica's disk")
    }
}

impl fmt::Debug for TimedDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::{advance, sleep};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    async fn disk_with_reads_of(wait: Duration) -> TimedDisk {
        let slow = ThrottleConfig { wait_get_per_call: wait, ..Default::default() };
        let store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        store.put(&"file".into(), "bytes".into()).await.unwrap();
        TimedDisk::new(Arc::new(store.into()), Env::system(0))
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_disk_blocks_few_threads_and_is_used_again_when_it_answers() {
        let (disk, file) = (disk_with_reads_of(HOUR).await, &"file".into());
        for _ in 0..20 {
            let began = Instant::now();
            assert!(join_all((0..10).map(|_| disk.get(file))).await.iter().all(Result::is_err));
            assert!(began.elapsed() <= READ_TIMEOUT + STEP);
            sleep(2 * PAUSE_AFTER_READ).await;
        }
        assert_eq!(disk.tasks.lock().len(), MAX_REQUESTS);
        sleep(HOUR).await;
        disk.delete(file).await.unwrap();
    }

    async fn disk_with_writes_of(wait: Duration, reads: Duration) -> TimedDisk {
        let store = InMemory::new();
        store.put(&"file".into(), "bytes".into()).await.unwrap();
        let slow = ThrottleConfig {
            wait_put_per_call: wait,
            wait_get_per_call: reads,
            ..Default::default()
        };
        let store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(store, slow));
        TimedDisk::new(Arc::new(store.into()), Env::system(0))
    }

    /// A replica that is cut off has nowhere else to read.
    #[tokio::test(start_paused = true)]
    async fn reads_go_on_while_a_write_hangs() {
        let (disk, file) = (disk_with_writes_of(HOUR, Duration::ZERO).await, &"file".into());
        assert!(disk.put(&"other".into(), "bytes".into()).await.is_err());
        disk.get(file).await.unwrap();
        assert!(disk.delete(&"other".into()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn no_delete_overtakes_a_write_during_which_a_read_was_overdue() {
        let disk = disk_with_writes_of(OTHER_TIMEOUT - STEP, READ_TIMEOUT + STEP).await;
        let (file, new) = (&"file".into(), &"new".into());
        let (read, _) = tokio::join!(disk.get(file), disk.put(new, "bytes".into()));
        assert!(read.is_err());
        sleep(2 * STEP).await;
        while disk.delete(new).await.is_err() {
            sleep(STEP).await;
        }
        sleep(HOUR).await;
        assert_eq!(disk.list(None).count().await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_process_is_no_failure_of_the_disk() {
        let (disk, file) = (disk_with_reads_of(HOUR + 2 * STEP).await, &"file".into());
        let pause = async {
            sleep(STEP / 2).await;
            advance(HOUR).await;
        };
        assert!(tokio::join!(disk.get(file), pause).0.is_ok());
    }
}
