//! The bucket goes back, wholly or in part. Every process that knows better must say so.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Settings, TideId};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Effect, Failure, FaultRates, Node, PartialFault, Plan, Promise, Request, RequestKind,
    Violation, Workload, World,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    all_ready, expect, gatherer, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Saves the row `name`, and returns the slot of its segment.
async fn save(world: &World, replica: &Node, name: &str) -> Option<ObjectKey> {
    let saved = world.client().write(replica, set(name, "booked")).await;
    saved.ok().map(|saved| ObjectKey::Segment(saved.position))
}

async fn next_snapshot(world: &World) -> Result<(), Violation> {
    let folded = world.manifest().header.tide;
    expect(world, secs(20), "it folds", || world.manifest().header.tide > folded).await
}

/// Every process from before the rollback stops, and an alarm names each of the `saved` segments.
async fn all_stop_and_name(world: &World, saved: &[ObjectKey]) -> Result<(), Violation> {
    world.within(secs(10), Promise::History, || world.outdated_have_stopped()).await?;
    let unnamed = Vec::from_iter(saved.iter().filter(|&&key| !world.has_alarm_about(key)));
    assert!(unnamed.is_empty(), "no alarm names {unnamed:?}");
    Ok(())
}

#[test]
fn running_replicas_stop_after_a_rollback_and_name_what_they_saved() {
    // Without a compactor, the manifest is the same as in the backup.
    for compactors in [0, 1] {
        run_scenario(Plan { compactors, ..Plan::default() }, async |world| {
            let [_, london, _] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(5)).await;
            let backup = world.back_up();
            let before = save(world, london, "before").await.unwrap();
            sleep(secs(15)).await;
            world.restore_carelessly(&backup);
            let after = save(world, london, "after").await;
            all_stop_and_name(world, &Vec::from_iter(after.into_iter().chain([before]))).await
        });
    }
}

/// The gatherer goes on behind the missing tides, so they look like a few lost objects.
#[test]
fn running_processes_stop_after_a_short_rollback() {
    let phases = || (0..4).map(|phase| millis(800 * phase));
    let cases = [800, 2000].into_iter().flat_map(|ms| phases().map(move |it| (millis(ms), it)));
    for (number, (undone, phase)) in cases.enumerate() {
        run_scenario(Plan { compactors: number % 3, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(5) + phase).await;
            let backup = world.back_up();
            sleep(undone).await;
            world.restore_carelessly(&backup);
            all_stop_and_name(world, &[]).await
        });
    }
}

#[test]
fn running_processes_stop_after_a_rollback_of_one_write_in_a_quiet_database() {
    for phase in 0..4 {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            sleep(millis(200 + 800 * phase)).await;
            let backup = world.back_up();
            let undone = save(world, &regions(world)[0], "undone").await.unwrap();
            sleep(millis(1500)).await;
            world.restore_carelessly(&backup);
            all_stop_and_name(world, &[undone]).await
        });
    }
}

#[test]
fn running_processes_stop_after_a_short_rollback_of_a_log_that_has_been_retired() {
    for phase in 0..4 {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            sleep(millis(200 + 800 * phase)).await;
            let backup = world.back_up();
            write_and_leave(world).await?;
            world.restore_carelessly(&backup);
            save(world, &regions(world)[1], "later").await;
            all_stop_and_name(world, &[]).await
        });
    }
}

/// A replica saves some rows and shuts down, so that its log is retired.
async fn write_and_leave(world: &World) -> Result<(), Violation> {
    let (leaving, logs) = (&regions(world)[0], world.newest_tide().vector.logs.len());
    let end = Instant::now() + millis(1200);
    for name in ["first", "second", "third"] {
        save(world, leaving, name).await.unwrap();
    }
    leaving.shut_down().await;
    let is_retired = || world.newest_tide().vector.logs.len() < logs;
    expect(world, secs(3), "its log is retired", is_retired).await?;
    sleep_until(end).await;
    Ok(())
}

/// The owner of a retired log deletes its seals, so the log ends in free slots.
#[test]
fn lost_tides_that_retired_a_log_are_not_taken_for_a_rollback() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        next_snapshot(world).await?;
        sleep(secs(1)).await;
        let first = world.newest_tide().id();
        write_and_leave(world).await?;
        let last = world.newest_tide().tide;
        save(world, &regions(world)[1], "later").await.unwrap();
        sleep(secs(1)).await;
        for id in (first.tide + 1..=last).map(|tide| TideId { tide, ..first }) {
            world.lose(id.key());
            world.lose(id.copy_key());
        }
        expect(world, secs(20), "it folds them", || world.manifest().header.tide > last).await?;
        assert!(world.replicas[1..].iter().all(Node::is_ready));
        Ok(())
    });
}

