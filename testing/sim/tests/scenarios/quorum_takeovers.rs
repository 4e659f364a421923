//! Takeovers in a quorum, and the loss and return of a region.

use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Cut, Latency, Node, PartialFault, Plan, Region, ReplicaPlan, Request, RequestKind, Violation,
    Workload, World,
};
use tokio::time::{Instant, sleep, timeout};

use crate::quorum_tides::no_tides;
use crate::{all_ready, expect, gatherer, key, millis, run_scenario, secs, set, short_timers};

/// A compactor in US-East and one in London.
pub fn quorum() -> Plan {
    Plan { quorum: true, ..short_timers() }
}

fn cloud() -> Plan {
    Plan { settings: Default::default(), latency: Latency::Cloud, ..quorum() }
}

pub async fn settle(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    expect(world, secs(20), "US-East gathers", || home(world) == UsEast).await?;
    sleep(secs(3) + world.rng().millis(0..=1000)).await;
    Ok(())
}

fn home(world: &World) -> Region {
    Region::ALL[world.newest_tide().placement.home]
}

/// Writes at each replica for `time`, and checks the slowest save and the slowest way to all others.
async fn keep_deadlines(world: &World, time: Duration, saved_ms: u64, shown_ms: u64) {
    let write = async |(turn, from): (u32, &Node)| {
        sleep(turn * millis(150)).await;
        let (sent, mut client, row) = (Instant::now(), world.client(), from.name());
        client.timeout = secs(20);
        client.write(from, set(row, "booked")).await.unwrap();
        let saved = sent.elapsed();
        for to in &world.replicas {
            client.read(to, vec![key(row)], Pull::None).await.unwrap();
        }
        (saved, sent.elapsed())
    };
    let turns = 0..time.div_duration_f64(millis(150)) as u32;
    let times =
        join_all(turns.flat_map(|it| world.replicas.iter().map(move |from| (it, from))).map(write));
    let (saved, shown): (Vec<_>, Vec<_>) = times.await.into_iter().unzip();
    let (saved, shown) = (saved.into_iter().max().unwrap(), shown.into_iter().max().unwrap());
    println!("saved {saved:?} shown {shown:?}");
    assert!(saved <= millis(saved_ms), "a write takes {saved:?} to save");
    assert!(shown <= millis(shown_ms), "a write takes {shown:?} to show");
}

#[test]
fn the_others_go_on_in_time_when_any_region_is_destroyed() {
    for (region, takeovers, shown_ms) in
        [(UsEast, 1, 6_000), (London, 0, 3_000), (Sydney, 0, 3_000)]
    {
        run_scenario(cloud(), async |world| {
            settle(world).await?;
            let clients = Workload::default().start(world);
            sleep(secs(2)).await;
            let (terms, left) = (world.tally().terms, world.destroy_region(region));
            keep_deadlines(&left, secs(8), 3_000, shown_ms).await;
            sleep(secs(20)).await;
            assert_eq!(world.tally().terms - terms, takeovers, "without {region:?}");
            drop(clients);
            left.quiesce().await
        });
    }
}

#[test]
fn every_replica_goes_on_in_time_when_any_bucket_is_destroyed() {
    for (region, shown_ms) in [(UsEast, 6_000), (London, 3_000), (Sydney, 3_000)] {
        run_scenario(cloud(), async |world| {
            settle(world).await?;
            let clients = Workload::default().start(world);
            sleep(secs(2)).await;
            world.bucket(region).destroy(world.rng().chance(0.5));
            keep_deadlines(world, secs(20), 3_000, shown_ms).await;
            assert_eq!(gatherer(world).region(), UsEast);
            drop(clients);
            world.quiesce().await
        });
    }
}

#[test]
fn no_cut_link_makes_the_compactors_replace_each_other() {
    for (one, other) in [(UsEast, London), (UsEast, Sydney), (London, Sydney)] {
        run_scenario(cloud(), async |world| {
            settle(world).await?;
            let (clients, terms) = (Workload::default().start(world), world.tally().terms);
            sleep(secs(2)).await;
            world.link(one, other).cut_off(Cut::BLACK_HOLE);
            keep_deadlines(world, secs(30), 3_000, 6_000).await;
            assert_eq!(world.tally().terms, terms, "without {one:?} to {other:?}");
            drop(clients);
            world.quiesce().await
        });
    }
}

