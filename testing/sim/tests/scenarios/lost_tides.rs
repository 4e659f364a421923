//! The bucket loses a tide, a term's seal or the manifest. The same history must go on.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Settings, TideId};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Damage, Level, Node, Plan, Promise, Region, ReplicaPlan, Request, Violation, Workload, World,
    simulate,
};
use tokio::time::{Instant, sleep};

use crate::{
    all_ready, check_each, expect, gatherer, key, millis, regions, run_scenario, seals_term, secs,
    set, short_timers, shows,
};

/// No new snapshot covers the lost tide within the scenario.
fn rare_snapshots() -> Plan {
    Plan {
        settings: Settings { snapshot_every: secs(120), ..short_timers().settings },
        ..short_timers()
    }
}

/// Writes a row, and returns the slot of a tide that every replica has applied since.
async fn applied_tide(world: &World) -> Result<ObjectKey, Violation> {
    let [us_east, ..] = regions(world);
    all_ready(world).await?;
    let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap();
    let is_gathered = || world.newest_tide().vector.includes(saved.position);
    expect(world, secs(2), "the write is in a tide", is_gathered).await?;
    let tide = world.newest_tide().id().key();
    sleep(millis(600)).await;
    Ok(tide)
}

#[test]
fn a_replica_that_starts_at_a_lost_tide_does_not_fork_the_history() {
    run_scenario(rare_snapshots(), async |world| {
        let [_, london, _] = regions(world);
        let clients = Workload::default().start(world);
        let lost = applied_tide(world).await?;
        let terms = world.tally().terms;
        world.lose(lost);
        world.verify_names_losses().await?;

        london.restart();
        all_ready(world).await?;
        world.flows_within(secs(3)).await?;
        assert_eq!(world.tally().terms, terms);
        assert!(world.has_alarm_about(lost));
        drop(clients);
        world.converge().await
    });
}

#[test]
fn a_replica_that_is_too_small_to_keep_its_tides_puts_a_lost_one_back() {
    let mut plan = Plan { compactors: 0, ..short_timers() };
    plan.replicas[1].memory = 1;
    plan.replicas[1].disk = 1;
    run_scenario(plan, async |world| {
        let [_, london, _] = regions(world);
        let lost = applied_tide(world).await?;
        sleep(secs(3)).await;
        world.lose(lost);
        assert!(shows(world, london, "S1").await);
        assert!(world.has_alarm_about(lost));
        world.converge().await
    });
}

#[test]
fn a_lost_last_tide_of_a_dead_gatherer_is_not_sealed_by_a_new_compactor() {
    run_scenario(Plan { compactors: 1, ..rare_snapshots() }, async |world| {
        let ([us_east, london, _], compactor) = (regions(world), &world.compactors[0]);
        all_ready(world).await?;
        let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap();
        let is_gathered = || world.newest_tide().vector.includes(saved.position);
        expect(world, secs(2), "the write is in a tide", is_gathered).await?;
        compactor.kill();
        sleep(secs(1)).await;
        assert!(shows(world, london, "S1").await);

        // The replicas have applied that tide, and would put it back themselves.
        world.replicas.iter().for_each(Node::pause);
        world.lose(world.newest_tide().id().key());
        compactor.start();
        sleep(secs(4)).await;
        world.heal();
        all_ready(world).await?;
        world.flows_within(secs(5)).await?;
        world.converge().await
    });
}

#[test]
fn a_lost_seal_between_two_terms_is_put_back() {
    run_scenario(rare_snapshots(), async |world| {
        all_ready(world).await?;
        let (old_gatherer, old_term) = (gatherer(world), world.newest_tide().term);
        old_gatherer.kill();
        world.flows_within(secs(4)).await?;
        let is_last_seal = |key: &ObjectKey| {
            matches!(key, ObjectKey::Tide(term, _) if *term == old_term) && world.is_seal(*key)
        };
        let seal = world.objects().into_iter().find(is_last_seal).unwrap();
        world.lose(seal);
        world.verify_names_losses().await?;

        world.nodes().for_each(Node::restart);
        all_ready(world).await?;
        assert!(world.is_seal(seal) && world.has_alarm_about(seal));
        world.converge().await
    });
}

