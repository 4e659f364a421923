//! The benchmark: a whole cluster under open-loop load, timed and checked in the same run.
//!
//! A run has four steps.
//!
//! 1. Start the processes and `preload` the rows of the `workload`.
//! 2. `drive` them: offer the `load`, let the `nemesis` inject the `faults`, `measure` and
//!    `monitor`, until every replica of the `fleet` shows every saved write.
//! 3. `verify` the run: read the rows back, and `check` the answers against the writes in their
//!    version vectors.
//! 4. Write the `report`. A run with one wrong answer or lost write fails, whatever its speed.
//!    So does one in which a request to a healthy replica failed, unless that is allowed.
//!
//! [`shares`] spreads the same steps over several machines, and [`indexes`] adds queries to them.
//!
//! A module uses only modules that are listed above it. All may use `clock` and [`crate::cluster`].
//!
//! | Module | Contents | Uses |
//! |---|---|---|
//! | `thread` | threads with runtimes of their own | |
//! | `check` | the checker, as pure functions | `crate::check` |
//! | `fleet` | the replicas, their health and the tides that they showed | |
//! | `faults` | the fault schedule | |
//! | `workload` | rows and requests | `check`, `faults` |
//! | `measure` | histograms, throughput, visibility | `check`, `fleet`, `workload` |
//! | `load` | the HTTP clients | `check`, `fleet`, `workload`, `measure` |
//! | `nemesis` | fault injection | `faults`, `measure`, `load` |
//! | `bill` | each store's totals, and their price | |
//! | `monitor` | resource usage, once a second | `fleet`, `load`, `bill` |
//! | `options` | the command line | `faults`, `workload`, `load` |
//! | `preload` | filling the database | `thread`, `workload`, `measure`, `options` |
//! | `drive` | the timed part of a run | all of the above except `preload` |
//! | `verify` | reading back | `check`, `fleet`, `load`, `options`, `preload`, `drive` |
//! | `report` | JSON, page and summary | the results of all of the above |
//! | [`shares`] | the same run on several machines | all of the above except `thread` |

mod bill;
mod check;
mod clock;
mod drive;
mod faults;
mod fleet;
pub mod indexes;
mod load;
mod measure;
mod monitor;
mod nemesis;
mod options;
mod preload;
mod report;
pub mod shares;
mod thread;
mod verify;
mod workload;

use std::sync::Arc;

use anyhow::{Context, Result};

use self::drive::SingleMachine;
use self::fleet::Fleet;
pub use self::options::Options;
use self::preload::{Preload, Startup};
use self::report::{Label, Report};
pub use self::workload::shipments::Shipments;
use self::workload::trace::Trace;
use crate::cluster::Cluster;

/// Runs the benchmark, writes its report and prints a summary. Fails if the cluster misbehaved.
pub async fn run(options: &Options) -> Result<()> {
    let trace = options.trace.as_deref().map(Trace::survey).transpose()?;
    options.fault.iter().try_for_each(|fault| fault.check(options.cluster.places()))?;
    let mut cluster = None;
    if options.cluster.fleet.is_none() {
        cluster = Some(Cluster::new(options.config(trace.as_ref()))?);
    }
    let outcome = run_on(options, trace.as_ref(), cluster.as_ref()).await;
    if let Some(cluster) = &cluster {
        options.keep_logs(cluster, outcome.is_err().then_some(&options.json))?;
    }
    outcome
}

async fn run_on(options: &Options, trace: Option<&Trace>, cluster: Option<&Cluster>) -> Result<()> {
    Report::prepare(&options.json)?;
    let (fleet, startup) = match cluster {
        Some(cluster) => start(cluster, &Preload::of(options), options).await?,
        None => {
            let file = options.cluster.fleet.as_ref().context("no --fleet was given")?;
            (Fleet::remote(file, options.cluster.store_url.as_deref())?, Startup::default())
        }
    };
    let mut run = drive::drive(options, trace, Arc::new(fleet), cluster, &SingleMachine).await?;
    if let (Some(cluster), Some(_)) = (cluster, &options.cluster.partition) {
        // The measurement is over, and the checker's own reads should not be throttled.
        cluster.lift_partitions().await?;
    }
    let checked = verify::judge(options, &mut run, cluster).await?;
    Report::new(Label::new(options), startup, run, checked).publish(&options.json)
}

async fn start(cluster: &Cluster, rows: &Preload, options: &Options) -> Result<(Fleet, Startup)> {
    let fleet = Fleet::local(cluster)?;
    let mut preloaded = rows.create_database(cluster, &options.cluster).await?;
    cluster.add_mirrors().await?;
    eprintln!("starting {} replicas in {}", fleet.replicas.len(), cluster.dir().display());
    cluster.start_compactors().await?;
    let ready_after = cluster.start_all(cluster.replicas()).await?;
    if preloaded.is_none() {
        preloaded = Some(rows.over_http(cluster, &fleet.http).await?);
    }
    Ok((fleet, Startup { preloaded, ready_after }))
}
