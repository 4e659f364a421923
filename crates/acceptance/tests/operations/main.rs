//! What the documents tell people to do, done.

mod alerts;
mod backup;
mod embedded;
mod shell;

use anyhow::Result;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};
use tidemark_lab::torture::brisk;

const REPLICA: Node = Node::Replica(0);

fn small() -> ClusterConfig {
    ClusterConfig { replicas: 1, compactors: 1, ..brisk() }
}

fn client(cluster: &Cluster) -> Result<tidemark_client::Client> {
    Ok(tidemark_client::Client::new([cluster.url(REPLICA)])?)
}