#[test]
fn a_region_that_returns_catches_up_and_gets_the_gathering_back_once_writes_pause() {
    return_a_region([0, 1, 3, 4, 5], secs(10));
    // One read of its own bucket fails here, so its compactor avoids that bucket for a while.
    return_a_region([2], secs(30));
}

/// US-East is cut off for two minutes. It must gather again within `limit` of the last write.
fn return_a_region(seeds: impl IntoIterator<Item = u64>, limit: Duration) {
    crate::run_seeds(seeds, cloud(), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        let mut others = world.clone();
        others.replicas.retain(|it| it.region() != UsEast);
        let links = [London, Sydney].map(|it| world.link(UsEast, it));
        links.iter().for_each(|link| link.cut_off(Cut::BLACK_HOLE));
        sleep(secs(120)).await;
        assert_eq!(home(world), London);

        let terms = world.tally().terms;
        links.iter().for_each(|link| link.reconnect());
        let caught_up = async {
            sleep(secs(10)).await;
            assert!(world.replicas[0].is_ready());
            let behind =
                world.newest_tide().tide - world.replicas[0].replica_status().unwrap().tide;
            assert!(behind < 20, "it is {behind} tides behind");
        };
        futures::join!(keep_deadlines(&others, secs(25), 1_000, 2_500), caught_up);
        assert_eq!((home(world), world.tally().terms), (London, terms));
        drop(clients);
        expect(world, limit, "it is back", || home(world) == UsEast).await?;
        assert_eq!(world.tally().terms, terms + 1);
        world.quiesce().await
    });
}

#[test]
fn a_replica_takes_over_if_the_only_compactor_goes_with_its_region() {
    run_scenario(Plan { compactors: 1, ..cloud() }, async |world| {
        settle(world).await?;
        let left = world.destroy_region(UsEast);
        left.flows_within(secs(10)).await
    });
}

#[test]
fn the_only_compactor_keeps_its_term_while_its_own_bucket_is_down() {
    run_scenario(Plan { compactors: 1, ..cloud() }, async |world| {
        settle(world).await?;
        let terms = world.tally().terms;
        world.bucket(UsEast).link().cut_off(Cut::BLACK_HOLE);
        sleep(secs(4)).await;
        keep_deadlines(world, secs(20), 1_500, 2_500).await;
        world.bucket(UsEast).heal();
        world.bucket(Sydney).link().delay_answers(secs(2), reads_votes);
        keep_deadlines(world, secs(20), 1_000, 2_500).await;
        assert_eq!(world.tally().terms, terms);
        world.bucket(Sydney).heal();
        world.quiesce().await
    });
}

#[test]
fn a_replica_gathers_until_the_compactor_has_its_promise() {
    run_scenario(Plan { compactors: 1, ..cloud() }, async |world| {
        settle(world).await?;
        world.compactors[0].kill();
        world.flows_within(secs(10)).await?;
        world.bucket(Sydney).link().delay_answers(secs(2), reads_votes);
        world.compactors[0].start();
        keep_deadlines(world, secs(20), 1_000, 2_500).await;
        assert_eq!(gatherer(world).name(), world.compactors[0].name());
        Ok(())
    });
}

fn reads_votes(request: &Request) -> bool {
    matches!(request, Request::Get { key: ObjectKey::Vote(_), .. })
}

pub fn is_vote(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Vote(_), .. })
}

fn is_tide_put(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Tide(..), .. })
}

