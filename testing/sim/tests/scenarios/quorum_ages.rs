//! The ages that answers report in a quorum. The oracle checks each against the true tides.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Node, Plan, World};
use tokio::time::{Instant, sleep};

use crate::early_tides::fill_tides;
use crate::quorum_tides::{is_tide_or_twin, keep_losing, no_tides, quorum, settle};
use crate::{all_ready, key, millis, regions, run_scenario, secs, set};

/// The highest age of the stale answers that `replicas` give in five seconds, if there are any.
async fn highest_stale_age(world: &World, replicas: &[Node]) -> Option<Duration> {
    let mut highest = None;
    for _ in 0..250 {
        sleep(millis(20)).await;
        for replica in replicas {
            let read = world.client().read(replica, Vec::new(), Pull::None).await.unwrap();
            highest = highest.max(read.stale.then_some(read.age));
        }
    }
    highest
}

#[test]
fn no_age_is_too_low_if_one_near_place_forgets_tides_that_the_other_has_not_got() {
    read_ages_while_forgetting(|it| matches!(it, ObjectKey::Tide(..)));
}

#[test]
fn no_age_is_too_low_if_only_the_far_place_keeps_tides_and_their_twins() {
    read_ages_while_forgetting(is_tide_or_twin);
}

fn read_ages_while_forgetting(forgets: fn(&ObjectKey) -> bool) {
    for is_busy in [false, true] {
        run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
            settle(world).await?;
            let _writing = is_busy.then(|| fill_tides(world, &world.replicas[0]));
            sleep(secs(10)).await;
            world.bucket(London).link().impair(no_tides());
            let forgetting = world.spawn(keep_losing(world.clone(), UsEast, forgets));
            highest_stale_age(world, &world.replicas).await;
            drop(forgetting);
            world.heal();
            all_ready(world).await
        });
    }
}

#[test]
fn a_third_place_that_is_down_or_slow_from_a_replicas_start_makes_no_answer_stale() {
    for (is_down, is_busy) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
            settle(world).await?;
            let ([us_east, london, _], third) = (regions(world), world.bucket(Sydney).link());
            let _writing = is_busy.then(|| fill_tides(world, us_east));
            match is_down {
                true => third.cut_off(Cut::BLACK_HOLE),
                false => third.delay_answers(secs(2), |_| true),
            }
            london.restart();
            settle(world).await?;
            let age = highest_stale_age(world, &world.replicas[..2]).await;
            assert_eq!(age, None);
            Ok(())
        });
    }
}

#[test]
fn a_third_place_that_is_not_quite_late_makes_no_answer_stale_under_load() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        let _writing = fill_tides(world, us_east);
        sydney.link_to(London).delay_answers(millis(900), |_| true);
        sleep(secs(10)).await;
        let age = highest_stale_age(world, &world.replicas[2..]).await;
        assert_eq!(age, None);
        Ok(())
    });
}

#[test]
fn no_fresh_answer_lacks_an_old_write_while_one_place_is_emptied_and_another_is_down() {
    for (down, emptied, third) in [(1, 0, 2), (0, 1, 2), (2, 1, 0), (1, 2, 0)] {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let (writer, places) = (&world.replicas[down], [UsEast, London, Sydney]);
            // Only the two places that fail have the write.
            writer.link_to(places[third]).cut_off(Cut::BLACK_HOLE);
            world.client().write(writer, set("S1", "booked")).await.unwrap();
            let saved = Instant::now();
            writer.pause();
            world.bucket(places[down]).link().cut_off(Cut::BLACK_HOLE);
            world.bucket(places[emptied]).empty();
            while saved.elapsed() < secs(15) {
                sleep(millis(50)).await;
                for replica in [emptied, third].map(|at| &world.replicas[at]) {
                    let (mut client, behind) = (world.client(), saved.elapsed());
                    client.timeout = millis(50);
                    let read = client.read(replica, vec![key("S1")], Pull::None).await;
                    let lacks_it = read.is_ok_and(|it| !it.stale && it.value[0].is_none());
                    assert!(
                        !lacks_it || behind < secs(3),
                        "fresh after {behind:?}: {down} {emptied}"
                    );
                }
            }
            Ok(())
        });
    }
}
