//! The replicas' logs, the join requests and the files in a quorum.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Entry, Segment};
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Cut, Damage, Node, PartialFault, Plan, Region, Request, RequestKind, Workload, World,
    large_write,
};
use tokio::time::{Instant, sleep};

use crate::early_tides::fill_tides;
use crate::quorum_losses::lose_both;
use crate::quorum_takeovers::is_vote;
use crate::quorum_tides::settle;
use crate::{
    all_ready, expect, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// One compactor, so that the gatherer is in US-East.
pub fn quorum() -> Plan {
    Plan { quorum: true, compactors: 1, ..short_timers() }
}

pub fn holders(world: &World, at: Position) -> Vec<Region> {
    let has = |&region: &Region| world.bucket(region).objects().contains(&ObjectKey::Segment(at));
    Region::ALL.into_iter().filter(has).collect()
}

pub fn is_segment_put(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Segment(_), .. })
}

/// Writes the row `name` at `from`, and checks that `to` shows it within `limit_ms`.
async fn flows(world: &World, from: &Node, to: &Node, name: &str, limit_ms: u64) {
    let (began, mut client) = (Instant::now(), world.client());
    client.write(from, set(name, "booked")).await.unwrap();
    assert!(client.read(to, vec![key(name)], Pull::None).await.unwrap().value[0].is_some());
    assert!(began.elapsed() <= millis(limit_ms), "{name} takes {:?}", began.elapsed());
}

#[test]
fn a_segment_and_its_carrier_go_to_the_gatherers_place_and_the_nearest_other() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        for (replica, other) in regions(world).iter().zip([London, London, Sydney]) {
            let at = world.client().write(replica, set("a", "booked")).await.unwrap().position;
            sleep(millis(500)).await;
            assert_eq!(holders(world, at), [UsEast, other]);
            assert_eq!(holders(world, at.next()), [UsEast, other]);
            assert_eq!(holders(world, at.next().next()), []);
        }
        Ok(())
    });
}

#[test]
fn sydney_joins_and_writes_on_without_its_link_to_us_east() {
    for silent in [false, true] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let ([us_east, _, sydney], terms) = (regions(world), world.tally().terms);
            let (clients, log) = (Workload::default().start(world), sydney.home());
            world.link(Sydney, UsEast).cut_off(Cut { silent, ..Cut::BLACK_HOLE });
            for number in 0..20 {
                let limit_ms = if number < 3 { 3_000 } else { 1_500 };
                flows(world, sydney, us_east, &number.to_string(), limit_ms).await;
            }
            assert_eq!((sydney.home(), world.tally().terms), (log, terms));
            drop(clients);

            sydney.restart();
            all_ready(world).await?;
            flows(world, sydney, us_east, "after a restart", 3_000).await;
            world.quiesce().await
        });
    }
}

#[test]
fn a_backlog_that_only_the_far_place_has_is_read_faster_than_it_was_written() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let ([us_east, _, sydney], mut client) = (regions(world), world.client());
        let no_logs = PartialFault::denying(RequestKind::Get, "logs/");
        world.nodes().for_each(|node| node.impair(no_logs));
        let writing = fill_tides(world, sydney);
        sleep(secs(20)).await;
        drop(writing);
        let last = client.write(sydney, set("last", "booked")).await.unwrap().position;
        sydney.kill();
        (1..=last.seq).for_each(|seq| {
            world.bucket(UsEast).lose(ObjectKey::Segment(Position { seq, ..last }))
        });
        world.nodes().for_each(Node::reconnect);
        let is_gathered = || world.newest_tide().vector.includes(last);
        expect(world, secs(9), "the backlog is gathered", is_gathered).await?;
        assert!(
            client.read(us_east, vec![key("last")], Pull::None).await.unwrap().value[0].is_some()
        );
        Ok(())
    });
}

#[test]
fn an_idle_log_is_followed_to_other_places_and_back() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.link(Sydney, UsEast).cut_off(Cut::BLACK_HOLE);
        flows(world, sydney, us_east, "a", 3_500).await;
        world.link(Sydney, UsEast).reconnect();
        for name in ["b", "c", "d"] {
            sleep(secs(2)).await;
            flows(world, sydney, us_east, name, 1_500).await;
        }
        let at = world.client().write(sydney, set("e", "booked")).await.unwrap().position;
        assert_eq!(holders(world, at), [UsEast, Sydney]);
        Ok(())
    });
}

