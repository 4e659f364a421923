//! The bucket of each region, the links between the regions, and their faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo};

use crate::machine::Process;
use crate::oracle::SharedOracle;
use crate::store::{BucketId, Network, NodeLink, Objects, Queue, Roles, Throttle};
use crate::{
    Cut, Damage, Failure, FaultRates, Link, Partition, Plan, Region, RequestKind, SimRng, Traffic,
};

const BUCKETS_PER_REGION: usize = 4;

/// Every bucket, and all of the network but the nodes' own links.
pub(super) struct Buckets {
    /// The buckets that each region can have in turn, and the number of its present one.
    by_region: [([SimBucket; BUCKETS_PER_REGION], AtomicUsize); 3],
    /// By the lesser region and the greater. A region has a link to itself too.
    links: BTreeMap<(Region, Region), Arc<Link>>,
    roles: Arc<Mutex<Roles>>,
}

impl Buckets {
    pub fn new(
        carrier: &Arc<Process>,
        oracle: &Arc<SharedOracle>,
        plan: &Plan,
        rng: SimRng,
    ) -> Self {
        let rng = Arc::new(rng);
        let roles = Arc::new(Mutex::new(Roles { home: Region::UsEast, is_quorum: plan.quorum }));
        let bucket = |id @ (region, _): BucketId| SimBucket {
            network: Network::new(
                id,
                roles.clone(),
                plan,
                carrier.clone(),
                oracle.clone(),
                rng.clone(),
            )
            .into(),
            link: Link::new(format!("the bucket in {}", region.name())).into(),
            oracle: oracle.clone(),
            is_destroyed: false.into(),
        };
        let pairs = Region::ALL.into_iter().flat_map(|a| Region::ALL.map(|b| (a, b)));
        let link = |(a, b): (Region, Region)| {
            ((a, b), Arc::new(Link::new(format!("the link of {} and {}", a.name(), b.name()))))
        };
        let links = pairs.filter(|(a, b)| a <= b).map(link).collect();
        let in_turn = |region| (std::array::from_fn(|number| bucket((region, number))), 0.into());
        Self { by_region: Region::ALL.map(in_turn), links, roles }
    }

    /// The home, or the first place of a quorum.
    pub fn home(&self) -> &SimBucket {
        self.get(self.roles.lock().home)
    }

    pub fn get(&self, region: Region) -> &SimBucket {
        let (buckets, present) = &self.by_region[region as usize];
        &buckets[present.load(Ordering::Relaxed)]
    }

    /// Every bucket, also those that have left or are yet to be used.
    pub fn all(&self) -> impl Iterator<Item = &SimBucket> {
        self.by_region.iter().flat_map(|(buckets, _)| buckets)
    }

    /// Gives `region` its next bucket.
    pub fn advance(&self, region: Region) -> &SimBucket {
        self.by_region[region as usize].1.fetch_add(1, Ordering::Relaxed);
        self.get(region)
    }

    pub fn link(&self, a: Region, b: Region) -> &Arc<Link> {
        &self.links[&(a.min(b), a.max(b))]
    }

    /// The links from a `node` to a `bucket`, in order.
    pub fn route(&self, node: &NodeLink, bucket: &SimBucket) -> [Arc<Link>; 4] {
        let region = bucket.network.region;
        [&node.own, &node.to_bucket[region as usize], self.link(node.region, region), &bucket.link]
            .map(Arc::clone)
    }

    /// Ends the faults of every bucket and of the links between the regions, and undoes the damage
    /// to all but the first.
    pub fn heal(&self) {
        self.all().skip(1).for_each(|bucket| bucket.network.restore());
        self.all().for_each(SimBucket::heal);
        self.links.values().for_each(|link| link.reconnect());
    }
}

/// One region's bucket.
pub struct SimBucket {
    pub(super) network: Arc<Network>,
    link: Arc<Link>,
    oracle: Arc<SharedOracle>,
    is_destroyed: AtomicBool,
}

/// What a mirror held at one instant.
pub struct BucketBackup(Objects);

impl SimBucket {
    /// The bucket's entry in a list of places.
    pub fn place(&self) -> PlaceInfo {
        let first = self.network.region.place();
        PlaceInfo { url: first.url + &"-new".repeat(self.network.number), ..first }
    }

    /// The link through which every request to this bucket passes.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// Sets the probabilities of network faults.
    pub fn set_fault_rates(&self, fault_rates: FaultRates) {
        tracing::info!("{fault_rates:?}{}", self.network.suffix());
        if fault_rates.garbled > 0.0 && (self.network.is_home() || self.oracle.lock().is_quorum()) {
            self.oracle.lock().damaged();
        }
        *self.network.fault_rates.lock() = fault_rates;
    }

    /// Limits the rate of requests, until the bucket heals.
    pub fn throttle(&self, partition: Partition) {
        tracing::info!("FAULT: the bucket{} is one {partition:?}", self.network.suffix());
        *self.network.throttle.lock() = Some(Throttle::new(partition));
    }

