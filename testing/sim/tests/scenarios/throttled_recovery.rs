//! Recovery costs a throttled store less than normal work, and a shortage that the whole fleet
//! shares makes no role give way.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Cut, FaultRates, Level, Node, Partition, Plan, Promise, Region, ReplicaPlan, Report, Request,
    Violation, World, simulate,
};
use tokio::time::{Instant, sleep, timeout};

use crate::throttling::{recovers, seven_replicas, thirty_replicas, write_everywhere};
use crate::{
    all_ready, check_each, expect, gatherer, key, millis, run_scenario, secs, set, short_timers,
};

/// Runs `work` while each replica gets a write after every `pause`, or as soon as it has answered.
async fn with_writes<T>(world: &World, pause: Duration, work: impl Future<Output = T>) -> T {
    let write = async |replica: &Node| {
        loop {
            let (mut client, pause) = (world.client(), sleep(pause));
            let _ = tokio::join!(client.write(replica, set(replica.name(), "sailing")), pause);
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        _ = join_all(world.replicas.iter().map(write)) => unreachable!(),
    }
}

/// Runs `scenario`, in which no process may log `message`.
fn run_without_message(
    message: &str,
    plan: Plan,
    scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync,
) {
    check_each(0..6, |seed| {
        let report = simulate(seed, plan.clone(), Level::INFO, &scenario);
        assert_eq!(report.trace.lines().find(|line| line.contains(message)), None, "seed {seed}");
        report
    });
}

#[test]
fn a_fleet_that_restarts_on_a_small_store_takes_writes_well_before_the_deadline() {
    run_scenario(thirty_replicas(), async |world| {
        write_everywhere(world, Partition { writes: 100, reads: 300 }, secs(13)).await;
        world.replicas.iter().for_each(Node::restart);
        let are_ready = || world.replicas.iter().all(Node::is_ready);
        expect(world, millis(7500), "all are ready", are_ready).await
    });
}

/// The share of a new S3 bucket that nine replicas have.
const SHARE_OF_NINE: Partition = Partition { writes: 105, reads: 165 };

fn nine_replicas() -> Plan {
    let plan = Plan::default();
    Plan { replicas: plan.replicas.repeat(3), compaction: CompactionOptions::COMPACTOR, ..plan }
}

#[test]
fn replicas_that_start_from_old_disks_on_a_throttled_store_skip_to_the_snapshot() {
    run_scenario(nine_replicas(), async |world| {
        write_everywhere(world, SHARE_OF_NINE, secs(5)).await;
        world.replicas.iter().for_each(Node::back_up_disk);
        write_everywhere(world, SHARE_OF_NINE, secs(90)).await;
        for replica in &world.replicas {
            replica.kill();
            replica.roll_back_disk();
            replica.start();
        }
        all_ready(world).await
    });
}

/// Restarts all replicas but one with empty disks, when the snapshot lacks nearly 200 tides.
async fn restart_before_a_snapshot(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    world.replicas[1..].iter().for_each(Node::kill);
    world.replicas[1..].iter().for_each(Node::wipe_disk);
    let backlog = || world.newest_tide().tide - world.manifest().header.tide;
    let wait = async {
        sleep(secs(10)).await;
        expect(world, secs(10), "a snapshot comes", || backlog() < 50).await?;
        expect(world, secs(10), "the tides pile up", || backlog() > 170).await
    };
    with_writes(world, millis(100), wait).await?;
    world.throttle(SHARE_OF_NINE);
    world.replicas[1..].iter().for_each(Node::start);
    all_ready(world).await
}

#[test]
fn replicas_that_start_on_a_throttled_store_skip_the_tides_since_the_last_snapshot() {
    run_scenario(nine_replicas(), restart_before_a_snapshot);
}

#[test]
fn a_replica_that_starts_during_a_burst_of_503s_keeps_its_local_snapshot() {
    run_without_message("resyncing", Plan::default(), async |world| {
        all_ready(world).await?;
        let sydney = &world.replicas[2];
        let restart = async {
            sleep(secs(12)).await;
            sydney.kill();
            sleep(secs(10)).await;
            sydney.start();
            sleep(millis(700)).await;
            world.set_fault_rates(FaultRates { unavailable: 0.5, ..FaultRates::default() });
            sleep(millis(700)).await;
            world.set_fault_rates(FaultRates::default());
            all_ready(world).await
        };
        with_writes(world, millis(100), restart).await
    });
}

/// The fleet wants eight times the writes that the store now takes, and five times the reads.
#[test]
fn a_gatherer_does_not_give_up_when_severe_throttling_begins_for_everyone() {
    run_without_message("most PUTs of tides fail", thirty_replicas(), async |world| {
        let watch = async {
            sleep(secs(5)).await;
            world.throttle(Partition { writes: 40, reads: 300 });
            let end = Instant::now() + secs(20);
            while Instant::now() < end {
                let last = world.newest_tide().tide;
                expect(world, secs(10), "a tide comes", || world.newest_tide().tide > last).await?;
            }
            Ok(())
        };
        with_writes(world, millis(100), watch).await
    });
}

#[test]
fn a_compactor_keeps_its_epoch_while_the_store_throttles_everyones_reads() {
    let plan = Plan { settings: short_timers().settings, ..seven_replicas() };
    run_without_message("leaving the work to a standby", plan, async |world| {
        all_ready(world).await?;
        world.throttle(Partition { writes: 1000, reads: 90 });
        with_writes(world, millis(250), sleep(secs(60))).await;
        world.heal();
        world.converge().await
    });
}

#[test]
fn strong_reads_on_a_throttled_store_search_busy_logs_less() {
    thread_local!(static LISTINGS: Cell<u64> = const { Cell::new(0) });
    run_scenario(seven_replicas(), async |world| {
        all_ready(world).await?;
        world.set_fault_rates(FaultRates { unavailable: 0.15, ..FaultRates::default() });
        let read = async {
            sleep(secs(8)).await;
            for compactor in &world.compactors {
                compactor.lose_requests(|it| {
                    let lists_log = matches!(it, Request::List(prefix) if prefix.contains("logs"));
                    LISTINGS.set(LISTINGS.get() + u64::from(lists_log));
                    false
                });
            }
            LISTINGS.set(0);
            for _ in 0..10 {
                let mut client = world.client();
                client.timeout = secs(10);
                client.read(&world.replicas[0], vec![key("z")], Pull::Strong).await.unwrap();
            }
        };
        with_writes(world, millis(100), read).await;
        assert!(LISTINGS.get() < 35, "{} listings for ten drains of seven logs", LISTINGS.get());
        Ok(())
    });
}

#[test]
fn a_throttled_gatherer_seals_silent_logs_later_and_not_all_at_once() {
    let plan = Plan { settings: short_timers().settings, ..seven_replicas() };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        world.replicas.iter().for_each(|replica| replica.refuse_requests(0.3));
        let watch = async {
            sleep(secs(8)).await;
            let before = world.tally().retired_logs;
            let retired = || world.tally().retired_logs - before;
            world.replicas[3..].iter().for_each(Node::kill);
            sleep(secs(8)).await;
            assert_eq!(retired(), 0);
            expect(world, secs(25), "the four logs are retired", || retired() == 4).await
        };
        with_writes(world, millis(250), watch).await
    });
}

