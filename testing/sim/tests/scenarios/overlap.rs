//! One lost segment or seal costs no saved write, because each segment carries the one before it.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_crdt::Position;
use tidemark_replica::{Outcome, Pull};
use tidemark_sim::{Damage, Node, PartialFault, Plan, Request, RequestKind, Violation, World};
use tokio::time::sleep;

use crate::{
    all_ready, expect, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Has US-East save the row "last" and die, while the compactors are paused.
async fn save_and_die(world: &World) -> Result<Position, Violation> {
    let [us_east, ..] = regions(world);
    all_ready(world).await?;
    world.compactors.iter().for_each(Node::pause);
    // The requests that they had already sent must not find it.
    sleep(millis(200)).await;
    let saved = world.client().write(us_east, set("last", "booked")).await.unwrap().position;
    us_east.kill();
    // A hedged PUT that is still on its way would store it again.
    sleep(millis(200)).await;
    Ok(saved)
}

/// As [`save_and_die`]. The bucket then loses the segment `offset` slots after that write's own.
async fn lose_last_write(world: &World, offset: u64) -> Result<Position, Violation> {
    let saved = save_and_die(world).await?;
    world.lose(ObjectKey::Segment(Position { seq: saved.seq + offset, ..saved }));
    world.compactors.iter().for_each(Node::resume);
    Ok(saved)
}

async fn nothing_was_lost(world: &World) -> Result<(), Violation> {
    world.quiesce().await?;
    assert!(shows(world, &regions(world)[1], "last").await);
    assert_eq!(world.tally().repairs, 0);
    world.nothing_was_lost_silently()
}

#[test]
fn a_strong_read_has_a_saved_write_whichever_of_its_two_segments_is_lost() {
    for offset in [0, 1] {
        run_scenario(Plan::default(), async |world| {
            lose_last_write(world, offset).await?;
            let london = &regions(world)[1];
            let read = world.client().read(london, vec![key("last")], Pull::Strong).await;
            assert!(read.unwrap().value[0].is_some());
            nothing_was_lost(world).await
        });
    }
}

#[test]
fn a_replica_that_starts_has_a_saved_write_whose_segment_is_lost() {
    run_scenario(Plan::default(), async |world| {
        lose_last_write(world, 0).await?;
        regions(world)[0].start();
        all_ready(world).await?;
        assert!(shows(world, &regions(world)[0], "last").await);
        nothing_was_lost(world).await
    });
}

#[test]
fn a_saved_write_whose_segment_is_lost_appears_without_a_drain() {
    run_scenario(Plan::default(), async |world| {
        let saved = lose_last_write(world, 0).await?;
        let is_gathered = || world.newest_tide().vector.includes(saved);
        expect(world, secs(7), "a tide has it", is_gathered).await?;
        nothing_was_lost(world).await
    });
}

#[test]
fn a_damaged_segment_is_read_from_the_next() {
    for damage in [Damage::FlippedBit, Damage::Truncation] {
        run_scenario(Plan::default(), async |world| {
            let saved = save_and_die(world).await?;
            world.damage(ObjectKey::Segment(saved), damage);
            world.compactors.iter().for_each(Node::resume);
            let is_gathered = || world.newest_tide().vector.includes(saved);
            expect(world, secs(2), "a tide has it", is_gathered).await?;
            assert!(world.has_alarm_about(ObjectKey::Segment(saved)));
            nothing_was_lost(world).await
        });
    }
}

#[test]
fn a_seal_that_lands_on_a_lost_segment_does_not_end_the_log() {
    run_scenario(Plan::default(), async |world| {
        let saved = lose_last_write(world, 0).await?;
        world.seal_slot(ObjectKey::Segment(saved));
        let is_retired = || world.newest_tide().vector.is_retired(saved.log);
        expect(world, secs(5), "the log is sealed again, and retired", is_retired).await?;
        nothing_was_lost(world).await
    });
}

#[test]
fn a_false_seal_and_a_seal_on_a_lost_segment_are_no_pair() {
    let settings = Settings { retire_after: secs(60), ..short_timers().settings };
    run_scenario(Plan { settings, ..Plan::default() }, async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let log = world.client().write(us_east, set("first", "booked")).await.unwrap().position.log;
        let is_in_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
        let is_swept = || !world.objects().iter().any(is_in_log);
        expect(world, secs(30), "the log is swept", is_swept).await?;

        let saved = lose_last_write(world, 0).await?;
        for seq in [saved.seq - 1, saved.seq] {
            let key = ObjectKey::Segment(Position { seq, ..saved });
            world.seal_slot(key);
            assert!(world.is_seal(key));
        }
        nothing_was_lost(world).await
    });
}

