//! `tidemark upgrade`

use anyhow::{Result, ensure};
use tidemark_admin::upgrade::{earlier_format, migrate, upgrade};
use tidemark_bucket::Env;
use tidemark_bucket::format::{Features, VERSION};

use crate::flags::BucketFlag;
use crate::output::say;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// Only say what would be switched on, and which processes must be upgraded first
    // This shows which processes hold an upgrade back, and changes nothing; there is no gain to
    // measure. Off because the command is meant to act. Turn it on first, since older programs
    // cannot run after an upgrade. See journal/upgrade.md.
    #[arg(long, env = "TIDEMARK_DRY_RUN")]
    dry_run: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(1, async {
            let places = self.bucket.places_for_command(Env::system(1)).await?;
            let bucket = places.home().clone();
            let earlier = earlier_format(&places).await?;
            if let Some(earlier) = earlier
                && self.dry_run
            {
                say!(
                    "The database has format {earlier}. Without --dry-run it would get format {VERSION} \
                     permanently, and every process of an earlier version would stop."
                );
                return Ok(());
            }
            if !self.dry_run {
                migrate(&places).await?;
            }
            if let Some(earlier) = earlier {
                say!(
                    "Upgraded from format {earlier} to format {VERSION}. No earlier version can \
                     use it any more."
                );
            }
            let done = upgrade(&bucket, Features::usual(), !self.dry_run).await?;
            say!("The database has these format features: {}.", done.before);
            say!("This program understands these: {}.", done.known);
            done.outdated.iter().for_each(|process| say!("  {process}"));
            ensure!(
                done.outdated.is_empty(),
                "nothing was switched on; restart the processes above with this version first. A \
                 killed replica counts until its log is retired, and a killed compactor until \
                 another takes over"
            );
            match done.new_features() {
                Features::NONE => say!("There is nothing to switch on."),
                new if done.applied => say!("Switched on permanently: {new}."),
                new => {
                    say!("Without --dry-run, these would be switched on permanently: {new}.")
                }
            }
            Ok(())
        })
    }
}
