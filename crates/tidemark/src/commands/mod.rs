//! The subcommands.
//!
//! Each has a module with its flags, as `Args`, and a `run` that chooses its own threads. The
//! comments on the flags and on [`Command`]'s variants are the text of `--help`.

mod init;
mod store;

use anyhow::Result;

/// What to do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Create a database, once the store has proved that it honours conditional writes
    Init(init::Args),

    /// Run a local S3 server, with the latency and faults of a distant one
    Store(store::Args),
}

impl Command {
    /// Does it.
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init(args) => args.run(),

            Self::Store(args) => args.run(),
        }
    }
}
