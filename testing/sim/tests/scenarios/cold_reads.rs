//! What reads of rows that are not cached ask of the bucket.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_crdt::{Change, Op, RowKey};
use tidemark_lsm::{CompactionOptions, Policy};
use tidemark_replica::{Error, Hold, Pull, Scan};
use tidemark_sim::{
    Node, Partition, Plan, Region, ReplicaPlan, Request, Violation, World, large_write,
};
use tokio::time::{Instant, sleep};

use crate::{all_ready, delete, expect, key, millis, run_scenario, secs, set};

/// Waits until every replica reads from a snapshot that has all writes saved so far.
async fn folded(world: &World) -> Result<(), Violation> {
    sleep(secs(1)).await;
    let tide = world.newest_tide().tide;
    expect(world, secs(10), "all is folded", || world.manifest().header.tide >= tide).await?;
    sleep(secs(3)).await;
    Ok(())
}

/// One replica in each region, with `memory` bytes for its caches and no disk. Only the first
/// fold goes into the bottom run.
pub fn hot_replicas(memory: u64) -> Plan {
    let replica = |region| ReplicaPlan { region, hold: Hold::Hot, memory, disk: 0 };
    let replicas = [Region::UsEast, Region::London, Region::Sydney].map(replica).into();
    let policy = Policy { bottom_ratio: f64::MAX, full_compaction_rate: 0, ..Policy::DEFAULT };
    let settings = Settings { snapshot_every: secs(1), ..Settings::default() };
    Plan {
        replicas,
        settings,
        compaction: CompactionOptions { policy, ..CompactionOptions::COMPACTOR },
        ..Plan::default()
    }
}

/// A row that has not been read before, and that would lie in one of the hundred blocks.
pub fn cold_row(number: u64) -> RowKey {
    key(&format!("row{:03}-{number}", number * 37 % 199))
}

#[test]
fn a_row_in_young_runs_is_read_from_the_tides_in_memory() {
    run_scenario(hot_replicas(64 << 20), async |world| {
        let (writer, reader, mut client) = (&world.replicas[0], &world.replicas[2], world.client());
        all_ready(world).await?;
        // The bottom run ends with the first row, so the second does not need it.
        for (row, status) in [("old", "lost"), ("young", "booked"), ("young", "sailing")] {
            client.write(writer, set(row, status)).await.unwrap();
            folded(world).await?;
        }
        assert!(!client.read(reader, vec![key("young")], Pull::None).await.unwrap().cold);
        assert!(client.read(reader, vec![key("old")], Pull::None).await.unwrap().cold);
        Ok(())
    });
}

#[test]
fn concurrent_readers_of_one_row_share_a_fetch() {
    run_scenario(hot_replicas(64 << 20), async |world| {
        all_ready(world).await?;
        world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
        folded(world).await?;
        world.throttle(Partition { writes: 1000, reads: 200 });
        let read =
            async |_| world.client().read(&world.replicas[2], vec![key("a")], Pull::None).await;
        assert!(join_all((0..400).map(read)).await.into_iter().all(|it| it.unwrap().cold));
        assert_eq!(world.tally().throttled, 0);
        Ok(())
    });
}

#[test]
fn cold_reads_leave_room_for_tides_when_the_store_throttles() {
    const READS_A_SECOND: u64 = 600;
    // No block fits in the caches.
    run_scenario(hot_replicas(20_000), async |world| {
        hundred_blocks(world).await?;
        world.throttle(Partition { writes: 1000, reads: 250 });

        let read = async |number: u64| {
            sleep(millis(number * 1000 / READS_A_SECOND)).await;
            let (replica, began) = (&world.replicas[number as usize % 3], Instant::now());
            let result = world.client().read(replica, vec![cold_row(number)], Pull::None).await;
            (result.err(), began.elapsed())
        };
        let write = async |number: u64| {
            sleep(millis(100 * number)).await;
            world.client().write(&world.replicas[2], set("z", "sailing")).await.unwrap();
            world.tally().throttled
        };
        let (reads, throttled) = tokio::join!(
            join_all((0..15 * READS_A_SECOND).map(read)),
            join_all((0..150).map(write))
        );

        let throttled = throttled[149] - throttled[50];
        let settled = &reads[5 * READS_A_SECOND as usize..];
        let count =
            |holds: fn(&(Option<Error>, _)) -> bool| settled.iter().filter(|it| holds(it)).count();
        let served = count(|(error, _)| error.is_none());
        let refused =
            count(|(error, took)| *error == Some(Error::Overloaded) && *took < millis(10));
        assert!(served > 800 && served + refused > settled.len() * 99 / 100, "{served}, {refused}");
        assert!(throttled < 125, "{throttled} of about 2,500 GETs were throttled");
        world.catches_up_within(secs(10)).await?;
        // The next check reads every block at all replicas at once, which is more than the limit.
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_far_digest_does_not_fetch_its_blocks_again_after_each_range_of_deleted_rows() {
    run_scenario(hot_replicas(2_000), async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[2]);
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::kill);
        let job = |number: usize| format!("job{number:03}");
        let done = (0..600).flat_map(|number| delete(&job(number)));
        world.client().write(writer, done.chain(set("last", "new")).collect()).await.unwrap();
        world.converge().await?;
        // These rows divide the one empty range that the replica has found.
        let new = (0..600).step_by(20).flat_map(|number| set(&job(number), "new"));
        world.client().write(writer, new.collect()).await.unwrap();
        sleep(secs(2)).await;
        let began = Instant::now();
        world.client().digest(reader, Pull::None).await.unwrap();
        assert!(began.elapsed() < secs(2), "{:?}", began.elapsed());
        Ok(())
    });
}

