//! A database with one writer, and replicas whose link and disk a test controls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env, Host, ObjectKey, Prefix};
use tidemark_compactor::Compactor;
use tidemark_crdt::{Batch, Change, Json, Op, RowKey};
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Config, Hold, Replica, RequestOptions};
use tokio::time::sleep;

pub const SECOND: Duration = Duration::from_secs(1);

/// Keeps all work on the test's thread, so that the virtual clock waits for it.
struct OneThread(AtomicU64);

#[allow(clippy::disallowed_methods, reason = "this is the tests' machine")]
impl Host for OneThread {
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0.fetch_add(1, Ordering::Relaxed).to_le_bytes())
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

pub struct Database {
    pub env: Env,
    store: Arc<dyn ObjectStore>,
    writer: Replica,
    _compactor: Option<Compactor>,
}

impl Database {
    pub async fn start(settings: Settings, has_compactor: bool) -> Self {
        let env = Env::new(Arc::new(OneThread(AtomicU64::new(0))));
        let wait = Duration::from_millis(10);
        let delays = ThrottleConfig {
            wait_get_per_call: wait,
            wait_put_per_call: wait,
            ..Default::default()
        };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), delays));
        let bucket = Bucket::new(store.clone(), env.clone());
        tidemark_bucket::init(&bucket, settings).await.unwrap();
        let mut compactor = None;
        if has_compactor {
            let compaction = CompactionOptions::COMPACTOR;
            let config =
                tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction };
            compactor =
                Some(Compactor::start(bucket.clone(), bucket.clone(), config).await.unwrap());
        }
        let disk = Bucket::local(Arc::new(InMemory::new()), env.clone());
        let writer = Replica::start(bucket, disk, hot(256 << 20)).await.unwrap();
        writer.ready().await;
        Self { env, store, writer, _compactor: compactor }
    }

    pub async fn replica(
        &self,
        disk: Arc<dyn ObjectStore>,
        config: Config,
    ) -> (Replica, Arc<Link>) {
        let link = Arc::new(Link {
            store: self.store.clone(),
            range_delay: Mutex::default(),
            range_gets: 0.into(),
            refuses_ranges: false.into(),
            last_tide: u64::MAX.into(),
        });
        let bucket = Bucket::new(link.clone(), self.env.clone());
        let disk = Bucket::local(disk, self.env.clone());
        let replica = Replica::start(bucket, disk, config).await.unwrap();
        replica.ready().await;
        (replica, link)
    }

    /// How many objects the bucket has in `folder`.
    pub async fn count(&self, folder: Prefix) -> usize {
        let bucket = Bucket::new(self.store.clone(), self.env.clone());
        bucket.manifest().await.unwrap();
        bucket.list(folder, usize::MAX).await.unwrap().len()
    }

    /// Sets each of `rows` to a text of `bytes` that compresses only by half.
    pub async fn set(&self, rows: impl IntoIterator<Item = RowKey>, bytes: usize) {
        let set = |row| {
            let words = (0..bytes / 16).map(|_| format!("{:016x}", self.env.random()));
            let value = Json::of(&words.collect::<String>()).unwrap();
            Op { row, change: Change::Set { field: "f".into(), value } }
        };
        let batch = Batch::new(rows.into_iter().map(set).collect()).unwrap();
        self.writer.write(batch, false, &RequestOptions::default()).await.unwrap();
    }
}

pub fn hot(memory: u64) -> Config {
    Config { hold: Hold::Hot, memory, ..Config::default() }
}

pub fn key(name: impl std::fmt::Display) -> RowKey {
    RowKey::new("t", &name.to_string()).unwrap()
}

/// A link to the bucket that delays only ranged GETs, so that its replica stays current.
#[derive(Debug)]
pub struct Link {
    store: Arc<dyn ObjectStore>,
    pub range_delay: Mutex<Duration>,
    pub range_gets: AtomicU64,
    pub refuses_ranges: AtomicBool,
    /// Reads of later tides wait until this is raised.
    pub last_tide: AtomicU64,
}

impl std::fmt::Display for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.store.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        if let Some((_, ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _))) =
            ObjectKey::parse_stored(at.as_ref())
        {
            while tide > self.last_tide.load(Ordering::Relaxed) {
                sleep(SECOND / 10).await;
            }
        }
        if options.range.is_some() {
            self.range_gets.fetch_add(1, Ordering::Relaxed);
            let delay = *self.range_delay.lock();
            sleep(delay).await;
            if self.refuses_ranges.load(Ordering::Relaxed) {
                let (path, source) = (at.to_string(), "403 Forbidden".into());
                return Err(object_store::Error::PermissionDenied { path, source });
            }
        }
        self.store.get_opts(at, options).await
    }

    async fn put_opts(&self, at: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.store.put_opts(at, body, opts).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(at, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}
