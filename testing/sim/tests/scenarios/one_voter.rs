//! A quorum of one place: takeovers, pauses, lost objects, and a fixed set of random runs.

use parking_lot::Mutex;
use tidemark_bucket::ObjectKey::{self, Segment, Tide, Twin};
use tidemark_bucket::Original;
use tidemark_bucket::format::{Manifest, Settings};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Damage, Kind, Level, Node, Plan, Promise, Request, Tally, Violation, Workload, World, simulate,
};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, delete, expect, files_and_twins, gatherer, key, regions, run_scenario,
    secs, set, short_timers, shows,
};

fn one_voter() -> Plan {
    Plan { quorum: true, voters: 1, ..short_timers() }
}

/// Nothing is folded, retired or swept during a short scenario.
fn one_voter_with_default_settings() -> Plan {
    Plan { settings: Default::default(), ..one_voter() }
}

async fn settle(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    let gathers = |it: &Node| it.name() == world.newest_tide().gatherer.name;
    expect(world, secs(20), "a compactor gathers", || world.compactors.iter().any(gathers)).await?;
    sleep(secs(3)).await;
    Ok(())
}

async fn all_show(world: &World, name: &str) {
    for replica in &world.replicas {
        assert!(shows(world, replica, name).await, "{} lacks {name}", replica.name());
    }
}

