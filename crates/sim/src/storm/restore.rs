//! Storms in which the bucket is rolled back to a backup, or emptied and initialised again.
//!
//! Replicas keep their disks and clients their tokens. `oracle::history` says what each may cost.

use std::time::Duration;

use tokio::time::sleep;

use super::Workload;
use super::faults::{self, Omit};
use crate::{Backup, Broken, Node, Probes, Promise, World};

/// A running process must notice within this time that its database is gone.
const HALT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn story(world: &World) -> Result<(), Broken> {
    let dice = world.dice();
    let workload = Workload::any(dice);
    tracing::info!("{workload:?}");
    let clients = workload.start(world);
    let rage = || world.spawn(faults::rage(world.clone(), Omit::DamagedObjects));
    let faults = rage();
    sleep(dice.millis(1_000..=10_000)).await;
    let backup = world.back_up();
    sleep(dice.long_or_short()).await;
    drop(faults);

    let is_new_database = dice.chance(1.0 / 3.0);
    if is_new_database {
        let frozen = stop_or_freeze_some(world);
        world.empty_bucket();
        sleep(dice.pick(&[Duration::ZERO, dice.millis(1..=3_000)])).await;
        world.init();
        resume(world, frozen).await;
    } else {
        if dice.chance(0.5) {
            roll_back_under_live_processes(world, &backup).await?;
        }
        world.restore(&backup).await;
        resume(world, Vec::new()).await;
    }

    let faults = rage();
    sleep(dice.millis(2_000..=12_000)).await;
    drop(faults);
    super::heal(world);
    world.within(HALT_TIMEOUT, Promise::History, || world.outdated_have_stopped()).await?;
    drop(clients);
    world.converge().await?;
    world.sweep().await?;
    world.is_sound().await
}

/// The runbook forbids this, so it may leave a database that must be restored again. But then
/// `verify` must say so.
async fn roll_back_under_live_processes(world: &World, backup: &Backup) -> Result<(), Broken> {
    let frozen = stop_or_freeze_some(world);
    world.restore_carelessly(backup);
    let probes = Probes::start(world);
    resume(world, frozen).await;
    world.heal();
    probes.are_kept_or_reported().await
}

/// Returns the frozen ones.
fn stop_or_freeze_some(world: &World) -> Vec<&Node> {
    let mut frozen = Vec::new();
    for node in world.nodes() {
        match world.dice().below(3) {
            0 => node.kill(),
            1 => frozen.push(node),
            _ => {}
        }
    }
    frozen.iter().for_each(|node| node.freeze_after(world.dice().below(20)));
    frozen
}

/// Starts the nodes that are down, in any order, and then wakes those that are `frozen`.
async fn resume(world: &World, frozen: Vec<&Node>) {
    let dice = world.dice();
    let mut nodes: Vec<_> = world.nodes().collect();
    while !nodes.is_empty() {
        nodes.swap_remove(dice.below(nodes.len())).start();
        sleep(dice.pick(&[Duration::ZERO, dice.millis(1..=2_000)])).await;
    }
    for node in frozen {
        sleep(dice.long_or_short()).await;
        node.thaw();
    }
}
