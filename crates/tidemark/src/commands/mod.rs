//! The subcommands.
//!
//! Each has a module with its flags, as `Args`, and a `run` that chooses its own threads. The
//! comments on the flags and on [`Command`]'s variants are the text of `--help`.

mod check;
mod compactor;
mod completions;
mod configure;
#[cfg(feature = "dev")]
mod dev;
mod export;
mod files;
mod history;
mod import;
mod init;
mod places;
mod promote;
mod repair;
mod replica;
mod restore_log;
mod shell;
mod status;
#[cfg(feature = "dev")]
mod store;
mod upgrade;
mod verify;

use anyhow::Result;

#[cfg(feature = "dev")]
pub use self::dev::exit_with_parent;
pub use self::shell::{OUTCOME_UNKNOWN, is_outcome_unknown};

/// What to do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start three regions on this machine, to try Tidemark or to develop against it
    #[cfg(feature = "dev")]
    Dev(dev::Args),

    #[command(flatten)]
    Verb(shell::Verb),

    /// Test whether a store is safe, measure it, and predict times and cost. Run it in the bucket's
    /// region
    Check(check::Args),

    /// Create a database, once the store has proved that it honours conditional writes
    Init(init::Args),

    /// Serve reads and writes over HTTP, beside an application server
    Replica(replica::Args),

    /// Collect the replicas' writes, compact them and delete old objects. Run two near the bucket:
    /// one is a standby
    Compactor(compactor::Args),

    /// Load rows in bulk into a database on which no replica or compactor has run yet
    Import(import::Args),

    /// Write the rows of a file into a live database. If interrupted, it can be run again
    Load(files::load::Args),

    /// Write every row to stdout or to a backup file, at one version, while the database is in use
    Export(export::Args),

    /// Create, list and drop named snapshots
    #[command(subcommand)]
    Snapshot(history::snapshot::Command),

    /// Make a new database of a snapshot, or of any moment within the history
    Restore(history::restore::Args),

    /// Show how rows differ from an earlier version, and with --apply put them back
    Revert(history::revert::Args),

    /// Print what each tide changed in each row, as JSON Lines
    Changes(history::changes::Args),

    /// Check every object, and that the snapshot, the tides and the logs are consistent
    Verify(verify::Args),

    /// Report what damaged objects have lost, and with --accept-loss repair the database
    Repair(repair::Args),

    /// Show who gathers and compacts, the live logs and their lag, the tidemark and sizes
    Status(status::Args),

    /// Change how long idempotency keys and the history are kept, while the database is in use
    Configure(configure::Args),

    /// Give the database a bucket in each region, so that cold reads are local
    #[command(subcommand)]
    Places(places::Command),

    /// Switch on new format features, once every running process understands them
    Upgrade(upgrade::Args),

    /// Run a local S3 server, with the latency and faults of a distant one
    #[cfg(feature = "dev")]
    Store(store::Args),

    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    /// Runs the command.
    pub fn run(self) -> Result<()> {
        // A replica or a compactor waits until the clock is corrected.
        if !matches!(self, Self::Replica(_) | Self::Compactor(_) | Self::Completions(_)) {
            tidemark_bucket::check_clock()?;
        }
        match self {
            #[cfg(feature = "dev")]
            Self::Dev(args) => args.run(),
            Self::Verb(verb) => verb.run(),
            Self::Check(args) => args.run(),
            Self::Init(args) => args.run(),
            Self::Replica(args) => args.run(),
            Self::Compactor(args) => args.run(),
            Self::Import(args) => args.run(),
            Self::Load(args) => args.run(),
            Self::Export(args) => args.run(),
            Self::Snapshot(command) => command.run(),
            Self::Restore(args) => args.run(),
            Self::Revert(args) => args.run(),
            Self::Changes(args) => args.run(),
            Self::Verify(args) => args.run(),
            Self::Repair(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Configure(args) => args.run(),
            Self::Places(command) => command.run(),
            Self::Upgrade(args) => args.run(),
            #[cfg(feature = "dev")]
            Self::Store(args) => args.run(),
            Self::Completions(args) => args.run(),
        }
    }
}
