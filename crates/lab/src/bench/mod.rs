//! The benchmark: a whole cluster under open-loop load, timed and checked in the same run.
//!
//! A run has four steps.
//!
//! 1. Start the processes and `preload` the rows of the `workload`.
//! 2. `drive` them: offer the `load`, inject the `faults`, and `measure`, until every replica of
//!    the `fleet` shows every saved write.
//! 3. `check` the answers against the writes in their version vectors.
//! 4. Write the `report`. A run with one wrong answer or lost write fails, whatever its speed.
//!    So does one in which a request to a healthy replica failed, unless that is allowed.

mod check;
mod clock;
mod drive;
mod faults;
mod fleet;
mod load;
mod measure;
mod options;
mod preload;
mod report;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use self::fleet::Fleet;
pub use self::options::Options;
use self::preload::{Preload, Preloaded};
use self::report::Report;
pub use self::workload::shipments::Shipments;
use self::workload::trace::Trace;
use crate::cluster::Cluster;

/// How the cluster came up.
#[derive(Debug, Default)]
struct Startup {
    preloaded: Option<Preloaded>,
    /// For each replica, from its start with an empty disk until it was ready.
    ready_after: Vec<Duration>,
}

/// Runs the benchmark, writes its report and prints a summary. Fails if the cluster misbehaved.
pub async fn run(options: &Options) -> Result<()> {
    let trace = options.trace.as_deref().map(Trace::survey).transpose()?;
    let mut cluster = None;
    if options.cluster.fleet.is_none() {
        let enough = trace.as_ref().map_or(3, |trace| trace.replicas);
        let replicas = options.replicas.map_or(enough, usize::from);
        cluster = Some(Cluster::new(options.cluster.config(replicas))?);
    }
    let outcome = run_on(options, trace.as_ref(), cluster.as_ref()).await;

    let on_failure = outcome.is_err().then(|| options.json.with_extension("logs"));
    if let (Some(cluster), Some(dir)) = (&cluster, options.logs.clone().or(on_failure)) {
        cluster.save_logs(&dir)?;
        if outcome.is_err() {
            eprintln!("the processes' logs are in {}", dir.display());
        }
    }
    outcome
}

async fn run_on(options: &Options, trace: Option<&Trace>, cluster: Option<&Cluster>) -> Result<()> {
    Report::prepare(&options.json)?;
    let preload = match &options.trace {
        Some(dir) => Preload::File(dir.join("rows.jsonl")),
        None => Preload::Generated(options.shipments.clone()),
    };
    let (fleet, startup) = match cluster {
        Some(cluster) => start(cluster, &preload, options).await?,
        None => (Fleet::remote(&options.cluster)?, Startup::default()),
    };
    let mut run = drive::drive(options, trace, Arc::new(fleet), cluster).await?;
    if let (Some(cluster), Some(_)) = (cluster, &options.cluster.partition) {
        // The measurement is over, and the checker's own reads should not be throttled.
        cluster.store()?.lift_partition().await?;
    }

    let mut checked = check::run(&mut run, preload, options.effort.read_back_one_in).await?;
    for (node, status) in cluster.map(Cluster::crashes_so_far).unwrap_or_default() {
        checked.failures.push(format!("{node} crashed with {status}"));
    }
    let failed = run.tally.failures_on_healthy.total();
    if failed > 0 && !options.allow_failures {
        checked.failures.push(format!("{failed} requests to healthy replicas failed"));
    }
    let report = Report::new(options, startup, run, checked);
    report.save(&options.json)?;
    report.wrong_answer_examples.iter().take(5).for_each(|example| eprintln!("WRONG: {example}"));
    println!("{report}\n{}", report.brief());
    ensure!(report.passed, "the run failed; see {}", options.json.display());
    Ok(())
}

async fn start(cluster: &Cluster, rows: &Preload, options: &Options) -> Result<(Fleet, Startup)> {
    let fleet = Fleet::local(cluster)?;
    let mut preloaded = rows.create_database(cluster, &options.cluster).await?;
    eprintln!("starting {} replicas in {}", fleet.replicas.len(), cluster.dir().display());
    cluster.start_all(cluster.compactors()).await?;
    let ready_after = cluster.start_all(cluster.replicas()).await?;
    if preloaded.is_none() {
        preloaded = Some(rows.over_http(cluster, &fleet.http).await?);
    }
    Ok((fleet, Startup { preloaded, ready_after }))
}
