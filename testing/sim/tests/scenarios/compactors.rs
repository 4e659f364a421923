//! Compactors that crash, pause and race, while readers notice nothing.
//!
//! Every scenario ends with the liveness phase, which checks that no orphan is left in the bucket.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::Settings;
use tidemark_bucket::{ObjectKey, Task};
use tidemark_crdt::RowKey;
use tidemark_replica::{Pull, Scan};
use tidemark_sim::{
    FaultRates, Level, Node, Plan, Region, Request, Violation, Workload, World, simulate,
};
use tokio::time::sleep;

use crate::{check_each, expect, millis, run_scenario, secs, short_timers};

const SEED: u64 = 1;

/// Long gaps keep the number of probes, and so of runs, within reason.
fn plan(compactors: usize) -> Plan {
    Plan { compactors, push_gap: Some(millis(400)), tide_gap: Some(millis(400)), ..short_timers() }
}

/// Gives each replica a writer, and a reader who must never see an error.
fn start_clients(world: &World) -> Vec<Task<()>> {
    let workload = Workload { rows: 20, ..Workload::default() };
    let write = |world: World, replica: Node| async move {
        loop {
            world.client().write(&replica, workload.any_write(world.rng())).await.ok();
            sleep(millis(200)).await;
        }
    };
    let read = |world: World, replica: Node| async move {
        let (mut reader, prefix) = (world.client(), RowKey::prefix("shipments", "").unwrap());
        sleep(secs(1)).await;
        loop {
            reader.read(&replica, workload.any_keys(world.rng()), Pull::Recent).await.unwrap();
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

/// How many requests the first compactor makes, from its start until it has done every kind of
/// work. A run is the same up to its fault, so the runs below meet exactly these requests.
fn requests_until_all_work_is_done() -> u64 {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let report = simulate(SEED, plan(2), Level::INFO, async |world| {
        let _background = (start_standby_late(world), start_clients(world));
        let requests = requests.clone();
        let watch = world.compactors[0].pause_at(false, move |request| {
            requests.lock().push(request.clone());
            false
        });
        tokio::time::timeout(secs(11), watch).await.ok();
        Ok(())
    });
    assert_eq!(report.violation, None);

    let requests = requests.lock();
    let kinds: BTreeSet<_> = requests.iter().filter_map(kind_of).collect();
    assert_eq!(kinds.len(), 8, "it has only done this: {kinds:?}");
    requests.len() as u64
}

fn kind_of(request: &Request) -> Option<&'static str> {
    Some(match request {
        _ if request.is_seal() => "take over",
        Request::Put { key: ObjectKey::Tide(..), .. } => "gather",
        Request::Put { key: ObjectKey::File(_) | ObjectKey::FileTwin(_), .. } => "fold",
        Request::Get { key: ObjectKey::File(_), .. } => "merge",
        Request::Put { key: ObjectKey::Manifest, .. } => "publish",
        Request::Delete(keys) => match keys[0] {
            ObjectKey::Segment(_) => "sweep segments",
            ObjectKey::Tide(..) => "sweep tides",
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => "sweep files",
            _ => return None,
        },
        _ => return None,
    })
}

/// For each request that the first compactor makes: pauses the compactor just before or after that
/// is `sent`, and lets `then` go on.
fn at_every_request(sent: bool, then: impl AsyncFn(&Node) + Sync) {
    check_each(0..requests_until_all_work_is_done(), |fault_at| {
        simulate(SEED, plan(2), Level::INFO, async |world| {
            let (_standby, clients) = (start_standby_late(world), start_clients(world));
            let (victim, mut numbers) = (&world.compactors[0], 0..);
            victim.pause_at(sent, move |_| numbers.next() == Some(fault_at)).await;
            then(victim).await;
            drop(clients);
            world.quiesce().await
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
fn a_compactor_is_paused_at_every_one_of_its_requests_and_resumes_after_its_successor_has_swept() {
    at_every_request(false, async |victim| {
        sleep(secs(14)).await;
        victim.resume();
        sleep(secs(2)).await;
    });
}

/// Whoever holds the epoch is paused just before it swaps the manifest, and resumed just as a rival
/// claims it. Meanwhile every write to the bucket may land late or twice.
async fn race(world: &World) -> Result<(), Violation> {
    crate::all_ready(world).await?;
    let clients = start_clients(world);
    world.set_fault_rates(FaultRates { twice: 0.2, conflict: 0.05, ..FaultRates::default() });
    let holder = || world.compactors.iter().find(|it| it.name() == world.manifest().compactor);
    for _ in 0..6 {
        expect(world, secs(10), "one holds the epoch", || holder().is_some()).await?;
        let victim = holder().unwrap();
        let is_swap =
            |request: &Request| matches!(request, Request::Put { key: ObjectKey::Manifest, .. });
        tokio::time::timeout(secs(2), victim.pause_at(false, is_swap)).await.ok();
        sleep(world.rng().millis(3_000..=4_500)).await;
        victim.resume();
        sleep(secs(1)).await;
    }
    assert!(world.tally().epochs >= 3, "{:?}", world.tally());
    drop(clients);
    world.quiesce().await
}

#[test]
fn two_compactors_race() {
    run_scenario(plan(2), race);
}

#[test]
fn three_compactors_race() {
    run_scenario(plan(3), race);
}

/// Expects the snapshot to pass the tide that is now the newest.
async fn compacts_within(world: &World, limit: Duration) -> Result<(), Violation> {
    let newest = world.newest_tide().tide;
    expect(world, limit, "the snapshot moves on", || world.manifest().header.tide > newest).await
}

#[test]
fn a_claim_counts_although_the_rejection_of_its_hedge_comes_first() {
    run_scenario(plan(2), async |world| {
        let _standby = start_standby_late(world);
        sleep(secs(5)).await;
        world.set_fault_rates(FaultRates { sync_time: millis(700), ..FaultRates::default() });
        let epoch = world.manifest().epoch;
        world.compactors[0].shut_down().await;
        compacts_within(world, secs(20)).await?;
        assert_eq!(world.manifest().epoch, epoch + 1, "the first claim is the only one");
        world.compactors[0].start();
        world.quiesce().await
    });
}

#[test]
fn a_standby_whose_writes_land_unanswered_does_not_keep_a_healthy_compactor_out() {
    // The wait for a takeover is longer than a request's timeout.
    let settings = Settings { snapshot_every: secs(5), ..plan(2).settings };
    run_scenario(Plan { settings, ..plan(2) }, async |world| {
        let (healthy, deaf) = (&world.compactors[0], &world.compactors[1]);
        let _standby = start_standby_late(world);
        compacts_within(world, secs(20)).await?;
        deaf.delay_answers(secs(3_600), |request| matches!(request, Request::Put { .. }));
        healthy.shut_down().await;
        expect(world, secs(20), "it has claimed", || world.manifest().compactor == deaf.name())
            .await?;
        healthy.start();
        compacts_within(world, secs(30)).await?;
        deaf.reconnect();
        world.quiesce().await
    });
}

#[test]
fn a_far_compactor_replaces_a_stand_in_although_snapshots_are_frequent() {
    let mut plan = Plan { compactors: 1, long_backlog: 100, ..short_timers() };
    plan.settings.snapshot_every = millis(200);
    plan.replicas.truncate(1);
    run_scenario(plan, async |world| {
        let world = &world.move_compactors(Region::Sydney);
        let _clients = Workload::default().start(world);
        sleep(secs(20)).await;
        world.compactors[0]
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Manifest, .. }));
        expect(world, secs(60), "a replica stands in", || world.manifest().is_vacant()).await?;
        sleep(secs(3)).await;
        world.heal();
        expect(world, secs(15), "the compactor is back", || !world.manifest().is_vacant()).await
    });
}
