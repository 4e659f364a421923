//! How long strong reads, resent writes and returning replicas take in a quorum.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Cut, Latency, Level, Node, Plan, Region, World, lose_scattered_objects, simulate,
};
use tokio::time::{Instant, sleep};

use crate::early_tides::fill_tides;
use crate::quorum_moves::replace;
use crate::quorum_takeovers::settle;
use crate::{check_each, expect, millis, regions, run_scenario, secs, set};

fn cloud() -> Plan {
    Plan { quorum: true, latency: Latency::Cloud, ..Plan::default() }
}

/// The slowest of the strong reads that each replica gets during `event`.
async fn slowest_strong_read(world: &World, event: impl Future) -> Duration {
    let read = async |replica: &Node| {
        let (sent, mut client) = (Instant::now(), world.client());
        client.timeout = secs(20);
        client.read(replica, Vec::new(), Pull::Strong).await.unwrap();
        sent.elapsed()
    };
    let (mut event, mut reads) = (std::pin::pin!(event), FuturesUnordered::new());
    let (mut slowest, mut ticks) = (Duration::ZERO, tokio::time::interval(millis(150)));
    loop {
        tokio::select! {
            biased;
            _ = &mut event => break,
            Some(time) = reads.next() => slowest = slowest.max(time),
            _ = ticks.tick() => reads.extend(world.replicas.iter().map(read)),
        }
    }
    let slowest = reads.fold(slowest, async |a, b| a.max(b)).await;
    println!("the slowest took {slowest:?}");
    slowest
}

#[test]
fn strong_reads_are_in_time_while_a_destroyed_regions_bucket_is_replaced() {
    let mut plan = cloud();
    plan.settings.retire_after = secs(20);
    run_scenario(plan, async |world| {
        settle(world).await?;
        let world = &world.destroy_region(Sydney);
        sleep(secs(5)).await;
        let slowest = slowest_strong_read(world, replace(world, Sydney)).await;
        assert!(slowest < secs(5), "a strong read takes {slowest:?}");
        Ok(())
    });
}

/// Makes each process miss the bucket of its own region.
async fn split_views(world: &World) {
    world.nodes().for_each(|it| it.link_to(it.region()).cut_off(Cut::BLACK_HOLE));
    sleep(secs(15)).await;
}

#[test]
fn strong_reads_are_in_time_while_each_process_misses_its_own_bucket() {
    run_scenario(cloud(), async |world| {
        settle(world).await?;
        let _writing = fill_tides(world, &world.replicas[0]);
        split_views(world).await;
        let slowest = slowest_strong_read(world, sleep(secs(20))).await;
        assert!(slowest < secs(5), "a strong read takes {slowest:?}");
        Ok(())
    });
}

/// Still open. It waits 3 s for its key's home, and then for two exchanges with a far gatherer.
#[test]
#[should_panic(expected = "a resent write takes")]
fn a_resent_write_is_in_time_while_each_process_misses_its_own_bucket() {
    run_scenario(cloud(), async |world| {
        settle(world).await?;
        let [_, london, sydney] = regions(world);
        split_views(world).await;
        for _ in 0..10 {
            sleep(world.rng().millis(0..=1000)).await;
            let (sent, mut client) = (Instant::now(), world.client());
            client.timeout = secs(20);
            let key = world.new_key(0, london.home());
            let write = world.keyed_write(&client, key, set("a", "booked"), false);
            client.send(sydney, &write).await.result.unwrap();
            assert!(sent.elapsed() < secs(5), "a resent write takes {:?}", sent.elapsed());
        }
        Ok(())
    });
}

fn return_while_every_place_loses_objects(
    region: Region,
    is_paused: bool,
    seeds: impl IntoIterator<Item = u64>,
) {
    let scenario = async |world: &World| {
        settle(world).await?;
        let _writing = fill_tides(world, &world.replicas[(region as usize + 1) % 3]);
        let _losing = world.spawn(lose_scattered_objects(world.clone()));
        let replica = &world.replicas[region as usize];
        if is_paused {
            replica.pause()
        } else {
            replica.kill()
        }
        sleep(world.rng().millis(5_000..=25_000)).await;
        replica.resume();
        replica.start();
        expect(world, secs(10), "it takes writes", || replica.is_ready()).await
    };
    check_each(seeds, |seed| simulate(seed, cloud(), Level::INFO, scenario));
}

/// In some runs a lost mark causes a move, and two places then lose a vote between each promise and its
/// acceptance.
#[test]
fn a_replica_returns_in_time_while_every_place_loses_objects() {
    return_while_every_place_loses_objects(London, false, [0, 1, 3, 4, 5]);
    return_while_every_place_loses_objects(Sydney, true, 0..6);
}

/// Still open. In about one run of ten, the replica follows the tides and is not ready.
#[test]
#[should_panic(expected = "it takes writes")]
fn a_replica_always_returns_in_time_while_every_place_loses_objects() {
    return_while_every_place_loses_objects(London, false, 2..100);
}

/// Each read adds a segment, so a far place nearly always has one that the gatherer has yet to read.
#[test]
fn strong_reads_that_overlap_do_not_chase_the_end_of_a_far_log() {
    run_scenario(Plan { latency: Latency::Standard, ..cloud() }, async |world| {
        settle(world).await?;
        let slowest = slowest_strong_read(world, sleep(secs(10))).await;
        assert!(slowest < millis(2_100), "a strong read takes {slowest:?}");
        Ok(())
    });
}

/// The other replicas push nothing by themselves, and each search of their logs waits for that place.
#[test]
fn strong_reads_do_not_wait_for_a_slow_place() {
    for (slow, reading) in [(London, Sydney), (Sydney, London)] {
        run_scenario(cloud(), async |world| {
            settle(world).await?;
            world.bucket(slow).link().delay_answers(millis(2_200), |_| true);
            sleep(secs(5)).await;
            let read = async |step| {
                sleep(millis(700) * step).await;
                let (sent, mut client) = (Instant::now(), world.client());
                client.timeout = secs(20);
                let replica = &world.replicas[reading as usize];
                client.read(replica, Vec::new(), Pull::Strong).await.unwrap();
                sent.elapsed()
            };
            let slowest = join_all((0..20).map(read)).await.into_iter().max().unwrap();
            println!("the slowest took {slowest:?}");
            assert!(slowest < secs(4), "a strong read takes {slowest:?}");
            Ok(())
        });
    }
}

fn strong_reads_beside_a_slow_home(delay: Duration) {
    let scenario = async |world: &World| {
        settle(world).await?;
        world.bucket(UsEast).link().delay_answers(delay, |_| true);
        let slowest = slowest_strong_read(world, sleep(secs(10))).await;
        assert!(slowest < secs(5), "a strong read takes {slowest:?}");
        Ok(())
    };
    run_scenario(cloud(), scenario);
}

#[test]
fn strong_reads_are_in_time_when_the_home_becomes_slow() {
    for delay_ms in [750, 900, 1_500] {
        strong_reads_beside_a_slow_home(millis(delay_ms));
    }
}

#[test]
fn strong_reads_are_in_time_when_the_home_is_nearly_down() {
    strong_reads_beside_a_slow_home(millis(2_200));
}
