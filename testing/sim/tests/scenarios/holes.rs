//! A lost segment looks like the end of its log, but saved writes lie behind it.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::{
    Failure, FaultRates, Node, PartialFault, Partition, Plan, RequestKind, Violation, World,
};
use tokio::time::sleep;

use crate::{
    all_ready, expect, gatherer, key, regions, run_scenario, secs, set, short_timers, shows,
};

const LIST_OUTAGES: [Option<Failure>; 3] = [None, Some(Failure::Error), Some(Failure::Hang)];

/// Has US-East save `lost` segments that the bucket loses, and then `kept` more, of which the last
/// has the row "behind". No gatherer runs until [`gather`]. Returns the first lost slot.
async fn make_hole(world: &World, lost: u64, kept: u64) -> Result<Position, Violation> {
    let [us_east, london, sydney] = regions(world);
    all_ready(world).await?;
    // The mark of the log's first write must not show the hole.
    world.client().write(us_east, set("marked", "booked")).await.unwrap();
    sleep(secs(1)).await;
    world.compactors.iter().chain([london, sydney]).for_each(Node::pause);
    us_east.impair(PartialFault::denying(RequestKind::Put, "tides/"));
    // The requests that they had already sent must not find a segment.
    sleep(secs(1) / 5).await;
    let mut slots = Vec::new();
    for number in 1..=lost + kept {
        let name = if number == lost + kept { "behind".into() } else { format!("S{number}") };
        slots.push(world.client().write(us_east, set(&name, "booked")).await.unwrap().position);
    }
    // A hedged PUT that is still on its way would store a segment again.
    sleep(secs(1) / 5).await;
    for seq in slots[0].seq..slots[lost as usize].seq {
        world.lose(ObjectKey::Segment(Position { seq, ..slots[0] }));
    }
    Ok(slots[0])
}

fn gather(world: &World) {
    world.nodes().for_each(Node::reconnect);
    world.nodes().for_each(Node::resume);
}

fn fail_lists(world: &World, outage: Option<Failure>) {
    outage.into_iter().for_each(|failure| world.fail_requests(RequestKind::List, failure));
}

/// Only a listing can show a hole that has no mark.
async fn is_alarmed_once_list_works(
    world: &World,
    hole: Position,
    outage: Option<Failure>,
) -> Result<(), Violation> {
    world.serve_all_requests();
    let limit = secs(if outage.is_some() { 6 } else { 0 });
    let has_alarm = || world.has_alarm_about(ObjectKey::Segment(hole));
    expect(world, limit, "an alarm names the hole", has_alarm).await
}

async fn repair_keeps_the_write_behind(world: &World, lost: u64) -> Result<(), Violation> {
    world.serve_all_requests();
    world.recover_from_losses().await?;
    world.quiesce().await?;
    assert!(shows(world, &regions(world)[1], "behind").await);
    assert_eq!(world.tally().forfeited, lost);
    world.nothing_was_lost_silently()
}

#[test]
fn a_strong_read_does_not_pass_over_a_hole() {
    for (lost, outage) in [1, 3].into_iter().flat_map(|lost| LIST_OUTAGES.map(|it| (lost, it))) {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            let hole = make_hole(world, lost, 1).await?;
            us_east.kill();
            fail_lists(world, outage);
            gather(world);

            sleep(secs(2)).await;
            let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
            assert!(strong.is_err(), "a strong read passes over a hole");
            is_alarmed_once_list_works(world, hole, outage).await?;
            repair_keeps_the_write_behind(world, lost).await
        });
    }
}

#[test]
fn a_strong_read_does_not_pass_over_a_long_hole() {
    for outage in LIST_OUTAGES {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            make_hole(world, 37, 1).await?;
            us_east.kill();
            fail_lists(world, outage);
            gather(world);

            sleep(secs(2)).await;
            let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
            assert!(strong.is_err(), "a strong read passes over a hole");
            repair_keeps_the_write_behind(world, 37).await
        });
    }
}

