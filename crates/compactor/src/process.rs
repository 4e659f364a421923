//! A compactor process: the tide reader, and the standbys for gathering and for folding.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join};
use tidemark_bucket::format::{GathererInfo, PlaceList, Role, TideHeader};
use tidemark_bucket::{Error, Result, Task};
use tidemark_gatherer::Gatherer;
use tidemark_log::{CatchUp, Progress, Step, TideReader};
use tidemark_lsm::CompactionOptions;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Status;
use crate::fold::{FoldTask, TideBuffer};
use crate::spare::report_spare_places;
use crate::status::StatusTracker;
use crate::sweep::sweep_unreached;

/// A compactor that resumes after a pause does not need the tides that another has folded.
const CATCH_UP: CatchUp = CatchUp {
    min_skipped_tides: 512,
    max_replay: Duration::ZERO,
    max_replay_at_start: Duration::ZERO,
    memory: 64 << 20,
};
/// Giving up the epoch only saves a successor some waiting, so it is not worth waiting long for.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// How to run a compactor.
#[derive(Clone, Debug)]
pub struct Config {
    /// The name that the status and the manifest show.
    pub name: String,
    /// The time between tides while writes are coming, if not the default for the fleet's size.
    pub tide_gap: Option<Duration>,
    /// The resources for folding and merging.
    pub compaction: CompactionOptions,
}

/// Gathers, folds and sweeps, or stands by to do so. Dropping it stops all of that at once.
pub struct Compactor {
    places: Box<Places>,
    status: StatusTracker,
    gathering: Box<Gatherer>,
    progress: watch::Receiver<Progress>,
    stop: watch::Sender<bool>,
    folding: Task<()>,
    _reading_tides: Task<()>,
    _restoring_files: Task<()>,
    watching_places: Vec<Task<()>>,
    _listing_copies: Task<()>,
}

impl Compactor {
    /// Opens the database, waiting for as long as the bucket cannot be reached, and starts work.
    ///
    /// `gather_places` and `places` have separate clients. The latter are used only from the
    /// background threads, so that no tide ever queues behind a 32 MiB file.
    pub async fn start(
        gather_places: impl Into<Places>,
        places: impl Into<Places>,
        config: Config,
    ) -> Result<Self> {
        Self::launch(gather_places.into(), places.into(), config).await
    }

    /// The future is boxed so that its code is compiled once, in this crate.
    fn launch(
        gather_places: Places,
        places: Places,
        config: Config,
    ) -> BoxFuture<'static, Result<Self>> {
        Box::pin(Self::start_tasks(gather_places, places, config))
    }

    async fn start_tasks(gather_places: Places, places: Places, config: Config) -> Result<Self> {
        let Config { name, tide_gap, compaction } = config;
        // In a manifest, no name means no compactor.
        let name = if name.is_empty() { "compactor".into() } else { name };
        let gather_bucket = gather_places.home().clone();
        let manifest = gather_places.open_manifest().await?;
        // A merge that one 503 ended would have to read all its input again.
        let places = places.map_clients(|it| it.sharing_database_with(&gather_bucket).persistent());
        gather_bucket.share_link_with(places.home());
        let (status, tide_buffer) =
            (StatusTracker::new(name.clone(), &manifest), TideBuffer::new(&manifest.header));
        let env = gather_bucket.env().clone();

        let tide_reader =
            TideReader::catching_up(gather_places.clone(), manifest.header.clone(), CATCH_UP);
        let gatherer = GathererInfo::new(Role::Compactor, &name);
        tide_reader.rechecks().gathers_as(gatherer.clone());
        let config = tidemark_gatherer::Config { gatherer, settings: manifest.settings, tide_gap };
        let progress = tide_reader.progress();
        let gathering = Gatherer::start(gather_places.clone(), progress.clone(), config);
        let reading_tides = env.spawn(read_tides(tide_reader, tide_buffer.clone(), status.clone()));

        let restoring_files = env.spawn_background(places.clone().restore_reported_files());
        // A standby that has listed the copies now can sweep later, even if LIST fails by then.
        let bucket = gather_bucket.clone();
        let listing_copies = env.spawn(async move {
            bucket.require_listed_copies().await.ok();
            bucket.make_requested_listings().await;
        });
        let lookout = gather_places.clone().look_out_for_quorum(Role::Compactor);
        let sweeping = sweep_unreached(places.clone(), gather_places.clone(), status.clone());
        let watching_places = vec![
            env.spawn(join(lookout, sweeping).map(drop)),
            gather_places.report_silence(),
            gather_places.keep_marks(),
            report_spare_places(gather_places.clone()),
        ];
        let (stop, stopping) = watch::channel(false);
        let standby = FoldTask {
            main_places: gather_places.clone(),
            bucket: gather_bucket,
            places,
            name,
            compaction,
            tide_buffer,
            progress: progress.clone(),
            status: status.clone(),
        };
        let folding = env.spawn(standby.run(stopping));
        Ok(Self {
            places: gather_places.into(),
            status,
            gathering: gathering.into(),
            progress,
            stop,
            folding,
            _reading_tides: reading_tides,
            _restoring_files: restoring_files,
            watching_places,
            _listing_copies: listing_copies,
        })
    }

    /// The compactor's current status.
    pub fn status(&self) -> Status {
        Status { gathering: self.gathering.is_active(), ..self.status.read() }
    }

    /// The compactor's clients of the database's buckets.
    pub fn places(&self) -> &Places {
        &self.places
    }

    /// A function that says whether the compactor believes, at that moment, that it holds the
    /// epoch.
    pub fn is_compacting(&self) -> impl Fn() -> bool + use<> {
        let status = self.status.clone();
        move || status.read().compacting
    }

    /// A function that gives the last tide that the compactor has read.
    pub fn last_tide(&self) -> impl Fn() -> Arc<TideHeader> + use<> {
        let progress = self.progress.clone();
        move || progress.borrow().header.clone()
    }

    /// Tells `others`, which may go unused for days, of each move. By the time that they are used,
    /// the places that they began with may be gone.
    pub fn tell_of_moves(&mut self, others: &Places) {
        let (own, other) = (self.places.home().clone(), others.home().clone());
        self.watching_places.push(self.places.env().spawn(async move {
            let is_new =
                |it: &PlaceList| it.is_quorum() && Some(it.version) > other.quorum_version();
            while other.learn_manifest(&own.until_places(is_new).await).is_ok() {}
        }));
    }

    /// Waits for a fatal error, after which the compactor no longer uses the bucket.
    pub fn failed(&self) -> impl Future<Output = Error> + use<> {
        let bucket = self.places.home().clone();
        async move { bucket.halted().await }
    }

    /// Stops the compactor. If it holds the epoch, it first publishes its work and releases the
    /// epoch.
    pub async fn shutdown(self) {
        drop(self.gathering);
        self.stop.send_replace(true);
        timeout(SHUTDOWN_TIMEOUT, self.folding).await.ok();
    }
}

/// Gathering depends on the tide reader's progress, so nothing here ever waits for folding.
async fn read_tides(mut tide_reader: TideReader, tide_buffer: TideBuffer, status: StatusTracker) {
    loop {
        match tide_reader.next().await {
            Step::Tide(tide) => {
                status.record_tide(&tide.header);
                tide_buffer.push(tide);
            }
            Step::Resync(manifest) => {
                status.record_tide(&manifest.header);
                tide_buffer.resync_to(&manifest.header);
            }
            Step::Current => {}
        }
    }
}
