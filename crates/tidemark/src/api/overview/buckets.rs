//! Each bucket's health and size, as seen from this process.
//!
//! A *probe* asks for the manifest's size, and is frequent. It writes nothing: failing writes are
//! known from this process's own, and in a quorum from the compactor's. A listing of everything costs more, so a
//! larger bucket is listed less often.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tidemark_bucket::format::{PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Error, ObjectKey, Prefix, Result, Task};
use tidemark_compactor::SparePlaces;
use tidemark_places::{Places, Quorum, Unfit};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than an idle replica waits between two writes.
const WRITE_FAILURE_TTL: Duration = Duration::from_secs(15);
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// So a large bucket gets one LIST in 2 s on average, which costs about $0.20 a day.
const LISTING_INTERVAL_PER_OBJECT: Duration = Duration::from_millis(2);

#[derive(Clone, Default, Serialize, ToSchema)]
pub(super) struct BucketsReport {
    #[schema(inline)]
    places: Vec<PlaceReport>,
    /// How many more places can be lost, if the places are a quorum.
    spare_places: Option<usize>,
    /// The places of a quorum that answer reads, and yet could not stand in for another.
    #[serde(skip)]
    unfit: BTreeMap<usize, Unfit>,
}

#[derive(Clone, Default, Serialize, ToSchema)]
struct PlaceReport {
    /// Empty if the database has one bucket, which was never named.
    name: String,
    #[schema(value_type = String, pattern = "^(home|mirror|quorum)$")]
    role: &'static str,
    /// A replica uses no mirror but its region's, and knows nothing of the others.
    used: bool,
    /// How long the last probe took, if it succeeded.
    round_trip_ms: Option<u64>,
    /// Why it did not, or why the place takes no writes.
    error: Option<String>,
    /// All of the database's objects, if the last listing succeeded.
    objects: Option<u64>,
    bytes: Option<u64>,
    /// The snapshot's files that the last two listings have both lacked.
    missing_files: Option<usize>,
}

/// The tasks that look at one list of places.
#[derive(Default)]
pub(super) struct Buckets {
    list: Option<PlaceList>,
    report: Arc<Mutex<BucketsReport>>,
    tasks: Vec<Task<()>>,
}

impl Buckets {
    /// What is known so far. The tasks start again if the list of `places` has changed.
    pub fn report(&mut self, places: &Places, uses_every_mirror: bool) -> BucketsReport {
        let list = places.home().known_manifest().map(|(known, _)| known.places.clone());
        if let Some(list) = list.filter(|it| self.list.as_ref() != Some(it)) {
            *self = Self { list: Some(list.clone()), ..Self::default() };
            match places.quorum() {
                Some(quorum) => self.add_quorum(places, quorum, list.is_moving()),
                None => self.add_home_and_mirrors(places, list.home, uses_every_mirror),
            }
        }
        let mut report = self.report.lock().clone();
        for (&index, unfit) in &report.unfit {
            report.places[index].error = Some(unfit.to_string());
        }
        report
    }

    fn add_quorum(&mut self, places: &Places, quorum: &Quorum, is_moving: bool) {
        for place in quorum.places() {
            self.add(places, place.name(), "quorum", Some(Ok(place.bucket())));
        }
        let (all, report) = (places.clone(), self.report.clone());
        report.lock().spare_places = is_moving.then_some(0);
        self.tasks.push(places.env().spawn(async move {
            let mut spare = SparePlaces::default();
            loop {
                let count = spare.count(&all).await;
                report.lock().spare_places = Some(count);
                sleep(PROBE_INTERVAL).await;
            }
        }));
        let (quorum, report) = (quorum.clone(), self.report.clone());
        self.tasks.push(places.env().spawn(async move {
            loop {
                let unfit = timeout(PROBE_TIMEOUT, quorum.unfit_places()).await;
                report.lock().unfit = unfit.ok().and_then(Result::ok).unwrap_or_default();
                sleep(PROBE_INTERVAL).await;
            }
        }));
    }

