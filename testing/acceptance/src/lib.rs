//! Acceptance tests of everything around the database, on real processes.
//!
//! - `tests/stores` runs one conformance suite and two scenarios of faults on each object store,
//!   shows that `init` refuses the unsafe ones, and enforces the policies in `deploy/`. It also
//!   spreads one database over three kinds of store. It needs
//!   `scripts/install-stores` and the feature `stores`.
//! - `tests/operations` does what the documents tell people to do: use the shell, back up and
//!   restore, embed a replica, and alert on metrics.
//!
//! They run what `cargo build --all-targets` built. This library starts stores and runs commands.

mod store;

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

pub use self::store::{Kind, Store};

/// A path from the root of the repository.
pub fn repository(path: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../..", path].iter().collect()
}

/// How a command ended.
#[derive(Debug)]
pub struct Ending {
    /// The exit status, unless a signal ended the command.
    pub status: Option<i32>,
    /// The standard output.
    pub stdout: String,
    /// The standard error.
    pub stderr: String,
}

/// Runs a command to its end, whether or not it succeeds.
pub async fn run(command: Command) -> Result<Ending> {
    let output = tokio::process::Command::from(command).kill_on_drop(true).output().await?;
    Ok(Ending {
        status: output.status.code(),
        stdout: String::from_utf8(output.stdout)?,
        stderr: String::from_utf8(output.stderr)?,
    })
}

/// Runs a command that must succeed, and returns what it printed.
pub async fn succeed(command: Command) -> Result<String> {
    let shown = format!("{:?}", command.get_args().collect::<Vec<_>>());
    let ending = run(command).await?;
    anyhow::ensure!(ending.status == Some(0), "{shown} failed: {ending:#?}");
    Ok(ending.stdout)
}
