//! A strong read passes a log only by its floor, by its owner's seal, or by a listing of its end.

use std::cell::Cell;

use futures::{StreamExt, stream};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Failure, Node, Plan, Region, ReplicaPlan, Request, RequestKind, World};
use tokio::time::{Instant, sleep};

use crate::{all_ready, expect, key, millis, regions, run_scenario, secs, set, shows};

const LIST_OUTAGES: [Failure; 2] = [Failure::Error, Failure::Hang];

/// Whether a strong read at the second replica succeeds. The oracle checks what it shows.
async fn reads_strongly(world: &World) -> bool {
    world.client().read(&world.replicas[1], vec![key("S1")], Pull::Strong).await.is_ok()
}

#[test]
fn strong_reads_go_on_without_list_while_no_replica_has_died() {
    for failure in LIST_OUTAGES {
        run_scenario(Plan::default(), async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            world.fail_requests(RequestKind::List, failure);
            for _ in 0..3 {
                world.client().write(sydney, set("S1", "booked")).await.unwrap();
                assert!(reads_strongly(world).await);
                sleep(secs(2)).await;
                assert!(reads_strongly(world).await);
                let log = sydney.home().unwrap();
                sydney.shut_down().await;
                assert!(reads_strongly(world).await);
                let is_retired = || world.newest_tide().vector.is_retired(log);
                expect(world, secs(2), "its log is retired", is_retired).await?;
                sydney.start();
                all_ready(world).await?;
            }
            world.quiesce().await
        });
    }
}

#[test]
fn only_strong_reads_wait_for_the_listing_of_a_dead_log() {
    for failure in LIST_OUTAGES {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            world.fail_requests(RequestKind::List, failure);
            us_east.kill();
            let others = async {
                sleep(secs(1)).await;
                world.client().write(london, set("S1", "booked")).await.unwrap();
                us_east.start();
                expect(world, secs(3), "it takes writes", || us_east.is_ready()).await?;
                assert!(shows(world, us_east, "S1").await);
                crate::gatherer(world).kill();
                world.flows_within(secs(3)).await
            };
            let (has_read, others) = tokio::join!(reads_strongly(world), others);
            assert!(!has_read, "a strong read passes a log that nobody has listed");
            others?;

            sleep(secs(90)).await;
            world.serve_all_requests();
            // A LIST that hangs is given up in this time.
            sleep(secs(4)).await;
            assert!(reads_strongly(world).await);
            world.quiesce().await
        });
    }
}

/// Gives `replica` a write for each segment.
async fn keep_busy(world: World, replica: Node) {
    let write = async |()| drop(world.client().write(&replica, Vec::new()).await);
    stream::repeat(millis(100)).then(sleep).for_each_concurrent(None, write).await;
}

#[test]
fn a_large_fleet_lists_no_busy_log_and_a_quiet_one_at_most_once_a_second() {
    thread_local!(static LISTINGS: Cell<u64> = const { Cell::new(0) });
    let replicas = vec![ReplicaPlan::roomy(Region::London, Hold::Hot); 64];
    run_scenario(Plan { replicas, compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        world.compactors[0].lose_requests(|it| {
            let lists_log = matches!(it, Request::List(prefix) if prefix.len() > "logs/".len() && prefix.starts_with("logs/"));
            LISTINGS.set(LISTINGS.get() + u64::from(lists_log));
            false
        });
        let listings_in_four_seconds = async || {
            sleep(secs(2)).await;
            let began = Instant::now();
            LISTINGS.set(0);
            while began.elapsed() < secs(4) {
                assert!(reads_strongly(world).await);
            }
            LISTINGS.get()
        };
        let quiet = listings_in_four_seconds().await;
        assert!((64..=5 * 64).contains(&quiet), "{quiet} listings of quiet logs");
        let _writers = Vec::from_iter(
            world.replicas.iter().map(|it| world.spawn(keep_busy(world.clone(), it.clone()))),
        );
        let busy = listings_in_four_seconds().await;
        assert!(busy < 64, "{busy} listings of busy logs");
        Ok(())
    });
}
