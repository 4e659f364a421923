//! Child processes: keeping them from outliving the harness, how they end, and what they use.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

/// Leads a process group, and kills all of it when the harness ends in any way.
///
/// Destructors do not run on SIGKILL or an abort, but the kernel always closes pipes. The watchdog
/// is a shell that waits for the end of a pipe which only the harness holds open.
#[derive(Debug)]
pub(super) struct Watchdog(Child);

impl Watchdog {
    pub(super) fn start() -> Result<Watchdog> {
        Command::new("sh")
            .args(["-c", "trap '' HUP INT TERM; read -r line; kill -KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .map(Watchdog)
            .context("cannot start `sh`")
    }

    /// Makes the command's process one of the group.
    pub(super) fn add(&self, command: &mut Command) {
        command.process_group(self.0.id() as i32);
    }

    pub(super) fn kill_all(&self) {
        // The watchdog is not reaped before it is dropped, so the group's id is still ours.
        let _ = killpg(Pid::from_raw(self.0.id() as i32), Signal::SIGKILL);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.kill_all();
        let _ = self.0.wait();
    }
}

/// A node's latest process, and what is remembered of those before it.
#[derive(Debug, Default)]
pub(super) struct Incarnation {
    pub child: Option<Child>,
    /// Whether the harness asked the process to end, so that its exit is no crash.
    pub ending: bool,
    cpu_seconds: f64,
    earlier_cpu_seconds: f64,
    earlier_crashes: Vec<ExitStatus>,
}

impl Incarnation {
    pub fn begin(&mut self, child: Child) {
        *self = Incarnation {
            child: Some(child),
            earlier_cpu_seconds: self.earlier_cpu_seconds + self.cpu_seconds,
            earlier_crashes: self.crashes(),
            ..Incarnation::default()
        };
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// The process id, until the process ends.
    pub fn running(&mut self) -> Option<u32> {
        if self.exit_status().is_some() { None } else { self.child.as_ref().map(Child::id) }
    }

    /// How the process ended, if the harness did not end it.
    pub fn crash(&mut self) -> Option<ExitStatus> {
        self.exit_status().filter(|_| !self.ending)
    }

    /// The crashes of this process and of those before it.
    pub fn crashes(&mut self) -> Vec<ExitStatus> {
        let latest = self.crash();
        self.earlier_crashes.iter().copied().chain(latest).collect()
    }

    /// The node's memory now, and the CPU time of all its incarnations.
    pub fn usage(&mut self) -> Usage {
        let now = self.running().and_then(Usage::of).unwrap_or_default();
        self.cpu_seconds = self.cpu_seconds.max(now.cpu_seconds);
        Usage { cpu_seconds: self.earlier_cpu_seconds + self.cpu_seconds, ..now }
    }
}

/// What a process has used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time so far.
    pub cpu_seconds: f64,
    /// Resident memory now.
    pub rss_bytes: u64,
}

impl Usage {
    /// Reads a process's usage from `/proc`. There is none on a system without it.
    pub fn of(pid: u32) -> Option<Usage> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The second field is the program's name, which may hold spaces. Count from its end.
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok()??;
        let page_size = sysconf(SysconfVar::PAGE_SIZE).ok()??;
        Some(Usage {
            cpu_seconds: (field(14)? + field(15)?) as f64 / ticks_per_second as f64,
            rss_bytes: field(24)? * page_size as u64,
        })
    }
}

/// Runs a `tidemark` command to its end, and returns what it printed.
pub(super) async fn succeed(command: Command) -> Result<String> {
    let subcommand = command.get_args().next().unwrap_or_default().display().to_string();
    let output = tokio::process::Command::from(command).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run `tidemark {subcommand}`"))?;
    let printed = String::from_utf8_lossy(&output.stdout);
    ensure!(
        output.status.success(),
        "`tidemark {subcommand}` ended with {}\n{printed}{}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(printed.into_owned())
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn a_closed_pipe_kills_even_a_paused_child() {
        let mut watchdog = Watchdog::start().unwrap();
        let mut command = Command::new("sleep");
        watchdog.add(command.arg("600"));
        let mut child = command.spawn().unwrap();
        nix::sys::signal::kill(Pid::from_raw(child.id() as i32), Signal::SIGSTOP).unwrap();

        drop(watchdog.0.stdin.take());
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::SIGKILL as i32));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_running_process_has_resident_memory() {
        assert!(Usage::of(std::process::id()).unwrap().rss_bytes > 0);
    }
}
