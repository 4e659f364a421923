//! The HTTP API, as a client sees it: real processes, real sockets, and bytes sent exactly as
//! written, since a well-behaved HTTP library would normalise most of what is tested here.

mod audit;
mod cached_reads;
mod client;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod clock;
mod conditions;
mod cut_off;
mod dev;
mod drain;
mod floods;
mod folder;
mod hostile;
mod http2;
mod input;
mod keyed;
mod large_rows;
mod lifecycle;
mod limited_tokens;
mod live_queries;
mod load;
mod memory;
mod pauses;
mod queries;
mod quorum;
mod reload;
mod rows;
mod security;
mod sessions;
#[cfg(target_os = "linux")]
mod threads;
mod visibility;
mod watch;

use std::path::Path;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras, Node};

use crate::client::Client;

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");
/// Only a broken system reaches this timeout, however slow the machine.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST: Node = Node::Replica(0);
const SECOND: Node = Node::Replica(1);

/// One compactor and some replicas with these flags, beside their bucket.
fn config(replicas: usize, flags: &[&str]) -> ClusterConfig {
    ClusterConfig {
        binary: Some(BINARY.into()),
        replicas,
        compactors: 1,
        latency: "none".into(),
        replica: Extras::args(flags.iter().copied()),
        ..ClusterConfig::default()
    }
}

/// A running cluster, and a client of its first replica.
async fn start(replicas: usize, flags: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start(config(replicas, flags)).await.unwrap();
    let client = Client::of(&cluster, FIRST);
    (cluster, client)
}

/// The operation that sets the register `f` of a row of the table `t`.
fn set(key: &str, value: impl Into<Value>) -> Value {
    json!({"op": "set", "table": "t", "key": key, "field": "f", "value": value.into()})
}

/// Writes a file in `dir`, and returns its path.
fn file(dir: &Path, name: &str, text: &str) -> String {
    std::fs::write(dir.join(name), text).unwrap();
    dir.join(name).display().to_string()
}

/// Sends SIGHUP, and waits until the node has handled it.
async fn reload(cluster: &Cluster, node: Node) {
    let reloads = || cluster.log(node).matches("reloaded, on SIGHUP").count();
    let before = reloads();
    cluster.signal(node, Signal::SIGHUP).unwrap();
    eventually("it has reloaded", async || reloads() > before).await;
}

/// Waits until `condition` holds.
async fn eventually(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
