//! The `tidemark-lab` program.

use std::io::ErrorKind;

use anyhow::bail;
use clap::{Parser, Subcommand};
use tidemark_lab::bench;
use tidemark_lab::cluster::{Cluster, ClusterConfig};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults and checking for whole Tidemark clusters.
#[derive(Parser)]
#[command(name = "tidemark-lab", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster, offer it load, time it, and check its answers.
    Bench(Box<bench::Options>),
    /// Print the benchmark's preloaded rows, as `tidemark import` takes them.
    Rows(bench::Shipments),
    /// Start a throwaway cluster, print its addresses, and keep it up until Ctrl-C.
    Cluster {
        /// How many replicas to start.
        #[arg(long, default_value_t = 3, env = "TIDEMARK_REPLICAS")]
        replicas: usize,
    },
    #[command(flatten)]
    Torture(tidemark_lab::torture::Command),
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Bench(options) => run_bench(&options).await,
        Command::Rows(rows) => print_rows(&rows),
        Command::Cluster { replicas } => hold_cluster(replicas).await,
        Command::Torture(command) => command.run().await,
    }
}

/// An interrupted run is dropped, which ends its processes and deletes their data.
async fn run_bench(options: &bench::Options) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        outcome = bench::run(options) => outcome,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}

fn print_rows(rows: &bench::Shipments) -> anyhow::Result<()> {
    match rows.write_all(&mut std::io::stdout().lock()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}

async fn hold_cluster(replicas: usize) -> anyhow::Result<()> {
    let cluster = Cluster::start(ClusterConfig { replicas, ..ClusterConfig::default() }).await?;
    for node in cluster.nodes() {
        println!("{node}\t{}\t{}", node.region(), cluster.url(node));
    }
    Ok(tokio::signal::ctrl_c().await?)
}
