//! Random runs on a quorum. Each draws one of the combinations of faults that it must survive.
//!
//! While a place forgets, no fault here makes another seem silent. `quorum_losses` has those pairs.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::{ObjectKey, Task};
use tidemark_replica::{Hold, Pull};
use tokio::time::{Instant, sleep};
use tracing::Level;
use xxhash_rust::xxh3::xxh3_64;

use super::faults::{Omit, inject_faults};
use super::mirrors::faults::{BucketFault, fail_bucket, fail_link, impair};
use super::{Workload, recover};
use crate::oracle::{bail, ensure};
use crate::{Cut, Node, Plan, Region, ReplicaPlan, Report, SimRng};
use crate::{Violation, World, simulate};

/// By now every replica is ready, and the compactors have settled who does what.
pub(super) const WARM_UP: Duration = Duration::from_secs(8);
/// While one place or one region is lost, the others save a write, and show it, within these times.
const MAX_SAVE_TIME: Duration = Duration::from_secs(3);
const MAX_SHOW_TIME: Duration = Duration::from_secs(6);
/// With the timers of a random run, a snapshot has been published and healed after this long.
const HEALING_TIME: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug)]
enum Row {
    /// One place is down, slow, throttled or half working, for all processes or for some.
    OneFails,
    /// The same with no other fault, and all must go on in time.
    OneFailsInCalm,
    /// Each process misses one place, and not the same one.
    EachMissesOne,
    LinksFail,
    /// A bucket is destroyed, or its whole region.
    Destroyed,
    /// The same with no other fault, and the others must go on in time.
    DestroyedInCalm,
    /// One place loses or damages objects, is rolled back or emptied, and may also be silent.
    OneForgets,
    /// Every place loses objects, but no key is lost in two.
    ScatteredLosses,
    /// Two places are down, or one is destroyed and one is down.
    TwoDown,
    /// One place forgets. Once it is healed, another is destroyed.
    OneAfterAnother,
    /// One place is destroyed, and another forgets what was stored since. It keeps its marks, or the
    /// quorum would stop until `repair`.
    ForgetsDuringOutage,
    /// All processes crash, and one place forgets its last seconds. The only other place that has them is
    /// as slow as it may be.
    ForgetsBesideSlow,
}

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    use Row::*;
    let row = rng.pick(&[
        OneFails,
        OneFails,
        EachMissesOne,
        LinksFail,
        Destroyed,
        Destroyed,
        DestroyedInCalm,
        OneForgets,
        OneForgets,
        ScatteredLosses,
        TwoDown,
        OneAfterAnother,
        ForgetsDuringOutage,
    ]);
    let is_calm = matches!(row, OneFails) && SimRng::new(seed).chance(0.4);
    let row = if is_calm { OneFailsInCalm } else { row };
    let is_beside_slow = matches!(row, OneForgets) && SimRng::new(seed).chance(0.3);
    let row = if is_beside_slow { ForgetsBesideSlow } else { row };
    let mut plan =
        Plan { quorum: true, mirrors: false, compactors: plan.compactors.max(2), ..plan };
    if matches!(row, OneFailsInCalm | DestroyedInCalm) {
        let replicas = Region::ALL.map(|region| ReplicaPlan::roomy(region, Hold::Hot)).into();
        plan = Plan { replicas, push_gap: None, tide_gap: None, ..plan };
    }
    // Whichever region is destroyed, a replica is left.
    let first = plan.replicas[0].region;
    if plan.replicas.iter().all(|replica| replica.region == first) {
        let region = Region::ALL[(first as usize + 1 + rng.below(2)) % 3];
        plan.replicas.push(ReplicaPlan::roomy(region, Hold::Hot));
    }
    simulate(seed, plan, level, async |world| scenario(world, row).await)
}

