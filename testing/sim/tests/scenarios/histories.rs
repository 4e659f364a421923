//! The bucket is restored from a backup, or emptied and initialised again.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_replica::{Error, Pull};
use tidemark_sim::{
    Cut, Failure, Node, Plan, Promise, Request, RequestKind, Violation, Workload, World,
};
use tokio::time::sleep;

use crate::{
    all_ready, expect, gatherer, key, millis, regions, run_scenario, seals_term, secs, set,
    short_timers, shows,
};

async fn outdated_processes_stop(world: &World) -> Result<(), Violation> {
    world.within(secs(10), Promise::History, || world.outdated_have_stopped()).await
}

#[test]
fn replicas_that_keep_their_disks_follow_a_restored_bucket() {
    // The restored history may or may not have passed the disk's tide when the replica starts.
    for head_start in [secs(0), secs(60)] {
        run_scenario(short_timers(), async |world| {
            let [us_east, _, sydney] = regions(world);
            all_ready(world).await?;
            world.client().write(us_east, set("before", "booked")).await.unwrap();
            sleep(secs(2)).await;
            let backup = world.back_up();
            let clients = Workload::default().start(world);
            let mut old_session = world.client();
            old_session.write(us_east, set("undone", "booked")).await.unwrap();
            sleep(secs(5)).await;
            old_session.read(us_east, vec![key("undone")], Pull::Recent).await.unwrap();
            drop(clients);

            world.restore(&backup).await;
            world.compactors.iter().for_each(Node::start);
            sleep(head_start).await;
            world.replicas.iter().for_each(Node::start);
            all_ready(world).await?;
            assert!(shows(world, sydney, "before").await && !shows(world, sydney, "undone").await);
            let clients = Workload::default().start(world);
            sleep(secs(10)).await;
            let answer = old_session.read(sydney, vec![key("undone")], Pull::Recent).await;
            assert!(matches!(answer, Err(Error::Invalid(_))), "{answer:?}");
            drop(clients);
            world.quiesce().await?;
            world.is_intact().await
        });
    }
}