    fn add_home_and_mirrors(&mut self, places: &Places, home: Option<PlaceInfo>, uses_all: bool) {
        let name = home.map(|it| it.name).unwrap_or_default();
        self.add(places, &name, "home", Some(Ok(places.home())));
        let local = places.local_mirror();
        for mirror in places.mirrors().iter() {
            let is_used = uses_all || local.as_ref().is_some_and(|it| it.name() == mirror.name());
            self.add(places, mirror.name(), "mirror", is_used.then(|| mirror.bucket()));
        }
    }

    /// There is no `client` of a place that this process does not use.
    fn add(
        &mut self,
        places: &Places,
        name: &str,
        role: &'static str,
        client: Option<Result<&Bucket>>,
    ) {
        let (mut report, used) = (self.report.lock(), client.is_some());
        let error = client.as_ref().and_then(|it| it.as_ref().err()).map(Error::to_string);
        let index = report.places.len();
        report.places.push(PlaceReport { name: name.into(), role, used, error, ..<_>::default() });
        if let Some(Ok(bucket)) = client {
            let place =
                ObservedPlace { bucket: bucket.clone(), report: self.report.clone(), index };
            self.tasks.push(places.env().spawn(place.clone().run_probes()));
            self.tasks.push(places.env().spawn(place.run_listings(places.home().clone())));
        }
    }
}

#[derive(Clone)]
struct ObservedPlace {
    bucket: Bucket,
    report: Arc<Mutex<BucketsReport>>,
    index: usize,
}

/// What the listing of one folder has found.
#[derive(Default)]
struct Contents {
    objects: u64,
    bytes: u64,
    files: BTreeSet<ObjectKey>,
}

impl ObservedPlace {
    fn update(&self, change: impl FnOnce(&mut PlaceReport)) {
        change(&mut self.report.lock().places[self.index]);
    }

    async fn run_probes(self) {
        loop {
            let sent = Instant::now();
            let error = match timeout(PROBE_TIMEOUT, self.bucket.head(ObjectKey::Manifest)).await {
                Ok(Ok(Some(_))) => None,
                Ok(Ok(None)) => Some("it has no manifest".into()),
                Ok(Err(error)) => Some(error.to_string()),
                Err(_) => Some(format!("no answer in {PROBE_TIMEOUT:?}")),
            };
            let round_trip_ms = error.is_none().then(|| sent.elapsed().as_millis() as u64);
            let failure =
                self.bucket.write_failure().filter(|it| it.0.elapsed() < WRITE_FAILURE_TTL);
            let error = error.or(failure.map(|(_, why)| format!("it takes no writes: {why}")));
            self.update(|it| (it.round_trip_ms, it.error) = (round_trip_ms, error));
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// A file may be missing from one listing because it is new, or has just been swept. `home` knows
    /// the manifest.
    async fn run_listings(self, home: Bucket) {
        let mut missing_before = BTreeSet::new();
        loop {
            let listings = try_join_all(Prefix::OF_DATABASE.map(|folder| self.list(folder)));
            let mut interval = MIN_LISTING_INTERVAL;
            if let (Ok(folders), Ok(manifest)) = futures::join!(listings, home.manifest()) {
                let is_missing = |key: &ObjectKey| !folders.iter().any(|it| it.files.contains(key));
                let keys = manifest.value.files().map(|file| file.key());
                let missing = BTreeSet::from_iter(keys.filter(is_missing));
                let objects = folders.iter().map(|it| it.objects).sum();
                self.update(|report| {
                    report.objects = Some(objects);
                    report.bytes = Some(folders.iter().map(|it| it.bytes).sum());
                    report.missing_files = Some(missing.intersection(&missing_before).count());
                });
                missing_before = missing;
                interval = interval.max(LISTING_INTERVAL_PER_OBJECT.mul_f64(objects as f64));
            } else {
                self.update(|report| (report.objects, report.bytes) = (None, None));
            }
            sleep(interval).await;
        }
    }

    async fn list(&self, folder: Prefix) -> Result<Contents> {
        let (mut listing, mut contents) = (self.bucket.listing(folder), Contents::default());
        while let Some(page) = listing.next_page().await? {
            contents.objects += page.len() as u64;
            contents.bytes += page.iter().map(|it| it.size).sum::<u64>();
            let keys = page.iter().map(|it| it.key);
            contents.files.extend(keys.filter(|key| matches!(key, ObjectKey::File(_))));
        }
        Ok(contents)
    }
}
