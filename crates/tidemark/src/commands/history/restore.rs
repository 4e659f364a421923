//! `tidemark restore`

use std::time::Instant;

use anyhow::{Result, bail};
use indicatif::HumanBytes;
use tidemark_admin::history::At;
use tidemark_admin::history::restore::{check_outside_databases, restore};
use tidemark_bucket::{Address, Bucket, Env};

use crate::flags::BucketFlag;
use crate::output::say;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// The version: a snapshot's name, a time such as 2027-03-01T14:05:00Z, or tide:NUMBER
    #[arg(long, env = "TIDEMARK_AT", value_name = "NAME|TIME")]
    at: At,

    /// An empty prefix for the new database. If the restore is interrupted, run it again to go on
    #[arg(long, env = "TIDEMARK_INTO", value_name = "URL")]
    into: String,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let [address] = &Address::parse_list(&self.into)?[..] else {
            bail!("a database is restored into one bucket; add others with `tidemark places set`");
        };
        let (threads, began) = (process::cores(), Instant::now());
        process::run(threads.min(8), async {
            let env = Env::system(threads);
            let source = self.bucket.places_for_reading(env.clone()).await?;
            check_outside_databases(&source, address.place.as_deref(), &address.url).await?;
            let target = Bucket::connect_to(address, env)?.retrying_while_throttled();
            let work = async |bar: std::sync::Arc<_>| {
                restore(&source, &self.at, &target, threads, &*bar).await
            };
            let done = bar::with_progress(work).await?;
            say!(
                "Restored {} as of tide {} into {}: {} in {:.1} s.",
                self.at,
                done.tide,
                address.url,
                HumanBytes(done.bytes),
                began.elapsed().as_secs_f64(),
            );
            if done.reused_bytes > 0 {
                say!("An earlier run had stored {} of that.", HumanBytes(done.reused_bytes));
            }
            say!("Its rows expire only once a compactor runs on it with --expire.");
            Ok(())
        })
    }
}
