//! What a fleet in which all write does while its stores are slow for everyone, on virtual time.
//!
//! ```sh
//! cargo run --profile sim -p tidemark-experiments --example slow_store -- --capacity 70
//! ```
//!
//! The run ends with the simulator's check that every replica shows every saved write.
//! `journal/slow-stores.md` has the results.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tidemark_crdt::{Change, Json, Op, Position, RowKey};
use tidemark_replica::Hold;
use tidemark_sim::{Latency, Level, Node, Plan, Region, ReplicaPlan, Violation, World};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECOND: Duration = Duration::from_secs(1);
const SECONDS_BEFORE: usize = 6;

#[derive(Parser)]
struct Flags {
    /// The replicas in each region.
    #[arg(long, default_value_t = 10)]
    replicas: usize,
    /// Runs on one bucket, in place of a quorum.
    #[arg(long)]
    one_bucket: bool,
    /// The requests that each store can serve, in percent of what the busiest got before. The rest wait.
    #[arg(long, default_value_t = 10_000)]
    capacity: u64,
    /// The stores also stop for a random time of up to so many ms, and then run for up to `--run` ms.
    #[arg(long, default_value_t = 0)]
    stall: u64,
    #[arg(long, default_value_t = 500)]
    run: u64,
    /// The seconds for which the stores are slow, and for which the load goes on afterwards.
    #[arg(long, default_value_t = 30)]
    slow: usize,
    #[arg(long, default_value_t = 15)]
    after: usize,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 2)]
    seeds: u64,
    /// Prints the figures of each second.
    #[arg(long)]
    timeline: bool,
    /// Prints each run's trace at this level.
    #[arg(long)]
    trace: Option<Level>,
}

/// What happened in one second.
struct Second {
    requests: u64,
    terms: u64,
    failed_writes: u64,
    /// The age in ms of the oldest saved write that some replica does not show, at its end.
    lag: u64,
}

#[derive(Default)]
struct Writes {
    unshown: RefCell<Vec<(Instant, Position)>>,
    failed: Cell<u64>,
}

impl Writes {
    async fn make_at(&self, world: &World, replica: &Node) {
        let write = async |turn: u32| {
            let row = RowKey::new("shipments", &format!("{}-{}", replica.name(), turn % 8));
            let change = Change::Set { field: "turn".into(), value: Json::of(&turn).unwrap() };
            let sent = Instant::now();
            match world.client().write(replica, vec![Op { row: row.unwrap(), change }]).await {
                Ok(saved) => self.unshown.borrow_mut().push((sent, saved.position)),
                Err(_) => self.failed.update(|it| it + 1),
            }
        };
        sleep(world.rng().millis(0..=100)).await;
        let turns = stream::iter(0..).then(async |turn| (sleep(SECOND / 12).await, turn).1);
        turns.for_each_concurrent(None, write).await;
    }

    async fn watch(&self, world: &World, seconds: usize) -> Vec<Second> {
        let totals = || (requests(world).iter().sum::<u64>(), world.tally().terms);
        let second = async |_| {
            let before = totals();
            sleep(SECOND).await;
            let applied = Vec::from_iter(world.replicas.iter().map(Node::applied));
            let is_shown =
                |at| applied.iter().all(|it| it.as_ref().is_some_and(|it| it.vector.includes(at)));
            let mut unshown = self.unshown.borrow_mut();
            unshown.retain(|it| !is_shown(it.1));
            Second {
                requests: totals().0 - before.0,
                terms: totals().1 - before.1,
                failed_writes: self.failed.take(),
                lag: unshown.iter().map(|it| it.0.elapsed().as_millis() as u64).max().unwrap_or(0),
            }
        };
        stream::iter(0..seconds).then(second).collect().await
    }
}

fn stores(world: &World) -> &[Region] {
    if world.is_quorum() { &Region::ALL } else { &[Region::UsEast] }
}

/// The requests that each store has had.
fn requests(world: &World) -> Vec<u64> {
    let at = |&store| Region::ALL.map(|it| world.bucket(store).traffic_from(it).requests);
    stores(world).iter().map(|it| at(it).iter().sum()).collect()
}

