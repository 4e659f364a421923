//! The object store client: [`Bucket`] adds timeouts, retries, hedged requests and congestion
//! control to `object_store`. All requests to the store go through it.
//!
//! Every call is retried a few times and hedged when it is slow, so any request may reach the store
//! more than once. A conditional write that reports failure may therefore have conflicted with its
//! own earlier attempt. Only success is certain, and callers must allow for that (rule L2 in
//! `docs/protocol.md`).
//!
//! - `read` has GET and HEAD, `direct` their fast path, and `write` has PUT and DELETE.
//! - `hedge` sends the attempts of a request, and `class` says what kind of request it is.
//! - `attempts` times each attempt, without its wait for a connection.
//! - `upload` and `download` hedge large bodies, by their progress.
//! - `race` stores a busy fleet's tides with several PUTs at once.
//! - `monitor` measures latencies, and `throttling` reacts to 503s. Both use a `decaying_count`.
//! - `queueing` notices a store that is overloaded and sends no 503s.
//! - `shortage` makes one signal of those, and `repeats` is the budget of all requests that repeat another.
//! - `busy_key` waits for a store that limits the writes to one key.
//! - `priority` says which requests give way in a shortage.
//! - `connect` builds the store at an `address`, from the environment's `variables`, with
//!   `credentials`, a `signer` and the connection `pool`. `counters` has the metrics.
//! - `express` has the sessions of S3 Express One Zone.
//! - `database` ties a client to one database. `manifest` and `list` have the larger operations.
//! - `manifest_copy` stores the manifest's copies, and notices a manifest that is older than one.
//! - `published` has the manifest of one place in a quorum, and `damage` says when that is damaged.
//! - `identity` keeps a bucket out of a quorum unless it is known to be its place.
//! - `twins` stores each snapshot file twice, and restores one from the other.
//! - `date`, `repeated_date` and `missed_time` follow the store's clock, and `clock` checks this machine's. `peers` has those of a quorum.
//! - `pins` knows which further files the manifest names through its pins.

mod address;
mod attempts;
mod busy_key;
mod class;
mod clock;
mod connect;
mod copy_listing;
mod counters;
mod credentials;
mod damage;
mod database;
mod date;
mod decaying_count;
mod direct;
mod download;
mod express;
mod hedge;
mod identity;
mod known_places;
mod list;
mod manifest;
mod manifest_copy;
mod missed_time;
mod monitor;
mod peers;
mod pins;
mod pool;
mod priority;
mod published;
mod queueing;
mod race;
mod read;
mod repeated_date;
mod repeats;
mod scratch;
mod shared_body;
mod shortage;
mod signer;
mod throttling;
mod twins;
mod upload;
mod urls;
mod variables;
mod write;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use object_store::{ObjectStore, UpdateVersion};
use tokio::time::Instant;

pub use self::address::Address;
pub use self::attempts::{AttemptWatch, Misses, Similar, note_connected, note_queued};
use self::class::{Direction, RequestClass};
pub use self::clock::{InvalidClock, check_clock, while_clock_is_valid};
use self::database::Database;
pub use self::date::StoreClock;
pub use self::download::DownloadWatch;
use self::hedge::Sender;
pub use self::identity::Identity;
pub use self::list::Listing;
pub use self::manifest::check_follows;
use self::priority::Patience;
pub use self::priority::Priority;
pub use self::published::Register;
pub use self::throttling::Pressure;
pub use self::twins::FileBytes;
pub use self::upload::{UploadWatch, note_upload_progress};
use crate::timing::SLOW_READ;
use crate::{Env, Error, ObjectKey, Result};

/// S3's limit on keys in one listing page, and in one bulk delete.
const PAGE_SIZE: usize = 1000;
/// The connections that replicas may use to catch up, when they all do so at once.
const FLEET_CATCH_UP_CONNECTIONS: usize = 8192;
/// The round trip from which a bucket counts as far.
const FAR_RTT: Duration = Duration::from_millis(180);

/// Identifies one state of an object, for compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revision(UpdateVersion);

impl Revision {
    /// What a quorum's manifest has, since each place has a revision of its own.
    const NONE: Self = Self(UpdateVersion { e_tag: None, version: None });
}

