//! What a read just after a write costs when the write has gone to another replica.
//!
//! ```sh
//! cargo build --release && cargo run --release -p tidemark-experiments \
//!     --example read_after_write -- target/release/tidemark
//! ```
//!
//! Each region has a replica that its client reads at, and a writer. Sessions write a row that their
//! replica has cached, and read it at once. `journal/few-writers.md` has the results.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidemark_client::{Client, Options, Pull, RowId};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};

const SESSIONS: usize = 40;
const ROUNDS: i128 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    BothAtOwnReplica,
    WriteAtWriter,
    /// The design that was not chosen, at its best: the writer has the row cached too.
    BothAtWriter,
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary = Some(std::env::args().nth(1).context("name the tidemark program")?.into());
    let config =
        ClusterConfig { binary, replicas: 6, latency: "cloud".into(), ..ClusterConfig::default() };
    let cluster = Cluster::start(config).await?;
    println!("| Route | Region | Write p50 / p99 | Read p50 / p99 |");
    for route in [Route::BothAtOwnReplica, Route::WriteAtWriter, Route::BothAtWriter] {
        try_join_all((0..3).map(|region| measure(&cluster, region, route))).await?;
    }
    Ok(())
}

async fn measure(cluster: &Cluster, region: usize, route: Route) -> Result<()> {
    let [own, writer] = [region, region + 3].map(|it| cluster.url(Node::Replica(it)));
    let writers = Vec::from_iter((route == Route::WriteAtWriter).then(|| writer.clone()));
    let reader = if route == Route::BothAtWriter { writer } else { own };
    let client = Client::with_options([reader], Options { writers, ..Options::default() })?;
    let row = |session| RowId::new("rows", format!("{route:?}-{region}-{session}"));
    let sessions = (0..SESSIONS).map(|session| run_session(client.clone(), row(session)));
    let times = try_join_all(sessions).await?.concat();
    let [write, read] = [0, 1].map(|call| {
        let mut ms = Vec::from_iter(times.iter().map(|it| it[call].as_millis()));
        ms.sort_unstable();
        format!("{} / {}", ms[ms.len() / 2], ms[ms.len() * 99 / 100])
    });
    println!("| {route:?} | {} | {write} | {read} |", Node::Replica(region).region());
    Ok(())
}

/// The times of each write and of its read.
async fn run_session(mut db: Client, row: RowId) -> Result<Vec<[Duration; 2]>> {
    let mut times = Vec::new();
    db.get(&row, Pull::Recent).await?;
    for round in 1..=ROUNDS {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..300))).await;
        let sent = Instant::now();
        db.write([row.incr("count", 1)]).await?;
        let saved = Instant::now();
        let found = db.get(&row, Pull::Recent).await?.value.context("the row is missing")?;
        times.push([saved - sent, saved.elapsed()]);
        ensure!(found.counters["count"] == round, "the read lacks the write");
    }
    Ok(times)
}