async fn assert_no_file_is_lost(world: &World) {
    let problems = world.verify().await.unwrap();
    let names_file = problems.iter().any(|it| matches!(it.key, ObjectKey::File(_)));
    assert!(!names_file, "files are lost: {problems:?}");
}

fn swaps(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Manifest, .. })
}

/// The swap succeeds, since the backup has the same manifest. Its snapshot covers the missing segments.
#[test]
fn running_processes_stop_after_a_short_rollback_that_a_swap_of_the_manifest_overtakes() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        next_snapshot(world).await?;
        sleep(secs(8)).await;
        let backup = world.back_up();
        let undone = save(world, &regions(world)[0], "undone").await.unwrap();
        world.compactors[0].pause_at(false, swaps).await;
        world.restore_carelessly(&backup);
        world.compactors[0].resume();
        all_stop_and_name(world, &[undone]).await?;
        assert_no_file_is_lost(world).await;
        Ok(())
    });
}

/// Only the compactor knows that the lost files had just been stored.
#[test]
fn a_swap_that_follows_a_rollback_is_undone_although_its_compactor_dies() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        next_snapshot(world).await?;
        sleep(secs(8)).await;
        let backup = world.back_up();
        let undone = save(world, &regions(world)[0], "undone").await.unwrap();
        world.compactors[0].pause_at(false, swaps).await;
        world.restore_carelessly(&backup);
        world.compactors[0].resume();
        let checks = |it: &Request| matches!(it, Request::Get { key: ObjectKey::FileTwin(_), .. });
        world.compactors[0].pause_at(false, checks).await;
        world.compactors[0].kill();
        assert_no_file_is_lost(world).await;
        all_stop_and_name(world, &[undone]).await
    });
}

/// The simulator fails any run in which a process exits without a rollback.
#[test]
fn one_object_that_is_lost_just_before_a_swap_is_not_taken_for_a_rollback() {
    for lost in 0..4 {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            sleep(secs(8)).await;
            let (before, epoch) = (world.objects(), world.manifest().epoch);
            save(world, &regions(world)[0], "kept").await.unwrap();
            world.compactors[0].pause_at(false, swaps).await;
            let new_file = world.objects().into_iter().find_map(|key| match key {
                ObjectKey::File(name) if !before.contains(&key) => Some(name),
                _ => None,
            });
            let ([file, twin], tide) = (new_file.unwrap().keys(), world.newest_tide().id());
            world.lose([file, twin, tide.key(), tide.copy_key()][lost]);
            world.compactors[0].resume();
            for _ in 0..2 {
                next_snapshot(world).await?;
            }
            assert_eq!(world.manifest().epoch, epoch);
            assert!(shows(world, &regions(world)[2], "kept").await);
            Ok(())
        });
    }
}

#[test]
fn slow_or_failing_reads_after_a_swap_are_not_taken_for_a_rollback() {
    let effects = [Effect::Late(secs(3)), Effect::Lost, Effect::Unavailable].into_iter();
    for (effect, prefix) in effects.flat_map(|it| [(it, "snapshots/"), (it, "")]) {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            let (compactor, epoch) = (&world.compactors[0], world.manifest().epoch);
            save(world, &regions(world)[0], "kept").await.unwrap();
            compactor.pause_at(false, swaps).await;
            let reads = PartialFault::denying(RequestKind::Get, prefix);
            compactor.impair(PartialFault { effect, ..reads });
            compactor.resume();
            sleep(secs(10)).await;
            world.heal();
            for _ in 0..2 {
                next_snapshot(world).await?;
            }
            assert_eq!(world.manifest().epoch, epoch);
            Ok(())
        });
    }
}

/// Rolls back one write among others, as soon as it is gathered.
async fn all_stop_after_briefest_rollback(world: &World, phase: u64) -> Result<(), Violation> {
    all_ready(world).await?;
    let _clients = Workload::default().start(world);
    next_snapshot(world).await?;
    sleep(millis(1000 + 130 * phase)).await;
    let backup = world.back_up();
    let saved = world.client().write(&world.replicas[0], set("undone", "booked")).await.unwrap();
    while !world.newest_tide().vector.includes(saved.position) {
        sleep(millis(10)).await;
    }
    // The farthest replica reads that tide too, and so is not stopped by the hole itself.
    sleep(millis(200)).await;
    world.restore_carelessly(&backup);
    all_stop_and_name(world, &[ObjectKey::Segment(saved.position)]).await
}

#[test]
fn running_processes_stop_after_a_rollback_that_comes_as_soon_as_a_write_is_gathered() {
    for phase in 0..4 {
        run_scenario(Plan::default(), async |it| all_stop_after_briefest_rollback(it, phase).await);
    }
}

fn large_fleet() -> Plan {
    let mut plan = Plan::default();
    plan.replicas = plan.replicas.into_iter().cycle().take(30).collect();
    plan
}

