//! A replica's disk. The simulated disk fails the run if it ever holds more than `--disk`.

use object_store::GetRange;
use tidemark_bucket::ObjectKey;
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Node, Plan, Region, ReplicaPlan, Request, World, large_write};
use tokio::time::sleep;

use crate::{
    all_ready, delete, expect, key, millis, regions, run_scenario, secs, set, short_timers,
};

const DISK: u64 = 40_000;
/// Together these rows take about twice the disk.
const ROWS: usize = 600;

fn names() -> Vec<String> {
    (0..ROWS).map(|row| format!("row{row:03}")).collect()
}

/// Text that does not compress well.
fn noise(world: &World) -> String {
    (0..32).map(|_| format!("{:07x}", world.rng().below(1 << 28))).collect()
}

fn holds(replica: &Node, hold: Hold) -> bool {
    replica.replica_status().is_some_and(|status| status.hold == hold)
}

#[test]
fn a_slow_download_of_the_snapshot_does_not_keep_reads_on_files_that_are_gone() {
    let mut plan = short_timers();
    plan.compaction.file_size = 4 << 20;
    plan.replicas[1] = ReplicaPlan { hold: Hold::All, memory: 20_000, ..plan.replicas[1] };
    run_scenario(plan, async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        london.kill();
        london.wipe_disk();
        let large = large_write(&key("large"), 300_000, world.rng());
        world.client().write(us_east, large).await.unwrap();
        sleep(secs(3)).await;
        london.lose_requests(|request| match request {
            Request::Get {
                key: ObjectKey::File(_), range: Some(GetRange::Bounded(range)), ..
            } => range.start == 0 && range.end > 100_000,
            _ => false,
        });
        london.start();
        all_ready(world).await?;

        for number in 0..30 {
            let name = format!("S{number}");
            world.client().write(us_east, set(&name, "booked")).await.unwrap();
            sleep(millis(500)).await;
            let mut client = world.client();
            client.timeout = secs(2);
            let earlier = key(&format!("S{}", number.max(5) - 5));
            client.read(london, vec![earlier], Pull::None).await.unwrap();
        }
        Ok(())
    });
}

#[test]
fn a_replica_stays_within_its_disk_while_it_changes_between_a_local_snapshot_and_a_cache() {
    let small =
        ReplicaPlan { region: Region::UsEast, hold: Hold::Auto, memory: 50_000, disk: DISK };
    let replicas = vec![small, ReplicaPlan::roomy(Region::UsEast, Hold::Hot)];
    let compaction = CompactionOptions { file_size: 4_000, ..CompactionOptions::COMPACTOR };
    run_scenario(Plan { replicas, compaction, ..short_timers() }, async |world| {
        let (replica, writer) = (&world.replicas[0], &world.replicas[1]);
        let (mut client, names) = (world.client(), names());
        all_ready(world).await?;
        expect(world, secs(10), "it has a local snapshot", || holds(replica, Hold::All)).await?;

        // One fold is enough to overfill the disk.
        let rows = names.iter().flat_map(|name| set(name, &noise(world))).collect();
        client.write(writer, rows).await.unwrap();
        expect(world, secs(10), "it has only a cache", || holds(replica, Hold::Hot)).await?;

        // A block is cached when it is read for the second time.
        for name in names.iter().chain(&names) {
            client.read(replica, vec![key(name)], Pull::None).await.unwrap();
        }

        // The rest fits on the disk again, but not beside a full cache.
        let deletes = names.iter().enumerate().filter(|(row, _)| row % 4 > 0);
        client.write(writer, deletes.flat_map(|(_, name)| delete(name)).collect()).await.unwrap();
        expect(world, secs(60), "it has a local snapshot again", || holds(replica, Hold::All))
            .await?;
        world.converge().await
    });
}

/// With no compactor, the local snapshot has absorbed hundreds of tides that must be read again.
#[test]
fn a_small_replica_of_a_quorum_answers_soon_after_its_local_snapshot_is_damaged() {
    let mut plan = Plan { quorum: true, compactors: 0, ..Plan::default() };
    plan.replicas[2].memory = 2_000;
    run_scenario(plan, async |world| {
        let [us_east, _, sydney] = regions(world);
        expect(world, secs(30), "all are ready", || world.replicas.iter().all(Node::is_ready))
            .await?;
        for number in 0..100 {
            world.client().write(us_east, set(&format!("S{number}"), "booked")).await.unwrap();
        }
        sleep(secs(12)).await;
        assert_eq!(sydney.replica_status().unwrap().hold, Hold::All);
        sydney.damage_disk(1.0);
        world.shows_everything(sydney, Pull::None).await
    });
}
