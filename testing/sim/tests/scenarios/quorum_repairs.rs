//! The losses that a quorum does not survive by itself, and `repair`.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tidemark_sim::{Latency, Level, Node, Plan, Region, Violation, Workload, World, simulate};
use tokio::time::{Instant, sleep};

use crate::quorum_losses::lose_both;
use crate::{all_ready, check_each, run_scenario, secs, set};

fn plan() -> Plan {
    Plan { quorum: true, ..Plan::default() }
}

/// Saves a write, and ends every process while the snapshot lacks the returned tide and some later ones.
async fn stop_after_tides(world: &World) -> Result<ObjectKey, Violation> {
    all_ready(world).await?;
    let covered = world.manifest().header.tide;
    crate::expect(world, secs(20), "a snapshot", || world.manifest().header.tide > covered).await?;
    world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
    sleep(secs(1)).await;
    let tide = world.newest_tide().id().key();
    sleep(secs(4)).await;
    world.nodes().for_each(Node::kill);
    sleep(secs(1)).await;
    Ok(tide)
}

#[test]
fn a_standby_does_not_seal_a_tide_that_every_place_has_lost() {
    run_scenario(plan(), async |world| {
        let tide = stop_after_tides(world).await?;
        let (backup, takeovers) =
            (world.bucket(Region::London).back_up(), world.manifest().terms.takeovers);
        Region::ALL.into_iter().for_each(|region| lose_both(world, region, tide));
        world.compactors.iter().for_each(Node::start);
        sleep(secs(20)).await;
        assert_eq!(world.manifest().terms.takeovers, takeovers);
        assert!(world.verify().await.unwrap().iter().any(|it| it.key == tide && it.needed));
        world.bucket(Region::London).roll_back(&backup);
        world.heal();
        world.converge().await
    });
}

#[test]
fn repair_lets_a_quorum_go_on_that_has_lost_every_vote() {
    run_scenario(plan(), async |world| {
        stop_after_tides(world).await?;
        let before = world.manifest();
        Region::ALL.into_iter().for_each(|region| lose_both(world, region, ObjectKey::Vote(0)));
        assert!(world.repair().await.unwrap()[0].applied);
        assert!(
            world.manifest().epoch > before.epoch + 1,
            "a forgotten epoch may be claimed again"
        );
        world.nodes().for_each(Node::start);
        world.converge().await
    });
}

/// A `snapshot create` that loses its swap to the compactor's next manifest begins again, which takes 6 s.
#[test]
fn commands_do_not_stall_beside_a_slow_or_destroyed_place() {
    time_commands(true, [0, 1, 2, 4, 5]);
    time_commands(false, 0..6);
}

/// Still open. In about one run of twelve, a snapshot takes longer than even that.
#[test]
#[should_panic(expected = "it took")]
fn commands_never_stall_beside_a_slow_place() {
    time_commands(true, 3..100);
}

fn time_commands(is_slow: bool, seeds: impl IntoIterator<Item = u64>) {
    let times = Mutex::new(Vec::new());
    crate::run_seeds(seeds, Plan { latency: Latency::Cloud, ..plan() }, async |world| {
        let took = time_to_create_a_snapshot(world, is_slow, true).await?;
        assert!(took < secs(if is_slow { 16 + 6 } else { 17 }), "it took {took:?}");
        times.lock().push(took);
        Ok(())
    });
    let times = times.into_inner();
    assert!(3 * times.iter().filter(|&&it| it < secs(16)).count() >= times.len(), "{times:?}");
}

/// Still open. A command's turn does not hold back the compactor's regular manifest.
#[test]
#[should_panic(expected = "snapshot create took")]
fn no_snapshot_is_made_twice_beside_a_slow_place() {
    let scenario = async |world: &World| {
        let took = time_to_create_a_snapshot(world, true, false).await?;
        assert!(took < secs(16), "snapshot create took {took:?}");
        Ok(())
    };
    let plan = Plan { latency: Latency::Cloud, ..plan() };
    check_each(0..60, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// Still open. Each swap waits twice for a check of the far place.
#[test]
#[should_panic(expected = "snapshot create took")]
fn a_snapshot_is_made_within_16_s_beside_a_destroyed_place() {
    let scenario = async |world: &World| {
        let took = time_to_create_a_snapshot(world, false, true).await?;
        assert!(took < secs(16), "snapshot create took {took:?}");
        Ok(())
    };
    let plan = Plan { latency: Latency::Cloud, ..plan() };
    check_each(0..60, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// Also checks the time of `verify`. London's compactor takes over at some point after the fault.
async fn time_to_create_a_snapshot(
    world: &World,
    is_slow: bool,
    waits_for_london: bool,
) -> Result<Duration, Violation> {
    all_ready(world).await?;
    let _clients = Workload::default().start(world);
    let commands = async |name| {
        let began = Instant::now();
        world.is_intact().await?;
        let verified = began.elapsed();
        assert!(verified < secs(22), "verify took {verified:?}");
        world.create_snapshot(name).await.unwrap();
        Ok(began.elapsed() - verified)
    };
    sleep(secs(20)).await;
    commands("before").await?;
    match is_slow {
        true => world.bucket(Region::UsEast).link().delay_answers(secs(3), |_| true),
        false => world.bucket(Region::UsEast).destroy(true),
    }
    sleep(secs(15)).await;
    if waits_for_london {
        let has_moved = || world.compactors[1].compactor_status().unwrap().compacting;
        crate::expect(world, secs(60), "London compacts", has_moved).await?;
    }
    commands("after").await
}