#[test]
fn processes_that_run_while_the_bucket_is_rolled_back_stop() {
    run_scenario(short_timers(), async |world| {
        let clients = Workload::default().start(world);
        sleep(secs(4)).await;
        let backup = world.back_up();
        sleep(secs(8)).await;
        world.restore_carelessly(&backup);
        outdated_processes_stop(world).await?;

        world.restore(&backup).await;
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_snapshot_of_tides_that_were_rolled_back_does_not_replace_the_new_history() {
    compactor_resumes_after_a_rollback(|_| ());
}

#[test]
fn a_compactor_checks_for_a_rollback_however_slow_its_reads_and_listings_are() {
    compactor_resumes_after_a_rollback(|compactor| {
        compactor.delay_answers(secs(1), |it| matches!(it, Request::Get { .. }));
    });
    compactor_resumes_after_a_rollback(|compactor| {
        compactor.lose_requests(|it| matches!(it, Request::List(_)));
    });
}

/// From `restore` random run 132002232: the paused gatherer's chain reached the snapshot, and its
/// sweeper then deleted the segments of a log whose number the new chain had given out again.
#[test]
fn a_swap_of_the_manifest_that_was_checked_before_a_rollback_fails_after_a_takeover() {
    compactor_resumes_at(
        false,
        |it| matches!(it, Request::Put { key: ObjectKey::Manifest, .. }),
        |_| (),
    );
}

/// The compactor cannot learn of the rollback, so it neither stops nor undoes its swap (rule X4d).
#[test]
fn a_swap_from_before_a_rollback_fails_although_its_compactor_reads_no_tide_or_file() {
    use ObjectKey::{File, FileTwin, Manifest, Tide, TideCopy};
    run_scenario(one_slow_compactor(), async |world| {
        let (london, compactor) = (&regions(world)[1], &world.compactors[0]);
        let swaps = |it: &Request| matches!(it, Request::Put { key: Manifest, .. });
        roll_back_during_pause(world, false, swaps).await?;
        compactor.lose_requests(|it| match it {
            Request::Get { key, .. } | Request::Put { key, .. } => {
                matches!(key, File(_) | FileTwin(_) | Tide(..) | TideCopy(..))
            }
            _ => false,
        });
        compactor.resume();
        sleep(secs(5)).await;
        compactor.kill();
        world.replicas.iter().for_each(Node::restart);
        expect(world, secs(20), "all are ready", || world.replicas.iter().all(Node::is_ready))
            .await?;
        assert!(shows(world, london, "after").await && !shows(world, london, "undone").await);
        Ok(())
    });
}

/// Rule X6d: a replica that was away during the rollback must not gather without the swap.
#[test]
fn a_swap_from_before_a_rollback_fails_although_the_standbys_could_not_store_the_manifest() {
    use tidemark_sim::PartialFault;
    let absences: [[fn(&Node); 2]; 2] = [[Node::kill, Node::start], [Node::pause, Node::resume]];
    let settings = Settings { snapshot_every: secs(20), ..short_timers().settings };
    for [leave, come_back] in absences {
        run_scenario(Plan { compactors: 1, settings, ..short_timers() }, async |world| {
            let ([us_east, london, sydney], compactor) = (regions(world), &world.compactors[0]);
            all_ready(world).await?;
            sleep(secs(2)).await;
            [london, sydney].into_iter().for_each(leave);
            sleep(secs(1)).await;
            let backup = world.back_up();
            world.client().write(us_east, set("undone", "booked")).await.unwrap();
            compactor
                .pause_at(false, |it| matches!(it, Request::Put { key: ObjectKey::Manifest, .. }))
                .await;
            us_east.kill();
            sleep(secs(1)).await;
            world.restore_carelessly(&backup);

            for node in [london, sydney] {
                node.impair(PartialFault::denying(RequestKind::Put, "manifest"));
                come_back(node);
            }
            sleep(secs(20)).await;
            assert_eq!(crate::gatherer(world).name(), compactor.name());
            world.replicas.iter().for_each(Node::reconnect);
            world.replicas.iter().for_each(Node::restart);
            expect(world, secs(20), "all are ready", || world.replicas.iter().all(Node::is_ready))
                .await?;
            world.client().write(us_east, set("after", "booked")).await.unwrap();
            compactor.resume();
            outdated_processes_stop(world).await?;
            sleep(secs(15)).await;
            assert!(shows(world, london, "after").await && !shows(world, london, "undone").await);
            Ok(())
        });
    }
}

fn compactor_resumes_after_a_rollback(hinder: fn(&Node)) {
    compactor_resumes_at(
        true,
        |it| matches!(it, Request::Put { key: ObjectKey::File(_), .. }),
        hinder,
    );
}

fn one_slow_compactor() -> Plan {
    let settings = Settings { snapshot_every: secs(20), ..short_timers().settings };
    Plan { compactors: 1, settings, ..short_timers() }
}

/// The only compactor, which also gathers, is paused at `request` while the bucket is rolled back.
async fn roll_back_during_pause(
    world: &World,
    is_sent: bool,
    request: fn(&Request) -> bool,
) -> Result<(), Violation> {
    let (us_east, compactor) = (&regions(world)[0], &world.compactors[0]);
    all_ready(world).await?;
    sleep(secs(2)).await;
    let backup = world.back_up();
    world.client().write(us_east, set("undone", "booked")).await.unwrap();
    // It has folded tides that the backup lacks, and the manifest is still that of the backup.
    compactor.pause_at(is_sent, request).await;
    world.replicas.iter().for_each(Node::kill);
    sleep(secs(1)).await;
    world.restore_carelessly(&backup);

    world.replicas.iter().for_each(Node::start);
    all_ready(world).await?;
    world.client().write(us_east, set("after", "booked")).await.unwrap();
    Ok(())
}

fn compactor_resumes_at(is_sent: bool, request: fn(&Request) -> bool, hinder: fn(&Node)) {
    run_scenario(one_slow_compactor(), async |world| {
        let (london, compactor) = (&regions(world)[1], &world.compactors[0]);
        roll_back_during_pause(world, is_sent, request).await?;
        hinder(compactor);
        compactor.resume();
        outdated_processes_stop(world).await?;
        sleep(secs(15)).await;
        assert!(shows(world, london, "after").await && !shows(world, london, "undone").await);
        Ok(())
    });
}

#[test]
fn processes_that_start_on_an_old_manifest_stop_and_destroy_nothing() {
    restart_on_an_old_manifest(|_| ());
    restart_on_an_old_manifest(|world| world.lose(ObjectKey::NewestCopy));
    restart_on_an_old_manifest(|world| world.fail_requests(RequestKind::List, Failure::Hang));
}

/// Without the pointer to the newest copy it would only wait for LIST, and tell nobody why.
#[test]
fn a_replica_that_starts_on_an_old_manifest_names_it_and_stops_without_a_listing() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(15)).await;
        let backup = world.back_up();
        world.client().write(&world.replicas[0], set("later", "booked")).await.unwrap();
        sleep(secs(30)).await;
        world.nodes().for_each(Node::kill);
        sleep(secs(1)).await;
        world.put_back_old_manifest(&backup);
        world.fail_requests(RequestKind::List, Failure::Hang);
        world.replicas[0].start();
        expect(world, secs(10), "it has stopped", || world.tally().halts > 0).await?;
        assert!(world.has_alarm_about(ObjectKey::Manifest));
        Ok(())
    });
}

