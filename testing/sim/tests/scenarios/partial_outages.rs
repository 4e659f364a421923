//! One kind of request fails or is slow. The main path needs only GET and PUT.

use tidemark_bucket::ObjectKey;
use tidemark_replica::Hold;
use tidemark_sim::{
    Failure, Level, Node, Plan, Region, ReplicaPlan, Request, RequestKind, Violation, Workload,
    World, simulate,
};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, expect, gatherer, millis, regions, run_scenario, secs, set, short_timers,
};

/// Runs `scenario` while LIST and DELETE fail, in each of the ways that they can.
fn without_list_and_delete(
    plan: Plan,
    scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync,
) {
    for failure in [Failure::Error, Failure::Hang, Failure::Delay(secs(5))] {
        run_scenario(plan.clone(), async |world| {
            all_ready(world).await?;
            world.fail_requests(RequestKind::List, failure);
            world.fail_requests(RequestKind::Delete, failure);
            scenario(world).await?;
            world.quiesce().await
        });
    }
}

#[test]
fn writes_flow_under_one_gatherer_without_list_and_delete() {
    without_list_and_delete(short_timers(), async |world| {
        let terms = world.tally().terms;
        for _ in 0..20 {
            world.flows_within(secs(2)).await?;
        }
        assert_eq!(world.tally().terms, terms);
        Ok(())
    });
}

#[test]
fn a_compactor_and_then_a_replica_take_over_without_list_and_delete() {
    without_list_and_delete(short_timers(), async |world| {
        let _clients = Workload::default().start(world);
        sleep(secs(2)).await;
        gatherer(world).kill();
        world.flows_within(secs(3)).await?;
        gatherer(world).kill();
        world.flows_within(secs(8)).await?;

        let compactor = &world.compactors[0];
        compactor.start();
        let is_back = || gatherer(world).name() == compactor.name();
        expect(world, secs(10), "the replica has handed over", is_back).await
    });
}

#[test]
fn a_whole_fleet_restarts_without_list_and_delete() {
    without_list_and_delete(short_timers(), async |world| {
        let old_logs: Vec<_> = world.newest_tide().owners.keys().copied().collect();
        world.nodes().for_each(Node::restart);
        sleep(secs(1)).await;
        all_ready(world).await?;
        world.flows_within(secs(2)).await?;
        // Only a listing shows where a dead log ends.
        world.serve_all_requests();
        world.fail_requests(RequestKind::Delete, Failure::Hang);
        let are_retired = || old_logs.iter().all(|&log| world.newest_tide().vector.is_retired(log));
        expect(world, secs(10), "the old logs are retired", are_retired).await
    });
}

#[test]
fn a_slow_listing_admits_more_replicas_than_there_are_mailboxes() {
    let replicas = vec![ReplicaPlan::roomy(Region::UsEast, Hold::Hot); 100];
    run_scenario(Plan { replicas, ..short_timers() }, async |world| {
        all_ready(world).await?;
        world.fail_requests(RequestKind::List, Failure::Delay(millis(1200)));
        world.replicas.iter().for_each(Node::restart);
        sleep(secs(1)).await;
        all_ready(world).await
    });
}

/// Replicas that start together overwrite each other in the first 16 mailboxes.
#[test]
fn many_replicas_join_through_the_mailboxes_within_ten_seconds() {
    let replicas = vec![ReplicaPlan::roomy(Region::UsEast, Hold::Hot); 100];
    run_scenario(Plan { replicas, ..short_timers() }, async |world| {
        all_ready(world).await?;
        world.fail_requests(RequestKind::List, Failure::Error);
        world.replicas.iter().for_each(Node::restart);
        sleep(secs(1)).await;
        let are_ready = || world.replicas.iter().all(Node::is_ready);
        expect(world, secs(9), "all have joined", are_ready).await
    });
}

/// Some of 300 replicas are overwritten in the mailboxes three times in a row.
#[test]
fn a_whole_fleet_always_joins_through_the_mailboxes_within_ten_seconds() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 300];
    let plan = Plan { replicas, ..short_timers() };
    check_each(0..60, |seed| {
        simulate(seed, plan.clone(), Level::INFO, async |world: &World| {
            world.fail_requests(RequestKind::List, Failure::Error);
            let are_ready = || world.replicas.iter().all(Node::is_ready);
            expect(world, secs(10), "all have joined", are_ready).await
        })
    });
}

/// With no compactor, the local snapshot is hundreds of tides ahead of the bucket's. Without a
/// listing, each of those tides needs a probe.
#[test]
fn a_far_replica_checks_its_local_snapshot_in_time_without_list() {
    run_scenario(Plan::default(), async |world| {
        let [.., sydney] = regions(world);
        all_ready(world).await?;
        world.fail_requests(RequestKind::List, Failure::Error);
        world.compactors.iter().for_each(Node::kill);
        let _clients = Workload::default().start(world);
        sleep(secs(50)).await;
        sydney.restart();
        expect(world, secs(10), "it is ready", || sydney.is_ready()).await
    });
}