#[test]
fn all_of_a_large_fleet_stops_after_a_rollback_that_comes_as_soon_as_a_write_is_gathered() {
    for phase in 0..12 {
        run_scenario(large_fleet(), async |it| all_stop_after_briefest_rollback(it, phase).await);
    }
}

/// The gatherer stores more tides, so the last one that each replica has read is there.
#[test]
fn all_of_a_large_fleet_stops_after_a_short_rollback_although_its_gatherer_has_not_noticed() {
    for compactors in [0, 1] {
        let settings = Settings { snapshot_every: secs(600), ..Settings::DEFAULT };
        run_scenario(Plan { compactors, settings, ..large_fleet() }, async |world| {
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(5)).await;
            let first = gatherer(world);
            first.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
            let backup = world.back_up();
            let saved = world
                .client()
                .write(first_other(world, first), set("undone", "booked"))
                .await
                .unwrap();
            while !world.newest_tide().vector.includes(saved.position) {
                sleep(millis(10)).await;
            }
            sleep(millis(200)).await;
            world.restore_carelessly(&backup);
            sleep(millis(400)).await;
            first.kill();
            world.within(secs(15), Promise::History, || world.outdated_have_stopped()).await
        });
    }
}

fn first_other<'a>(world: &'a World, node: &Node) -> &'a Node {
    world.replicas.iter().find(|it| it.name() != node.name()).unwrap()
}

/// The first swap only changes the manifest's revision.
#[test]
fn a_rollback_just_before_either_swap_of_a_snapshot_leaves_it_with_all_its_files() {
    for earlier_swaps in 0..2 {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            sleep(secs(8)).await;
            let (backup, compactor) = (world.back_up(), &world.compactors[0]);
            let undone = save(world, &regions(world)[0], "undone").await.unwrap();
            let mut seen = 0;
            compactor
                .pause_at(false, move |it| {
                    seen += usize::from(swaps(it));
                    seen > earlier_swaps
                })
                .await;
            world.restore_carelessly(&backup);
            compactor.resume();
            for _ in 0..20 {
                sleep(millis(20)).await;
                assert_eq!(
                    world.objects().iter().filter(|it| world.manifest().names(**it)).count(),
                    2 * world.manifest().all_files().count()
                );
            }
            all_stop_and_name(world, &[undone]).await
        });
    }
}

#[test]
fn running_processes_stop_after_a_rollback_while_the_fleet_is_slowed() {
    let settings = Settings { snapshot_every: secs(600), ..Settings::DEFAULT };
    run_scenario(Plan { settings, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let _clients = Workload::default().start(world);
        world.set_fault_rates(FaultRates { unavailable: 0.3, ..FaultRates::default() });
        sleep(secs(10)).await;
        world.set_fault_rates(FaultRates { unavailable: 0.1, ..FaultRates::default() });
        sleep(secs(3)).await;
        let backup = world.back_up();
        sleep(secs(3)).await;
        world.restore_carelessly(&backup);
        all_stop_and_name(world, &[]).await
    });
}

#[test]
fn no_write_that_is_sent_after_a_rollback_is_reported_as_saved() {
    // Only one of the replicas has written since the backup.
    for does_gatherer_live in [true, false] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            next_snapshot(world).await?;
            sleep(secs(1)).await;
            let backup = world.back_up();
            save(world, &regions(world)[0], "undone").await.unwrap();
            sleep(secs(4)).await;
            if !does_gatherer_live {
                world.compactors.iter().for_each(Node::kill);
            }
            world.restore_carelessly(&backup);
            let late = world.replicas.iter().map(|replica| save(world, replica, "late"));
            assert_eq!(join_all(late).await, [None; 3]);
            all_stop_and_name(world, &[]).await
        });
    }
}

#[test]
fn tides_that_are_lost_with_their_copies_are_not_taken_for_a_rollback() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let clients = Workload::default().start(world);
        next_snapshot(world).await?;
        sleep(secs(1)).await;
        let first = world.newest_tide().id();
        sleep(secs(1)).await;
        let last = world.newest_tide().tide;
        sleep(secs(1)).await;
        for id in (first.tide..=last).map(|tide| TideId { tide, ..first }) {
            world.lose(id.key());
            world.lose(id.copy_key());
        }
        expect(world, secs(20), "it folds them", || world.manifest().header.tide > last).await?;
        assert!(world.replicas.iter().all(Node::is_ready));
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_replica_that_was_paused_during_a_rollback_stops_and_names_what_it_saved() {
    // A gatherer that resumes finds its next slots free, and can follow its own tides.
    for is_gatherer in [false, true] {
        run_scenario(Plan { compactors: 0, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(5)).await;
            let has_role = |it: &&Node| (it.name() == gatherer(world).name()) == is_gatherer;
            let paused = world.replicas.iter().find(has_role).unwrap();
            let backup = world.back_up();
            let saved = save(world, paused, "undone").await.unwrap();
            sleep(secs(8)).await;
            paused.pause();
            let others = || world.nodes().filter(|it| it.name() != paused.name());
            others().for_each(Node::kill);
            sleep(secs(1)).await;
            world.restore_carelessly(&backup);
            others().for_each(Node::start);
            sleep(secs(10)).await;
            world.fail_requests(RequestKind::List, Failure::Hang);
            paused.resume();
            all_stop_and_name(world, &[saved]).await
        });
    }
}