#[test]
fn a_far_digest_fetches_the_files_of_a_large_row_concurrently() {
    let mut plan = hot_replicas(20_000);
    plan.compaction.file_size = 128 << 10;
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let ops = large_write(&key("large"), 2_000_000, world.rng());
        world.client().write(&world.replicas[0], ops).await.unwrap();
        folded(world).await?;
        assert!(world.manifest().files().count() > 10);
        world.client().digest(&world.replicas[2], Pull::None).await.unwrap();
        Ok(())
    });
}

/// No memory for indexes, and tiny files that merges keep replacing.
fn short_lived_files() -> Plan {
    let mut plan = hot_replicas(2_000);
    plan.settings = Settings { snapshot_every: millis(300), keep: secs(0), ..plan.settings };
    plan.compaction = CompactionOptions { file_size: 200, ..CompactionOptions::COMPACTOR };
    plan
}

#[test]
fn a_far_batch_of_split_rows_is_finished_although_merges_keep_sweeping_its_files() {
    run_scenario(short_lived_files(), async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[2]);
        all_ready(world).await?;
        let keys: Vec<_> = (0..30).map(|row| key(&format!("row{row:02}"))).collect();
        for row in &keys {
            let add = |member: u32| Change::Add {
                field: "tags".into(),
                member: format!("tag-{member:08}").into(),
            };
            let ops = (0..20).map(|member| Op { row: row.clone(), change: add(member) }).collect();
            world.client().write(writer, ops).await.unwrap();
        }
        sleep(secs(2)).await;
        let mut client = world.client();
        client.timeout = secs(8);
        for _ in 0..8 {
            client.read(reader, keys.clone(), Pull::None).await.unwrap();
        }
        Ok(())
    });
}

#[test]
fn reads_that_are_paused_until_their_files_are_swept_go_on_in_a_newer_snapshot() {
    run_scenario(short_lived_files(), async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[2]);
        all_ready(world).await?;
        let keys: Vec<_> = (0..12).map(|row| key(&format!("row{row:02}"))).collect();
        let files = || world.manifest().files().map(|file| file.key()).collect::<Vec<_>>();
        let add_to_all = async |round: u32| {
            let add = |member: u32| Change::Add {
                field: "tags".into(),
                member: format!("tag-{round}-{member:06}").into(),
            };
            for row in &keys {
                let ops = (0..20).map(|member| Op { row: row.clone(), change: add(member) });
                world.client().write(writer, ops.collect()).await.unwrap();
            }
        };
        add_to_all(0).await;
        for round in 1..=3 {
            folded(world).await?;
            let (old_files, mut client) = (files(), world.client());
            client.timeout = secs(120);
            let read = async {
                let scan = Scan { prefix: key("row"), after: None, limit: 100 };
                match round {
                    1 => drop(client.read(reader, keys.clone(), Pull::None).await.unwrap()),
                    2 => drop(client.scan(reader, scan, Pull::None).await.unwrap()),
                    _ => drop(client.digest(reader, Pull::None).await.unwrap()),
                }
            };
            let pause = async {
                reader
                    .pause_at(true, |it| matches!(it, Request::Get { key: ObjectKey::File(_), .. }))
                    .await;
                add_to_all(round).await;
                let is_swept = || !old_files.iter().all(|file| world.objects().contains(file));
                let swept = expect(world, secs(30), "a file is swept", is_swept).await;
                reader.resume();
                swept
            };
            futures::join!(pause, read).0?;
        }
        Ok(())
    });
}

