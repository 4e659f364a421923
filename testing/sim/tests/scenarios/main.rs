//! Hand-written scenarios of hard failures, and a fixed set of random runs.
//!
//! The oracle checks every answer in every scenario, so a scenario asserts only what is particular
//! to it.

mod absences;
mod ages;
mod backlog;
mod changing_places;
mod checked_deletes;
mod churn;
mod clocks;
mod cold_reads;
mod compactors;
mod conditions;
mod conditions_on_busy_rows;
mod cuts;
mod damage;
mod delayed_writes;
mod disk;
mod early_tides;
mod expiry;
mod far_gatherers;
mod gathering;
mod half_working;
mod heavy_traffic;
mod histories;
mod history;
mod holes;
mod indexes;
mod keyed;
mod large_tides;
mod last_copies;
mod late_recovery;
mod links;
mod log_ends;
mod lost_segments;
mod lost_tides;
mod mirrors;
mod old_tides;
mod outages;
mod overlap;
mod partial_outages;
mod pasts;
mod paused_processes;
mod paused_replica;
mod plain_keys;
mod proposals;
mod queueing;
mod quorum_ages;
mod quorum_deadlines;
mod quorum_drains;
mod quorum_fences;
mod quorum_idle;
mod quorum_losses;
mod quorum_move_safety;
mod quorum_moves;
mod quorum_peak;
mod quorum_repairs;
mod quorum_requests;
mod quorum_seals;
mod quorum_segments;
mod quorum_slow_links;
mod quorum_sweeping;
mod quorum_takeovers;
mod quorum_throttling;
mod quorum_tides;
mod quorum_tides_ahead;
mod quorum_twins;
mod random_runs;
mod repeats;
mod replay;
mod restarts;
mod rollbacks;
mod scans;
mod scrubbing;
mod sessions;
mod short_memory;
mod slowest_clock;
mod slowness;
mod strong_reads;
mod takeover_storms;
mod takeovers;
mod takeovers_in_a_row;
mod throttled_recovery;
mod throttling;
mod timers;
mod twins;
mod waiting_readers;
mod waiting_writes;
mod wrong_times;

use std::num::NonZero;
use std::ops::ControlFlow;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_crdt::{Change, Json, Op, RowKey};
use tidemark_replica::Pull;
use tidemark_sim::{
    Level, Node, Plan, Promise, Report, Violation, World, for_each_in_parallel, simulate,
};

/// The lines of a trace that are shown with a failure.
const TRACE_SHOWN: usize = 80;
/// An idle replica reads its clock every 10 s, in whole seconds, and the reading must reach a tide.
const MAX_READING_AGE_MS: u64 = 13_000;
const TEN_YEARS_MS: i64 = 10 * 365 * 86_400_000;

/// Runs `scenario` with each of a few seeds.
fn run_scenario(plan: Plan, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    run_seeds(0..6, plan, scenario);
}

fn run_seeds(
    seeds: impl IntoIterator<Item = u64>,
    plan: Plan,
    scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync,
) {
    check_each(seeds, |seed| simulate(seed, plan.clone(), Level::INFO, &scenario));
}

/// Makes a run for each of `numbers`, and fails the test at the first that breaks a promise.
fn check_each(numbers: impl IntoIterator<Item = u64>, run: impl Fn(u64) -> Report + Sync) {
    if let Ok(count) = std::env::var("SCENARIO_SEEDS") {
        return try_more_seeds(count.parse().expect("SCENARIO_SEEDS is a number"), run);
    }
    let (numbers, failure) = (Vec::from_iter(numbers), Mutex::new(None));
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(6);
    for_each_in_parallel(0..numbers.len() as u64, threads, |index| {
        let number = numbers[index as usize];
        let report = run(number);
        if report.violation.is_none() {
            return ControlFlow::Continue(());
        }
        *failure.lock() = Some((number, report));
        ControlFlow::Break(())
    });
    if let Some((number, report)) = failure.into_inner() {
        let lines: Vec<_> = report.trace.lines().collect();
        let shown = if std::env::var("SCENARIO_TRACE").is_ok() { usize::MAX } else { TRACE_SHOWN };
        let ending = lines[lines.len().saturating_sub(shown)..].join("\n");
        panic!("{ending}\n\nin run {number}, {report}");
    }
}

/// Makes `count` runs in place of a test's own, and names every one that fails.
fn try_more_seeds(count: u64, run: impl Fn(u64) -> Report + Sync) {
    let failures = Mutex::new(Vec::new());
    for_each_in_parallel(0..count, 6, |seed| {
        let report = run(seed);
        failures.lock().extend(report.violation.is_some().then(|| report.to_string()));
        ControlFlow::Continue(())
    });
    let failures = failures.into_inner();
    assert!(failures.is_empty(), "{} of {count} fail:\n{}", failures.len(), failures.join("\n"));
}

/// The default cluster, with short timers for retiring, folding and sweeping.
fn short_timers() -> Plan {
    let settings = Settings {
        retire_after: secs(5),
        snapshot_every: secs(1),
        keep: secs(0),
        ..Settings::DEFAULT
    };
    Plan { settings, ..Plan::default() }
}

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn key(name: &str) -> RowKey {
    RowKey::new("shipments", name).unwrap()
}

fn set(name: &str, status: &str) -> Vec<Op> {
    let change = Change::Set { field: "status".into(), value: Json::of(&status).unwrap() };
    vec![Op { row: key(name), change }]
}

fn delete(name: &str) -> Vec<Op> {
    vec![Op { row: key(name), change: Change::Delete }]
}

/// Whether a new session at `replica` is shown the row `name`.
async fn shows(world: &World, replica: &Node, name: &str) -> bool {
    world.client().read(replica, vec![key(name)], Pull::Recent).await.unwrap().value[0].is_some()
}

/// Waits for `holds`, which is described by `what`.
async fn expect(
    world: &World,
    limit: Duration,
    what: &str,
    mut holds: impl FnMut() -> bool,
) -> Result<(), Violation> {
    let holds = || if holds() { Ok(()) } else { Err(format!("it is still not true that {what}")) };
    world.within(limit, Promise::Available, holds).await
}

async fn all_ready(world: &World) -> Result<(), Violation> {
    expect(world, secs(10), "all are ready", || world.replicas.iter().all(Node::is_ready)).await
}

/// The replicas of the default plan: US-East, London and Sydney.
fn regions(world: &World) -> &[Node; 3] {
    world.replicas.first_chunk().unwrap()
}

/// Every object of the snapshot.
fn files_and_twins(world: &World) -> Vec<ObjectKey> {
    world.manifest().files().flat_map(|file| file.name.keys()).collect()
}

/// The node that wrote the newest tide.
fn gatherer(world: &World) -> &Node {
    world.nodes().find(|node| node.name() == world.newest_tide().gatherer.name).unwrap()
}

/// Whether `request` puts a seal in a slot of the tides, and not in that slot's copy.
fn seals_term(request: &tidemark_sim::Request) -> bool {
    use tidemark_bucket::ObjectKey::Tide;
    request.is_seal() && matches!(request, tidemark_sim::Request::Put { key: Tide(..), .. })
}
