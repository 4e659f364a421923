//! Tests of the procedures that the documents describe.

mod alerts;
mod backup;
mod embedded;
mod shell;

use anyhow::Result;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};
use tidemark_lab::torture::short_intervals;

const REPLICA: Node = Node::Replica(0);

fn small() -> ClusterConfig {
    ClusterConfig { replicas: 1, compactors: 1, ..short_intervals() }
}

fn client(cluster: &Cluster) -> Result<tidemark_client::Client> {
    Ok(tidemark_client::Client::new([cluster.url(REPLICA)])?)
}