#[test]
fn a_tide_that_is_lost_with_its_copy_is_not_sealed_but_waits_for_repair() {
    run_scenario(rare_snapshots(), async |world| {
        let [_, london, _] = regions(world);
        let lost @ ObjectKey::Tide(term, tide) = applied_tide(world).await? else { unreachable!() };
        sleep(secs(3)).await;
        world.nodes().for_each(Node::kill);
        world.lose(lost);
        world.lose(ObjectKey::TideCopy(tide, term));

        world.nodes().for_each(Node::start);
        sleep(secs(20)).await;
        assert!(world.has_alarm_about(lost) && !world.objects().contains(&lost));
        let read = world.client().read(london, vec![key("S1")], Pull::Strong).await;
        assert!(read.is_err());

        world.recover_from_losses().await?;
        world.converge().await?;
        assert!(shows(world, london, "S1").await);
        world.is_intact().await
    });
}

/// Each simulated write also adds to a counter, so `repair` finds exactly where the lost tide ended.
/// A rebuilt tide that lacks a write is tested in `crates/replica/tests/stalls`.
#[test]
fn a_session_that_saw_a_lost_tide_does_not_go_backward_at_the_rebuilt_one() {
    const LOST: u64 = 20;
    fn is_from<const FIRST: u64>(request: &Request) -> bool {
        let (Request::Get { key, .. } | Request::Put { key, .. }) = request else { return false };
        matches!(*key, ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _) if tide >= FIRST)
    }
    let replicas = vec![ReplicaPlan::roomy(Region::UsEast, Hold::All); 3];
    run_scenario(
        Plan { replicas, tide_gap: Some(millis(800)), ..rare_snapshots() },
        async |world| {
            let [writer, first, second] = regions(world);
            all_ready(world).await?;
            // A write hides an earlier one completely only if both had seen the same tide.
            writer.lose_requests(is_from::<{ LOST - 1 }>);
            first.lose_requests(is_from::<{ LOST + 1 }>);
            second.lose_requests(is_from::<LOST>);
            let began = Instant::now();
            let write = async |client: u64| {
                sleep(millis(30 * client)).await;
                while world.newest_tide().tide < LOST + 3 {
                    let value = format!("{client} at {:?}", began.elapsed());
                    let mut session = world.client();
                    session.write_pull = Pull::None;
                    session.write(writer, set("S1", &value)).await.ok();
                    sleep(millis(10 + 7 * client)).await;
                }
            };
            futures::future::join_all((0..20).map(write)).await;
            writer.reconnect();
            let mut session = world.client();
            let seen = session.read(first, vec![key("S1")], Pull::None).await.unwrap();
            let lost = TideId { tide: seen.version.tide(), ..world.newest_tide().id() };
            assert_eq!(lost.tide, LOST);
            first.kill();
            world.lose(lost.key());
            world.lose(lost.copy_key());
            world.repair().await.unwrap();

            second.lose_requests(is_from::<{ LOST + 1 }>);
            sleep(secs(10)).await;
            let rebuilt = world.client().read(second, vec![key("S1")], Pull::None).await.unwrap();
            assert_eq!(rebuilt.version.tide(), LOST);
            if let Ok(again) = session.read(second, vec![key("S1")], Pull::None).await {
                assert_eq!(again.value, seen.value);
            }
            second.reconnect();
            sleep(secs(10)).await;
            session.read(second, vec![key("S1")], Pull::None).await.unwrap();
            Ok(())
        },
    );
}

#[test]
fn a_lost_manifest_stops_every_process_until_repair_puts_it_back() {
    run_scenario(short_timers(), async |world| {
        let clients = Workload::default().start(world);
        sleep(secs(8)).await;
        world.lose(ObjectKey::Manifest);
        sleep(secs(10)).await;
        assert!(!world.replicas.iter().any(Node::is_ready));

        world.recover_from_losses().await?;
        drop(clients);
        world.quiesce().await?;
        world.is_intact().await
    });
}

