//! The faults of a mirror or of a quorum's place, and of the links that lead to it.

use tokio::time::sleep;

use crate::random_run::partial::any_fault;
use crate::{
    Cut, Damage, Failure, FaultRates, Link, PartialFault, Partition, Region, RequestKind, SimRng,
    World,
};

#[derive(Clone, Copy, Debug)]
pub enum BucketFault {
    /// A fault of the link that all of its requests take.
    ForAll,
    /// The same, but only for some nodes.
    ForSome,
    Throttled,
    OutageOfOneKind,
    /// Requests land late or twice, and answers are lost or garbled.
    Flaky,
    Emptied,
    RolledBack,
    LosesObjects,
    DamagesObjects,
    WrongClock,
}

impl BucketFault {
    const ALL: &[Self] = &[
        Self::ForAll,
        Self::ForAll,
        Self::ForSome,
        Self::Throttled,
        Self::OutageOfOneKind,
        Self::Flaky,
        Self::Emptied,
        Self::RolledBack,
        Self::LosesObjects,
        Self::DamagesObjects,
        Self::WrongClock,
    ];
    /// Those after which the bucket still has all that it has acknowledged.
    pub const KEEPING: &[Self] = Self::ALL.split_at(6).0;
    /// Mostly those after which it has not.
    pub const FORGETTING: &[Self] = Self::ALL.split_at(10).0.split_at(4).1;
}

/// Gives the mirror in `region` one fault after another, until it is dropped.
pub(super) async fn fail_mirror(world: World, region: Region) {
    fail_bucket(world, region, BucketFault::ALL).await;
}

/// The same for any bucket, with a few of the faults in `choices`.
pub async fn fail_bucket(world: World, region: Region, choices: &'static [BucketFault]) {
    let rng = world.rng();
    let faults = [(); 3].map(|()| rng.pick(choices));
    let max_gap_ms = rng.pick(&[1, 2_000, 8_000]);
    tracing::info!(?faults, max_gap_ms, "the faults of {region:?} begin");
    loop {
        sleep(rng.millis(1..=max_gap_ms)).await;
        rng.pick(&faults).inject(&world, region).await;
    }
}

/// Does the same to the link between two regions.
pub async fn fail_link(world: World, a: Region, b: Region) {
    let (rng, link) = (world.rng(), world.link(a, b));
    loop {
        sleep(rng.millis(100..=10_000)).await;
        impair(link, rng);
        sleep(rng.long_or_short()).await;
        link.reconnect();
    }
}

impl BucketFault {
    async fn inject(self, world: &World, region: Region) {
        let (rng, bucket) = (world.rng(), world.bucket(region));
        let share = rng.pick(&[0.1, 0.5, 1.0]);
        let some_objects = bucket.objects().into_iter().filter(|_| rng.chance(share));
        match self {
            Self::ForAll => impair(bucket.link(), rng),
            Self::ForSome => {
                let some = world.nodes().filter(|_| rng.chance(0.5));
                some.for_each(|node| impair(node.link_to(region), rng));
            }
            Self::Throttled => {
                bucket.throttle(Partition { writes: rng.pick(&[1, 5]), reads: rng.pick(&[1, 10]) });
            }
            Self::OutageOfOneKind => {
                use RequestKind::*;
                bucket.fail_requests(rng.pick(&[Get, Put, List, Delete]), Failure::any(rng));
            }
            Self::Flaky => bucket.set_fault_rates(FaultRates {
                late: rng.pick(&[0.0, 0.3]),
                twice: rng.pick(&[0.0, 0.5]),
                garbled: rng.pick(&[0.0, 0.3]),
                ..FaultRates::any(rng)
            }),
            Self::Emptied => bucket.empty(),
            Self::RolledBack => {
                let backup = bucket.back_up();
                sleep(rng.long_or_short()).await;
                bucket.roll_back(&backup);
            }
            Self::LosesObjects => some_objects.for_each(|key| bucket.lose(key)),
            Self::DamagesObjects => {
                some_objects.for_each(|key| bucket.damage(key, Damage::any(rng)))
            }
            Self::WrongClock => bucket.skew_clock(rng.pick(&[-1, 1]) * rng.pick(&[5_000, 1 << 38])),
        }
        sleep(rng.long_or_short()).await;
        bucket.heal();
        world.nodes().for_each(|node| node.link_to(region).reconnect());
    }
}

/// Cuts `link`, slows it, or lets it half work.
pub fn impair(link: &Link, rng: &SimRng) {
    match rng.below(5) {
        0 | 1 => link.cut_off(Cut::any(rng)),
        2 => link.delay_answers(rng.millis(100..=6_000), |_| true),
        3 => link.refuse_requests(rng.pick(&[0.3, 0.9])),
        _ => link.impair(PartialFault {
            prefix: rng.pick(&["", "snapshots/", "manifest"]),
            ..any_fault(rng)
        }),
    }
}