/// The owner learns from a tide that its log has ended, while it still repeats both PUTs of a write.
#[test]
fn an_owner_keeps_its_seals_while_its_last_puts_can_still_save_a_write() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let log = world.client().write(us_east, set("last", "booked")).await.unwrap().position.log;
        sleep(secs(1)).await;
        us_east.impair(PartialFault::denying(RequestKind::Put, format!("logs/{log}/").leak()));
        let end_log = async {
            sleep(millis(100)).await;
            world.seal(log);
            expect(world, secs(5), "the owner has left its log", || us_east.home() != Some(log))
                .await?;
            sleep(millis(500)).await;
            us_east.reconnect();
            Ok(())
        };
        let mut client = world.client();
        let (ended, written) = futures::join!(end_log, client.write(us_east, set("S1", "booked")));
        ended?;
        assert!(written.is_err());
        nothing_was_lost(world).await
    });
}

/// The oracle compares the segment that is carried with the original, whose floor is lower.
#[test]
fn a_segment_is_read_with_its_own_floor_from_a_carrier_that_has_seen_later_tides() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        let log = world.client().write(us_east, set("first", "booked")).await.unwrap().position.log;
        compactor.impair(PartialFault::denying(RequestKind::Get, format!("logs/{log}/").leak()));
        sleep(millis(200)).await;
        let earlier = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        let mut client = world.client();
        client.write(london, set("S2", "booked")).await.unwrap();
        client.write(us_east, set("last", "booked")).await.unwrap();
        us_east.kill();
        sleep(millis(200)).await;
        world.lose(ObjectKey::Segment(earlier.next()));
        compactor.reconnect();
        nothing_was_lost(world).await
    });
}

#[test]
fn a_write_is_not_saved_unless_the_next_segment_is_stored() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let before = world.client().write(us_east, set("before", "booked")).await.unwrap().position;
        world.compactors.iter().for_each(Node::pause);
        world.seal_slot(ObjectKey::Segment(Position { seq: before.seq + 3, ..before }));
        let failure = world.client().write(us_east, set("S1", "booked")).await.unwrap_err();
        assert_eq!(failure.outcome, Outcome::Unknown);
        world.quiesce().await
    });
}

#[test]
fn an_owner_that_resumes_saves_nothing_whichever_of_its_two_seals_is_lost() {
    for lost in [0, 1] {
        run_scenario(short_timers(), async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            let mut client = world.client();
            let log = client.write(sydney, set("earlier", "booked")).await.unwrap().position.log;
            let pause = async {
                let is_segment =
                    |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
                sydney.pause_at(false, is_segment).await;
                sleep(secs(15)).await;
                let mut seals = world.objects();
                seals.retain(|key| matches!(key, ObjectKey::Segment(at) if at.log == log));
                assert!(seals.len() == 2 && seals.iter().all(|&key| world.is_seal(key)));
                world.lose(seals[lost]);
                sydney.resume();
            };
            client.timeout = secs(300);
            assert!(futures::join!(pause, client.write(sydney, set("S1", "booked"))).1.is_err());

            world.quiesce().await?;
            assert!(!shows(world, sydney, "S1").await);
            world.nothing_was_lost_silently()
        });
    }
}

#[test]
fn a_busy_log_goes_on_behind_a_lost_segment() {
    run_scenario(Plan { compactors: 1, ..short_timers() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        let log = world.client().write(us_east, set("last", "booked")).await.unwrap().position.log;
        let write = async |replica, number: u64| {
            sleep(millis(20 * number)).await;
            let ops = set(&format!("S{number}"), "booked");
            world.client().write(replica, ops).await.unwrap().position
        };
        let hide_log = async {
            sleep(millis(1000)).await;
            compactor
                .impair(PartialFault::denying(RequestKind::Get, format!("logs/{log}/").leak()));
        };
        let writes_at = |replica| join_all((0..100).map(move |number| write(replica, number)));
        let (saved, ..) = futures::join!(writes_at(us_east), writes_at(london), hide_log);
        us_east.kill();

        let lost = saved[80];
        world.lose(ObjectKey::Segment(lost));
        compactor.reconnect();
        let is_gathered = || world.newest_tide().vector.includes(lost.next());
        expect(world, secs(10), "a tide has it", is_gathered).await?;
        nothing_was_lost(world).await
    });
}

#[test]
fn a_quiet_log_takes_writes_while_no_tide_includes_its_last_segment() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let log = world.client().write(us_east, set("S1", "booked")).await.unwrap().position.log;
        let folder = format!("logs/{log}/").leak();
        world.nodes().for_each(|it| it.impair(PartialFault::denying(RequestKind::Get, folder)));
        world.client().write(us_east, set("S2", "booked")).await.unwrap();
        sleep(secs(4)).await;
        world.client().write(us_east, set("last", "booked")).await.unwrap();
        nothing_was_lost(world).await
    });
}