/// Saves a write in London and Sydney alone, and kills its replica before a tide has it.
async fn save_out_of_the_gatherers_sight(world: &World) -> Position {
    let (sydney, gatherer) = (&world.replicas[2], &world.compactors[0]);
    sydney.link_to(UsEast).cut_off(Cut { reads: false, writes: true, silent: false });
    gatherer.pause();
    let at = world.client().write(sydney, set("a", "booked")).await.unwrap().position;
    sydney.kill();
    at
}

#[test]
fn a_drain_and_a_seal_wait_for_the_farthest_place_which_alone_has_a_saved_write() {
    for is_damaged in [false, true] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let segment = ObjectKey::Segment(save_out_of_the_gatherers_sight(world).await);
            match is_damaged {
                true => world.bucket(London).damage(segment, Damage::FlippedBit),
                false => world.bucket(London).lose(segment),
            }
            world.compactors[0].resume();
            let read = world.client().read(&world.replicas[0], vec![key("a")], Pull::Strong).await;
            assert!(read.unwrap().value[0].is_some());
            world.quiesce().await
        });
    }
}

#[test]
fn a_paused_owner_saves_nothing_although_one_of_its_seals_is_lost() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let sydney = regions(world)[2].clone();
        let log = sydney.home().unwrap();
        let (mut client, node) = (world.client(), sydney.clone());
        client.timeout = secs(60);
        let writing = world.spawn(async move { client.write(&node, set("a", "booked")).await });
        sydney.pause_at(false, is_segment_put).await;
        expect(world, secs(20), "it is retired", || world.newest_tide().vector.is_retired(log))
            .await?;
        let is_of_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
        let bucket = world.bucket(UsEast);
        // Rule L7 would stop this owner without any seal, so the seals are checked too (rule Q4a).
        let last = bucket.objects().into_iter().filter(is_of_log).max();
        let Some(ObjectKey::Segment(sealed)) = last else { panic!("the log has no seal") };
        assert_eq!(holders(world, sealed), Region::ALL, "a place lacks the seal");
        bucket.objects().into_iter().filter(is_of_log).for_each(|key| bucket.lose(key));
        // It must not learn from the tides that its log is retired.
        sydney.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
        sydney.resume();
        assert!(writing.await.is_err());
        world.quiesce().await
    });
}

#[test]
fn a_segment_that_both_places_lose_raises_an_alarm_and_keeps_its_log_from_ending() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (london, mut client) = (&regions(world)[1], world.client());
        world.compactors[0].pause();
        let at = client.write(london, set("a", "booked")).await.unwrap().position;
        client.write(london, set("b", "booked")).await.unwrap();
        london.pause();
        holders(world, at).into_iter().for_each(|it| lose_both(world, it, ObjectKey::Segment(at)));
        world.compactors[0].resume();
        sleep(secs(15)).await;
        assert!(world.has_alarm_about(ObjectKey::Segment(at)));
        assert!(world.newest_tide().damaged_logs.contains(&at.log));

        // Its owner stores it again.
        london.resume();
        sleep(secs(8)).await;
        assert!(shows(world, &world.replicas[0], "b").await);
        Ok(())
    });
}

#[test]
fn a_replica_whose_own_place_is_gone_reads_files_and_tells_the_time_by_another() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        world.client().write(us_east, set("cold", "booked")).await.unwrap();
        world.bucket(London).destroy(true);
        sleep(secs(300)).await;
        let now_ms = world.true_time_ms();
        world.client().write(london, set("a", "booked")).await.unwrap();
        assert!(world.last_timestamp().abs_diff(now_ms) < 100);

        london.restart();
        all_ready(world).await?;
        assert!(shows(world, london, "cold").await);
        Ok(())
    });
}

#[test]
fn a_replica_whose_own_place_answers_late_tells_the_time_by_another() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        world.bucket(London).link().delay_answers(millis(3_900), |_| true);
        for _ in 0..30 {
            // The oracle checks each timestamp.
            world.client().write(&regions(world)[1], set("a", "booked")).await.unwrap();
            sleep(millis(300)).await;
        }
        Ok(())
    });
}

