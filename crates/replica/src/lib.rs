//! A replica: takes writes, pulls everyone else's, and answers reads.
//!
//! Its state is always
//!
//! ```text
//! a snapshot  ⊔  the tides after it  ⊔  its own saved segments that no tide covers yet
//! ```
//!
//! and all of that is in the bucket, so its memory and its disk are only caches. What a read
//! returns depends on the [`Version`] that it reports, and on nothing else.
//!
//! One lock guards the `state`, and is never held across a wait. Around it:
//!
//! - `write` stamps a write, pushes it in a segment, and answers once that is in the bucket.
//! - `pull` applies each tide as it comes.
//! - `read` waits until the replica is new enough for the caller, then joins the layers.
//! - `layers` has the snapshot and the tides, and the caches in front of them.
//! - `keep` moves on to newer snapshots, and maintains the copy on disk of `--hold all`.
//! - `disk` keeps the files of `layers` and `keep` within `--disk`.
//! - `watch` turns tides into a stream of changed rows.
//! - `load` orders the requests that wait for the CPU, and refuses some when too many do.
//! - `expiry` is a replica that a compactor runs, to delete the rows that are due.
//! - `memory` bounds what reads and watches hold while they are answered.
//!
//! Every replica also stands by to gather, in case no compactor is alive.

mod call;
mod config;
mod context;
mod disk;
mod error;
mod expiry;
mod health;
mod keep;
mod layers;
mod load;
mod memory;
mod pull;
mod read;
mod session;
mod state;
mod status;
mod watch;
mod write;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::{Gatherer, Role};
use tidemark_bucket::{Bucket, Env, Task};
use tidemark_compactor::gather::{self, Gathering};
use tidemark_crdt::LogId;
use tidemark_folder::FolderLock;

pub use self::call::{Answer, Call, Pull, Version};
pub use self::config::{Config, Hold};
pub use self::error::{Error, Outcome, WriteError};
pub use self::expiry::Reaper;
pub use self::load::Work;
pub use self::memory::{AnswerBudget, Reservation};
pub use self::read::{Digest, Page, RowPage, Scan};
pub use self::session::Session;
use self::state::Shared;
pub use self::status::{LogStatus, SnapshotStatus, Status};
pub use self::watch::{Bookmark, Event, Watch};
pub use self::write::{KeyedAnswer, Saved};

/// A clean shutdown is a courtesy to the others, and is given up after this long.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(4);

/// An answer that takes this much memory is encoded in a few milliseconds.
const MAX_INLINE_ANSWER: usize = 4 << 20;

/// A running replica. Clones share it, and dropping the last one stops it as a crash would.
#[derive(Clone)]
pub struct Replica {
    shared: Arc<Shared>,
    tasks: Arc<Tasks>,
    _folder: Option<Arc<FolderLock>>,
}

struct Tasks {
    gathering: Gathering,
    pushing: Mutex<Option<Task<()>>>,
    _others: [Task<()>; 5],
}

impl Replica {
    /// Starts a replica of the database at `bucket_url`, with its caches in the folder `data`.
    ///
    /// No other replica can open that folder until the last clone of this one is dropped. If the
    /// folder is in use, this blocks for up to 2 s and then fails.
    ///
    /// It keeps trying while the bucket is unreachable, and returns before the replica has caught
    /// up: see [`Self::ready`].
    pub async fn open(
        bucket_url: &str,
        data: &Path,
        config: Config,
    ) -> tidemark_bucket::Result<Self> {
        let env = Env::system(1);
        let unusable = |why: &dyn std::error::Error| {
            let data = data.display();
            tidemark_bucket::Error::Misconfigured(format!("cannot keep data in {data}: {why}"))
        };
        let (lock, disk) = disk::lock_and_open(data).map_err(|why| unusable(&why))?;
        let disk = Bucket::local(Arc::new(disk), env.clone());
        let replica = Self::start(Bucket::connect(bucket_url, env)?, disk, config).await?;
        Ok(Self { _folder: Some(Arc::new(lock)), ..replica })
    }

