//! The benchmark of secondary indexes: the standard benchmark, in which one replica has two.
//!
//! It times their first build. Under the load it then measures that replica's CPU, how much later
//! than its neighbours it shows each tide (`lag`), and its `queries`. At the end, `audit` compares
//! queries with scans, and reads the same result through each client.

mod audit;
mod lag;
mod queries;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use self::queries::{Api, INDEXES};
use super::drive::{self, SingleMachine};
use super::measure::rounded;
use super::options::Options;
use super::preload::Preload;
use super::report::{Label, Report};
use super::{start, verify};
use crate::cluster::{Cluster, Extras, Node};

const INDEXED: Node = Node::Replica(0);
/// Replicas of the same region, without indexes.
const NEIGHBOURS: [Node; 2] = [Node::Replica(3), Node::Replica(6)];

/// The benchmark's options, of which `--memory` and `--disk` are for the replica with the indexes.
#[derive(Clone, Debug, clap::Args)]
pub struct IndexOptions {
    /// Queries a second.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: u32,
    /// Build the indexes while the load runs. --seconds must then allow for the build too.
    // This shows what a build costs a busy replica; there is no gain to measure. Off because the
    // length of the build must be guessed. Turn it on after changing builds. See journal/indexes.md.
    #[arg(long)]
    build_under_load: bool,
    #[command(flatten)]
    bench: Options,
}

/// Runs the benchmark. Its figures are printed last, and written beside the usual report.
pub async fn run(mut options: IndexOptions) -> Result<()> {
    let bench = &mut options.bench;
    ensure!(*bench.replicas.get_or_insert(30) >= 7, "--replicas must be at least 7");
    ensure!(
        bench.trace.is_none() && bench.cluster.fleet.is_none(),
        "it needs the standard cluster"
    );
    ensure!(bench.cluster.hold.is_none(), "--hold is `all` with the indexes, and `hot` elsewhere");
    let mut flags = vec!["--hold=all".to_owned()];
    flags.extend(
        INDEXES.map(|(name, fields)| format!("--index=shipments.{name}={}", fields.join(","))),
    );
    flags.extend(bench.cluster.memory.take().map(|size| format!("--memory={size}")));
    flags.extend(bench.cluster.disk.take().map(|size| format!("--disk={size}")));
    let mut config = bench.config(None);
    config.replica.env.push(("TIDEMARK_HOLD".into(), "hot".into()));
    let cluster = Cluster::new(config)?;
    cluster.set_extras(INDEXED, Extras::args(flags));

    let outcome = run_on(&mut options, &cluster).await;
    options.bench.keep_logs(&cluster, outcome.is_err().then_some(&options.bench.json))?;
    outcome
}

