//! The one seam to the object store.
//!
//! Every call here is retried a few times and hedged when it is slow, so any request may reach the
//! store more than once. A conditional write that reports failure may therefore have collided
//! with *itself*. Only success is ever certain, and callers are written that way.

mod class;
mod clock;
mod connect;
mod credentials;
mod database;
mod date;
mod hedge;
mod http;
mod list;
mod manifest;
mod monitor;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt};
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::time::Instant;

use self::class::RequestClass;
pub use self::clock::{InvalidClock, check_clock, while_clock_is_valid};
use self::database::Database;
pub use self::date::StoreClock;
use self::hedge::Sender;
pub use self::list::Listing;
use crate::format::RequestCounts;
use crate::{Env, Error, Key, Result};

/// S3's limit on keys in one listing page, and in one bulk delete.
const PAGE: usize = 1000;
/// The round trip from which a bucket counts as far.
const FAR: Duration = Duration::from_millis(180);

/// Identifies one state of an object, for compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revision(UpdateVersion);

/// Something read from the bucket, and the revision it had.
#[derive(Clone, Debug)]
pub struct Versioned<T> {
    /// What was read.
    pub value: T,
    /// What to name in order to replace it.
    pub revision: Revision,
}

/// An entry of a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The object.
    pub key: Key,
    /// Its bytes, which is how a listing tells a seal from data.
    pub size: u64,
}

/// A database's part of an object store. Clones share connections and what they have learnt.
#[derive(Clone)]
pub struct Bucket(Arc<Shared>, Arc<Database>);

struct Shared {
    store: Arc<dyn ObjectStore>,
    env: Env,
    sender: Sender,
    /// Absent for a store that is not reached by HTTP.
    clock: Option<StoreClock>,
    /// Set once a request has been sent by the standard HTTP client, in place of the pool.
    lacks_pool: Arc<AtomicBool>,
}

impl Bucket {
    /// The database at the root of `store`, across a network. This machine's wall clock stands in
    /// for the store's, so nothing checks it. Servers use [`Self::connect`].
    pub fn new(store: Arc<dyn ObjectStore>, env: Env) -> Self {
        Self::with_lanes(store, env, None, false)
    }

    /// As [`Self::new`], for a `store` that reports the dates of its answers to `clock`.
    pub fn with_clock(store: Arc<dyn ObjectStore>, env: Env, clock: StoreClock) -> Self {
        Self::with_lanes(store, env, Some(clock), false)
    }

    /// A store on this machine's disk, whose requests are neither hedged nor counted.
    pub fn local(store: Arc<dyn ObjectStore>, env: Env) -> Self {
        Self::with_lanes(store, env, None, true)
    }

    /// A [local](Self::local) store again, behind the layer that `wrap` puts on it.
    pub fn wrap_local(
        &self,
        wrap: impl FnOnce(Arc<dyn ObjectStore>) -> Arc<dyn ObjectStore>,
    ) -> Self {
        Self::local(wrap(self.0.store.clone()), self.env().clone())
    }

    fn with_lanes(
        store: Arc<dyn ObjectStore>,
        env: Env,
        clock: Option<StoreClock>,
        is_local: bool,
    ) -> Self {
        let sender = Sender::new(env.clone(), is_local);
        let shared = Shared { store, env, sender, clock, lacks_pool: Arc::default() };
        Self(Arc::new(shared), Arc::default())
    }

    /// Makes these connections retry a throttled request for minutes. A server gives up at once and
    /// sheds the load, but a command that runs once has nobody to try again for it.
    pub fn waiting_out_throttling(self) -> Self {
        self.0.sender.wait_out_throttling();
        self
    }

    /// The process's clock, dice and scheduler.
    pub fn env(&self) -> &Env {
        &self.0.env
    }

    /// The least and the most that the store's clock shows now, in milliseconds since 1970.
    pub fn store_time_ms(&self) -> RangeInclusive<u64> {
        let Some(clock) = &self.0.clock else {
            let wall_clock_ms = self.env().wall_clock_ms();
            return wall_clock_ms..=wall_clock_ms;
        };
        clock.now_ms().unwrap_or(0..=u64::MAX)
    }

    /// Fails if no answer so far has had a date. Every process begins with a GET, and so finds out.
    fn require_date(&self) -> Result<()> {
        if self.0.clock.as_ref().is_some_and(|clock| clock.now_ms().is_none()) {
            let why = "the store's answers have no valid `Date` header, which Tidemark needs in \
                       order to check this machine's clock; if there is a proxy, let it pass";
            return Err(Error::Misconfigured(why.into()));
        }
        Ok(())
    }

