//! The report: every number of a run, as JSON, as a [`page`] of plots and as a [`summary`].
//!
//! Latencies and rates cover the measured time. Counts of failures cover the warm-up too.
//! Latencies are those of successful requests to healthy replicas, unless their name says
//! otherwise.

mod brief;
mod faults;
mod load;
mod page;
mod resources;
mod share;
mod summary;
mod timeline;
mod visible;
mod watch;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use self::faults::FaultReport;
use self::load::LoadReport;
use self::resources::Resources;
pub use self::share::ShareReport;
use self::timeline::Second;
use self::visible::Visible;
use self::watch::WatchReport;
use super::clock::{micros, seconds};
use super::drive::Run;
use super::load::Failures;
use super::measure::causes::Cause;
use super::measure::latency::{Measure, Percentiles, Window};
use super::measure::rounded;
use super::measure::visibility::Visibility;
use super::monitor::Sample;
use super::options::Options;
use super::preload::{Preloaded, Startup};
use super::verify::Checked;
use super::workload::Kind;
use crate::cluster::Region;

#[derive(Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    /// False if the load was the limit. The times and rates then do not describe Tidemark.
    is_a_result: bool,
    /// Why the run failed, apart from wrong answers and lost writes.
    failures: Vec<String>,
    setup: Setup,
    /// Only answers that came within the measured time count.
    writes_per_s: f64,
    reads_per_s: f64,
    /// The share of the requests to healthy replicas that succeeded when first sent.
    writes_served: Option<f64>,
    reads_served: Option<f64>,
    #[serde(flatten)]
    failed: Failures,
    failed_on_healthy_replicas: Failures,
    errors: BTreeMap<String, u64>,
    /// Why the requests to healthy replicas failed, in those replicas' words.
    failure_causes: Vec<Cause>,
    /// How often a write was sent again after a failure, and how many writes were given up.
    resends: u64,
    unsaved_writes: u64,
    answers_checked: u64,
    wrong_answers: u64,
    lost_writes: u64,
    pub wrong_answer_examples: Vec<String>,
    checking: Checking,
    #[serde(flatten)]
    visible: Visible,
    saved_ms: BTreeMap<Region, Percentiles>,
    warm_read_ms: Percentiles,
    cold_read_ms: Percentiles,
    warm_read_ms_by_region: BTreeMap<Region, Percentiles>,
    cold_read_ms_by_region: BTreeMap<Region, Percentiles>,
    saved_ms_by_kind: BTreeMap<Kind, Percentiles>,
    warm_read_ms_by_kind: BTreeMap<Kind, Percentiles>,
    cold_read_ms_by_kind: BTreeMap<Kind, Percentiles>,
    saved_ms_on_unhealthy_replicas: Percentiles,
    /// How soon the answers with status 429 came, and how soon all other failures.
    overloaded_ms: Percentiles,
    other_failure_ms: Percentiles,
    worst_10s: BTreeMap<Measure, Window>,
    watch: Option<WatchReport>,
    /// How often a process took over gathering while the load ran, warm-up included.
    takeovers: u64,
    /// From starting all replicas at once, with empty disks.
    replica_ready_ms: BTreeMap<Region, Percentiles>,
    #[serde(flatten)]
    resources: Resources,
    load: LoadReport,
    /// Only in a report that was merged from the records of several machines.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shares: Vec<ShareReport>,
    faults: Vec<FaultReport>,
    timeline: Vec<Second>,
}

/// What the report repeats from the command line.
#[derive(Debug, Serialize, Deserialize)]
pub struct Label {
    command: String,
    rows: Option<u64>,
    seed: u64,
    read_back_one_in: u64,
}

impl Label {
    pub(super) fn new(options: &Options) -> Label {
        Label {
            command: std::env::args().collect::<Vec<_>>().join(" "),
            rows: options.trace.is_none().then_some(options.shipments.rows),
            seed: options.shipments.seed,
            read_back_one_in: options.harness.read_back_one_in,
        }
    }
}

#[derive(Debug, Serialize)]
struct Setup {
    command: String,
    replicas: usize,
    /// Absent for a trace.
    rows: Option<u64>,
    seed: u64,
    warm_up_s: f64,
    seconds: f64,
    preloaded: Option<Preloaded>,
}

#[derive(Debug, Serialize)]
struct Checking {
    /// All answers about one row in this many were checked, and one in this many of the others.
    /// Session guarantees were checked on every read.
    rows_one_in: u64,
    written_rows_one_in: u64,
    written_rows_read_back: u64,
    digests_compared: usize,
}

