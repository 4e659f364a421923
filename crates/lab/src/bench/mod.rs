//! The benchmark: a whole cluster under open-loop load, timed and checked in the same run.
//!
//! A run has four steps.
//!
//! 1. Start the processes and `preload` the rows of the `workload`.
//! 2. `drive` them: offer the `load`, inject the `faults`, and `measure`, until every replica of
//!    the `fleet` shows every saved write.
//! 3. `check` the answers against the writes in their version vectors.
//! 4. Write the `report`. A run with one wrong answer or lost write fails, whatever its speed.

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
use indicatif::{ProgressBar, ProgressStyle};

use self::check::audit::{Audit, Verdict};
use self::check::journal::Entry;
use self::check::scans::Scans;
use self::check::tides::Tides;
use self::drive::Run;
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

/// What checking found.
#[derive(Debug)]
struct Checked {
    tides: Arc<Tides>,
    verdict: Verdict,
    digests_compared: usize,
    /// Why the run fails, apart from wrong answers and lost writes.
    failures: Vec<String>,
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
    let (fleet, startup) = match (cluster, &options.cluster.fleet) {
        (Some(cluster), _) => start(cluster, &preload, options).await?,
        (None, Some(file)) => {
            (Fleet::remote(file, options.cluster.store_url.as_deref())?, Startup::default())
        }
        (None, None) => unreachable!("without a fleet, a cluster is started"),
    };
    let mut run = drive::drive(options, trace, Arc::new(fleet), cluster).await?;

    let mut checked = check(&mut run, preload, options).await?;
    for (node, status) in cluster.map(Cluster::crashes_so_far).unwrap_or_default() {
        checked.failures.push(format!("{node} crashed with {status}"));
    }
    let report = Report::new(options, startup, run, checked);
    report.save(&options.json)?;
    report.wrong_answer_examples.iter().take(5).for_each(|example| eprintln!("WRONG: {example}"));
    println!("{report}");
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

async fn check(run: &mut Run, preload: Preload, options: &Options) -> Result<Checked> {
    let Run { load, tally, observations, .. } = run;
    let fleet = &load.fleet;
    let mut wrong = std::mem::take(&mut tally.wrong);
    let owners = tally.last_saved.iter().map(|(&log, write)| (log, write.replica)).collect();
    let sightings = std::mem::take(&mut observations.sightings);
    let tides = Arc::new(Tides::resolve(sightings, &owners, &mut wrong));
    for (dot, tide) in std::mem::take(&mut tally.must_include) {
        if tides.of(dot).earliest > tide {
            wrong
                .add(format!("a session that knew {dot:?} was served tide {tide}, which lacks it"));
        }
    }

    let mut failures = Vec::new();
    let behind = fleet.replicas.len() - observations.caught_up.len();
    if behind > 0 {
        failures.push(format!("{behind} replicas never showed every saved write"));
    }
    if tally.visible_samples.is_empty() && tally.failures.refused + tally.failures.unknown > 0 {
        failures.push("no write was saved in the measured time".into());
    }
    let digests = check::digests::compare(fleet, &observations.caught_up, preload.rows()?).await;
    let (digests_compared, agree) = digests.unwrap_or_else(|error| {
        failures.push(format!("a digest failed: {error:#}"));
        (0, true)
    });
    if !agree {
        wrong.add("replicas that show every saved write have different digests".into());
    }

    let mut journal = std::mem::take(&mut tally.journal);
    for (row, answer) in observations.answers.drain(..) {
        journal.push(&row, &Entry::Answered(answer));
    }
    let mut readers = observations.caught_up.clone();
    readers.sort_by_key(|&replica| fleet.replicas[replica].region);
    let audit = Audit {
        fleet: fleet.clone(),
        tides: tides.clone(),
        scans: Scans::new(std::mem::take(&mut tally.scans)),
        preload,
        readers,
        read_back_one_in: options.effort.read_back_one_in,
    };
    eprintln!("reading the written rows back, and checking answers");
    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} to go")?;
    let progress = ProgressBar::no_length().with_style(style);
    let mut verdict = audit.run(journal, &progress).await?;
    progress.finish_and_clear();
    verdict.wrong.merge(wrong);
    if let Some(example) = verdict.rows_unreadable.examples.first() {
        let rows = verdict.rows_unreadable.count;
        failures.push(format!("{rows} written rows could not be read back: {example}"));
    }
    Ok(Checked { tides, verdict, digests_compared, failures })
}