#[test]
fn a_log_that_no_tide_takes_from_stores_fewer_segments() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    let plan = Plan { replicas, compactors: 0, push_gap: Some(millis(2)), ..Plan::default() };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let replica = &world.replicas[0];
        replica.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Tide(..), .. }));
        let write = async |number| {
            sleep(millis(20) * number).await;
            loop {
                world.client().write(replica, set("z", "sailing")).await.ok();
                sleep(millis(1)).await;
            }
        };
        let count = async {
            sleep(secs(20)).await;
            let (objects, saved) = (world.objects().len(), world.tally().saved);
            sleep(secs(20)).await;
            let (objects, saved) = (world.objects().len() - objects, world.tally().saved - saved);
            assert!(objects < 150 && saved > 200, "{objects} objects for {saved} writes");
        };
        timeout(secs(41), futures::future::join(count, join_all((0..15).map(write)))).await.ok();
        world.heal();
        world.converge().await
    });
}

/// Whether a run was too slow. Any other violation fails the test, with another message than lateness.
fn is_late(report: &Report) -> bool {
    let is_lateness = |it: &Violation| matches!(it.promise, Promise::Available | Promise::Progress);
    assert!(report.violation.as_ref().is_none_or(is_lateness), "{report}");
    report.violation.is_some()
}

fn is_never_late(run: impl Fn(u64) -> Report + Sync) {
    check_each(0..1000, |seed| {
        let report = run(seed);
        is_late(&report);
        report
    });
}

fn is_rarely_late(run: impl Fn(u64) -> Report + Sync) {
    let late = Mutex::new(Vec::new());
    check_each(0..60, |seed| {
        let report = run(seed);
        late.lock().extend(is_late(&report).then_some(seed));
        Report { violation: None, ..report }
    });
    let late = late.into_inner();
    assert!(late.len() <= 3, "the seeds {late:?} are late");
}

