//! Named snapshots, the history, and watches that resume from it.

use std::collections::BTreeSet;

use tidemark_admin::Error;
use tidemark_admin::history::At;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{PlaceList, Segment, Settings, Slot};
use tidemark_crdt::RowValue;
use tidemark_sim::{Damage, Effect, Node, PartialFault, Plan, Region, Request, Violation, World};
use tokio::time::sleep;

use crate::{all_ready, delete, expect, millis, run_scenario, secs, set, short_timers};

const HOUR: u64 = 3600;

async fn write(world: &World, name: &str, status: &str) {
    world.client().write(&world.replicas[0], set(name, status)).await.unwrap();
}

fn status_in(rows: &[RowValue], name: &str) -> Option<String> {
    let row = rows.iter().find(|row| row.table == "shipments" && row.key == name)?;
    Some(row.registers["status"].as_str().trim_matches('"').into())
}

async fn status_at(world: &World, at: At, name: &str) -> Option<String> {
    status_in(&world.restore_at(at).await.unwrap(), name)
}

fn snapshot(name: &str) -> At {
    At::Snapshot(name.into())
}

fn compacting(world: &World) -> &Node {
    let is_compacting = |it: &&Node| it.compactor_status().is_some_and(|it| it.compacting);
    world.compactors.iter().find(is_compacting).unwrap()
}

/// Makes the snapshot `old` of a row, and then replaces every file that it needs.
async fn outdated_snapshot(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    write(world, "S1", "booked").await;
    sleep(secs(30)).await;
    // Nobody folds this write before the snapshot is made, so that needs a pack.
    world.compactors.iter().for_each(Node::kill);
    write(world, "S2", "booked").await;
    world.create_snapshot("old").await.unwrap();
    world.compactors.iter().for_each(Node::start);
    write(world, "S1", "lost").await;
    sleep(secs(40)).await;
    assert!(world.history_files().len() >= 3, "a pin, a pack and a file");
    Ok(())
}

#[test]
fn a_snapshot_outlives_its_files_and_a_drop_frees_them() {
    run_scenario(short_timers(), async |world| {
        outdated_snapshot(world).await?;
        world.compactors.iter().for_each(Node::restart);
        sleep(secs(20)).await;
        assert_eq!(status_at(world, snapshot("old"), "S1").await.unwrap(), "booked");

        let kept = world.history_files();
        world.drop_snapshot("old").await.unwrap();
        let is_gone = || kept.iter().all(|file| !world.objects().contains(&file.key()));
        expect(world, secs(10), "its files are swept", is_gone).await?;
        assert!(matches!(world.restore_at(snapshot("old")).await, Err(Error::Refused(_))));
        world.quiesce().await
    });
}

#[test]
fn a_snapshot_has_the_saved_writes_that_nobody_has_gathered() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::kill);
        write(world, "S1", "booked").await;
        world.replicas.iter().for_each(Node::kill);
        world.create_snapshot("last").await.unwrap();
        assert_eq!(status_at(world, snapshot("last"), "S1").await.unwrap(), "booked");
        world.quiesce().await?;
        world.restores_everything().await
    });
}

#[test]
fn a_snapshot_that_is_stored_slowly_pins_no_manifest_that_has_been_replaced() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let writer = world.clone();
        let writing = world.spawn(async move {
            for round in 0..200 {
                write(&writer, "S1", &round.to_string()).await;
            }
        });
        sleep(secs(3)).await;
        // The command comes to its swap only after the files of its first pin have been swept.
        let stores_file = |it: &Request| matches!(it, Request::Put { key: ObjectKey::File(_), .. });
        let effect = Effect::Late(millis(3_500));
        let late = PartialFault { kind: None, prefix: "", min_size: 0, share: 1.0, effect };
        let delay = world.impair_operator(stores_file, late, secs(20));
        futures::join!(world.create_snapshot("slow"), delay).0.unwrap();
        drop(writing);
        world.quiesce().await?;
        world.restores_everything().await
    });
}

#[test]
fn a_sweeper_that_cannot_read_a_pin_deletes_none_of_its_files_but_goes_on_with_later_ones() {
    run_scenario(short_timers(), async |world| {
        outdated_snapshot(world).await?;
        let pin = world.manifest().history.pins[0].file.name;
        world.compactors.iter().for_each(Node::kill);
        pin.keys().into_iter().for_each(|key| world.damage(key, Damage::Truncation));
        world.compactors.iter().for_each(Node::start);
        sleep(secs(10)).await;
        write(world, "S3", "booked").await;
        let later = || world.manifest().files().map(|file| file.name).max().unwrap();
        let first = later();
        expect(world, secs(10), "it is folded", || later() != first).await?;
        let replaced = ObjectKey::File(later());
        write(world, "S3", "shipped").await;
        expect(world, secs(60), "it is swept", || !world.objects().contains(&replaced)).await?;
        world.quiesce().await?;
        world.restores_everything().await
    });
}

