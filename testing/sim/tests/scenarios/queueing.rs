//! A fleet slows down on a store that queues its requests, and not on one that is only slow.

use futures::future::join_all;
use tidemark_replica::Pull;
use tidemark_sim::Region::{self, UsEast};
use tidemark_sim::{Node, Plan, World};
use tokio::time::sleep;

use crate::{all_ready, millis, run_scenario, secs, set};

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