#[test]
fn a_damaged_file_is_read_from_another_place_and_stored_again() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        world.client().write(us_east, set("cold", "booked")).await.unwrap();
        world.quiesce().await?;
        let files = Vec::from_iter(world.manifest().files().map(|file| file.key()));
        files.iter().for_each(|&key| world.bucket(London).damage(key, Damage::ZeroedBlock));
        london.restart();
        all_ready(world).await?;
        world.shows_everything(london, Pull::Recent).await?;

        sleep(secs(10)).await;
        world.bucket(UsEast).destroy(false);
        files.iter().for_each(|&key| world.bucket(Sydney).lose(key));
        london.restart();
        all_ready(world).await?;
        world.shows_everything(london, Pull::Recent).await
    });
}

#[test]
fn a_seal_waits_for_a_slow_download_from_the_place_that_alone_has_a_saved_write() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let ([us_east, _, sydney], gatherer) = (regions(world), &world.compactors[0]);
        gatherer.pause();
        let large = large_write(&key("a"), 1_000_000, world.rng());
        let at = world.client().write(sydney, large).await.unwrap().position;
        sydney.kill();
        world.bucket(UsEast).lose(ObjectKey::Segment(at));
        gatherer.link_to(Sydney).set_download_bandwidth(150_000);
        gatherer.resume();
        let is_retired = || world.newest_tide().vector.is_retired(at.log);
        expect(world, secs(90), "the log is retired", is_retired).await?;
        assert!(shows(world, us_east, "a").await);
        Ok(())
    });
}

#[test]
fn no_manifest_names_a_file_while_only_one_place_takes_files() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let no_files = PartialFault::denying(RequestKind::Put, "snapshots/");
        [London, Sydney].into_iter().for_each(|it| world.bucket(it).link().impair(no_files));
        world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
        sleep(secs(6)).await;
        assert_eq!(world.manifest().files().count(), 0);
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_log_does_not_end_at_a_damaged_segment_while_its_other_place_is_silent() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let at = save_out_of_the_gatherers_sight(world).await;
        let [slot, carrier] = [at, at.next()].map(ObjectKey::Segment);
        world.bucket(London).lose(carrier);
        world.bucket(London).damage(slot, Damage::FlippedBit);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        world.compactors[0].resume();
        sleep(secs(15)).await;
        assert!(!world.newest_tide().vector.is_retired(at.log));
        world.bucket(Sydney).heal();
        let is_gathered = || world.newest_tide().vector.includes(at);
        expect(world, secs(10), "the segment is gathered", is_gathered).await
    });
}

/// A strong read has the gatherer look for the log's end at once.
#[test]
fn nor_does_a_strong_read_pass_such_a_segment() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let at = save_out_of_the_gatherers_sight(world).await;
        world.bucket(London).lose(ObjectKey::Segment(at.next()));
        world.bucket(London).damage(ObjectKey::Segment(at), Damage::FlippedBit);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        world.compactors[0].resume();
        let mut client = world.client();
        client.timeout = secs(20);
        client.read(&world.replicas[0], vec![key("a")], Pull::Strong).await.unwrap_err();
        assert!(!world.newest_tide().vector.is_retired(at.log));
        world.bucket(Sydney).heal();
        let read = client.read(&world.replicas[0], vec![key("a")], Pull::Strong).await;
        assert!(read.unwrap().value[0].is_some());
        Ok(())
    });
}

#[test]
fn a_log_ends_at_a_damaged_empty_carrier_while_its_other_place_is_silent() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let at = save_out_of_the_gatherers_sight(world).await;
        world.bucket(London).damage(ObjectKey::Segment(at.next()), Damage::FlippedBit);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        world.compactors[0].resume();
        let mut client = world.client();
        client.timeout = secs(20);
        let read = client.read(&world.replicas[0], vec![key("a")], Pull::Strong).await;
        assert!(read.unwrap().value[0].is_some());
        let is_retired = || world.newest_tide().vector.is_retired(at.log);
        expect(world, secs(20), "the log is retired", is_retired).await?;
        world.bucket(Sydney).heal();
        world.replicas[2].start();
        world.quiesce().await
    });
}

