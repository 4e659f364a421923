//! A fleet slows down on a store that queues its requests, and not on one that is only slow.

use futures::future::join_all;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::Region::{self, UsEast};
use tidemark_sim::{Latency, Level, Node, Plan, ReplicaPlan, World, simulate};
use tokio::time::{sleep, timeout};

use crate::quorum_takeovers::settle;
use crate::{all_ready, check_each, millis, run_scenario, secs, set};

/// Makes ten writes a second at each replica for `seconds`. Returns how many were not saved, or were
/// not shown by the first replica in time.
async fn failed_writes(world: &World, seconds: u64) -> usize {
    let fails = async |(number, replica): (u64, &Node)| {
        sleep(millis(100 * number)).await;
        let mut client = world.client();
        client.write(replica, set("a", "sailing")).await.is_err()
            || client.read(&world.replicas[0], Vec::new(), Pull::None).await.is_err()
    };
    let writes = (0..10 * seconds).flat_map(|n| world.replicas.iter().map(move |it| (n, it)));
    join_all(writes.map(fails)).await.into_iter().filter(|&failed| failed).count()
}

fn takes_every_write(plan: Plan, queueing: &[Region], rate: u32) {
    fails_at_most(0, plan, queueing, rate);
}

fn fails_at_most(writes: usize, plan: Plan, queueing: &[Region], rate: u32) {
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        sleep(secs(5)).await;
        queueing.iter().for_each(|&region| world.bucket(region).queue_requests(rate));
        let failed = failed_writes(world, 40).await;
        assert!(failed <= writes, "{failed} of 1,200 writes fail at {rate} requests a second");
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_store_that_queues_gets_no_write_refused() {
    for rate in [350, 300] {
        takes_every_write(Plan::default(), &[UsEast], rate);
    }
}

#[test]
fn a_quorum_that_queues_takes_99_writes_in_100() {
    fails_at_most(12, Plan { quorum: true, ..Plan::default() }, &Region::ALL, 300);
}

/// Still open. The queue is over a second long before the readers learn of the longer gap.
#[test]
#[should_panic(expected = "requests a second")]
fn a_store_that_queues_most_of_its_requests_gets_no_write_refused() {
    takes_every_write(Plan::default(), &[UsEast], 180);
    takes_every_write(Plan::default(), &[UsEast], 240);
    takes_every_write(Plan { quorum: true, ..Plan::default() }, &Region::ALL, 200);
}

#[test]
fn a_store_that_turns_slow_keeps_its_gaps() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let count_tides = async {
            sleep(secs(5)).await;
            world.bucket(UsEast).link().delay_answers(millis(300), |_| true);
            sleep(secs(5)).await;
            let first = world.newest_tide().tide;
            sleep(secs(5)).await;
            world.newest_tide().tide - first
        };
        let (_, tides) = tokio::join!(failed_writes(world, 15), count_tides);
        assert!(tides > 90, "{tides} tides");
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_replica_whose_link_turns_slow_keeps_up_with_the_tides() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let slow_down = async {
            sleep(secs(5)).await;
            world.replicas[1].delay_answers(secs(1), |_| true);
        };
        assert_eq!(tokio::join!(failed_writes(world, 15), slow_down).0, 0);
        world.heal();
        world.converge().await
    });
}

/// Makes twelve writes a second at each replica for `seconds`. Returns the stores' requests a second.
pub async fn requests_under_load(world: &World, seconds: u64) -> u64 {
    let from = |store| Region::ALL.map(|it| world.bucket(store).traffic_from(it).requests);
    let requests = || Region::ALL.map(from).as_flattened().iter().sum::<u64>();
    let before = requests();
    let write = async |(number, replica): (u64, &Node)| {
        sleep(millis(1000 * number / 12)).await;
        world.client().write(replica, set(replica.name(), "sailing")).await.ok();
    };
    let writes = (0..12 * seconds).flat_map(|n| world.replicas.iter().map(move |it| (n, it)));
    timeout(secs(seconds), join_all(writes.map(write))).await.ok();
    (requests() - before) / seconds
}

/// On a busy host, a store stops and starts. On average these serve nine tenths of what the fleet sends.
#[test]
fn stores_that_keep_stalling_get_fewer_requests_and_cause_no_takeover() {
    let replicas = Region::ALL.repeat(4).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    let plan = Plan {
        replicas: replicas.collect(),
        quorum: true,
        compactors: 2,
        latency: Latency::Cloud,
        ..Plan::default()
    };
    let scenario = async |world: &World| {
        settle(world).await?;
        requests_under_load(world, 3).await;
        let (usual, terms) = (requests_under_load(world, 3).await, world.tally().terms);
        Region::ALL.iter().for_each(|&it| world.bucket(it).queue_requests(usual as u32));
        let stall = async {
            for _ in 0..20 {
                Region::ALL.iter().for_each(|&it| world.bucket(it).stall_queue(millis(700)));
                sleep(secs(1)).await;
            }
        };
        let ((), requests) = tokio::join!(stall, requests_under_load(world, 20));
        world.heal();
        requests_under_load(world, 2).await;
        world.flows_within(secs(2)).await?;
        assert_eq!(world.tally().terms, terms, "a gatherer was replaced");
        assert!(requests < usual * 3 / 4, "{requests} requests a second, and {usual} before");
        world.converge().await
    };
    check_each(0..3, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}
