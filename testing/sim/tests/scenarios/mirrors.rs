//! Each region has a bucket, and Sydney's fails in some way.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::File;
use tidemark_bucket::format::TideId;
use tidemark_bucket::{ObjectKey, Task};
use tidemark_replica::{Error, Hold, Pull};
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Damage, Failure, Latency, Node, Partition, Plan, Region, ReplicaPlan, Request, RequestKind,
    Violation, World, large_write,
};
use tokio::time::{Instant, sleep, timeout};

use crate::cold_reads::{cold_row, hot_replicas, hundred_blocks};
use crate::{all_ready, expect, key, millis, run_scenario, secs, set};

/// No request from Sydney to the home is answered this soon.
const OCEAN: Duration = Duration::from_millis(200);

/// Replicas whose caches hold their indexes and few blocks, on a store with S3's latencies.
pub fn mirrored() -> Plan {
    let mut plan = Plan { latency: Latency::Cloud, ..hot_replicas(200_000) };
    plan.settings.keep = secs(5);
    plan
}

/// Stores a hundred blocks, and gives every region a place.
pub async fn three_places(world: &World) -> Result<(), Violation> {
    hundred_blocks(world).await?;
    world.set_places(&Region::ALL).await.unwrap();
    sleep(secs(3)).await;
    Ok(())
}

/// Writes in US-East until it is dropped, so that each manifest has a new file that most reads need.
pub fn keep_writing(world: &World) -> Task<()> {
    let (mut client, replica) = (world.client(), world.replicas[0].clone());
    world.spawn(async move {
        for number in 0.. {
            let ops = [set("a", &format!("{number}")), set("z", "sailing")].concat();
            client.write(&replica, ops).await.unwrap();
        }
    })
}

/// Makes `rate` cold reads a second in Sydney for `seconds`, and returns the time that each took.
pub async fn try_cold_reads(
    world: &World,
    rate: u64,
    seconds: u64,
) -> Vec<Result<Duration, Error>> {
    let read = async |number: u64| {
        sleep(millis(number * 1000 / rate)).await;
        let (began, rows) = (Instant::now(), vec![cold_row(number)]);
        world.client().read(&world.replicas[2], rows, Pull::None).await.map(|_| began.elapsed())
    };
    join_all((0..rate * seconds).map(read)).await
}

/// The times of twenty cold reads a second, which must all succeed. The shortest is first.
pub async fn cold_reads(world: &World, seconds: u64) -> Vec<Duration> {
    let reads = try_cold_reads(world, 20, seconds).await;
    let mut times = Vec::from_iter(reads.into_iter().map(Result::unwrap));
    times.sort();
    times
}

fn percentile(times: &[Duration], percent: usize) -> Duration {
    times[times.len() * percent / 100]
}

pub fn file_reads(world: &World, bucket: Region) -> u64 {
    world.bucket(bucket).traffic_from(Sydney).file_reads
}

/// Checks that nearly all of Sydney's cold reads stay in Sydney.
pub async fn reads_are_local(world: &World) {
    let before = [Sydney, UsEast].map(|it| file_reads(world, it));
    let times = cold_reads(world, 10).await;
    let [near, far] =
        [file_reads(world, Sydney) - before[0], file_reads(world, UsEast) - before[1]];
    assert!(near >= 100 && far * 25 <= near, "{near} reads in Sydney, and {far} at home");
    assert!(percentile(&times, 95) < OCEAN, "{times:?}");
}

pub fn files_in(world: &World, region: Region) -> BTreeSet<ObjectKey> {
    let objects = world.bucket(region).objects().into_iter();
    objects.filter(|key| matches!(key, ObjectKey::File(_))).collect()
}

/// Waits until the mirror in `region` has every file of the snapshot, and no other.
pub async fn is_exact(world: &World, region: Region) -> Result<(), Violation> {
    let named = || world.manifest().files().map(File::key).collect();
    expect(world, secs(30), "the mirror is exact", || files_in(world, region) == named()).await
}

