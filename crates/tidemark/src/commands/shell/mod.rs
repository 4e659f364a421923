//! The API from a shell: `get`, `scan`, `query`, `tables`, `watch`, and one verb for each kind of write.
//!
//! Each verb is one call of the Rust client, and prints the API's answer as one line of JSON, so
//! that `jq` and the API's documentation apply to it unchanged.

mod query;
mod read;
mod target;
mod write;

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_client::{RowId, WriteError};

pub(super) use self::target::{Target, advise, unfinished};
use crate::process;

/// The exit status of a write that may have been saved, so that a script can tell it from one
/// that was not. A `check` that could not tell has it too. Bad usage has 2.
pub const OUTCOME_UNKNOWN: u8 = 3;

/// One call of the API.
#[derive(Debug, clap::Subcommand)]
pub enum Verb {
    /// Print a row
    #[command(after_help = "Examples:
  tidemark get shipments S1
  tidemark get hubs SYD --pages
  tidemark get shipments S1 --pull strong --url http://127.0.0.1:7402 | jq .row")]
    Get(read::Get),

    /// Print a table's rows, in key order
    #[command(after_help = "Examples:
  tidemark scan shipments
  tidemark scan shipments SYD- --limit 10 --after SYD-0042
  tidemark scan events S1/ --reverse --limit 5
  tidemark scan shipments --all | jq -r .key")]
    Scan(read::Scan),

    /// Print or count the rows that have some values, by an index
    #[command(after_help = "Examples, with `replica --index shipments.by_depot=depot,weight`:
  tidemark query shipments by_depot SYD
  tidemark query shipments by_depot SYD --from 100 --to 500 --all | jq -r .key
  tidemark query shipments by_depot SYD --count
  tidemark query shipments by_depot --sum weight --group
  tidemark query shipments by_depot SYD --live")]
    Query(query::Query),

    /// Print the names of the tables
    #[command(after_help = "Example:\n  tidemark tables | jq -r '.tables[]'")]
    Tables(query::Tables),

    /// Print changes to a table's rows as they happen
    #[command(after_help = "Examples:
  tidemark watch shipments
  tidemark watch shipments SYD- --url http://127.0.0.1:7402,http://127.0.0.1:7401
  tidemark watch shipments --keys-only --shard 0/8

It prints {\"reset\":true} if it had to skip changes.")]
    Watch(read::Watch),

    /// Give a register a value
    #[command(after_help = "Examples:
  tidemark set shipments S1 status booked
  tidemark set shipments S1 celsius -18.5
  tidemark set trucks T1 position '[51.5, -0.1]' --rank 1842
  tidemark set shipments S1 postcode '\"2000\"'
  tidemark set shipments S1 route '[\"JFK\", \"SYD\"]' --if-exists")]
    Set(write::Set),

    /// Remove a register's value
    #[command(after_help = "Example:\n  tidemark unset shipments S1 status")]
    Unset(write::Unset),

    /// Add to a counter
    #[command(after_help = "Examples:
  tidemark incr shipments S1 scans
  tidemark incr shipments S1 pallets -2")]
    Incr(write::Incr),

    /// Put a member in a set
    #[command(after_help = "Example:\n  tidemark add shipments S1 tags fragile")]
    Add(write::Member),

    /// Take a member out of a set
    #[command(after_help = "Example:\n  tidemark remove shipments S1 tags fragile")]
    Remove(write::Member),

    /// Delete a row, or every row under a prefix
    #[command(after_help = "Examples:
  tidemark delete shipments S1
  tidemark delete shipments --prefix 2019/ --yes")]
    Delete(write::Delete),

    /// Schedule the deletion of a row
    #[command(after_help = "Examples:
  tidemark expire holds H1 24h
  tidemark expire holds H1 86400 --if-exists

It sets the register `_expires`; unset that to cancel. A compactor must run with --expire.")]
    Expire(write::Expire),
}

impl Verb {
    pub fn run(self) -> Result<()> {
        let result = process::run(1, async {
            match self {
                Self::Get(args) => args.run().await,
                Self::Scan(args) => args.run().await,
                Self::Query(args) => args.run().await,
                Self::Tables(args) => args.run().await,
                Self::Watch(args) => args.run().await,
                Self::Set(args) => args.run().await,
                Self::Unset(args) => args.run().await,
                Self::Incr(args) => args.run().await,
                Self::Add(args) => args.run(RowId::add).await,
                Self::Remove(args) => args.run(RowId::remove).await,
                Self::Delete(args) => args.run().await,
                Self::Expire(args) => args.run().await,
            }
        });
        // As in `tidemark scan | head`, where the reader has seen enough.
        let is_broken_pipe = |error: &anyhow::Error| {
            error
                .downcast_ref::<std::io::Error>()
                .is_some_and(|it| it.kind() == ErrorKind::BrokenPipe)
        };
        result.or_else(|error| if is_broken_pipe(&error) { Ok(()) } else { Err(error) })
    }
}

/// Whether this is the failure of a write that may have been saved nevertheless.
pub fn is_outcome_unknown(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(WriteError::Unknown { .. } | WriteError::KeyExpired(_)))
}

#[derive(Debug, clap::Args)]
struct RowArgs {
    /// The row's table
    table: String,
    /// The row's key
    #[arg(allow_negative_numbers = true)]
    key: String,
}

impl RowArgs {
    fn id(&self) -> RowId {
        RowId::new(&self.table, &self.key)
    }
}

fn print(value: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(value)?;
    writeln!(std::io::stdout(), "{line}").context("cannot print the answer")
}
