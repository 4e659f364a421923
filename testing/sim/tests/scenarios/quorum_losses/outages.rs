//! When a place counts as down, and that a rollback leaves a trace during crashes and outages.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::TideId;
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Node, PartialFault, Plan, Request, RequestKind, Violation, World};
use tokio::time::{Instant, sleep};

use super::{is_kept, lose_both, save_ungathered};
use crate::early_tides::fill_tides;
use crate::quorum_segments::quorum;
use crate::quorum_tides::{self, settle};
use crate::{expect, key, millis, regions, run_scenario, secs, set, shows};

#[test]
fn a_holder_that_answers_just_in_time_is_not_left_out() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let slot = ObjectKey::Segment(save_ungathered(world).await);
        lose_both(world, UsEast, slot);
        world.bucket(Sydney).link().delay_answers(millis(2_440), |_| true);
        world.nodes().filter(|it| it.region() != Sydney).for_each(Node::restart);
        sleep(secs(40)).await;
        world.quiesce().await?;
        assert!(shows(world, &world.replicas[0], "a").await);
        Ok(())
    });
}

#[test]
fn a_holder_that_fails_for_two_seconds_is_not_left_out() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let slot = ObjectKey::Segment(save_ungathered(world).await);
        lose_both(world, UsEast, slot);
        let sydney = world.bucket(Sydney).link();
        sydney.impair(PartialFault::denying(RequestKind::Get, "logs/"));
        let returns = async {
            sleep(secs(2)).await;
            sydney.reconnect();
        };
        futures::join!(is_kept(world, secs(20)), returns).0
    });
}

/// Crashes all processes, with the last tides in London alone. Returns the newest of them.
async fn leave_tides_in_london(world: &World) -> Result<TideId, Violation> {
    settle(world).await?;
    let writing = fill_tides(world, &world.replicas[0]);
    world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
    sleep(secs(1)).await;
    let backup = world.bucket(UsEast).back_up();
    sleep(secs(2)).await;
    drop(writing);
    world.nodes().for_each(Node::kill);
    let last = world.newest_tide().id();
    world.bucket(UsEast).roll_back(&backup);
    world.bucket(Sydney).link().reconnect();
    Ok(last)
}

async fn takeover_follows(world: &World, last: TideId) -> Result<(), Violation> {
    expect(world, secs(40), "a takeover", || world.newest_tide().term != last.term).await?;
    assert!(world.newest_tide().descends_from(last));
    world.heal();
    world.nodes().for_each(Node::start);
    world.converge().await
}

#[test]
fn a_takeover_adopts_the_tides_that_only_a_slow_place_has() {
    for delay_ms in [850, 1_650] {
        run_scenario(quorum_tides::quorum(), async |world| {
            let last = leave_tides_in_london(world).await?;
            world.bucket(London).link().delay_answers(millis(delay_ms), |_| true);
            world.compactors[0].start();
            takeover_follows(world, last).await
        });
    }
}

#[test]
fn a_takeover_waits_for_a_slow_place_despite_503s_or_a_lack_of_connections() {
    for (delay_ms, unavailable, connections) in
        [(2_300, 0.0, 24), (1_650, 0.1, 1_000), (2_400, 0.1, 8)]
    {
        run_scenario(quorum_tides::quorum(), async |world| {
            let last = leave_tides_in_london(world).await?;
            let link = world.compactors[0].link_to(London);
            link.overload(millis(delay_ms), unavailable, connections);
            world.compactors[0].start();
            sleep(secs(30)).await;
            link.reconnect();
            takeover_follows(world, last).await
        });
    }
}

/// Sydney's replica starts or resumes, and both places that answer it in time lack its next tides.
#[test]
fn tides_that_only_a_slow_place_has_do_not_lower_the_age_of_answers() {
    for restarts in [true, false] {
        run_scenario(quorum_tides::quorum(), async |world| {
            settle(world).await?;
            let [us_east, _, sydney] = regions(world);
            let _writing = fill_tides(world, us_east);
            world.bucket(London).link().cut_off(Cut::BLACK_HOLE);
            sleep(secs(4)).await;
            let backup = world.bucket(Sydney).back_up();
            sydney.pause();
            sleep(secs(1)).await;
            world.compactors.iter().for_each(Node::kill);
            world.bucket(Sydney).roll_back(&backup);
            world.bucket(London).link().reconnect();
            world.bucket(UsEast).link().delay_answers(millis(1_500), |_| true);
            if restarts {
                sydney.restart()
            } else {
                sydney.resume()
            }
            let recovery = async {
                sleep(secs(8)).await;
                world.heal();
                sleep(secs(15)).await;
            };
            // The oracle checks the age of each answer.
            let reading = async {
                loop {
                    world.client().read(sydney, vec![key("a")], Pull::None).await.ok();
                    sleep(millis(20)).await;
                }
            };
            tokio::select! {
                biased;
                () = recovery => Ok(()),
                never = reading => never,
            }
        });
    }
}