#[test]
fn a_delete_that_lands_after_a_snapshot_was_made_costs_it_nothing() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        write(world, "S1", "booked").await;
        sleep(secs(5)).await;
        let (first, rewrite) = (compacting(world), write(world, "S1", "shipped"));
        let deletes_file = |it: &Request| matches!(it, Request::Delete(keys) if matches!(keys[0], ObjectKey::File(_)));
        futures::join!(first.pause_at(false, deletes_file), rewrite);
        world.create_snapshot("meanwhile").await.unwrap();
        write(world, "S1", "lost").await;
        sleep(secs(40)).await;
        first.resume();
        world.quiesce().await?;
        assert_eq!(status_at(world, snapshot("meanwhile"), "S1").await.unwrap(), "shipped");
        Ok(())
    });
}

#[test]
fn any_moment_within_the_history_is_restored_and_an_earlier_one_is_refused() {
    run_scenario(short_timers(), async |world| {
        world.set_history(secs(40)).await.unwrap();
        all_ready(world).await?;
        let (mut times, mut in_takeovers) = (Vec::new(), Vec::new());
        for round in 0..40 {
            let ops = set("S1", &round.to_string());
            let saved = world.client().write(&world.replicas[0], ops).await.unwrap();
            sleep(millis(700)).await;
            let rest_of_round = sleep(millis(1_300));
            // A moment may lack the writes that wait for a takeover.
            if round % 13 == 6 {
                let is_gathered = || world.newest_tide().vector.includes(saved.position);
                in_takeovers.push((world.true_time_ms(), round, is_gathered()));
                expect(world, secs(1), "the write is gathered", is_gathered).await?;
            }
            times.push(world.true_time_ms());
            rest_of_round.await;
            if round % 13 == 5 {
                compacting(world).restart();
            }
        }
        world.nodes().for_each(Node::kill);
        let now_ms = world.true_time_ms();
        for (round, time_ms) in times.into_iter().enumerate() {
            match world.restore_at(At::Time(time_ms)).await {
                Ok(rows) => assert_eq!(status_in(&rows, "S1"), Some(round.to_string())),
                Err(Error::NotKept(_)) => assert!(now_ms - time_ms > 40_000, "round {round}"),
                Err(error) => panic!("{error}"),
            }
        }
        assert!((20..36).contains(&world.tally().restores), "{:?}", world.tally());
        for (time_ms, round, was_gathered) in in_takeovers {
            let rows = match world.restore_at(At::Time(time_ms)).await {
                Err(Error::NotKept(_)) if now_ms - time_ms > 40_000 => continue,
                rows => rows.unwrap(),
            };
            let found: i32 = status_in(&rows, "S1").unwrap().parse().unwrap();
            assert!(found == round || found == round - 1 && !was_gathered, "{found} in {round}");
        }
        world.quiesce().await
    });
}

#[test]
fn a_time_before_a_rows_expiry_still_has_the_row() {
    run_scenario(Plan { expire: true, compactors: 1, ..short_timers() }, async |world| {
        world.set_history(secs(HOUR)).await.unwrap();
        all_ready(world).await?;
        for name in ["S1", "S2", "S3", "S4"] {
            let ops = [set(name, "booked"), crate::expiry::expires_in(world, name, 5)].concat();
            world.client().write(&world.replicas[0], ops).await.unwrap();
            let sends_delete = |request: &Request| {
                let Request::Put { key: key @ ObjectKey::Segment(_), bytes, .. } = request else {
                    return false;
                };
                let slot = Slot::<Segment>::decode(*key, bytes.clone());
                matches!(slot, Ok(Slot::Filled(segment)) if !segment.writes.is_empty())
            };
            world.compactors[0].pause_at(false, sends_delete).await;
            // The reaper sends a delete sooner than this after it has stamped it.
            let before = At::Time(world.true_time_ms() - 250);
            world.compactors[0].resume();
            sleep(secs(3)).await;
            assert!(!crate::shows(world, &world.replicas[0], name).await);
            assert!(status_at(world, before, name).await.is_some(), "{name}");
        }
        world.quiesce().await
    });
}

