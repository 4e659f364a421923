//! How soon writes show everywhere, on the simulator's virtual time.
//!
//! ```sh
//! cargo run --profile sim -p tidemark-experiments --example visible -- --writers 30
//! ```
//!
//! This is the real engine, with a third of the replicas in each region. But computing takes no
//! time, there are no connections and no reads, and the wire is up to an eighth slower than in the
//! benchmark. So it compares timings whatever else the machine does, and predicts no benchmark.
//! `journal/racing.md` has the results.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use parking_lot::Mutex;
use tidemark_bucket::format::TideHeader;
use tidemark_bucket::prices::{PER_CROSS_REGION_BYTE, PER_GET, PER_PUT_OR_LIST};
use tidemark_crdt::{Change, Json, Op, Position, RowKey};
use tidemark_replica::Hold;
use tidemark_sim::{Latency, Level, Node, Plan, Region, ReplicaPlan, Request, World, simulate};
use tokio::time::{Instant, sleep};

const WARM_UP: Duration = Duration::from_secs(10);
const DRAIN_TIME: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Flags {
    #[arg(long, default_value_t = 300)]
    replicas: usize,
    /// How many of the replicas take writes.
    #[arg(long, default_value_t = 300)]
    writers: usize,
    /// Writes a second, in all.
    #[arg(long, default_value_t = 30_000)]
    rate: usize,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long)]
    standard: bool,
    #[arg(long)]
    mirrors: bool,
    #[arg(long)]
    quorum: bool,
    #[arg(long)]
    tide_gap_ms: Option<u64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