#[test]
fn a_tide_that_waited_behind_a_free_slot_does_not_restart_the_wait_for_a_takeover() {
    let gap = Some(millis(20));
    run_scenario(
        Plan { compactors: 1, push_gap: gap, tide_gap: gap, ..rare_snapshots() },
        async |world| {
            let clients = Workload::default().start(world);
            sleep(secs(5)).await;
            // The bucket is left as if the gatherer had died with two of its last PUTs unsent.
            world.replicas.iter().for_each(Node::pause);
            sleep(millis(80)).await;
            world.compactors[0].kill();
            sleep(millis(200)).await;
            let last = world.newest_tide();
            assert!(last.acknowledged < last.tide - 1);
            world.lose(ObjectKey::Tide(last.term, last.tide - 1));
            world.lose(ObjectKey::TideCopy(last.tide, last.term));
            drop(clients);

            world.heal();
            expect(world, secs(6), "a replica gathers", || world.newest_tide().term != last.term)
                .await
        },
    );
}

#[test]
fn a_damaged_last_tide_of_a_dead_gatherer_is_replaced_by_its_copy() {
    run_scenario(rare_snapshots(), async |world| {
        applied_tide(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(1)).await;
        let damaged = world.newest_tide().id().key();
        world.damage(damaged, Damage::FlippedBit);

        world.replicas.iter().for_each(Node::start);
        world.converge().await?;
        assert!(world.has_alarm_about(damaged));
        world.is_intact().await
    });
}

#[test]
fn a_truncated_tide_and_a_damaged_seal_of_dead_gatherers_are_replaced_by_their_copies() {
    run_scenario(rare_snapshots(), async |world| {
        let tide = applied_tide(world).await?;
        gatherer(world).kill();
        world.flows_within(secs(4)).await?;
        world.nodes().for_each(Node::kill);
        let last = *world.newest_tide().lineage.last().unwrap();
        world.damage(tide, Damage::Truncation);
        world.damage(ObjectKey::Tide(last.term, last.tide + 1), Damage::FlippedBit);

        world.nodes().for_each(Node::start);
        world.converge().await?;
        world.is_intact().await
    });
}

#[test]
fn a_seal_that_has_grown_is_not_replaced_by_the_tide_that_it_kept_out() {
    run_scenario(rare_snapshots(), async |world| {
        applied_tide(world).await?;
        let old_gatherer = gatherer(world);
        old_gatherer.pause();
        world.flows_within(secs(4)).await?;
        old_gatherer.resume();
        sleep(secs(1)).await;
        world.nodes().for_each(Node::kill);
        let last = *world.newest_tide().lineage.last().unwrap();
        let seal = ObjectKey::Tide(last.term, last.tide + 1);
        world.damage(seal, Damage::ZeroedBlock);

        world.nodes().for_each(Node::start);
        world.converge().await?;
        assert!(world.is_seal(seal));
        world.is_intact().await
    });
}

#[test]
fn the_seal_before_a_term_without_tides_is_put_back() {
    run_scenario(rare_snapshots(), async |world| {
        all_ready(world).await?;
        let (first, old_term) = (gatherer(world), world.newest_tide().term);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(true, seals_term).await;
        second.kill();
        let has_gatherer = || world.newest_tide().term != old_term;
        expect(world, secs(10), "a replica gathers", has_gatherer).await?;
        world.nodes().for_each(Node::kill);
        let seal = ObjectKey::Tide(old_term, world.newest_tide().lineage.last().unwrap().tide + 1);
        world.lose(seal);

        world.nodes().for_each(Node::start);
        world.converge().await?;
        assert!(world.is_seal(seal) && world.has_alarm_about(seal));
        Ok(())
    });
}

#[test]
fn a_replica_that_gives_up_its_local_snapshot_puts_back_a_lost_tide_that_all_have_passed() {
    let mut plan = Plan { compactors: 0, ..short_timers() };
    plan.replicas[2].hold = Hold::All;
    plan.replicas[2].memory = 200_000;
    run_scenario(plan, async |world| {
        let [.., sydney] = regions(world);
        let lost = applied_tide(world).await?;
        let clients = Workload::default().start(world);
        sleep(secs(20)).await;
        drop(clients);
        world.lose(lost);
        sydney.set_disk_full(true);
        expect(world, secs(10), "it is put back", || world.objects().contains(&lost)).await?;
        world.converge().await
    });
}

