//! `tidemark init`

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_bucket::Env;
use tidemark_bucket::format::Settings;
use tidemark_crdt::KeyWindow;

use crate::flags::{self, BucketFlag};
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// How long a silent replica may hold back the tidemark before its log is sealed
    #[arg(long, env = "TIDEMARK_RETIRE_AFTER", default_value = "60s")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    retire_after: Duration,

    /// How often new tides are folded into the snapshot
    #[arg(long, env = "TIDEMARK_SNAPSHOT_EVERY", default_value = "10s")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    snapshot_every: Duration,

    /// How long absorbed tides and replaced files stay in the bucket, to save readers work
    #[arg(long, env = "TIDEMARK_KEEP", default_value = "5m")]
    #[arg(value_name = "DURATION", value_parser = flags::duration)]
    keep: Duration,

    /// How long after its first sending a keyed write can be sent again. Importing a backup replaces it
    #[arg(long, env = "TIDEMARK_REMEMBER", default_value = "1h")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    remember: Duration,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { bucket, retire_after, snapshot_every, keep, remember } = self;
        let settings =
            Settings { retire_after, snapshot_every, keep, keys: KeyWindow::of(remember) };
        process::run(1, async {
            tidemark_bucket::init(&bucket.connect_for_command(Env::system(1))?, settings)
                .await
                .with_context(|| format!("cannot create a database in {}", bucket.url))?;
            println!("The store honours conditional writes, also in a race.");
            println!("Created a database in {}.", bucket.url);
            Ok(())
        })
    }
}
