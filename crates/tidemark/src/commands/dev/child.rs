//! One process of a development cluster.
//!
//! A child must not outlive `dev`, even if `dev` gets SIGKILL. So each is given a pipe as its stdin
//! that nobody writes to. The kernel closes it when `dev` ends, and the child ends with it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{ChildStdin, Command};

/// Set for a process that is to end when its stdin does.
const EXIT_WITH_PARENT: &str = "TIDEMARK_TETHERED";

/// How long a clean shutdown may take.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// In a process that `dev` started, arranges to end when `dev` does.
pub fn exit_with_parent() {
    if std::env::var_os(EXIT_WITH_PARENT).is_some() {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(1);
        });
    }
}

/// A running `tidemark` process.
pub struct Child {
    pub name: String,
    pub log: PathBuf,
    process: tokio::process::Child,
    /// Taken out of `process`, whose `wait` would close it.
    _stdin: Option<ChildStdin>,
}

impl Child {
    /// Starts `command`, with all that it prints going to a fresh file in `logs`.
    pub fn spawn(name: &str, mut command: Command, logs: &Path) -> Result<Self> {
        let log = logs.join(format!("{name}.log"));
        let file = File::create(&log).with_context(|| format!("cannot write {}", log.display()))?;
        command
            .env(EXIT_WITH_PARENT, "1")
            .stdin(Stdio::piped())
            .stdout(file.try_clone()?)
            .stderr(file);
        // In a process group of its own the child does not get Ctrl-C, so the store can be stopped
        // last.
        command.process_group(0).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name: name.into(), log, _stdin: process.stdin.take(), process })
    }

    /// The process id, while the process runs.
    pub fn id(&self) -> Option<u32> {
        self.process.id()
    }

    /// The exit status, if the process has ended.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.try_wait().ok().flatten()
    }

    /// Waits for the process to end.
    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        self.process.wait().await
    }

    /// The last lines of the process's log, which usually say what went wrong.
    pub fn log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }

    /// Sends SIGTERM, and then SIGKILL if the process does not end in time.
    pub async fn stop(&mut self) {
        if let Some(pid) = self.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process(pid, Signal::TERM);
        }
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, self.wait()).await.is_err() {
            let _ = self.process.kill().await;
        }
    }
}
