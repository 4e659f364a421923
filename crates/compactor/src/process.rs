//! A compactor process: the follower, and the standbys for gathering and for folding.

use std::time::Duration;

use tidemark_bucket::format::{Gatherer, Role};
use tidemark_bucket::log::{CatchUp, Follower, Step};
use tidemark_bucket::{Bucket, Error, Result, Task};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::fold::{Folding, Recent};
use crate::gather::{self, Gathering};
use crate::status::Board;
use crate::{Effort, Status};

/// A compactor that wakes from a freeze has no use for tides that another has folded.
const CATCH_UP: CatchUp = CatchUp { shortcut_tides: 512, longest_replay: Duration::from_secs(10) };
/// Giving up the epoch only saves a successor some waiting, so it is not worth waiting long for.
const FAREWELL: Duration = Duration::from_secs(2);

/// How to run a compactor.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its name, for people.
    pub name: String,
    /// The time between tides while writes are coming, if not the default for the fleet's size.
    pub tide_gap: Option<Duration>,
    /// The resources for folding and merging.
    pub effort: Effort,
}

/// Gathers, folds and sweeps, or stands by to. Dropping it stops all of that at once.
pub struct Compactor {
    bucket: Bucket,
    board: Board,
    gathering: Gathering,
    stop: watch::Sender<bool>,
    folding: Task<()>,
    _following: Task<()>,
}

impl Compactor {
    /// Opens the database, waiting for as long as the bucket cannot be reached, and starts work.
    ///
    /// The two buckets are clients of one database. `bulk_bucket` is used only from the bulk
    /// threads, so that no tide ever queues behind a 32 MiB file.
    pub async fn start(gather_bucket: Bucket, bulk_bucket: Bucket, config: Config) -> Result<Self> {
        let Config { name, tide_gap, effort } = config;
        // In a manifest, no name means no compactor.
        let name = if name.is_empty() { "compactor".into() } else { name };
        let manifest = gather_bucket.open_manifest().await?;
        let bulk_bucket = bulk_bucket.sharing_database_with(&gather_bucket);
        let (board, recent) = (Board::new(name.clone(), &manifest), Recent::new(&manifest.header));
        let env = gather_bucket.env().clone();

        let follower =
            Follower::catching_up(gather_bucket.clone(), manifest.header.clone(), CATCH_UP);
        let gatherer = Gatherer::new(Role::Compactor, &name);
        let config = gather::Config { gatherer, settings: manifest.settings, tide_gap };
        let gathering = Gathering::start(gather_bucket.clone(), follower.progress(), config);
        let following = env.spawn(follow(follower, recent.clone(), board.clone()));

        let (stop, stopping) = watch::channel(false);
        let standby = Folding {
            bucket: gather_bucket.clone(),
            bulk_bucket,
            name,
            effort,
            recent,
            board: board.clone(),
        };
        let folding = env.spawn(standby.run(stopping));
        Ok(Self { bucket: gather_bucket, board, gathering, stop, folding, _following: following })
    }

    /// Where it stands.
    pub fn status(&self) -> Status {
        Status { gathering: self.gathering.is_active(), ..self.board.read() }
    }

    /// A function that says whether it believes, at that moment, that it holds the epoch.
    pub fn is_compacting(&self) -> impl Fn() -> bool + use<> {
        let board = self.board.clone();
        move || board.read().compacting
    }

    /// Waits for an error that it cannot recover from, after which it no longer uses the bucket.
    pub fn failed(&self) -> impl Future<Output = Error> + use<> {
        let bucket = self.bucket.clone();
        async move { bucket.halted().await }
    }

    /// Stops. If it holds the epoch, it first publishes its work and invites a successor.
    pub async fn shutdown(self) {
        drop(self.gathering);
        self.stop.send_replace(true);
        timeout(FAREWELL, self.folding).await.ok();
    }
}

/// Gathering depends on the follower's progress, so nothing here ever waits for folding.
async fn follow(mut follower: Follower, recent: Recent, board: Board) {
    loop {
        match follower.next().await {
            Step::Tide(tide) => {
                board.saw_tide(&tide.header);
                recent.push(tide);
            }
            Step::Leap(manifest) => {
                board.saw_tide(&manifest.header);
                recent.leap_to(&manifest.header);
            }
            Step::Current => {}
        }
    }
}
