//! Compactors that crash, freeze and race, while readers notice nothing.
//!
//! Every story ends by settling, which demands that no orphan is left in the bucket.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::{Key, Task};
use tidemark_crdt::RowKey;
use tidemark_replica::{Pull, Scan};
use tidemark_sim::{Broken, Level, Node, Plan, Request, Weather, Workload, World, simulate};
use tokio::time::sleep;

use crate::{brisk, check_each, expect, millis, secs, tell};

const SEED: u64 = 1;

/// Slow beats keep the number of probes, and so of runs, within reason.
fn plan(compactors: usize) -> Plan {
    Plan { compactors, push_gap: Some(millis(400)), tide_gap: Some(millis(400)), ..brisk() }
}

/// Gives each replica a writer, and a reader who must never see an error.
fn start_clients(world: &World) -> Vec<Task<()>> {
    let workload = Workload { rows: 20, ..Workload::default() };
    let write = |world: World, replica: Node| async move {
        loop {
            world.client().write(&replica, workload.any_write(world.dice())).await.ok();
            sleep(millis(200)).await;
        }
    };
    let read = |world: World, replica: Node| async move {
        let (mut reader, prefix) = (world.client(), RowKey::prefix("shipments", "").unwrap());
        sleep(secs(1)).await;
        loop {
            reader.read(&replica, workload.any_keys(world.dice()), Pull::Recent).await.unwrap();
            let scan = Scan { prefix: prefix.clone(), after: None, limit: 5 };
            reader.scan(&replica, scan, Pull::Recent).await.unwrap();
            sleep(millis(200)).await;
        }
    };
    let start = |replica: &Node| {
        let (writer, reader) =
            (write(world.clone(), replica.clone()), read(world.clone(), replica.clone()));
        [world.spawn(writer), world.spawn(reader)]
    };
    world.replicas.iter().flat_map(start).collect()
}

/// Holds the second compactor back, so that the first does all the work and the second stands by.
fn start_standby_late(world: &World) -> Task<()> {
    let standby = world.compactors[1].clone();
    standby.kill();
    world.spawn(async move {
        sleep(secs(1)).await;
        standby.start();
    })
}

/// How many requests the first compactor makes, from its start until it has done every kind of work.
/// A run is the same up to its fault, so the runs below meet exactly these requests.
fn requests_of_a_working_life() -> u64 {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let report = simulate(SEED, plan(2), Level::INFO, async |world| {
        let _background = (start_standby_late(world), start_clients(world));
        let requests = requests.clone();
        let watch = world.compactors[0].freeze_at(false, move |request| {
            requests.lock().push(request.clone());
            false
        });
        tokio::time::timeout(secs(6), watch).await.ok();
        Ok(())
    });
    assert_eq!(report.broken, None);

    let requests = requests.lock();
    let kinds: BTreeSet<_> = requests.iter().filter_map(kind_of).collect();
    assert_eq!(kinds.len(), 8, "it has only done this: {kinds:?}");
    requests.len() as u64
}

fn kind_of(request: &Request) -> Option<&'static str> {
    Some(match request {
        _ if request.is_seal() => "take over",
        Request::Put { key: Key::Tide(..), .. } => "gather",
        Request::Put { key: Key::File(_), .. } => "fold",
        Request::Get { key: Key::File(_), .. } => "merge",
        Request::Put { key: Key::Manifest, .. } => "publish",
        Request::Delete(keys) => match keys[0] {
            Key::Segment(_) => "sweep segments",
            Key::Tide(..) => "sweep tides",
            Key::File(_) => "sweep files",
            _ => return None,
        },
        _ => return None,
    })
}

/// For each request of a working life: freezes the compactor just before or after that is `sent`,
/// and lets `then` go on.
fn at_every_request(sent: bool, then: impl AsyncFn(&Node) + Sync) {
    check_each(0..requests_of_a_working_life(), |doomed| {
        simulate(SEED, plan(2), Level::INFO, async |world| {
            let (_standby, clients) = (start_standby_late(world), start_clients(world));
            let (victim, mut numbers) = (&world.compactors[0], 0..);
            victim.freeze_at(sent, move |_| numbers.next() == Some(doomed)).await;
            then(victim).await;
            drop(clients);
            world.settle().await
        })
    });
}

#[test]
fn a_compactor_is_killed_at_every_one_of_its_requests() {
    at_every_request(true, async |victim| {
        victim.kill();
        sleep(secs(6)).await;
    });
}

#[test]
fn a_compactor_is_frozen_at_every_one_of_its_requests_and_wakes_after_its_successor_has_swept() {
    at_every_request(false, async |victim| {
        sleep(secs(9)).await;
        victim.thaw();
        sleep(secs(2)).await;
    });
}

/// Whoever holds the epoch is frozen with a swap of the manifest in hand, and woken just as a rival
/// claims it. Meanwhile every write to the bucket may land late or twice.
async fn race(world: &World) -> Result<(), Broken> {
    let clients = start_clients(world);
    world.set_weather(Weather { twice: 0.2, conflict: 0.05, ..Weather::default() });
    let holder = || world.compactors.iter().find(|it| it.name() == world.manifest().compactor);
    for _ in 0..6 {
        expect(world, secs(10), "one holds the epoch", || holder().is_some()).await?;
        let victim = holder().unwrap();
        let is_swap =
            |request: &Request| matches!(request, Request::Put { key: Key::Manifest, .. });
        tokio::time::timeout(secs(2), victim.freeze_at(false, is_swap)).await.ok();
        sleep(world.dice().millis(3_000..=4_500)).await;
        victim.thaw();
        sleep(secs(1)).await;
    }
    assert!(world.tally().epochs >= 3, "{:?}", world.tally());
    drop(clients);
    world.settle().await
}

#[test]
fn two_compactors_race() {
    tell(plan(2), race);
}

#[test]
fn three_compactors_race() {
    tell(plan(3), race);
}
