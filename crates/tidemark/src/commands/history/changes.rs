//! `tidemark changes`

use std::io::{self, BufWriter, ErrorKind};

use anyhow::Result;
use tidemark_admin::Error;
use tidemark_admin::history::{At, changes};
use tidemark_bucket::Env;

use super::RowFlags;
use crate::flags::BucketFlag;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// Begin after this version: a time such as 2027-03-01T14:05:00Z, a snapshot's name, or tide:NUMBER
    #[arg(long, env = "TIDEMARK_FROM", value_name = "TIME")]
    from: At,

    /// End with this version [default: now]
    #[arg(long, env = "TIDEMARK_TO", value_name = "TIME")]
    to: Option<At>,

    #[command(flatten)]
    rows: RowFlags,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let rows = self.rows.selection()?;
        process::run(4, async {
            let places = self.bucket.places_for_reading(Env::system(1)).await?;
            let out = BufWriter::new(io::stdout());
            match changes::print(&places, &self.from, self.to.as_ref(), &rows, out).await {
                // As in `tidemark changes | head`, where the reader has seen enough.
                Err(Error::Output(why)) if why.kind() == ErrorKind::BrokenPipe => Ok(()),
                printed => Ok(printed.map(drop)?),
            }
        })
    }
}