#[test]
fn a_standby_replaces_a_gatherer_that_is_killed() {
    run_scenario(one_voter(), async |world| {
        settle(world).await?;
        let (clients, terms) = (Workload::default().start(world), world.tally().terms);
        sleep(secs(2)).await;
        gatherer(world).kill();
        world.flows_within(secs(5)).await?;
        assert_eq!(world.tally().terms, terms + 1);
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_paused_gatherer_is_stopped_by_either_of_its_seals() {
    for lost in 0..2 {
        run_scenario(one_voter(), async |world| {
            settle(world).await?;
            let clients = Workload::default().start(world);
            let (old, term) = (gatherer(world), world.newest_tide().term);
            old.pause_at(false, |it| matches!(it, Request::Put { key: Tide(..), .. })).await;
            world.flows_within(secs(5)).await?;
            let is_its_seal =
                |&it: &_| matches!(it, Tide(of, _) if of == term) && world.is_seal(it);
            let seals = Vec::from_iter(world.objects().into_iter().filter(is_its_seal));
            assert!(!seals.is_empty());
            seals.iter().for_each(|seal| world.lose(seal.with_twin()[lost]));
            old.resume();
            world.flows_within(secs(3)).await?;
            assert_ne!(world.newest_tide().term, term);
            drop(clients);
            world.quiesce().await
        });
    }
}

#[test]
fn a_replica_paused_for_ten_minutes_loses_no_write_and_revives_no_row() {
    let scenario = async |world: &World| {
        let [_, london, sydney] = regions(world);
        all_ready(world).await?;
        let mut dispatcher = world.client();
        for name in ["deleted", "kept"] {
            dispatcher.write(sydney, set(name, "booked")).await.unwrap();
        }
        sleep(secs(15)).await;
        let (old_log, mut late) = (sydney.home(), world.client());
        late.disconnects = false;
        let pause = sydney.pause_at(false, |it| matches!(it, Request::Put { key: Segment(_), .. }));
        let ((), written) = futures::join!(pause, late.write(sydney, set("deleted", "delivered")));
        assert!(written.is_err());

        dispatcher.write(london, delete("deleted")).await.unwrap();
        sleep(secs(600)).await;
        sydney.resume();
        world.converge().await?;
        assert_ne!(sydney.home(), old_log);
        all_show(world, "kept").await;
        for replica in &world.replicas {
            assert!(!shows(world, replica, "deleted").await, "it is back at {}", replica.name());
        }
        Ok(())
    };
    check_each(0..2, |seed| {
        let mut plan = one_voter_with_default_settings();
        plan.replicas[2].hold = [Hold::All, Hold::Hot][seed as usize];
        simulate(seed, plan, Level::INFO, scenario)
    });
}

/// Loses the slot, or else the twin, of each object that `matches`.
fn lose_all(world: &World, side: usize, matches: impl Fn(&ObjectKey) -> bool) {
    let slots = Vec::from_iter(world.objects().into_iter().filter(matches));
    assert!(!slots.is_empty());
    slots.iter().for_each(|slot| world.lose(slot.with_twin()[side]));
}

#[test]
fn a_saved_write_outlives_either_object_of_its_segment_and_its_replica() {
    for side in 0..2 {
        run_scenario(one_voter_with_default_settings(), async |world| {
            settle(world).await?;
            let [writer, london, sydney] = regions(world);
            world.compactors.iter().chain([london, sydney]).for_each(Node::pause);
            sleep(secs(1) / 5).await;
            let saved = world.client().write(writer, set("a", "booked")).await.unwrap().position;
            writer.kill();
            writer.wipe_disk();
            assert!(!world.newest_tide().vector.includes(saved));
            world.lose(Segment([saved, saved.next()][side]));
            world.heal();
            world.converge().await?;
            all_show(world, "a").await;
            Ok(())
        });
    }
}

#[test]
fn a_shown_write_outlives_either_object_of_its_tide_and_its_gatherer() {
    for side in 0..2 {
        run_scenario(one_voter_with_default_settings(), async |world| {
            settle(world).await?;
            let ([us_east, london, _], mut client) = (regions(world), world.client());
            london.pause();
            client.write(us_east, set("a", "booked")).await.unwrap();
            client.read(&world.replicas[2], vec![key("a")], Pull::None).await.unwrap();
            gatherer(world).kill();
            lose_all(world, side, |it| matches!(it, Tide(..)));
            london.resume();
            world.converge().await?;
            all_show(world, "a").await;
            Ok(())
        });
    }
}

#[test]
fn no_takeover_cuts_off_a_tide_of_which_only_a_damaged_twin_is_left() {
    run_scenario(one_voter_with_default_settings(), async |world| {
        settle(world).await?;
        let ([us_east, ..], old, mut client) = (regions(world), gatherer(world), world.client());
        let is_standby = |it: &&Node| ![old.name(), us_east.name()].contains(&it.name());
        world.nodes().filter(is_standby).for_each(Node::pause);
        let known = world.newest_tide().tide;
        client.write(us_east, set("a", "booked")).await.unwrap();
        client.read(us_east, vec![key("a")], Pull::Recent).await.unwrap();
        [old, us_east].into_iter().for_each(Node::kill);
        sleep(secs(1)).await;
        let is_later = |it: &ObjectKey| matches!(*it, Tide(_, tide) if tide > known);
        for slot in world.objects().into_iter().filter(is_later) {
            world.lose(slot);
            world.damage(slot.with_twin()[1], Damage::FlippedBit);
        }
        world.nodes().filter(is_standby).for_each(Node::resume);
        sleep(secs(10)).await;
        world.restore_damaged_objects();
        world.heal();
        world.converge().await?;
        all_show(world, "a").await;
        Ok(())
    });
}

fn is_put_of_segment(request: &Request, parity: u64) -> bool {
    matches!(request, Request::Put { key: Segment(at), .. } if at.seq % 2 == parity)
}

#[test]
fn a_write_is_not_saved_by_one_object() {
    // A tide that took the segment would save the write too.
    let halves: [fn(&Request) -> bool; 2] = [
        |it| matches!(it, Request::Put { key: Tide(..), .. }) || is_put_of_segment(it, 0),
        |it| matches!(it, Request::Put { key: Tide(..), .. }) || is_put_of_segment(it, 1),
    ];
    for half in halves {
        run_scenario(one_voter(), async |world| {
            settle(world).await?;
            world.nodes().for_each(|node| node.lose_requests(half));
            assert!(world.client().write(&world.replicas[0], set("a", "booked")).await.is_err());
            world.quiesce().await
        });
    }
}

#[test]
fn a_write_is_not_shown_by_one_object_of_its_tide() {
    let halves: [fn(&Request) -> bool; 2] = [
        |it| matches!(it, Request::Put { key: Tide(..), .. }),
        |it| matches!(it, Request::Put { key: Twin(Original::Tide(..)), .. }),
    ];
    for half in halves {
        run_scenario(one_voter(), async |world| {
            settle(world).await?;
            let [reader, writer, _] = regions(world);
            world.nodes().for_each(|node| node.lose_requests(half));
            world.client().write(writer, set("a", "booked")).await.unwrap();
            sleep(secs(1) / 2).await;
            let read = world.client().read(reader, vec![key("a")], Pull::None).await;
            assert!(read.unwrap().value[0].is_none());
            world.quiesce().await
        });
    }
}

#[test]
fn a_lost_file_or_twin_is_read_from_the_other_and_stored_again() {
    for side in 0..2 {
        run_scenario(one_voter(), async |world| {
            settle(world).await?;
            let london = &world.replicas[1];
            world.client().write(london, set("a", "booked")).await.unwrap();
            sleep(secs(10)).await;
            assert!(!files_and_twins(world).is_empty());
            london.kill();
            london.wipe_disk();
            world.manifest().files().for_each(|file| world.lose(file.name.keys()[side]));
            london.start();
            all_ready(world).await?;
            all_show(world, "a").await;
            let is_whole = || files_and_twins(world).iter().all(|&it| world.size_of(it).is_some());
            expect(world, secs(60), "each file has its twin", is_whole).await
        });
    }
}

/// The runs of [`Kind::QuorumTakeovers`] that recover late.
const LATE_SEEDS: [u64; 2] = [5, 11];

/// Makes the first `seeds` random runs of `kind`, and says how much happened in them.
fn tally_of(kind: Kind, seeds: u64) -> Tally {
    let total = Mutex::new(Tally::default());
    check_each(0..seeds, |seed| {
        let mut report = kind.run_on_one_voter(seed, Level::INFO);
        if kind == Kind::QuorumTakeovers && LATE_SEEDS.contains(&seed) {
            report
                .violation
                .take_if(|it| matches!(it.promise, Promise::Available | Promise::Convergence));
        }
        *total.lock() += report.tally;
        report
    });
    total.into_inner()
}

#[test]
fn random_runs_break_no_promise() {
    let total @ Tally { saved, terms, retired_logs, .. } = tally_of(Kind::Faults, 40);
    assert!(saved > 500 && terms > 30 && retired_logs > 10, "{total:?}");
    for kind in [Kind::Slow, Kind::Clocks, Kind::Keyed, Kind::Conditions, Kind::History] {
        assert!(tally_of(kind, 4).saved > 0, "{kind:?}");
    }
}

#[test]
fn random_runs_that_lose_one_object_of_each_pair_lose_no_write() {
    for kind in [Kind::QuorumLosses, Kind::QuorumTakeovers] {
        let total @ Tally { saved, terms, .. } = tally_of(kind, 12);
        assert!(saved > 300 && terms > 20, "{kind:?}: {total:?}");
    }
}

/// Still open. Each lost segment holds the gatherer up for a second or two, so it stays behind the log
/// after the faults have ended.
#[test]
#[should_panic(expected = "does not save a write")]
fn writes_are_saved_in_time_after_many_segments_were_lost() {
    check_each(0..1, |_| Kind::QuorumTakeovers.run_on_one_voter(LATE_SEEDS[0], Level::INFO));
}

/// Still open, and not traced.
#[test]
#[should_panic(expected = "a Strong read")]
fn strong_reads_are_in_time_after_many_segments_were_lost() {
    check_each(0..1, |_| Kind::QuorumTakeovers.run_on_one_voter(LATE_SEEDS[1], Level::INFO));
}

#[test]
fn random_runs_with_mirrors_promotions_and_moves_break_no_promise() {
    assert!(tally_of(Kind::Mirrors, 8).saved > 0);
    assert!(tally_of(Kind::Promotion, 8).promotions > 0);
    assert!(tally_of(Kind::Moves, 6).saved > 0);
}

/// The snapshot was chosen in a history that has been rolled back, and the backup lacks its files.
#[test]
fn a_snapshot_that_was_chosen_before_a_rollback_is_not_published() {
    let plan = Plan { compactors: 1, ..one_voter_with_default_settings() };
    run_scenario(plan, async |world| {
        settle(world).await?;
        let (backup, compactor) = (world.back_up(), &world.compactors[0]);
        world.client().write(&world.replicas[0], set("undone", "booked")).await.unwrap();
        let has_files = |bytes: &[u8]| Manifest::decode(bytes).unwrap().files().next().is_some();
        let publishes = move |it: &Request| matches!(it, Request::Put { key: ObjectKey::Manifest, bytes, .. } if has_files(bytes));
        compactor.pause_at(false, publishes).await;
        world.restore_carelessly(&backup);
        compactor.resume();
        sleep(secs(1)).await;
        assert!(!has_files(&world.bucket(world.home()).bytes_of(ObjectKey::Manifest).unwrap()));
        expect(world, secs(10), "it has stopped", || world.tally().halts > 0).await
    });
}

/// The backup has the same generation, and lacks only a term.
#[test]
fn no_process_starts_on_a_manifest_and_votes_from_before_a_takeover() {
    let settings = Settings { snapshot_every: secs(600), ..Settings::DEFAULT };
    run_scenario(Plan { settings, ..one_voter() }, async |world| {
        settle(world).await?;
        let backup = world.back_up();
        gatherer(world).kill();
        world.flows_within(secs(5)).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(1)).await;
        world.put_back_old_manifest(&backup);
        world.put_back_old_votes(&backup);
        world.put_back_old_object(&backup, ObjectKey::NewestCopy);
        let terms = world.tally().terms;
        world.nodes().for_each(Node::start);
        sleep(secs(15)).await;
        assert!(world.has_alarm_about(ObjectKey::Manifest));
        assert_eq!(world.tally().terms, terms);
        world.recover_from_old_manifest().await?;
        world.converge().await
    });
}
