//! Warm reads of the benchmark's rows, while tides come at their usual rate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_client::{Client, Pull, Row, RowId};
use tidemark_crdt::RowValue;
use tidemark_lab::bench::Shipments;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras};
use tokio::time::sleep;

use super::{Case, Options, Progress, REPLICA, measure};

/// They fit in the row cache of a replica with the default memory.
const ROWS: u64 = 8000;
/// The replicas that are started at once to leave their logs behind.
const SHORT_LIVED: usize = 20;

pub async fn run(options: &Options) -> Result<()> {
    let cases = options.cases_among(&[Case::Get, Case::Read]);
    if cases.is_empty() {
        return Ok(());
    }
    let (file, mut lines) = (tempfile::NamedTempFile::new()?, Vec::new());
    Shipments { rows: ROWS, seed: options.seed, big_set: 0, overdue: 0, sorted: false }
        .write_all(&mut lines)?;
    std::fs::write(&file, &lines)?;
    let rows = serde_json::Deserializer::from_slice(&lines).into_iter::<RowValue>();
    let rows = rows.map(|row| serde_json::from_str(&serde_json::to_string(&row?)?));
    let rows: Arc<[Row]> = rows.collect::<serde_json::Result<_>>()?;

    let (import, init) = (Some(file.path().into()), Extras::args(["--retire-after", "1h"]));
    let config = ClusterConfig { import, init, ..options.cluster(1 + SHORT_LIVED, 1) };
    let cluster = Cluster::start(config).await?;
    leave_logs(&cluster, options.logs).await?;
    let client = Client::new([cluster.url(REPLICA)])?;
    let writing = tokio::spawn(keep_tides_coming(client.clone()));
    for case in cases {
        let (sessions, rows_per_call) = if case == Case::Get { (512, 1) } else { (64, 100) };
        let session = |number, progress| {
            let random = SmallRng::seed_from_u64(options.seed ^ number as u64);
            read(client.clone(), rows.clone(), rows_per_call, random, progress)
        };
        measure(&cluster, case, options.time, sessions, session).await?;
    }
    writing.abort();
    Ok(())
}

/// Kills all other replicas, and starts and kills them again until about `logs` logs are live.
async fn leave_logs(cluster: &Cluster, logs: usize) -> Result<()> {
    let others = || cluster.replicas().filter(|&it| it != REPLICA);
    for round in 0..logs.div_ceil(SHORT_LIVED).max(1) {
        if round > 0 {
            cluster.start_all(others()).await?;
        }
        for node in others() {
            cluster.kill(node).await?;
        }
    }
    Ok(())
}

async fn keep_tides_coming(client: Client) {
    loop {
        let mut session = client.clone();
        tokio::spawn(async move { session.write([RowId::new("other", "row").incr("n", 1)]).await });
        sleep(Duration::from_millis(10)).await;
    }
}

async fn read(
    mut client: Client,
    rows: Arc<[Row]>,
    count: usize,
    mut random: SmallRng,
    progress: Arc<Progress>,
) -> Result<()> {
    loop {
        // Half of the reads go to an eighth of the rows.
        let mut pick = || &rows[(random.random::<f64>().powi(3) * rows.len() as f64) as usize];
        let wanted = Vec::from_iter((0..count).map(|_| pick()));
        let ids = Vec::from_iter(wanted.iter().map(|row| RowId::new(&row.table, &row.key)));
        let found = match &ids[..] {
            [id] => vec![client.get(id, Pull::Recent).await?.value],
            ids => client.read(ids, Pull::Recent).await?.value,
        };
        let is_right = found.iter().map(Option::as_ref).eq(wanted.into_iter().map(Some));
        ensure!(is_right, "a wrong answer for {ids:?}: {found:?}");
        if !progress.add(count) {
            return Ok(());
        }
    }
}
