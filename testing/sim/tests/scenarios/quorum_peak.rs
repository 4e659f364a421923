//! A quorum that loses US-East, and gets it back, with the peak's bytes and on TCP's terms.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tidemark_bucket::Task;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::Region::UsEast;
use tidemark_sim::{
    Cut, Latency, Level, Node, Plan, Region, ReplicaPlan, Violation, World, simulate,
};
use tokio::time::{Instant, sleep};

use crate::quorum_takeovers::settle;
use crate::{check_each, expect, key, millis, secs, set};

/// What 30,000 writes a second add to the tides.
const BYTES_PER_SECOND: usize = 1_200_000;
const WRITES_PER_REPLICA: usize = 12;

pub fn write_steadily(world: &World, replica: &Node) -> Task<()> {
    let (shared, replica) = (world.clone(), replica.clone());
    let words = BYTES_PER_SECOND / WRITES_PER_REPLICA / world.replicas.len() / 8;
    world.spawn(async move {
        let write = async |turn: u32| {
            let value = String::from_iter((0..words).map(|_| format!("{:x}", shared.rng().bits())));
            let row = format!("{}-{}", replica.name(), turn % 64);
            shared.client().write(&replica, set(&row, &value)).await.ok();
        };
        sleep(shared.rng().millis(0..=100)).await;
        let gap = Duration::from_secs(1) / WRITES_PER_REPLICA as u32;
        let turns = futures::stream::iter(0..).then(async |turn| (sleep(gap).await, turn).1);
        turns.for_each_concurrent(None, write).await;
    })
}

/// Runs `scenario` under the load.
fn at_the_peak(seeds: u64, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    let regions = Region::ALL.repeat(10).into_iter();
    let mut plan = Plan {
        replicas: regions.map(|it| ReplicaPlan::roomy(it, Hold::Hot)).collect(),
        quorum: true,
        latency: Latency::Cloud,
        has_tcp: true,
        ..Plan::default()
    };
    plan.compaction.file_size = 4 << 20;
    let under_load = async |world: &World| {
        settle(world).await?;
        // The connections of the start are closed by then.
        sleep(secs(15)).await;
        let _writing = Vec::from_iter(world.replicas.iter().map(|it| write_steadily(world, it)));
        sleep(secs(5) + world.rng().millis(0..=3_000)).await;
        scenario(world).await
    };
    check_each(0..seeds, |seed| simulate(seed, plan.clone(), Level::INFO, under_load));
}

/// For `time`, writes at any replicas outside US-East, and reads each write at another of those.
async fn others_keep_deadlines(world: &World, time: Duration, saved_ms: u64, shown_ms: u64) {
    let others = Vec::from_iter(world.replicas.iter().filter(|it| it.region() != UsEast));
    let write = async |turn| {
        sleep(turn * millis(25)).await;
        let [from, to] = [(); 2].map(|()| world.rng().pick(&others));
        let (sent, mut client) = (Instant::now(), world.client());
        client.timeout = secs(20);
        client.write(from, set(from.name(), "booked")).await.expect("a write is to show");
        let saved = sent.elapsed();
        client.read(to, vec![key(from.name())], Pull::None).await.unwrap();
        (saved, sent.elapsed())
    };
    let times = join_all((0..time.div_duration_f64(millis(25)) as u32).map(write)).await;
    let (saved, shown) = times.into_iter().reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))).unwrap();
    println!("saved {saved:?} shown {shown:?}");
    assert!(saved <= millis(saved_ms), "a write takes {saved:?} to save");
    assert!(shown <= millis(shown_ms), "a write takes {shown:?} to show");
}

fn lose_us_east(world: &World, silent: bool) {
    world.bucket(UsEast).link().cut_off(Cut { silent, ..Cut::BLACK_HOLE });
    world.nodes().filter(|it| it.region() == UsEast).for_each(Node::kill);
}

#[test]
fn the_others_go_on_in_time_when_us_east_refuses_connections() {
    at_the_peak(3, async |world| {
        lose_us_east(world, false);
        others_keep_deadlines(world, secs(7), 3_000, 6_000).await;
        Ok(())
    });
}

#[test]
fn the_others_go_on_in_time_when_us_east_falls_silent() {
    at_the_peak(24, async |world| {
        lose_us_east(world, true);
        others_keep_deadlines(world, secs(7), 3_000, 6_000).await;
        Ok(())
    });
}

#[test]
fn us_east_returns_in_time_and_causes_no_takeover() {
    at_the_peak(2, async |world| {
        lose_us_east(world, false);
        sleep(secs(17)).await;
        let terms = world.tally().terms;
        world.bucket(UsEast).heal();
        world.nodes().for_each(Node::start);
        let is_current = |it: &Node| {
            let tide = it.replica_status().map_or(0, |it| it.tide);
            it.is_ready() && tide + 20 > world.newest_tide().tide
        };
        let current =
            expect(world, secs(10), "all are current", || world.replicas.iter().all(is_current));
        futures::join!(others_keep_deadlines(world, secs(25), 1_000, 2_500), current).1?;
        assert_eq!(world.tally().terms, terms);
        Ok(())
    });
}