/// US-East is rolled back by 7 s that follow a `fault`, and the other holder of a write is then down.
fn keeps_a_write_after_a_rollback(fault: impl AsyncFn(&World) + Sync) {
    let mut plan = quorum();
    plan.settings.snapshot_every = secs(30);
    run_scenario(plan, async |world| {
        settle(world).await?;
        fault(world).await;
        let backup = world.bucket(UsEast).back_up();
        sleep(secs(7)).await;
        world.heal();
        save_ungathered(world).await;
        world.bucket(UsEast).roll_back(&backup);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        is_kept(world, secs(40)).await
    });
}

#[test]
fn a_rollback_leaves_a_trace_between_two_epochs() {
    keeps_a_write_after_a_rollback(async |world: &World| world.compactors[0].restart());
}

#[test]
fn a_rollback_leaves_a_trace_beside_a_slow_place() {
    keeps_a_write_after_a_rollback(async |world: &World| {
        let is_mark = |it: &Request| match it {
            Request::Get { key, .. } | Request::Put { key, .. } => {
                matches!(key.original(), ObjectKey::Mark(_))
            }
            _ => false,
        };
        world.compactors[0].link_to(London).delay_answers(millis(2_400), is_mark);
        sleep(secs(5)).await;
    });
}

/// US-East is rolled back by a time in which Sydney was down.
async fn replaces_a_place_that_went_back_during_an_outage(world: &World) -> Result<(), Violation> {
    world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
    sleep(secs(5)).await;
    let backup = world.bucket(UsEast).back_up();
    sleep(secs(7)).await;
    world.nodes().for_each(Node::kill);
    world.bucket(UsEast).roll_back(&backup);
    world.heal();
    world.nodes().for_each(Node::start);
    expect(world, secs(60), "a replacement", || world.manifest().places.version > 0).await?;
    world.quiesce().await
}

#[test]
fn a_rollback_leaves_a_trace_while_a_place_is_down() {
    for has_compactor in [true, false] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            if !has_compactor {
                world.compactors[0].kill();
                sleep(secs(15)).await;
            }
            replaces_a_place_that_went_back_during_an_outage(world).await
        });
    }
}

/// A gatherer has died with its seal in one place, and the next cannot list the log.
#[test]
fn answers_are_stale_while_a_replica_saves_past_a_seal_in_one_place() {
    run_scenario(Plan { compactors: 1, ..quorum_tides::quorum() }, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        sydney.link_to(UsEast).cut_off(Cut::BLACK_HOLE);
        let at = world.client().write(sydney, set("b", "booked")).await.unwrap().position;
        sleep(secs(2)).await;
        let is_listing = |it: &Request| matches!(it, Request::List { .. });
        for place in [UsEast, London, Sydney] {
            world.compactors[0].link_to(place).delay_answers(secs(60), is_listing);
        }
        let seq = world.newest_tide().vector.logs[&at.log] + 1;
        world.seal_slot(ObjectKey::Segment(Position { seq, ..at }));
        sleep(millis(700)).await;
        world.client().write(sydney, set("a", "booked")).await.unwrap();
        let saved = Instant::now();
        while saved.elapsed() < secs(8) {
            sleep(millis(50)).await;
            let behind = saved.elapsed();
            let read = world.client().read(us_east, vec![key("a")], Pull::None).await.unwrap();
            let lacks_it = !read.stale && read.value[0].is_none();
            assert!(!lacks_it || behind < millis(2_500), "fresh after {behind:?}");
        }
        world.heal();
        world.converge().await
    });
}

#[test]
fn quiet_replicas_keep_their_logs_and_save_after_a_replacement() {
    let mut plan = quorum_tides::quorum();
    plan.settings.snapshot_every = secs(2);
    run_scenario(plan, async |world| {
        settle(world).await?;
        world.bucket(London).empty();
        let is_replaced = || {
            let places = world.manifest().places.clone();
            places.version > 0 && !places.is_moving()
        };
        expect(world, secs(60), "the replacement", is_replaced).await?;
        sleep(secs(12)).await;
        for replica in &world.replicas {
            let log = replica.home();
            for _ in 0..40 {
                world.client().write(replica, set("a", "booked")).await.unwrap();
            }
            assert_eq!(replica.home(), log);
        }
        Ok(())
    });
}
