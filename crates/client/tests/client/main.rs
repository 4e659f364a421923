//! What only the Rust client has, against real replicas. `clients/tests` has what all clients share.
//!
//! They run the `tidemark` program that was built with the workspace, so run `cargo build` first
//! when testing this crate alone.

mod calls;
mod connections;
mod failover;
mod lost_answers;
mod watch;

use std::time::Duration;

use anyhow::Result;
use tidemark_client::{Client, Options, Pull, RowId};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};

const FIRST: Node = Node::Replica(0);
const SECOND: Node = Node::Replica(1);
const THIRD: Node = Node::Replica(2);

async fn start(replicas: usize) -> Result<Cluster> {
    Cluster::start(ClusterConfig { replicas, compactors: 1, ..ClusterConfig::default() }).await
}

fn client(cluster: &Cluster) -> Result<Client> {
    Ok(Client::new(cluster.replicas().map(|node| cluster.url(node)))?)
}

/// Tries each replica once.
fn without_retries() -> Options {
    Options { retry_for: Duration::ZERO, ..Options::default() }
}

fn shipment(key: &str) -> RowId {
    RowId::new("shipments", key)
}

/// The row's counter, with every write that has been saved anywhere.
async fn scans(db: &mut Client, row: &RowId) -> Result<i128> {
    Ok(db.get(row, Pull::Strong).await?.value.map_or(0, |row| row.counters["scans"]))
}
