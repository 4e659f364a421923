//! `tidemark changes`

use std::io::{self, BufWriter, ErrorKind};

use anyhow::Result;
use tidemark_admin::Error;
use tidemark_admin::history::changes::Show;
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

    /// Also show, under `lost`, the writes that lost to a concurrent one of an earlier tide
    // This shows more, and has no gain to measure. Off because those writes changed nothing. Turn it on
    // to find a write that seems to be missing. See journal/bugs/replayed_changes_give_another_state.md.
    #[arg(long, env = "TIDEMARK_LOST")]
    lost: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let rows = self.rows.selection()?;
        let show = if self.lost { Show::AlsoLost } else { Show::Effects };
        process::run(4, async {
            let places = self.bucket.places_for_reading(Env::system(1)).await?;
            let out = BufWriter::new(io::stdout());
            match changes::print(&places, &self.from, self.to.as_ref(), &rows, show, out).await {
                // As in `tidemark changes | head`, where the reader has seen enough.
                Err(Error::Output(why)) if why.kind() == ErrorKind::BrokenPipe => Ok(()),
                printed => Ok(printed.map(drop)?),
            }
        })
    }
}
