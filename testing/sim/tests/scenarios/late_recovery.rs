//! Cases from random runs in which every answer was right, but the fleet was not normal in time.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Effect, Failure, FaultRates, Level, Node, PartialFault, Partition, Plan, Promise, Region,
    ReplicaPlan, Request, RequestKind, Violation, Workload, World, simulate,
};
use tokio::time::{Instant, sleep};

use crate::{all_ready, check_each, expect, gatherer, millis, seals_term, secs, short_timers};

fn far_replicas(count: usize) -> Plan {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); count];
    Plan { replicas, ..Plan::default() }
}

fn throttling(kind: RequestKind, prefix: &'static str, share: f64) -> PartialFault {
    PartialFault { share, effect: Effect::Unavailable, ..PartialFault::denying(kind, prefix) }
}

/// The replicas' reads are throttled until a standby dies between the two PUTs of its seal.
async fn half_a_seal_after_throttling(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    world.replicas.iter().for_each(|it| it.impair(throttling(RequestKind::Get, "", 0.5)));
    sleep(secs(8)).await;
    let first = gatherer(world);
    let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
    first.kill();
    second.pause_at(false, seals_term).await;
    second.kill();
    world.replicas.iter().for_each(Node::reconnect);
    world.client().write(&world.replicas[0], Vec::new()).await.ok();
    Ok(())
}

fn recovers_from_half_a_seal(replicas: usize) {
    let scenario = async |world: &World| {
        half_a_seal_after_throttling(world).await?;
        world.catches_up_within(secs(10)).await
    };
    check_each(0..20, |seed| simulate(seed, far_replicas(replicas), Level::INFO, scenario));
}

#[test]
fn throttling_that_has_ended_does_not_double_the_wait_behind_half_a_seal() {
    recovers_from_half_a_seal(2);
}

#[test]
fn a_larger_far_fleet_recovers_in_time_from_half_a_seal_after_throttling() {
    recovers_from_half_a_seal(9);
}

/// From the random run `restore` 430456953.
#[test]
fn the_logs_of_a_crash_loop_do_not_delay_a_takeover_after_throttling() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::pause);
        for _ in 0..30 {
            let replica = &world.replicas[0];
            replica.restart();
            let is_join = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Join(_), .. });
            replica.pause_at(true, is_join).await;
        }
        world.replicas[0].restart();
        world.compactors.iter().for_each(Node::restart);
        sleep(secs(10)).await;
        let clients = Workload::default().start(world);
        world.set_fault_rates(FaultRates { unavailable: 0.3, ..FaultRates::default() });
        sleep(secs(8)).await;
        world.compactors.iter().for_each(Node::kill);
        world.set_fault_rates(FaultRates::default());
        drop(clients);
        sleep(millis(200)).await;
        world.catches_up_within(secs(10)).await
    };
    check_each(0..20, |seed| simulate(seed, far_replicas(1), Level::INFO, scenario));
}

/// Still open. The replica catches up, waits out the silence, takes over and drains, and each step
/// takes several of its long round trips. From the random run `restore` 1500000250.
#[test]
#[should_panic(expected = "takes no writes")]
fn a_lone_far_replica_that_starts_behind_half_a_seal_takes_writes_in_time() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let clients = Workload::default().start(world);
        sleep(world.rng().millis(3_000..=6_000)).await;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(false, seals_term).await;
        second.kill();
        // Its old log gets a backlog, which the drain after its admission must read.
        world.replicas[0].lose_requests(|it| it.is_seal());
        sleep(world.rng().millis(0..=6_000)).await;
        drop(clients);
        world.replicas[0].kill();
        world.replicas[0].reconnect();
        world.replicas[0].start();
        sleep(secs(10)).await;
        let detail = "the replica takes no writes".into();
        let late = Violation { promise: Promise::Available, detail };
        world.replicas[0].is_ready().then_some(()).ok_or(late)
    };
    let plan = Plan { tide_gap: Some(millis(300)), push_gap: Some(millis(150)), ..far_replicas(1) };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// Makes strong reads at every replica, at random times, for this long.
async fn strong_reads_succeed(world: &World, time: Duration) -> Result<(), Violation> {
    let end = Instant::now() + time;
    let read_at = async |replica| {
        while Instant::now() < end {
            sleep(world.rng().millis(0..=2_000)).await;
            if let Err(error) = world.client().read(replica, Vec::new(), Pull::Strong).await {
                let detail = format!("a strong read fails: {error:?}");
                return Err(Violation { promise: Promise::Available, detail });
            }
        }
        Ok(())
    };
    try_join_all(world.replicas.iter().map(read_at)).await.map(drop)
}

