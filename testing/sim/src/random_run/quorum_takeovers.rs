//! Random runs on a quorum in which a log or a term is sealed every few seconds.
//!
//! A forgotten object or a false silence does harm only if a seal or a swap follows at once. The
//! runs of `quorum` rarely bring the two together.

use futures::future::join_all;
use tidemark_bucket::{ObjectKey, Task};
use tokio::time::{sleep, timeout};
use tracing::Level;

use super::faults::{Omit, inject_faults};
use super::mirrors::faults::{BucketFault, fail_bucket, impair};
use super::partial::any_fault;
use super::{Workload, recover, slow};
use crate::{Damage, Latency, Node, Plan, Region, Report, Request, SimRng};
use crate::{Violation, World, simulate};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Row {
    /// One place loses or damages objects within moments of storing them.
    Forgets,
    /// It is also down, slow, throttled or half working at times.
    ForgetsAndFails,
    /// It forgets while large writes cross links of unequal bandwidth.
    ForgetsLargeObjects,
    /// Nothing is forgotten, but each process misses one place after another.
    ViewsShift,
    /// Some requests for one prefix fail in one place, for all processes or for some.
    HalfWorks,
}

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    use Row::*;
    let rows =
        [Forgets, Forgets, ForgetsAndFails, ForgetsLargeObjects, ViewsShift, ViewsShift, HalfWorks];
    let (row, latency) = (rng.pick(&rows), rng.pick(&[Latency::Standard, Latency::Cloud]));
    let compactors = plan.compactors.max(2);
    let plan = Plan { quorum: true, mirrors: false, compactors, latency, ..plan };
    let plan = if row == ForgetsLargeObjects { slow::plan(plan, rng) } else { plan };
    simulate(seed, plan, level, async |world| scenario(world, row).await)
}

async fn scenario(world: &World, row: Row) -> Result<(), Violation> {
    let rng = world.rng();
    let (one, workload) = (rng.pick(&Region::ALL), Workload::any(rng));
    tracing::info!(?row, ?one, ?workload);
    let clients = workload.start(world);
    let forgets = !matches!(row, Row::ViewsShift | Row::HalfWorks);
    let omit = if forgets { Omit::Silence } else { Omit::DamagedObjects };
    let mut faults: Vec<Task<()>> = vec![
        world.spawn(inject_faults(world.clone(), omit)),
        world.spawn(stop_gatherers(world.clone())),
    ];
    faults.extend(forgets.then(|| world.spawn(forget(world.clone(), one))));
    let links = || Region::MIRRORS.into_iter().map(|it| (Region::UsEast, it));
    let links = || links().chain([(Region::London, Region::Sydney)]).map(|(a, b)| world.link(a, b));
    match row {
        Row::Forgets => {}
        Row::ForgetsAndFails => {
            faults.push(world.spawn(fail_bucket(world.clone(), one, BucketFault::KEEPING)));
        }
        Row::ForgetsLargeObjects => {
            links().for_each(|it| it.set_bandwidth(Some(rng.pick(&[2, 5, 50]) * 1_000_000)));
            faults.push(world.spawn(slow::write_bursts(world.clone())));
        }
        Row::ViewsShift => faults.push(world.spawn(shift_views(world.clone()))),
        Row::HalfWorks => {
            let (fault, share) = (any_fault(rng), rng.pick(&[0.5, 1.0]));
            let some = world.nodes().filter(|_| rng.chance(share));
            some.for_each(|node| node.link_to(one).impair(fault));
        }
    }
    sleep(rng.millis(10_000..=30_000)).await;
    drop(faults);
    links().for_each(|link| link.set_bandwidth(None));
    recover(world, clients, world.watcher(workload.any_prefix(rng))).await
}

/// Makes the place in `region` forget, until this is dropped.
pub(super) async fn forget(world: World, region: Region) {
    let (rng, bucket) = (world.rng(), world.bucket(region));
    let (share, max_gap_ms) = (rng.pick(&[0.3, 1.0]), rng.pick(&[100, 500, 2_000]));
    let ways = [(); 2].map(|()| rng.below(4));
    loop {
        let backup = bucket.back_up();
        sleep(rng.millis(20..=max_gap_ms)).await;
        let some = bucket.objects().into_iter().filter(|_| rng.chance(share));
        match rng.pick(&ways) {
            0 => bucket.roll_back(&backup),
            1 => {
                let damage = rng.pick(&[Damage::any(rng), Damage::ZeroedBlock]);
                some.for_each(|key| bucket.damage(key, damage));
            }
            _ => some.for_each(|key| bucket.lose(key)),
        }
    }
}

/// Pauses or kills whoever gathers, and often its successor in the middle of the takeover.
pub(super) async fn stop_gatherers(world: World) {
    let rng = world.rng();
    let is_vote = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Vote(_), .. });
    let stop = async |node: &Node| {
        if rng.chance(0.4) {
            node.kill()
        } else {
            node.pause()
        }
        sleep(rng.millis(300..=5_000)).await;
        node.resume();
        node.start();
    };
    loop {
        sleep(rng.millis(500..=4_000)).await;
        let gathers = |node: &&Node| node.name() == world.newest_tide().gatherer.name;
        let Some(gatherer) = world.nodes().find(gathers) else { continue };
        let standby = rng.pick(&world.compactors);
        futures::join!(stop(gatherer), async {
            let trigger = standby.pause_at(rng.chance(0.5), rng.pick(&[Request::is_seal, is_vote]));
            if rng.chance(0.5) && timeout(rng.millis(1_000..=4_000), trigger).await.is_ok() {
                stop(&standby).await;
            }
        });
    }
}

async fn shift_views(world: World) {
    let rng = world.rng();
    let max_gap_ms = rng.pick(&[500, 2_000, 6_000]);
    let shift = async |node: &Node| {
        loop {
            let link = node.link_to(rng.pick(&Region::ALL));
            impair(link, rng);
            sleep(rng.millis(100..=max_gap_ms)).await;
            link.reconnect();
        }
    };
    join_all(Vec::from_iter(world.nodes().map(shift))).await;
}
