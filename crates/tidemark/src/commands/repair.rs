//! `tidemark repair`

use anyhow::{Result, ensure};
use tidemark_admin::repair::{Finding, Remedy, repair};
use tidemark_admin::upgrade::accept_manifest_from_before_upgrade;
use tidemark_bucket::Env;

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
            let bucket = self.bucket.connect_for_command(Env::system(process::cores())).await?;
            accept_manifest_from_before_upgrade(&bucket).await?;
            let findings =
                bar::with_progress(async |bar| repair(&bucket, self.accept_loss, bar).await);
            let findings = findings.await?;
            super::places::check_mirrors(&bucket, self.accept_loss).await;
            let (minor, major): (Vec<_>, Vec<_>) = findings
                .iter()
                .partition(|it| matches!(it.remedy, Remedy::Later | Remedy::Unneeded));
            let shown = major.iter().chain(minor.iter().take(MAX_MINOR_FINDINGS));
            shown.for_each(|finding| say!("{finding}\n"));
            if let Some(more) = minor.len().checked_sub(MAX_MINOR_FINDINGS).filter(|&n| n > 0) {
                say!("{more} more objects need no action now; `tidemark verify` names them.\n");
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
                say!("There is nothing to repair.");
            }
            Ok(())
        })
    }
}
