//! What the healthy replicas notice of a fault and of its end, with the peak's bytes, on virtual time.
//!
//! ```sh
//! cargo run --profile sim -p tidemark-experiments --example region -- kill site us-east
//! ```
//!
//! For each kind of call it prints the slowest of each run: their median, and the worst. `shown` is the time
//! until every healthy replica has applied a write. `journal/losing-a-region.md` has the results.

mod calls;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use tidemark_replica::Hold;
use tidemark_sim::{Cut, Latency, Level, Node, Plan, Region, ReplicaPlan, World};
use tokio::time::{Instant, sleep, sleep_until};

use self::calls::Calls;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Flags {
    how: How,
    what: What,
    #[arg(value_parser = region_named)]
    region: Region,
    /// The replicas in each region.
    #[arg(long, default_value_t = 4)]
    replicas: usize,
    #[arg(long, default_value_t = 2)]
    compactors: usize,
    /// Runs on one bucket, in place of a quorum.
    #[arg(long)]
    one_bucket: bool,
    /// The seconds for which the fault lasts, and for which the run goes on after it has ended.
    #[arg(long, default_value_t = 9)]
    away: u64,
    #[arg(long, default_value_t = 0)]
    after: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    /// Adds keyed writes without a home. Each holds up its log until a new term has read all the others.
    #[arg(long)]
    proposals: bool,
    /// Adds strong reads.
    #[arg(long)]
    strong: bool,
    /// Prints each run's trace at this level.
    #[arg(long)]
    trace: Option<Level>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum How {
    /// Processes die, and the bucket refuses connections.
    Kill,
    /// They fall silent.
    Cut,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum What {
    Site,
    Bucket,
    Gatherer,
}

/// The figures of one run, by phase and name.
type Figures = BTreeMap<(&'static str, String), u64>;

fn region_named(name: &str) -> Result<Region, &'static str> {
    Region::ALL.into_iter().find(|it| it.name() == name).ok_or("no such region")
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Begins the fault, and returns the processes that it has hit.
fn strike(world: &World, flags: &Flags) -> Vec<Node> {
    tracing::info!("the fault begins");
    let gatherer = world.newest_tide().gatherer.name.clone();
    let is_hit = |it: &&Node| match flags.what {
        What::Site => it.region() == flags.region,
        What::Bucket => false,
        What::Gatherer => it.name() == gatherer,
    };
    if flags.what != What::Gatherer {
        let cut = Cut { silent: flags.how == How::Cut, ..Cut::BLACK_HOLE };
        world.bucket(flags.region).link().cut_off(cut);
    }
    let nodes = Vec::from_iter(world.nodes().filter(is_hit).cloned());
    for node in &nodes {
        match flags.how {
            How::Kill => node.kill(),
            How::Cut => node.cut_off(Cut::BLACK_HOLE),
        }
    }
    nodes
}

/// Ends the fault, and returns when the `lost` replicas are current, or at the `end`.
async fn bring_back(world: &World, region: Region, hit: &[Node], lost: &[Node], end: Instant) {
    tracing::info!("the fault ends");
    world.bucket(region).heal();
    for node in hit {
        node.reconnect();
        node.start();
    }
    let is_current = |it: &Node| {
        it.is_ready() && it.applied().map_or(0, |it| it.tide) + 20 > world.newest_tide().tide
    };
    while !lost.iter().all(is_current) && Instant::now() < end {
        sleep(millis(50)).await;
    }
}

async fn scenario(world: &World, flags: &Flags) -> Figures {
    let is_lost = |it: &Node| flags.what == What::Site && it.region() == flags.region;
    let (lost, healthy): (Vec<_>, Vec<_>) = world.replicas.iter().cloned().partition(is_lost);
    sleep(millis(5_000)).await;
    while !world.replicas.iter().all(Node::is_ready) || world.newest_tide().placement.home != 0 {
        sleep(millis(100)).await;
    }
    sleep(millis(8_000)).await;

    let (calls, mut figures) = (Calls::new(world, healthy), Figures::new());
    let script = async {
        sleep(millis(7_000) + world.rng().millis(0..=3_000)).await;
        let began = Instant::now() + millis(750);
        let (back, after) = (began + millis(1000 * flags.away), millis(1000 * flags.after));
        let fault = async {
            sleep_until(began).await;
            let (terms, hit) = (world.tally().terms, strike(world, flags));
            sleep_until(back).await;
            let later_terms = world.tally().terms;
            figures.insert(("loss", "terms".into()), later_terms - terms);
            if !after.is_zero() {
                bring_back(world, flags.region, &hit, &lost, back + after).await;
                figures.insert(("return", "current".into()), back.elapsed().as_millis() as u64);
                sleep_until(back + after).await;
                figures.insert(("return", "terms".into()), world.tally().terms - later_terms);
            }
            sleep(millis(3_000)).await;
        };
        futures::join!(calls.fail_over(&lost, began), fault);
        (began, back, back + after)
    };
    let (began, back, end) = tokio::select! {
        biased;
        times = script => times,
        never = calls.run(flags) => match never {},
    };
    let phase_at = |at: Instant| match at {
        _ if at + millis(4_000) < began || at >= end => None,
        _ if at + millis(1_000) < began => Some("before"),
        _ if at < back.min(began + millis(10_000)) => Some("loss"),
        _ if at + millis(500) < back => Some("meanwhile"),
        _ => Some("return"),
    };
    calls.add_to(&mut figures, phase_at);
    figures
}

fn main() {
    let flags = Flags::parse();
    let regions = Region::ALL.repeat(flags.replicas).into_iter();
    let mut plan = Plan {
        replicas: regions.map(|it| ReplicaPlan::roomy(it, Hold::Hot)).collect(),
        quorum: !flags.one_bucket,
        compactors: flags.compactors,
        latency: Latency::Cloud,
        has_tcp: true,
        ..Plan::default()
    };
    plan.compaction.file_size = 4 << 20;
    let (runs, seeds) = (Mutex::new(Vec::new()), flags.first_seed..flags.first_seed + flags.seeds);
    tidemark_sim::for_each_in_parallel(seeds, 4, |seed| {
        let run = async |world: &World| {
            let figures = scenario(world, &flags).await;
            runs.lock().push(figures);
            Ok(())
        };
        let level = flags.trace.unwrap_or(Level::ERROR);
        let report = tidemark_sim::simulate(seed, plan.clone(), level, run);
        if flags.trace.is_some() {
            println!("{}", report.trace);
        }
        if report.violation.is_some() {
            println!("{report}");
        }
        ControlFlow::Continue(())
    });
    let (runs, mut lines) = (runs.into_inner(), BTreeMap::<_, String>::new());
    for key @ (phase, name) in BTreeSet::from_iter(runs.iter().flat_map(Figures::keys)) {
        let mut values = Vec::from_iter(runs.iter().map(|it| it.get(key).copied().unwrap_or(0)));
        values.sort();
        let (median, worst) = (values[values.len() / 2], values[values.len() - 1]);
        *lines.entry(phase).or_default() += &format!(" {name} {median}/{worst};");
    }
    lines.iter().for_each(|(phase, line)| println!("{phase:>10}:{line}"));
}