fn strong_reads_with_a_far_gatherer(plan: Plan, list: Failure, time: Duration) {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::kill);
        world.fail_requests(RequestKind::List, list);
        sleep(secs(10)).await;
        strong_reads_succeed(world, time).await
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn strong_reads_with_a_far_gatherer_are_in_time_while_list_fails() {
    for list in [Failure::Error, Failure::Hang] {
        strong_reads_with_a_far_gatherer(far_replicas(3), list, secs(10));
    }
}

/// A read that comes just after a drain has begun must not wait for two drains.
#[test]
fn strong_reads_with_a_far_gatherer_and_a_long_tide_gap_are_in_time() {
    let plan = Plan { tide_gap: Some(millis(300)), push_gap: Some(millis(20)), ..far_replicas(6) };
    strong_reads_with_a_far_gatherer(plan, Failure::Hang, secs(60));
}

/// While checks are limited, each tide cuts the check of a 404 short, and the snapshot covers that tide
/// before the shorter check has read the manifest.
#[test]
fn a_far_replica_takes_writes_in_time_after_throttling_although_snapshots_are_very_frequent() {
    let mut plan = Plan { tide_gap: Some(millis(100)), ..Plan::default() };
    (plan.settings.snapshot_every, plan.settings.keep) = (millis(200), secs(0));
    let scenario = async |world: &World| {
        world.throttle(Partition { writes: 50, reads: 30 });
        sleep(world.rng().millis(8_000..=12_000)).await;
        world.heal();
        sleep(secs(10)).await;
        let sydney = &world.replicas[2];
        let detail = format!("{} takes no writes", sydney.name());
        sydney.is_ready().then_some(()).ok_or(Violation { promise: Promise::Convergence, detail })
    };
    check_each(0..400, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn strong_reads_are_in_time_ten_seconds_after_a_gatherer_began_to_get_503s() {
    strong_reads_ten_seconds_after(throttling(RequestKind::Put, "tides/", 0.8));
}

/// Still open. From the random run `partial` 5109000395.
#[test]
#[should_panic(expected = "a strong read fails: Timeout")]
fn strong_reads_are_in_time_while_half_of_a_gatherers_reads_get_503s() {
    strong_reads_ten_seconds_after(throttling(RequestKind::Get, "logs/", 0.5));
}

/// No request times out, and the tides never stop for long.
#[test]
fn strong_reads_are_in_time_ten_seconds_after_a_gatherers_puts_became_slow() {
    let effect = Effect::Late(millis(2200));
    strong_reads_ten_seconds_after(PartialFault {
        effect,
        ..PartialFault::denying(RequestKind::Put, "")
    });
}

fn strong_reads_ten_seconds_after(fault_of_gatherer: PartialFault) {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        sleep(secs(3)).await;
        world.compactors[0].impair(fault_of_gatherer);
        sleep(secs(10)).await;
        strong_reads_succeed(world, secs(20)).await
    };
    let plan = Plan { compactors: 1, ..Plan::default() };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

/// Its merges crawl, but none fails, and each request that is served is prompt.
#[test]
fn a_compactor_that_alone_gets_503s_for_most_reads_of_files_gives_way() {
    let scenario = async |world: &World| {
        let _clients = Workload::default().start(world);
        all_ready(world).await?;
        sleep(secs(3)).await;
        let name = world.manifest().compactor.clone();
        let sick = world.compactors.iter().find(|it| it.name() == name).unwrap();
        sick.impair(throttling(RequestKind::Get, "snapshots/", 0.8));
        let has_given_way = || world.manifest().compactor != name;
        expect(world, secs(60), "it has given up its epoch", has_given_way).await
    };
    check_each(0..6, |seed| simulate(seed, short_timers(), Level::INFO, scenario));
}

#[test]
fn writes_flow_in_time_after_half_of_all_requests_have_failed() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let fault =
            PartialFault { kind: None, share: 0.5, ..PartialFault::denying(RequestKind::Get, "") };
        world.nodes().for_each(|it| it.impair(fault));
        sleep(secs(20)).await;
        world.nodes().for_each(Node::reconnect);
        let (last, began) = (world.newest_tide().tide, Instant::now());
        expect(world, secs(9), "tides come", || world.newest_tide().tide > last + 1).await?;
        all_ready(world).await?;
        assert!(began.elapsed() < secs(10));
        Ok(())
    };
    check_each(0..40, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}
