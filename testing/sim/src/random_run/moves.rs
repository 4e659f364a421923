//! Random runs in which an operator makes mirrors a quorum, and replaces its buckets.
//!
//! The commands are interrupted, repeated and run twice at once. Afterwards the bucket that has left
//! is destroyed or emptied, and so is often one more, while processes from before are still paused.

use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tokio::time::{sleep, timeout};
use tracing::Level;

use super::faults::{Omit, inject_faults};
use super::mirrors::faults::{BucketFault, fail_bucket};
use super::{Workload, recover};
use crate::oracle::bail;
use crate::{Node, Plan, Region, Report, SimRng, Violation, World, simulate};

/// With no fault, a command may still fail this often because of one that has just ended.
const MAX_CALM_ATTEMPTS: usize = 3;

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    let quorum = plan.quorum || rng.chance(0.5);
    let plan = Plan { quorum, mirrors: !quorum, compactors: plan.compactors.max(2), ..plan };
    let plan = if rng.chance(0.3) { super::keyed::plan(plan, rng) } else { plan };
    // A move waits for the log of a paused replica to be retired.
    let retire_after = plan.settings.retire_after.min(Duration::from_secs(10));
    let plan = Plan { settings: Settings { retire_after, ..plan.settings }, ..plan };
    simulate(seed, plan, level, scenario)
}

async fn scenario(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let workload = Workload::any(rng);
    tracing::info!(?workload);
    let clients = workload.start(world);
    let watcher = world.watcher(workload.any_prefix(rng));
    for _ in 0..rng.pick(&[1, 1, 2, 3]) {
        sleep(rng.millis(0..=6_000)).await;
        let any_node = rng.pick(&Vec::from_iter(world.nodes()));
        let sleeper = rng.chance(0.5).then_some(any_node);
        if !world.is_quorum() {
            move_under_faults(world, None, Some(rng.pick(&Region::ALL)), sleeper).await?;
            continue;
        }
        let (region, is_destroyed) = (rng.pick(&Region::ALL), rng.chance(0.5));
        let old = world.bucket(region);
        if is_destroyed {
            old.destroy(rng.chance(0.5));
            sleep(rng.millis(0..=8_000)).await;
        }
        let failing = (!is_destroyed || rng.chance(0.3)).then(|| rng.pick(&Region::ALL));
        move_under_faults(world, Some(world.create_bucket(region)), failing, sleeper).await?;
        match rng.below(3) {
            0 => old.destroy(rng.chance(0.5)),
            1 => old.empty(),
            _ => {}
        }
        // A process can follow only while two of the places that it knows are left.
        world.heal();
        sleep(Duration::from_secs(10)).await;
    }
    world.heal();
    sleep(rng.millis(4_000..=8_000)).await;
    if rng.chance(0.6) {
        world.bucket(rng.pick(&Region::ALL)).destroy(rng.chance(0.5));
    }
    sleep(rng.millis(6_000..=12_000)).await;
    recover(world, clients, watcher).await
}

/// Moves to `list`, or else makes the mirrors a quorum. The `sleeper` is paused when the move ends.
async fn move_under_faults(
    world: &World,
    list: Option<Vec<PlaceInfo>>,
    failing: Option<Region>,
    sleeper: Option<&Node>,
) -> Result<(), Violation> {
    let rng = world.rng();
    let command = async || match list.clone() {
        Some(list) => world.set_named_places(list).await,
        None => world.make_quorum().await,
    };
    sleeper.inspect(|node| node.pause());
    let faults = (
        rng.chance(0.7).then(|| world.spawn(inject_faults(world.clone(), Omit::DamagedObjects))),
        failing.map(|it| world.spawn(fail_bucket(world.clone(), it, BucketFault::KEEPING))),
    );
    let operator = async |_| {
        for _ in 0..1 + rng.below(3) {
            sleep(rng.millis(0..=3_000)).await;
            let result = timeout(rng.millis(5_000..=30_000), command()).await;
            tracing::info!("the command ends with {result:?}");
        }
    };
    join_all((0..rng.pick(&[1, 1, 2])).map(operator)).await;
    drop(faults);
    world.heal();
    world.compactors.iter().for_each(Node::start);
    sleeper.inspect(|node| node.pause());
    run_in_calm(command).await.map(drop)
}

/// Runs `command` just after the faults have ended, and checks that it succeeds.
pub(super) async fn run_in_calm<T>(
    command: impl AsyncFn() -> tidemark_admin::Result<T>,
) -> Result<T, Violation> {
    let mut result = command().await;
    for _ in 1..MAX_CALM_ATTEMPTS {
        if result.is_err() {
            result = command().await;
        }
    }
    match result {
        Ok(done) => Ok(done),
        Err(error) => bail!(Progress, "a move does not end: {error}"),
    }
}
