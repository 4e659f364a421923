//! The bucket loses a segment with the one that carries it, or a log's seals.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_bucket::timing::EVIDENCE_WINDOW;
use tidemark_crdt::Position;
use tidemark_replica::{Outcome, Pull};
use tidemark_sim::{Node, Plan, Request, Violation, World};
use tokio::time::sleep;

use crate::{
    all_ready, expect, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Has US-East save the rows `names`, one segment after another, and loses the first segment
/// and the one that carries it, before any gatherer has read them.
async fn save_and_lose_first_of(world: &World, names: &[&str]) -> Result<Position, Violation> {
    let [us_east, ..] = regions(world);
    all_ready(world).await?;
    world.compactors.iter().for_each(Node::pause);
    // The requests that they had already sent must not find it.
    sleep(secs(1) / 5).await;
    let mut positions = Vec::new();
    for name in names {
        positions.push(world.client().write(us_east, set(name, "booked")).await.unwrap().position);
    }
    // A hedged PUT that is still on its way would store it again.
    sleep(secs(1) / 5).await;
    lose_pair(world, positions[0]);
    world.compactors.iter().for_each(Node::resume);
    Ok(positions[0])
}

/// The same after an earlier write, so that the log's mark does not show the loss.
async fn lose_first_of(world: &World, names: &[&str]) -> Result<Position, Violation> {
    all_ready(world).await?;
    world.client().write(&regions(world)[0], set("marked", "booked")).await.unwrap();
    sleep(secs(1)).await;
    save_and_lose_first_of(world, names).await
}

fn lose_pair(world: &World, first: Position) {
    world.lose(ObjectKey::Segment(first));
    world.lose(ObjectKey::Segment(first.next()));
}

#[test]
fn a_lost_segment_is_stored_again_by_its_owner() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        let lost = lose_first_of(world, &["lost"]).await?;
        for number in 0..20 {
            world.client().write(us_east, set(&format!("S{number}"), "booked")).await.unwrap();
            sleep(secs(1) / 4).await;
        }
        assert!(shows(world, london, "lost").await);
        assert!(world.has_alarm_about(ObjectKey::Segment(lost)));
        world.quiesce().await
    });
}

#[test]
fn a_lost_segment_is_stored_again_after_its_owner_has_moved_to_another_log() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::pause);
        sleep(secs(1) / 5).await;
        let lost = world.client().write(us_east, set("lost", "booked")).await.unwrap().position;
        world.seal(lost.log);
        lose_pair(world, lost);
        assert!(world.client().write(us_east, set("refused", "booked")).await.is_err());
        world.compactors.iter().for_each(Node::resume);

        sleep(secs(6)).await;
        assert!(shows(world, london, "lost").await);
        world.quiesce().await
    });
}

#[test]
fn a_hole_in_a_dead_owners_log_is_not_sealed_but_waits_for_repair() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, sydney] = regions(world);
        let lost = lose_first_of(world, &["lost", "behind"]).await?;
        us_east.kill();

        sleep(4 * world.plan().settings.retire_after).await;
        assert!(world.has_alarm_about(ObjectKey::Segment(lost)));
        assert!(!world.newest_tide().vector.is_retired(lost.log));
        let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
        assert!(strong.is_err(), "a strong read passes over a known hole");
        world.client().write(london, set("other", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert!(shows(world, sydney, "other").await, "the other logs go on");

        world.recover_from_losses().await?;
        world.quiesce().await?;
        // `repair` gives up the segment, and stores its carrier again.
        assert_eq!((world.tally().repairs, world.tally().forfeited), (2, 1));
        world.nothing_was_lost_silently()
    });
}

