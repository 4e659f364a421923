//! Large writes, little bandwidth, slow CPUs and a throttled bucket.

use std::time::Duration;

use futures::future::join_all;
use tidemark_replica::Pull;
use tidemark_sim::{
    CpuCost, Cut, Latency, Node, Partition, Plan, Request, Violation, Workload, World, large_write,
};
use tokio::time::sleep;

use crate::{all_ready, check_each, key, millis, regions, run_scenario, secs, short_timers};

/// Has US-East save writes of `size` bytes at once, and checks that they reach every replica within
/// `limit` while other clients keep writing.
fn large_writes_arrive(
    writes: usize,
    size: usize,
    limit: Duration,
    slow_down: impl Fn(&World) + Sync,
) {
    let mut plan = Plan { push_gap: Some(millis(500)), ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    plan.replicas.iter_mut().for_each(|replica| replica.memory = 2 << 30);
    let scenario = async |world: &World| -> Result<(), Violation> {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        slow_down(world);
        let clients = Workload::default().start(world);
        let write = async |number| {
            let ops = large_write(&key(&format!("large-{number}")), size, world.rng());
            let mut client = world.client();
            client.timeout = secs(60);
            client.write(us_east, ops).await.unwrap();
        };
        join_all((0..writes).map(write)).await;

        world.catches_up_within(limit).await?;
        drop(clients);
        Ok(())
    };
    check_each(0..2, |seed| {
        tidemark_sim::simulate(seed, plan.clone(), tidemark_sim::Level::INFO, scenario)
    });
}

#[test]
fn a_burst_of_large_writes_gets_through_twenty_megabytes_a_second() {
    large_writes_arrive(8, 4_000_000, secs(10), |world| {
        world.nodes().for_each(|node| node.set_bandwidth(Some(20_000_000)));
    });
}

#[test]
fn a_tide_that_takes_longer_to_store_than_any_standby_waits_is_stored_in_the_end() {
    large_writes_arrive(1, 4_000_000, secs(60), |world| {
        world.nodes().for_each(|node| node.set_bandwidth(Some(1_500_000)));
    });
}

#[test]
fn a_segment_that_takes_every_gatherer_seconds_to_decode_is_gathered_in_the_end() {
    large_writes_arrive(1, 4_000_000, secs(120), |world| {
        let cost = CpuCost { per_byte: Duration::from_micros(2), ..CpuCost::default() };
        world.nodes().for_each(|node| node.set_cpu_cost(cost));
    });
}

#[test]
fn an_outage_does_not_lengthen_the_timeout_of_a_large_upload() {
    let mut plan = Plan::default();
    plan.replicas.iter_mut().for_each(|replica| replica.memory = 2 << 30);
    let scenario = async |world: &World| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        us_east.cut_off(Cut { reads: false, writes: true, silent: true });
        let ops = large_write(&key("large"), 3_000_000, world.rng());
        let (mut client, outage) = (world.client(), sleep(secs(47)));
        assert!(futures::join!(client.write(us_east, ops), outage).0.is_err());
        us_east.reconnect();
        all_ready(world).await
    };
    check_each(0..2, |seed| {
        tidemark_sim::simulate(seed, plan.clone(), tidemark_sim::Level::INFO, scenario)
    });
}

#[test]
fn a_large_upload_is_saved_soon_after_an_outage_of_any_length() {
    let mut plan = Plan::default();
    plan.replicas.iter_mut().for_each(|replica| replica.memory = 2 << 30);
    for outage in [33, 39, 62] {
        run_scenario(plan.clone(), async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            us_east.cut_off(Cut { reads: true, writes: true, silent: true });
            let ops = large_write(&key("large"), 4_000_000, world.rng());
            let mut client = world.client();
            assert!(futures::join!(client.write(us_east, ops), sleep(secs(outage))).0.is_err());
            us_east.reconnect();
            sleep(secs(8)).await;
            let ops = large_write(&key("small"), 100, world.rng());
            client.timeout = secs(2);
            client.write(us_east, ops).await.unwrap();
            Ok(())
        });
    }
}

#[test]
fn a_gatherer_that_loses_every_large_upload_is_replaced() {
    large_writes_arrive(2, 4_000_000, secs(10), |world| {
        let is_large = |request: &Request| matches!(request, Request::Put { bytes, .. } if bytes.len() > 1 << 20);
        let is_gathering = |node: &&Node| node.compactor_status().is_some_and(|it| it.gathering);
        world.compactors.iter().find(is_gathering).unwrap().lose_requests(is_large);
    });
}

#[test]
fn a_cluster_on_a_store_like_s3_recovers_once_throttling_ends() {
    run_scenario(Plan { latency: Latency::Cloud, ..short_timers() }, async |world| {
        let clients = Workload::default().start(world);
        sleep(secs(5)).await;
        world.flows_within(secs(2)).await?;
        world.throttle(Partition { writes: 5, reads: 30 });
        sleep(secs(15)).await;
        assert!(world.tally().throttled > 100);

        world.heal();
        sleep(secs(10)).await;
        world.flows_within(secs(2)).await?;
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_large_tide_after_a_quiet_time_is_downloaded_once() {
    let mut plan = Plan::default();
    plan.replicas.iter_mut().for_each(|replica| replica.memory = 2 << 30);
    run_scenario(plan, async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        sleep(secs(3)).await;
        // The tide has about 2 MB. Sydney's first probes miss it, and one download takes about 4 s.
        world.compactors.iter().for_each(|node| node.set_bandwidth(Some(8_000_000)));
        sydney.set_bandwidth(Some(500_000));
        let ops = large_write(&key("large"), 3_000_000, world.rng());
        let mut client = world.client();
        client.timeout = secs(60);
        client.write(us_east, ops).await.unwrap();
        let began = tokio::time::Instant::now();
        client.read(sydney, vec![key("small")], Pull::None).await.unwrap();
        assert!(began.elapsed() < secs(7), "{:?}", began.elapsed());
        Ok(())
    });
}
