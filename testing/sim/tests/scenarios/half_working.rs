//! A process that is alive, but moves nothing forward, gives way to one that can.

use std::cell::Cell;

use object_store::PutMode;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Role, may_be_seal};
use tidemark_replica::Hold;
use tidemark_sim::{
    Effect, Level, Node, PartialFault, Plan, Region, ReplicaPlan, Request, RequestKind, Violation,
    Workload, World, large_write, simulate,
};
use tokio::time::{Instant, sleep};

use crate::{
    all_ready, check_each, expect, gatherer, key, millis, regions, run_scenario, secs, set,
    short_timers,
};

/// The ways in which a process can fail to read the logs.
fn read_faults() -> [PartialFault; 6] {
    let logs = PartialFault::denying(RequestKind::Get, "logs/");
    [
        logs,
        PartialFault { effect: Effect::Lost, ..logs },
        PartialFault { effect: Effect::Lost, prefix: "", ..logs },
        PartialFault { effect: Effect::Unavailable, prefix: "", share: 0.9, ..logs },
        PartialFault { effect: Effect::Late(secs(3)), ..logs },
        PartialFault { prefix: "", ..logs },
    ]
}

fn is_gathering(node: &&Node) -> bool {
    let as_compactor = node.compactor_status().map(|it| it.gathering);
    as_compactor.or(node.replica_status().map(|it| it.gathering)).unwrap_or(false)
}

fn compacting(world: &World) -> &Node {
    world.compactors.iter().find(|node| node.name() == world.manifest().compactor).unwrap()
}

#[test]
fn a_gatherer_that_cannot_read_the_logs_gives_way_to_the_other_compactor() {
    for fault in read_faults() {
        run_scenario(Plan::default(), async |world| {
            let _clients = Workload::default().start(world);
            all_ready(world).await?;
            let sick = gatherer(world);
            sick.impair(fault);
            for _ in 0..3 {
                world.flows_within(secs(8)).await?;
            }
            assert_ne!(gatherer(world).name(), sick.name());
            assert_eq!(world.newest_tide().gatherer.role, Role::Compactor);
            Ok(())
        });
    }
}

#[test]
fn compactors_that_cannot_read_the_logs_give_way_to_a_far_replica_and_leave_it_alone() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 2];
    for fault in read_faults() {
        run_scenario(Plan { replicas: replicas.clone(), ..Plan::default() }, async |world| {
            let _clients = Workload::default().start(world);
            all_ready(world).await?;
            world.compactors.iter().for_each(|node| node.impair(fault));
            world.flows_within(secs(10)).await?;
            let terms = world.tally().terms;
            for _ in 0..20 {
                world.flows_within(secs(3)).await?;
            }
            assert_eq!(world.tally().terms, terms);

            world.compactors.iter().for_each(Node::reconnect);
            let is_back = || world.newest_tide().gatherer.role == Role::Compactor;
            expect(world, secs(20), "a compactor gathers again", is_back).await
        });
    }
}

#[test]
fn compactors_that_alone_get_503s_for_most_requests_stop_neither_writes_nor_sweeping() {
    let denied = PartialFault::denying(RequestKind::Get, "");
    for kind in [RequestKind::Get, RequestKind::Put] {
        for share in [0.7, 0.9] {
            run_scenario(short_timers(), async |world| {
                let clients = Workload::default().start(world);
                all_ready(world).await?;
                sleep(secs(3)).await;
                let fault =
                    PartialFault { kind: Some(kind), share, effect: Effect::Unavailable, ..denied };
                compacting(world).impair(fault);
                for _ in 0..30 {
                    world.flows_within(secs(10)).await?;
                }
                drop(clients);
                world.converge().await?;
                world.sweep().await
            });
        }
    }
}

#[test]
fn a_gatherer_that_alone_gets_503s_gives_way_although_no_replica_reports_anything() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        sleep(secs(3)).await;
        let (sick, denied) = (&world.compactors[0], PartialFault::denying(RequestKind::Put, ""));
        sick.impair(PartialFault { share: 0.85, effect: Effect::Unavailable, ..denied });
        expect(world, secs(15), "it has given way", || !is_gathering(&sick)).await?;
        world.flows_within(secs(10)).await
    });
}

#[test]
fn a_gatherer_that_cannot_read_one_log_gives_way() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        gatherer(world).lose_requests(
            |it| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == 2),
        );
        world.flows_within(secs(8)).await
    });
}

