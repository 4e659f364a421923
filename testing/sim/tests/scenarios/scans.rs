//! Scans of rows that lie in many tides.

use tidemark_bucket::format::Settings;
use tidemark_crdt::RowKey;
use tidemark_replica::{Pull, Scan};
use tidemark_sim::Plan;
use tokio::time::sleep;

use crate::{all_ready, delete, key, millis, regions, run_scenario, secs, set};

#[test]
fn pages_of_queues_are_right_while_tides_pile_up_and_are_folded() {
    let settings = Settings { snapshot_every: secs(4), ..Settings::DEFAULT };
    let mut plan = Plan { settings, ..Plan::default() };
    plan.compaction.file_size = 1 << 20;
    run_scenario(plan, async |world| {
        let [writer, reader, far] = regions(world);
        all_ready(world).await?;
        let job = |number: usize| format!("queue{}/{:03}", number % 5, number * 37 % 900);
        let write = async {
            for round in 1..60 {
                let added = (30 * round..30 * (round + 1)).flat_map(|at| set(&job(at), "new"));
                let done = (30 * round - 30..30 * round - 10).flat_map(|at| delete(&job(at)));
                world.client().write(writer, done.chain(added).collect()).await.unwrap();
            }
        };
        // Most of these rows are in tides that have no other.
        let write_rare = async {
            for row in 0..30 {
                world.client().write(far, set(&format!("rare{row:02}"), "new")).await.unwrap();
            }
        };
        let scan = async {
            for _ in 0..300 {
                let prefix = world.rng().pick(&["", "queue1/", "queue3/4", "rare", "rare1", "x"]);
                let after = world.rng().chance(0.3).then(|| key(&job(world.rng().pick(&[1, 8]))));
                let (prefix, limit) =
                    (RowKey::prefix("shipments", prefix).unwrap(), world.rng().pick(&[1, 9, 1000]));
                let scan = Scan { prefix, after, limit };
                world.client().scan(reader, scan, Pull::None).await.unwrap();
                sleep(millis(30)).await;
            }
        };
        futures::join!(write, write_rare, scan);
        world.converge().await
    });
}