#[test]
fn a_replica_that_folds_in_place_of_a_compactor_keeps_the_history_too() {
    run_scenario(Plan { long_backlog: 10, ..short_timers() }, async |world| {
        world.set_history(secs(HOUR)).await.unwrap();
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::kill);
        sleep(secs(10)).await;
        write(world, "S1", "booked").await;
        sleep(secs(3)).await;
        let tide = world.newest_tide().tide;
        write(world, "S1", "lost").await;
        expect(world, secs(60), "a replica folds", || world.manifest().header.tide > tide).await?;
        world.quiesce().await?;
        assert_eq!(status_at(world, At::Tide(tide), "S1").await.unwrap(), "booked");
        Ok(())
    });
}

#[test]
fn each_file_of_the_history_survives_its_loss_and_is_stored_again() {
    run_scenario(short_timers(), async |world| {
        world.set_history(secs(HOUR)).await.unwrap();
        outdated_snapshot(world).await?;
        let keys = Vec::from_iter(world.history_files().iter().map(|file| file.name.keys()));

        // With no compactor, a reader takes the twin, and `repair` stores the file again.
        world.compactors.iter().for_each(Node::kill);
        keys.iter().for_each(|&[file, _]| world.lose(file));
        world.restores_everything().await?;
        let named = BTreeSet::from_iter(world.verify().await.unwrap().iter().map(|it| it.key));
        assert_eq!(named, keys.iter().map(|&[file, _]| file).collect());
        world.repair().await.unwrap();
        world.is_intact().await?;

        world.compactors.iter().for_each(Node::start);
        keys.iter().for_each(|&[_, twin]| world.lose(twin));
        let are_back = || keys.iter().all(|&[_, twin]| world.has_equal_twin(twin));
        expect(world, secs(30), "the twins are restored", are_back).await?;
        world.quiesce().await
    });
}

#[test]
fn a_mirror_keeps_the_history_and_replaces_what_the_home_has_lost_of_it() {
    run_scenario(Plan { mirrors: true, ..short_timers() }, async |world| {
        world.set_history(secs(HOUR)).await.unwrap();
        outdated_snapshot(world).await?;
        let (files, mirror) = (world.history_files(), world.bucket(Region::Sydney));
        mirror.empty();
        let has_all = || files.iter().all(|file| mirror.objects().contains(&file.key()));
        expect(world, secs(40), "the mirror is filled again", has_all).await?;

        world.compactors.iter().for_each(Node::kill);
        files.iter().flat_map(|file| file.name.keys()).for_each(|key| world.lose(key));
        world.restores_everything().await?;
        world.compactors.iter().for_each(Node::start);
        let are_back = || files.iter().all(|file| world.has_equal_twin(file.key()));
        expect(world, secs(60), "the home has them again", are_back).await
    });
}

/// Changes and deletes rows, under many gatherers, while the watch is away. Then restarts every replica.
async fn resumes_after_downtime(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    write(world, "gone", "booked").await;
    let mut watcher = world.watcher(crate::key("S"));
    let mut all = world.watcher(tidemark_crdt::RowKey::prefix("shipments", "").unwrap());
    sleep(secs(5)).await;
    watcher.leave();
    all.leave();
    world.client().write(&world.replicas[0], delete("gone")).await.unwrap();
    for round in 0..20 {
        write(world, &format!("S{round}"), "booked").await;
        crate::gatherer(world).restart();
        sleep(secs(6)).await;
    }
    assert!(world.tally().terms > 17, "more terms than a lineage lists");
    world.replicas.iter().for_each(Node::wipe_disk);
    world.replicas.iter().for_each(Node::restart);
    all_ready(world).await?;
    for watcher in [&mut watcher, &mut all] {
        watcher.come_back(world);
        world.within(secs(30), tidemark_sim::Promise::Watch, || watcher.is_current()).await?;
        assert_eq!(watcher.resets(), 0);
    }
    Ok(())
}

#[test]
fn a_watch_resumes_from_the_history_on_a_replica_that_never_had_its_tides() {
    run_scenario(short_timers(), async |world| {
        world.set_history(secs(200)).await.unwrap();
        resumes_after_downtime(world).await
    });
}

