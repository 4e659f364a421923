//! A slot of a quorum in which some places have a seal, and another has the entry.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Op, Position};
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Cut, Level, Node, PartialFault, Region, Request, RequestKind, Violation, World, large_write,
    simulate,
};
use tokio::time::sleep;

use crate::early_tides::fill_tides;
use crate::quorum_losses::lose_both;
use crate::quorum_segments::{holders, is_segment_put, quorum};
use crate::quorum_tides::{self, leave_tide_in_sydney, no_tides, settle};
use crate::{expect, key, regions, run_scenario, secs, set, shows};

/// Saves the row `a`, and `more`, while the gatherer is paused just before it seals that slot. Only
/// Sydney's place remembers the segment, and its replica is dead.
async fn save_just_before_seals(world: &World, more: Vec<Op>) -> Position {
    let (sydney, mut client) = (&regions(world)[2], world.client());
    client.timeout = secs(60);
    let ops = [set("a", "booked"), more].concat();
    let (saved, ()) = futures::join!(client.write(sydney, ops), async {
        // An idle replica may push an empty segment just before the write arrives.
        let has_write = |it: &Request| match it {
            // A large segment is compressed.
            Request::Put { bytes, .. } => {
                bytes.len() > 10_000 || bytes.windows(6).any(|it| it == b"booked")
            }
            _ => false,
        };
        sydney.pause_at(false, move |it| is_segment_put(it) && has_write(it)).await;
        world.compactors[0].pause_at(false, Request::is_seal).await;
        // After so long a pause, it would send the segment to the third place too.
        sydney.link_to(London).lose_requests(Request::is_write);
        sydney.resume();
    });
    sydney.kill();
    sydney.reconnect();
    let at = saved.unwrap().position;
    lose_both(world, UsEast, ObjectKey::Segment(at));
    assert_eq!(holders(world, at), [Sydney]);
    at
}

#[test]
fn a_saved_write_in_one_place_outweighs_two_seals() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let at = save_just_before_seals(world, Vec::new()).await;
        world.compactors[0].resume();
        let is_retired = || world.newest_tide().vector.is_retired(at.log);
        expect(world, secs(20), "the log is retired", is_retired).await?;
        world.quiesce().await
    });
}

#[test]
fn two_seals_wait_for_the_slow_download_of_the_segment_that_the_third_has_met() {
    run_scenario(quorum(), async |world| seal_during_a_download(world, 520_000, Node::pause).await);
}

#[test]
fn two_seals_wait_for_a_download_that_they_share_with_the_reader() {
    let scenario = async |world: &World| seal_during_a_download(world, 200_000, Node::pause).await;
    crate::check_each(0..24, |seed| simulate(seed, quorum(), Level::INFO, scenario));
}

#[test]
fn a_log_is_retired_although_every_gatherer_downloads_its_last_write_slowly() {
    let slow = |it: &Node| it.link_to(Sydney).set_download_bandwidth(600_000);
    run_scenario(quorum(), async |world| seal_during_a_download(world, 600_000, slow).await);
}

/// The gatherer begins to download a large segment only as it seals that slot. The standbys are
/// `hindered`, since one with a fast link would take over.
async fn seal_during_a_download(
    world: &World,
    bytes_per_second: u64,
    hindered: fn(&Node),
) -> Result<(), Violation> {
    settle(world).await?;
    let large = large_write(&key("b"), 1_000_000, world.rng());
    let at = save_just_before_seals(world, large).await;
    let (gatherer, standbys) = (&world.compactors[0], &world.replicas[..2]);
    gatherer.link_to(Sydney).set_download_bandwidth(bytes_per_second);
    standbys.iter().for_each(hindered);
    gatherer.resume();
    let is_retired = || world.newest_tide().vector.is_retired(at.log);
    expect(world, secs(90), "the log is retired", is_retired).await?;
    standbys.iter().for_each(Node::resume);
    sleep(secs(10)).await;
    assert!(shows(world, &world.replicas[0], "a").await);
    Ok(())
}

/// Leaves the last segments of Sydney's replica in its own place alone, and kills it. Returns the first.
async fn leave_segments_in_sydney(world: &World) -> Position {
    let sydney = &regions(world)[2];
    let (log, writing) = (sydney.home().unwrap(), fill_tides(world, sydney));
    let no_segments = PartialFault::denying(RequestKind::Put, "logs/");
    [UsEast, London].into_iter().for_each(|it| sydney.link_to(it).impair(no_segments));
    sleep(secs(1)).await;
    sydney.kill();
    drop(writing);
    let mut slots = (world.newest_tide().vector.logs[&log]..).map(|seq| Position { log, seq });
    let first = slots.find(|&at| holders(world, at.next()).len() < 2).unwrap().next();
    assert_eq!(holders(world, first), [Sydney]);
    first
}

