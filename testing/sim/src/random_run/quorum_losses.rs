//! Random runs in which one place of a quorum forgets while *another* is slow or down, or in which
//! all three are restored. Logs and terms keep ending meanwhile, since that is when absence is judged.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tokio::time::sleep;
use tracing::Level;

use super::faults::{Omit, inject_faults};
use super::mirrors::faults::{BucketFault, fail_bucket, impair};
use super::quorum_takeovers::{forget, stop_gatherers};
use super::{RECOVERS_IN, Workload, heal, recover};
use crate::oracle::ensure;
use crate::{Cut, Damage, Node, Plan, Region, Report, SimRng, Violation, World, simulate};

/// A rollback shows if it undoes this much time without a fault (`docs/quorum.md` says about 4 s).
const EVIDENT_ROLLBACK: Duration = Duration::from_secs(6);
/// A place that is at most this much later than usual does not count as down.
const MAX_SLOWNESS_MS: u64 = 2_000;
/// Two such answers in a row take longer than a place may be silent, and one does not.
const SLOW_ANSWER_MS: RangeInclusive<u64> = 1_300..=2_400;
/// A place that has forgotten earlier has been replaced after this long.
const REPLACED_IN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Row {
    /// One place loses or damages objects, but not their twins, while another fails in any way.
    LosesWhileOtherFails,
    /// One place forgets in any way, while another is only slow.
    ForgetsWhileOtherIsSlow,
    /// One place is emptied, and another fails before it has been filled again.
    Emptied,
    /// The same for a rollback that shows.
    RolledBack,
    /// All three go back to one instant, with every process stopped.
    AllRestored,
}

pub(super) fn run(seed: u64, plan: Plan, rng: &SimRng, level: Level) -> Report {
    use Row::*;
    let row = rng.pick(&[LosesWhileOtherFails, ForgetsWhileOtherIsSlow, Emptied, RolledBack]);
    let row = if rng.chance(0.1) { AllRestored } else { row };
    let plan = Plan { quorum: true, mirrors: false, compactors: plan.compactors.max(2), ..plan };
    let plan = if rng.chance(0.3) { super::keyed::plan(plan, rng) } else { plan };
    simulate(seed, plan, level, async |world| {
        scenario(world, row).await?;
        if matches!(row, ForgetsWhileOtherIsSlow) {
            leave_writes_to_a_slow_place(world).await?;
        }
        Ok(())
    })
}

async fn scenario(world: &World, row: Row) -> Result<(), Violation> {
    let rng = world.rng();
    let ((one, other), workload) = (super::quorum::two_regions(rng), Workload::any(rng));
    tracing::info!(?row, ?one, ?other, ?workload);
    let clients = workload.start(world);
    sleep(super::quorum::WARM_UP).await;
    let (backup, backups) = (world.back_up(), Region::ALL.map(|it| world.bucket(it).back_up()));
    if matches!(row, Row::RolledBack) {
        sleep(EVIDENT_ROLLBACK).await;
    }
    let mut faults = vec![
        world.spawn(inject_faults(world.clone(), Omit::Silence)),
        world.spawn(stop_gatherers(world.clone())),
    ];
    match row {
        Row::LosesWhileOtherFails => faults.extend([
            world.spawn(lose_one_of_each_pair(world.clone(), one)),
            world.spawn(fail_bucket(world.clone(), other, BucketFault::KEEPING)),
        ]),
        Row::ForgetsWhileOtherIsSlow => {
            world.bucket(other).link().delay_answers(rng.millis(300..=MAX_SLOWNESS_MS), |_| true);
            faults.push(world.spawn(forget(world.clone(), one)));
        }
        Row::Emptied | Row::RolledBack => {
            sleep(rng.millis(0..=8_000)).await;
            match row {
                Row::Emptied => world.bucket(one).empty(),
                _ => world.bucket(one).roll_back(&backups[one as usize]),
            }
            impair(world.bucket(other).link(), rng);
            world.nodes().filter(|_| rng.chance(0.4)).for_each(Node::restart);
        }
        Row::AllRestored => {}
    }
    sleep(rng.millis(8_000..=20_000)).await;
    drop(faults);
    if matches!(row, Row::AllRestored) {
        world.restore(&backup).await;
        Region::ALL.into_iter().zip(&backups).for_each(|(it, old)| world.bucket(it).roll_back(old));
        world.nodes().for_each(Node::start);
        sleep(rng.millis(2_000..=12_000)).await;
        drop(clients);
        return world.quiesce().await;
    }
    // A missed deadline is reported last, so that it hides nothing worse.
    heal(world);
    sleep(RECOVERS_IN).await;
    let late = world.replicas.iter().find(|it| !it.is_ready()).map(Node::name);
    recover(world, clients, world.watcher(workload.any_prefix(rng))).await?;
    ensure!(late.is_none(), Progress, "all else held, but {late:?} took writes again too late");
    Ok(())
}

/// One place misses the last writes, and a second forgets them. The third, which alone has them, answers just
/// in time, and the processes that crash have yet to measure it.
async fn leave_writes_to_a_slow_place(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let ((forgetful, slow), workload) = (super::quorum::two_regions(rng), Workload::any(rng));
    let absent = Region::ALL.into_iter().find(|it| ![forgetful, slow].contains(it));
    let absent = world.bucket(absent.expect("there are three")).link();
    tracing::info!(?forgetful, ?slow, ?workload);
    world.compactors.iter().for_each(Node::start);
    let clients = workload.start(world);
    sleep(REPLACED_IN).await;
    absent.cut_off(Cut::BLACK_HOLE);
    sleep(rng.millis(1_000..=3_000)).await;
    let backup = world.bucket(forgetful).back_up();
    sleep(rng.millis(300..=3_000)).await;
    let share = rng.pick(&[0.5, 1.0]);
    world.nodes().filter(|_| rng.chance(share)).for_each(Node::kill);
    absent.reconnect();
    world.bucket(forgetful).roll_back(&backup);
    world.bucket(slow).link().delay_answers(rng.millis(SLOW_ANSWER_MS), |_| true);
    world.nodes().for_each(Node::start);
    sleep(rng.millis(10_000..=30_000)).await;
    recover(world, clients, world.watcher(workload.any_prefix(rng))).await
}

/// Until this is dropped, the place in `region` loses or damages objects that have twins, or else twins.
/// Of a log, it hits every other slot.
async fn lose_one_of_each_pair(world: World, region: Region) {
    let (rng, bucket) = (world.rng(), world.bucket(region));
    let (share, max_gap_ms) = (rng.pick(&[0.1, 0.5, 1.0]), rng.pick(&[100, 500, 2_000]));
    let (hits_twins, damages) = (rng.chance(0.3), rng.chance(0.3));
    let is_exposed = |key: &ObjectKey| match key {
        ObjectKey::Segment(at) => at.seq.is_multiple_of(2) == hits_twins,
        _ if hits_twins => matches!(key, ObjectKey::Twin(_)),
        _ => key.twin().is_some(),
    };
    loop {
        sleep(rng.millis(20..=max_gap_ms)).await;
        for key in bucket.objects().into_iter().filter(is_exposed).filter(|_| rng.chance(share)) {
            if damages { bucket.damage(key, Damage::any(rng)) } else { bucket.lose(key) }
        }
    }
}
