//! Carries out a storm, and records what the checker needs to know of it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::sleep;

use super::history::{Cut, Event};
use super::plan::{Disk, Fault, Severance, Storm, Strike};
use super::promise::Promise;
use super::trial::Trial;
use crate::cluster::Node;

impl Trial<'_> {
    /// Inflicts every strike and mends it again, then waits for the cluster to recover.
    pub(super) async fn weather(&self, mut storm: Storm) -> Result<()> {
        if self.cluster.compactor_that_is("gathering").await == Some(Node::Compactor(1)) {
            for node in storm.0.iter_mut().flat_map(|strike| &mut strike.nodes) {
                if let Node::Compactor(rank) = node {
                    *rank = 1 - *rank;
                }
            }
        }
        try_join_all(storm.0.iter().map(|strike| self.strike(&storm, strike))).await?;

        let supervise = async {
            loop {
                self.restart_crashed(&storm).await?;
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            failed = supervise => failed,
            () = self.recover() => Ok(()),
        }
    }

    async fn strike(&self, storm: &Storm, strike: &Strike) -> Result<()> {
        sleep(strike.after).await;
        self.note(strike.to_string());
        try_join_all(strike.nodes.iter().map(|&node| self.hurt(storm, strike, node))).await?;
        self.note(format!("over: {strike}"));
        Ok(())
    }

    async fn hurt(&self, storm: &Storm, strike: &Strike, node: Node) -> Result<()> {
        let Strike { fault, lasts, .. } = *strike;
        self.restart_crashed(storm).await?;
        match fault {
            Fault::Kill(_) | Fault::Pause if node == Node::Store => {
                self.take_store_down(storm, strike).await
            }
            Fault::Kill(disk) => {
                self.kill_leaving(node, disk).await?;
                sleep(lasts).await;
                self.restart(node).await
            }
            Fault::RestartCutOff(disk) => {
                self.kill_leaving(node, disk).await?;
                self.cluster.cut(node).await?;
                self.restart(node).await?;
                sleep(lasts).await;
                self.cluster.heal(node).await
            }
            Fault::Stop => {
                let (status, ()) = tokio::join!(self.cluster.terminate(node), sleep(lasts));
                // Without a bucket there is no clean way out, and it is right to say so.
                if !status?.success() && !storm.hits(Node::Store) {
                    self.broken(Promise::Interface, format!("{node} did not shut down cleanly"));
                }
                self.restart(node).await
            }
            Fault::Pause => {
                self.cluster.pause(node)?;
                sleep(lasts).await;
                self.cluster.resume(node)
            }
            Fault::Cut(severance) => self.cut_during(node, severance, sleep(lasts)).await,
            Fault::Flaky { lose_answer, land_late, late_ms, unavailable, conflict } => {
                let fault = json!({
                    "lose_answer": lose_answer, "land_late": land_late, "late_ms": late_ms,
                    "unavailable": unavailable, "conflict": conflict,
                });
                self.cluster.store()?.set_fault(&node.to_string(), &fault).await?;
                sleep(lasts).await;
                self.cluster.heal(node).await
            }
        }
    }

    /// Cuts a node off from the bucket while `meanwhile` runs, and has the checker hold a replica
    /// to what it must do when cut off.
    pub async fn cut_during<T>(
        &self,
        node: Node,
        severance: Severance,
        meanwhile: impl Future<Output = T>,
    ) -> Result<T> {
        let Severance { vanish, reads, writes } = severance;
        let mut fault = json!({ "cut": if vanish { "drop" } else { "reset" } });
        if reads != writes {
            fault["only"] = if reads { "reads" } else { "writes" }.into();
        }
        self.cluster.store()?.set_fault(&node.to_string(), &fault).await?;
        let from = self.now();
        let result = meanwhile.await;
        if let Node::Replica(replica) = node {
            let until = self.now();
            self.recorder.record(Event::Cut(Cut { replica, reads, writes, from, until }));
        }
        self.cluster.heal(node).await?;
        Ok(result)
    }

    /// To the replicas that the storm otherwise spares, this is a cut like any other.
    async fn take_store_down(&self, storm: &Storm, strike: &Strike) -> Result<()> {
        let frozen = strike.fault == Fault::Pause;
        if frozen {
            self.cluster.pause(Node::Store)?;
        } else {
            self.cluster.kill(Node::Store).await?;
        }
        let from = self.now();
        sleep(strike.lasts).await;
        let until = self.now();
        for (replica, _) in self.cluster.replicas().enumerate().filter(|(_, n)| !storm.hits(*n)) {
            self.recorder.record(Event::Cut(Cut {
                replica,
                reads: true,
                writes: true,
                from,
                until,
            }));
        }
        if frozen { self.cluster.resume(Node::Store) } else { self.cluster.start_store().await }
    }

    async fn kill_leaving(&self, node: Node, disk: Disk) -> Result<()> {
        match disk {
            Disk::Same => self.cluster.kill(node).await,
            Disk::Empty => self.cluster.wipe(node).await,
            Disk::Old => self.put_back_old_disk(node).await,
        }
    }

    /// Copies a running node's disk, for [`put_back_old_disk`](Self::put_back_old_disk).
    pub async fn back_up_disk(&self, node: Node) -> Result<()> {
        self.cluster.pause(node)?;
        // The signal takes a moment to stop every thread.
        sleep(Duration::from_millis(20)).await;
        let mut copy = tokio::process::Command::new("cp");
        let copied = copy.arg("-Rp").arg(self.cluster.data_dir(node)).arg(self.old_disk(node));
        let copied = copied.status().await;
        self.cluster.resume(node)?;
        ensure!(copied?.success(), "cannot copy the disk of {node}");
        Ok(())
    }

    /// Kills the node and swaps its disk with the backup, so that next time this one is the old.
    pub async fn put_back_old_disk(&self, node: Node) -> Result<()> {
        self.cluster.kill(node).await?;
        let (current, old) = (self.cluster.data_dir(node), self.old_disk(node));
        let aside = current.with_extension("aside");
        std::fs::rename(&current, &aside)?;
        std::fs::rename(&old, &current)?;
        Ok(std::fs::rename(&aside, &old)?)
    }

    fn old_disk(&self, node: Node) -> PathBuf {
        self.cluster.data_dir(node).with_extension("old")
    }

    /// Does what a process supervisor would. A node that was started without a bucket may say so
    /// and exit; any other exit is a crash.
    async fn restart_crashed(&self, storm: &Storm) -> Result<()> {
        for (node, status) in self.cluster.crashed() {
            let mut strikes = storm.0.iter().filter(|strike| strike.nodes.contains(&node));
            let started_without_bucket = strikes.any(|strike| match strike.fault {
                Fault::RestartCutOff(_) => true,
                Fault::Kill(_) | Fault::Stop => node != Node::Store && storm.hits(Node::Store),
                _ => false,
            });
            if started_without_bucket && status.code().is_some() {
                self.note(format!("{node} gave up starting without a bucket"));
            } else {
                self.broken(Promise::Interface, format!("{node} ended by itself with {status}"));
            }
            self.restart(node).await?;
        }
        Ok(())
    }
}
