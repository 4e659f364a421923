//! Each successor fails soon after it has taken over.

use tidemark_replica::Hold;
use tidemark_sim::{
    Effect, Level, Node, PartialFault, Plan, Region, ReplicaPlan, RequestKind, World, simulate,
};
use tokio::time::{Instant, sleep};

use crate::{
    all_ready, check_each, expect, gatherer, millis, regions, run_scenario, secs, set, short_timers,
};

/// Keeps the tides steady, with writes to the first replica.
fn keep_writing(world: &World) -> impl Sized + use<> {
    let writing = world.clone();
    world.spawn(async move {
        loop {
            writing.client().write(&writing.replicas[0], set("S1", "booked")).await.ok();
            sleep(millis(20)).await;
        }
    })
}

#[test]
fn far_replicas_take_writes_through_a_series_of_short_terms() {
    let regions = [Region::UsEast, Region::Sydney, Region::Sydney];
    let replicas = regions.map(|region| ReplicaPlan::roomy(region, Hold::Hot)).into();
    let plan = Plan { replicas, compactors: 7, ..Plan::default() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let all = PartialFault::denying(RequestKind::Get, "");
        let tail = PartialFault { share: 0.01, effect: Effect::Late(millis(500)), ..all };
        world.replicas.iter().for_each(|replica| replica.impair(tail));
        let _writes = keep_writing(world);
        sleep(secs(3)).await;
        let faults = async {
            for _ in 1..world.compactors.len() {
                let term = world.newest_tide().term;
                gatherer(world).kill();
                expect(world, secs(5), "a term begins", || world.newest_tide().term != term)
                    .await?;
                sleep(world.rng().millis(0..=300)).await;
            }
            sleep(secs(3)).await;
            Ok(())
        };
        let stay_ready = async {
            loop {
                for replica in &world.replicas {
                    assert!(replica.is_ready(), "{} refuses writes", replica.name());
                }
                sleep(millis(20)).await;
            }
        };
        tokio::select! {
            biased;
            ended = faults => ended,
            never = stay_ready => never,
        }
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// The 404s of a takeover count as pulls, so those of a lost tide do too, but not for long.
#[test]
fn a_replica_that_is_stuck_at_a_lost_tide_stops_taking_writes() {
    let mut plan = short_timers();
    (plan.settings.snapshot_every, plan.settings.retire_after) = (secs(120), secs(120));
    run_scenario(plan, async |world| {
        let [_, _, sydney] = regions(world);
        all_ready(world).await?;
        let _writes = keep_writing(world);
        sleep(secs(3)).await;
        sydney.impair(PartialFault::denying(RequestKind::Put, "tides/"));
        sydney.pause();
        sleep(millis(400)).await;
        let lost = world.newest_tide().id().key();
        sleep(millis(200)).await;
        // The others look at the tide again, and would put it back.
        let path: &str = lost.to_string().leak();
        for other in world.nodes().filter(|it| it.name() != sydney.name()) {
            other.impair(PartialFault::denying(RequestKind::Put, path));
        }
        world.lose(lost);
        sydney.resume();
        expect(world, secs(6), "Sydney refuses writes", || !sydney.is_ready()).await?;
        for _ in 0..100 {
            sleep(millis(100)).await;
            assert!(!sydney.is_ready());
        }
        Ok(())
    });
}

#[test]
fn a_write_shows_within_ten_seconds_although_three_successors_die_at_once() {
    let replicas = vec![ReplicaPlan::roomy(Region::UsEast, Hold::Hot); 5];
    run_scenario(Plan { replicas, compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        world.compactors[0].kill();
        sleep(millis(200)).await;
        let saved = world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
        let is_gathering = |it: &&Node| it.replica_status().is_some_and(|it| it.gathering);
        let (began, mut deaths) = (Instant::now(), 0);
        while !world.newest_tide().vector.includes(saved.position) {
            if let Some(successor) = world.replicas.iter().find(is_gathering).filter(|_| deaths < 3)
            {
                successor.kill();
                deaths += 1;
            }
            assert!(began.elapsed() < secs(10), "every tide lacks write S1");
            sleep(millis(5)).await;
        }
        Ok(())
    });
}
