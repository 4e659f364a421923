//! A replica's disk. The simulated disk fails the run if it ever holds more than `--disk`.

use tidemark_compactor::tree::Effort;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Node, Plan, Region, ReplicaPlan, World};

use crate::{all_ready, brisk, delete, expect, key, secs, set, tell};

const DISK: u64 = 40_000;
/// Together these rows take about twice the disk.
const ROWS: usize = 600;

fn names() -> Vec<String> {
    (0..ROWS).map(|row| format!("row{row:03}")).collect()
}

/// Text that does not compress well.
fn noise(world: &World) -> String {
    (0..32).map(|_| format!("{:07x}", world.dice().below(1 << 28))).collect()
}

fn holds(replica: &Node, hold: Hold) -> bool {
    replica.replica_status().is_some_and(|status| status.hold == hold)
}

#[test]
fn a_replica_stays_within_its_disk_while_it_changes_between_a_copy_and_a_cache() {
    let small =
        ReplicaPlan { region: Region::UsEast, hold: Hold::Auto, memory: 50_000, disk: DISK };
    let replicas = vec![small, ReplicaPlan::roomy(Region::UsEast, Hold::Hot)];
    let effort = Effort { file_size: 4_000, ..Effort::COMPACTOR };
    tell(Plan { replicas, effort, ..brisk() }, async |world| {
        let (replica, writer) = (&world.replicas[0], &world.replicas[1]);
        let (mut client, names) = (world.client(), names());
        all_ready(world).await?;
        expect(world, secs(10), "it has a copy", || holds(replica, Hold::All)).await?;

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
        expect(world, secs(60), "it has a copy again", || holds(replica, Hold::All)).await?;
        world.converge().await
    });
}
