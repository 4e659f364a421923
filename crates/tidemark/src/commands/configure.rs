//! `tidemark configure`

use std::time::Duration;

use anyhow::Result;
use humantime::format_duration;
use tidemark_admin::configure::set_remember;
use tidemark_bucket::Env;

use crate::flags::{self, BucketFlag};
use crate::output::say;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// How long an idempotency key is remembered. Plain keys that have already counted keep their
    /// time
    #[arg(long, env = "TIDEMARK_REMEMBER", value_name = "DURATION", value_parser = flags::period)]
    remember: Duration,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(1, async {
            let places = self.bucket.places_for_command(Env::system(1)).await?;
            let done = set_remember(places, self.remember).await?;
            let [before, after] = [done.before, self.remember].map(format_duration);
            say!("The setting `remember` was {before}, and is now {after}.");
            if !done.is_in_use {
                say!(
                    "No gatherer is running. The setting applies once a compactor or a replica starts."
                );
            }
            Ok(())
        })
    }
}
