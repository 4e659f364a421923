//! Times SlateDB on Tidemark's local store, in the way that `tidemark-lab bench` times Tidemark.
//!
//! One run starts `tidemark store`, one writer and some readers, each a process of its own. The
//! writer offers an open loop of writes, and every process notes when its view of the database
//! advanced. They share this machine's clock, so those notes give each write's latencies.
//!
//! - `run` starts the processes, and `report` turns their notes into percentiles.
//! - `writer` and `reader` are the two kinds of process, and `timeline` is what they note.
//! - `workload` makes writes of the same shape as Tidemark's standard workload.

mod reader;
mod report;
mod run;
mod timeline;
mod workload;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DATABASE: &str = "db";
const REGIONS: [&str; 3] = ["us-east", "london", "sydney"];

/// Times SlateDB's saved and visible latencies on Tidemark's local store.
#[derive(Parser)]
struct Options {
    /// The `tidemark` program, which serves the store.
    #[arg(long, default_value = "tidemark")]
    tidemark: PathBuf,
    /// Passed to the store.
    #[arg(long, default_value = "standard")]
    latency: String,
    /// Where the one writer is.
    #[arg(long, default_value = "us-east", value_parser = REGIONS)]
    writer_in: String,
    /// How many readers to deal out over the three regions.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    readers: u16,
    /// Writes a second.
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// How many rows the writes choose from.
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// Seconds of load before any is timed.
    #[arg(long, default_value_t = 10)]
    warm_up: u64,
    /// Seconds of load that are timed.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Picks the writes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The writer's `flush_interval`.
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    flush: Duration,
    /// The readers' `manifest_poll_interval`.
    #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
    poll: Duration,
    /// Set when a run starts one of its own processes.
    #[arg(long, hide = true)]
    role: Option<Role>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Writer,
    Reader,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    match options.role {
        None => run::run(&options).await,
        Some(Role::Writer) => writer::write(&options, connect()?).await,
        Some(Role::Reader) => reader::read(&options, connect()?).await,
    }
}

fn connect() -> Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(AmazonS3Builder::from_env().with_bucket_name("slatedb").build()?))
}
