//! Tests and measures an object store, and predicts Tidemark's times and cost on it.
//!
//! The prediction uses no model of the protocol. It comes from a *trial*: the real engine, with a few
//! replicas in this process, on the real store. Only the distances between regions are imitated.
//!
//! - `scratch` is the prefix under which all of this happens, and deletes it again.
//! - `store` tests one bucket, and times its requests.
//! - `trial` runs a small fleet in one `layout`, and times its writes.
//! - `cost` scales a trial's requests up to the whole fleet. No I/O.
//! - `report` has the results, and `table` lays them out for people.

mod cost;
mod layout;
mod report;
mod scratch;
mod store;
mod table;
mod trial;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::PlaceList;
use tidemark_bucket::prices::{Prices, per_byte_from};
use tidemark_bucket::{Address, Env};

use self::layout::{Layout, Region};
use self::report::StoreReport;
pub use self::report::{Inconclusive, Report};
pub use self::scratch::Scratch;
use self::trial::Trial;

/// The first bucket counts as the nearest, unless another answers this much sooner.
const NEARER_MARGIN_MS: f64 = 10.0;
/// At a higher rate, this process would measure its own lack of CPU.
const MAX_RATE_PER_WRITER: u32 = 4000;
/// Above this rate it does so already, unless it tries one layout at a time, with one writer in each region.
const BUSY_RATE_PER_WRITER: u32 = 1000;

/// The fleet for which to predict.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The replicas, which are spread evenly over the regions.
    pub replicas: u32,
    /// How many of them take the writes. They are spread evenly too.
    pub writers: u32,
    /// Writes a second, in all.
    pub rate: u32,
    /// The bytes that one write takes in the bucket.
    pub write_size: u32,
    /// Further regions, each with its round trip from here. A bucket's region needs no entry.
    pub distances: Vec<(String, Duration)>,
    /// The store's prices.
    pub prices: Prices,
    /// What a GB costs to send from a region, where that is not the list price.
    pub dollars_per_gb: Vec<(String, f64)>,
    /// How long each trial is timed.
    pub duration: Duration,
}

/// Tests the `buckets`, and predicts for each layout that the regions allow. `gateways` are other
/// endpoints of the first bucket. Fails if a store is unsafe, or with [`Inconclusive`].
///
/// Some requests go on until the runtime stops. After that, [`Scratch::clean`] each bucket.
pub async fn check(
    buckets: &[Scratch],
    gateways: &[String],
    plan: &Plan,
    on_stage: impl Fn(&str),
) -> Result<Report> {
    on_stage("Testing and timing the store.");
    scratch::check_separate(buckets).await?;
    let examine = async |(index, bucket): (usize, &Scratch)| {
        let examined = store::examine(bucket, if index == 0 { gateways } else { &[] }).await;
        examined.with_context(|| format!("cannot use {}", bucket.parent))
    };
    let stores = try_join_all(buckets.iter().enumerate().map(examine)).await?;

    on_stage("Running a small database in it.");
    let nearest = nearest(&stores);
    let regions = plan.regions(&stores, nearest);
    let run = async |layout: Layout| {
        let bucket = buckets[nearest].clone();
        let connect = move |place: &str| bucket.connect(&format!("{}/{place}", layout as u8));
        let trial = Trial::new(plan, layout, &regions, Env::system(0), connect);
        trial.run().await.with_context(|| format!("the trial with {layout} did not finish"))
    };
    let at_once = if plan.has_busy_writers() { 1 } else { regions.len() };
    let trials = stream::iter(Layout::possible_in(regions.len()).map(run));
    let predictions = trials.buffered(at_once).try_collect().await?;
    let Plan { replicas, writers, rate: writes_per_s, .. } = *plan;
    Ok(Report { replicas, writers, writes_per_s, stores, predictions })
}

/// The index of the bucket that this machine is beside.
fn nearest(stores: &[StoreReport]) -> usize {
    let time = |at: usize| stores[at].miss_ms.p50 + if at == 0 { 0.0 } else { NEARER_MARGIN_MS };
    (0..stores.len()).min_by(|&a, &b| time(a).total_cmp(&time(b))).expect("there is a bucket")
}

impl Plan {
    /// Fails if this plan makes no sense with the buckets at `addresses`. Sends nothing.
    pub fn scratch_in(&self, addresses: Vec<Address>) -> Result<Vec<Scratch>> {
        let buckets = Scratch::in_each(addresses);
        let mut names = Vec::from_iter(buckets.iter().map(|it| &it.region));
        let given = Vec::from_iter(self.distances.iter().map(|(name, _)| name));
        for list in [&names, &given] {
            for (at, name) in list.iter().enumerate() {
                ensure!(!list[..at].contains(name), "the region {name} is named twice");
            }
        }
        names.extend(given.iter().filter(|&&name| buckets.iter().all(|it| it.region != *name)));
        let most = PlaceList::MAX_MIRRORS + 1;
        ensure!(names.len() <= most, "there may be {most} regions at most");
        ensure!(self.replicas as usize >= names.len(), "each region needs a replica");
        ensure!(self.writers as usize >= names.len(), "each region needs a writer");
        ensure!(self.writers <= self.replicas, "there cannot be more writers than replicas");
        for (name, _) in &self.dollars_per_gb {
            ensure!(names.contains(&name), "there is a price for {name}, but no such region");
        }
        ensure!(
            self.rate.div_ceil(self.writers) <= MAX_RATE_PER_WRITER,
            "no more than {MAX_RATE_PER_WRITER} writes a second can be tried for each replica that writes"
        );
        Ok(buckets)
    }

    fn has_busy_writers(&self) -> bool {
        self.rate.div_ceil(self.writers) > BUSY_RATE_PER_WRITER
    }

    /// The region of the `nearest` store, then those of the others, and then those with no bucket.
    fn regions(&self, stores: &[StoreReport], nearest: usize) -> Vec<Region> {
        let measured = |store: &StoreReport| {
            let further_ms = (store.miss_ms.p50 - stores[nearest].miss_ms.p50).max(0.0);
            (store.region.clone(), Duration::from_secs_f64(further_ms / 1e3))
        };
        let mut all = Vec::from_iter(stores.iter().map(measured));
        all[..=nearest].rotate_right(1);
        for given in &self.distances {
            match all.iter_mut().find(|(name, _)| *name == given.0) {
                Some(known) => known.1 = given.1,
                None => all.push(given.clone()),
            }
        }
        let region = |(name, distance): (String, Duration)| {
            let price = self.dollars_per_gb.iter().find(|it| it.0 == name).map(|it| it.1 / 1e9);
            Region { per_byte_sent: price.unwrap_or(per_byte_from(&name)), name, distance }
        };
        all.into_iter().map(region).collect()
    }
}
