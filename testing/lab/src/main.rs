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
// Of a flag that is given twice the later counts, so a run can be varied by adding to its command.
#[command(name = "tidemark-lab", version, args_override_self = true)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster, offer it load, time it, and check its answers.
    Bench(Box<bench::Options>),
    /// Run the benchmark with two indexes on one replica, and time their build and queries.
    BenchIndex(Box<bench::indexes::IndexOptions>),
    /// Run one machine's share of a benchmark on several, and write a record of it.
    BenchShare(Box<bench::shares::ShareOptions>),
    /// Make the benchmark's report from the records of all shares.
    BenchMerge(bench::shares::MergeOptions),
    /// Print the benchmark's preloaded rows, as `tidemark import` takes them.
    Rows(bench::Shipments),
    /// Write a trace for `bench --trace`, modelled on the published traffic of a real system.
    Trace(tidemark_lab::traces::Options),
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
        Command::Bench(options) => until_interrupted(bench::run(&options)).await,
        Command::BenchIndex(options) => until_interrupted(bench::indexes::run(*options)).await,
        Command::BenchShare(options) => until_interrupted(bench::shares::run(&options)).await,
        Command::BenchMerge(options) => bench::shares::merge(&options),
        Command::Rows(rows) => print_rows(&rows),
        Command::Trace(options) => options.run(),
        Command::Cluster { replicas } => hold_cluster(replicas).await,
        Command::Torture(command) => command.run().await,
    }
}

/// An interrupted run is dropped, which ends its processes and deletes their data.
async fn until_interrupted(run: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        outcome = run => outcome,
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

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn a_later_flag_overrides_an_earlier_one_but_faults_add_up() {
        let line = "tidemark-lab bench --rate 30000 --fault kill:replica:1@1s+1s \
            --rate 60000 --fault kill:replica:2@1s+1s";
        let parsed = Cli::command().try_get_matches_from(line.split_whitespace()).unwrap();
        let flags = parsed.subcommand_matches("bench").unwrap();
        assert_eq!(flags.get_one::<u64>("rate"), Some(&60_000));
        assert_eq!(flags.get_raw("fault").unwrap().count(), 2);
    }
}