#[test]
fn a_replica_that_was_paused_since_an_old_manifest_does_not_believe_it() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        london.pause();
        sleep(secs(2)).await;
        let backup = world.back_up();
        world.client().write(us_east, set("later", "booked")).await.unwrap();
        sleep(secs(40)).await;
        world.put_back_old_manifest(&backup);
        london.resume();
        sleep(secs(20)).await;

        world.recover_from_old_manifest().await?;
        all_ready(world).await?;
        assert!(shows(world, london, "later").await);
        world.quiesce().await
    });
}

/// The old manifest would verify a 404 for a tide that was swept long ago. The send times of the
/// later tides would then carry that false age forward.
#[test]
fn a_replica_that_starts_on_an_old_manifest_during_its_repair_tells_its_true_age() {
    let mut plan = short_timers();
    plan.settings.snapshot_every = secs(16);
    run_scenario(plan, async |world| {
        let sydney = &regions(world)[2];
        all_ready(world).await?;
        let backup = world.back_up();
        sleep(secs(20)).await;
        let folded = world.manifest().header.tide;
        expect(world, secs(20), "it folds", || world.manifest().header.tide > folded).await?;
        sleep(secs(15)).await;
        world.nodes().for_each(Node::kill);
        sleep(secs(1)).await;
        world.put_back_old_manifest(&backup);

        // It has read the old manifest twice when it learns of the copies.
        let is_pointer =
            |it: &Request| matches!(it, Request::Get { key: ObjectKey::NewestCopy, .. });
        sydney.delay_answers(secs(3), is_pointer);
        sydney.start();
        sleep(millis(1_500)).await;
        world.repair().await.unwrap();
        sydney.pause();
        sydney.reconnect();
        // A compactor would fold the later tides at once.
        world.replicas[0].start();
        let _clients = Workload::default().start(world);
        sleep(secs(8)).await;
        sydney.resume();
        for _ in 0..500 {
            sleep(millis(20)).await;
            world.client().read(sydney, Vec::new(), Pull::None).await.ok();
        }
        assert!(sydney.is_ready() && world.tally().halts == 0);
        Ok(())
    });
}

fn restart_on_an_old_manifest(hinder: fn(&World)) {
    // The tides that follow the old manifest may or may not have been swept.
    for age in [secs(3), secs(40)] {
        run_scenario(short_timers(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            let backup = world.back_up();
            world.client().write(us_east, set("later", "booked")).await.unwrap();
            sleep(age).await;
            world.nodes().for_each(Node::kill);
            sleep(secs(1)).await;
            world.put_back_old_manifest(&backup);
            hinder(world);
            world.nodes().for_each(Node::start);
            sleep(secs(20)).await;
            assert!(!world.replicas.iter().any(Node::is_ready) && world.alarms() > 0);

            world.heal();
            world.recover_from_old_manifest().await?;
            all_ready(world).await?;
            assert!(shows(world, london, "later").await);
            world.quiesce().await?;
            world.is_intact().await
        });
    }
}

#[test]
fn a_replica_that_waits_behind_a_seal_which_was_rolled_back_stops() {
    let settings = Settings { snapshot_every: secs(120), ..short_timers().settings };
    run_scenario(Plan { settings, ..short_timers() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        [first, us_east, sydney].into_iter().for_each(Node::kill);
        sleep(millis(200)).await;
        let backup = world.back_up();
        second.pause_at(true, seals_term).await;
        sleep(secs(1)).await;
        // It has followed the seal. The first tides after that are undone, and later ones are not.
        london.pause();
        second.resume();
        sleep(secs(1)).await;
        world.restore_carelessly(&backup);
        sleep(secs(3)).await;
        second.kill();

        us_east.start();
        sleep(secs(8)).await;
        london.resume();
        outdated_processes_stop(world).await
    });
}

