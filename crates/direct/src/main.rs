//! Direct pull: the design without a gatherer, built to be measured against the one with it.
//!
//! Each replica pushes real segments to its own log, finds the other logs by listing, and follows
//! every one of them with the same timed and hedged probes that the gatherer uses. It is transport
//! only. A write counts as shown once its segment is decoded, and nothing is joined or compacted.
//!
//! `replica` is one such process, `workload` makes its writes, and `run` starts and times a fleet.

mod replica;
mod run;
mod workload;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Times a fleet in which every replica reads every log. Needs `tidemark` beside it, for the store.
#[derive(Parser)]
struct Options {
    /// How many replicas to deal out over the three regions.
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    /// Writes a second, at each replica.
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// Seconds of load before any is timed.
    #[arg(long, default_value_t = 10)]
    warm_up: u64,
    /// Seconds of load that are timed.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Picks the writes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Probe as the gatherer does, in place of as a replica does for tides.
    #[arg(long)]
    creeping: bool,
    /// Probe this many milliseconds later, so that fewer of the many probes miss.
    #[arg(long, default_value_t = 20)]
    margin: u16,
    /// Be the replica with this log.
    #[arg(long, hide = true, requires = "start")]
    log: Option<u32>,
    /// When the load starts, in milliseconds since 1970.
    #[arg(long, hide = true)]
    start: Option<u64>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    match options.log.zip(options.start) {
        Some((log, start)) => replica::live(&options, log, instant_of(start)).await,
        None => run::run(&options).await,
    }
}

fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// The processes share a machine, so its wall clock gives them all the same origin.
fn instant_of(ms_since_1970: u64) -> tokio::time::Instant {
    tokio::time::Instant::now() + Duration::from_millis(ms_since_1970) - since_1970()
}