    /// The usual time from sending a read to hearing back.
    pub fn round_trip(&self) -> Duration {
        self.0.sender.monitor().median(RequestClass::TideRead)
    }

    /// About the least time that a read takes: how far away the bucket is, however busy.
    pub fn distance(&self) -> Duration {
        self.0.sender.monitor().min_rtt().unwrap_or_default()
    }

    /// Whether the connection pool bounds new connections. It does not behind a proxy, for example.
    pub fn has_pool(&self) -> bool {
        !self.0.lacks_pool.load(Ordering::Relaxed)
    }

    /// When a read was last answered, if only with "no such object".
    pub fn last_read(&self) -> Option<Instant> {
        self.0.sender.monitor().last_read()
    }

    /// Whether the bucket is so far away that this process is among the last to see a write, and
    /// that a second round trip would be felt by everyone.
    pub fn is_far(&self) -> bool {
        self.distance() >= FAR
    }

    /// Whether a noticeable share of recent answers came much later than usual.
    pub fn is_erratic(&self) -> bool {
        self.0.sender.monitor().is_erratic()
    }

    /// Whether the store is turning more than the odd read away, because it has too many.
    pub fn is_throttling_reads(&self) -> bool {
        self.0.sender.monitor().is_throttling(false)
    }

    /// Whether the store is turning more than the odd write away.
    pub fn is_throttling_writes(&self) -> bool {
        self.0.sender.monitor().is_throttling(true)
    }

    /// Waits until a read has been throttled since this last returned. It is for one waiter.
    pub async fn read_throttled(&self) {
        self.0.sender.read_throttled.notified().await;
    }

    /// The requests since the last call, by any clone.
    pub fn take_request_counts(&self) -> RequestCounts {
        self.0.sender.monitor().take_counts()
    }

    /// How much longer than the median all but the slowest few segments have taken to store.
    pub fn segment_jitter(&self) -> Duration {
        self.0.sender.monitor().latencies(RequestClass::SegmentWrite).jitter(0.95)
    }

    /// The time within which nearly all GETs and HEADs of slots like `key` are answered.
    pub(crate) fn slow_read_time(&self, key: Key) -> Duration {
        self.0.sender.monitor().hedge_delay(RequestClass::read_of(key))
    }

    /// A whole object.
    pub async fn get(&self, key: Key) -> Result<Option<Bytes>> {
        Ok(self.get_versioned(key).await?.map(|got| got.value))
    }

    /// A whole object and its revision.
    pub async fn get_versioned(&self, key: Key) -> Result<Option<Versioned<Bytes>>> {
        self.fetch(key, GetOptions::default()).await.map(Fetched::found)
    }

