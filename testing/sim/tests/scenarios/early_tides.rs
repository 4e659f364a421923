//! Far replicas get the bytes of each tide from their mirror, and the proof from the home.

use std::time::Duration;

use tidemark_bucket::{ObjectKey, Task};
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Failure, Node, Partition, RequestKind, World};
use tokio::time::{Instant, sleep};

use crate::mirrors::{converges, mirrored, three_places};
use crate::{expect, millis, run_scenario, secs, set};

/// Puts a few kilobytes into most tides, until it is dropped.
pub fn fill_tides(world: &World, replica: &Node) -> [Task<()>; 4] {
    [(); 4].map(|()| {
        let (mut client, replica, shared) = (world.client(), replica.clone(), world.clone());
        world.spawn(async move {
            loop {
                let value =
                    String::from_iter((0..200).map(|_| format!("{:x}", shared.rng().bits())));
                client.write(&replica, set("a", &value)).await.ok();
                sleep(millis(5)).await;
            }
        })
    })
}

/// The times from the start of a write at `from` until `to` shows it. The shortest is first.
pub async fn times_to_show(world: &World, from: &Node, to: &Node, count: usize) -> Vec<Duration> {
    let mut times = Vec::new();
    for number in 0..count {
        let (began, mut client) = (Instant::now(), world.client());
        client.write(from, set("b", &number.to_string())).await.unwrap();
        client.read(to, Vec::new(), Pull::None).await.unwrap();
        times.push(began.elapsed());
        sleep(world.rng().millis(1..=50)).await;
    }
    times.sort();
    times
}

/// The share of the bytes that Sydney receives in five seconds which come from the home.
async fn share_from_home(world: &World) -> f64 {
    let received = || [UsEast, Sydney].map(|it| world.bucket(it).traffic_from(Sydney).bytes_down);
    let before = received();
    sleep(secs(5)).await;
    let [far, near] = [0, 1].map(|it| (received()[it] - before[it]) as f64);
    far / (far + near)
}

#[test]
fn tides_are_read_in_their_region_and_show_no_later_than_with_one_bucket() {
    run_scenario(mirrored(), async |world| {
        let [near, _, far] = &world.replicas[..] else { panic!() };
        sleep(secs(5)).await;
        let writing = fill_tides(world, near);
        sleep(secs(5)).await;
        let alone = times_to_show(world, near, far, 100).await;
        world.set_places(&tidemark_sim::Region::ALL).await.unwrap();
        sleep(secs(5)).await;
        let early = times_to_show(world, near, far, 100).await;
        for rank in [50, 90] {
            assert!(early[rank] < alone[rank] + millis(25), "{early:?} against {alone:?}");
        }
        let share = share_from_home(world).await;
        assert!(share < 0.1, "{share}");
        drop(writing);
        converges(world).await
    });
}

#[test]
fn a_mirror_that_fails_delays_few_tides_and_only_in_its_region() {
    let harms: [fn(&World); 5] = [
        |world| world.bucket(Sydney).fail_requests(RequestKind::Put, Failure::Hang),
        |world| world.bucket(Sydney).fail_requests(RequestKind::Get, Failure::Hang),
        |world| world.bucket(Sydney).fail_requests(RequestKind::Get, Failure::Error),
        |world| world.bucket(Sydney).fail_requests(RequestKind::Put, Failure::Delay(secs(2))),
        |world| world.bucket(Sydney).throttle(Partition { writes: 2, reads: 2 }),
    ];
    for harm in harms {
        run_scenario(mirrored(), async |world| {
            three_places(world).await?;
            let [home, london, sydney] = &world.replicas[..] else { panic!() };
            let writing = fill_tides(world, home);
            sleep(secs(3)).await;
            let measure = || async {
                let times = |to| times_to_show(world, home, to, 40);
                let (london, sydney) = futures::join!(times(london), times(sydney));
                (london[30], sydney[20], sydney[39])
            };
            let (terms, before) = (world.tally().terms, measure().await);
            harm(world);
            let after = measure().await;
            assert!(after.0 < before.0 + millis(50), "London: {after:?} against {before:?}");
            assert!(after.1 < before.1 + millis(75), "Sydney: {after:?} against {before:?}");
            assert!(after.2 < before.2 + millis(600), "Sydney: {after:?} against {before:?}");
            assert_eq!(world.tally().terms, terms);

            world.bucket(Sydney).heal();
            sleep(secs(15)).await;
            let share = share_from_home(world).await;
            assert!(share < 0.1, "{share}");
            drop(writing);
            converges(world).await
        });
    }
}

#[test]
fn a_write_shows_within_a_second_while_a_mirror_fails_now_and_then() {
    for failure in [Failure::Hang, Failure::Error] {
        run_scenario(mirrored(), async |world| {
            three_places(world).await?;
            let [home, london, sydney] = &world.replicas[..] else { panic!() };
            let writing = fill_tides(world, home);
            sleep(secs(3)).await;
            let before = times_to_show(world, london, sydney, 30).await[29];
            let shared = world.clone();
            let failing = world.spawn(async move {
                loop {
                    shared.bucket(Sydney).fail_requests(RequestKind::Get, failure);
                    sleep(millis(500)).await;
                    shared.bucket(Sydney).heal();
                    sleep(secs(1)).await;
                }
            });
            let after = times_to_show(world, london, sydney, 30).await;
            // A round trip from Sydney to the home takes about 320 ms.
            assert!(after[27] < before + millis(320), "{after:?} against {before:?}");
            assert!(after[29] < secs(1), "{after:?}");
            drop((writing, failing));
            world.bucket(Sydney).heal();
            converges(world).await
        });
    }
}

#[test]
fn a_tide_in_both_mirrors_does_not_count_if_a_seal_has_won_at_home() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let writing = fill_tides(world, &world.replicas[0]);
        sleep(secs(3)).await;
        let is_gathering = |it: &&Node| it.compactor_status().is_some_and(|it| it.gathering);
        let (old, term) =
            (world.compactors.iter().find(is_gathering).unwrap(), world.newest_tide().term);
        old.link_to(UsEast).impair(tidemark_sim::PartialFault::denying(RequestKind::Put, ""));
        expect(world, secs(10), "a takeover", || world.newest_tide().term != term).await?;

        let end = *world.newest_tide().lineage.iter().find(|it| it.term == term).unwrap();
        let sealed = ObjectKey::Tide(term, end.tide + 1);
        assert!([London, Sydney].iter().all(|&it| world.bucket(it).objects().contains(&sealed)));
        times_to_show(world, &world.replicas[1], &world.replicas[2], 5).await;
        drop(writing);
        converges(world).await
    });
}

#[test]
fn the_tides_in_a_mirror_are_swept() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let _writing = fill_tides(world, &world.replicas[0]);
        sleep(secs(3)).await;
        let early = world.newest_tide().id().key();
        let is_there = || world.bucket(London).objects().contains(&early);
        expect(world, secs(1), "the mirror has the tide", is_there).await?;
        expect(world, secs(20), "the tide is swept", || !is_there()).await
    });
}
