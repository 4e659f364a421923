//! The bucket is unreachable, for one replica or for all.

use std::ops::Range;

use tidemark_replica::{Error, Outcome, Pull, WriteError};
use tidemark_sim::{Cut, Level, Node, Partition, Plan, Workload, World, simulate};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, expect, key, millis, regions, run_scenario, secs, set, short_timers,
    shows,
};

#[test]
fn a_cut_off_replica_refuses_writes_serves_stale_reads_and_recovers() {
    let cut = |reads, writes, silent| Cut { reads, writes, silent };
    for cut in [Cut::BLACK_HOLE, cut(true, true, false), cut(true, false, true)] {
        run_scenario(short_timers(), async |world| {
            let [us_east, london, sydney] = regions(world);
            all_ready(world).await?;
            world.client().write(us_east, set("before", "booked")).await.unwrap();
            sleep(secs(5)).await;

            london.cut_off(cut);
            sydney.cut_off(cut);
            world.client().write(us_east, set("during", "booked")).await.unwrap();
            sleep(secs(5)).await;
            let refusal = WriteError { outcome: Outcome::Refused, error: Error::BucketUnreachable };
            assert_eq!(world.client().write(sydney, set("refused", "booked")).await, Err(refusal));

            // Sydney holds every row. London holds only hot ones, and does not guess at the rest.
            let keys = vec![key("before"), key("during")];
            let answer = world.client().read(sydney, keys.clone(), Pull::Recent).await.unwrap();
            assert!(answer.stale && answer.value[0].is_some() && answer.value[1].is_none());
            let answer = world.client().read(london, keys.clone(), Pull::Recent).await;
            assert!(matches!(answer, Ok(_) | Err(Error::Unavailable(_))), "{answer:?}");
            assert!(world.client().read(sydney, keys, Pull::Strong).await.is_err());

            world.quiesce().await?;
            assert!(shows(world, sydney, "during").await && !shows(world, sydney, "refused").await);
            Ok(())
        });
    }
}

#[test]
fn a_replica_that_can_read_but_not_write_soon_stops_taking_writes() {
    run_scenario(short_timers(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        sydney.cut_off(Cut { reads: false, writes: true, silent: true });
        let first = world.client().write(sydney, set("first", "booked")).await.unwrap_err();
        let second = world.client().write(sydney, set("second", "booked")).await.unwrap_err();
        assert_eq!((first.outcome, second.outcome), (Outcome::Unknown, Outcome::Refused));

        world.client().write(us_east, set("elsewhere", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert!(shows(world, sydney, "elsewhere").await);
        world.quiesce().await
    });
}

#[test]
fn an_outage_far_longer_than_retire_after_retires_nobody() {
    for silent in [true, false] {
        run_scenario(short_timers(), async |world| {
            let clients = Workload::default().start(world);
            all_ready(world).await?;
            sleep(world.rng().millis(2_000..=3_000)).await;

            world.nodes().for_each(|node| node.cut_off(Cut { silent, ..Cut::BLACK_HOLE }));
            sleep(secs(5)).await;
            assert!(!world.replicas.iter().any(Node::is_ready));
            sleep(secs(25)).await;

            world.nodes().for_each(Node::reconnect);
            all_ready(world).await?;
            world.flows_within(secs(10)).await?;
            assert_eq!(world.tally().retired_logs, 0);
            drop(clients);
            world.quiesce().await
        });
    }
}

/// The new replica probes many slots ahead while throttling has stretched the gaps. Those misses
/// say nothing about when the tides arrive, and must not make it believe that it is seconds behind.
fn start_while_the_tides_stall(seeds: Range<u64>) {
    let scenario = async |world: &World| {
        let ([_, london, _], gatherer) = (regions(world), &world.compactors[0]);
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        london.kill();
        // Throttling that comes back keeps the gaps long for several seconds after it has ended.
        for pause in [millis(2_000), world.rng().millis(1_500..=4_000)] {
            world.throttle(Partition { writes: 100, reads: 30 });
            sleep(secs(3)).await;
            world.throttle(Partition { writes: 10_000, reads: 10_000 });
            sleep(pause).await;
        }
        gatherer.cut_off(Cut { reads: false, writes: true, silent: false });
        sleep(millis(900)).await;
        london.start();
        sleep(millis(800)).await;
        world.heal();

        sleep(secs(3)).await;
        for _ in 0..40 {
            sleep(millis(250)).await;
            expect(world, secs(0), "London takes writes", || london.is_ready()).await?;
            let answer = world.client().read(london, Vec::new(), Pull::None).await.unwrap();
            assert!(!answer.stale, "{:?}", answer.age);
        }
        Ok(())
    };
    let plan = Plan { compactors: 1, ..short_timers() };
    check_each(seeds, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn a_replica_that_starts_while_the_tides_stall_stays_up_to_date() {
    start_while_the_tides_stall(0..40);
}

/// Expected to fail, in about one seed of 300.
#[test]
#[should_panic(expected = "breaks NoCrash: 1.")]
fn a_replica_that_starts_during_a_stall_is_never_stale() {
    start_while_the_tides_stall(40..3000);
}
