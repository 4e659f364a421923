//! One lost or damaged object at the end of a log hides no saved write, and seldom needs `repair`.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::{Cut, Damage, Node, PartialFault, Plan, Request, RequestKind, Violation, World};
use tokio::time::sleep;

use crate::{
    all_ready, expect, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Has US-East save a row, and returns the first free slot of its log. Nobody gathers.
async fn save_ungathered(world: &World) -> Result<Position, Violation> {
    all_ready(world).await?;
    world.compactors.iter().for_each(Node::pause);
    // The requests that they had already sent must not find it.
    sleep(millis(200)).await;
    let saved = world.client().write(&regions(world)[0], set("last", "booked")).await.unwrap();
    Ok(saved.position.next().next())
}

/// Kills US-East after a write, fills the slots `sealed` with seals, and lets `fault` strike the
/// slot `struck`. Slot 0 has the write's carrier. The log must then end with no operator.
fn log_ends_by_itself(sealed: &'static [u64], struck: u64, fault: Option<Damage>) {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, _] = regions(world);
        let free = save_ungathered(world).await?;
        us_east.kill();
        // A hedged PUT that is still on its way would store a lost segment again.
        sleep(millis(200)).await;
        let slot = |number| ObjectKey::Segment(Position { seq: free.seq - 1 + number, ..free });
        sealed.iter().for_each(|&number| world.seal_slot(slot(number)));
        match fault {
            Some(damage) => world.damage_for_good(slot(struck), damage),
            None => world.lose(slot(struck)),
        }
        world.compactors.iter().for_each(Node::resume);

        let read = world.client().read(london, vec![key("last")], Pull::Strong).await;
        assert!(read.expect("the strong read fails").value[0].is_some());
        let is_retired = || world.newest_tide().vector.is_retired(free.log);
        expect(world, secs(20), "the log is retired", is_retired).await?;
        assert!(world.has_alarm_about(slot(struck)));
        world.heal();
        world.converge().await?;
        world.nothing_was_lost_silently()
    });
}

/// An open bug. The bucket is the same as in the next test, so the log waits for `repair`.
#[test]
#[should_panic(expected = "the strong read fails")]
fn a_dead_owners_log_ends_although_its_last_segment_is_damaged() {
    log_ends_by_itself(&[], 0, Some(Damage::FlippedBit));
}

/// The same open bug.
#[test]
#[should_panic(expected = "the strong read fails")]
fn a_dead_owners_log_ends_although_its_last_segment_is_cut_short() {
    log_ends_by_itself(&[], 0, Some(Damage::Truncation));
}

#[test]
fn a_log_does_not_end_at_a_saved_write_with_one_segment_damaged_and_the_other_lost() {
    for (damaged, lost) in [(2, 1), (1, 2)] {
        run_scenario(short_timers(), async |world| {
            let [us_east, london, _] = regions(world);
            let free = save_ungathered(world).await?;
            us_east.kill();
            sleep(millis(200)).await;
            let slot = |back| ObjectKey::Segment(Position { seq: free.seq - back, ..free });
            world.damage(slot(damaged), Damage::FlippedBit);
            world.lose(slot(lost));
            world.compactors.iter().for_each(Node::resume);

            let read = world.client().read(london, vec![key("last")], Pull::Strong).await;
            assert!(read.is_err(), "a strong read skips the damaged segment");
            sleep(4 * world.plan().settings.retire_after).await;
            assert!(!world.newest_tide().vector.is_retired(free.log));
            assert!(world.has_alarm_about(slot(damaged)));

            // The operator has a backup of the damaged object.
            world.quiesce().await?;
            assert!(shows(world, london, "last").await);
            world.nothing_was_lost_silently()
        });
    }
}

/// A seal behind the carrier would make it seem that the first seal had landed in a hole.
#[test]
fn a_log_ends_although_the_carrier_behind_its_seal_is_lost_after_a_gatherer_read_it() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        let sealed = save_ungathered(world).await?;
        world.seal_slot(ObjectKey::Segment(sealed));
        world.client().write(us_east, set("S1", "booked")).await.unwrap_err();
        us_east.kill();
        compactor.lose_requests(|it| {
            matches!(it, Request::Put { key: ObjectKey::Tide(..) | ObjectKey::TideCopy(..), .. })
        });
        compactor.resume();
        sleep(millis(900)).await;
        compactor.kill();
        sleep(millis(100)).await;
        world.lose(ObjectKey::Segment(sealed.next()));
        compactor.reconnect();
        compactor.start();

        let mut client = world.client();
        client.timeout = secs(15);
        let read = client.read(london, vec![key("last")], Pull::Strong).await;
        assert!(read.expect("the strong read fails").value[0].is_some());
        world.quiesce().await?;
        world.nothing_was_lost_silently()
    });
}

#[test]
fn a_sealed_log_ends_although_one_of_its_seals_is_damaged() {
    for struck in [1, 2] {
        log_ends_by_itself(&[1, 2], struck, Some(Damage::FlippedBit));
    }
}

#[test]
fn a_sealed_log_ends_although_its_last_segment_is_lost_or_damaged() {
    for fault in [None, Some(Damage::FlippedBit)] {
        log_ends_by_itself(&[1, 2], 0, fault);
    }
}

