//! Verification of a finished run, while its replicas are still up.
//!
//! This module does the I/O, and passes the evidence to the pure functions of [`super::check`].
//! [`judge`] takes three steps: it checks the version vectors, compares the [`digests`] of whole
//! replicas, and reads the written [`rows`] back to judge every answer about them.

mod digests;
mod rows;

use std::mem::take;
use std::sync::Arc;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};

use self::digests::Comparison;
use self::rows::{RowVerifier, Verdict};
use super::check::Findings;
use super::check::scans::Scans;
use super::check::tides::Tides;
use super::drive::Run;
use super::options::Options;
use super::preload::Preload;
use crate::cluster::Cluster;

/// What checking found.
#[derive(Debug, Serialize, Deserialize)]
pub struct Checked {
    pub tides: Arc<Tides>,
    pub verdict: Verdict,
    pub digests_compared: usize,
    /// Why the run fails, apart from wrong answers and lost writes.
    pub failures: Vec<String>,
}

impl Checked {
    pub fn passed(&self) -> bool {
        self.failures.is_empty() && self.verdict.wrong.count == 0 && self.verdict.lost_writes == 0
    }
}

/// Checks the answers, and adds the other reasons for which a run fails.
pub async fn judge(options: &Options, run: &mut Run, cluster: Option<&Cluster>) -> Result<Checked> {
    let mut checked =
        check_answers(run, Preload::of(options), options.harness.read_back_one_in).await?;
    for (node, status) in cluster.map(Cluster::crashes_so_far).unwrap_or_default() {
        checked.failures.push(format!("{node} crashed with {status}"));
    }
    let failed = run.tally.failures_on_healthy.total();
    if failed > 0 && !options.allow_failures {
        checked.failures.push(format!("{failed} requests to healthy replicas failed"));
    }
    Ok(checked)
}

/// Checks a run whose replicas are still up. It takes the evidence out of `run`, and leaves the
/// measurements. One of several shares checks only its part of the rows.
async fn check_answers(run: &mut Run, preload: Preload, read_back_one_in: u64) -> Result<Checked> {
    let mut wrong = take(&mut run.tally.wrong);
    let tides = Arc::new(check_versions(run, &mut wrong));
    let mut failures = other_failures(run);

    // One share compares digests for all. Neighbouring replicas are on different machines.
    let caught_up = if run.fleet.share.is_first() { &run.observations.caught_up[..] } else { &[] };
    let digests_compared = match digests::compare(&run.fleet, caught_up, preload.rows()?).await {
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

/// Works out which tide gathered which segment, and checks the sessions' versions against that.
fn check_versions(run: &mut Run, wrong: &mut Findings) -> Tides {
    let owners = run.tally.last_saved.iter().map(|(&log, write)| (log, write.replica)).collect();
    let mut contradictions = Findings::default();
    let tides = Tides::resolve(take(&mut run.observations.vectors), &owners, &mut contradictions);
    // All shares have the same vectors, so only one reports their contradictions.
    if run.fleet.share.is_first() {
        wrong.merge(contradictions);
    }
    for (dot, tide) in take(&mut run.tally.must_include) {
        if tides.of(dot).earliest > tide {
            let fault =
                format!("a session that knew {dot:?} was served tide {tide}, which lacks it");
            wrong.add(fault);
        }
    }
    tides
}

/// The reasons for which a run fails although no answer is wrong.
fn other_failures(Run { fleet, tally, observations, .. }: &Run) -> Vec<String> {
    let mut failures = Vec::new();
    let behind = fleet.hosted().filter(|replica| !observations.caught_up.contains(replica)).count();
    if behind > 0 {
        failures.push(format!("{behind} replicas never showed every saved write"));
    }
    if observations.late > 0 {
        let late = observations.late;
        failures.push(format!(
            "{late} replicas showed every saved write, but over 30 s after the load"
        ));
    }
    if tally.visible_samples.is_empty() && tally.failures.refused + tally.failures.unknown > 0 {
        failures.push("no write was saved in the measured time".into());
    }
    failures
}

async fn check_rows(
    Run { fleet, tally, observations, .. }: &mut Run,
    tides: Arc<Tides>,
    preload: Preload,
    read_back_one_in: u64,
) -> Result<Verdict> {
    let journal = take(&mut tally.journal);
    // Reading back is mostly cold, so the replicas nearest to the bucket come first.
    let (fleet, mut readers) = (fleet.clone(), observations.caught_up.clone());
    readers.retain(|&replica| fleet.share.has(replica));
    readers.sort_by_key(|&replica| fleet.replicas[replica].region);
    let scans = Scans::new(take(&mut tally.scans));
    let verifier = RowVerifier { fleet, tides, scans, preload, readers, read_back_one_in };

    eprintln!("reading the written rows back, and checking answers");
    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} to go")?;
    let progress = ProgressBar::no_length().with_style(style);
    let verdict = verifier.run(journal, &progress).await?;
    progress.finish_and_clear();
    Ok(verdict)
}
