//! Random runs with a bucket in each region.
//!
//! In half of them everything fails: mirrors, links, nodes and the home, while an operator may change
//! the places. In the others only one mirror fails, and `isolation` checks that the rest go on as before.

pub(super) mod faults;
mod isolation;

use tidemark_bucket::Task;
use tokio::time::{sleep, timeout};
use tracing::Level;

use crate::{Plan, Region, Report, SimRng, World, simulate};

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    let plan = Plan { mirrors: true, ..plan };
    if rng.chance(0.5) {
        return simulate(seed, isolation::plan(plan, rng), level, isolation::scenario);
    }
    simulate(seed, plan, level, async |world| {
        super::scenario_with(world, start_faults(world)).await
    })
}

fn start_faults(world: &World) -> Vec<Task<()>> {
    use Region::*;
    let rng = world.rng();
    let mirrors = Region::MIRRORS.into_iter().filter(|_| rng.chance(0.8));
    let mirrors = mirrors.map(|region| world.spawn(faults::fail_mirror(world.clone(), region)));
    let links = [(UsEast, London), (UsEast, Sydney), (London, Sydney)].into_iter();
    let links = links.filter(|_| rng.chance(0.3));
    let links = links.map(|(a, b)| world.spawn(faults::fail_link(world.clone(), a, b)));
    let operator = rng.chance(0.3).then(|| world.spawn(change_places(world.clone())));
    mirrors.chain(links).chain(operator).collect()
}

/// Adds and removes mirrors, and interrupts the command if it takes long.
async fn change_places(world: World) {
    let rng = world.rng();
    loop {
        sleep(rng.millis(100..=4_000)).await;
        let mirrors = Region::MIRRORS.into_iter().filter(|_| rng.chance(0.6));
        let regions = Vec::from_iter(mirrors.chain([Region::UsEast]));
        let outcome = timeout(rng.millis(100..=30_000), world.set_places(&regions)).await;
        tracing::info!("`places set` ends with {outcome:?}");
    }
}