#[test]
fn a_tide_that_counted_is_adopted_from_its_one_place_and_outlives_that_place() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let [old, standby] = world.compactors.first_chunk().unwrap();
        let (us_east, london) = (&world.replicas[0], &world.replicas[1]);
        // The last tides reach only US-East and Sydney, and the standby learns of none of them.
        [standby, london].iter().for_each(|it| it.pause());
        old.link_to(London).cut_off(Cut::BLACK_HOLE);
        let mut client = world.client();
        client.write(&world.replicas[2], set("a", "booked")).await.unwrap();
        client.read(us_east, vec![key("a")], Pull::None).await.unwrap();
        old.pause_at(false, is_tide_put).await;
        let (last, terms) = (world.newest_tide(), world.tally().terms);
        [us_east, &world.replicas[2]].iter().for_each(|it| it.pause());
        world.bucket(UsEast).link().cut_off(Cut::BLACK_HOLE);
        standby.resume();
        expect(world, secs(15), "London has taken over", || world.tally().terms > terms).await?;
        assert!(world.bucket(London).objects().contains(&last.id().copy_key()));

        sleep(secs(1)).await;
        world.bucket(UsEast).heal();
        standby.pause();
        london.link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        world.bucket(Sydney).lose(last.id().key());
        world.bucket(Sydney).lose(last.id().copy_key());
        london.resume();
        assert!(client.read(london, vec![key("a")], Pull::None).await.unwrap().value[0].is_some());
        world.quiesce().await
    });
}

#[test]
fn a_standby_that_was_paused_before_its_seal_begins_no_second_history() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (clients, [old, standby]) =
            (Workload::default().start(world), world.compactors.first_chunk().unwrap());
        // Its requests come back after the slot has been filled and swept.
        let (terms, slot) = (world.tally().terms, world.newest_tide().tide);
        old.pause();
        standby.pause_at(false, Request::is_seal).await;
        old.resume();
        sleep(secs(20)).await;
        assert!(world.tally().terms == terms && world.manifest().header.tide > slot + 20);
        standby.resume();
        sleep(secs(10)).await;
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_standby_that_dies_at_any_step_of_its_swap_is_replaced() {
    for delay_ms in [0, 150, 300, 450, 600, 750] {
        run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
            settle(world).await?;
            let [old, standby] = world.compactors.first_chunk().unwrap();
            old.kill();
            standby.pause_at(true, is_vote).await;
            standby.resume();
            sleep(millis(delay_ms)).await;
            standby.kill();
            world.flows_within(secs(10)).await?;
            world.quiesce().await
        });
    }
}

/// The replicas look for an abandoned swap only once in a silence, and here that look fails.
#[test]
fn a_standby_whose_swap_fails_publishes_the_term_of_a_dead_winner() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let ([old, winner], terms) = (world.compactors.first_chunk().unwrap(), world.tally().terms);
        let no_votes = PartialFault::denying(RequestKind::Get, "copies/vote");
        world.replicas.iter().for_each(|it| it.impair(no_votes));
        winner.impair(PartialFault::denying(RequestKind::Put, "manifest"));
        old.kill();
        expect(world, secs(10), "a term is chosen", || world.tally().terms > terms).await?;
        sleep(secs(1)).await;
        winner.kill();
        sleep(secs(5)).await;
        world.replicas.iter().for_each(Node::reconnect);
        expect(world, secs(10), "a replica takes over", || world.tally().terms > terms + 1).await?;
        world.converge().await
    });
}

/// The replicas learn of the silence and of the abandoned swap at the same time.
#[test]
fn an_abandoned_takeover_does_not_make_the_replicas_wait_twice() {
    let publishes = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Manifest, .. });
    for delay_ms in [0, 300, 600, 1200] {
        run_scenario(cloud(), async |world| {
            settle(world).await?;
            let [old, standby] = world.compactors.first_chunk().unwrap();
            world.replicas.iter().for_each(Node::pause);
            standby.lose_requests(publishes);
            old.kill();
            standby.pause_at(true, is_vote).await;
            standby.resume();
            let is_first_tide = |it: &Request| is_tide_put(it) && !it.is_seal();
            timeout(millis(delay_ms), standby.pause_at(false, is_first_tide)).await.ok();
            standby.kill();
            sleep(secs(2)).await;
            world.replicas.iter().for_each(Node::resume);
            let gathers = |it: &Node| it.replica_status().is_some_and(|it| it.gathering);
            expect(world, millis(5_500), "a replica gathers", || {
                world.replicas.iter().any(gathers)
            })
            .await?;
            world.quiesce().await
        });
    }
}

