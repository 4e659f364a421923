//! What a move must keep: writes that only the old places have, and the fences against paused writers.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Terms;
use tidemark_crdt::Position;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Node, Plan, Region, Request, Workload, World};
use tokio::time::{sleep, timeout};

use crate::quorum_moves::{mirrors, replace};
use crate::quorum_segments::is_segment_put;
use crate::quorum_takeovers::{quorum, settle};
use crate::{expect, regions, run_scenario, secs, set};

/// Runs a `command` only until its move has begun.
async fn begin_move(world: &World, command: impl Future) {
    let has_begun =
        expect(world, secs(60), "a move has begun", || world.manifest().places.is_moving());
    tokio::select! {
        biased;
        _ = command => panic!("the move has ended"),
        begun = has_begun => begun.unwrap(),
    }
}

fn patient(mut plan: Plan) -> Plan {
    plan.settings.retire_after = secs(90);
    Plan { compactors: 1, ..plan }
}

#[test]
fn a_paused_owner_saves_nothing_once_a_place_that_had_its_seal_has_left_and_is_emptied() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let (sydney, mut client) = (&regions(world)[2], world.client());
        let (log, node) = (sydney.home().unwrap(), sydney.clone());
        // The seal reaches London and Sydney, and the segment will go to US-East and Sydney.
        client.timeout = secs(200);
        let writing = world.spawn(async move { client.write(&node, set("a", "booked")).await });
        sydney.pause_at(false, is_segment_put).await;
        world.compactors[0].link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        expect(world, secs(40), "it is retired", || world.newest_tide().vector.is_retired(log))
            .await?;

        let old = world.bucket(Sydney);
        let error = world.set_named_places(world.create_bucket(Sydney)).await.unwrap_err();
        assert!(error.to_string().contains("the compactor stores nothing there"), "{error}");
        assert!(!world.manifest().places.is_moving());
        old.empty();
        sydney.lose_requests(|it| {
            matches!(it, Request::Get { key: ObjectKey::Tide(..) | ObjectKey::Manifest, .. })
        });
        sydney.resume();
        assert!(writing.await.is_err());
        world.quiesce().await
    });
}

/// Rule Q23. Rule L7 stops the owner above even if no seal is left.
#[test]
fn a_move_copies_an_old_seal_to_the_place_that_stays_and_lacks_it() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let sydney = &regions(world)[2];
        let log = sydney.home().unwrap();
        sydney.kill();
        world.compactors[0].link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        expect(world, secs(40), "it is retired", || world.newest_tide().vector.is_retired(log))
            .await?;

        let error = world.set_named_places(world.create_bucket(Sydney)).await.unwrap_err();
        assert!(error.to_string().contains("the compactor stores nothing there"), "{error}");
        let is_of_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
        let seal = world.bucket(London).objects().into_iter().filter(is_of_log).max().unwrap();
        assert!(world.bucket(UsEast).objects().contains(&seal), "US-East lacks the seal");
        Ok(())
    });
}

#[test]
fn what_only_a_leaving_place_has_is_kept_although_another_is_destroyed_during_the_move() {
    run_scenario(patient(quorum()), async |world| {
        settle(world).await?;
        world.nodes().for_each(|node| node.link_to(Sydney).cut_off(Cut::BLACK_HOLE));
        let clients = Workload::default().start(world);
        sleep(secs(5)).await;
        // With no snapshot, the tides and the segments are all that has these writes.
        world.compactors[0]
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::File(_), .. }));
        sleep(secs(2)).await;
        drop(clients);
        world.nodes().for_each(Node::kill);

        let (old, list) = (world.bucket(London), world.create_bucket(London));
        let error = world.set_named_places(list.clone()).await.unwrap_err();
        assert!(error.to_string().contains("no compactor"), "{error}");
        world.bucket(UsEast).destroy(false);
        world.heal();
        world.compactors[0].start();
        let error = world.set_named_places(list).await.unwrap_err();
        assert!(error.to_string().contains("us-east=s3://us-east/db does not answer"), "{error}");
        old.destroy(false);
        world.converge().await
    });
}

#[test]
fn a_move_waits_for_a_log_that_has_not_followed_and_leaves_every_file_in_every_place() {
    run_scenario(patient(quorum()), async |world| {
        settle(world).await?;
        let london = &regions(world)[1];
        world.client().write(london, set("a", "booked")).await.unwrap();
        sleep(secs(3)).await;
        // The sweeper's listings would have the files copied too.
        world.compactors[0].lose_requests(
            |it| matches!(it, Request::List(folder) if folder.to_string().starts_with("snapshots")),
        );
        let log = london.home().unwrap();
        london.pause();
        replace(world, London).await;
        assert!(world.manifest().header.vector.is_retired(log));
        for file in world.manifest().files() {
            assert!(Region::ALL.iter().all(|&it| world.bucket(it).objects().contains(&file.key())));
        }
        world.quiesce().await
    });
}