#[test]
fn a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails() {
    let outages = LIST_OUTAGES.into_iter().flatten();
    for (outage, has_mark) in outages.flat_map(|it| [(it, true), (it, false)]) {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            let hole = make_hole(world, 140, 1).await?;
            us_east.kill();
            if !has_mark {
                world.lose(ObjectKey::SavedMark(hole.log));
            }
            fail_lists(world, Some(outage));
            gather(world);

            sleep(secs(2)).await;
            let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
            assert!(strong.is_err(), "a strong read passes over a hole");
            sleep(2 * world.plan().settings.retire_after).await;
            assert!(!world.newest_tide().vector.is_retired(hole.log));
            repair_keeps_the_write_behind(world, 140).await
        });
    }
}

#[test]
fn a_log_that_has_lost_all_its_last_segments_does_not_end_below_its_mark() {
    for (is_read, is_sealed) in [(true, false), (false, false), (false, true)] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            let hole = make_hole(world, 70, 1).await?;
            us_east.kill();
            let is_later =
                |key: &_| matches!(key, ObjectKey::Segment(at) if at.log == hole.log && *at > hole);
            world.objects().into_iter().filter(is_later).for_each(|key| world.lose(key));
            assert!(world.objects().contains(&ObjectKey::SavedMark(hole.log)));
            if is_sealed {
                world.seal_slot(ObjectKey::Segment(hole));
                world.seal_slot(ObjectKey::Segment(hole.next()));
            }
            gather(world);

            sleep(secs(2)).await;
            if is_read {
                let strong = world.client().read(london, vec![key("S1")], Pull::Strong).await;
                assert!(strong.is_err(), "a strong read passes over a hole");
            }
            sleep(2 * world.plan().settings.retire_after).await;
            assert!(!world.newest_tide().vector.is_retired(hole.log));
            assert!(world.has_alarm_about(ObjectKey::Segment(hole)));
            let problems = world.verify().await.unwrap();
            assert!(problems.iter().any(|it| it.key == ObjectKey::Segment(hole) && it.needed));

            let findings = world.repair().await.unwrap();
            assert!(findings.iter().all(|it| it.applied), "{findings:?}");
            let is_retired = || world.newest_tide().vector.is_retired(hole.log);
            expect(world, 2 * world.plan().settings.retire_after, "it ends", is_retired).await?;
            world.quiesce().await?;
            world.nothing_was_lost_silently()
        });
    }
}

#[test]
fn the_loss_of_a_whole_short_backlog_raises_an_alarm_even_if_the_store_has_throttled() {
    for (writes, unavailable) in [(1, 0.0), (6, 0.0), (6, 0.3)] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            let hole = make_hole(world, 0, writes).await?;
            world.set_fault_rates(FaultRates { unavailable, ..FaultRates::default() });
            sleep(secs(if unavailable > 0.0 { 10 } else { 4 })).await;
            us_east.kill();
            world.set_fault_rates(FaultRates::default());
            let is_in_backlog = |key: &_| matches!(key, ObjectKey::Segment(at) if at.log == hole.log && *at >= hole);
            world.objects().into_iter().filter(is_in_backlog).for_each(|key| world.lose(key));
            gather(world);

            sleep(secs(2)).await;
            let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
            assert!(strong.is_err(), "a strong read passes over a hole");
            let has_alarm = || world.has_alarm_about(ObjectKey::Segment(hole));
            expect(world, secs(10), "an alarm names the hole", has_alarm).await
        });
    }
}

/// Nothing carries that segment, so a mark that included it would make one loss need a repair.
#[test]
fn a_marked_backlog_survives_the_loss_of_its_last_carrier() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        let first = make_hole(world, 0, 15).await?;
        sleep(secs(4)).await;
        us_east.kill();
        let is_in_log = |key: &_| matches!(key, ObjectKey::Segment(at) if at.log == first.log);
        world.lose(world.objects().into_iter().filter(is_in_log).max().unwrap());
        gather(world);
        sleep(secs(4)).await;
        let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
        assert!(strong.unwrap().value[0].is_some());
        Ok(())
    });
}

