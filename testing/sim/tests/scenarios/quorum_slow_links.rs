//! A region of a quorum keeps up while its links to the others are slow.

use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Latency, Plan, Workload, World};
use tokio::time::{Instant, sleep};

use crate::quorum_segments::quorum;
use crate::quorum_takeovers::settle;
use crate::{gatherer, millis, regions, run_scenario, secs, set};

/// The longest time that Sydney needs to show one of the writes that US-East saves in a minute.
async fn slowest_to_show(world: &World) -> Duration {
    let [us_east, _, sydney] = regions(world);
    let write = async |step| {
        sleep(millis(300) * step).await;
        let mut client = world.client();
        client.timeout = secs(60);
        client.write(us_east, set("a", "booked")).await.unwrap();
        let saved = Instant::now();
        while client.read(sydney, Vec::new(), Pull::None).await.is_err() {
            sleep(millis(50)).await;
        }
        saved.elapsed()
    };
    join_all((0..200).map(write)).await.into_iter().max().unwrap()
}

#[test]
fn a_region_behind_slow_links_shows_writes_in_time() {
    for delay in [1_450, 1_900].map(millis) {
        let plan = Plan { quorum: true, latency: Latency::Standard, ..Plan::default() };
        run_scenario(plan, async |world| {
            settle(world).await?;
            for other in [UsEast, London] {
                world.link(Sydney, other).delay_answers(delay, |_| true);
            }
            let slowest = slowest_to_show(world).await;
            assert!(slowest < secs(10), "a write takes {slowest:?} to show");
            Ok(())
        });
    }
}

/// Sydney could not keep up if it had to fetch every tide over those links.
#[test]
fn a_place_behind_slow_links_still_gets_every_tide() {
    let plan = Plan { quorum: true, latency: Latency::Standard, ..Plan::default() };
    run_scenario(plan, async |world| {
        settle(world).await?;
        for other in [UsEast, London] {
            world.link(Sydney, other).delay_answers(millis(1_150), |_| true);
        }
        let clients = Workload::default().start(world);
        sleep(secs(5)).await;
        let first = world.newest_tide().tide;
        sleep(secs(5)).await;
        let last = world.newest_tide().id();
        sleep(secs(2)).await;
        let objects = world.bucket(Sydney).objects();
        let is_missing = |&tide: &u64| !objects.contains(&ObjectKey::Tide(last.term, tide));
        assert!(last.tide > first + 30, "too few tides have come");
        assert_eq!((first..=last.tide).filter(is_missing).count(), 0);
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn the_first_tide_of_a_term_gives_a_far_replica_the_time_of_a_pull() {
    run_scenario(Plan { compactors: 2, ..quorum() }, async |world| {
        settle(world).await?;
        let (sydney, term) = (&regions(world)[2], world.newest_tide().term);
        world.bucket(Sydney).link().cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
        sydney.delay_answers(millis(250), |_| true);
        sleep(secs(5)).await;
        gatherer(world).pause();
        let began = Instant::now();
        while sydney.applied().unwrap().term == term {
            assert!(sydney.is_ready() && began.elapsed() < secs(15));
            sleep(millis(10)).await;
        }
        // No check of a 404 ends after this.
        sydney.cut_off(Cut { writes: false, ..Cut::BLACK_HOLE });
        sleep(millis(2_600)).await;
        assert!(sydney.is_ready());
        sleep(secs(1)).await;
        assert!(!sydney.is_ready());
        Ok(())
    });
}
