//! The `tidemark-lab` program.

use clap::{Parser, Subcommand};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};

/// Load, faults and checking for whole Tidemark clusters.
#[derive(Parser)]
#[command(name = "tidemark-lab", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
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
        Command::Cluster { replicas } => hold_cluster(replicas).await,
        Command::Torture(command) => command.run().await,
    }
}

async fn hold_cluster(replicas: usize) -> anyhow::Result<()> {
    let cluster = Cluster::start(ClusterConfig { replicas, ..ClusterConfig::default() }).await?;
    for node in [Node::Store].into_iter().chain(cluster.compactors()).chain(cluster.replicas()) {
        println!("{node}\t{}\t{}", node.region(), cluster.url(node));
    }
    Ok(tokio::signal::ctrl_c().await?)
}