/// The liveness phase, without its last step: this plan never merges the bottom run.
pub async fn converges(world: &World) -> Result<(), Violation> {
    world.heal();
    world.converge().await
}

/// The compactor that holds the epoch.
pub fn compacting(world: &World) -> &Node {
    let is_compacting = |it: &&Node| it.compactor_status().is_some_and(|it| it.compacting);
    world.compactors.iter().find(is_compacting).unwrap()
}

fn bottom_file(world: &World) -> File {
    world.manifest().files().next().unwrap().clone()
}

#[test]
fn cold_reads_stay_in_their_region_while_the_snapshot_changes() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let writing = keep_writing(world);
        // Each file then arrives well after the manifest that names it.
        world.bucket(Sydney).fail_requests(RequestKind::Put, Failure::Delay(millis(400)));
        let before = file_reads(world, UsEast);
        reads_are_local(world).await;
        assert!(file_reads(world, UsEast) <= before + 3, "new files are read before they arrive");
        assert_eq!(world.bucket(London).traffic_from(Sydney).requests, 0);
        drop(writing);
        is_exact(world, Sydney).await?;
        is_exact(world, London).await?;
        converges(world).await
    });
}

#[test]
fn a_mirror_that_is_emptied_or_rolled_back_fails_no_read_and_is_filled_again() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let (mirror, writing) = (world.bucket(Sydney), keep_writing(world));
        let backup = mirror.back_up();
        for harm in [&|| mirror.empty(), &|| mirror.roll_back(&backup)] as [&dyn Fn(); 2] {
            harm();
            let times = cold_reads(world, 8).await;
            assert!(percentile(&times, 98) < 3 * OCEAN, "{times:?}");
            reads_are_local(world).await;
        }
        drop(writing);
        is_exact(world, Sydney).await?;
        assert_eq!(world.alarms(), 0);
        converges(world).await
    });
}

#[test]
fn a_mirror_that_hangs_fails_or_is_slow_is_left_out_until_it_recovers() {
    for failure in [Failure::Hang, Failure::Error, Failure::Delay(secs(2))] {
        run_scenario(mirrored(), async |world| {
            three_places(world).await?;
            let (mirror, writing) = (world.bucket(Sydney), keep_writing(world));
            for kind in [RequestKind::Get, RequestKind::Put, RequestKind::List, RequestKind::Delete]
            {
                mirror.fail_requests(kind, failure);
            }
            let before = world.manifest();
            let first = cold_reads(world, 3).await;
            assert!(percentile(&first, 95) < secs(1), "{first:?}");
            let later = cold_reads(world, 37).await;
            assert!(percentile(&later, 90) < 2 * OCEAN, "{later:?}");

            let after = world.manifest();
            assert_eq!(after.epoch, before.epoch, "the compactor has given up its epoch");
            assert!(after.generation >= before.generation + 38, "publishing was delayed");
            drop(writing);
            is_exact(world, London).await?;
            mirror.heal();
            is_exact(world, Sydney).await?;
            cold_reads(world, 2).await;
            reads_are_local(world).await;
            assert_eq!(world.alarms(), 0);
            converges(world).await
        });
    }
}

#[test]
fn a_large_download_stays_with_its_mirror_only_while_its_bytes_flow() {
    let mut plan = mirrored();
    plan.replicas[2] = ReplicaPlan::roomy(Sydney, Hold::All);
    run_scenario(plan, async |world| {
        three_places(world).await?;
        let large = large_write(&key("large"), 2_000_000, world.rng());
        world.client().write(&world.replicas[0], large).await.unwrap();
        sleep(secs(15)).await;
        let replica = &world.replicas[2];
        for (bytes_per_second, falls_back) in [(700_000, false), (20_000, true)] {
            let before = file_reads(world, UsEast);
            replica.kill();
            replica.wipe_disk();
            replica.link_to(Sydney).set_bandwidth(Some(bytes_per_second));
            replica.start();
            sleep(secs(10)).await;
            assert_eq!(file_reads(world, UsEast) > before, falls_back);
            let read = world.client().read(replica, vec![cold_row(1)], Pull::None).await;
            assert!(!read.unwrap().cold, "the download is not complete");
        }
        Ok(())
    });
}

