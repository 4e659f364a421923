//! One recorded run against one cluster, from its first call to its verdict.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::bucket::Bucket;
use super::history::{Event, Micros};
use super::load::Load;
use super::promise::Promise;
use super::recorder::Recorder;
use super::session::Session;
use super::verdict::Verdict;
use super::workload::Workload;
use crate::cluster::{Cluster, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The context of a scenario or a torture run. Every call made through it is checked at the end.
#[derive(Debug)]
pub struct TestRun<'a> {
    /// The processes.
    pub cluster: &'a Cluster,
    /// The cluster's bucket.
    pub bucket: Bucket,
    /// The source of writes and reads.
    pub workload: Arc<Workload>,
    /// The history so far.
    pub recorder: Arc<Recorder>,
    rng: Mutex<StdRng>,
}

impl<'a> TestRun<'a> {
    /// Runs `scenario` on a cluster whose database is empty, and checks its history against every
    /// promise. If either fails, the history and the logs are kept in a directory that the error
    /// names.
    pub async fn run(
        name: &str,
        cluster: &'a Cluster,
        seed: u64,
        scenario: impl AsyncFnOnce(&TestRun<'a>) -> Result<()>,
    ) -> Result<Verdict> {
        let test = TestRun {
            cluster,
            bucket: Bucket::of(cluster)?,
            workload: Arc::default(),
            recorder: Recorder::new(cluster)?,
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
        };
        test.note(format!("{name} begins, with seed {seed}"));
        let ending = scenario(&test).await;
        if let Err(error) = &ending {
            test.note(format!("the scenario stops early: {error:#}"));
        }
        let state = test.describe_cluster().await;
        test.wait_for_sessions().await;
        test.note_crashes();

        let verdict = Verdict::on(&test.recorder.history());
        if ending.is_ok() && verdict.is_clean() {
            return Ok(verdict);
        }
        let stopped = ending.err().map(|error| format!("Stopped early: {error:#}\n"));
        let report = format!("{}{verdict}", stopped.unwrap_or_default());
        let dir = test.keep_evidence(name, &report, &state).with_context(|| report.clone())?;
        Err(anyhow!("{name} failed.\n{report}\nThe history and the logs are in {}", dir.display()))
    }

    /// A new client, which has no token yet.
    pub fn session(&self) -> Session {
        Session::new(self.recorder.clone())
    }

    /// The time since the test run began.
    pub fn now(&self) -> Micros {
        self.recorder.now()
    }

    /// A fresh source of randomness, derived from the test run's seed.
    pub fn rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.lock())
    }

    /// Prints a progress message, and adds it to the history.
    pub fn note(&self, text: impl Into<String>) {
        let (at, text) = (self.now(), text.into());
        // The time of day is for finding the same moment in the nodes' logs.
        let text =
            format!("{} {text}", humantime::format_rfc3339_millis(std::time::SystemTime::now()));
        eprintln!("{:8.2} s  {text}", Duration::from_micros(at).as_secs_f64());
        self.recorder.record(Event::Note { at, text });
    }

    /// Fails the test run in the end, but lets it go on and find what else is wrong.
    pub fn broken(&self, promise: Promise, detail: impl Into<String>) {
        let violation = promise.broken(detail, []);
        self.note(format!("BROKEN: {}", violation.detail));
        self.recorder.record(Event::Broken(violation));
    }

    /// Starts this many roaming sessions, and a client that samples each replica at a fixed rate.
    pub fn load(&self, sessions: usize) -> Load {
        Load::start(&self.recorder, &self.workload, sessions, false, &mut self.rng())
    }

    /// Like [`load`](Self::load), but most writes of the roaming sessions have a key, and are sent
    /// many times.
    pub fn keyed_load(&self, sessions: usize) -> Load {
        Load::start(&self.recorder, &self.workload, sessions, true, &mut self.rng())
    }

    /// Writes this many ballast rows through replica 0.
    pub async fn preload(&self, rows: usize) -> Result<()> {
        const ROWS_PER_WRITE: usize = 500;
        let (mut session, mut rng) = (self.session(), self.rng());
        for done in (0..rows).step_by(ROWS_PER_WRITE) {
            let write = self.workload.ballast(&mut rng, ROWS_PER_WRITE.min(rows - done));
            session.write(0, write).await.saved().context("cannot preload")?;
        }
        Ok(())
    }

    /// Kills the node if it runs, and starts it again without waiting for it.
    pub async fn restart(&self, node: Node) -> Result<()> {
        self.cluster.kill(node).await?;
        if let Node::Replica(replica) = node {
            self.recorder.record(Event::Restart { replica, at: self.now() });
        }
        self.cluster.spawn(node)
    }

    /// The replicas that have a process.
    pub fn running_replicas(&self) -> Vec<usize> {
        let replicas = self.cluster.replicas().enumerate();
        replicas.filter(|&(_, node)| self.cluster.pid(node).is_some()).map(|(at, _)| at).collect()
    }

    /// A scenario that stops early may leave calls under way, and they belong in the history.
    async fn wait_for_sessions(&self) {
        if Arc::strong_count(&self.recorder) > 1 {
            for node in self.cluster.nodes() {
                // Most nodes are not paused, and some are not running.
                drop(self.cluster.resume(node));
            }
        }
        while Arc::strong_count(&self.recorder) > 1 {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn note_crashes(&self) {
        for (node, status) in self.cluster.crashed() {
            self.broken(Promise::Interface, format!("{node} ended by itself with {status}"));
        }
        for node in self.cluster.nodes() {
            let log = self.cluster.log(node);
            if let Some(line) = log.lines().find(|line| line.contains("panicked at")) {
                self.broken(Promise::Interface, format!("{node} logged: {line}"));
            }
        }
    }

    /// Each node's status and the bucket's objects, for the evidence.
    async fn describe_cluster(&self) -> String {
        let mut lines = Vec::new();
        for node in self.cluster.compactors().chain(self.cluster.replicas()) {
            let status = self.cluster.status(node).await;
            lines.push(format!("{node}: {}", status.unwrap_or_else(|_| "no answer".into())));
        }
        if let Ok(Ok(listing)) =
            tokio::time::timeout(Duration::from_secs(5), self.bucket.list("")).await
        {
            lines.extend(listing.iter().map(|(name, size)| format!("{size:>10} {name}")));
        }
        lines.join("\n")
    }

    fn keep_evidence(&self, name: &str, report: &str, state: &str) -> Result<PathBuf> {
        let beside_cluster = self.cluster.dir().parent().context("the cluster has no parent")?;
        let prefix = format!("tidemark-evidence-{name}-");
        let dir = tempfile::Builder::new().prefix(&prefix).tempdir_in(beside_cluster)?.keep();
        self.recorder.history().save(&dir)?;
        self.cluster.save_logs(&dir)?;
        std::fs::write(dir.join("report.txt"), report)?;
        std::fs::write(dir.join("cluster.txt"), state)?;
        Ok(dir)
    }
}

/// Repeats `attempt` until it succeeds, and fails with its last error if that takes over `limit`.
pub async fn within<T>(limit: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        let result = attempt().await;
        let took = began.elapsed();
        match result {
            Ok(value) if took <= limit => return Ok(value),
            Ok(_) => return Err(anyhow!("it took {took:.1?}, with {limit:.1?} allowed")),
            Err(error) if took > limit => return Err(error.context(format!("after {took:.1?}"))),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}