#[test]
fn a_strong_read_does_not_pass_over_a_hole_after_a_takeover() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        make_hole(world, 1, 1).await?;
        us_east.kill();
        gather(world);
        sleep(secs(4)).await;

        let mut client = world.client();
        client.timeout = secs(10);
        let take_over = async {
            sleep(secs(2)).await;
            gatherer(world).kill();
        };
        let (strong, ()) =
            futures::join!(client.read(london, vec![key("behind")], Pull::Strong), take_over);
        assert!(strong.is_err(), "a strong read passes over a hole");
        repair_keeps_the_write_behind(world, 1).await
    });
}

#[test]
fn a_strong_read_waits_until_the_owner_has_filled_a_hole() {
    run_scenario(Plan::default(), async |world| {
        make_hole(world, 1, 1).await?;
        gather(world);
        let mut client = world.client();
        client.timeout = secs(20);
        sleep(secs(1) / 2).await;
        client.read(&regions(world)[1], vec![key("behind")], Pull::Strong).await.unwrap();
        world.quiesce().await
    });
}

#[test]
fn the_owner_replaces_a_seal_that_has_landed_in_a_hole() {
    run_scenario(Plan::default(), async |world| {
        let hole = make_hole(world, 1, 1).await?;
        world.seal_slot(ObjectKey::Segment(hole));
        gather(world);

        let is_gathered = || world.newest_tide().vector.logs.get(&hole.log) > Some(&hole.seq);
        expect(world, secs(10), "the log goes on", is_gathered).await?;
        world.quiesce().await?;
        assert_eq!(world.tally().forfeited, 0);
        world.is_intact().await
    });
}

#[test]
fn a_seal_in_a_hole_of_a_dead_owners_log_waits_for_repair() {
    for (lost, outage) in [1, 3].into_iter().flat_map(|lost| LIST_OUTAGES.map(|it| (lost, it))) {
        run_scenario(short_timers(), async |world| {
            let hole = make_hole(world, lost, 1).await?;
            regions(world)[0].kill();
            world.seal_slot(ObjectKey::Segment(hole));
            fail_lists(world, outage);
            gather(world);

            sleep(secs(10)).await;
            assert!(!world.newest_tide().vector.is_retired(hole.log));
            is_alarmed_once_list_works(world, hole, outage).await?;
            repair_keeps_the_write_behind(world, lost).await
        });
    }
}

#[test]
fn a_throttled_gatherer_that_cannot_list_retires_no_log_at_a_seal_in_a_hole() {
    run_scenario(Plan::default(), async |world| {
        let hole = make_hole(world, 3, 1).await?;
        regions(world)[0].kill();
        world.throttle(Partition { writes: 1000, reads: 60 });
        fail_lists(world, Some(Failure::Hang));
        gather(world);
        sleep(secs(10)).await;
        world.seal_slot(ObjectKey::Segment(hole));

        sleep(secs(30)).await;
        assert!(!world.newest_tide().vector.is_retired(hole.log));
        world.throttle(Partition { writes: 10_000, reads: 10_000 });
        repair_keeps_the_write_behind(world, 3).await
    });
}

#[test]
fn a_long_hole_is_not_sealed() {
    for outage in LIST_OUTAGES {
        run_scenario(short_timers(), async |world| {
            let hole = make_hole(world, 37, 1).await?;
            regions(world)[0].kill();
            fail_lists(world, outage);
            gather(world);

            sleep(secs(15)).await;
            assert!(!world.is_seal(ObjectKey::Segment(hole)));
            is_alarmed_once_list_works(world, hole, outage).await?;
            repair_keeps_the_write_behind(world, 37).await
        });
    }
}

#[test]
fn an_interrupted_repair_leaves_a_report_and_a_hole_that_is_not_sealed() {
    for puts in [1, 2, 20] {
        run_scenario(short_timers(), async |world| {
            make_hole(world, 70, 1).await?;
            regions(world)[0].kill();
            gather(world);
            sleep(secs(10)).await;

            world.recover_despite_interruption(puts).await?;
            repair_keeps_the_write_behind(world, 70).await
        });
    }
}