    /// As [`Self::open`], with any store for a bucket and any for a disk.
    pub async fn start(
        bucket: Bucket,
        disk: Bucket,
        config: Config,
    ) -> tidemark_bucket::Result<Self> {
        Self::launch(bucket, disk, config, false).await
    }

    async fn launch(
        bucket: Bucket,
        disk: Bucket,
        config: Config,
        is_reaper: bool,
    ) -> tidemark_bucket::Result<Self> {
        let disk = match config.hold {
            Hold::All => disk,
            Hold::Auto | Hold::Hot => {
                disk.wrap_local(|store| Arc::new(disk::Quota::new(store, config.disk)))
            }
        };
        let manifest = bucket.open_manifest().await?;
        let shared = Arc::new(Shared::new(bucket.clone(), disk, config, manifest, is_reaper));
        let keeper = keep::Keeper::recover(shared.clone()).await;
        let follower = pull::follower(&shared);

        let gather = gather::Config {
            gatherer: Gatherer::new(Role::Replica, &shared.config.name),
            settings: shared.settings,
            tide_gap: shared.config.tide_gap,
        };
        let env = bucket.env();
        let tasks = Tasks {
            gathering: Gathering::start(bucket.clone(), follower.progress(), gather),
            pushing: Mutex::new(Some(env.spawn(write::push_for_ever(shared.clone())))),
            _others: [
                env.spawn(pull::pull_for_ever(shared.clone(), follower)),
                env.spawn(keeper.run()),
                env.spawn(load::run_rounds(shared.clone())),
                env.spawn(read::wade_for_ever(shared.clone())),
                env.spawn(health::tick_for_ever(shared.clone())),
            ],
        };
        Ok(Self { shared, tasks: Arc::new(tasks), _folder: None })
    }

    /// Whether it is caught up and taking writes.
    pub fn is_ready(&self) -> bool {
        self.shared.may_write(&mut self.shared.lock(), tokio::time::Instant::now()).is_ok()
    }

    /// The id of its log, unless it is joining. A key with this home takes the fast path here.
    pub fn home(&self) -> Option<LogId> {
        self.shared.lock().own.as_ref().map(write::OwnLog::id)
    }

    /// The database's clock in milliseconds since 1970, as far as this replica can tell.
    pub fn clock_ms(&self) -> u64 {
        self.shared.lock().clock.database_ms()
    }

    /// The memory that answers in progress share.
    pub fn answer_budget(&self) -> &AnswerBudget {
        &self.shared.answers
    }

    /// Runs `encode`, which turns an answer into bytes for a client. `size` is that of the answer's
    /// [`Reservation`]. A large answer is encoded on a bulk thread, so that other calls go on.
    pub async fn encode_answer<T: Send + 'static>(
        &self,
        size: usize,
        encode: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if size <= MAX_INLINE_ANSWER {
            return encode();
        }
        self.shared.bucket.env().spawn_bulk(async move { encode() }).await
    }

    /// Waits until it is caught up and taking writes.
    pub async fn ready(&self) {
        let now = tokio::time::Instant::now;
        self.shared.wait(|state| self.shared.may_write(state, now()).ok()).await;
    }

    /// Waits for an error that it cannot recover from, such as a bucket that was replaced or rolled
    /// back. From then on it refuses every call, and a new replica must be started.
    pub fn failed(&self) -> impl Future<Output = tidemark_bucket::Error> + use<> {
        let bucket = self.shared.bucket.clone();
        async move { bucket.halted().await }
    }

    /// Saves the writes in hand, refuses more, and seals its log, so that it neither holds the
    /// tidemark back nor leaves anything in the bucket.
    pub async fn shutdown(&self) {
        tokio::time::timeout(SHUTDOWN_PATIENCE, self.close()).await.ok();
    }

    /// As [`Self::shutdown`], however long it takes.
    async fn close(&self) {
        self.shared.lock().closing = true;
        self.shared.announce();
        self.shared.push_wanted.notify_one();
        let pushing = self.tasks.pushing.lock().take();
        if let Some(pushing) = pushing {
            pushing.await;
        }
    }
}