#[test]
fn verify_names_the_lost_seal_of_an_old_term_without_tides() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let (first, old_term) = (gatherer(world), world.newest_tide().term);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(true, seals_term).await;
        let has_gatherer = || world.newest_tide().term != old_term;
        expect(world, secs(10), "a replica gathers", has_gatherer).await?;
        let slot = world.newest_tide().lineage.last().unwrap().tide + 1;
        first.start();
        let is_covered = || world.manifest().header.tide > slot;
        expect(world, secs(30), "the snapshot passes the seals", is_covered).await?;
        let fences_second = |&key: &ObjectKey| {
            matches!(key, ObjectKey::Tide(term, tide) if term != old_term && tide == slot)
                && world.is_seal(key)
        };
        let seal = world.objects().into_iter().find(fences_second).unwrap();
        world.lose(seal);

        assert!(world.verify().await.unwrap().iter().any(|problem| problem.key == seal));
        world.repair().await.unwrap();
        assert!(world.is_seal(seal));
        world.quiesce().await
    });
}

#[test]
fn a_gatherer_that_resumes_at_a_lost_seal_does_not_fork_the_history() {
    // In the second case the snapshot has passed the seal, and the copies around it are swept.
    for (plan, paused_for) in [(rare_snapshots(), secs(1)), (short_timers(), secs(15))] {
        run_scenario(plan, async |world| {
            all_ready(world).await?;
            let (old_gatherer, old_term) = (gatherer(world), world.newest_tide().term);
            let puts_tide = |it: &Request| {
                matches!(
                    it,
                    Request::Put { key: ObjectKey::Tide(..) | ObjectKey::TideCopy(..), .. }
                )
            };
            old_gatherer.pause_at(false, puts_tide).await;
            let is_replaced = || world.newest_tide().term != old_term;
            expect(world, secs(6), "a standby gathers", is_replaced).await?;
            let last = *world.newest_tide().lineage.last().unwrap();
            let seal = ObjectKey::Tide(last.term, last.tide + 1);
            sleep(paused_for).await;
            world.lose(seal);

            // It does not learn that it has been replaced before it has tried the slot.
            old_gatherer.lose_requests(|it| {
                matches!(it, Request::Get { key: ObjectKey::Tide(..) | ObjectKey::Manifest, .. })
            });
            old_gatherer.resume();
            sleep(secs(3)).await;
            assert!(world.is_seal(seal));
            world.heal();
            world.converge().await
        });
    }
}

#[test]
fn a_standby_that_resumes_at_a_lost_tide_does_not_seal_it() {
    run_scenario(rare_snapshots(), async |world| {
        all_ready(world).await?;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.pause();
        second.pause_at(false, Request::is_seal).await;
        let last = world.newest_tide();
        let slot = ObjectKey::Tide(last.term, last.tide + 1);
        first.resume();
        applied_tide(world).await?;
        world.lose(slot);

        second.resume();
        sleep(secs(3)).await;
        assert!(world.objects().contains(&slot) && !world.is_seal(slot));
        world.converge().await
    });
}

#[test]
fn no_tide_counts_before_it_has_a_copy() {
    run_scenario(Plan { compactors: 1, ..rare_snapshots() }, async |world| {
        all_ready(world).await?;
        world.compactors[0]
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::TideCopy(..), .. }));
        applied_tide(world).await.ok();
        world.nodes().for_each(Node::kill);
        sleep(secs(1)).await;
        world.lose(world.newest_tide().id().key());

        world.heal();
        world.converge().await
    });
}

#[test]
fn a_standby_that_dies_between_its_seals_two_puts_causes_no_alarm() {
    run_scenario(rare_snapshots(), async |world| {
        all_ready(world).await?;
        let (first, old_term) = (gatherer(world), world.newest_tide().term);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(false, seals_term).await;
        second.kill();
        assert_eq!(world.verify().await.unwrap(), []);
        let has_gatherer = || world.newest_tide().term != old_term;
        expect(world, secs(10), "a replica gathers", has_gatherer).await?;
        world.converge().await
    });
}

#[test]
fn a_standby_that_dies_between_its_seals_two_puts_does_not_double_the_wait() {
    let mut plan = rare_snapshots();
    plan.replicas.truncate(1);
    run_scenario(plan, async |world| {
        let _clients = Workload::default().start(world);
        sleep(secs(4)).await;
        let (first, old_term) = (gatherer(world), world.newest_tide().term);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(false, seals_term).await;
        second.kill();
        let terms = world.tally().terms;
        expect(world, millis(2_400), "the seal is in its slot", || world.tally().terms > terms)
            .await?;
        let has_gatherer = || world.newest_tide().term != old_term;
        expect(world, secs(5), "a replica gathers", has_gatherer).await
    });
}

