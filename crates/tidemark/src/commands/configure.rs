//! `tidemark configure`

use std::time::Duration;

use anyhow::{Result, bail};
use humantime::format_duration;
use tidemark_admin::configure::{request_full_compaction, set_remember};
use tidemark_admin::history::set_window;
use tidemark_bucket::Env;

use crate::flags::{self, BucketFlag};
use crate::output::say;
use crate::process;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// How long an idempotency key is remembered. Plain keys that have already counted keep their
    /// time
    #[arg(long, env = "TIDEMARK_REMEMBER", value_name = "DURATION", value_parser = flags::period)]
    #[arg(group = "change")]
    remember: Option<Duration>,

    /// How far back one can restore, and resume a watch. To shorten it gives up what is older, for
    /// good
    #[arg(long, env = "TIDEMARK_HISTORY", value_name = "DURATION", group = "change")]
    #[arg(value_parser = super::history::window)]
    history: Option<Duration>,

    /// Have the compactor rewrite the snapshot now, without the bytes of the rows deleted so far
    // A busy compactor does that by itself only after two hours for each gigabyte. Off because it
    // rewrites most files, which the history then keeps too. Turn it on to erase rows by a deadline.
    // See journal/history.md.
    #[arg(long, env = "TIDEMARK_COMPACT", group = "change")]
    compact: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(1, async {
            let places = self.bucket.places_for_command(Env::system(1)).await?;
            if let Some(history) = self.history {
                say_changed("history", set_window(&places, history).await?, history);
            }
            if let Some(remember) = self.remember {
                let done = set_remember(places.clone(), remember).await?;
                say_changed("remember", done.before, remember);
                if !done.is_in_use {
                    say!(
                        "No gatherer is running. The setting applies once a compactor or a replica \
                         starts."
                    );
                }
            }
            if self.compact {
                if let Some(tide) = request_full_compaction(&places).await? {
                    bail!(
                        "no compactor has put the writes after tide {tide} in the snapshot, so the \
                         merge may not erase what they deleted. Start one, and run this again"
                    );
                }
                say!("The compactor will merge all runs of the snapshot into one.");
            }
            Ok(())
        })
    }
}

fn say_changed(setting: &str, before: Duration, after: Duration) {
    let [before, after] = [before, after].map(format_duration);
    say!("The setting `{setting}` was {before}, and is now {after}.");
}