#[test]
fn a_gatherer_that_cannot_read_the_join_requests_gives_way() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        gatherer(world).impair(PartialFault::denying(RequestKind::Get, "joins/"));
        world.replicas[0].restart();
        all_ready(world).await
    });
}

#[test]
fn a_join_request_that_nobody_can_read_does_not_pass_the_role_round() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let terms = world.tally().terms;
        for node in world.nodes() {
            node.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Join(_), .. }));
        }
        world.replicas[2].restart();
        sleep(secs(60)).await;
        assert_eq!(world.tally().terms, terms);

        world.nodes().for_each(Node::reconnect);
        all_ready(world).await
    });
}

#[test]
fn a_compactor_that_cannot_take_over_does_not_stop_one_replica_after_another() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let fault =
            PartialFault { kind: None, ..PartialFault::denying(RequestKind::Get, "copies/") };
        world.compactors.iter().for_each(|node| node.impair(fault));
        gatherer(world).kill();
        sleep(secs(10)).await;
        let terms = world.tally().terms;
        sleep(secs(60)).await;
        assert!(world.tally().terms <= terms + 3, "{} terms", world.tally().terms - terms);
        Ok(())
    });
}

#[test]
fn a_gatherer_keeps_its_place_while_nobody_reads_better() {
    for fault in [read_faults()[0], read_faults()[4]] {
        run_scenario(Plan::default(), async |world| {
            let _clients = Workload::default().start(world);
            all_ready(world).await?;
            let terms = world.tally().terms;
            world.nodes().for_each(|node| node.impair(fault));
            sleep(secs(40)).await;
            assert_eq!(world.tally().terms, terms);

            // The first process that recovers takes over.
            let sick = gatherer(world);
            world.compactors.iter().filter(|it| it.name() != sick.name()).for_each(Node::reconnect);
            world.catches_up_within(secs(10)).await
        });
    }
}

#[test]
fn a_short_failure_of_the_gatherers_reads_causes_no_takeover() {
    crate::run_seeds(0..12, Plan::default(), async |world| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        let terms = world.tally().terms;
        for _ in 0..10 {
            gatherer(world).impair(read_faults()[0]);
            sleep(millis(1_200)).await;
            gatherer(world).reconnect();
            world.flows_within(secs(3)).await?;
        }
        assert_eq!(world.tally().terms, terms, "there was a takeover");
        Ok(())
    });
}

#[test]
fn compactors_that_cannot_store_a_large_tide_give_way_to_a_replica() {
    let mut plan = Plan::default();
    plan.compaction.file_size = 4 << 20;
    run_scenario(plan, async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let fault =
            PartialFault { min_size: 1_000_000, ..PartialFault::denying(RequestKind::Put, "") };
        world.compactors.iter().for_each(|node| node.impair(fault));
        // Later writes find a compactor that has come back.
        for _ in 0..3 {
            let ops = large_write(&key("large"), 2_000_000, world.rng());
            world.client().write(us_east, ops).await.unwrap();
            world.catches_up_within(secs(10)).await?;
            sleep(secs(20)).await;
        }
        Ok(())
    });
}

#[test]
fn compactors_whose_large_puts_hang_give_way_to_a_replica_in_time() {
    for (compactors, size) in [(2, 400_000), (2, 2_000_000), (2, 4_000_000), (3, 2_000_000)] {
        let mut plan = Plan { compactors, ..Plan::default() };
        plan.compaction.file_size = 4 << 20;
        run_scenario(plan, async |world| {
            all_ready(world).await?;
            let denied = PartialFault::denying(RequestKind::Put, "");
            let fault = PartialFault { min_size: size / 2, effect: Effect::Lost, ..denied };
            world.compactors.iter().for_each(|node| node.impair(fault));
            let ops = large_write(&key("large"), size, world.rng());
            world.client().write(&world.replicas[0], ops).await.unwrap();
            world.catches_up_within(secs(10)).await
        });
    }
}

#[test]
fn a_compactor_that_cannot_store_tides_promptly_leaves_a_gathering_replica_alone() {
    let tides = PartialFault::denying(RequestKind::Put, "tides/");
    for fault in [
        PartialFault { effect: Effect::Late(millis(4_600)), ..tides },
        PartialFault { share: 0.8, ..tides },
        PartialFault { prefix: "copies/", ..tides },
        PartialFault { prefix: "manifest", ..tides },
    ] {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            let compactor = &world.compactors[0];
            compactor.kill();
            world.flows_within(secs(10)).await?;
            let terms = world.tally().terms;
            compactor.impair(fault);
            compactor.start();
            sleep(secs(40)).await;
            assert_eq!(world.tally().terms, terms);

            compactor.reconnect();
            let is_back = || world.newest_tide().gatherer.role == Role::Compactor;
            expect(world, secs(10), "the compactor gathers", is_back).await
        });
    }
}

