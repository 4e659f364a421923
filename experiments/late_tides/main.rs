//! Which reads a quorum sends while its tides or segments are late, on virtual time.
//!
//! ```sh
//! cargo run --profile sim -p tidemark-experiments --example late_tides -- pause --timeline
//! ```
//!
//! Every replica writes. `journal/waiting-readers.md` has the results.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tidemark_crdt::{Change, Json, Op, Position, RowKey};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Cut, Latency, Level, Node, Plan, Region, ReplicaPlan, Traffic, World};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEPS_PER_SECOND: usize = 4;
const STEP: Duration = Duration::from_millis(1000 / STEPS_PER_SECOND as u64);
const LOOKS_PER_STEP: u32 = 10;
const SECONDS_BEFORE: usize = 2;
const KINDS: [&str; 5] = ["all", "tides", "segments", "marks", "manifest"];

#[derive(Parser)]
struct Flags {
    fault: Fault,
    /// The replicas in each region.
    #[arg(long, default_value_t = 10)]
    replicas: usize,
    /// Uses the round trips of 80 to 300 ms, in place of those of a cloud.
    #[arg(long)]
    standard: bool,
    /// The gaps of tides and of pushes, in ms. The defaults are those of 300 replicas.
    #[arg(long, default_value_t = 70)]
    tide_gap: u64,
    #[arg(long, default_value_t = 200)]
    push_gap: u64,
    /// The seconds for which the fault lasts, and for which the load goes on afterwards.
    #[arg(long, default_value_t = 8)]
    lasts: usize,
    #[arg(long, default_value_t = 0)]
    after: usize,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    /// Prints each kind of read for each quarter of a second, in percent of all reads before the fault.
    #[arg(long)]
    timeline: bool,
    /// Prints each run's trace at this level.
    #[arg(long)]
    trace: Option<Level>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    /// The gatherer is paused.
    Pause,
    /// Each store runs half of the time, in its own turns of up to 0.6 s.
    Stalls,
    /// The gatherer's region dies, and its bucket refuses connections.
    Kill,
    /// That region falls silent.
    Cut,
}

/// The reads of each of [`KINDS`].
type Reads = [u64; KINDS.len()];

/// The clients of the replicas that the fault leaves alone.
struct Clients<'a> {
    world: &'a World,
    healthy: Vec<&'a Node>,
    unshown: RefCell<Vec<(Instant, Position)>>,
    slowest: Cell<Duration>,
    failed: Cell<u64>,
    stale: Cell<u64>,
}

impl Clients<'_> {
    async fn write_at(&self, replica: &Node) {
        let counts = self.healthy.iter().any(|it| it.name() == replica.name());
        let write = async |turn: u32| {
            let row = RowKey::new("shipments", &format!("{}-{}", replica.name(), turn % 8));
            let change = Change::Set { field: "turn".into(), value: Json::of(&turn).unwrap() };
            let (sent, ops) = (Instant::now(), vec![Op { row: row.unwrap(), change }]);
            match self.world.client().write(replica, ops).await {
                Ok(saved) if counts => self.unshown.borrow_mut().push((sent, saved.position)),
                Err(_) if counts => self.failed.update(|it| it + 1),
                _ => {}
            }
        };
        sleep(self.world.rng().millis(0..=100)).await;
        let gap = Duration::from_millis(100);
        let turns = stream::iter(0..).then(async |turn| (sleep(gap).await, turn).1);
        turns.for_each_concurrent(None, write).await;
    }

    async fn look(&self) {
        let applied = Vec::from_iter(self.healthy.iter().map(|it| it.applied()));
        let is_shown =
            |at| applied.iter().all(|it| it.as_ref().is_some_and(|it| it.vector.includes(at)));
        self.unshown.borrow_mut().retain(|&(sent, at)| {
            self.slowest.update(|it| it.max(sent.elapsed()));
            !is_shown(at)
        });
        let replica = self.world.rng().pick(&self.healthy);
        let answer = self.world.client().read(replica, Vec::new(), Pull::None).await;
        self.stale.update(|it| it + u64::from(answer.is_ok_and(|it| it.stale)));
    }

    /// The reads of each step in so many `seconds`.
    async fn watch(&self, seconds: usize) -> Vec<Reads> {
        let step = async |_| {
            let before = reads(self.world);
            for _ in 0..LOOKS_PER_STEP {
                futures::join!(sleep(STEP / LOOKS_PER_STEP), self.look());
            }
            let now = reads(self.world);
            std::array::from_fn(|kind| now[kind] - before[kind])
        };
        stream::iter(0..seconds * STEPS_PER_SECOND).then(step).collect().await
    }
}

fn reads(world: &World) -> Reads {
    let all = Region::ALL.map(|store| Region::ALL.map(|it| world.bucket(store).traffic_from(it)));
    let of = |it: &Traffic| {
        [it.reads, it.tide_reads, it.segment_reads, it.mark_reads, it.manifest_reads]
    };
    std::array::from_fn(|kind| all.as_flattened().iter().map(|it| of(it)[kind]).sum())
}