/// Something read from the bucket, and the revision it had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned<T> {
    /// What was read.
    pub value: T,
    /// The revision to pass to a compare-and-swap that replaces the object.
    pub revision: Revision,
}

/// An entry of a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The object.
    pub key: ObjectKey,
    /// The object's size in bytes, by which a listing distinguishes a seal from data.
    pub size: u64,
}

/// A database's part of an object store. Clones share connections and measurements.
#[derive(Clone)]
pub struct Bucket {
    shared: Arc<Shared>,
    database: Arc<Database>,
    patience: Patience,
    /// Present if this is a client of one place in a quorum, or of a home that may become one.
    register: Option<Arc<dyn Register>>,
    /// See [`Bucket::expecting`].
    identity: Option<Arc<dyn Identity>>,
    /// See [`Bucket::as_author`].
    is_author: bool,
}

struct Shared {
    store: Arc<dyn ObjectStore>,
    direct_reads: Option<direct::DirectReads>,
    env: Env,
    sender: Sender,
    /// Absent for a store that is not reached by HTTP.
    clock: Option<StoreClock>,
    is_http: bool,
    /// Set once the store has refused to start a listing after a key.
    lists_only_from_start: AtomicBool,
    /// Set once a listing has shown any object. Only a store that has a URL needs that.
    are_listings_trusted: AtomicBool,
    /// Set once the store has refused a PUT because its key had just been changed.
    limits_keys: AtomicBool,
    /// Where the store is, if it is reached by HTTP.
    origin: Option<(Address, connect::Resources)>,
    /// See [`Bucket::address_hash`].
    address_hash: Option<u64>,
    sharing_replicas: AtomicUsize,
    /// See [`Bucket::imitate_fleet_of`].
    imitated_replicas: AtomicUsize,
    published: published::LastPublished,
    /// See [`Bucket::unusable`].
    unusable: std::sync::OnceLock<Error>,
}

impl Bucket {
    /// The database at the root of `store`, across a network. This machine's wall clock is used as
    /// the store's, so nothing checks it. Servers use [`Self::connect`].
    pub fn new(store: Arc<dyn ObjectStore>, env: Env) -> Self {
        Self::from_parts(store, env, None, false)
    }

    /// As [`Self::new`], for a `store` that reports the dates of its answers to `clock`.
    pub fn with_clock(store: Arc<dyn ObjectStore>, env: Env, clock: StoreClock) -> Self {
        Self::from_parts(store, env, Some(clock), false)
    }

    /// Stands for a bucket of which no client could be made. Every request fails with that `error`.
    pub fn unusable(error: Error, env: Env) -> Self {
        let client = Self::new(Arc::new(object_store::memory::InMemory::new()), env);
        client.shared.unusable.get_or_init(|| error);
        client
    }

    /// A store on this machine's disk, whose requests are neither hedged nor counted.
    pub fn local(store: Arc<dyn ObjectStore>, env: Env) -> Self {
        Self::from_parts(store, env, None, true)
    }

    /// A new [local](Self::local) client, whose store is this one's inside the layer that `wrap`
    /// adds.
    pub fn wrap_local(
        &self,
        wrap: impl FnOnce(Arc<dyn ObjectStore>) -> Arc<dyn ObjectStore>,
    ) -> Self {
        Self::local(wrap(self.shared.store.clone()), self.env().clone())
    }

    fn from_parts(
        store: Arc<dyn ObjectStore>,
        env: Env,
        clock: Option<StoreClock>,
        is_local: bool,
    ) -> Self {
        let sender = Sender::new(env.clone(), (!is_local).then(Arc::default));
        let shared = Shared {
            store,
            direct_reads: None,
            env,
            sender,
            clock,
            is_http: false,
            lists_only_from_start: false.into(),
            are_listings_trusted: true.into(),
            limits_keys: false.into(),
            origin: None,
            address_hash: None,
            sharing_replicas: 1.into(),
            imitated_replicas: 0.into(),
            published: Default::default(),
            unusable: Default::default(),
        };
        Self::from_shared(shared)
    }

