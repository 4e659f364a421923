//! `tidemark repair`

use anyhow::{Result, ensure};
use tidemark_admin::Store;
use tidemark_admin::repair::{Finding, Remedy, repair};
use tidemark_admin::upgrade::accept_manifest_from_before_upgrade;
use tidemark_bucket::Env;
use tidemark_places::Objection;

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
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(4, async {
            let env = Env::system(process::cores());
            let (places, objections) = self.bucket.places_with_objections(env).await?;
            // A home that has lost only tides still has the segments to make them from.
            Objection::refuse(
                objections.iter().filter(|it| !matches!(it, Objection::TidesAhead(_))),
            )?;
            if places.quorum().is_none() {
                accept_manifest_from_before_upgrade(places.home()).await?;
            }
            let store = Store::from(&places);
            let findings =
                bar::with_progress(async |bar| repair(store.clone(), self.accept_loss, bar).await);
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
            if !self.accept_loss && findings.iter().any(Finding::is_repairable) {
                say!("Nothing was changed. To carry out the plan, add --accept-loss.");
                return Ok(());
            }
            if findings.iter().any(|it| it.is_open() && it.remedy.loses_anything()) {
                say!("Some of the plan was not carried out. To accept it, run the repair again.");
            }
            ensure!(!findings.iter().any(Finding::is_open), "the database is still damaged");
            ensure!(
                !findings.iter().any(|it| matches!(it.remedy, Remedy::Unknown(_))),
                "some writes may be lost; check their rows, and then run `tidemark verify`"
            );
            if findings.iter().any(|finding| finding.applied) {
                say!("The database is repaired.");
            } else {
                Objection::refuse(&objections)?;
                say!("There is nothing to repair.");
            }
            Ok(())
        })
    }
}