async fn run_on(options: &mut IndexOptions, cluster: &Cluster) -> Result<()> {
    let warm_up = *options.bench.warm_up.get_or_insert(Duration::from_secs(15));
    let duration = Duration::from_secs(*options.bench.seconds.get_or_insert(60));
    let (bench, api) = (&options.bench, Api::new(cluster.url(INDEXED))?);
    Report::prepare(&bench.json)?;
    let (fleet, startup) = start(cluster, &Preload::of(bench), bench).await?;
    let started = Instant::now() - startup.ready_after.iter().copied().max().unwrap_or_default();
    let built = match options.build_under_load {
        true => None,
        false => Some(time_build(cluster, started).await?),
    };

    let measured_from = Instant::now() + warm_up;
    let measure = async {
        let build = match built {
            Some(build) => build,
            None => time_build(cluster, started).await?,
        };
        sleep_until(measured_from).await;
        let end = measured_from + duration;
        ensure!(Instant::now() < end, "the build outlasted the load; raise --seconds");
        let queries = queries::offer(&api, &bench.shipments, options.query_rate, end);
        let (usage, lag, queries) =
            tokio::try_join!(usage(cluster, end), lag_of(cluster, end), queries)?;
        Ok(json!({"build": build, "usage": usage, "lag_ms": lag, "query_ms": queries}))
    };
    let load = drive::drive(bench, None, Arc::new(fleet), Some(cluster), &SingleMachine);
    let (mut run, mut figures) = tokio::try_join!(load, measure)?;

    eprintln!("still to be audited: {figures}");
    figures["audit"] = audit::against_scans(&api, &bench.shipments).await?;
    figures["ms_a_page_when_idle"] =
        audit::through_each_client(cluster, &api, &bench.shipments).await?;
    let indexes = index_status(cluster).await?;
    ensure!(indexes.iter().all(|it| it["builds"] == 1), "an index was built again: {indexes:?}");
    figures["indexes"] =
        indexes.iter().map(|it| json!({"bytes": it["bytes"], "runs": it["runs"]})).collect();
    std::fs::write(bench.json.with_extension("indexes.json"), format!("{figures:#}\n"))?;

    let checked = verify::judge(bench, &mut run, Some(cluster)).await;
    let verdict = checked
        .and_then(|it| Report::new(Label::new(bench), startup, run, it).publish(&bench.json));
    figures.as_object().into_iter().flatten().for_each(|(name, it)| println!("{name}: {it}"));
    ensure!(bench.allow_failures || figures["query_ms"]["failed"].is_null(), "queries failed");
    verdict
}

async fn index_status(cluster: &Cluster) -> Result<Vec<Value>> {
    cluster.status(INDEXED).await?["indexes"]
        .as_array()
        .cloned()
        .context("the status has no indexes")
}

/// Waits until the indexes are ready. Their replica was `started` with an empty disk.
async fn time_build(cluster: &Cluster, started: Instant) -> Result<Value> {
    let (mut downloaded, mut cpu_before, mut peak_rss) = (started, 0.0, 0);
    loop {
        let (indexes, usage) = (index_status(cluster).await?, cluster.usage(INDEXED));
        ensure!(indexes.iter().all(|it| it["problem"].is_null()), "a build failed: {indexes:?}");
        peak_rss = usage.rss_bytes.max(peak_rss);
        if indexes.iter().all(|it| it["state"] == "waiting") {
            (downloaded, cpu_before) = (Instant::now(), usage.cpu_seconds);
        }
        if indexes.iter().all(|it| it["state"] == "ready") {
            let figures = json!({
                "download_s": rounded((downloaded - started).as_secs_f64()),
                "build_s": rounded(downloaded.elapsed().as_secs_f64()),
                "cpu_s": rounded(usage.cpu_seconds - cpu_before),
                "peak_mib": peak_rss >> 20,
            });
            eprintln!("the indexes are ready: {figures}");
            return Ok(figures);
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// The cores and the memory that the replica uses until `end`, and the cores of a neighbour.
async fn usage(cluster: &Cluster, end: Instant) -> Result<Value> {
    let cpu = || [INDEXED, NEIGHBOURS[0]].map(|node| cluster.usage(node).cpu_seconds);
    let (began, before, mut peak_rss) = (Instant::now(), cpu(), 0);
    while Instant::now() < end {
        sleep(Duration::from_millis(200)).await;
        peak_rss = cluster.usage(INDEXED).rss_bytes.max(peak_rss);
    }
    let cores = |at: usize| rounded((cpu()[at] - before[at]) / began.elapsed().as_secs_f64());
    Ok(json!({"cores": cores(0), "neighbour_cores": cores(1), "peak_mib": peak_rss >> 20}))
}

/// The lag behind one neighbour. That of the other neighbour shows how much of it is noise.
async fn lag_of(cluster: &Cluster, end: Instant) -> Result<Value> {
    let follow = |node| lag::follow(cluster.url(node), end);
    let (indexed, base, other) =
        tokio::try_join!(follow(INDEXED), follow(NEIGHBOURS[0]), follow(NEIGHBOURS[1]))?;
    Ok(json!({"indexed": lag::behind(&indexed, &base), "neighbour": lag::behind(&other, &base)}))
}