    fn from_shared(shared: Shared) -> Self {
        let (database, patience) = (Arc::default(), Patience::Usual);
        Self {
            shared: Arc::new(shared),
            database,
            patience,
            register: None,
            identity: None,
            is_author: false,
        }
    }

    /// Makes this client retry a throttled request for minutes. A server fails quickly to shed
    /// load, but a command that runs once has no caller that would retry.
    pub fn retrying_while_throttled(self) -> Self {
        self.shared.sender.retry_while_throttled();
        self
    }

    /// Gives this client's metrics the label `place` from now on.
    fn label_metrics(&self, place: &str) {
        self.shared.sender.counters.iter().for_each(|counters| counters.relabel(place));
    }

    /// Whether this is a replica's disk, and not the shared bucket.
    pub(crate) fn is_local(&self) -> bool {
        self.shared.sender.is_local()
    }

    /// The process's clock, random number generator and scheduler.
    pub fn env(&self) -> &Env {
        &self.shared.env
    }

    /// The lower and upper bounds on the store's clock now, in milliseconds since 1970.
    pub fn store_time_ms(&self) -> RangeInclusive<u64> {
        let Some(clock) = self.clock() else {
            let wall_clock_ms = self.env().wall_clock_ms();
            return wall_clock_ms..=wall_clock_ms;
        };
        clock.now_ms().unwrap_or(0..=u64::MAX)
    }

    /// The newest `Date` that is believed and that two answers have shown, in milliseconds since
    /// 1970. No timer has added to it.
    pub fn store_date_ms(&self) -> u64 {
        let clock = self.clock();
        clock.map_or_else(|| self.env().wall_clock_ms(), |it| it.date_ms().unwrap_or(0))
    }

    /// The store's time (rule T2 in `docs/protocol.md`): this machine's `wall_ms` if that lies within
    /// the bounds, and otherwise the lower bound. `date_in_tide_ms` is the gatherer's last `Date`.
    pub fn corrected_time_ms(&self, wall_ms: u64, date_in_tide_ms: u64) -> u64 {
        let clock = self.clock();
        clock.and_then(|it| it.correct(wall_ms, date_in_tide_ms)).unwrap_or(wall_ms)
    }

    /// Fails if no answer so far has had a date. Every process begins with a GET, so it fails
    /// early.
    fn require_date(&self) -> Result<()> {
        if self.shared.clock.as_ref().is_some_and(|clock| clock.now_ms().is_none()) {
            let why = "the store's answers have no valid `Date` header, which Tidemark needs in \
                       order to check this machine's clock; if there is a proxy, let it pass";
            return Err(Error::Misconfigured(why.into()));
        }
        Ok(())
    }

    /// The median latency of reading a tide.
    pub fn round_trip(&self) -> Duration {
        self.shared.sender.monitor().median(RequestClass::TideRead)
    }

    /// The minimum round-trip time, which measures the distance to the bucket whatever its load.
    pub fn min_rtt(&self) -> Duration {
        self.shared.sender.monitor().min_rtt().unwrap_or_default()
    }

    /// Notes that this many `replicas` may be starting or catching up together with this process.
    pub fn share_among(&self, replicas: usize) {
        self.shared.sharing_replicas.store(replicas.max(1), Ordering::Relaxed);
    }

    /// The number that was last given to [`Self::share_among`].
    pub fn sharing_replicas(&self) -> usize {
        self.shared.sharing_replicas.load(Ordering::Relaxed)
    }

    /// Makes this process send the requests of one among so many `replicas`, however few there are.
    /// It is for a trial that predicts their cost.
    pub fn imitate_fleet_of(&self, replicas: usize) {
        self.shared.imitated_replicas.store(replicas, Ordering::Relaxed);
    }

    /// What [`Self::imitate_fleet_of`] has set, or 0.
    pub fn imitated_replicas(&self) -> usize {
        self.shared.imitated_replicas.load(Ordering::Relaxed)
    }

    /// This process's share of the connections with which the fleet catches up on tides.
    pub fn catch_up_connections(&self) -> usize {
        match self.shared.is_http {
            true => FLEET_CATCH_UP_CONNECTIONS / self.sharing_replicas(),
            false => usize::MAX,
        }
    }