/// Drains and seals hear Sydney's place after this `fault`, and a reader's usual probes do not. A strong
/// read must end within `limit`.
fn end_log_beside_silent_sydney(limit: Duration, fault: fn(&World)) {
    for has_seal in [false, true] {
        run_scenario(quorum(), async |world| {
            // No compactor replaces the place, or takes over.
            world.compactors[0].kill();
            sleep(secs(10)).await;
            settle(world).await?;
            fault(world);
            sleep(secs(3)).await;
            let first = leave_segments_in_sydney(world).await;
            if has_seal {
                world.seal_slot(ObjectKey::Segment(first));
            }
            let mut client = world.client();
            client.timeout = limit;
            client.read(&world.replicas[0], vec![key("a")], Pull::Strong).await.unwrap();
            let is_retired = || world.newest_tide().vector.is_retired(first.log);
            expect(world, secs(20), "the log is retired", is_retired).await
        });
    }
}

#[test]
fn a_log_ends_although_only_an_unsound_place_has_its_last_segments() {
    end_log_beside_silent_sydney(secs(10), |world| {
        // The owner goes on writing there until a check tells it otherwise.
        regions(world)[2].link_to(Sydney).lose_requests(
            |it| matches!(it, Request::Get { key, .. } if matches!(key.original(), ObjectKey::Mark(_))),
        );
        let marks = ObjectKey::Mark(world.manifest().places.id()).with_twin();
        marks.into_iter().for_each(|key| world.bucket(Sydney).lose(key));
    });
}

#[test]
fn a_log_ends_although_only_a_slow_place_has_its_last_segments() {
    // Each step of the drain takes a slow round trip.
    end_log_beside_silent_sydney(secs(25), |world| {
        let slow = |it: &Node| it.link_to(Sydney).delay_answers(secs(1), |_| true);
        world.replicas[..2].iter().for_each(slow);
    });
}

#[test]
fn the_sweeper_puts_no_seal_over_a_saved_write_that_no_tide_has_yet() {
    sweep_beside_two_seals(|_, _| ());
}

#[test]
fn the_sweeper_puts_no_seal_over_a_saved_write_that_has_lost_its_carrier() {
    sweep_beside_two_seals(|world, at| world.bucket(Sydney).lose(ObjectKey::Segment(at.next())));
}

fn sweep_beside_two_seals(loss: fn(&World, Position)) {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let at = save_just_before_seals(world, Vec::new()).await;
        loss(world, at);
        Region::ALL.into_iter().for_each(|it| world.bucket(it).link().impair(no_tides()));
        world.compactors[0].resume();
        sleep(secs(20)).await;
        assert!(world.is_seal(ObjectKey::Segment(at)));
        // No process has the segment in its memory after this.
        world.nodes().for_each(|node| node.restart());
        world.quiesce().await?;
        assert!(shows(world, &world.replicas[0], "a").await);
        Ok(())
    });
}

/// A gatherer leaves that if it takes a segment from its only place, and both are then destroyed.
#[test]
fn a_seal_behind_a_free_slot_shows_no_hole() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let sydney = &regions(world)[2];
        let log = sydney.home().unwrap();
        sydney.kill();
        sleep(secs(2)).await;
        let seq = world.newest_tide().vector.logs[&log] + 2;
        world.seal_slot(ObjectKey::Segment(Position { log, seq }));
        let is_retired = || world.newest_tide().vector.is_retired(log);
        expect(world, secs(20), "the log is retired", is_retired).await?;
        assert_eq!(world.alarms(), 0);
        Ok(())
    });
}

#[test]
fn a_standby_that_adopts_a_tide_too_late_leaves_the_seals_of_the_winner() {
    run_scenario(quorum_tides::quorum(), async |world| {
        settle(world).await?;
        let [us_east, london, sydney] = regions(world);
        let (cut_off, loser) = leave_tide_in_sydney(world).await;
        sydney.pause();
        [us_east, london].iter().for_each(|it| it.link_to(Sydney).cut_off(Cut::BLACK_HOLE));
        loser.resume();
        let takes_over = |it: &Request| {
            use ObjectKey::{Tide, TideCopy, Vote};
            matches!(it, Request::Put { key: Tide(..) | TideCopy(..) | Vote(_), .. })
        };
        loser.pause_at(false, takes_over).await;
        expect(world, secs(15), "a takeover", || world.newest_tide().term != cut_off.term).await?;
        assert!(!world.newest_tide().descends_from(cut_off));
        loser.resume();
        sleep(secs(3)).await;
        // The tide in a second place would be a proof for Sydney's replica.
        assert!(world.is_seal(cut_off.key()));
        world.heal();
        world.converge().await
    });
}
