//! Torture: real processes under load and faults, with every answer checked afterwards.
//!
//! A [`Trial`] records all that its clients send and get back. When it ends, [`check`] holds that
//! [`history`] against each [`Promise`], using nothing but what the public API said. [`run`] is a
//! trial whose faults come from a seed; the [`stories`], and those among this crate's tests, are
//! trials whose faults were chosen by hand.
//!
//! - [`api`], `session`, `watch` and `recorder` speak HTTP and write the history.
//! - [`workload`] and `load` decide what is sent, and when.
//! - `plan` draws faults, and `inflict` carries them out.
//! - `settle` demands what has a deadline: recovery, convergence and a bucket that shrinks.
//!
//! A seed fixes the faults and each client's choices. It cannot fix how real processes interleave,
//! so a run that fails keeps its history, which can be checked again at leisure.

pub mod api;
mod bucket;
pub mod check;
mod command;
pub mod history;
mod inflict;
mod load;
pub mod mark;
mod plan;
mod promise;
mod recorder;
mod session;
mod settle;
pub mod stories;
mod trial;
mod verdict;
mod watch;
pub mod workload;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use tokio::time::sleep;

pub use self::bucket::{Bucket, Listing};
pub use self::command::Command;
use self::history::{Call, Event};
pub use self::load::Load;
pub use self::plan::Severance;
pub use self::promise::{Promise, Violation};
pub use self::recorder::Recorder;
pub use self::session::Session;
pub use self::trial::{Trial, within};
pub use self::verdict::Verdict;
pub use self::watch::{Tally, Watcher};
use crate::cluster::{Cluster, ClusterConfig, Extras};

/// How long a keyed torture remembers keys. Some copies come later than that.
const REMEMBER: Duration = Duration::from_secs(20);

/// What to torture, and for how long.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Picks the faults and the workload.
    #[arg(long, default_value_t = 1, env = "TIDEMARK_SEED")]
    pub seed: u64,
    /// About how long the faults go on.
    #[arg(long, default_value_t = 120, env = "TIDEMARK_SECONDS")]
    pub seconds: u64,
    /// How many replicas to start. They take the regions and the kinds of `--hold` in turn.
    #[arg(long, default_value = "6", env = "TIDEMARK_REPLICAS")]
    pub replicas: std::num::NonZeroUsize,
    /// How many client sessions roam between them.
    #[arg(long, default_value_t = 64, env = "TIDEMARK_SESSIONS")]
    pub sessions: usize,
    /// Give most writes an idempotency key, and send them again at random.
    #[arg(long, env = "TIDEMARK_KEYED")]
    pub keyed: bool,
    /// How many rows to load before the faults begin.
    #[arg(long, default_value_t = 5000, env = "TIDEMARK_ROWS")]
    pub rows: usize,
    /// The store's latency: standard, tail, cloud or none.
    #[arg(long, default_value = "standard", env = "TIDEMARK_LATENCY")]
    pub latency: String,
    /// The store's limit on writes and reads a second, such as 3500,5500.
    #[arg(long, value_name = "WRITES,READS", env = "TIDEMARK_PARTITION")]
    pub partition: Option<String>,
    /// The `tidemark` program to run, if not the one beside this one.
    #[arg(long, env = "TIDEMARK_BINARY")]
    pub binary: Option<PathBuf>,
    /// Where to keep the cluster's data, and the evidence of a failure.
    #[arg(long, env = "TIDEMARK_WORK")]
    pub work: Option<PathBuf>,
}

/// Starts a cluster, puts it through storms of faults under load, and checks every promise.
pub async fn run(options: &Options) -> Result<Verdict> {
    let mut config = ClusterConfig {
        replicas: options.replicas.get(),
        latency: options.latency.clone(),
        partition: options.partition.clone(),
        binary: options.binary.clone(),
        work: options.work.clone(),
        ..brisk()
    };
    if options.keyed {
        config.init.args.push(format!("--remember={}s", REMEMBER.as_secs()));
    }
    let cluster = start_mixed(config).await?;
    let name = format!("torture-{}", options.seed);
    Trial::run(&name, &cluster, options.seed, async |trial| torture(trial, options).await).await
}

async fn torture(trial: &Trial<'_>, options: &Options) -> Result<()> {
    let (cluster, mut rng) = (trial.cluster, trial.rng());
    let ends_without_compactors = rng.random();
    let replicas = options.replicas.get();
    let storms = plan::storms(&mut rng, replicas, Duration::from_secs(options.seconds));
    // Each fault may leave a seal behind for good, in a replica's log or in the log of tides.
    let faults: usize = storms.iter().flat_map(|storm| &storm.0).map(|hit| hit.nodes.len()).sum();

    trial.preload(options.rows).await?;
    let watcher = trial.watch("cargo").await?;
    let load = match options.keyed {
        true => trial.keyed_load(options.sessions),
        false => trial.load(options.sessions),
    };
    sleep(Duration::from_secs(3)).await;
    for node in cluster.compactors().chain(cluster.replicas()) {
        trial.back_up_disk(node).await?;
    }
    for storm in storms {
        trial.weather(storm).await?;
    }

    trial.verify().await;
    if ends_without_compactors {
        trial.note("killing every compactor for the last writes");
        for node in cluster.compactors() {
            cluster.kill(node).await?;
        }
    }
    sleep(Duration::from_secs(1)).await;
    load.stop().await;
    let keys_expired = sleep(if options.keyed { REMEMBER } else { Duration::ZERO });
    trial.converge().await?;
    trial.watcher_is_current(&watcher).await?;
    trial.export_is_complete().await?;

    if ends_without_compactors {
        cluster.start_all(cluster.compactors()).await?;
    }
    trial.compactors_at_work().await?;
    // Until then, the bucket must keep the receipts.
    keys_expired.await;
    trial.empty_the_database(70 + 10 * replicas + 2 * faults).await?;
    trial.verify().await;
    deny_corruption(trial);
    Ok(())
}

/// No fault here spoils a byte, so a replica that answers `corrupt` has spoiled one itself.
fn deny_corruption(trial: &Trial<'_>) {
    let is_corrupt = |call: &Call| call.failure().is_some_and(|failure| failure.code == "corrupt");
    let first = trial.recorder.history().calls.iter().position(is_corrupt);
    if first.is_some() {
        let violation = Promise::Interface.broken("a replica reported corruption", first);
        trial.recorder.record(Event::Broken(violation));
    }
}

/// A cluster whose database retires, folds and sweeps within seconds, so that a short run sees
/// much of all three.
pub fn brisk() -> ClusterConfig {
    let init = Extras::args(["--retire-after", "5s", "--snapshot-every", "1s", "--keep", "2s"]);
    ClusterConfig { init, ..ClusterConfig::default() }
}

/// Starts a cluster whose replicas hold rows in different ways: `auto`, `hot` and `all` for the
/// first three, and then shifted by one, so that each region gets each.
pub async fn start_mixed(config: ClusterConfig) -> Result<Cluster> {
    let cluster = Cluster::new(config)?;
    for (index, node) in cluster.replicas().enumerate() {
        let hold = ["auto", "hot", "all"][(index + 2 * (index / 3)) % 3];
        cluster.set_extras(node, Extras::args(["--hold", hold, "--disk", "256MiB"]));
    }
    cluster.bring_up().await?;
    Ok(cluster)
}
