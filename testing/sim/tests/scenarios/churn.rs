//! Processes keep dying. That must not stop routine work, or make it grow.

use std::cell::Cell;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Cut, Level, Node, Plan, Region, ReplicaPlan, Request, Violation, World, simulate,
};
use tokio::time::{Instant, sleep, timeout};

use crate::expiry::expires_in;
use crate::{all_ready, check_each, expect, run_scenario, secs, set, short_timers};

fn near_replicas(count: usize) -> Plan {
    Plan { replicas: vec![ReplicaPlan::roomy(Region::UsEast, Hold::Hot); count], ..short_timers() }
}

async fn restart_all(world: &World, times: usize) -> Result<(), Violation> {
    for _ in 0..times {
        all_ready(world).await?;
        world.replicas.iter().for_each(Node::restart);
    }
    all_ready(world).await
}

/// The compactors' reads in a minute without clients. A listing of all logs counts by its pages.
async fn idle_reads(world: &World) -> usize {
    thread_local!(static COUNTS: Cell<(usize, usize)> = const { Cell::new((0, 0)) });
    for compactor in &world.compactors {
        compactor.lose_requests(|request| {
            let (reads, listings) = COUNTS.get();
            COUNTS.set(match request {
                Request::List(prefix) if prefix == "logs/" => (reads, listings + 1),
                Request::List(_) | Request::Get { .. } => (reads + 1, listings),
                _ => (reads, listings),
            });
            false
        });
    }
    sleep(secs(20)).await;
    COUNTS.take();
    sleep(secs(60)).await;
    let in_logs = world.objects().iter().filter(|it| matches!(it, ObjectKey::Segment(_))).count();
    let (reads, listings) = COUNTS.get();
    reads + listings * (1 + in_logs / 1000)
}

#[test]
fn idle_compactors_read_no_more_after_thousands_of_replicas_were_killed() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        world.replicas[1..].iter().for_each(Node::kill);
        let before = idle_reads(world).await;
        world.replicas.iter().for_each(Node::start);
        restart_all(world, 40).await?;
        world.replicas[1..].iter().for_each(Node::kill);
        expect(world, secs(60), "one log is left", || world.newest_tide().owners.len() == 1)
            .await?;
        let after = idle_reads(world).await;
        assert!(after < before + before / 50, "{before} reads have become {after}");

        // The last segments of a log that ends now do not wait for a listing of all logs.
        let saved = world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
        world.replicas[0].shut_down().await;
        let is_swept = || !world.objects().contains(&ObjectKey::Segment(saved.position));
        expect(world, secs(4), "its segment is swept", is_swept).await
    };
    check_each(0..1, |seed| simulate(seed, near_replicas(51), Level::WARN, scenario));
}

#[test]
fn strong_reads_are_prompt_while_hundreds_of_dead_logs_are_sealed() {
    let mut plan = near_replicas(100);
    plan.settings.retire_after = secs(10);
    let scenario = async |world: &World| {
        restart_all(world, 3).await?;
        world.replicas[3..].iter().for_each(Node::kill);
        let read = async |replica| {
            while world.newest_tide().owners.len() > 3 {
                sleep(world.rng().millis(0..=500)).await;
                let began = Instant::now();
                world.client().read(replica, Vec::new(), Pull::Strong).await.unwrap();
                assert!(began.elapsed() < secs(4), "a strong read took {:?}", began.elapsed());
            }
        };
        timeout(secs(60), join_all(world.replicas[..3].iter().map(read))).await.unwrap();
        Ok(())
    };
    check_each(0..2, |seed| simulate(seed, plan.clone(), Level::WARN, scenario));
}

/// Gives `node` one fault after another, with a few seconds between them, as the audit does.
async fn keep_failing(world: &World, node: &Node) {
    let pause = |range| sleep(world.rng().millis(range));
    loop {
        pause(2000..=7000).await;
        if world.rng().chance(0.5) {
            node.kill();
            pause(500..=3000).await;
            node.start();
        } else {
            node.cut_off(Cut::BLACK_HOLE);
            pause(8000..=11_000).await;
            node.reconnect();
        }
    }
}

#[test]
fn rows_expire_while_every_process_keeps_failing() {
    rows_expire_in_a_failing_fleet_within(150);
}

/// Still open. The waits count only while tides are stored, and the reaper rarely has a turn.
#[test]
#[should_panic(expected = "it is still not true that the next row has expired")]
fn rows_expire_within_a_minute_while_every_process_keeps_failing() {
    rows_expire_in_a_failing_fleet_within(60);
}

fn rows_expire_in_a_failing_fleet_within(seconds: u64) {
    let plan = short_timers();
    run_scenario(Plan { expire: true, replicas: plan.replicas.repeat(2), ..plan }, async |world| {
        all_ready(world).await?;
        let (rows, apart) = (6, 10);
        let row = |number| expires_in(world, &format!("S{number}"), apart * number);
        world.client().write(&world.replicas[0], (1..=rows).flat_map(row).collect()).await.unwrap();
        let began = Instant::now();
        let write = async |replica: &Node| {
            loop {
                world.client().write(replica, Vec::new()).await.ok();
                sleep(world.rng().millis(500..=1500)).await;
            }
        };
        let watch = async {
            for number in 1..=rows {
                let is_gone = || world.tally().expired_rows >= number;
                let limit = secs(apart * number + seconds).saturating_sub(began.elapsed());
                expect(world, limit, "the next row has expired", is_gone).await?;
            }
            Ok::<_, Violation>(())
        };
        tokio::select! {
            biased;
            watched = watch => watched?,
            _ = join_all(world.replicas.iter().map(write)) => {}
            _ = join_all(world.nodes().map(|node| keep_failing(world, node))) => {}
        }
        Ok(())
    });
}