/// Each watch leaves between two writes to one row, and misses more packs than one round takes.
#[test]
fn a_watch_resumes_within_a_pack_and_goes_through_several_rounds() {
    let settings = Settings { snapshot_every: secs(4), ..short_timers().settings };
    run_scenario(Plan { settings, ..short_timers() }, async |world| {
        world.set_history(secs(4 * HOUR)).await.unwrap();
        all_ready(world).await?;
        let mut watchers = Vec::from_iter((0..4).map(|_| world.watcher(crate::key("S"))));
        sleep(secs(10)).await;
        for (number, watcher) in watchers.iter_mut().enumerate() {
            write(world, &format!("S-twice-{number}"), "booked").await;
            sleep(secs(1)).await;
            watcher.leave();
            write(world, &format!("S-twice-{number}"), "lost").await;
        }
        for pack in 0..40 {
            write(world, &format!("S{pack}"), "booked").await;
            sleep(secs(5)).await;
        }
        world.replicas.iter().for_each(Node::wipe_disk);
        world.replicas.iter().for_each(Node::restart);
        all_ready(world).await?;
        for watcher in &mut watchers {
            watcher.come_back(world);
            world.within(secs(30), tidemark_sim::Promise::Watch, || watcher.is_current()).await?;
            assert_eq!(watcher.resets(), 0);
        }
        Ok(())
    });
}

#[test]
fn a_watch_resumes_from_the_tides_that_keep_has_left() {
    let settings = Settings { keep: secs(HOUR), ..short_timers().settings };
    run_scenario(Plan { settings, ..short_timers() }, resumes_after_downtime);
}

/// The keys are several times what the watches' memory holds, so each round ends at some key.
#[test]
fn watches_miss_no_key_when_their_rounds_do_not_fit_in_memory() {
    for (history, keep) in [(secs(HOUR), short_timers().settings.keep), (secs(0), secs(HOUR))] {
        let settings = Settings { keep, snapshot_every: secs(2), ..short_timers().settings };
        let mut plan = Plan { settings, ..short_timers() };
        plan.compaction.file_size = 1 << 20;
        run_scenario(plan, async |world| {
            world.set_history(history).await.unwrap();
            all_ready(world).await?;
            let mut watchers = Vec::from_iter((0..4).map(|_| world.watcher(crate::key("S"))));
            sleep(secs(10)).await;
            watchers.iter_mut().for_each(|watcher| watcher.leave());
            for rows in [900, 20, 300, 1, 600, 150] {
                let part = |_| format!("{:x}", world.rng().millis(0..=1 << 40).as_millis());
                let name = |_| format!("S{}", String::from_iter((0..40).map(part)));
                let ops = (0..rows).map(name).flat_map(|name| set(&name, "booked")).collect();
                world.client().write(&world.replicas[0], ops).await.unwrap();
                sleep(secs(3)).await;
            }
            sleep(secs(20)).await;
            world.replicas.iter().for_each(Node::wipe_disk);
            world.replicas.iter().for_each(Node::restart);
            all_ready(world).await?;
            watchers.iter_mut().for_each(|watcher| watcher.come_back(world));
            for watcher in &watchers {
                world
                    .within(secs(60), tidemark_sim::Promise::Watch, || watcher.is_current())
                    .await?;
                assert_eq!(watcher.resets(), 0);
            }
            Ok(())
        });
    }
}

#[test]
fn a_watch_resumes_from_the_history_of_a_quorum() {
    run_scenario(Plan { quorum: true, ..short_timers() }, async |world| {
        world.set_history(secs(HOUR)).await.unwrap();
        resumes_after_downtime(world).await
    });
}

#[test]
fn a_quorum_heals_its_history_and_then_restores_it_without_any_one_bucket() {
    for (emptied, destroyed) in
        [(0, 1), (1, 2), (2, 0)].map(|(a, b)| (Region::ALL[a], Region::ALL[b]))
    {
        run_scenario(Plan { quorum: true, ..short_timers() }, async |world| {
            world.set_history(secs(HOUR)).await.unwrap();
            outdated_snapshot(world).await?;
            let (files, place) = (world.history_files(), world.bucket(emptied));
            place.empty();
            let has_all = || files.iter().all(|file| place.objects().contains(&file.key()));
            let is_new = |list: &PlaceList| list.version > 0 && !list.is_moving();
            let is_replaced = || is_new(&world.manifest().places) && has_all();
            expect(world, secs(40), "the place is replaced and filled again", is_replaced).await?;
            world.bucket(destroyed).destroy(true);
            world.create_snapshot("new").await.unwrap();
            assert_eq!(status_at(world, snapshot("old"), "S1").await.unwrap(), "booked");
            world.restores_everything().await?;
            world.is_intact().await
        });
    }
}