#[test]
fn a_replica_that_has_the_promise_reads_the_logs_before_its_term_is_chosen() {
    run_scenario(cloud(), async |world| {
        settle(world).await?;
        let [dead, replica, other] = crate::regions(world);
        world.client().write(dead, set("a", "booked")).await.unwrap();
        let (log, terms) = (dead.home().unwrap(), world.tally().terms);
        world.compactors.iter().chain([dead, other]).for_each(Node::kill);
        let reads_log = move |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        timeout(secs(10), replica.pause_at(false, reads_log)).await.unwrap();
        assert_eq!(world.tally().terms, terms);
        world.quiesce().await
    });
}

#[test]
fn a_promise_waits_for_the_far_place_which_alone_remembers_the_last_manifest() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let [old, standby] = world.compactors.first_chunk().unwrap();
        let before = world.bucket(UsEast).back_up();
        // The standby has read the votes. They then change everywhere but in London.
        old.pause();
        standby.pause_at(false, Request::is_seal).await;
        old.link_to(London).cut_off(Cut { reads: false, writes: true, silent: false });
        old.resume();
        let generation = world.manifest().generation;
        let has_published = || world.manifest().generation > generation;
        expect(world, secs(40), "a manifest is chosen", has_published).await?;
        old.kill();
        world.bucket(UsEast).roll_back(&before);
        standby.resume();
        world.flows_within(secs(15)).await?;
        world.quiesce().await
    });
}

/// Both pauses are too short for a request to time out, so the standby goes on from the votes it has read.
#[test]
fn a_promise_on_stale_votes_finds_the_manifest_that_only_the_far_place_remembers() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let [old, standby] = world.compactors.first_chunk().unwrap();
        // The gatherer must also be the one that folds.
        standby.kill();
        let folds = || world.manifest().compactor == old.name();
        expect(world, secs(90), "the gatherer has the epoch", folds).await?;
        standby.start();
        sleep(secs(5)).await;
        old.pause_at(false, is_vote).await;
        let (before, generation) = (world.bucket(UsEast).back_up(), world.manifest().generation);
        standby.pause_at(false, |it| it.is_seal() || is_vote(it)).await;
        old.link_to(London).cut_off(Cut { reads: false, writes: true, silent: false });
        old.impair(no_tides());
        old.resume();
        let is_chosen = || world.manifest().generation > generation;
        expect(world, secs(10), "a manifest is chosen", is_chosen).await?;
        old.kill();
        sleep(millis(200)).await;
        world.bucket(UsEast).roll_back(&before);
        standby.resume();
        world.flows_within(secs(15)).await?;
        world.converge().await
    });
}

#[test]
fn of_two_standbys_that_reach_different_places_one_takes_over_in_time() {
    run_scenario(Plan { compactors: 3, ..cloud() }, async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        let old = gatherer(world);
        let standbys = world.compactors.iter().filter(|it| it.name() != old.name());
        for (standby, missed) in standbys.zip([Sydney, London]) {
            standby.link_to(missed).cut_off(Cut::BLACK_HOLE);
        }
        sleep(secs(8)).await;
        let terms = world.tally().terms;
        old.kill();
        keep_deadlines(world, secs(8), 3_000, 6_000).await;
        assert_eq!(world.tally().terms, terms + 1);
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_large_fleet_without_a_compactor_agrees_on_one_successor_in_time() {
    let replicas = Region::ALL.repeat(12).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    run_scenario(Plan { replicas: replicas.collect(), compactors: 1, ..cloud() }, async |world| {
        settle(world).await?;
        let (terms, left) = (world.tally().terms, world.destroy_region(UsEast));
        left.flows_within(secs(10)).await?;
        sleep(secs(5)).await;
        assert_eq!(world.tally().terms, terms + 1);
        Ok(())
    });
}

/// Each step of the winner then waits for that place, and together they outlast a rival's patience.
#[test]
fn replicas_do_not_outbid_each_other_while_a_place_takes_no_writes() {
    let replicas = Region::ALL.repeat(2).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    let plan = Plan { replicas: replicas.collect(), compactors: 1, ..cloud() };
    for region in Region::ALL {
        run_scenario(plan.clone(), async |world| {
            settle(world).await?;
            let terms = world.tally().terms;
            world.bucket(region).link().cut_off(Cut { reads: false, ..Cut::BLACK_HOLE });
            world.compactors[0].kill();
            expect(world, secs(10), "a replica gathers", || world.tally().terms > terms).await
        });
    }
}