#[test]
fn the_first_segment_in_a_quorum_is_not_saved_until_the_home_has_it() {
    run_scenario(patient(mirrors()), async |world| {
        settle(world).await?;
        let london = &regions(world)[1];
        let log = london.home().unwrap();
        begin_move(world, world.make_quorum()).await;
        expect(world, secs(30), "the log has moved", || {
            world.newest_tide().version_of_log(log) == 1
        })
        .await?;
        let first = Position { log, seq: world.newest_tide().vector.logs[&log] + 1 };
        // With some seeds, an empty segment has been the first in the quorum by now.
        let is_of_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
        if world.bucket(London).objects().iter().any(is_of_log) {
            return Ok(());
        }
        london.link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        // A tide with the segment would also prove it saved, so the owner must see none.
        london.cut_off(Cut { writes: false, ..Cut::BLACK_HOLE });
        let mut client = world.client();
        client.timeout = secs(20);
        let mut writing = std::pin::pin!(client.write(london, set("a", "booked")));
        assert!(timeout(secs(2), &mut writing).await.is_err());
        world.heal();
        assert_eq!(writing.await.unwrap().position, first);
        world.make_quorum().await.unwrap();
        world.quiesce().await
    });
}

#[test]
fn a_standby_that_has_missed_the_move_to_a_quorum_begins_no_term_at_home() {
    run_scenario(Plan { compactors: 2, ..patient(mirrors()) }, async |world| {
        settle(world).await?;
        let gatherer = crate::gatherer(world);
        let standby = world.compactors.iter().find(|it| it.name() != gatherer.name()).unwrap();
        world.replicas.iter().for_each(Node::pause);
        gatherer.kill();
        standby.pause_at(false, Request::is_seal).await;
        let old = world.newest_tide().term;
        begin_move(world, world.make_quorum()).await;
        standby.resume();
        expect(world, secs(20), "a term begins", || world.newest_tide().term != old).await?;
        sleep(secs(3)).await;
        assert_eq!(world.newest_tide().term_of(world.newest_tide().placement.since - 1), Some(old));
        world.heal();
        world.make_quorum().await.unwrap();
        world.quiesce().await
    });
}

#[test]
fn the_command_fills_the_new_place_although_the_compactor_copies_no_file() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
        world.quiesce().await?;
        world.compactors[0]
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::File(_), .. }));
        replace(world, London).await;
        let file = world.manifest().files().next().unwrap().key();
        assert!(world.bucket(London).objects().contains(&file));
        Ok(())
    });
}

#[test]
fn a_paused_gatherer_is_fenced_in_the_places_of_its_own_term() {
    run_scenario(Plan { compactors: 2, ..patient(quorum()) }, async |world| {
        settle(world).await?;
        let ([paused, standby], old) =
            (world.compactors.first_chunk().unwrap(), world.bucket(London));
        world.nodes().for_each(Node::pause);
        begin_move(world, world.set_named_places(world.create_bucket(London))).await;
        let term = world.newest_tide().term;
        standby.link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        standby.resume();
        expect(world, secs(30), "a takeover", || world.newest_tide().term != term).await?;
        // US-East has no seal, so only this one keeps the next tide out of two places.
        assert!(
            old.objects().contains(&ObjectKey::Tide(term, world.newest_tide().placement.since))
        );
        paused.link_to(Sydney).cut_off(Cut::BLACK_HOLE);
        world.nodes().for_each(Node::resume);
        sleep(secs(3)).await;
        world.heal();
        world.converge().await
    });
}

#[test]
fn the_segment_that_announces_a_logs_move_lies_in_the_old_places() {
    run_scenario(patient(quorum()), async |world| {
        settle(world).await?;
        let (london, old) = (&regions(world)[1], world.bucket(London));
        // Its next empty segment is then due ten seconds after it resumes.
        london.pause();
        begin_move(world, world.set_named_places(world.create_bucket(London))).await;
        sleep(secs(10)).await;
        london.resume();
        sleep(secs(5)).await;
        assert_eq!(world.newest_tide().version_of_log(london.home().unwrap()), 0);
        // A gatherer that misses US-East seals the first slot in the old London and in Sydney.
        for bucket in [old, world.bucket(London)] {
            let at = world.client().write(london, set("a", "booked")).await.unwrap().position;
            assert!(bucket.objects().contains(&ObjectKey::Segment(at)));
        }
        Ok(())
    });
}

#[test]
fn the_seals_of_a_rival_that_has_left_the_home_first_raise_no_alarm() {
    run_scenario(patient(mirrors()), async |world| {
        settle(world).await?;
        world.nodes().for_each(Node::kill);
        begin_move(world, world.make_quorum()).await;
        // Of the rival's twelve seals, only the later ones have landed.
        let last = world.newest_tide().id();
        (3..=12).for_each(|it| world.seal_slot(ObjectKey::Tide(Terms::AFTER_HOME, last.tide + it)));
        world.compactors[0].start();
        expect(world, secs(20), "a term begins", || world.newest_tide().term != last.term).await?;
        assert_eq!(world.alarms(), 0);
        Ok(())
    });
}
