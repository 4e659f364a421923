//! `tidemark status`

use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use tidemark_admin::status::status;
use tidemark_bucket::Env;

use crate::flags::BucketFlag;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// Print JSON in place of a table
    // JSON can be parsed; there is no gain to measure. Off because a table is easier to read. Turn
    // it on in scripts. It has no journal entry.
    #[arg(long, env = "TIDEMARK_JSON")]
    json: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(1, async {
            let status = status(self.bucket.places_for_reading(Env::system(1)).await?).await?;
            let text = match self.json {
                true => serde_json::to_string_pretty(&status)? + "\n",
                false => status.to_string(),
            };
            match io::stdout().write_all(text.as_bytes()) {
                // With hundreds of replicas, it is often read through `head`.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
                written => Ok(written?),
            }
        })
    }
}