/// Still open. The places look as in `a_log_does_not_end_at_a_damaged_segment…`.
#[test]
#[should_panic(expected = "the log is retired")]
fn a_log_ends_at_a_damaged_unsaved_segment_while_its_other_place_is_silent() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (sydney, gatherer) = (&world.replicas[2], &world.compactors[0]);
        let log = sydney.home().unwrap();
        sydney.link_to(UsEast).cut_off(Cut { reads: false, writes: true, silent: false });
        gatherer.pause();
        sydney.lose_requests(|it| {
            matches!(it, Request::Put { key, bytes, .. }
                if Segment::decode(*key, bytes.clone()).is_ok_and(|it| it.writes.is_empty()))
        });
        let mut client = world.client();
        client.timeout = millis(500);
        client.write(sydney, set("a", "booked")).await.unwrap_err();
        sydney.kill();
        let is_of_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
        let last = world.bucket(London).objects().into_iter().filter(is_of_log).max().unwrap();
        world.bucket(London).damage(last, Damage::FlippedBit);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        gatherer.resume();
        let is_retired = || world.newest_tide().vector.is_retired(log);
        expect(world, secs(30), "the log is retired", is_retired).await
    });
}

#[test]
fn a_replica_that_starts_beside_a_slow_place_does_not_take_it_for_a_far_one() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        world.bucket(London).link().delay_answers(secs(2), |_| true);
        london.restart();
        sleep(secs(20)).await;
        for number in 0..10 {
            flows(world, london, us_east, &number.to_string(), 1_800).await;
        }
        Ok(())
    });
}

#[test]
fn a_saved_write_outlives_either_of_its_objects_in_one_place_while_the_other_place_is_gone() {
    for (lost, is_strong) in [(0, false), (0, true), (1, false), (1, true)] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let at = save_out_of_the_gatherers_sight(world).await;
            sleep(millis(500)).await;
            world.bucket(London).lose(ObjectKey::Segment([at, at.next()][lost]));
            let left = world.destroy_region(Sydney);
            world.compactors[0].resume();
            if is_strong {
                let mut client = world.client();
                client.timeout = secs(20);
                let read = client.read(&world.replicas[0], vec![key("a")], Pull::Strong).await;
                assert!(read.unwrap().value[0].is_some());
            }
            let is_retired = || world.newest_tide().vector.is_retired(at.log);
            expect(world, secs(20), "the log is retired", is_retired).await?;
            assert!(shows(world, &world.replicas[0], "a").await);
            left.converge().await
        });
    }
}

#[test]
fn the_loss_of_every_copy_of_a_dead_replicas_backlog_raises_an_alarm() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (london, mut client) = (&regions(world)[1], world.client());
        client.write(london, set("first", "booked")).await.unwrap();
        sleep(secs(1)).await;
        let no_logs = PartialFault::denying(RequestKind::Get, "logs/");
        world.nodes().for_each(|node| node.impair(no_logs));
        let at = client.write(london, set("a", "booked")).await.unwrap().position;
        sleep(secs(4)).await;
        london.kill();
        sleep(secs(1)).await;
        let is_lost = |key: &ObjectKey| matches!(*key, ObjectKey::Segment(it) if it.log == at.log && it >= at);
        for bucket in Region::ALL.map(|it| world.bucket(it)) {
            bucket.objects().into_iter().filter(is_lost).for_each(|key| bucket.lose(key));
        }
        world.nodes().for_each(Node::reconnect);
        sleep(secs(20)).await;
        assert!(world.has_alarm_about(ObjectKey::Segment(at)));
        assert!(world.newest_tide().damaged_logs.contains(&at.log));
        Ok(())
    });
}

/// After a false 404, the backlog would be read at the pace at which it was written.
#[test]
fn a_backlog_that_the_gatherers_place_has_lost_is_read_quickly() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let (compactor, writer) = (&world.compactors[0], &world.replicas[1]);
        world.replicas.iter().filter(|it| it.name() != writer.name()).for_each(Node::kill);
        writer.lose_requests(|it| it.is_seal() || is_vote(it));
        compactor.kill();
        sleep(millis(500)).await;
        let (before, terms) = (world.bucket(UsEast).back_up(), world.tally().terms);
        let mut last = None;
        for _ in 0..40 {
            last = Some(world.client().write(writer, set("a", "booked")).await.unwrap().position);
        }
        writer.kill();
        world.bucket(UsEast).roll_back(&before);
        compactor.start();
        expect(world, secs(10), "a term is chosen", || world.tally().terms > terms).await?;
        let is_gathered = || world.newest_tide().vector.includes(last.unwrap());
        expect(world, millis(1_800), "the backlog is gathered", is_gathered).await?;
        world.quiesce().await
    });
}
