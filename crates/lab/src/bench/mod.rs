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
//!
//! [`shares`] spreads the same steps over several machines.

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
pub mod shares;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use self::check::Checked;
use self::drive::Run;
use self::fleet::Fleet;
pub use self::options::Options;
use self::preload::{Preload, Preloaded};
use self::report::{Label, Report};
pub use self::workload::shipments::Shipments;
use self::workload::trace::Trace;
use crate::cluster::Cluster;

/// How the cluster came up.
#[derive(Debug, Default, Serialize, Deserialize)]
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
        cluster = Some(Cluster::new(options.config(trace.as_ref()))?);
    }
    let outcome = run_on(options, trace.as_ref(), cluster.as_ref()).await;
    if let Some(cluster) = &cluster {
        keep_logs(cluster, options, outcome.is_err().then_some(&options.json))?;
    }
    outcome
}

/// `failed` is the output file of a run that has failed, beside which its logs go by default.
fn keep_logs(cluster: &Cluster, options: &Options, failed: Option<&PathBuf>) -> Result<()> {
    if let Some(dir) = options.logs.clone().or(failed.map(|file| file.with_extension("logs"))) {
        cluster.save_logs(&dir)?;
        if failed.is_some() {
            eprintln!("the processes' logs are in {}", dir.display());
        }
    }
    Ok(())
}

async fn run_on(options: &Options, trace: Option<&Trace>, cluster: Option<&Cluster>) -> Result<()> {
    Report::prepare(&options.json)?;
    let (fleet, startup) = match cluster {
        Some(cluster) => start(cluster, &options.preload(), options).await?,
        None => (Fleet::remote(&options.cluster)?, Startup::default()),
    };
    let mut run = drive::drive(options, trace, Arc::new(fleet), cluster, None).await?;
    if let (Some(cluster), Some(_)) = (cluster, &options.cluster.partition) {
        // The measurement is over, and the checker's own reads should not be throttled.
        cluster.store()?.lift_partition().await?;
    }
    let checked = judge(options, &mut run, cluster).await?;
    Report::new(Label::new(options), startup, run, checked).publish(&options.json)
}

/// Checks the answers, and adds the other reasons for which a run fails.
async fn judge(options: &Options, run: &mut Run, cluster: Option<&Cluster>) -> Result<Checked> {
    let mut checked = check::run(run, options.preload(), options.effort.read_back_one_in).await?;
    for (node, status) in cluster.map(Cluster::crashes_so_far).unwrap_or_default() {
        checked.failures.push(format!("{node} crashed with {status}"));
    }
    let failed = run.tally.failures_on_healthy.total();
    if failed > 0 && !options.allow_failures {
        checked.failures.push(format!("{failed} requests to healthy replicas failed"));
    }
    Ok(checked)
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