impl Report {
    pub(super) fn new(label: Label, startup: Startup, mut run: Run, checked: Checked) -> Report {
        let passed = checked.passed();
        let Checked { tides, verdict, digests_compared, failures } = checked;
        let visibility = Visibility::new(&run.fleet, &tides, run.end);
        let (visible, spreads) = Visible::new(&run, &visibility);
        for spread in &spreads {
            let region = run.fleet.replicas[spread.write.replica].region;
            run.tally.latencies.plot(
                Measure::Visible,
                region,
                spread.write.start,
                spread.everywhere,
            );
        }

        let latencies = &run.tally.latencies;
        let length = seconds(run.measured.end - run.measured.start).max(1e-3);
        let writes_per_s = run.tally.writes.per_second(&run.measured);
        let fault_report = |injected| FaultReport::new(&run, &visibility, &spreads, injected);
        let measures = [Measure::Visible, Measure::Saved, Measure::WarmRead, Measure::ColdRead];
        let load = LoadReport::new(&run, &spreads.iter().map(|it| it.everywhere).collect());
        Report {
            passed,
            is_a_result: !load.was_the_limit,
            failures,
            writes_per_s: rounded(writes_per_s),
            reads_per_s: rounded(run.tally.reads.per_second(&run.measured)),
            writes_served: run.tally.writes.served_share(&run.measured).map(rounded),
            reads_served: run.tally.reads.served_share(&run.measured).map(rounded),
            failed: run.tally.failures,
            failed_on_healthy_replicas: run.tally.failures_on_healthy,
            errors: run.tally.errors.clone(),
            failure_causes: run.tally.causes.most_frequent_first(),
            resends: run.tally.resends,
            unsaved_writes: run.tally.unsaved_writes,
            answers_checked: verdict.answers_checked,
            wrong_answers: verdict.wrong.count,
            lost_writes: verdict.lost_writes,
            wrong_answer_examples: verdict.wrong.examples,
            checking: Checking {
                rows_one_in: run.sampling.rows_one_in,
                written_rows_one_in: label.read_back_one_in,
                written_rows_read_back: verdict.rows_read_back,
                digests_compared,
            },
            visible,
            saved_ms: latencies.by_region(Measure::Saved),
            warm_read_ms: latencies.of(Measure::WarmRead, |class| class.is_some()),
            cold_read_ms: latencies.of(Measure::ColdRead, |class| class.is_some()),
            warm_read_ms_by_region: latencies.by_region(Measure::WarmRead),
            cold_read_ms_by_region: latencies.by_region(Measure::ColdRead),
            saved_ms_by_kind: latencies.by_kind(Measure::Saved),
            warm_read_ms_by_kind: latencies.by_kind(Measure::WarmRead),
            cold_read_ms_by_kind: latencies.by_kind(Measure::ColdRead),
            saved_ms_on_unhealthy_replicas: latencies.of(Measure::Saved, |class| class.is_none()),
            overloaded_ms: latencies.of(Measure::Overloaded, |class| class.is_some()),
            other_failure_ms: latencies.of(Measure::OtherFailure, |class| class.is_some()),
            watch: WatchReport::new(&run, &tides),
            takeovers: takeovers(&run),
            worst_10s: measures.map(|it| (it, latencies.worst_window(it, &run.measured))).into(),
            replica_ready_ms: ready_by_region(&startup, &run),
            resources: Resources::new(&run.samples, &run.measured, writes_per_s),
            load,
            shares: Vec::new(),
            faults: run.faults.iter().map(fault_report).collect(),
            timeline: timeline::seconds_of(&run),
            setup: Setup {
                command: label.command,
                replicas: run.fleet.replicas.len(),
                rows: label.rows,
                seed: label.seed,
                warm_up_s: seconds(run.measured.start),
                seconds: length,
                preloaded: startup.preloaded,
            },
        }
    }

    /// Makes the report's directory now, so that a long run does not end with nowhere to write.
    pub fn prepare(json: &Path) -> Result<()> {
        let dir = json.parent().context("--json needs the name of a file")?;
        std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))
    }

    /// Saves the report and prints its summary. Fails if the run did.
    pub fn publish(&self, json: &Path) -> Result<()> {
        self.save(json)?;
        self.wrong_answer_examples.iter().take(5).for_each(|example| eprintln!("WRONG: {example}"));
        println!("{self}\n{}", self.brief());
        ensure!(self.passed, "the run failed; see {}", json.display());
        Ok(())
    }

    /// Writes the JSON, and the page beside it.
    fn save(&self, json: &Path) -> Result<()> {
        let write = |path: &Path, text: String| {
            std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        write(json, serde_json::to_string_pretty(self)? + "\n")?;
        write(&json.with_extension("html"), page::render(self))
    }
}

fn takeovers(run: &Run) -> u64 {
    let total =
        |sample: &Sample| sample.compaction.iter().map(|it| it.takeovers.total).sum::<u64>();
    let [first, last] = [run.samples.first(), run.samples.last()].map(|it| it.map_or(0, total));
    last - first + run.takeovers_by_replicas
}

fn ready_by_region(startup: &Startup, run: &Run) -> BTreeMap<Region, Percentiles> {
    let in_region = |region| {
        let replicas = run.fleet.replicas.iter().zip(&startup.ready_after);
        let there = replicas.filter(|(replica, _)| replica.region == region);
        (region, Percentiles::of(there.map(|(_, &after)| micros(after))))
    };
    Region::ALL.map(in_region).into()
}