#[test]
fn a_replica_whose_disk_has_tides_that_were_rolled_back_raises_an_alarm() {
    // The restored history may or may not have passed the disk's tide when the replica starts.
    for head_start in [secs(0), secs(60)] {
        let mut plan = short_timers();
        plan.replicas.iter_mut().for_each(|it| (it.hold, it.disk) = (Hold::All, u64::MAX));
        run_scenario(plan, async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            let backup = world.back_up();
            save(world, us_east, "undone").await.unwrap();
            sleep(secs(10)).await;
            world.restore(&backup).await;
            world.compactors.iter().for_each(Node::start);
            sleep(head_start).await;
            assert_eq!(world.alarms(), 0);
            us_east.start();
            expect(world, secs(10), "it is ready", || us_east.is_ready()).await?;
            assert!(world.alarms() > 0);
            Ok(())
        });
    }
}

/// Such a write has seen a tide whose number the new history gives out again. It must not pass for
/// one that has seen a later request for a drain.
#[test]
fn no_strong_read_passes_over_a_write_that_an_old_process_saved_after_a_rollback() {
    let settings = Settings { retire_after: secs(600), ..Settings::DEFAULT };
    run_scenario(Plan { compactors: 1, settings, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        sleep(secs(2)).await;
        let backup = world.back_up();
        sleep(secs(3)).await;
        [us_east, sydney, &world.compactors[0]].into_iter().for_each(Node::kill);
        world.restore_carelessly(&backup);
        let is_saved = save(world, london, "late").await.is_some();
        london.kill();
        world.nodes().for_each(Node::start);
        for _ in 0..10 {
            sleep(millis(500)).await;
            let read = world.client().read(us_east, vec![key("late")], Pull::Strong).await;
            assert!(!is_saved || !read.is_ok_and(|read| read.value[0].is_none()));
        }
        assert!(!is_saved || world.alarms() > 0);
        Ok(())
    });
}

#[test]
fn processes_that_start_on_an_old_manifest_and_an_old_pointer_begin_no_second_history() {
    // The fault shows in a listing, in the missing copy, or only in the generation marks.
    let cases = [(true, true), (false, false), (true, false)].into_iter();
    for ((has_old_copy, can_list), compactors) in cases.flat_map(|it| [(it, 0), (it, 1)]) {
        run_scenario(short_timers(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            let copy = || ObjectKey::ManifestCopy(world.manifest().generation);
            expect(world, secs(5), "it has a copy", || world.objects().contains(&copy())).await?;
            let (backup, copy) = (world.back_up(), copy());
            save(world, us_east, "later").await.unwrap();
            sleep(secs(40)).await;
            world.nodes().for_each(Node::kill);
            sleep(secs(1)).await;
            world.put_back_old_manifest(&backup);
            world.put_back_old_object(&backup, ObjectKey::NewestCopy);
            if has_old_copy {
                world.put_back_old_object(&backup, copy);
            }
            if !can_list {
                world.fail_requests(RequestKind::List, Failure::Hang);
            }
            world.replicas.iter().chain(&world.compactors[..compactors]).for_each(Node::start);
            for _ in 0..200 {
                sleep(millis(100)).await;
                assert!(!world.replicas.iter().any(Node::is_ready));
            }

            world.heal();
            expect(world, secs(30), "there is an alarm", || world.alarms() > 0).await?;
            world.recover_from_old_manifest().await?;
            all_ready(world).await?;
            assert!(shows(world, london, "later").await);
            world.quiesce().await
        });
    }
}

/// Only its own swap counts, since the others may be from before a rollback.
#[test]
fn a_far_replica_takes_over_although_manifests_come_faster_than_its_round_trips() {
    let settings = Settings { snapshot_every: millis(100), ..Settings::DEFAULT };
    run_scenario(Plan { compactors: 1, settings, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        [us_east, london].into_iter().for_each(Node::kill);
        world.compactors[0].impair(PartialFault::denying(RequestKind::Put, "tides/"));
        let has_taken_over = || gatherer(world).name() == sydney.name();
        expect(world, secs(10), "Sydney gathers", has_taken_over).await
    });
}