/// Throttling stretches the gaps, and a handover often follows it.
#[test]
fn a_handover_takes_no_longer_because_the_gaps_are_long() {
    run_scenario(
        Plan { compactors: 1, tide_gap: Some(millis(600)), ..Plan::default() },
        async |world| {
            all_ready(world).await?;
            world.compactors[0].kill();
            let writer = world.clone();
            let _writes = world.spawn(async move {
                loop {
                    writer.client().write(&writer.replicas[0], Vec::new()).await.ok();
                    sleep(millis(10)).await;
                }
            });
            sleep(secs(15)).await;
            world.compactors[0].start();
            let (mut last, mut stored_at) = (world.newest_tide(), Instant::now());
            while last.gatherer.role == Role::Replica {
                sleep(millis(10)).await;
                let pause = stored_at.elapsed();
                assert!(pause < millis(1_900), "no tide for {pause:?}");
                if world.newest_tide().tide > last.tide {
                    (last, stored_at) = (world.newest_tide(), Instant::now());
                }
            }
            Ok(())
        },
    );
}

/// The replica may stop between the two PUTs of a tide, depending on when it is asked.
#[test]
fn a_handover_in_an_idle_database_takes_no_longer_than_in_a_busy_one() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    let plan = Plan { replicas, compactors: 1, ..Plan::default() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        world.compactors[0].kill();
        sleep(world.rng().millis(20_000..=21_000)).await;
        world.compactors[0].start();
        let (began, mut last, mut stored_at) =
            (Instant::now(), world.newest_tide(), Instant::now());
        while last.gatherer.role == Role::Replica {
            sleep(millis(10)).await;
            let pause = stored_at.elapsed();
            assert!(pause < millis(1_900), "no tide for {pause:?}");
            assert!(began.elapsed() < secs(10), "the replica still gathers");
            if world.newest_tide().tide > last.tide {
                (last, stored_at) = (world.newest_tide(), Instant::now());
            }
        }
        world.converge().await
    };
    check_each(0..24, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn a_compactor_that_rarely_reaches_the_manifest_asks_for_no_handover() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let (compactor, denied) =
            (&world.compactors[0], PartialFault::denying(RequestKind::Get, "manifest"));
        compactor.pause();
        sleep(secs(10)).await;
        compactor.impair(PartialFault { kind: None, share: 0.8, effect: Effect::Lost, ..denied });
        let term = world.newest_tide().term;
        compactor.resume();
        sleep(secs(90)).await;
        assert_eq!(world.newest_tide().term, term, "the replica was replaced");
        Ok(())
    });
}

#[test]
fn compactors_that_cannot_swap_the_manifest_leave_a_takeover_to_the_replicas() {
    let denied = PartialFault::denying(RequestKind::Put, "manifest");
    let effects = [denied.effect, Effect::Lost, Effect::Late(millis(4_600))];
    for (compactors, effect) in [2, 3].into_iter().flat_map(|n| effects.map(|it| (n, it))) {
        run_scenario(Plan { compactors, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            world.compactors.iter().for_each(|it| it.impair(PartialFault { effect, ..denied }));
            gatherer(world).kill();
            world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
            world.catches_up_within(secs(10)).await
        });
    }
}

#[test]
fn a_far_replica_takes_over_although_the_manifest_changes_in_each_of_its_round_trips() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    let mut plan = Plan { compactors: 1, replicas, ..Plan::default() };
    plan.settings.snapshot_every = millis(200);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        world.compactors[0].impair(PartialFault::denying(RequestKind::Put, "tides/"));
        let has_replica = || world.newest_tide().gatherer.role == Role::Replica;
        expect(world, secs(8), "the replica gathers", has_replica).await
    });
}

#[test]
fn a_gatherer_of_whose_requests_nearly_all_are_denied_is_replaced_in_time() {
    let all = PartialFault::denying(RequestKind::Get, "");
    let fault = PartialFault { kind: None, share: 0.95, ..all };
    let scenario = async |world: &World| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        let sick = gatherer(world);
        world.compactors.iter().filter(|it| it.name() != sick.name()).for_each(Node::kill);
        sick.impair(fault);
        let has_successor = || gatherer(world).name() != sick.name();
        expect(world, secs(9), "a replica gathers", has_successor).await
    };
    check_each(0..40, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}

