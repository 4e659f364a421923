//! The checker: is each answer one that its version vector allows?
//!
//! What a read returns is a function of the version it reports. A client cannot always compute that
//! function, because it does not learn a write's timestamp or exactly what the write had seen. It
//! does learn bounds. So the checker reasons with yes, no and maybe: where nothing was concurrent
//! it demands the one right answer, and elsewhere it accepts what the rules of conflict allow, as
//! long as equal versions give equal answers.
//!
//! During the run, the load only appends to a [`journal`]. Judging comes afterwards, when every
//! write's outcome is known and the processor is free:
//!
//! - [`tides`] works out in which tide each saved segment was gathered;
//! - [`history`] turns that into "is this write included?" and "had it seen that one?";
//! - [`ledger`] applies the rules for registers, counters, sets and deletes to one row;
//! - [`scans`] turns the rows that a scan passed over into answers of "no such row";
//! - [`audit`] reads every written row once more, and judges row after row;
//! - [`digests`] compares whole replicas.
//!
//! [`run`] takes those steps in order.

pub mod audit;
pub mod digests;
pub mod history;
pub mod journal;
pub mod ledger;
pub mod row;
pub mod scans;
pub mod tides;

#[cfg(test)]
mod tests;

use std::mem::take;
use std::sync::Arc;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use self::audit::{Audit, Verdict};
use self::digests::Comparison;
use self::journal::Entry;
use self::scans::Scans;
use self::tides::Tides;
use super::drive::Run;
use super::preload::Preload;

const EXAMPLES_KEPT: usize = 20;

/// How many things of one kind went wrong, with the first few described.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, description: String) {
        self.merge(Findings { count: 1, examples: vec![description] });
    }

    pub fn merge(&mut self, other: Findings) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_KEPT);
    }
}

/// What checking found.
#[derive(Debug)]
pub struct Checked {
    pub tides: Arc<Tides>,
    pub verdict: Verdict,
    pub digests_compared: usize,
    /// Why the run fails, apart from wrong answers and lost writes.
    pub failures: Vec<String>,
}

/// Checks a run whose replicas are still up. It takes the evidence out of `run`, and leaves the
/// measurements.
pub async fn run(run: &mut Run, preload: Preload, read_back_one_in: u64) -> Result<Checked> {
    let mut wrong = take(&mut run.tally.wrong);
    let tides = Arc::new(check_versions(run, &mut wrong));
    let mut failures = shortfalls(run);

    let (fleet, caught_up) = (&run.load.fleet, &run.observations.caught_up);
    let digests_compared = match digests::compare(fleet, caught_up, preload.rows()?).await {
        Ok(Comparison { replicas, agree }) => {
            if !agree {
                wrong.add("replicas that show every saved write have different digests".into());
            }
            replicas
        }
        Err(error) => {
            failures.push(format!("a digest failed: {error:#}"));
            0
        }
    };

    let mut verdict = check_rows(run, tides.clone(), preload, read_back_one_in).await?;
    verdict.wrong.merge(wrong);
    if let Some(example) = verdict.rows_unreadable.examples.first() {
        let rows = verdict.rows_unreadable.count;
        failures.push(format!("{rows} written rows could not be read back: {example}"));
    }
    Ok(Checked { tides, verdict, digests_compared, failures })
}

/// Works out which tide gathered which segment, and holds the sessions' versions to that.
fn check_versions(run: &mut Run, wrong: &mut Findings) -> Tides {
    let owners = run.tally.last_saved.iter().map(|(&log, write)| (log, write.replica)).collect();
    let tides = Tides::resolve(take(&mut run.observations.sightings), &owners, wrong);
    for (dot, tide) in take(&mut run.tally.must_include) {
        if tides.of(dot).earliest > tide {
            let fault =
                format!("a session that knew {dot:?} was served tide {tide}, which lacks it");
            wrong.add(fault);
        }
    }
    tides
}

/// What fails a run without any answer being wrong.
fn shortfalls(Run { load, tally, observations, .. }: &Run) -> Vec<String> {
    let mut failures = Vec::new();
    let behind = load.fleet.replicas.len() - observations.caught_up.len();
    if behind > 0 {
        failures.push(format!("{behind} replicas never showed every saved write"));
    }
    if tally.visible_samples.is_empty() && tally.failures.refused + tally.failures.unknown > 0 {
        failures.push("no write was saved in the measured time".into());
    }
    failures
}

async fn check_rows(
    Run { load, tally, observations, .. }: &mut Run,
    tides: Arc<Tides>,
    preload: Preload,
    read_back_one_in: u64,
) -> Result<Verdict> {
    let mut journal = take(&mut tally.journal);
    for (row, answer) in observations.answers.drain(..) {
        journal.push(&row, &Entry::Answered(answer));
    }
    // Reading back is mostly cold, so those nearest to the bucket come first.
    let (fleet, mut readers) = (load.fleet.clone(), observations.caught_up.clone());
    readers.sort_by_key(|&replica| fleet.replicas[replica].region);
    let scans = Scans::new(take(&mut tally.scans));
    let audit = Audit { fleet, tides, scans, preload, readers, read_back_one_in };

    eprintln!("reading the written rows back, and checking answers");
    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} to go")?;
    let progress = ProgressBar::no_length().with_style(style);
    let verdict = audit.run(journal, &progress).await?;
    progress.finish_and_clear();
    Ok(verdict)
}