thread_local! {
    /// The requests that are billed as PUTs, and as GETs.
    static REQUESTS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

struct Saved {
    sent: Instant,
    took: Duration,
    region: Region,
    position: Position,
}

fn main() {
    let flags = Flags::parse();
    let regions = Region::ALL.into_iter().cycle().take(flags.replicas);
    let plan = Plan {
        replicas: regions.map(|region| ReplicaPlan::roomy(region, Hold::Hot)).collect(),
        latency: if flags.standard { Latency::Standard } else { Latency::Cloud },
        mirrors: flags.mirrors,
        quorum: flags.quorum,
        tide_gap: flags.tide_gap_ms.map(Duration::from_millis),
        compaction: tidemark_lsm::CompactionOptions::COMPACTOR,
        ..Plan::default()
    };
    let report = simulate(flags.seed, plan, Level::ERROR, async |world: &World| {
        measure(world, &flags).await;
        Ok(())
    });
    assert!(report.violation.is_none(), "{report}");
}

async fn measure(world: &World, flags: &Flags) {
    sleep(Duration::from_secs(5)).await;
    world.nodes().for_each(|node| node.lose_requests(count));
    let (saved, shown) = (Arc::default(), Arc::default());
    let rate = flags.rate as f64 / flags.writers as f64;
    let write = |node: &Node| run_writer(world.clone(), node.clone(), rate, Arc::clone(&saved));
    let _writers =
        Vec::from_iter(world.replicas[..flags.writers].iter().map(|it| world.spawn(write(it))));
    let _observer = world.spawn(run_observer(world.clone(), Arc::clone(&shown)));
    sleep(WARM_UP).await;

    REQUESTS.set((0, 0));
    let (began, bytes_before) = (Instant::now(), cross_region_bytes(world));
    sleep(Duration::from_secs(flags.seconds)).await;
    let (measured, (puts, gets)) = (began..Instant::now(), REQUESTS.get());
    let bytes = cross_region_bytes(world) - bytes_before;
    sleep(DRAIN_TIME).await;

    let (mut saved, shown) = (saved.lock(), shown.lock());
    saved.retain(|write| measured.contains(&write.sent));
    let shown_at = |write: &Saved| {
        let first = shown.partition_point(|(header, _)| !header.vector.includes(write.position));
        shown.get(first).map_or(Instant::now(), |&(_, at)| at)
    };
    let [p50, p99] = percentiles(saved.iter().map(|write| shown_at(write) - write.sent));
    let saved_p99 = Region::ALL.map(|region| {
        percentiles(saved.iter().filter(|it| it.region == region).map(|it| it.took))[1]
    });
    let dollars = puts as f64 * PER_PUT_OR_LIST
        + gets as f64 * PER_GET
        + bytes as f64 * PER_CROSS_REGION_BYTE;
    let [puts, gets, megabytes] = [puts, gets, bytes / 1_000_000].map(|it| it / flags.seconds);
    println!(
        "visible {p50} / {p99} ms, saved p99 {saved_p99:?} ms, ${:.3} a million; \
         {puts} PUTs, {gets} GETs and {megabytes} MB between regions a second",
        dollars / saved.len() as f64 * 1e6
    );
}

/// Sends writes at random times. Their rows make a tide about as large as in the benchmark.
async fn run_writer(world: World, node: Node, rate: f64, saved: Arc<Mutex<Vec<Saved>>>) {
    let (mut due, mut in_flight) = (Instant::now(), std::collections::VecDeque::new());
    loop {
        let random = || world.rng().below(1 << 40);
        due += Duration::from_secs_f64(-((random() + 1) as f64 / (1_u64 << 40) as f64).ln() / rate);
        tokio::time::sleep_until(due).await;
        let row = RowKey::new("rows", &format!("{:x}", random())).expect("it is a good key");
        let value = Json::of(&format!("{:x}{:x}{:x}", random(), random(), random()));
        let change = Change::Set { field: "field".into(), value: value.expect("it is a string") };
        let (mut client, node, saved) = (world.client(), node.clone(), saved.clone());
        let write = world.spawn(async move {
            let answer = client.write(&node, vec![Op { row, change }]).await;
            let position = answer.expect("nothing fails").position;
            saved.lock().push(Saved {
                sent: due,
                took: due.elapsed(),
                region: node.region(),
                position,
            });
        });
        in_flight.push_back((due, write));
        while in_flight.pop_front_if(|(sent, _)| sent.elapsed() > 2 * DRAIN_TIME).is_some() {}
    }
}

/// Notes when the last replica has applied each tide.
async fn run_observer(world: World, shown: Arc<Mutex<Vec<(Arc<TideHeader>, Instant)>>>) {
    let mut awaited = std::collections::VecDeque::from([world.newest_tide()]);
    let mut newest = awaited[0].tide;
    loop {
        let header = world.newest_tide();
        if std::mem::replace(&mut newest, header.tide) < header.tide {
            awaited.push_back(header);
        }
        let is_shown = |header: &mut Arc<TideHeader>| {
            world.replicas.iter().all(|replica| replica.tide() >= Some(header.tide))
        };
        while let Some(header) = awaited.pop_front_if(is_shown) {
            shown.lock().push((header, Instant::now()));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn cross_region_bytes(world: &World) -> u64 {
    let pairs = Region::ALL.into_iter().flat_map(|a| Region::ALL.map(|b| (a, b)));
    let traffic = pairs.filter(|(a, b)| a != b).map(|(a, b)| world.bucket(a).traffic_from(b));
    traffic.map(|it| it.bytes_up + it.bytes_down).sum()
}

/// Counts a request, and does not lose it.
fn count(request: &Request) -> bool {
    let (puts, gets) = REQUESTS.get();
    REQUESTS.set(match request {
        Request::Put { .. } | Request::List(_) => (puts + 1, gets),
        Request::Get { .. } => (puts, gets + 1),
        Request::Delete(_) => (puts, gets),
    });
    false
}

/// The median and the p99, in milliseconds.
fn percentiles(times: impl Iterator<Item = Duration>) -> [u128; 2] {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    [50, 99].map(|percent| times[times.len() * percent / 100].as_millis())
}
