//! A driver in another process. It reads a call from each line, times it, and answers with a line.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{ChildStdin, ChildStdout, Command};

use super::call::{Call, Timed};

pub struct Child {
    _process: tokio::process::Child,
    calls: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Child {
    /// Runs one of the scripts in `drivers/`, as a client of the replica at `url`.
    pub fn script(interpreter: &Path, script: &str, url: &str) -> Result<Self> {
        let mut command = Command::new(interpreter);
        command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("drivers").join(script)).arg(url);
        Self::start(command)
    }

    pub fn start(mut command: Command) -> Result<Self> {
        let process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let program = command.as_std().get_program().display();
        let mut process = process.with_context(|| format!("cannot run {program}"))?;
        let calls = process.stdin.take().expect("it is piped");
        let answers = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        Ok(Self { _process: process, calls, answers })
    }

    pub async fn call(&mut self, call: &Call) -> Result<Timed> {
        self.calls.write_all(format!("{}\n", serde_json::to_string(call)?).as_bytes()).await?;
        let line = self.answers.next_line().await?.context("the driver has exited")?;
        Ok(serde_json::from_str(&line)?)
    }
}