/// There is no time for one timeout in the sealed term, and another in the term that the seal names.
#[test]
fn a_far_replica_that_starts_behind_half_a_seal_takes_writes_within_ten_seconds() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    run_scenario(Plan { replicas, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        [first, &world.replicas[0]].into_iter().for_each(Node::kill);
        second.pause_at(false, seals_term).await;
        second.kill();
        world.replicas[0].start();
        all_ready(world).await
    });
}

#[test]
fn a_standby_that_wins_a_lost_copy_has_not_won_the_slot() {
    run_scenario(rare_snapshots(), async |world| {
        all_ready(world).await?;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.pause();
        second.pause_at(false, Request::is_seal).await;
        let last = world.newest_tide();
        let copy = ObjectKey::TideCopy(last.tide + 1, last.term);
        first.resume();
        applied_tide(world).await?;
        world.lose(copy);

        second.resume();
        sleep(secs(3)).await;
        assert!(world.is_seal(copy));
        // No reader, and no compactor, takes that copy for the end of the term.
        first.kill();
        world.converge().await?;
        world.is_intact().await
    });
}

/// No tide follows the true seal, so only the slot can tell the second standby that it has lost.
#[test]
fn a_standby_that_wins_the_lost_copy_of_another_seal_begins_no_term() {
    run_scenario(Plan { compactors: 3, ..rare_snapshots() }, async |world| {
        all_ready(world).await?;
        let first = gatherer(world);
        let mut others = world.compactors.iter().filter(|it| it.name() != first.name());
        let (loser, winner) = (others.next().unwrap(), others.next().unwrap());
        world.replicas.iter().chain([winner]).for_each(Node::pause);
        first.kill();
        loser.pause_at(false, Request::is_seal).await;
        winner.resume();
        winner.pause_at(true, seals_term).await;
        sleep(millis(300)).await;
        let last = world.newest_tide();
        let copy = ObjectKey::TideCopy(last.tide + 1, last.term);
        world.lose(copy);

        loser.resume();
        sleep(secs(3)).await;
        assert!(world.is_seal(copy));
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_standby_that_resumes_between_its_seals_two_puts_checks_the_manifest_after_the_slot() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.pause();
        second.pause_at(false, seals_term).await;
        let last = world.newest_tide();
        let slot = ObjectKey::Tide(last.term, last.tide + 1);
        world.lose(ObjectKey::TideCopy(last.tide + 1, last.term));
        first.resume();
        let is_swept =
            || world.manifest().header.tide > last.tide && !world.objects().contains(&slot);
        expect(world, secs(30), "the slot is filled and swept", is_swept).await?;

        second.resume();
        sleep(secs(3)).await;
        world.quiesce().await
    });
}

/// Reads at `replica` until it has passed the tide `lost`, which was `stored` at that time.
async fn tells_its_age_until_it_passes(
    world: &World,
    replica: &Node,
    lost: u64,
    stored: Instant,
) -> Result<(), Violation> {
    let mut has_passed = false;
    while !has_passed {
        sleep(millis(20)).await;
        assert!(stored.elapsed() < secs(10), "the tide is not put back");
        let behind = stored.elapsed();
        let Ok(read) = world.client().read(replica, Vec::new(), Pull::None).await else {
            continue;
        };
        has_passed = read.version.tide() >= lost;
        let age = read.age;
        assert!(has_passed || behind <= age + millis(500), "{behind:?} behind, says {age:?}");
    }
    Ok(())
}

#[test]
fn a_lost_tide_whose_copy_is_swept_does_not_make_old_answers_fresh() {
    let mut plan = Plan { compactors: 1, ..Plan::default() };
    plan.settings.snapshot_every = millis(300);
    run_scenario(plan, async |world| {
        let [.., sydney] = regions(world);
        all_ready(world).await?;
        let _clients = Workload::default().start(world);
        sleep(secs(3)).await;
        sydney.pause();
        sleep(millis(300)).await;
        let (lost, stored) = (world.newest_tide(), Instant::now());
        world.lose(lost.id().key());
        let is_covered = || world.manifest().header.tide >= lost.tide;
        expect(world, secs(10), "the snapshot has it", is_covered).await?;
        // An earlier release sweeps the copy now.
        world.lose(lost.id().copy_key());
        sydney.resume();
        tells_its_age_until_it_passes(world, sydney, lost.tide, stored).await
    });
}

