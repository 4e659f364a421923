//! The shell's commands, with a process for each call.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::Value;
use tokio::process::Command;

use super::call::{Call, Guard, Op, Timed, tags_of};
use super::data::{INDEX, TABLE};

pub struct Shell {
    binary: PathBuf,
    url: String,
}

/// Finds a call's answer among the values that its command has printed.
type Answer = fn(Vec<Value>) -> Value;

impl Shell {
    pub fn new(binary: &Path, url: String) -> Self {
        Self { binary: binary.into(), url }
    }

    /// `None` if no one command makes the call.
    pub async fn call(&self, call: &Call) -> Result<Option<Timed>> {
        let mut command = Command::new(&self.binary);
        let all = ["--all", "--limit=1000"];
        let answer: Answer = match call {
            Call::Get { key, is_strong } => {
                command.args(["get", TABLE, key]).args(is_strong.then_some("--pull=strong"));
                |mut printed| printed[0]["row"].take()
            }
            Call::Fields { key } => {
                command.args(["get", TABLE, key, "--pages"]);
                |printed| tags_of(&printed)
            }
            Call::Scan { prefix, reverse } => {
                command
                    .args(["scan", TABLE, prefix])
                    .args(all)
                    .args(reverse.then_some("--reverse"));
                Value::Array
            }
            Call::Query { group } => {
                command.args(["query", TABLE, INDEX, &group.to_string()]).args(all);
                Value::Array
            }
            Call::Count { group } => {
                command.args(["query", TABLE, INDEX, &group.to_string(), "--count"]);
                |mut printed| printed[0]["count"].take()
            }
            Call::Tables => {
                command.arg("tables");
                |mut printed| printed[0]["tables"].take()
            }
            Call::Write { ops, guard } if ops.len() == 1 => {
                add_write(&mut command, &ops[0], guard);
                |_| Value::Null
            }
            Call::Read { .. } | Call::Digest | Call::Write { .. } | Call::Watch { .. } => {
                return Ok(None);
            }
        };
        let began = Instant::now();
        let output = command.args(["--url", &self.url]).output().await?;
        let seconds = began.elapsed().as_secs_f64();
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let printed = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        Ok(Some(Timed { seconds, answer: answer(printed.collect::<Result<_, _>>()?) }))
    }
}

fn add_write(command: &mut Command, op: &Op, guard: &Guard) {
    command.args([&op.op, TABLE, &op.key]);
    // The first argument is a name, and the second is JSON.
    command.args(op.args[0].as_str()).arg(op.args[1].to_string());
    command.args(op.rank.map(|rank| format!("--rank={rank}")));
    match guard {
        Guard::None => command,
        Guard::IfExists => command.arg("--if-exists"),
        Guard::Key { key } => command.args(["--idempotency-key", key]),
        Guard::IfMissing => command.args(["--if", &op.row_is_missing().to_string()]),
    };
}