#[test]
fn a_mirror_that_cannot_be_listed_or_swept_still_gets_new_files() {
    for kind in [RequestKind::List, RequestKind::Delete] {
        run_scenario(mirrored(), async |world| {
            three_places(world).await?;
            let writing = keep_writing(world);
            world.bucket(Sydney).fail_requests(kind, Failure::Hang);
            sleep(secs(20)).await;
            reads_are_local(world).await;
            drop(writing);
            world.bucket(Sydney).heal();
            is_exact(world, Sydney).await
        });
    }
}

#[test]
fn the_readers_of_a_throttled_mirror_move_only_their_share_to_the_home() {
    // Each of sixty replicas may move fifty reads a second.
    let mut plan = mirrored();
    plan.replicas.resize(60, plan.replicas[0]);
    run_scenario(plan, async |world| {
        three_places(world).await?;
        world.bucket(Sydney).throttle(Partition { writes: 1000, reads: 30 });
        let few = try_cold_reads(world, 45, 8).await;
        assert!(few.iter().all(Result::is_ok), "{few:?}");

        let before = file_reads(world, UsEast);
        let many = try_cold_reads(world, 600, 8).await;
        let moved = (file_reads(world, UsEast) - before) / 8;
        assert!((30..120).contains(&moved), "{moved} reads a second have moved");
        assert!(many.iter().all(|it| matches!(it, Ok(_) | Err(Error::Overloaded))), "{many:?}");
        Ok(())
    });
}

#[test]
fn a_throttled_mirror_causes_no_refusal_of_a_few_reads_that_wait_for_one_index() {
    let mut plan = mirrored();
    plan.replicas[2].memory = 2_000;
    run_scenario(plan, async |world| {
        three_places(world).await?;
        world.bucket(Sydney).throttle(Partition { writes: 1000, reads: 5 });
        let reads = try_cold_reads(world, 100, 8).await;
        assert_eq!(reads.iter().find(|it| it.is_err()), None);
        Ok(())
    });
}

#[test]
fn a_damaged_file_in_a_mirror_is_read_at_home_and_restored_by_its_reader() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        world.compactors.iter().for_each(Node::kill);
        for damage in [Damage::ZeroedBlock, Damage::Truncation] {
            world.bucket(Sydney).damage(bottom_file(world).key(), damage);
            cold_reads(world, 10).await;
            reads_are_local(world).await;
        }
        assert_eq!(world.alarms(), 0);
        Ok(())
    });
}

#[test]
fn what_a_mirror_loses_or_damages_is_restored_although_nobody_reads_it() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let (mirror, file) = (world.bucket(Sydney), bottom_file(world).key());
        mirror.damage(ObjectKey::Manifest, Damage::ZeroedBlock);
        sleep(secs(10)).await;
        mirror.lose(file);
        is_exact(world, Sydney).await?;
        mirror.damage(file, Damage::FlippedBit);
        let is_copy = move |it: &Request| matches!(it, Request::Put { key, .. } if *key == file);
        timeout(secs(15), compacting(world).pause_at(true, is_copy)).await.expect("a new copy");
        compacting(world).resume();
        sleep(secs(1)).await;
        reads_are_local(world).await;
        converges(world).await
    });
}

#[test]
fn a_file_that_the_home_loses_with_its_twin_comes_back_from_a_mirror() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let file = bottom_file(world);
        file.name.keys().into_iter().for_each(|key| world.lose(key));
        world.client().read(&world.replicas[0], vec![cold_row(1)], Pull::None).await.unwrap();
        let is_back = || world.size_of(file.key()).is_some() && world.has_equal_twin(file.key());
        expect(world, secs(10), "it is restored", is_back).await?;
        assert!(world.has_alarm_about(file.key()));
        converges(world).await
    });
}