/// Each write changes every row, so no retry can use what an earlier one has read.
#[test]
fn a_far_read_is_finished_although_its_rows_keep_changing_and_keep_is_zero() {
    run_scenario(short_lived_files(), async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[2]);
        all_ready(world).await?;
        let keys: Vec<_> = (0..8).map(|row| key(&format!("row{row}"))).collect();
        let add = async |members: std::ops::Range<u32>| {
            let add = |member| Change::Add {
                field: "tags".into(),
                member: format!("tag-{member:08}").into(),
            };
            let ops = members.flat_map(|member| {
                keys.iter().map(move |row| Op { row: row.clone(), change: add(member) })
            });
            world.client().write(writer, ops.collect()).await.unwrap();
        };
        add(0..20).await;
        let write = async {
            for member in (0..20).cycle() {
                add(member..member + 1).await;
            }
        };
        let read = async {
            sleep(secs(2)).await;
            for _ in 0..10 {
                world.client().read(reader, keys.clone(), Pull::None).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = read => Ok(()),
            () = write => unreachable!(),
        }
    });
}

#[test]
fn a_busy_row_can_be_read_although_the_tides_of_one_fetch_exceed_the_memory() {
    run_scenario(hot_replicas(2_000), async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[2]);
        all_ready(world).await?;
        let write = async {
            loop {
                world.client().write(writer, set("busy", "booked")).await.unwrap();
            }
        };
        let read = async {
            for _ in 0..5 {
                sleep(secs(1)).await;
                let answer = world.client().read(reader, vec![key("busy")], Pull::None).await;
                assert!(answer.is_ok(), "{:?}", answer.err());
            }
        };
        tokio::select! { biased; () = read => Ok(()), never = write => never }
    });
}

/// Saves 200 rows that take a hundred blocks, and waits until they are folded.
pub async fn hundred_blocks(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    // A fold could come between several writes, and the later rows would miss the bottom run.
    let row = |row| set(&format!("row{row:03}"), &"x".repeat(16_000));
    world.client().write(&world.replicas[0], (0..200).flat_map(row).collect()).await.unwrap();
    folded(world).await
}

#[test]
fn a_write_with_if_exists_is_not_refused_with_the_cold_reads() {
    run_scenario(hot_replicas(20_000), async |world| {
        hundred_blocks(world).await?;
        world.throttle(Partition { writes: 1000, reads: 250 });
        let replica = &world.replicas[0];
        let read = async |number: u64| {
            sleep(millis(2 * number)).await;
            let row = key(&format!("row{:03}-{number}", number * 37 % 199));
            world.client().read(replica, vec![row], Pull::None).await.err()
        };
        let update = async |number: u64| {
            sleep(secs(3) + millis(100 * number)).await;
            let ops = set(&format!("row{:03}", 5 * number), "sailing");
            world.client().update(replica, ops).await.unwrap();
        };
        let (reads, _) = tokio::join!(join_all((0..3000).map(read)), join_all((0..30).map(update)));
        assert!(reads.contains(&Some(Error::Overloaded)));
        Ok(())
    });
}

#[test]
fn far_scans_that_find_little_do_not_wait_for_memory() {
    run_scenario(Plan { answer_memory: 64 << 20, ..hot_replicas(20_000) }, async |world| {
        hundred_blocks(world).await?;
        let scan = async |number: u64| {
            sleep(millis(10 * number)).await;
            let prefix = key(&format!("row{:03}", number * 37 % 199));
            let scan = Scan { prefix, after: None, limit: 1000 };
            world.client().scan(&world.replicas[2], scan, Pull::None).await.unwrap();
        };
        join_all((0..500).map(scan)).await;
        Ok(())
    });
}

#[test]
fn a_replica_that_starts_alone_in_a_large_fleet_is_not_kept_to_a_share_of_the_fetches() {
    let mut plan = hot_replicas(20_000);
    plan.replicas.resize(200, plan.replicas[0]);
    run_scenario(plan, async |world| {
        hundred_blocks(world).await?;
        let london = &world.replicas[1];
        let time_to_read_all_blocks = async |first: u64| {
            let (rows, began) = ((first..first + 199).map(cold_row).collect(), Instant::now());
            world.client().read(london, rows, Pull::None).await.unwrap();
            began.elapsed()
        };
        let with_the_fleet = time_to_read_all_blocks(0).await;
        london.restart();
        all_ready(world).await?;
        let alone = time_to_read_all_blocks(199).await;
        let round_trip = millis(80);
        assert!(alone + round_trip < with_the_fleet, "{alone:?} against {with_the_fleet:?}");
        Ok(())
    });
}
