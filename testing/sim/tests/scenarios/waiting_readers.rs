//! Late tides and segments must not make a quorum's readers ask much more than they usually do.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tidemark_replica::Hold;
use tidemark_sim::Region::{self, UsEast};
use tidemark_sim::{Cut, Latency, Node, Plan, ReplicaPlan, World};
use tokio::time::sleep;

use crate::quorum_takeovers::settle;
use crate::{millis, run_seeds, secs, set};

/// Reads are counted in steps of this length.
const STEP: Duration = Duration::from_millis(250);
const STEPS_PER_SECOND: usize = 4;

/// The reads of all stores in each step of so many `seconds`.
async fn count_reads(world: &World, seconds: usize) -> Vec<u64> {
    let of = |store| Region::ALL.map(|it| world.bucket(store).traffic_from(it).reads);
    let so_far = || Region::ALL.map(of).as_flattened().iter().sum::<u64>();
    let step = async |_| {
        let before = so_far();
        sleep(STEP).await;
        so_far() - before
    };
    futures::stream::iter(0..seconds * STEPS_PER_SECOND).then(step).collect().await
}

async fn write_steadily(world: &World, replica: &Node) {
    sleep(world.rng().millis(0..=100)).await;
    let turns = futures::stream::repeat(millis(100)).then(sleep);
    let write =
        async |()| drop(world.client().write(replica, set(replica.name(), "sailing")).await);
    turns.for_each_concurrent(None, write).await;
}

/// The limits on the reads during a fault, in percent of those before it.
struct Limits {
    in_one_second: u64,
    on_average: u64,
}

/// Lets nine replicas write at the gaps of 300, and runs `fault` for six seconds. It must cause so many
/// `takeovers`.
fn keeps(limits: Limits, latency: Latency, takeovers: u64, fault: impl AsyncFn(&World) + Sync) {
    let replicas = Region::ALL.repeat(3).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    let mut plan = Plan {
        replicas: replicas.collect(),
        quorum: true,
        latency,
        tide_gap: Some(millis(70)),
        push_gap: Some(millis(200)),
        ..Plan::default()
    };
    plan.compaction.file_size = 4 << 20;
    run_seeds(0..3, plan, async |world| {
        settle(world).await?;
        let (usual, terms) = (Cell::new(0), world.tally().terms);
        let measure = async {
            sleep(secs(4)).await;
            usual.set(count_reads(world, 3).await.iter().sum::<u64>() / 3);
            tokio::select! {
                biased;
                _ = futures::future::join(fault(world), std::future::pending::<()>()) => unreachable!(),
                reads = count_reads(world, 6) => reads,
            }
        };
        let reads = tokio::select! {
            biased;
            reads = measure => reads,
            _ = join_all(world.replicas.iter().map(|it| write_steadily(world, it))) => unreachable!(),
        };
        let percent = |steps: &[u64]| {
            100 * steps.iter().sum::<u64>() * STEPS_PER_SECOND as u64
                / steps.len() as u64
                / usual.get()
        };
        let (most, mean) =
            (reads.windows(STEPS_PER_SECOND).map(percent).max().unwrap(), percent(&reads));
        println!("{most}% of the usual reads at most, and {mean}% on average");
        assert!(most <= limits.in_one_second, "{most}% of the usual reads in one second");
        assert!(mean <= limits.on_average, "{mean}% of the usual reads on average");
        assert_eq!(world.tally().terms - terms, takeovers);
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_paused_gatherer_causes_few_more_reads() {
    keeps(Limits { in_one_second: 175, on_average: 125 }, Latency::Standard, 1, async |world| {
        let gatherer = world.newest_tide().gatherer.name.clone();
        world.nodes().filter(|it| it.name() == gatherer).for_each(Node::pause);
    });
}

#[test]
fn a_lost_region_causes_few_more_reads() {
    keeps(Limits { in_one_second: 140, on_average: 100 }, Latency::Cloud, 1, async |world| {
        world.bucket(UsEast).link().cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
        world.nodes().filter(|it| it.region() == UsEast).for_each(Node::kill);
    });
}

#[test]
fn stores_that_stall_half_of_the_time_get_few_more_reads() {
    stall_all_stores(Limits { in_one_second: 250, on_average: 160 });
}

/// Still open. The reads double before the fleet has noticed the stalls.
#[test]
#[should_panic(expected = "of the usual reads in one second")]
fn stores_that_stall_never_get_over_a_quarter_more_reads() {
    stall_all_stores(Limits { in_one_second: 125, on_average: 160 });
}

fn stall_all_stores(limits: Limits) {
    keeps(limits, Latency::Cloud, 0, async |world| {
        let keep_stalling = async |region| {
            world.bucket(region).queue_requests(1_000_000);
            loop {
                let stall = world.rng().millis(0..=600);
                world.bucket(region).stall_queue(stall);
                sleep(stall + world.rng().millis(1..=600)).await;
            }
        };
        let _: Vec<()> = join_all(Region::ALL.map(keep_stalling)).await;
    });
}