#[test]
fn one_repair_overcomes_a_hole_and_a_lost_manifest() {
    run_scenario(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        lose_first_of(world, &["lost", "behind"]).await?;
        us_east.kill();
        sleep(secs(10)).await;
        expect(world, secs(5), "the manifest has a copy", || {
            world.is_attested(ObjectKey::Manifest)
        })
        .await?;
        world.lose(ObjectKey::Manifest);
        sleep(secs(10)).await;

        world.recover_from_losses().await?;
        world.quiesce().await?;
        assert_eq!(world.tally().forfeited, 1);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn an_owner_whose_last_segment_was_lost_while_it_was_paused_raises_an_alarm() {
    run_scenario(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        let lost = lose_first_of(world, &["lost"]).await?;
        us_east.pause();
        let is_retired = || world.manifest().header.vector.is_retired(lost.log);
        expect(world, secs(20), "its log is retired", is_retired).await?;

        world.quiesce().await?;
        assert_eq!(world.tally().forfeited, 1);
        world.nothing_was_lost_silently()
    });
}

/// Still open, and no fix is possible: a replica that died before these two PUTs leaves the same
/// bucket, and its log must be allowed to end.
#[test]
#[should_panic(expected = "a saved write is gone")]
fn a_saved_write_survives_the_loss_of_a_dead_owners_last_segment_and_its_carrier() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, _] = regions(world);
        let lost = lose_first_of(world, &["lost"]).await?;
        us_east.kill();
        let is_retired = || world.manifest().header.vector.is_retired(lost.log);
        expect(world, secs(20), "its log is retired", is_retired).await?;
        assert!(shows(world, london, "lost").await, "a saved write is gone");
        Ok(())
    });
}

#[test]
fn the_loss_of_a_dead_owners_first_write_raises_an_alarm() {
    run_scenario(short_timers(), async |world| {
        let lost = save_and_lose_first_of(world, &["lost"]).await?;
        regions(world)[0].kill();
        let has_alarm = || world.has_alarm_about(ObjectKey::Segment(lost));
        expect(world, secs(20), "an alarm names the segment", has_alarm).await
    });
}

#[test]
fn a_write_that_met_a_seal_is_not_refused_since_the_seal_may_be_lost() {
    run_scenario(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let last = world.client().write(us_east, set("before", "booked")).await.unwrap().position;
        world.seal(last.log);
        let failure = world.client().write(us_east, set("sent", "booked")).await.unwrap_err();
        assert_eq!(failure.outcome, Outcome::Unknown);
        world.quiesce().await
    });
}

#[test]
fn a_lost_seal_of_a_dead_owner_is_stored_again() {
    run_scenario(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        world.compactors.iter().for_each(Node::pause);
        sleep(secs(1) / 5).await;
        us_east.kill();
        world.seal(saved.log);
        world
            .objects()
            .into_iter()
            .filter(|&key| is_log_seal(world, key))
            .for_each(|key| world.lose(key));

        world.quiesce().await?;
        assert_eq!((world.tally().lost_objects, world.tally().forfeited), (1, 0));
        world.is_intact().await
    });
}

#[test]
fn an_owner_that_resumes_after_both_seals_were_lost_loses_no_write_silently() {
    run_scenario(short_timers(), async |world| {
        let [.., sydney] = regions(world);
        all_ready(world).await?;
        let mut client = world.client();
        client.write(sydney, set("earlier", "booked")).await.unwrap();
        let pause = async {
            let is_segment =
                |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
            sydney.pause_at(false, is_segment).await;
            sleep(secs(15)).await;
            let seals = world.objects().into_iter().filter(|&key| is_log_seal(world, key));
            seals.for_each(|seal| world.lose(seal));
            sydney.resume();
        };
        client.timeout = secs(300);
        futures::join!(pause, client.write(sydney, set("S1", "booked"))).1.ok();

        world.quiesce().await?;
        assert!(!shows(world, sydney, "S1").await);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn an_owner_who_saved_behind_two_lost_seals_raises_an_alarm_although_its_log_is_sealed_again() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, ..], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        let last = world.client().write(us_east, set("earlier", "booked")).await.unwrap().position;
        sleep(millis(500)).await;
        let end = last.next().next();
        world.seal_slot(ObjectKey::Segment(end));
        world.seal_slot(ObjectKey::Segment(end.next()));
        // The gatherer finds the seals and nothing behind them, and gets that answer when it resumes.
        let mut has_listed = false;
        let reads_second = move |it: &Request| {
            has_listed |= matches!(it, Request::List(prefix) if prefix.starts_with("logs/"));
            let second = ObjectKey::Segment(end.next());
            has_listed && matches!(it, Request::Get { key, head: false, .. } if *key == second)
        };
        compactor.pause_at(true, reads_second).await;
        sleep(millis(200)).await;
        lose_pair(world, end);
        let behind = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        world.seal(last.log);
        compactor.resume();

        sleep(secs(5)).await;
        assert!(!shows(world, us_east, "S1").await);
        assert!(world.has_alarm_about(ObjectKey::Segment(behind)));
        world.nothing_was_lost_silently()
    });
}

