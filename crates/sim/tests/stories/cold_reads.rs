//! What reads of rows that are not cached ask of the bucket.

use futures::future::join_all;
use tidemark_bucket::format::Settings;
use tidemark_compactor::tree::{Effort, Policy};
use tidemark_crdt::{Change, Op, RowKey};
use tidemark_replica::{Error, Hold, Pull, Scan};
use tidemark_sim::{Broken, Partition, Plan, Region, ReplicaPlan, World, large_write};
use tokio::time::{Instant, sleep};

use crate::{all_ready, expect, key, millis, secs, set, tell};

/// Waits until every replica reads from a snapshot that has all writes saved so far.
async fn folded(world: &World) -> Result<(), Broken> {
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
    let policy = Policy { bottom_ratio: f64::MAX, tidy_rate: 0, ..Policy::DEFAULT };
    let settings = Settings { snapshot_every: secs(1), ..Settings::default() };
    Plan { replicas, settings, effort: Effort { policy, ..Effort::COMPACTOR }, ..Plan::default() }
}

/// A row that has not been read before, and that would lie in one of the hundred blocks.
pub fn cold_row(number: u64) -> RowKey {
    key(&format!("row{:03}-{number}", number * 37 % 199))
}

#[test]
fn a_row_in_young_runs_is_read_from_the_tides_in_memory() {
    tell(hot_replicas(64 << 20), async |world| {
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
    tell(hot_replicas(64 << 20), async |world| {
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
    tell(hot_replicas(20_000), async |world| {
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
fn a_far_digest_fetches_the_files_of_a_large_row_concurrently() {
    let mut plan = hot_replicas(20_000);
    plan.effort.file_size = 128 << 10;
    tell(plan, async |world| {
        all_ready(world).await?;
        let ops = large_write(&key("large"), 2_000_000, world.dice());
        world.client().write(&world.replicas[0], ops).await.unwrap();
        folded(world).await?;
        assert!(world.manifest().files().count() > 10);
        world.client().digest(&world.replicas[2], Pull::None).await.unwrap();
        Ok(())
    });
}

#[test]
fn a_far_batch_of_split_rows_is_finished_although_merges_keep_sweeping_its_files() {
    let mut plan = hot_replicas(2_000);
    plan.settings = Settings { snapshot_every: millis(300), keep: secs(0), ..plan.settings };
    plan.effort = Effort { file_size: 200, ..Effort::COMPACTOR };
    tell(plan, async |world| {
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
fn a_busy_row_can_be_read_although_the_tides_of_one_fetch_exceed_the_memory() {
    tell(hot_replicas(2_000), async |world| {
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
pub async fn hundred_blocks(world: &World) -> Result<(), Broken> {
    all_ready(world).await?;
    // A fold could come between several writes, and the later rows would miss the bottom run.
    let row = |row| set(&format!("row{row:03}"), &"x".repeat(16_000));
    world.client().write(&world.replicas[0], (0..200).flat_map(row).collect()).await.unwrap();
    folded(world).await
}

#[test]
fn a_write_with_if_exists_is_not_refused_with_the_cold_reads() {
    tell(hot_replicas(20_000), async |world| {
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
    tell(Plan { answer_memory: 64 << 20, ..hot_replicas(20_000) }, async |world| {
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