#[test]
fn a_replica_that_meets_a_lost_tide_does_not_call_old_answers_fresh() {
    for paused_for in [millis(400), millis(1_500)] {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(3)).await;
            sydney.pause();
            sleep(millis(300)).await;
            let (lost, stored) = (world.newest_tide(), Instant::now());
            sleep(paused_for - millis(300)).await;
            world.lose(lost.id().key());
            sydney.resume();

            tells_its_age_until_it_passes(world, sydney, lost.tide, stored).await
        });
    }
}

#[test]
fn a_lost_last_tide_of_a_dead_gatherer_does_not_make_old_answers_fresh() {
    for is_busy in [false, true] {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            let [us_east, london, sydney] = regions(world);
            all_ready(world).await?;
            let clients = is_busy.then(|| Workload::default().start(world));
            sleep(secs(3)).await;
            // No other replica is left to put the tide back.
            [london, sydney].into_iter().for_each(Node::kill);
            let last = world.newest_tide().tide + 3;
            let is_last = move |it: &Request| matches!(it, Request::Put { key: ObjectKey::Tide(_, tide), .. } if *tide == last);
            world.compactors[0].pause_at(true, is_last).await;
            world.compactors[0].kill();
            us_east.pause();
            sleep(millis(100)).await;
            let (lost, stored) = (world.newest_tide(), Instant::now());
            world.lose(lost.id().key());
            us_east.resume();
            drop(clients);

            loop {
                sleep(millis(20)).await;
                let behind = stored.elapsed();
                assert!(behind < secs(10), "the tide is not put back");
                let read = world.client().read(us_east, Vec::new(), Pull::None).await.unwrap();
                if read.version.tide() >= lost.tide {
                    return Ok(());
                }
                assert!(read.stale || behind <= secs(1), "{behind:?} behind, says {:?}", read.age);
            }
        });
    }
}

#[test]
fn no_answer_of_a_healthy_idle_database_is_stale() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(10)).await;
        for replica in regions(world).iter().cycle().take(3_000) {
            sleep(millis(10)).await;
            let read = world.client().read(replica, Vec::new(), Pull::Recent).await.unwrap();
            assert!(!read.stale, "{} says {:?}", replica.name(), read.age);
        }
        Ok(())
    });
}

/// A snapshot covers the lost tide before the replica has put it back, so the replica resyncs while
/// the write waits for its session.
#[test]
fn a_write_that_waits_behind_a_lost_tide_is_not_refused() {
    let mut plan = short_timers();
    plan.settings.keep = secs(2);
    let scenario = async |world: &World| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        let _clients = Workload::default().start(world);
        sleep(world.rng().millis(3_000..=4_000)).await;
        // The tide is lost when the near processes have read it, and before Sydney has.
        sydney.pause();
        sleep(millis(300)).await;
        world.lose(world.newest_tide().id().key());
        sydney.resume();

        let mut client = world.client();
        client.write(us_east, set("first", "booked")).await.unwrap();
        let has_waited = sydney.is_ready();
        match client.write(sydney, set("second", "booked")).await {
            Err(failure) if has_waited => {
                let detail = format!("a write that waited is refused: {:?}", failure.error);
                Err(Violation { promise: Promise::Available, detail })
            }
            _ => Ok(()),
        }
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn verify_names_a_lost_copy_and_no_other_while_tides_are_stored_and_swept() {
    run_scenario(crate::short_timers(), async |world| {
        all_ready(world).await?;
        let clients = Workload::default().start(world);
        let first = world.newest_tide().lineage[0];
        let copy_of_seal = ObjectKey::TideCopy(first.tide + 1, first.term);
        for _ in 0..10 {
            assert_eq!(world.verify().await.unwrap(), []);
        }
        // A compactor would store it again.
        world.compactors.iter().for_each(Node::kill);
        sleep(secs(1)).await;
        world.lose(copy_of_seal);
        let named = Vec::from_iter(world.verify().await.unwrap().iter().map(|it| it.key));
        assert_eq!(named, [copy_of_seal]);
        world.repair().await.unwrap();
        assert!(world.is_seal(copy_of_seal));
        drop(clients);
        world.quiesce().await
    });
}