fn is_log_seal(world: &World, key: ObjectKey) -> bool {
    matches!(key, ObjectKey::Segment(_)) && world.is_seal(key)
}

#[test]
fn a_write_that_took_the_slot_of_a_lost_seal_is_kept_if_the_gatherer_has_yet_to_look_behind_it() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        let last = world.client().write(us_east, set("earlier", "booked")).await.unwrap().position;
        sleep(millis(500)).await;
        let seal = ObjectKey::Segment(last.next().next());
        let reads_slot =
            move |it: &Request| matches!(it, Request::Get { key, head: false, .. } if *key == seal);
        compactor.pause_at(true, reads_slot).await;
        // That request finds the seal, and the gatherer gets its answer when it resumes.
        world.seal(last.log);
        sleep(millis(200)).await;
        world.lose(seal);
        world.client().write(us_east, set("S1", "booked")).await.unwrap();
        world.seal(last.log);
        compactor.resume();

        sleep(secs(5)).await;
        assert!(shows(world, london, "S1").await);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn verify_names_a_lost_segment_of_a_log_that_the_gatherer_found_sealed() {
    let settings = Settings { snapshot_every: secs(120), ..Settings::DEFAULT };
    run_scenario(Plan { settings, ..Plan::default() }, async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        // The next gatherer finds the segment and the seal together.
        world.compactors.iter().for_each(Node::kill);
        let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        us_east.kill();
        world.seal(saved.log);
        world.compactors.iter().for_each(Node::start);
        let is_retired = || world.newest_tide().vector.is_retired(saved.log);
        expect(world, secs(10), "its log is retired", is_retired).await?;

        let last = ObjectKey::Segment(saved.next());
        world.lose(last);
        assert!(world.verify().await.unwrap().iter().any(|problem| problem.key == last));
        Ok(())
    });
}

#[test]
fn verify_names_any_lost_segment_of_a_retired_log_whose_owner_has_deleted_the_seal() {
    let settings = Settings { snapshot_every: secs(120), ..Settings::DEFAULT };
    for lost in 0..3 {
        run_scenario(Plan { settings, ..Plan::default() }, async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            world.compactors.iter().for_each(Node::kill);
            let mut saved = Vec::new();
            for name in ["S1", "S2"] {
                saved.push(world.client().write(us_east, set(name, "booked")).await.unwrap());
            }
            world.seal(saved[0].position.log);
            world.compactors.iter().for_each(Node::start);
            let is_deleted = || !world.objects().into_iter().any(|key| is_log_seal(world, key));
            expect(world, secs(10), "the seal is deleted", is_deleted).await?;

            // The slot before the last may never have been filled, for all that the bucket shows.
            let (first, last) = (saved[0].position, saved[1].position.next());
            let lost = ObjectKey::Segment([first, first.next(), last][lost]);
            world.lose(lost);
            assert!(world.verify().await.unwrap().iter().any(|problem| problem.key == lost));
            Ok(())
        });
    }
}