    /// The size of an object.
    pub async fn head(&self, key: Key) -> Result<Option<u64>> {
        let path = self.path(key).await?;
        let attempt = || async {
            match self.0.store.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                other => Ok(Some(other?.size)),
            }
        };
        self.0.sender.send_hedged(RequestClass::read_of(key), 0, attempt).await
    }

    /// Part of an object that should be there.
    pub async fn get_range(&self, key: Key, range: Range<u64>) -> Result<Bytes> {
        let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
        let truncated = || Error::corrupt(key, "it is truncated");
        match self.fetch(key, options).await.map(Fetched::found) {
            Ok(Some(got)) if got.value.len() as u64 == range.end - range.start => Ok(got.value),
            Ok(Some(_)) => Err(truncated()),
            Ok(None) => Err(Error::Gone(key)),
            // `object_store` has no error of its own for a range that starts past the end.
            Err(error) if error.to_string().to_lowercase().contains("range") => {
                let is_short = self.head(key).await?.is_some_and(|size| size < range.end);
                Err(if is_short { truncated() } else { error })
            }
            Err(error) => Err(error),
        }
    }

    async fn fetch(&self, key: Key, options: GetOptions) -> Result<Fetched> {
        let path = self.path(key).await?;
        let attempt = || async {
            match self.0.store.get_opts(&path, options.clone()).await {
                Ok(answer) => Ok(Ok(answer)),
                Err(object_store::Error::NotFound { .. }) => Ok(Err(Fetched::Missing)),
                Err(object_store::Error::NotModified { .. }) => Ok(Err(Fetched::Unchanged)),
                Err(error) => Err(error.into()),
            }
        };
        let is_range = options.range.is_some();
        let class = if is_range { RequestClass::RangeRead } else { RequestClass::read_of(key) };
        // Only the wait for the first byte is hedged, so a large body is never fetched twice.
        let once = || async {
            let answer = self.0.sender.send_hedged(class, 0, attempt).await?;
            self.require_date()?;
            match answer {
                Ok(answer) => Ok(self.download(answer).await),
                Err(nothing) => Ok::<_, Error>(Ok(nothing)),
            }
        };
        match once().await? {
            Err(_) => once().await?,
            fetched => fetched,
        }
    }

    async fn download(&self, answer: GetResult) -> Result<Fetched> {
        let (e_tag, version) = (answer.meta.e_tag.clone(), answer.meta.version.clone());
        // Copied, since a slice of the connection's buffer would keep all of that buffer alive.
        let expected = answer.range.end - answer.range.start;
        let mut body = BytesMut::with_capacity(expected.min(1 << 28) as usize);
        let mut chunks = answer.into_stream();
        while let Some(chunk) = self.0.sender.with_timeout(0, chunks.try_next()).await?? {
            body.extend_from_slice(&chunk);
        }
        self.0.sender.count_bytes(RequestClass::OtherRead, body.len());
        let revision = Revision(UpdateVersion { e_tag, version });
        Ok(Fetched::Found(Versioned { value: body.freeze(), revision }))
    }

    /// Stores an object whatever is there. For keys that only ever get these bytes.
    pub async fn put(&self, key: Key, body: Bytes) -> Result<()> {
        self.store(key, body, PutMode::Overwrite).await.map(drop)
    }

    /// Stores an object if there is none. `false` means that the store said there was one.
    pub async fn create(&self, key: Key, body: Bytes) -> Result<bool> {
        Ok(self.store(key, body, PutMode::Create).await?.is_some())
    }

    /// Replaces an object if it is still at `revision`. `None` means that the store said it was not.
    pub async fn swap(&self, key: Key, body: Bytes, old: &Revision) -> Result<Option<Revision>> {
        self.store(key, body, PutMode::Update(old.0.clone())).await
    }

    async fn store(&self, key: Key, body: Bytes, mode: PutMode) -> Result<Option<Revision>> {
        let attempt = || self.store_once(key, &body, mode.clone());
        self.0.sender.send_hedged(RequestClass::write_of(key), body.len(), attempt).await
    }

    async fn store_once(&self, key: Key, body: &Bytes, mode: PutMode) -> Result<Option<Revision>> {
        use object_store::Error::{AlreadyExists, Precondition};
        self.0.sender.count_bytes(RequestClass::write_of(key), body.len());
        let conditional = mode != PutMode::Overwrite;
        let path = self.path(key).await?;
        match self.0.store.put_opts(&path, body.clone().into(), mode.into()).await {
            Ok(stored) => Ok(Some(Revision(stored.into()))),
            Err(AlreadyExists { .. } | Precondition { .. }) if conditional => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Stores an object if there is none, and returns whichever bytes hold the key.
    pub(crate) async fn create_or_get(&self, key: Key, body: &Bytes) -> Result<Bytes> {
        // One attempt is both steps, so that a hedge which collides with the slow original does not
        // cancel it.
        let attempt = || async {
            if self.store_once(key, body, PutMode::Create).await?.is_some() {
                return Ok(body.clone());
            }
            let conflict = || Error::Unreachable(format!("a conflict at {key} stored nothing"));
            self.get(key).await?.ok_or_else(conflict)
        };
        self.0.sender.send_hedged(RequestClass::write_of(key), body.len(), attempt).await
    }

    /// Deletes objects, in bulk. One that is not there counts as deleted.
    pub async fn delete(&self, keys: &[Key]) -> Result<()> {
        for keys in keys.chunks(PAGE) {
            let attempt = || async {
                let mut paths = Vec::new();
                for &key in keys {
                    paths.push(Ok(self.path(key).await?));
                }
                let mut results = self.0.store.delete_stream(futures::stream::iter(paths).boxed());
                while let Some(result) =
                    self.0.sender.with_timeout(keys.len() << 14, results.next()).await?
                {
                    match result {
                        Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                        Err(error) => return Err(error.into()),
                    }
                }
                Ok(())
            };
            self.0.sender.retry(RequestClass::Delete, attempt).await?;
        }
        Ok(())
    }
}

enum Fetched {
    Found(Versioned<Bytes>),
    Missing,
    Unchanged,
}

impl Fetched {
    fn found(self) -> Option<Versioned<Bytes>> {
        match self {
            Self::Found(found) => Some(found),
            Self::Missing | Self::Unchanged => None,
        }
    }
}