const SMALL_STORE: Partition = Partition { writes: 100, reads: 300 };

/// Runs `fault` on thirty replicas with this `store`.
fn recovery_from(seed: u64, store: Partition, fault: impl Fn(&World)) -> Report {
    simulate(seed, thirty_replicas(), Level::INFO, async |world: &World| {
        write_everywhere(world, store, millis(19_800)).await;
        fault(world);
        let (recovered, ready) = tokio::join!(recovers(world), all_ready(world));
        recovered.and(ready)
    })
}

/// Each replica must read the tides since the snapshot.
fn restart(seed: u64) -> Report {
    recovery_from(seed, SMALL_STORE, |world| world.replicas.iter().for_each(Node::restart))
}

/// The takeover and its backlog compete with the checks of thirty replicas.
fn dead_compactors(seed: u64, store: Partition) -> Report {
    recovery_from(seed, store, |world| world.compactors.iter().for_each(Node::kill))
}

#[test]
fn a_fleet_that_restarts_just_before_a_snapshot_on_a_small_store_is_rarely_late() {
    is_rarely_late(restart);
}

#[test]
fn a_fleet_on_a_small_store_rarely_replaces_its_dead_compactors_late() {
    is_rarely_late(|seed| dead_compactors(seed, SMALL_STORE));
}

/// Expected to fail, in about one seed of 100.
#[test]
#[should_panic(expected = "in run")]
fn a_fleet_that_restarts_just_before_a_snapshot_on_a_small_store_always_recovers_in_time() {
    is_never_late(restart);
}

/// Expected to fail. That is rare with all of the store's reads, so most seeds have fewer.
#[test]
#[should_panic(expected = "in run")]
fn a_fleet_on_a_small_store_always_replaces_its_dead_compactors_in_time() {
    is_never_late(|seed| {
        let reads = [300, 260, 220, 180][seed as usize % 4];
        dead_compactors(seed, Partition { reads, ..SMALL_STORE })
    });
}

/// If the throttling begins only with the start, the compactor falls behind too,
/// and its snapshot comes late.
fn start_that_causes_throttling(seed: u64, store: Partition) -> Report {
    simulate(seed, nine_replicas(), Level::INFO, async |world: &World| {
        all_ready(world).await?;
        with_writes(world, millis(100), sleep(millis(18_000))).await;
        world.throttle(store);
        world.replicas.iter().for_each(Node::kill);
        world.replicas.iter().for_each(Node::wipe_disk);
        world.replicas.iter().for_each(Node::start);
        all_ready(world).await
    })
}

#[test]
fn replicas_whose_start_makes_the_store_throttle_are_ready_in_time() {
    check_each(0..100, |seed| start_that_causes_throttling(seed, SHARE_OF_NINE));
}

/// Expected to fail, in about one seed of six. With the reads of the test above, under one in 1,000 is late.
#[test]
#[should_panic(expected = "it is still not true that all are ready")]
fn replicas_whose_start_makes_a_smaller_store_throttle_are_ready_in_time() {
    let store = Partition { reads: 120, ..SHARE_OF_NINE };
    is_never_late(|seed| start_that_causes_throttling(seed, store));
}

/// The replica's GETs for swept tides, its checks of the manifest and its resync
/// compete with the takeover for the store's few reads.
fn return_before_a_takeover(seed: u64) -> Report {
    let plan = Plan { settings: short_timers().settings, ..seven_replicas() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        world.throttle(Partition { writes: 80, reads: 97 });
        let replica = &world.replicas[5];
        let cut = async {
            sleep(secs(5)).await;
            replica.cut_off(Cut::BLACK_HOLE);
            sleep(secs(10)).await;
            replica.reconnect();
            let takeover = async {
                sleep(secs(2)).await;
                gatherer(world).kill();
            };
            let is_ready = expect(world, secs(10), "it takes writes", || replica.is_ready());
            tokio::join!(is_ready, takeover).0
        };
        with_writes(world, millis(100), cut).await
    };
    simulate(seed, plan, Level::INFO, scenario)
}

#[test]
fn a_replica_that_returns_to_a_throttled_store_before_a_takeover_is_rarely_late() {
    is_rarely_late(return_before_a_takeover);
}

/// Expected to fail, in about one seed of 100.
#[test]
#[should_panic(expected = "it takes writes")]
fn a_replica_that_returns_to_a_throttled_store_before_a_takeover_takes_writes_in_time() {
    is_never_late(return_before_a_takeover);
}
