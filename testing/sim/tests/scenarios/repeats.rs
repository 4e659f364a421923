//! Slowness does not make a fleet repeat its requests, and a healthy fleet is not slowed.

use futures::future::join_all;
use tidemark_replica::Hold;
use tidemark_sim::{Cut, Latency, Plan, Region, ReplicaPlan, World};
use tokio::time::{Instant, sleep};

use crate::queueing::requests_under_load;
use crate::quorum_takeovers::settle;
use crate::{millis, run_seeds, secs, set};

fn fleet() -> Plan {
    let replicas = Region::ALL.repeat(3).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    Plan {
        replicas: replicas.collect(),
        quorum: true,
        compactors: 2,
        latency: Latency::Cloud,
        ..Plan::default()
    }
}

/// The stores run half of the time, in turns of up to 0.6 s, and have capacity to spare.
async fn keep_stalling(world: &World) {
    Region::ALL.iter().for_each(|&it| world.bucket(it).queue_requests(100_000));
    loop {
        let stall = world.rng().millis(0..=600);
        Region::ALL.iter().for_each(|&it| world.bucket(it).stall_queue(stall));
        sleep(stall + world.rng().millis(1..=600)).await;
    }
}

#[test]
fn short_stalls_of_all_stores_raise_the_requests_by_less_than_a_quarter() {
    run_seeds(0..3, fleet(), async |world| {
        settle(world).await?;
        requests_under_load(world, 4).await;
        let (usual, terms) = (requests_under_load(world, 4).await, world.tally().terms);
        let requests = tokio::select! {
            biased;
            requests = requests_under_load(world, 12) => requests,
            () = keep_stalling(world) => unreachable!(),
        };
        world.heal();
        world.flows_within(secs(3)).await?;
        assert_eq!(world.tally().terms, terms, "a gatherer was replaced");
        assert!(requests <= usual * 5 / 4, "{requests} requests a second, and {usual} before");
        world.converge().await
    });
}

#[test]
fn a_healthy_fleet_keeps_its_gaps_although_one_region_has_slow_answers() {
    run_seeds(0..3, fleet(), async |world| {
        settle(world).await?;
        requests_under_load(world, 3).await;
        for delay in [0, 600] {
            let in_sydney = world.replicas.iter().filter(|it| it.region() == Region::Sydney);
            in_sydney.for_each(|it| it.delay_answers(millis(delay), |_| true));
            let first = world.newest_tide().tide;
            requests_under_load(world, 10).await;
            let tides = world.newest_tide().tide - first;
            assert!(tides >= 190, "{tides} tides in 10 s, with answers that are {delay} ms late");
        }
        world.heal();
        world.converge().await
    });
}

/// The third place has earned no tokens, and gets all of these segments at once.
#[test]
fn the_budget_delays_no_write_that_leaves_a_bucket_which_has_stopped() {
    run_seeds(0..3, fleet(), async |world| {
        settle(world).await?;
        requests_under_load(world, 3).await;
        let write = async |turn: u64| {
            sleep(millis(20 * turn)).await;
            if turn == 50 {
                world.bucket(Region::UsEast).link().cut_off(Cut::BLACK_HOLE);
            }
            let sent = Instant::now();
            world.client().write(&world.replicas[1], set("a", "sailing")).await.unwrap();
            sent.elapsed()
        };
        let slowest = join_all((0..150).map(write)).await.into_iter().max().unwrap();
        assert!(slowest < millis(1600), "a write takes {slowest:?}");
        world.heal();
        world.converge().await
    });
}
