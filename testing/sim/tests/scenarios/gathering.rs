//! The gatherer is the one process in the path of every change.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Role;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Node, Plan, Region, ReplicaPlan, Request, Workload};
use tokio::time::sleep;

use crate::{
    all_ready, expect, gatherer, key, millis, regions, run_scenario, secs, set, short_timers,
};

/// Longer pauses would count as outages, and the standbys would take the longest for a death.
#[test]
fn an_idle_gatherer_keeps_its_place_and_the_uptime_whatever_its_gap() {
    for gap in [300, 900] {
        run_scenario(Plan { tide_gap: Some(millis(gap)), ..Plan::default() }, async |world| {
            all_ready(world).await?;
            sleep(secs(10)).await;
            let before = world.newest_tide();
            sleep(secs(100)).await;
            let after = world.newest_tide();
            assert_eq!(after.term, before.term, "the gatherer was replaced");
            let counted = after.keys.uptime - before.keys.uptime;
            assert!(counted > secs(96), "the uptime has counted {counted:?} of 100 s");
            Ok(())
        });
    }
}

/// The tides of an idle database come only once a second, so their silence takes longer to notice.
fn changes_flow_within_three_seconds_of(fault: fn(&Node)) {
    for clients in [0, 4] {
        run_scenario(Plan::default(), async |world| {
            let clients = Workload { clients, ..Workload::default() }.start(world);
            all_ready(world).await?;
            sleep(world.rng().millis(3_000..=4_000)).await;

            let victim = gatherer(world);
            fault(victim);
            world.flows_within(secs(3)).await?;
            assert_ne!(gatherer(world).name(), victim.name());
            assert_eq!(world.newest_tide().gatherer.role, Role::Compactor);

            victim.resume();
            world.flows_within(secs(3)).await?;
            drop(clients);
            world.converge().await
        });
    }
}

#[test]
fn changes_flow_again_within_three_seconds_when_the_gatherer_dies() {
    changes_flow_within_three_seconds_of(Node::kill);
}

#[test]
fn changes_flow_again_within_three_seconds_when_the_gatherer_is_paused() {
    changes_flow_within_three_seconds_of(Node::pause);
}

#[test]
fn with_every_compactor_dead_sydney_alone_converges_and_later_returns_gathering_to_a_compactor() {
    let replicas = [Hold::All, Hold::Hot].map(|hold| ReplicaPlan::roomy(Region::Sydney, hold));
    run_scenario(Plan { replicas: replicas.into(), ..Plan::default() }, async |world| {
        let clients = Workload::default().start(world);
        all_ready(world).await?;
        sleep(world.rng().millis(1_000..=3_000)).await;

        world.compactors.iter().for_each(Node::kill);
        world.flows_within(secs(10)).await?;
        assert_eq!(world.newest_tide().gatherer.role, Role::Replica);

        // The replica that took over dies too, and its next process knows nothing of the job.
        let stand_in = gatherer(world);
        stand_in.kill();
        stand_in.start();
        all_ready(world).await?;
        world.flows_within(secs(3)).await?;

        world.compactors[0].start();
        let handed_back = || world.newest_tide().gatherer.role == Role::Compactor;
        expect(world, secs(10), "a compactor gathers", handed_back).await?;
        world.flows_within(secs(3)).await?;
        assert!(world.replicas.iter().all(|it| !it.replica_status().unwrap().gathering));
        drop(clients);
        world.converge().await
    });
}

#[test]
fn a_join_request_that_nobody_sweeps_is_not_admitted_again_after_each_retirement() {
    run_scenario(Plan { compactors: 0, ..short_timers() }, async |world| {
        let [.., sydney] = regions(world);
        let is_join =
            |request: &Request| matches!(request, Request::Put { key: ObjectKey::Join(_), .. });
        sydney.pause_at(true, is_join).await;
        sydney.kill();

        sleep(12 * world.plan().settings.retire_after).await;
        assert_eq!(world.tally().retired_logs, 1);
        assert_eq!(world.newest_tide().owners.len(), 2);
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_strong_read_waits_for_a_log_of_which_the_gatherer_has_only_stale_reads() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        let slow = london.replica_status().unwrap().log.unwrap();
        gatherer(world).delay_answers(secs(1), move |request| {
            matches!(request, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == slow)
        });

        // Each drain begins while a 404 from before the write is still on its way.
        for round in 0..8 {
            sleep(world.rng().millis(2_000..=3_000)).await;
            let name = format!("S{round}");
            world.client().write(london, set(&name, "booked")).await.unwrap();
            let answer = world.client().read(us_east, vec![key(&name)], Pull::Strong).await;
            assert!(answer.unwrap().value[0].is_some());
        }
        world.quiesce().await
    });
}

/// The drain's look at the next slot usually makes up for a stale 404. Here that slot is free too,
/// and the HEAD that finds it so is answered before a newer GET of the write's own slot.
#[test]
fn a_strong_read_does_not_trust_a_stale_404_although_the_carrier_is_lost() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        let slow = london.replica_status().unwrap().log.unwrap();
        gatherer(world).delay_answers(secs(1), move |request| {
            matches!(request, Request::Get { key: ObjectKey::Segment(at), head: false, .. } if at.log == slow)
        });
        for round in 0..8 {
            sleep(world.rng().millis(5_000..=6_000)).await;
            let name = format!("S{round}");
            let saved = world.client().write(london, set(&name, "booked")).await.unwrap();
            world.lose(ObjectKey::Segment(saved.position.next()));
            let answer = world.client().read(us_east, vec![key(&name)], Pull::Strong).await;
            assert!(answer.unwrap().value[0].is_some());
        }
        Ok(())
    });
}

#[test]
fn a_write_beats_one_from_a_clock_a_year_ahead_although_the_gatherer_has_changed() {
    a_write_beats_an_earlier_one_after_a_takeover(|london| london.skew_clock(365 * 86_400_000));
}

/// A replica ignores a clock that is a year ahead. One that has just started uses this clock.
#[test]
fn a_write_beats_one_from_a_clock_50_s_ahead_although_the_gatherer_has_changed() {
    a_write_beats_an_earlier_one_after_a_takeover(|london| {
        london.skew_clock(50_000);
        london.restart();
    });
}

fn a_write_beats_an_earlier_one_after_a_takeover(set_clock_ahead: fn(&Node)) {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        set_clock_ahead(london);
        all_ready(world).await?;
        let mut client = world.client();
        client.write(london, set("S1", "booked")).await.unwrap();
        sleep(secs(1)).await;

        // A new process of US-East knows of that timestamp only what the new gatherer passes on.
        gatherer(world).kill();
        us_east.kill();
        us_east.start();
        all_ready(world).await?;
        client.write(us_east, set("S1", "delivered")).await.unwrap();
        let answer = client.read(london, vec![key("S1")], Pull::Recent).await.unwrap();
        let status = &answer.value[0].as_ref().unwrap().registers["status"];
        assert_eq!(status.as_str(), r#""delivered""#);
        world.quiesce().await
    });
}
