//! `tidemark repair`

use anyhow::{Result, ensure};
use tidemark_admin::repair::{Consent, Finding, Remedy, repair};
use tidemark_admin::upgrade::accept_manifest_from_before_upgrade;
use tidemark_admin::{Store, stranded};
use tidemark_bucket::Env;
use tidemark_crdt::LogId;
use tidemark_places::Objection;

use super::restore_log::restore_log;
use crate::flags::BucketFlag;
use crate::output::say;
use crate::{bar, process};

/// The most findings to print that need no action. A lost history can leave thousands.
const MAX_MINOR_FINDINGS: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// Carry out the plan, and permanently give up the writes that it names as lost
    // This lets a database that damage has stopped go on; the gain has no figure. Off because what
    // the plan gives up cannot be brought back. Turn it on after reading the plan, if the objects
    // cannot be restored from elsewhere. See journal/repair.md.
    #[arg(long, env = "TIDEMARK_ACCEPT_LOSS")]
    accept_loss: bool,

    /// Also give up intact tides, if the lost ones before them cannot be made again
    // This lets such a database go on. Off because those tides' keyed writes are then lost, although
    // an old version of one object may bring them back. See journal/cuts.md.
    #[arg(long, env = "TIDEMARK_END_HISTORY", requires = "accept_loss")]
    end_history: bool,

    /// Send the writes again that this log has ended without, and repair nothing else
    // This brings back writes that the sweeper has kept. Off because they count as new writes, and
    // one without a key may have been sent again. See journal/last-copies.md.
    #[arg(long, env = "TIDEMARK_RESTORE_LOG", value_name = "LOG")]
    restore_log: Option<LogId>,

    /// Restore a write even if the database can no longer tell whether its key has counted
    // Off because such a write counts twice if its client has sent it again. Turn it on after
    // reading its rows. See journal/last-copies.md.
    #[arg(long, env = "TIDEMARK_FORGET_KEYS", requires = "restore_log")]
    forget_keys: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(4, async {
            let env = Env::system(process::cores());
            let (places, objections) = self.bucket.places_with_objections(env.clone()).await?;
            // A home that has lost only tides still has the segments to make them from.
            Objection::refuse(
                objections.iter().filter(|it| !matches!(it, Objection::TidesAhead(_))),
            )?;
            if places.quorum().is_none() {
                accept_manifest_from_before_upgrade(places.home()).await?;
            }
            let store = Store::from(&places).retrying();
            if let Some(log) = self.restore_log {
                let url = self.bucket.to_string();
                return restore_log(&store, &url, log, self.forget_keys).await;
            }
            let consent =
                if self.end_history { Consent::EndHistory } else { self.accept_loss.into() };
            let findings =
                bar::with_progress(async |bar| repair(store.clone(), consent, bar).await);
            let findings = findings.await?;
            super::places::check_mirrors(places.home(), self.accept_loss).await;
            let (minor, major): (Vec<_>, Vec<_>) = findings
                .iter()
                .partition(|it| matches!(it.remedy, Remedy::Later | Remedy::Unneeded));
            let shown = major.iter().chain(minor.iter().take(MAX_MINOR_FINDINGS));
            shown.for_each(|finding| say!("{finding}\n"));
            if let Some(more) = minor.len().checked_sub(MAX_MINOR_FINDINGS).filter(|&n| n > 0) {
                say!("{more} more objects need no action now; `tidemark verify` names them.\n");
            }
            for place in store.unreached() {
                say!("The place {place} did not answer, and was neither checked nor repaired.");
                if findings.iter().any(|it| it.is_open() && it.problem.needed) {
                    say!("It may have what the others lack. If it can come back, wait for it.");
                }
            }
            // Other damage comes first, since its repair can change where a log ends.
            let is_whole = !findings.iter().any(Finding::is_open);
            let kept_writes = if is_whole { stranded::find(&store).await? } else { Vec::new() };
            let was_shown = !findings.iter().any(|finding| finding.applied);
            for kept in &kept_writes {
                if self.accept_loss && was_shown {
                    bar::with_progress(async |bar| kept.give_up(&store, &*bar).await).await?;
                } else {
                    let log = kept.log();
                    say!("{kept}  Plan: give them up. To restore them, use --restore-log {log}.\n");
                }
            }
            let has_plan = findings.iter().any(Finding::is_repairable) || !kept_writes.is_empty();
            if !self.accept_loss && has_plan {
                say!("Nothing was changed. To carry out the plan, add --accept-loss.");
                return Ok(());
            }
            let needs_flag = |it: &Finding| {
                it.is_open() && matches!(it.remedy, Remedy::Truncate { lacks_only_cuts: true, .. })
            };
            if findings.iter().any(needs_flag) && !self.end_history {
                say!("The history was not ended. To accept that, add --end-history.");
            } else if findings.iter().any(|it| it.is_open() && it.remedy.loses_anything()) {
                say!("Some of the plan was not carried out. To accept it, run the repair again.");
            }
            ensure!(is_whole, "the database is still damaged");
            ensure!(
                was_shown || kept_writes.is_empty(),
                "to accept that plan, run the repair again"
            );
            ensure!(
                !findings.iter().any(|it| matches!(it.remedy, Remedy::Unknown(_))),
                "some writes may be lost; check their rows, and then run `tidemark verify`"
            );
            if !objections.is_empty() {
                Objection::refuse(&self.bucket.places_with_objections(env).await?.1)?;
            }
            if findings.iter().any(|finding| finding.applied) || !kept_writes.is_empty() {
                say!("The database is repaired.");
            } else {
                say!("There is nothing to repair.");
            }
            Ok(())
        })
    }
}
