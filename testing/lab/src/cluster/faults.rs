//! Injecting faults into nodes, and undoing them.

use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

use super::{Cluster, Node};

impl Cluster {
    /// Ends the node with SIGKILL, if it runs, and waits until it is gone.
    pub async fn kill(&self, node: Node) -> Result<()> {
        self.end(node, Signal::SIGKILL).await.map(drop)
    }

    /// Asks the node to shut down with SIGTERM, and says how it exited.
    pub async fn terminate(&self, node: Node) -> Result<ExitStatus> {
        self.end(node, Signal::SIGTERM).await?.with_context(|| format!("{node} was not running"))
    }

    /// Kills the node if it runs, and starts it again with the same port and disk.
    /// It does not wait for the node to be ready.
    pub async fn restart(&self, node: Node) -> Result<()> {
        self.kill(node).await?;
        self.spawn(node)
    }

    /// Kills the node and empties its disk. It stays down until it is restarted.
    pub async fn wipe(&self, node: Node) -> Result<()> {
        self.kill(node).await?;
        let dir = self.data_dir(node);
        if dir.exists() {
            tokio::task::spawn_blocking(move || std::fs::remove_dir_all(dir)).await??;
        }
        Ok(())
    }

    /// Pauses the node with SIGSTOP.
    pub fn pause(&self, node: Node) -> Result<()> {
        self.signal(node, Signal::SIGSTOP)
    }

    /// Resumes a paused node.
    pub fn resume(&self, node: Node) -> Result<()> {
        self.signal(node, Signal::SIGCONT)
    }

    /// Makes the store drop the node's requests. Cutting the store cuts everyone.
    pub async fn cut(&self, node: Node) -> Result<()> {
        self.store()?.set_fault(&fault_target(node), &json!({"cut": "drop"})).await
    }

    /// Undoes [`Cluster::cut`], or any other fault that the store holds for this node.
    pub async fn heal(&self, node: Node) -> Result<()> {
        self.store()?.clear_fault(&fault_target(node)).await
    }

    /// Sends the node a signal, and does not wait for its effect.
    pub fn signal(&self, node: Node, signal: Signal) -> Result<()> {
        // The lock keeps the child from being reaped, and its id from being reused, meanwhile.
        let mut incarnation = self.state(node).incarnation.lock();
        let pid = incarnation.running().with_context(|| format!("{node} is not running"))?;
        kill(Pid::from_raw(pid as i32), signal).with_context(|| format!("cannot signal {node}"))
    }

    async fn end(&self, node: Node, signal: Signal) -> Result<Option<ExitStatus>> {
        self.usage(node); // Notes its CPU time while that can still be read.
        {
            let mut incarnation = self.state(node).incarnation.lock();
            let Some(pid) = incarnation.running() else { return Ok(None) };
            incarnation.ending = true;
            kill(Pid::from_raw(pid as i32), signal)?;
            kill(Pid::from_raw(pid as i32), Signal::SIGCONT)?;
        }
        let deadline = Instant::now() + self.config.start_stop_timeout;
        loop {
            if let Some(status) = self.exit_status(node) {
                return Ok(Some(status));
            }
            ensure!(Instant::now() < deadline, "{node} ignores {signal}\n{}", self.log_tail(node));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

fn fault_target(node: Node) -> String {
    match node {
        Node::Store => "all".into(),
        node => node.to_string(),
    }
}