async fn keep_stalling(world: &World, flags: &Flags) {
    loop {
        let stall = world.rng().millis(0..=flags.stall);
        stores(world).iter().for_each(|&it| world.bucket(it).stall_queue(stall));
        sleep(stall + world.rng().millis(1..=flags.run)).await;
    }
}

async fn measure(world: &World, flags: &Flags, writes: &Writes) -> [Vec<Second>; 3] {
    writes.watch(world, 8).await;
    let earlier = requests(world);
    let before = writes.watch(world, SECONDS_BEFORE).await;
    let busiest = requests(world).iter().zip(earlier).map(|(now, then)| now - then).max();
    let rate = busiest.unwrap_or(0) * flags.capacity / 100 / SECONDS_BEFORE as u64;
    stores(world).iter().for_each(|&it| world.bucket(it).queue_requests(rate as u32));
    let slow = tokio::select! {
        biased;
        slow = writes.watch(world, flags.slow) => slow,
        () = keep_stalling(world, flags) => unreachable!(),
    };
    world.heal();
    [before, slow, writes.watch(world, flags.after).await]
}

async fn scenario(world: &World, flags: &Flags) -> Result<(), Violation> {
    sleep(5 * SECOND).await;
    while !world.replicas.iter().all(Node::is_ready) || world.newest_tide().placement.home != 0 {
        sleep(SECOND).await;
    }
    let writes = Writes::default();
    let phases = tokio::select! {
        biased;
        phases = measure(world, flags, &writes) => phases,
        _ = join_all(world.replicas.iter().map(|it| writes.make_at(world, it))) => unreachable!(),
    };
    print(&phases, flags);
    world.converge().await
}

fn print(phases @ [before, slow, after]: &[Vec<Second>; 3], flags: &Flags) {
    let usual = before.iter().map(|it| it.requests).sum::<u64>() / SECONDS_BEFORE as u64;
    let since = || slow.iter().chain(after);
    let lag = |seconds: &[Second]| seconds.iter().map(|it| it.lag).max().unwrap_or(0);
    let is_abnormal = |it: &Second| it.failed_writes > 0 || it.lag > 2 * lag(before);
    let mut text = format!(
        "takeovers {}, requests {}% (at most {}% of {usual}), failed writes {}, lag {} ms (before {}), \
         normal after {} s",
        since().map(|it| it.terms).sum::<u64>(),
        100 * slow.iter().map(|it| it.requests).sum::<u64>() / usual / slow.len() as u64,
        100 * since().map(|it| it.requests).max().unwrap_or(0) / usual,
        since().map(|it| it.failed_writes).sum::<u64>(),
        lag(slow).max(lag(after)),
        lag(before),
        after.iter().rposition(is_abnormal).map_or(0, |it| it + 1),
    );
    if flags.timeline {
        let figures =
            |it: &Second| [100 * it.requests / usual, it.terms, it.failed_writes, it.lag / 100];
        for (index, name) in ["requests, %", "takeovers", "failed", "lag, 0.1 s"].iter().enumerate()
        {
            text += &format!("\n{name:>12}");
            text.extend(phases.iter().flatten().map(|it| format!("{:>4}", figures(it)[index])));
        }
    }
    println!("{text}");
}

fn main() {
    let flags = Flags::parse();
    let regions = Region::ALL.repeat(flags.replicas).into_iter();
    let plan = Plan {
        replicas: regions.map(|it| ReplicaPlan::roomy(it, Hold::Hot)).collect(),
        quorum: !flags.one_bucket,
        compactors: 2,
        latency: Latency::Cloud,
        has_tcp: true,
        ..Plan::default()
    };
    let seeds = flags.first_seed..flags.first_seed + flags.seeds;
    tidemark_sim::for_each_in_parallel(seeds, 4, |seed| {
        let level = flags.trace.unwrap_or(Level::ERROR);
        let run = async |world: &World| scenario(world, &flags).await;
        let report = tidemark_sim::simulate(seed, plan.clone(), level, run);
        if flags.trace.is_some() {
            println!("{}", report.trace);
        }
        if let Some(violation) = report.violation {
            println!("seed {seed}: {violation:?}");
        }
        ControlFlow::Continue(())
    });
}
