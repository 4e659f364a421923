//! A store in memory, and links to it that can be made to misbehave.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_bucket::format::Run;
use tidemark_bucket::sst::{Joined, KeyRange, Layer, Merge, Readahead};
use tidemark_bucket::{Bucket, Env, Host, Listed, Prefix};
use tidemark_crdt::{Row, RowKey, RowValue};
use tidemark_lsm::CompactionOptions;
use tokio::time::{Instant, sleep, sleep_until};

/// Files of a few dozen rows, so that a few hundred make a tree of many files and subcompactions.
pub const TINY: CompactionOptions = CompactionOptions {
    file_size: 600,
    readahead: Readahead { first: 2, max: 2, depth: 2 },
    ..CompactionOptions::COMPACTOR
};

const ONE_WAY: Duration = Duration::from_millis(10);

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

struct SeededHost(Mutex<SmallRng>);

#[allow(clippy::disallowed_methods, reason = "this is the tests' machine")]
impl Host for SeededHost {
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        self.0.lock().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

pub struct Rig {
    store: Arc<InMemory>,
    /// Reaches the store at once, and without fail.
    pub bucket: Bucket,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        let env = Env::new(Arc::new(SeededHost(Mutex::new(SmallRng::seed_from_u64(seed)))));
        let store = Arc::new(InMemory::new());
        Self { bucket: Bucket::local(store.clone(), env), store }
    }

    /// A client of its own, and the switches for its faults.
    pub fn link(&self) -> (Bucket, Arc<Mutex<Faults>>) {
        let link = Link { store: self.store.clone(), faults: Arc::default() };
        let faults = link.faults.clone();
        (Bucket::new(Arc::new(link), self.bucket.env().clone()), faults)
    }

    /// Every object, as an operator would copy them.
    pub async fn backup(&self) -> BTreeMap<Path, Bytes> {
        let mut objects = BTreeMap::new();
        for object in self.store.list(None).map(Result::unwrap).collect::<Vec<_>>().await {
            let bytes = self.store.get(&object.location).await.unwrap().bytes().await;
            objects.insert(object.location, bytes.unwrap());
        }
        objects
    }

    /// Makes the store hold exactly `objects`.
    pub async fn restore(&self, objects: &BTreeMap<Path, Bytes>) {
        for path in self.backup().await.keys() {
            self.store.delete(path).await.unwrap();
        }
        for (path, bytes) in objects {
            self.store.put(path, bytes.clone().into()).await.unwrap();
        }
    }

    pub async fn list(&self, folder: Prefix) -> Vec<Listed> {
        self.bucket.list(folder, usize::MAX).await.unwrap()
    }

    /// Every row that exists in `runs`, read as a replica would.
    pub async fn read(&self, runs: &[Run]) -> BTreeMap<RowKey, RowValue> {
        let layers = runs.iter().map(|run| Layer::of_run(&self.bucket, run));
        let readahead = Readahead { first: 256, max: 256, depth: 3 };
        let merge = Merge::open(self.bucket.env(), layers, &KeyRange::ALL, readahead).await;
        let (mut merge, mut rows) = (merge.unwrap(), BTreeMap::new());
        while let Some(versions) = merge.next().await.unwrap() {
            let key = versions.row_key().unwrap();
            let joined = versions.join(0).unwrap();
            let row = joined.clone().read_whole().await.unwrap();
            if joined.whole().is_none() {
                check_chunks(&key, joined, &row).await;
            }
            rows.extend(row.value(&key).map(|value| (key, value)));
        }
        rows
    }
}

/// Checks what `joined` says about its `row` without reading it whole.
async fn check_chunks(key: &RowKey, joined: Joined, row: &Row) {
    let size = row.value(key).map_or(0, |value| value.json_size());
    assert!(joined.min_visible_size() <= size as u64);
    let elements: Vec<_> = row.clone().into_elements().collect();
    let Some(middle) = elements.get(elements.len() / 2) else { return };
    let chunk = joined.read_from(middle.key().clone()).next().await.unwrap().unwrap();
    assert!(chunk.range.contains(middle.key()));
    assert_eq!(chunk.row, row.clone().restricted_to(&chunk.range));
}

#[derive(Debug, Default)]
pub struct Faults {
    /// Requests wait on their way to the store until then.
    pub held_until: Option<Instant>,
    /// PUTs of keys that start with this are stored, but their answers are lost.
    pub lose_answers: Option<&'static str>,
    /// PUTs of keys that start with this fail, and store nothing.
    pub reject_puts: Option<&'static str>,
    /// Each request for a listing fails after it has given this many objects.
    pub break_listings_after: Option<usize>,
    /// Listings wait on their way to the store until then, while other requests pass.
    pub listings_held_until: Option<Instant>,
    /// GETs and listings are answered with 404, as by a gateway that has no route to the store.
    pub has_no_route: bool,
    /// How many times each folder was listed.
    pub listings: BTreeMap<String, usize>,
}

#[derive(Clone, Debug)]
struct Link {
    store: Arc<InMemory>,
    faults: Arc<Mutex<Faults>>,
}

impl Link {
    async fn travel(self) -> Arc<InMemory> {
        let held_until = self.faults.lock().held_until;
        sleep_until(held_until.unwrap_or(Instant::now())).await;
        sleep(ONE_WAY).await;
        self.store
    }
}

fn failure(why: &str) -> object_store::Error {
    object_store::Error::Generic { store: "link", source: why.into() }
}

fn not_found(path: &Path) -> object_store::Error {
    object_store::Error::NotFound { path: path.to_string(), source: "no route".into() }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("link")
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, at: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let store = self.clone().travel().await;
        if self.faults.lock().reject_puts.is_some_and(|keys| at.as_ref().starts_with(keys)) {
            return Err(failure("the request was rejected"));
        }
        let stored = store.put_opts(at, body, how).await?;
        sleep(ONE_WAY).await;
        if self.faults.lock().lose_answers.is_some_and(|keys| at.as_ref().starts_with(keys)) {
            return Err(failure("the answer was lost"));
        }
        Ok(stored)
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        let answer = self.clone().travel().await.get_opts(at, how).await;
        sleep(ONE_WAY).await;
        if self.faults.lock().has_no_route {
            return Err(not_found(at));
        }
        answer
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.clone().travel().map(|store| store.delete_stream(paths)).flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        after: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (prefix, after) = (prefix.cloned().unwrap_or_default(), after.clone());
        let folder = prefix.parts().next().map(|top| top.as_ref().to_string()).unwrap_or_default();
        *self.faults.lock().listings.entry(folder).or_default() += 1;
        if self.faults.lock().has_no_route {
            return futures::stream::iter([Err(not_found(&prefix))]).boxed();
        }
        let limit = self.faults.lock().break_listings_after;
        let list = move |store: Arc<InMemory>| store.list_with_offset(Some(&prefix), &after);
        let live = sleep_until(self.faults.lock().listings_held_until.unwrap_or(Instant::now()));
        let link = self.clone();
        let objects = live.then(|()| link.travel()).map(list).flatten_stream().enumerate();
        let or_break = move |(given, object)| match limit {
            Some(limit) if given >= limit => Err(failure("the listing broke off")),
            _ => object,
        };
        objects.map(or_break).boxed()
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(at, how).await
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, how).await
    }
}
