//! The highest rates of one replica: a closed loop of many sessions of the Rust library.

mod reads;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras, Node};
use tokio::time::sleep;

/// The replica that is measured.
const REPLICA: Node = Node::Replica(0);
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// What to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The `tidemark` program to run [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// How long to measure each case
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Passed to the store
    #[arg(long, default_value = "none")]
    latency: String,
    /// The live logs during reads. A version has an entry for each
    #[arg(long, default_value_t = 300)]
    logs: usize,
    /// The sessions that write at once
    #[arg(long, default_value_t = 8000)]
    writers: usize,
    /// The replica's threads during writes. It reads with one
    #[arg(long, default_value_t = 4)]
    write_threads: usize,
    /// Picks the data and the traffic [default: a new one]
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Case {
    /// Warm reads of one row.
    Get,
    /// Warm reads of 100 rows.
    Read,
    /// Writes that are spread over many rows.
    Write,
    /// Writes that all go to one row.
    WriteOneRow,
    /// The same, of which one in a hundred deletes the row.
    WriteAndDelete,
}

impl Options {
    fn cases_among(&self, all: &[Case]) -> Vec<Case> {
        all.iter().copied().filter(|it| self.cases.is_empty() || self.cases.contains(it)).collect()
    }

    fn cluster(&self, replicas: usize, threads: usize) -> ClusterConfig {
        ClusterConfig {
            binary: self.binary.clone(),
            replicas,
            compactors: 1,
            latency: self.latency.clone(),
            replica: Extras::args(["--hold", "hot", "--threads", &threads.to_string()]),
            ..ClusterConfig::default()
        }
    }
}

pub async fn run(options: &Options) -> Result<()> {
    println!("seed {}", options.seed);
    reads::run(options).await?;
    writes::run(options).await
}

/// What the sessions of one case share.
#[derive(Default)]
struct Progress {
    done: AtomicU64,
    is_over: AtomicBool,
}

impl Progress {
    /// Counts `done` rows or writes. Returns whether to go on.
    fn add(&self, done: usize) -> bool {
        self.done.fetch_add(done as u64, Relaxed);
        !self.is_over.load(Relaxed)
    }
}

/// Runs `count` sessions, and prints their rate and what the replica used. Returns their results.
async fn measure<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    cluster: &Cluster,
    case: Case,
    time: Duration,
    count: usize,
    session: impl Fn(usize, Arc<Progress>) -> F,
) -> Result<Vec<T>> {
    let progress = Arc::new(Progress::default());
    let tasks = Vec::from_iter((0..count).map(|it| tokio::spawn(session(it, progress.clone()))));
    let sample = || (Instant::now(), progress.done.load(Relaxed), cluster.usage(REPLICA));
    sleep(WARM_UP).await;
    let (began, done_before, before) = sample();
    sleep(time).await;
    let (ended, done, after) = sample();
    progress.is_over.store(true, Relaxed);
    let results = try_join_all(tasks).await?.into_iter().collect::<Result<_>>()?;

    let (seconds, done) = ((ended - began).as_secs_f64(), (done - done_before) as f64);
    let cpu_seconds = after.cpu_seconds - before.cpu_seconds;
    println!(
        "{:<15} {:>9.0} a second, {:.2} cores of the replica, {:.2} µs each",
        format!("{case:?}"),
        done / seconds,
        cpu_seconds / seconds,
        cpu_seconds / done * 1e6,
    );
    Ok(results)
}
