//! A trial: one compactor and a few replicas, in this process, on a new database.
//!
//! Every place of that database is a prefix of the nearest bucket, since a delay can make a near bucket
//! look far, but not a far one near. `link` adds those delays, and `load` sends and times the writes.

mod link;
mod load;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList, Settings};
use tidemark_bucket::{Bucket, Env, Error, Nonce, ObjectKey};
use tidemark_compactor::Compactor;
use tidemark_gatherer::usual_tide_gap;
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, Subset};
use tidemark_replica::{Hold, Replica};
use tokio::time::{Instant, sleep_until, timeout};

use self::link::Link;
use crate::Plan;
use crate::cost::{Route, Usage, scale_up};
use crate::layout::{Layout, Region};
use crate::report::{Inconclusive, Prediction};

const REPLICAS_PER_REGION: usize = 2;
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// The engine needs this long under load to open its connections and to time its probes.
const WARM_UP_TIME: Duration = Duration::from_secs(5);

/// Makes a client of the empty prefix that stands for the place of this name.
type Connect = dyn Fn(&str) -> Result<Bucket, Error> + Send + Sync;

#[derive(Clone)]
pub(crate) struct Trial {
    plan: Plan,
    layout: Layout,
    regions: Arc<[Region]>,
    env: Env,
    connect: Arc<Connect>,
    usage: Arc<Mutex<Usage>>,
}

impl Trial {
    pub fn new(
        plan: &Plan,
        layout: Layout,
        regions: &[Region],
        env: Env,
        connect: impl Fn(&str) -> Result<Bucket, Error> + Send + Sync + 'static,
    ) -> Self {
        let (plan, regions, connect) = (plan.clone(), regions.into(), Arc::new(connect));
        Self { plan, layout, regions, env, connect, usage: Arc::default() }
    }

    /// Fails with [`Inconclusive`] if the fleet takes too long to start, or to show a write.
    pub async fn run(&self) -> Result<Prediction> {
        let Self { plan, regions, .. } = self;
        let count = (REPLICAS_PER_REGION * regions.len()).min(plan.replicas as usize);
        let all_write = plan.writers == plan.replicas && !plan.has_busy_writers();
        let writers = if all_write { count } else { regions.len() };
        let tide_gap = usual_tide_gap(plan.replicas as usize, plan.rate.into());
        let start = async {
            let manifest = self.create_database().await?;
            let compactor = self.start_compactor(&manifest, tide_gap).await?;
            let replicas = (0..count).map(|index| self.start_replica(&manifest, index));
            anyhow::Ok((compactor, try_join_all(replicas).await?))
        };
        let late = |_| Inconclusive(format!("its replicas took over {START_TIMEOUT:?} to start"));
        let (_compactor, replicas) = timeout(START_TIMEOUT, start).await.map_err(late)??;

        let begin = Instant::now() + WARM_UP_TIME;
        let timed = begin..begin + plan.duration;
        let usage = async {
            sleep_until(timed.start).await;
            self.usage.lock().clear();
            sleep_until(timed.end).await;
            self.usage.lock().clone()
        };
        let logs = replicas[..writers].iter().map(|it| it.key_hints().0);
        let logs: Option<Vec<_>> = logs.collect();
        let logs = logs.ok_or_else(|| Inconclusive("a replica lost its log".into()))?;
        let load = load::run(plan, &self.env, &replicas, writers, &timed);
        let (timings, usage) = futures::join!(load, usage);
        Ok(Prediction {
            layout: self.layout,
            regions: regions.iter().map(|it| it.name.clone()).collect(),
            timings: timings?,
            cost: scale_up(plan, regions, &usage, count, &logs, tide_gap),
        })
    }

    /// The store has been tested already, so this only stores the first manifest.
    async fn create_database(&self) -> Result<Manifest> {
        // A place is reached by its name, so its URL only has to be valid.
        let place = |Region { name, .. }: &Region| PlaceInfo {
            name: name.clone(),
            url: format!("s3://trial/{name}"),
        };
        let mut places = Vec::from_iter(self.regions.iter().map(place));
        let [database, term] = [(); 2].map(|()| Nonce(self.env.random()));
        let mut manifest = Manifest::new(database, term, Settings::DEFAULT);
        if self.layout == Layout::Quorum {
            places.truncate(PlaceList::QUORUM_SIZE);
            manifest = manifest.in_quorum(places.clone());
        } else {
            let mut mirrors = places.split_off(1);
            mirrors.retain(|_| self.layout == Layout::Mirrors);
            mirrors.sort_by(|a, b| a.name.cmp(&b.name));
            (manifest.places.home, manifest.places.mirrors) = (Some(places[0].clone()), mirrors);
        }
        for place in &places {
            (self.connect)(&place.name)?.create(ObjectKey::Manifest, manifest.encode()).await?;
        }
        if self.layout == Layout::Quorum {
            let connect = self.connect.clone();
            let direct = Places::new(connect(&places[0].name)?, move |place| connect(&place.name));
            let direct = direct.in_quorum(&manifest, 0)?;
            direct.quorum().expect("the manifest names one").begin_marks(Subset::ALL).await?;
        }
        Ok(manifest)
    }

    async fn start_compactor(&self, manifest: &Manifest, tide_gap: Duration) -> Result<Compactor> {
        let config = tidemark_compactor::Config {
            name: "compactor".into(),
            tide_gap: Some(tide_gap),
            compaction: CompactionOptions::COMPACTOR,
        };
        let places = || self.places(manifest, false, 0);
        Ok(Compactor::start(places()?, places()?, config).await?)
    }

    /// The regions take the replicas in turn.
    async fn start_replica(&self, manifest: &Manifest, index: usize) -> Result<Replica> {
        let region = index % self.regions.len();
        let config = tidemark_replica::Config {
            name: format!("replica-{index}"),
            region: self.regions[region].name.clone(),
            hold: Hold::Hot,
            ..Default::default()
        };
        let disk = Bucket::local(Arc::new(InMemory::new()), self.env.clone());
        let places = self.places(manifest, true, region)?;
        let replica = Replica::start(places, disk, config).await?;
        replica.ready().await;
        Ok(replica)
    }

    /// New clients of the places, for a process in the region `from`.
    fn places(&self, manifest: &Manifest, is_replica: bool, from: usize) -> Result<Places, Error> {
        let (trial, route) = (self.clone(), move |to| Route { is_replica, from, to });
        let connect = move |place: &PlaceInfo| {
            let to = trial.regions.iter().position(|it| it.name == place.name);
            trial
                .link(route(to.ok_or_else(|| Error::Misconfigured(format!("{place} is unknown")))?))
        };
        let places = Places::new(self.link(route(0))?, connect).in_region(&self.regions[from].name);
        if self.layout == Layout::Quorum { places.in_quorum(manifest, 0) } else { Ok(places) }
    }

    fn link(&self, route @ Route { from, to, .. }: Route) -> Result<Bucket, Error> {
        // Only the distances from the first region are known, so the way leads through that.
        let round_trip = match from == to {
            true => Duration::ZERO,
            false => self.regions[from].distance + self.regions[to].distance,
        };
        let (bucket, usage) = ((self.connect)(&self.regions[to].name)?, self.usage.clone());
        let bucket = bucket.with_layer(|store| Arc::new(Link { store, round_trip, route, usage }));
        if route.is_replica {
            bucket.imitate_fleet_of(self.plan.replicas as usize);
        }
        Ok(bucket)
    }
}