    /// Serves only `rate` requests a second and queues the rest, until the bucket heals.
    pub fn queue_requests(&self, rate: u32) {
        tracing::info!("FAULT: the bucket{} queues beyond {rate} a second", self.network.suffix());
        *self.network.queue.lock() = Some(Queue::new(rate));
    }

    /// Stops the queue of [`Self::queue_requests`] for this `time`, as a busy host stops a store.
    pub fn stall_queue(&self, time: Duration) {
        self.network.queue.lock().as_mut().expect("the bucket must queue").stall(time);
    }

    /// Makes every request of one `kind` fail, until the bucket heals.
    pub fn fail_requests(&self, kind: RequestKind, failure: Failure) {
        tracing::info!("FAULT: every {kind:?}{} meets with {failure:?}", self.network.suffix());
        self.network.outages.lock().push((kind, failure));
    }

    /// Sets the bucket's clock ahead of the true time, or behind it.
    pub fn skew_clock(&self, skew_ms: i64) {
        let suffix = self.network.suffix();
        tracing::info!("FAULT: the clock of the store{suffix} is off by {skew_ms} ms");
        if self.network.is_home() || self.oracle.lock().is_quorum() {
            self.oracle.lock().clocks.store_skewed(skew_ms);
        }
        self.network.clock.set_skew(skew_ms);
    }

    /// Damages an object. In a mirror, that excuses no failure.
    pub fn damage(&self, key: ObjectKey, damage: Damage) {
        if self.network.is_home() {
            self.oracle.lock().damaged_object(key);
        } else if self.oracle.lock().is_quorum() {
            self.oracle.lock().damage_done = true;
        }
        self.oracle.lock().place_has_forgotten();
        self.network.damage(key, damage);
    }

    /// Ends the faults of the bucket and of its link. What it has lost or damaged stays so.
    pub fn heal(&self) {
        self.network.heal();
        if !self.is_destroyed() {
            self.link.reconnect();
        }
    }

    /// Cuts the bucket off for good. Requests then vanish if it is `silent`, and otherwise fail.
    pub fn destroy(&self, silent: bool) {
        tracing::info!("FAULT: the bucket{} is destroyed", self.network.suffix());
        self.is_destroyed.store(true, Ordering::Relaxed);
        self.link.cut_off(Cut { silent, ..Cut::BLACK_HOLE });
    }

    pub(super) fn is_destroyed(&self) -> bool {
        self.is_destroyed.load(Ordering::Relaxed)
    }

    /// What is in the bucket.
    pub fn objects(&self) -> Vec<ObjectKey> {
        self.network.objects.lock().keys()
    }

    /// The object at `key`.
    pub fn bytes_of(&self, key: ObjectKey) -> Option<bytes::Bytes> {
        self.network.objects.lock().bytes_of(key).cloned()
    }

    /// What the nodes in `region` have asked of this bucket so far.
    pub fn traffic_from(&self, region: Region) -> Traffic {
        *self.network.traffic_from(region)
    }

    /// The snapshot that a mirror's manifest says that it has.
    pub fn snapshot(&self) -> Option<Manifest> {
        self.mirror_manifest()?.snapshot
    }

    /// A mirror's manifest, if it has an intact one.
    pub fn mirror_manifest(&self) -> Option<MirrorManifest> {
        MirrorManifest::decode(self.mirror().objects.lock().bytes_of(ObjectKey::Manifest)?).ok()
    }

    /// Removes an object from a mirror. Here and below, a place of a quorum will do too.
    pub fn lose(&self, key: ObjectKey) {
        self.oracle.lock().place_has_forgotten();
        self.mirror().lose(key);
    }

    /// Copies a mirror.
    pub fn back_up(&self) -> BucketBackup {
        BucketBackup(self.mirror().objects.lock().clone())
    }

    /// Makes a mirror hold what it held at `backup`.
    pub fn roll_back(&self, backup: &BucketBackup) {
        tracing::info!("FAULT: the bucket{} is rolled back", self.network.suffix());
        self.oracle.lock().place_has_forgotten();
        *self.mirror().objects.lock() = backup.0.clone();
    }

    /// As [`Self::roll_back`], but the marks stay as they are, so that nothing shows it.
    pub fn roll_back_without_trace(&self, backup: &BucketBackup) {
        let mut marks = self.back_up().0.0;
        marks.retain(|key, _| matches!(key.original(), ObjectKey::Mark(_)));
        self.roll_back(backup);
        self.mirror().objects.lock().0.extend(marks);
    }

    /// Deletes everything in a mirror.
    pub fn empty(&self) {
        tracing::info!("FAULT: the bucket{} is emptied", self.network.suffix());
        self.oracle.lock().place_has_forgotten();
        *self.mirror().objects.lock() = Objects::default();
    }

    fn mirror(&self) -> &Network {
        assert!(
            !self.network.is_home(),
            "the home forgets through `World`, which tells the oracle"
        );
        &self.network
    }
}