#[test]
fn a_mirror_that_falls_behind_keeps_a_whole_snapshot() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
        sleep(secs(15)).await;
        is_exact(world, Sydney).await?;
        let whole = files_in(world, Sydney);
        world
            .bucket(Sydney)
            .link()
            .impair(tidemark_sim::PartialFault::denying(RequestKind::Put, "snapshots/"));
        let _writing = keep_writing(world);
        sleep(secs(40)).await;
        assert!(!files_in(world, UsEast).is_superset(&whole));
        assert_eq!(files_in(world, Sydney), whole);
        Ok(())
    });
}

#[test]
fn mirrors_that_the_operator_gives_up_follow_a_home_that_is_restored_from_a_backup() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let (backup, writing) = (world.back_up(), keep_writing(world));
        // The lost history has several epochs, and more generations than the checks below take.
        for _ in 0..4 {
            world.compactors.iter().for_each(Node::restart);
            sleep(secs(20)).await;
        }
        drop(writing);
        world.restore(&backup).await;
        [London, Sydney].iter().for_each(|&it| world.bucket(it).lose(ObjectKey::Manifest));
        world.nodes().for_each(Node::start);
        sleep(secs(8)).await;
        is_exact(world, Sydney).await?;
        reads_are_local(world).await;
        converges(world).await
    });
}

#[test]
fn a_mirror_gets_the_tides_that_it_has_missed() {
    let mut plan = mirrored();
    plan.settings.keep = secs(300);
    run_scenario(plan, async |world| {
        three_places(world).await?;
        let (mirror, writing) = (world.bucket(Sydney), keep_writing(world));
        let tides_in = |region| {
            let objects = world.bucket(region).objects().into_iter();
            BTreeSet::from_iter(objects.filter(|key| matches!(key, ObjectKey::Tide(..))))
        };
        let before = tides_in(UsEast);
        mirror.fail_requests(RequestKind::Put, Failure::Delay(secs(600)));
        sleep(secs(3)).await;
        mirror.heal();
        let missed = &tides_in(UsEast) - &before;
        assert!(missed.len() > 2 && !missed.is_subset(&tides_in(Sydney)));
        expect(world, secs(8), "it has them", || missed.is_subset(&tides_in(Sydney))).await?;
        drop(writing);
        converges(world).await
    });
}

#[test]
fn a_mirror_gets_the_tides_that_a_dead_gatherer_has_not_sent() {
    let mut plan = Plan { mirrors: true, ..Plan::default() };
    plan.settings.snapshot_every = secs(60);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let (mirror, writing) = (world.bucket(Sydney), keep_writing(world));
        let tides_in = |region| {
            let (objects, newest) = (world.bucket(region).objects(), world.newest_tide());
            let is_unfolded = |tide| tide > world.manifest().header.tide;
            BTreeSet::from_iter(objects.into_iter().filter(|key| {
                matches!(*key, ObjectKey::Tide(term, tide)
                    if is_unfolded(tide) && newest.descends_from(TideId { term, tide }))
            }))
        };
        mirror.fail_requests(RequestKind::Put, Failure::Delay(secs(600)));
        sleep(secs(2)).await;
        world.compactors.iter().for_each(Node::kill);
        mirror.heal();
        let missed = &tides_in(UsEast) - &tides_in(Sydney);
        assert!(missed.len() > 2);
        expect(world, secs(12), "it has them", || missed.is_subset(&tides_in(Sydney))).await?;
        drop(writing);
        world.compactors.iter().for_each(Node::start);
        world.converge().await
    });
}

/// No other mirror can stand in for the reader's own.
#[test]
fn a_file_that_is_damaged_in_every_mirror_is_read_at_home() {
    for damage in [Damage::ZeroedBlock, Damage::Truncation] {
        run_scenario(mirrored(), async |world| {
            three_places(world).await?;
            world.compactors.iter().for_each(Node::kill);
            reads_are_local(world).await;
            for region in [London, Sydney] {
                world.bucket(region).damage(bottom_file(world).key(), damage);
            }
            cold_reads(world, 10).await;
            Ok(())
        });
    }
}
