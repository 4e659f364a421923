//! Megabytes of ordinary writes a second.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_crdt::{Change, Op};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Level, Plan, Region, ReplicaPlan, Request, Violation, World, large_write, simulate,
};
use tokio::time::{Instant, sleep};

use crate::{all_ready, check_each, expect, key, millis, secs};

/// Runs `scenario` with two replicas whose compactor's fold timer fires only once a minute.
fn run_heavy(scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    let mut plan = Plan {
        replicas: vec![ReplicaPlan::roomy(Region::UsEast, Hold::Hot); 2],
        settings: Settings { snapshot_every: secs(60), ..Settings::DEFAULT },
        ..Plan::default()
    };
    plan.compaction.file_size = 4 << 20;
    let when_ready = async |world: &World| {
        all_ready(world).await?;
        scenario(world).await
    };
    check_each(0..1, |seed| simulate(seed, plan.clone(), Level::INFO, when_ready));
}

#[test]
fn tides_are_folded_before_they_outgrow_the_memory_of_a_replica() {
    run_heavy(async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[1]);
        reader.lose_requests(|request| {
            matches!(request, Request::Get { key: ObjectKey::Tide(..), range: Some(_), .. })
        });
        let (began, first) = (Instant::now(), world.manifest().generation);
        // About 75 MB of tides. A replica has room for 56 MiB.
        for row in 0..120 {
            let ops = large_write(&key(&format!("row{row:03}")), 1_000_000, world.rng());
            world.client().write(writer, ops).await.unwrap();
        }
        assert!(began.elapsed() < secs(45), "the next fold has come");
        assert!(world.manifest().generation - first <= began.elapsed().as_secs());
        world.client().read(reader, vec![key("row000")], Pull::None).await.unwrap();
        Ok(())
    });
}

#[test]
fn a_tide_of_many_small_operations_does_not_count_as_large() {
    run_heavy(async |world| {
        // Together these have 1.6 MB of names, and a tide stores each name once.
        let write = async |batch: usize| {
            let change = Change::Incr { field: "parcels_scanned".into(), by: 1 };
            let op = |row| Op { row: key(&format!("shipment-{row:09}")), change: change.clone() };
            let ops = (900 * batch..900 * (batch + 1)).map(op).collect();
            world.client().write(&world.replicas[batch % 2], ops).await.unwrap();
        };
        futures::future::join_all((0..50).map(write)).await;
        for _ in 0..100 {
            assert!(!world.newest_tide().next_may_be_large);
            sleep(millis(20)).await;
        }
        Ok(())
    });
}

#[test]
fn a_longer_tide_gap_gathers_as_many_bytes_a_second() {
    let replica = ReplicaPlan { memory: 2 << 30, ..ReplicaPlan::roomy(Region::UsEast, Hold::Hot) };
    let mut plan = Plan { replicas: vec![replica], tide_gap: Some(millis(300)), ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let write = async |row| {
            let ops = large_write(&key(&format!("row{row:03}")), 1_000_000, world.rng());
            world.client().write(&world.replicas[0], ops).await.unwrap().position
        };
        let saved = futures::future::join_all((0..48).map(write)).await;
        // Tides of 4 MiB would need ten ticks.
        let is_gathered = || saved.iter().all(|&at| world.newest_tide().vector.includes(at));
        expect(world, 6 * millis(300), "all is gathered", is_gathered).await
    };
    check_each(0..1, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}