/// From the random run `loss` 131018242, in which the segment was lost again before the seal came.
#[test]
fn a_slot_that_is_filled_again_during_the_gatherers_check_is_not_sealed() {
    run_scenario(Plan { compactors: 1, ..short_timers() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        let position = lose_first_of(world, &["lost", "behind"]).await?;
        let (lost, log) = (ObjectKey::Segment(position), position.log);
        us_east.pause();

        // The check probes ahead for evidence, and at last looks at the slot itself again.
        let (far, mut has_probed) = (Position { log, seq: position.seq + EVIDENCE_WINDOW }, false);
        let looks_again = move |request: &Request| {
            let &Request::Get { key, head: true, .. } = request else { return false };
            has_probed |= key == ObjectKey::Segment(far);
            has_probed && key == lost
        };
        compactor.pause_at(false, looks_again).await;
        us_east.resume();
        sleep(millis(1500)).await;
        assert!(world.objects().contains(&lost), "the owner has not stored it again");

        let seals_it = move |request: &Request| {
            request.is_seal() && matches!(request, Request::Put { key, .. } if *key == lost)
        };
        compactor.resume();
        let sealing = tokio::time::timeout(secs(3), compactor.pause_at(false, seals_it)).await;
        assert!(sealing.is_err(), "the gatherer tried to seal a slot that it knew to be filled");
        assert!(shows(world, london, "behind").await);
        world.quiesce().await
    });
}

/// From the random run `keyed-mixed` 1600000197, in which the lost segments came back too slowly.
#[test]
fn an_owner_stores_a_row_of_lost_segments_again_without_waiting_for_a_tide() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        // Nobody can store a tide, so the oldest lost segment stays the oldest that is in none.
        let is_tide = |it: &Request| {
            matches!(it, Request::Put { key: ObjectKey::Tide(..) | ObjectKey::TideCopy(..), .. })
        };
        let names = ["S1", "S2", "S3"];
        world.compactors.iter().for_each(Node::kill);
        world.replicas.iter().for_each(|it| it.lose_requests(is_tide));
        sleep(millis(200)).await;
        let mut positions = Vec::new();
        for name in names {
            positions
                .push(world.client().write(us_east, set(name, "booked")).await.unwrap().position);
        }
        sleep(millis(200)).await;
        let (log, last) = (positions[0].log, positions[2].seq + 1);
        let first = world.newest_tide().vector.logs[&log] + 1;
        let lost =
            Vec::from_iter((first..=last).map(|seq| ObjectKey::Segment(Position { log, seq })));
        lost.iter().for_each(|&key| world.lose(key));

        let are_back = || lost.iter().all(|key| world.objects().contains(key));
        expect(world, secs(6), "all are stored again", are_back).await?;
        us_east.kill();
        world.quiesce().await?;
        for name in names {
            assert!(shows(world, london, name).await);
        }
        Ok(())
    });
}

#[test]
fn a_paused_owner_confirms_no_write_behind_seals_that_are_all_lost() {
    for quorum in [false, true] {
        run_scenario(Plan { quorum, ..crate::short_timers() }, async |world| {
            let ([us_east, ..], mut client) = (regions(world), world.client());
            all_ready(world).await?;
            let log = client.write(us_east, set("earlier", "booked")).await.unwrap().position.log;
            sleep(millis(500)).await;
            client.timeout = secs(120);
            let (saved, retired) = futures::join!(
                client.write(us_east, set("S1", "booked")),
                async {
                    us_east.pause_at(false, crate::quorum_segments::is_segment_put).await;
                    let is_retired = || world.newest_tide().vector.is_retired(log);
                    let retired =
                        crate::expect(world, secs(30), "the log is retired", is_retired).await;
                    sleep(secs(1)).await;
                    for bucket in tidemark_sim::Region::ALL.map(|it| world.bucket(it)) {
                        let is_of_log = |key: &ObjectKey| matches!(key.original(), ObjectKey::Segment(at) if at.log == log);
                        bucket
                            .objects()
                            .into_iter()
                            .filter(is_of_log)
                            .for_each(|it| if quorum { bucket.lose(it) } else { world.lose(it) });
                    }
                    us_east.resume();
                    retired
                }
            );
            assert!(saved.is_err());
            retired
        });
    }
}