    /// How many connections the process may have for the log that the slot `key` is in.
    pub fn connections_for(&self, key: ObjectKey) -> usize {
        match key {
            _ if !self.shared.is_http => usize::MAX,
            ObjectKey::Tide(..) => pool::connections_for(key).min(self.catch_up_connections()),
            _ => pool::connections_for(key),
        }
    }

    /// When a read was last answered, if only with "no such object".
    pub fn last_read(&self) -> Option<Instant> {
        self.shared.sender.monitor().last_read()
    }

    /// When a piece of a long download last came.
    pub fn last_download_progress(&self) -> Option<Instant> {
        self.shared.sender.monitor().long_download_at
    }

    /// When a write was last answered, if only with "it exists already".
    pub fn last_write(&self) -> Option<Instant> {
        self.shared.sender.monitor().last_write()
    }

    /// When a PUT last failed and why, unless a write has been answered since.
    pub fn write_failure(&self) -> Option<(Instant, String)> {
        let monitor = self.shared.sender.monitor();
        monitor.write_failure.clone().filter(|(at, _)| monitor.last_write() < Some(*at))
    }

    /// Whether reads are limited, or an attempt to read a log has just failed.
    pub fn has_read_trouble(&self) -> bool {
        self.shared.sender.monitor().log_read_failed_at.is_some_and(|at| at.elapsed() < SLOW_READ)
            || self.limits(Priority::ColdRead)
    }

    /// Whether a long download is making progress, which explains why reads are slow.
    pub fn is_downloading(&self) -> bool {
        self.shared.sender.monitor().long_download_at.is_some_and(|at| at.elapsed() < 2 * SLOW_READ)
    }

    /// Whether a fifth of the reads of SSTs wait long for their first byte.
    pub fn are_fetches_slow(&self) -> bool {
        self.shared.sender.monitor().file_reads.quantile(0.8) > Some(SLOW_READ)
    }

    /// Whether a good part of the latest SSTs took much longer to store than their size explains.
    pub fn are_file_puts_slow(&self) -> bool {
        self.shared.sender.monitor().are_file_puts_slow()
    }

    /// Whether the latest delete that succeeded took longer than one attempt may.
    pub fn are_deletes_slow(&self) -> bool {
        self.shared.sender.monitor().was_delete_slow
    }

    /// How long the last large upload showed no progress before it was answered.
    pub fn upload_quiet_time(&self) -> Duration {
        self.shared.sender.monitor().upload_quiet_time
    }

    /// Whether the bucket is so far away that this process is among the last to see a write. An
    /// extra round trip here then adds to the latency of the whole fleet.
    pub fn is_far(&self) -> bool {
        self.min_rtt() >= FAR_RTT
    }

    /// Whether the bucket is in this process's region, so that few GETs of a burst are in flight at once.
    pub fn is_near(&self) -> bool {
        self.min_rtt() < race::MAX_POLLING_RTT
    }

    /// Whether a noticeable share of recent answers came much later than usual, in a store that is not short.
    pub fn is_erratic(&self) -> bool {
        let is_erratic = self.shared.sender.monitor().is_erratic();
        is_erratic && self.has_room()
    }

    /// Whether the store has just throttled any of this process's reads.
    pub fn was_read_throttled(&self) -> bool {
        self.shared.sender.monitor().throttling(Direction::Reads).has_recent_503(Instant::now())
    }

    /// Whether the store has just throttled any of this process's writes.
    pub fn was_write_throttled(&self) -> bool {
        self.shared.sender.monitor().throttling(Direction::Writes).has_recent_503(Instant::now())
    }

    /// Whether it has done so to a large share of them.
    pub fn are_many_writes_throttled(&self) -> bool {
        self.shared.sender.monitor().throttling(Direction::Writes).is_severe(Instant::now())
    }

    /// How much longer than the median all but the slowest few segments have taken to store.
    pub fn segment_jitter(&self) -> Duration {
        self.shared.sender.monitor().latencies(RequestClass::SegmentWrite).jitter(0.95)
    }

    /// The time within which nearly all GETs and HEADs of slots like `key` are answered.
    pub fn slow_read_time(&self, key: ObjectKey) -> Duration {
        self.shared.sender.monitor().hedge_delay(RequestClass::read_of(key))
    }
}