#[test]
fn a_replica_whose_log_is_sealed_gets_another_without_list_and_delete() {
    without_list_and_delete(short_timers(), async |world| {
        let [.., sydney] = regions(world);
        for _ in 0..2 {
            let log = sydney.home().unwrap();
            world.seal(log);
            world.client().write(sydney, set("S1", "booked")).await.ok();
            let has_joined = || sydney.home().is_some_and(|home| home != log);
            expect(world, secs(10), "it has another log", has_joined).await?;
        }
        world.flows_within(secs(2)).await
    });
}

#[test]
fn a_new_replica_does_not_wait_for_the_deletion_of_an_earlier_join_request() {
    without_list_and_delete(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        // A replica with a local snapshot first checks that snapshot, and waits up to 1 s for a
        // listing.
        for has_copy in [false, true] {
            for _ in 0..5 {
                us_east.kill();
                if !has_copy {
                    us_east.wipe_disk();
                }
                us_east.start();
                sleep(millis(100)).await;
                let limit = secs(if has_copy { 3 } else { 2 });
                expect(world, limit, "it has a log", || us_east.is_ready()).await?;
            }
        }
        Ok(())
    });
}

#[test]
fn a_replica_whose_log_was_retired_asks_for_another_before_it_lists_the_seals() {
    for failure in [Failure::Error, Failure::Hang, Failure::Delay(secs(5))] {
        run_scenario(short_timers(), async |world| {
            all_ready(world).await?;
            world.fail_requests(RequestKind::Delete, failure);
            let [us_east, ..] = regions(world);
            let log = us_east.home().unwrap();
            let is_segment =
                |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
            us_east.pause_at(false, is_segment).await;
            let is_retired = || world.manifest().header.vector.is_retired(log);
            expect(world, secs(15), "its log is retired", is_retired).await?;
            world.fail_requests(RequestKind::List, failure);

            let joins = || {
                world.objects().into_iter().filter(|it| matches!(it, ObjectKey::Join(_))).count()
            };
            let earlier_joins = joins();
            us_east.resume();
            expect(world, secs(1), "it has asked for a log", || joins() > earlier_joins).await?;
            world.quiesce().await
        });
    }
}

/// The slowest recovery that is known. The last gatherer stored a tide's copy and the next tide,
/// but not the tide itself. A far replica starts from its local snapshot, alone or while another
/// goes on saving.
#[test]
fn far_replicas_recover_with_time_to_spare_without_a_compactor_or_list() {
    let is_tide =
        |it: &Request| matches!(it, Request::Put { key: ObjectKey::Tide(_, n), .. } if n % 64 == 0);
    for count in [1, 2] {
        let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::All); count];
        let plan = Plan { replicas, compactors: 1, tide_gap: Some(millis(200)), ..short_timers() };
        let scenario = async |world: &World| {
            let (compactor, starting) = (&world.compactors[0], &world.replicas[0]);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            compactor.lose_requests(is_tide);
            let has_gap = || world.objects().iter().any(|it| matches!(it, ObjectKey::Tide(_, 65)));
            expect(world, secs(30), "a slot is skipped", has_gap).await?;
            compactor.kill();
            world.fail_requests(RequestKind::List, Failure::Hang);
            starting.restart();
            sleep(secs(1)).await;
            // This leaves 1.5 s of the 10 s that are promised.
            expect(world, millis(7_500), "it takes writes", || starting.is_ready()).await
        };
        check_each(0..24, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
    }
}

#[test]
fn a_lost_tide_and_a_lost_seal_are_put_back_without_list_and_delete() {
    let mut plan = short_timers();
    plan.settings.snapshot_every = secs(25);
    without_list_and_delete(plan, async |world| {
        let old = world.newest_tide();
        gatherer(world).kill();
        world.flows_within(secs(4)).await?;
        let last = *world.newest_tide().lineage.last().unwrap();
        let lost = [old.id().key(), ObjectKey::Tide(last.term, last.tide + 1)];
        world.nodes().for_each(Node::kill);
        lost.iter().for_each(|&key| world.lose(key));

        world.nodes().for_each(Node::start);
        sleep(secs(10)).await;
        all_ready(world).await?;
        assert!(lost.iter().all(|key| world.objects().contains(key)));
        world.flows_within(secs(2)).await
    });
}

#[test]
fn the_fleet_recovers_from_an_outage_of_get_or_of_put() {
    for kind in [RequestKind::Get, RequestKind::Put] {
        for failure in [Failure::Error, Failure::Hang, Failure::Delay(secs(5))] {
            run_scenario(short_timers(), async |world| {
                let clients = Workload::default().start(world);
                sleep(secs(4)).await;
                world.fail_requests(kind, failure);
                sleep(secs(12)).await;
                drop(clients);
                world.quiesce().await
            });
        }
    }
}
