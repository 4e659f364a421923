//! More writes than the tides can carry, and backlogs that are no reason to refuse any.

use std::time::Duration;

use futures::future::join_all;
use tidemark_replica::{Error, Hold, Outcome, WriteError};
use tidemark_sim::{
    Level, Node, Plan, Region, ReplicaPlan, Violation, World, large_write, simulate,
};
use tokio::time::{Instant, sleep};

use crate::{all_ready, check_each, key, millis, secs, set};

const VALUE_SIZE: usize = 60_000;

fn fleet_of(replicas: usize) -> Plan {
    let regions = Region::ALL.into_iter().cycle().take(replicas);
    let replicas = regions.map(|it| ReplicaPlan::roomy(it, Hold::Hot)).collect();
    let mut plan = Plan { replicas, answer_memory: 64 << 20, ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    plan
}

fn run(plan: Plan, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    let when_ready = async |world: &World| {
        all_ready(world).await?;
        sleep(secs(3)).await;
        scenario(world).await
    };
    check_each(0..1, |seed| simulate(seed, plan.clone(), Level::INFO, when_ready));
}

/// Makes `count` writes, one in each `gap`, whatever the answers. Returns the failures, each with the
/// time that it took.
async fn failures_of(
    count: u32,
    gap: Duration,
    write: impl AsyncFn(u32) -> Result<(), WriteError>,
) -> Vec<(WriteError, Duration)> {
    let timed = async |turn| {
        sleep(gap * turn).await;
        let sent = Instant::now();
        write(turn).await.err().map(|failure| (failure, sent.elapsed()))
    };
    join_all((0..count).map(timed)).await.into_iter().flatten().collect()
}

async fn write_large(world: &World, replica: &Node, turn: u32) -> Result<(), WriteError> {
    let row = key(&format!("{}-{}", replica.name(), turn % 4));
    world.client().write(replica, large_write(&row, VALUE_SIZE, world.rng())).await.map(drop)
}

/// Three replicas offer 36 MB a second to a gatherer whose link carries 16 MB, and each tide several times.
fn flood(plan: Plan) {
    run(plan, async |world| {
        world.compactors.iter().for_each(|it| it.set_bandwidth(Some(16_000_000)));
        let large =
            async |turn: u32| write_large(world, &world.replicas[turn as usize % 3], turn).await;
        let small = async |turn: u32| {
            let replica = &world.replicas[turn as usize % world.replicas.len()];
            world.client().write(replica, set(replica.name(), "booked")).await.map(drop)
        };
        let (large, small) = futures::join!(
            failures_of(7200, secs(1) / 600, large),
            failures_of(120, millis(100), small)
        );
        assert_eq!(small, []);
        let refusal = WriteError { outcome: Outcome::Refused, error: Error::Backlog };
        assert!(large.iter().all(|(failure, _)| *failure == refusal), "{large:?}");
        assert!((1000..6700).contains(&large.len()), "{} are refused", large.len());
        let (_, latest) = large.split_at(large.len() - 500);
        let at_once = latest.iter().filter(|(_, took)| took.is_zero()).count();
        assert!(at_once > 400, "only {at_once} of the last 500 refusals came at once");
        world.converge().await
    });
}

#[test]
fn a_flood_is_refused_in_time_to_converge_and_small_writes_pass_it() {
    flood(fleet_of(4));
}

#[test]
fn so_it_is_in_a_quorum() {
    flood(Plan { quorum: true, ..fleet_of(4) });
}

#[test]
fn large_writes_go_on_at_their_rate_while_nobody_gathers() {
    // The replica's share would last for less than a second.
    run(fleet_of(30), async |world| {
        let write = async |turn| write_large(world, &world.replicas[0], turn).await;
        let kill = async {
            sleep(secs(4)).await;
            world.compactors.iter().for_each(Node::kill);
        };
        assert_eq!(futures::join!(failures_of(600, millis(20), write), kill).0, []);
        Ok(())
    });
}

#[test]
fn a_burst_in_a_healthy_fleet_waits_for_room_and_is_saved() {
    run(fleet_of(30), async |world| {
        let write = async |turn| write_large(world, &world.replicas[0], turn).await;
        assert_eq!(failures_of(200, Duration::ZERO, write).await, []);
        Ok(())
    });
}
