//! Random runs in which an operator makes a mirror the home.
//!
//! The command is interrupted, repeated and run twice at once, while requests, mirrors and processes
//! fail. It is then finished or undone, while a process from before is still paused. Or the home is
//! destroyed, and a mirror is promoted by force.

use futures::future::join_all;
use tidemark_admin::places::Promoted;
use tidemark_bucket::Task;
use tokio::time::{sleep, timeout};
use tracing::Level;

use super::faults::{Omit, inject_faults};
use super::mirrors::faults::{BucketFault, fail_bucket};
use super::{RECOVERS_IN, Workload, recover};
use crate::oracle::{bail, ensure};
use crate::{Node, Plan, Region, Report, SimRng, Violation, World, simulate};

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    let plan = Plan { mirrors: true, quorum: false, promotes: true, ..plan };
    let plan = if rng.chance(0.4) { super::keyed::plan(plan, rng) } else { plan };
    match rng.chance(0.25) {
        true => simulate(seed, plan, level, force),
        false => simulate(seed, plan, level, move_home),
    }
}

fn start_faults(world: &World) -> Vec<Task<()>> {
    let rng = world.rng();
    let mirrors = Region::MIRRORS.into_iter().filter(|_| rng.chance(0.4));
    let mirrors =
        mirrors.map(|it| world.spawn(fail_bucket(world.clone(), it, BucketFault::KEEPING)));
    let usual = || world.spawn(inject_faults(world.clone(), Omit::DamagedObjects));
    mirrors.chain(rng.chance(0.8).then(usual)).collect()
}

/// Waits until the mirrors have been filled, as `places set` does.
async fn fill_mirrors(world: &World) -> Result<(), Violation> {
    let are_filled = || match Region::MIRRORS.map(|it| world.bucket(it).snapshot()) {
        [Some(_), Some(_)] => Ok(()),
        _ => Err("a mirror has no snapshot".into()),
    };
    world.within(2 * RECOVERS_IN, crate::Promise::Progress, are_filled).await
}

async fn move_home(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let (workload, first) = (Workload::any(rng), rng.below(2));
    tracing::info!(?workload);
    let clients = workload.start(world);
    let watcher = world.watcher(workload.any_prefix(rng));
    fill_mirrors(world).await?;
    for target in (first..=first + rng.pick(&[0, 0, 1])).map(|it| Region::MIRRORS[it % 2]) {
        let faults = start_faults(world);
        sleep(rng.millis(0..=8_000)).await;
        let any_node = rng.pick(&Vec::from_iter(world.nodes()));
        let sleeper = rng.chance(0.5).then_some(any_node);
        sleeper.inspect(|node| node.pause_after(rng.below(20)));
        let operator = async |_| {
            for _ in 0..1 + rng.below(2) {
                sleep(rng.millis(0..=2_000)).await;
                timeout(rng.millis(2_000..=20_000), world.promote(target, false)).await.ok();
            }
        };
        join_all((0..rng.pick(&[1, 1, 2])).map(operator)).await;
        drop(faults);
        world.heal();
        sleeper.inspect(|node| node.pause());
        let undoes = world.is_stopped_for_promotion() && rng.chance(0.4);
        // A move that is committed can only be finished.
        if !undoes || world.promote(world.home(), false).await.is_err() {
            finish(world, target).await?;
        }
        world.compactors.iter().for_each(Node::start);
        sleep(rng.millis(0..=8_000)).await;
        world.heal();
    }
    let world = &world.move_compactors(world.home());
    let faults = world.spawn(inject_faults(world.clone(), Omit::DamagedObjects));
    sleep(rng.millis(0..=8_000)).await;
    drop(faults);
    if world.home() != Region::UsEast && rng.chance(0.5) {
        world.bucket(Region::UsEast).destroy(false);
        world.nodes().for_each(Node::restart);
    }
    recover(world, clients, watcher).await?;
    world.is_intact().await
}

async fn finish(world: &World, target: Region) -> Result<(), Violation> {
    let result = super::moves::run_in_calm(async || world.promote(target, false).await).await?;
    let is_whole = matches!(result, Promoted::Moved(_) | Promoted::AlreadyHome);
    ensure!(is_whole && world.home() == target, Progress, "a promotion ends with {result:?}");
    Ok(())
}

async fn force(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let (target, clients) = (rng.pick(&Region::MIRRORS), Workload::any(rng).start(world));
    fill_mirrors(world).await?;
    let faults = start_faults(world);
    sleep(rng.millis(2_000..=20_000)).await;
    world.bucket(Region::UsEast).destroy(rng.chance(0.5));
    drop((faults, clients));
    world.heal();
    let unforced = world.promote(target, false).await;
    let has_asked = matches!(unforced, Ok(Promoted::WouldLose(_))) && world.home() != target;
    ensure!(has_asked, Loss, "without --accept-loss, a promotion ends with {unforced:?}");
    match world.promote(target, true).await {
        Ok(Promoted::Forced(salvage)) => world.has_salvaged(salvage.tide).await,
        other => bail!(Progress, "a forced promotion ends with {other:?}"),
    }
}
