//! Replacing a bucket of a quorum, and making mirrors a quorum, while the database is in use.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Kind, Latency, Level, Node, Plan, Region, Violation, Workload, World, simulate,
};
use tokio::time::{Instant, sleep};

use crate::quorum_takeovers::{quorum, settle};
use crate::{check_each, expect, key, millis, run_scenario, secs, set, short_timers};

pub fn mirrors() -> Plan {
    Plan { mirrors: true, ..short_timers() }
}

fn in_cloud(plan: Plan) -> Plan {
    Plan { settings: Default::default(), latency: Latency::Cloud, ..plan }
}

pub async fn replace(world: &World, region: Region) {
    world.set_named_places(world.create_bucket(region)).await.unwrap();
}

/// Runs `command` while each replica writes. None may fail, get a new log, or exceed these times.
async fn unnoticed(world: &World, command: impl Future, saved_ms: u64, shown_ms: u64) {
    let logs = || Vec::from_iter(world.replicas.iter().map(Node::home));
    let write = async |from: &Node| {
        let (sent, mut client, row) = (Instant::now(), world.client(), from.name());
        client.write(from, set(row, "booked")).await.unwrap();
        let saved = sent.elapsed();
        for to in &world.replicas {
            client.read(to, vec![key(row)], Pull::None).await.unwrap();
        }
        (saved, sent.elapsed())
    };
    let (mut command, mut writes) = (std::pin::pin!(command), FuturesUnordered::new());
    let (before, began, mut ticks) = (logs(), Instant::now(), tokio::time::interval(millis(250)));
    let mut times = Vec::new();
    loop {
        tokio::select! {
            biased;
            _ = &mut command => break,
            Some(time) = writes.next() => times.push(time),
            _ = ticks.tick() => writes.extend(world.replicas.iter().map(write)),
        }
    }
    times.extend(writes.collect::<Vec<(Duration, Duration)>>().await);
    let (saved, shown): (Vec<_>, Vec<_>) = times.into_iter().unzip();
    let (saved, shown) = (saved.into_iter().max().unwrap(), shown.into_iter().max().unwrap());
    println!("took {:?}, saved {saved:?}, shown {shown:?}", began.elapsed());
    assert!(saved <= millis(saved_ms), "a write takes {saved:?} to save");
    assert!(shown <= millis(shown_ms), "a write takes {shown:?} to show");
    assert_eq!(logs(), before);
}

#[test]
fn a_destroyed_bucket_is_replaced_under_load_and_then_another_can_be_lost() {
    for (region, next) in [(London, UsEast), (Sydney, UsEast)] {
        run_scenario(in_cloud(quorum()), async |world| {
            replace_and_lose_next(world, region, next).await
        });
    }
}

#[test]
fn writes_show_within_3_s_while_the_destroyed_first_bucket_is_replaced() {
    let scenario = async |world: &World| replace_and_lose_next(world, UsEast, London).await;
    check_each(0..30, |seed| simulate(seed, in_cloud(quorum()), Level::INFO, scenario));
}

async fn replace_and_lose_next(
    world: &World,
    region: Region,
    next: Region,
) -> Result<(), Violation> {
    settle(world).await?;
    let clients = Workload::default().start(world);
    sleep(secs(12)).await;
    world.bucket(region).destroy(world.rng().chance(0.5));
    sleep(secs(8)).await;
    unnoticed(world, replace(world, region), 1_500, 3_000).await;
    world.bucket(next).destroy(true);
    unnoticed(world, sleep(secs(8)), 3_000, 6_000).await;
    drop(clients);
    world.converge().await
}

#[test]
fn every_living_bucket_is_replaced_in_turn() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        for region in Region::ALL {
            let old = world.bucket(region);
            unnoticed(world, replace(world, region), 1_500, 3_000).await;
            old.destroy(world.rng().chance(0.5));
        }
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn mirrors_become_a_quorum_under_load_and_then_the_home_can_be_lost() {
    run_scenario(in_cloud(mirrors()), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        sleep(secs(12)).await;
        unnoticed(world, async { world.make_quorum().await.unwrap() }, 1_500, 3_000).await;
        let left = world.destroy_region(UsEast);
        unnoticed(&left, sleep(secs(8)), 3_000, 6_000).await;
        drop(clients);
        left.converge().await
    });
}

#[test]
fn a_command_that_is_interrupted_again_and_again_ends_its_move() {
    for plan in [mirrors(), quorum()] {
        run_scenario(plan, async |world| {
            settle(world).await?;
            let clients = Workload::default().start(world);
            let list = world.is_quorum().then(|| world.create_bucket(London));
            let command = async || match list.clone() {
                Some(list) => world.set_named_places(list).await,
                None => world.make_quorum().await,
            };
            let (mut limit, mut was_moving) = (millis(300), false);
            loop {
                // The move may be shorter than the step between two limits.
                let is_moving = || world.manifest().places.is_moving();
                tokio::select! {
                    biased;
                    _ = expect(world, limit, "it moves", is_moving), if !was_moving => {}
                    () = sleep(limit) => {}
                    ended = command() => break drop(ended.unwrap()),
                }
                was_moving |= world.manifest().places.is_moving();
                limit = limit.mul_f64(1.2);
            }
            let places = world.manifest().places.clone();
            assert!(was_moving && places.version == 1 && !places.is_moving());
            drop(clients);
            world.quiesce().await
        });
    }
}

#[test]
fn a_new_place_is_no_copy_although_its_move_was_never_published() {
    // The new place answers before the others, or after one.
    for region in [UsEast, London] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let list = world.create_bucket(region);
            let chosen = async {
                while !world.manifest().places.is_moving() {
                    sleep(millis(1)).await;
                }
            };
            tokio::select! {
                biased;
                () = chosen => world.nodes().for_each(Node::pause),
                ended = world.set_named_places(list.clone()) => panic!("{ended:?}"),
            }
            let resume = async {
                sleep(secs(4)).await;
                world.nodes().for_each(Node::resume);
            };
            tokio::join!(world.set_named_places(list), resume).0.unwrap();
            world.quiesce().await
        });
    }
}

#[test]
fn replicas_that_slept_while_mirrors_became_a_quorum_follow_without_the_home() {
    run_scenario(mirrors(), async |world| {
        settle(world).await?;
        world.replicas.iter().for_each(Node::pause);
        world.make_quorum().await.unwrap();
        world.bucket(UsEast).destroy(world.rng().chance(0.5));
        sleep(secs(6)).await;
        world.quiesce().await
    });
}

#[test]
fn random_moves_keep_every_promise() {
    check_each(0..8, |seed| Kind::Moves.run(seed, Level::INFO));
}

#[test]
fn a_standby_expires_rows_although_the_places_that_it_began_with_are_gone() {
    run_scenario(Plan { expire: true, ..mirrors() }, async |world| {
        settle(world).await?;
        let active =
            world.compactors.iter().find(|it| it.compactor_status().unwrap().compacting).unwrap();
        let standby = world.compactors.iter().find(|it| it.name() != active.name()).unwrap();
        standby.pause();
        world.make_quorum().await.unwrap();
        standby.resume();
        sleep(secs(2)).await;
        active.kill();
        world.bucket(UsEast).destroy(false);
        let reaper = format!("{}/reaper", standby.name());
        let has_log = || world.newest_tide().owners.values().any(|it| *it.join.name == reaper);
        expect(world, secs(60), "its reaper has a log", has_log).await
    });
}