#[test]
fn a_replica_that_starts_has_a_write_that_was_saved_after_its_log_was_found_damaged() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, london, sydney], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        sydney.kill();
        compactor.pause();
        sleep(millis(200)).await;
        // The carrier is held up, and a later segment says that the write's own slot is filled.
        let is_carrier = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(at), .. } if at.seq == 2);
        us_east.lose_requests(is_carrier);
        let lost = Position { log: us_east.home().unwrap(), seq: 1 };
        assert_eq!(world.newest_tide().vector.logs[&lost.log], 0);
        let faults = async {
            sleep(millis(300)).await;
            let mut impatient = world.client();
            impatient.timeout = millis(300);
            impatient.write(us_east, set("behind", "booked")).await.unwrap_err();
            us_east.pause();
            world.lose(ObjectKey::Segment(lost));
            compactor.resume();
            let mut reader = world.client();
            reader.timeout = secs(3);
            reader.read(london, vec![key("last")], Pull::Strong).await.unwrap_err();
            assert!(world.newest_tide().damaged_logs.contains(&lost.log));
            us_east.lose_requests(
                |it| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.seq == 1),
            );
            us_east.resume();
        };
        let mut client = world.client();
        client.timeout = secs(30);
        let (saved, ()) = futures::join!(client.write(us_east, set("last", "booked")), faults);
        assert_eq!(saved.unwrap().position, lost);
        us_east.kill();

        sydney.start();
        expect(world, secs(10), "it is ready", || sydney.is_ready()).await?;
        assert!(shows(world, sydney, "last").await);
        world.quiesce().await
    });
}

#[test]
fn a_replica_that_starts_while_the_gatherer_is_throttled_has_a_write_whose_segment_is_lost() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        compactor.refuse_requests(0.15);
        // The drain for this start finds nothing behind the slot that the write will take.
        london.restart();
        sleep(secs(3)).await;
        expect(world, secs(20), "it is ready", || london.is_ready()).await?;

        compactor.pause();
        sleep(millis(200)).await;
        let saved = world.client().write(us_east, set("last", "booked")).await.unwrap().position;
        us_east.kill();
        sleep(millis(200)).await;
        world.lose(ObjectKey::Segment(saved));
        compactor.resume();
        london.restart();
        expect(world, secs(20), "it is ready again", || london.is_ready()).await?;
        assert!(shows(world, london, "last").await);
        world.quiesce().await
    });
}

/// What follows the slot of a carrier that never landed.
#[derive(Clone, Copy, PartialEq)]
enum Behind {
    Nothing,
    EmptySegment,
    Write,
}

/// US-East stores the segment of a write but not its carrier, and is cut off. `repair` gives up that
/// segment, which is damaged or lost. The owner then returns, and can read for `reads_lead` seconds
/// before it can store the carrier.
fn owner_returns_after_repair(behind: Behind, reads_lead: u64) {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        let free = save_ungathered(world).await?;
        let carrier = ObjectKey::Segment(free.next()).to_string().leak();
        let deny_carrier = || us_east.impair(PartialFault::denying(RequestKind::Put, carrier));
        deny_carrier();
        let operator = async {
            sleep(millis(100)).await;
            let mut impatient = world.client();
            impatient.timeout = millis(200);
            match behind {
                Behind::Nothing => {}
                Behind::EmptySegment => {
                    impatient.read(us_east, vec![key("last")], Pull::Strong).await.unwrap_err();
                }
                Behind::Write => {
                    impatient.write(us_east, set("behind", "booked")).await.unwrap_err();
                }
            }
            us_east.cut_off(Cut { reads: true, writes: true, silent: false });
            sleep(millis(200)).await;
            // Only a later segment can show that one is lost.
            match behind {
                Behind::Nothing => {
                    world.damage_for_good(ObjectKey::Segment(free), Damage::FlippedBit)
                }
                _ => world.lose(ObjectKey::Segment(free)),
            }
            world.compactors.iter().for_each(Node::resume);
            assert!(world.repair().await.unwrap()[0].applied);
            sleep(secs(1)).await;
            us_east.reconnect();
            deny_carrier();
            sleep(secs(reads_lead)).await;
            us_east.reconnect();
        };
        let mut client = world.client();
        client.timeout = secs(60);
        let ((), written) = futures::join!(operator, client.write(us_east, set("S1", "booked")));
        assert!(written.is_err(), "a write that was given up is called saved");
        world.quiesce().await?;
        assert!(shows(world, london, "last").await && !shows(world, london, "S1").await);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn a_write_that_repair_has_given_up_is_not_called_saved_later() {
    for behind in [Behind::EmptySegment, Behind::Nothing] {
        [0, 10].into_iter().for_each(|lead| owner_returns_after_repair(behind, lead));
    }
}

/// The bucket is the same as after two losses, so the log goes on behind an empty segment.
#[test]
fn a_write_that_repair_has_given_up_before_a_gap_is_not_called_saved_later() {
    [0, 10].into_iter().for_each(|lead| owner_returns_after_repair(Behind::Write, lead));
}

#[test]
fn a_write_that_has_waited_through_a_long_cut_is_saved_if_nothing_was_repaired() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        us_east.cut_off(Cut { reads: true, writes: true, silent: false });
        let outage = async {
            sleep(secs(20)).await;
            us_east.reconnect();
        };
        let mut client = world.client();
        client.timeout = secs(60);
        let ((), written) = futures::join!(outage, client.write(us_east, set("S1", "booked")));
        written.unwrap();
        world.quiesce().await?;
        assert!(shows(world, london, "S1").await);
        Ok(())
    });
}
