//! Writes with the library's idempotency keys. Another replica must then show each of them once.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_client::{Client, Pull, RowId, Scan};
use tidemark_lab::cluster::{Cluster, Node};

use super::{Case, Options, Progress, REPLICA, measure};

/// The sessions that share a client, and so a connection. One thread serves each connection.
const SESSIONS_PER_CLIENT: usize = 500;

pub async fn run(options: &Options) -> Result<()> {
    for case in options.cases_among(&[Case::Write, Case::WriteOneRow, Case::WriteAndDelete]) {
        let cluster = Cluster::start(options.cluster(2, options.write_threads)).await?;
        let clients = (0..options.writers.div_ceil(SESSIONS_PER_CLIENT))
            .map(|_| Client::new([cluster.url(REPLICA)]))
            .collect::<Result<Vec<_>, _>>()?;
        let session = |number: usize, progress| {
            let random = SmallRng::seed_from_u64(options.seed ^ number as u64);
            write(clients[number / SESSIONS_PER_CLIENT].clone(), case, random, progress)
        };
        let mut expected = BTreeMap::<_, i128>::new();
        let written = measure(&cluster, case, options.time, options.writers, session).await?;
        for key in written.into_iter().flatten() {
            *expected.entry(key.to_string()).or_default() += 1;
        }
        let (here, there) = (counts(&cluster, REPLICA).await?, counts(&cluster, Node::Replica(1)));
        ensure!(here == there.await?, "the replicas show different rows");
        // Which increments a delete has overruled depends on their timing.
        ensure!(case == Case::WriteAndDelete || here == expected, "a write is lost or doubled");
    }
    Ok(())
}

/// Returns the key of each increment that was saved.
async fn write(
    mut client: Client,
    case: Case,
    mut random: SmallRng,
    progress: Arc<Progress>,
) -> Result<Vec<u32>> {
    let mut written = Vec::new();
    loop {
        let key = if case == Case::Write { random.random_range(0..200_000) } else { 0 };
        let row = RowId::new("counts", key.to_string());
        if case == Case::WriteAndDelete && random.random_ratio(1, 100) {
            client.write([row.delete()]).await?;
        } else {
            client.write([row.incr("n", 1), row.set("last", random.random::<u32>())]).await?;
            written.push(key);
        }
        if !progress.add(1) {
            return Ok(written);
        }
    }
}

async fn counts(cluster: &Cluster, replica: Node) -> Result<BTreeMap<String, i128>> {
    let scan = Scan { limit: Some(1000), pull: Pull::Strong, ..Scan::default() };
    let mut client = Client::new([cluster.url(replica)])?;
    Ok(client.scan("counts", scan).map_ok(|row| (row.key, row.counters["n"])).try_collect().await?)
}