#[test]
fn gathering_goes_on_and_can_be_taken_over_while_every_read_is_slow() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let (terms, first) = (world.tally().terms, gatherer(world));
        let slow = PartialFault {
            effect: Effect::Late(millis(2_500)),
            ..PartialFault::denying(RequestKind::Get, "")
        };
        world.nodes().for_each(|node| node.impair(slow));
        world.client().write(us_east, set("S1", "booked")).await.unwrap();
        world.catches_up_within(secs(20)).await?;
        sleep(secs(20)).await;
        assert_eq!(world.tally().terms, terms);

        first.kill();
        let has_successor = || gatherer(world).name() != first.name();
        expect(world, secs(45), "another process gathers", has_successor).await
    });
}

#[test]
fn a_gatherer_that_was_given_a_long_tide_gap_is_replaced() {
    run_scenario(Plan { tide_gap: Some(secs(2)), ..Plan::default() }, async |world| {
        all_ready(world).await?;
        world.flows_within(secs(6)).await?;
        gatherer(world).kill();
        world.flows_within(secs(10)).await
    });
}

#[test]
fn earlier_pauses_do_not_delay_the_takeover_from_a_dead_gatherer() {
    run_scenario(Plan { compactors: 3, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        // Each gatherer is paused before it has caught up, and resumes when it has been replaced.
        let (mut current, mut paused) = (gatherer(world), None::<&Node>);
        for round in 0..=8 {
            if round < 8 {
                current.pause();
            } else {
                current.kill();
            }
            paused.replace(current).inspect(|node| node.resume());
            sleep(millis(300)).await;
            let (began, others) =
                (Instant::now(), || world.nodes().filter(|it| it.name() != current.name()));
            while others().find(is_gathering).is_none() {
                assert!(began.elapsed() < secs(6), "no takeover in round {round}");
                sleep(millis(2)).await;
            }
            current = others().find(is_gathering).unwrap();
        }
        Ok(())
    });
}

#[test]
fn a_compactor_that_cannot_merge_or_sweep_gives_way() {
    use RequestKind::*;
    for (kind, prefix) in [(Get, "snapshots/"), (Delete, ""), (List, "tides/")] {
        run_scenario(Plan { compactors: 3, ..short_timers() }, async |world| {
            let clients = Workload::default().start(world);
            all_ready(world).await?;
            let first = compacting(world);
            let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
            for sick in [first, second] {
                sick.impair(PartialFault::denying(kind, prefix));
            }
            sleep(secs(10)).await;
            drop(clients);
            world.converge().await?;
            world.sweep().await
        });
    }
}

#[test]
fn a_compactor_whose_deletes_of_segments_hang_gives_way_within_a_minute() {
    run_scenario(short_timers(), async |world| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        let (sick, denied) =
            (compacting(world), PartialFault::denying(RequestKind::Delete, "logs/"));
        sick.impair(PartialFault { effect: Effect::Lost, ..denied });
        let has_given_way = || world.manifest().compactor != sick.name();
        expect(world, secs(45), "it has given up its epoch", has_given_way).await
    });
}

#[test]
fn the_only_compactor_goes_on_folding_although_it_cannot_merge() {
    run_scenario(Plan { compactors: 1, ..short_timers() }, async |world| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        world.compactors[0].impair(PartialFault::denying(RequestKind::Get, "snapshots/"));
        for _ in 0..15 {
            let newest = world.newest_tide().tide;
            sleep(secs(8)).await;
            assert!(world.manifest().header.tide >= newest);
        }
        Ok(())
    });
}

#[test]
fn a_compactor_that_loses_half_of_its_reads_leaves_a_gathering_replica_alone() {
    let logs = PartialFault::denying(RequestKind::Get, "logs/");
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let compactor = &world.compactors[0];
        compactor.kill();
        world.flows_within(secs(10)).await?;
        let terms = world.tally().terms;
        compactor.impair(PartialFault { effect: Effect::Lost, share: 0.5, ..logs });
        compactor.start();
        sleep(secs(120)).await;
        assert_eq!(world.tally().terms, terms);
        Ok(())
    });
}