#[test]
fn a_compactor_of_the_old_database_deletes_nothing_of_the_new_one() {
    run_scenario(short_timers(), async |world| {
        let [old, new] = &world.compactors[..] else { unreachable!() };
        new.kill();
        let clients = Workload::default().start(world);
        sleep(secs(8)).await;
        // It has decided what to delete, and the new database will have segments of those numbers.
        let deletes_segments = |request: &Request| matches!(request, Request::Delete(keys) if keys.iter().any(|key| matches!(key, ObjectKey::Segment(_))));
        old.pause_at(false, deletes_segments).await;
        world.replicas.iter().for_each(Node::kill);
        world.empty_bucket();
        world.init();

        // Only replicas gather, so every segment stays needed.
        world.replicas.iter().for_each(Node::start);
        sleep(secs(20)).await;
        old.resume();
        outdated_processes_stop(world).await?;
        drop(clients);
        world.quiesce().await?;
        world.is_intact().await
    });
}

#[test]
fn a_replica_of_the_old_database_stores_nothing_in_the_new_one() {
    run_scenario(short_timers(), async |world| {
        let [old, london, _] = regions(world);
        all_ready(world).await?;
        world.client().write(old, set("S1", "booked")).await.unwrap();
        old.cut_off(Cut { reads: false, writes: true, silent: false });
        let mut client = world.client();
        client.timeout = millis(300);
        client.write(old, set("in hand", "booked")).await.unwrap_err();
        old.pause();
        old.reconnect();
        world.nodes().filter(|node| node.name() != old.name()).for_each(Node::kill);
        world.empty_bucket();
        world.init();

        world.nodes().for_each(Node::start);
        sleep(secs(3)).await;
        old.resume();
        outdated_processes_stop(world).await?;
        let clients = Workload::default().start(world);
        sleep(secs(5)).await;
        assert!(!shows(world, london, "in hand").await);
        drop(clients);
        world.quiesce().await
    });
}

/// It has read the manifest within `keep`, so only its look before a swap finds the newer copy
/// (rule X5).
#[test]
fn a_standby_that_never_read_the_newer_manifest_stops_at_an_old_one() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(5)).await;
        let name = world.manifest().compactor.clone();
        let compactor = world.compactors.iter().find(|it| it.name() == name).unwrap();
        let others = || world.nodes().filter(|it| it.name() != name);
        others().for_each(Node::pause);
        sleep(secs(3)).await;
        let (backup, next) = (world.back_up(), world.manifest().generation + 1);
        let has_copy = || world.objects().contains(&ObjectKey::ManifestCopy(next));
        expect(world, secs(30), "a newer manifest has its copy", has_copy).await?;
        compactor.kill();
        world.put_back_old_manifest(&backup);
        others().for_each(Node::resume);

        sleep(secs(30)).await;
        world.recover_from_old_manifest().await
    });
}

/// The tides after the old manifest are swept, so their first slot looks like the end of the log.
/// The pointer to the newest copy is old too, and only a listing shows the truth.
#[test]
fn a_process_that_resumes_alone_on_an_old_manifest_begins_no_second_history() {
    for is_replica in [true, false] {
        run_scenario(short_timers(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            sleep(secs(3)).await;
            let absent = if is_replica { london } else { gatherer(world) };
            absent.pause();
            sleep(millis(200)).await;
            let backup = world.back_up();
            world.client().write(us_east, set("later", "booked")).await.unwrap();
            let clients = Workload::default().start(world);
            sleep(secs(40)).await;
            drop(clients);
            world.nodes().filter(|it| it.name() != absent.name()).for_each(Node::kill);
            sleep(secs(1)).await;
            world.put_back_old_manifest(&backup);
            world.put_back_old_object(&backup, ObjectKey::NewestCopy);
            absent.resume();
            sleep(secs(30)).await;

            world.recover_from_old_manifest().await?;
            world.nodes().for_each(Node::start);
            all_ready(world).await?;
            assert!(shows(world, london, "later").await);
            Ok(())
        });
    }
}
