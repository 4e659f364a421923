//! Random runs on a quorum of one place, which loses one object of each pair.

use tidemark_bucket::ObjectKey;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::faults::{Omit, inject_faults};
use super::{Workload, recover};
use crate::{Region, Request, Violation, World};

/// The usual faults, while objects are lost.
pub(super) async fn lose_objects(world: &World) -> Result<(), Violation> {
    run_beside(world, inject_faults(world.clone(), Omit::DamagedObjects)).await
}

/// A takeover every few seconds, while objects are lost.
pub(super) async fn replace_gatherers(world: &World) -> Result<(), Violation> {
    run_beside(world, keep_pausing_gatherers(world.clone())).await
}

async fn run_beside(
    world: &World,
    faults: impl Future<Output = ()> + Send + 'static,
) -> Result<(), Violation> {
    let (rng, workload) = (world.rng(), Workload::any(world.rng()));
    tracing::info!("{workload:?}");
    let (watcher, clients) = (world.watcher(workload.any_prefix(rng)), workload.start(world));
    let faults = [world.spawn(faults), world.spawn(lose_one_of_each_pair(world.clone()))];
    sleep(rng.millis(6_000..=24_000)).await;
    drop(faults);
    recover(world, clients, watcher).await
}

/// Pauses each gatherer at one of its PUTs, and wakes it at about the time of the takeover or later.
async fn keep_pausing_gatherers(world: World) {
    let rng = world.rng();
    loop {
        sleep(rng.millis(200..=3_000)).await;
        let tide = world.newest_tide();
        let Some(node) = world.nodes().find(|it| it.name() == tide.gatherer.name) else { continue };
        let paused = node.pause_at(rng.chance(0.5), Request::is_write);
        tokio::time::timeout(rng.millis(500..=2_000), paused).await.ok();
        sleep(rng.millis(300..=4_000)).await;
        node.resume();
    }
}

/// Loses segments, tides, seals, votes and files, at any time. Of an object and its twin, only ever the
/// same one is lost, and of a log only every other slot. The published manifest has no twin yet.
async fn lose_one_of_each_pair(world: World) {
    let (rng, bucket, salt) = (world.rng(), world.bucket(Region::UsEast), world.rng().bits());
    let is_doomed = |key: ObjectKey| {
        let pair = match key.original() {
            ObjectKey::File(name) | ObjectKey::FileTwin(name) => name.keys(),
            ObjectKey::Segment(at) => {
                let side = xxh3_64(&at.log.to_le_bytes()) ^ salt;
                return (at.seq ^ side).is_multiple_of(2);
            }
            original if original.twin().is_some() => original.with_twin(),
            _ => return false,
        };
        key == pair[(xxh3_64(pair[0].to_string().as_bytes()) ^ salt) as usize % 2]
    };
    let (share, max_gap_ms) = (rng.pick(&[0.1, 0.5, 1.0]), rng.pick(&[200, 2_000, 6_000]));
    loop {
        sleep(rng.millis(50..=max_gap_ms)).await;
        let doomed = bucket.objects().into_iter().filter(|&key| is_doomed(key));
        doomed.filter(|_| rng.chance(share)).for_each(|key| bucket.lose(key));
    }
}