#[test]
fn a_compactor_whose_files_are_stored_late_gives_way() {
    let files = PartialFault::denying(RequestKind::Put, "snapshots/");
    run_scenario(short_timers(), async |world| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        sleep(secs(3)).await;
        let sick = compacting(world);
        sick.impair(PartialFault { effect: Effect::Late(millis(3_400)), share: 0.8, ..files });
        let has_left = || ![sick.name(), ""].contains(&world.manifest().compactor.as_str());
        expect(world, secs(30), "the other compactor folds", has_left).await
    });
}

#[test]
fn a_store_that_ignores_the_condition_of_a_rehearsal_is_left_with_only_garbage() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let compactor = &world.compactors[0];
        compactor.kill();
        world.flows_within(secs(10)).await?;
        // The sweeper never deletes an object of a seal's size, nor a tide after the snapshot.
        compactor.lose_requests(|request| match request {
            Request::Put {
                key: ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _),
                bytes,
                mode: PutMode::Update(_),
            } => may_be_seal(bytes.len() as u64) || *tide > COVERED.get(),
            _ => false,
        });
        compactor.start();
        let is_back = || {
            COVERED.set(world.manifest().header.tide);
            world.newest_tide().gatherer.role == Role::Compactor
        };
        expect(world, secs(10), "the compactor gathers", is_back).await
    });
    thread_local!(static COVERED: Cell<u64> = const { Cell::new(0) });
}

#[test]
fn a_gatherer_with_a_few_lucky_reads_goes_on_making_offers_until_a_far_replica_accepts() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 2];
    let plan = Plan { replicas, compactors: 1, tide_gap: Some(millis(300)), ..Plan::default() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let logs = PartialFault::denying(RequestKind::Get, "logs/");
        world.compactors[0].impair(PartialFault { share: 0.8, ..logs });
        let is_replaced = || world.newest_tide().gatherer.role == Role::Replica;
        expect(world, secs(90), "a replica gathers", is_replaced).await
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// By then the gatherer makes an offer only every few seconds.
#[test]
fn a_far_replica_that_could_not_read_at_first_accepts_one_of_the_next_two_offers() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    let plan = Plan { replicas, compactors: 1, tide_gap: Some(millis(300)), ..Plan::default() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let logs = PartialFault::denying(RequestKind::Get, "logs/");
        world.nodes().for_each(|node| node.impair(logs));
        sleep(world.rng().millis(15_000..=20_000)).await;
        world.replicas[0].reconnect();
        let is_replaced = || world.newest_tide().gatherer.role == Role::Replica;
        expect(world, secs(13), "the replica gathers", is_replaced).await
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// Kills the gatherer of a fleet in which nobody may swap the manifest, and saves a write.
async fn lose_gatherer_while_no_swap_is_allowed(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    world.nodes().for_each(|it| it.impair(PartialFault::denying(RequestKind::Put, "manifest")));
    gatherer(world).kill();
    sleep(secs(1)).await;
    world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
    Ok(())
}

#[test]
fn replicas_whose_swaps_of_the_manifest_fail_in_any_way_take_over() {
    for effect in [Effect::Denied, Effect::Unavailable, Effect::Lost] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            let fault =
                PartialFault { effect, ..PartialFault::denying(RequestKind::Put, "manifest") };
            world.nodes().for_each(|it| it.impair(fault));
            sleep(secs(5)).await;
            world.compactors.iter().for_each(Node::kill);
            world.flows_within(secs(10)).await
        });
    }
}

/// Still open. Nobody has seen that no tide was rolled back, so only the swap makes a term safe.
#[test]
#[should_panic(expected = "all are ready")]
fn a_whole_fleet_restarts_while_nobody_can_swap_the_manifest() {
    run_scenario(Plan::default(), async |world| {
        lose_gatherer_while_no_swap_is_allowed(world).await?;
        world.nodes().for_each(Node::restart);
        all_ready(world).await
    });
}

#[test]
fn a_fleet_that_cannot_swap_the_manifest_takes_over() {
    run_scenario(Plan::default(), async |world| {
        lose_gatherer_while_no_swap_is_allowed(world).await?;
        world.catches_up_within(secs(10)).await
    });
}

#[test]
fn a_fleet_that_cannot_swap_the_manifest_saves_writes_and_spreads_them_once_it_can() {
    run_scenario(Plan::default(), async |world| {
        lose_gatherer_while_no_swap_is_allowed(world).await?;
        for replica in world.replicas.iter().cycle().take(60) {
            world.client().write(replica, set("S2", "booked")).await.unwrap();
            sleep(millis(500)).await;
        }
        world.nodes().for_each(Node::reconnect);
        world.catches_up_within(secs(10)).await
    });
}
