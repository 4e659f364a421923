//! The subcommands.
//!
//! Each has a module with its flags, as `Args`, and a `run` that chooses its own threads. The
//! comments on the flags and on [`Command`]'s variants are the text of `--help`.

mod compactor;
mod dev;
mod init;
mod replica;
mod store;

use anyhow::Result;

pub use self::dev::follow_parent;

/// What to do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start three regions on this machine, to try Tidemark or to develop against it
    Dev(dev::Args),

    /// Create a database, once the store has proved that it honours conditional writes
    Init(init::Args),

    /// Serve reads and writes over HTTP, beside an application server
    Replica(replica::Args),

    /// Gather, compact and sweep, or stand by to. Run two, near the bucket
    Compactor(compactor::Args),

    /// Run a local S3 server, with the latency and faults of a distant one
    Store(store::Args),
}

impl Command {
    /// Does it.
    pub fn run(self) -> Result<()> {
        match self {
            Self::Dev(args) => args.run(),
            Self::Init(args) => args.run(),
            Self::Replica(args) => args.run(),
            Self::Compactor(args) => args.run(),

            Self::Store(args) => args.run(),
        }
    }
}