async fn scenario(world: &World, row: Row) -> Result<(), Violation> {
    let rng = world.rng();
    let (one, other) = two_regions(rng);
    let workload = Workload::any(rng);
    tracing::info!(?row, ?one, ?other, ?workload);
    let clients = workload.start(world);
    let usual_faults = |omit| world.spawn(inject_faults(world.clone(), omit));
    let fail = |region, faults| world.spawn(fail_bucket(world.clone(), region, faults));
    let for_a_while = || sleep(rng.millis(3_000..=12_000));
    let (mut left, mut faults) = (world.clone(), Vec::<Task<()>>::new());
    match row {
        Row::OneFails => {
            faults.extend([usual_faults(Omit::Nothing), fail(one, BucketFault::KEEPING)]);
        }
        Row::OneFailsInCalm => {
            sleep(WARM_UP).await;
            faults.push(fail(one, BucketFault::KEEPING));
            let probes = world.replicas.iter().map(|it| keeps_deadlines(world, it, workload));
            try_join_all(probes).await?;
        }
        Row::EachMissesOne => {
            faults.push(usual_faults(Omit::Nothing));
            sleep(rng.millis(0..=6_000)).await;
            world.nodes().for_each(|node| impair(node.link_to(rng.pick(&Region::ALL)), rng));
        }
        Row::LinksFail => {
            faults.push(usual_faults(Omit::Nothing));
            let links = [(one, other), (one, rng.pick(&Region::ALL))];
            faults.extend(links.map(|(a, b)| world.spawn(fail_link(world.clone(), a, b))));
        }
        Row::Destroyed => {
            faults.push(usual_faults(Omit::DamagedObjects));
            for_a_while().await;
            left = destroy(world, one);
        }
        Row::DestroyedInCalm => {
            sleep(WARM_UP + rng.millis(0..=3_000)).await;
            left = destroy(world, one);
            let probes = left.replicas.iter().map(|it| keeps_deadlines(&left, it, workload));
            try_join_all(probes).await?;
        }
        Row::OneForgets => {
            faults.extend([usual_faults(Omit::Silence), fail(one, BucketFault::FORGETTING)]);
        }
        Row::ScatteredLosses => {
            faults.extend([
                usual_faults(Omit::Silence),
                world.spawn(lose_scattered_objects(world.clone())),
            ]);
        }
        Row::TwoDown => {
            faults.push(usual_faults(Omit::DamagedObjects));
            for_a_while().await;
            match rng.chance(0.5) {
                true => left = destroy(world, one),
                false => world.bucket(one).link().cut_off(Cut::any(rng)),
            }
            faults.push(fail(other, BucketFault::KEEPING));
        }
        Row::OneAfterAnother => {
            let forgetting = fail(other, BucketFault::FORGETTING);
            for_a_while().await;
            drop(forgetting);
            world.heal();
            sleep(HEALING_TIME).await;
            faults.push(usual_faults(Omit::DamagedObjects));
            left = destroy(world, one);
        }
        Row::ForgetsDuringOutage => {
            for_a_while().await;
            left = destroy(world, one);
            sleep(HEALING_TIME).await;
            let backup = world.bucket(other).back_up();
            faults.push(usual_faults(Omit::Silence));
            for_a_while().await;
            world.bucket(other).roll_back_without_trace(&backup);
        }
        Row::ForgetsBesideSlow => {
            sleep(WARM_UP + rng.millis(0..=3_000)).await;
            let third = Region::ALL.into_iter().find(|it| ![one, other].contains(it));
            let third = world.bucket(third.expect("there are three")).link();
            third.cut_off(Cut::BLACK_HOLE);
            sleep(rng.millis(0..=1_500)).await;
            let backup = world.bucket(one).back_up();
            sleep(rng.millis(1_000..=3_000)).await;
            world.nodes().for_each(Node::kill);
            world.bucket(one).roll_back_without_trace(&backup);
            third.reconnect();
            let (latency, unavailable) = (rng.millis(1_300..=2_450), rng.pick(&[0.0, 0.1]));
            let connections = rng.pick(&[8, 24, 1_000]);
            for node in world.nodes() {
                node.link_to(other).overload(latency, unavailable, connections);
                node.start();
            }
            sleep(rng.millis(10_000..=25_000)).await;
        }
    }
    let watcher = left.watcher(workload.any_prefix(rng));
    sleep(rng.millis(6_000..=18_000)).await;
    drop(faults);
    recover(&left, clients, watcher).await
}

pub(super) fn two_regions(rng: &SimRng) -> (Region, Region) {
    let first = rng.below(3);
    (Region::ALL[first], Region::ALL[(first + 1 + rng.below(2)) % 3])
}

/// Destroys the bucket in `region`, and perhaps its nodes. Returns the world that is left.
fn destroy(world: &World, region: Region) -> World {
    if world.rng().chance(0.6) {
        return world.destroy_region(region);
    }
    world.bucket(region).destroy(world.rng().chance(0.5));
    world.clone()
}

/// Loses objects until it is dropped. Each key is only ever lost in one place.
pub async fn lose_scattered_objects(world: World) {
    let (rng, salt) = (world.rng(), world.rng().bits());
    let place_of = |key: ObjectKey| {
        // A tide and its copy are the same object.
        let key = if let ObjectKey::TideCopy(tide, term) = key {
            ObjectKey::Tide(term, tide)
        } else {
            key
        };
        Region::ALL[((xxh3_64(key.to_string().as_bytes()) ^ salt) % 3) as usize]
    };
    let (share, max_gap_ms) = (rng.pick(&[0.1, 0.5, 1.0]), rng.pick(&[200, 2_000, 6_000]));
    loop {
        sleep(rng.millis(50..=max_gap_ms)).await;
        for (region, bucket) in Region::ALL.map(|region| (region, world.bucket(region))) {
            let own = bucket.objects().into_iter().filter(|&key| place_of(key) == region);
            own.filter(|_| rng.chance(share)).for_each(|key| bucket.lose(key));
        }
    }
}

/// Checks that for a while each write to `replica` is saved, and shown elsewhere, in time.
async fn keeps_deadlines(
    world: &World,
    replica: &Node,
    workload: Workload,
) -> Result<(), Violation> {
    let (rng, name, until) = (world.rng(), replica.name(), Instant::now() + 2 * MAX_SHOW_TIME);
    while Instant::now() < until {
        let (began, mut client) = (Instant::now(), world.client());
        client.timeout = 2 * MAX_SHOW_TIME;
        if let Err(error) = client.write(replica, workload.any_write(rng)).await {
            bail!(Available, "a write to {name} fails: {error:?}");
        }
        let took = began.elapsed();
        ensure!(took <= MAX_SAVE_TIME, Progress, "{name} takes {took:?} to save a write");
        // The session's token makes the other replica wait for the write.
        let failure = client.read(&rng.pick(&world.replicas), Vec::new(), Pull::None).await.err();
        ensure!(failure.is_none(), Available, "a write to {name} is not shown: {failure:?}");
        let took = began.elapsed();
        ensure!(took <= MAX_SHOW_TIME, Progress, "a write to {name} takes {took:?} to show");
    }
    Ok(())
}
