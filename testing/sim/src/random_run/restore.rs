//! Random runs in which the bucket is rolled back to a backup, or emptied and initialised again,
//! or in which only its manifest goes back.
//!
//! Replicas keep their disks and clients their tokens. `oracle::history` says what each may cost.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tokio::time::sleep;

use super::Workload;
use super::faults::{self, Omit};
use crate::{Backup, Canary, Node, Promise, Region, Violation, World};

/// A running process must notice within this time that its database is gone.
const HALT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn scenario(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let workload = Workload::any(rng);
    tracing::info!("{workload:?}");
    let clients = workload.start(world);
    let inject_faults = || world.spawn(faults::inject_faults(world.clone(), Omit::DamagedObjects));
    let faults = inject_faults();
    sleep(rng.millis(1_000..=10_000)).await;
    let (backup, was_opened) = (world.back_up(), world.manifest().opened);
    sleep(rng.long_or_short()).await;
    drop(faults);

    // The oracle cannot follow a process that marks an old manifest as opened.
    if rng.chance(0.25) && was_opened {
        put_back_old_manifest(world, &backup).await?;
    } else if rng.chance(1.0 / 3.0) {
        let paused = kill_or_pause_some(world);
        world.empty_bucket();
        sleep(rng.pick(&[Duration::ZERO, rng.millis(1..=3_000)])).await;
        world.init();
        resume(world, paused).await;
    } else {
        if rng.chance(0.5) {
            roll_back_under_live_processes(world, &backup).await?;
        }
        world.restore(&backup).await;
        give_up_later_snapshots(world);
        resume(world, Vec::new()).await;
    }

    let faults = inject_faults();
    sleep(rng.millis(2_000..=12_000)).await;
    drop(faults);
    super::heal(world);
    world.within(HALT_TIMEOUT, Promise::History, || world.outdated_have_stopped()).await?;
    remove_manifests_of_other_databases(world);
    drop(clients);
    world.converge().await?;
    world.sweep().await?;
    world.is_intact().await
}

/// A compactor must exit if a mirror's snapshot has tides that the home has lost (rule M7). So the
/// operator gives such a snapshot up. Its files and tides stay, and no process may answer from them.
fn give_up_later_snapshots(world: &World) {
    for mirror in Region::MIRRORS.map(|region| world.bucket(region)) {
        if mirror.snapshot().is_some_and(|it| world.newest_tide().rules_out(it.header.id())) {
            mirror.lose(ObjectKey::Manifest);
        }
    }
}

/// An old compactor's PUT can land in a mirror that was just emptied. The new one must leave another
/// database's bucket alone, so the operator removes that manifest.
fn remove_manifests_of_other_databases(world: &World) {
    for mirror in Region::MIRRORS.map(|region| world.bucket(region)) {
        if mirror.mirror_manifest().is_some_and(|it| it.database != world.manifest().database) {
            mirror.lose(ObjectKey::Manifest);
        }
    }
}

/// The runbook forbids a rollback under live processes, so it may leave a database that must be
/// restored again. But then `verify` must say so.
async fn roll_back_under_live_processes(world: &World, backup: &Backup) -> Result<(), Violation> {
    let paused = kill_or_pause_some(world);
    world.restore_carelessly(backup);
    let canary = Canary::start(world);
    resume(world, paused).await;
    world.heal();
    canary.check_rows_kept_or_reported().await
}

/// Only the manifest goes back. That may stop every process until `repair`, but may cost no write.
async fn put_back_old_manifest(world: &World, backup: &Backup) -> Result<(), Violation> {
    super::heal(world);
    let old = world.manifest().generation;
    sleep(3 * world.plan().settings.snapshot_every + HALT_TIMEOUT).await;
    // Without a newer copy nothing shows the loss, and nothing that the old one needs is swept.
    if !world.objects().iter().any(|key| matches!(key, ObjectKey::ManifestCopy(it) if *it > old)) {
        return Ok(());
    }
    world.put_back_old_manifest(backup);
    let faults = world.spawn(faults::inject_faults(world.clone(), Omit::DamagedObjects));
    let paused = kill_or_pause_some(world);
    resume(world, paused).await;
    sleep(world.rng().millis(1_000..=20_000)).await;
    drop(faults);
    super::heal(world);
    world.recover_from_old_manifest().await
}

/// Kills some nodes and pauses others. Returns the paused ones.
fn kill_or_pause_some(world: &World) -> Vec<&Node> {
    let mut paused = Vec::new();
    for node in world.nodes() {
        match world.rng().below(3) {
            0 => node.kill(),
            1 => paused.push(node),
            _ => {}
        }
    }
    paused.iter().for_each(|node| node.pause_after(world.rng().below(20)));
    paused
}

/// Starts the nodes that are down, in any order, and then resumes those that are `paused`.
async fn resume(world: &World, paused: Vec<&Node>) {
    let rng = world.rng();
    let mut nodes: Vec<_> = world.nodes().collect();
    while !nodes.is_empty() {
        nodes.swap_remove(rng.below(nodes.len())).start();
        sleep(rng.pick(&[Duration::ZERO, rng.millis(1..=2_000)])).await;
    }
    for node in paused {
        sleep(rng.long_or_short()).await;
        node.resume();
    }
}