/// Begins the `fault`, and keeps it up.
async fn strike(world: &World, fault: Fault) {
    tracing::info!("the fault begins");
    let (gatherer, home) = (world.newest_tide().gatherer.name.clone(), Region::UsEast);
    let keep_stalling = async |region| {
        world.bucket(region).queue_requests(1_000_000);
        loop {
            let stall = world.rng().millis(0..=600);
            world.bucket(region).stall_queue(stall);
            sleep(stall + world.rng().millis(1..=600)).await;
        }
    };
    let at_home = || world.nodes().filter(|it| it.region() == home);
    match fault {
        Fault::Pause => world.nodes().filter(|it| it.name() == gatherer).for_each(Node::pause),
        Fault::Stalls => drop::<Vec<()>>(join_all(Region::ALL.map(keep_stalling)).await),
        Fault::Kill => {
            world.bucket(home).link().cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
            at_home().for_each(Node::kill);
        }
        Fault::Cut => {
            world.bucket(home).link().cut_off(Cut::BLACK_HOLE);
            at_home().for_each(|it| it.cut_off(Cut::BLACK_HOLE));
        }
    }
    std::future::pending().await
}

async fn measure(clients: &Clients<'_>, flags: &Flags) -> String {
    let world = clients.world;
    clients.watch(4).await;
    let before = clients.watch(SECONDS_BEFORE).await;
    let (terms, logs) = (world.tally().terms, world.newest_tide().vector.next_log);
    let _ = (clients.slowest.take(), clients.failed.take(), clients.stale.take());
    let mut steps = tokio::select! {
        biased;
        () = strike(world, flags.fault) => unreachable!(),
        steps = clients.watch(flags.lasts) => steps,
    };
    let new_logs = world.newest_tide().vector.next_log - logs;
    if flags.after > 0 {
        world.heal();
        steps.extend(clients.watch(flags.after).await);
    }
    let sum = |steps: &[Reads]| steps.iter().map(|it| it[0]).sum::<u64>();
    let usual = sum(&before) / SECONDS_BEFORE as u64;
    let mut text = format!(
        "reads at most {}% of {usual} a second, and {}% on average; slowest write {} ms; takeovers {}; \
         new logs {new_logs}; failed writes {}; stale answers {}",
        100 * steps.windows(STEPS_PER_SECOND).map(sum).max().unwrap_or(0) / usual,
        100 * sum(&steps) * STEPS_PER_SECOND as u64 / steps.len() as u64 / usual,
        clients.slowest.get().as_millis(),
        world.tally().terms - terms,
        clients.failed.get(),
        clients.stale.get(),
    );
    for (kind, name) in KINDS.iter().enumerate().filter(|_| flags.timeline) {
        let share = |it: &Reads| 100 * STEPS_PER_SECOND as u64 * it[kind] / usual;
        let shown = before[before.len() - 2..].iter().chain(&steps);
        text += &format!("\n{name:>9}");
        text.extend(shown.map(|it| format!("{:>4}", share(it))));
    }
    text
}

async fn scenario(world: &World, flags: &Flags) -> String {
    sleep(Duration::from_secs(3)).await;
    while !world.replicas.iter().all(Node::is_ready) || world.newest_tide().placement.home != 0 {
        sleep(STEP).await;
    }
    let loses_region = matches!(flags.fault, Fault::Kill | Fault::Cut);
    let healthy = world.replicas.iter().filter(|it| !loses_region || it.region() != Region::UsEast);
    let (unshown, slowest, failed, stale) = Default::default();
    let clients = Clients { world, healthy: healthy.collect(), unshown, slowest, failed, stale };
    tokio::select! {
        biased;
        text = measure(&clients, flags) => text,
        _ = join_all(world.replicas.iter().map(|it| clients.write_at(it))) => unreachable!(),
    }
}

fn main() {
    let flags = Flags::parse();
    let regions = Region::ALL.repeat(flags.replicas).into_iter();
    let mut plan = Plan {
        replicas: regions.map(|it| ReplicaPlan::roomy(it, Hold::Hot)).collect(),
        quorum: true,
        compactors: 2,
        latency: if flags.standard { Latency::Standard } else { Latency::Cloud },
        has_tcp: !flags.standard,
        tide_gap: Some(Duration::from_millis(flags.tide_gap)),
        push_gap: Some(Duration::from_millis(flags.push_gap)),
        ..Plan::default()
    };
    plan.compaction.file_size = 4 << 20;
    let seeds = flags.first_seed..flags.first_seed + flags.seeds;
    tidemark_sim::for_each_in_parallel(seeds, 5, |seed| {
        let run = async |world: &World| {
            println!("seed {seed}: {}", scenario(world, &flags).await);
            Ok(())
        };
        let level = flags.trace.unwrap_or(Level::ERROR);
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
