//! Torture: black-box fault injection in the manner of Jepsen. Real processes run under load and
//! faults, and every answer is checked afterwards.
//!
//! A [`TestRun`] records all that its clients send and get back. When it ends, [`check`] checks
//! that [`history`] against each [`Promise`], using nothing but what the public API said. [`run`]
//! is a test run whose faults come from a seed; the [`scenarios`], and those among this crate's
//! tests, are test runs whose faults were chosen by hand.
//!
//! [`run`] is for trying a user's own store, so it hits only replicas and compactors. Random faults
//! of the store belong to `testing/promises`.
//!
//! - [`api`], `session`, `watch` and `recorder` speak HTTP and write the history.
//! - [`workload`] and `load` decide what is sent, and when.
//! - `plan` draws faults, and `nemesis` injects them.
//! - `liveness` checks what has a deadline: recovery, convergence and a bucket that shrinks.
//!   `mirrors` does so for the mirrors.
//!
//! A seed fixes the faults and each client's choices. It cannot fix how real processes interleave,
//! so a run that fails keeps its history, which can be checked again later.

pub mod api;
mod bucket;
pub mod check;
mod command;
pub mod history;
mod liveness;
mod load;
pub mod mark;
mod mirrors;
mod nemesis;
mod plan;
mod promise;
mod recorder;
pub mod scenarios;
mod session;
mod test_run;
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
pub use self::nemesis::NetworkPartition;
pub use self::promise::{Promise, Violation};
pub use self::recorder::Recorder;
pub use self::session::Session;
pub use self::test_run::{TestRun, within};
pub use self::verdict::Verdict;
pub use self::watch::{WatchCounts, Watcher};
use crate::cluster::{Cluster, ClusterConfig, ExternalBucket, Extras};

/// How long a keyed torture remembers keys. Some attempts come later than that.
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
    // This also checks that a resent write counts once; there is no gain to measure. Off so that
    // writes without keys are tested too. Turn it on after a change to keys. See
    // journal/keyed-writes.md.
    #[arg(long, env = "TIDEMARK_KEYED")]
    pub keyed: bool,
    /// How many rows to load before the faults begin.
    #[arg(long, default_value_t = 5000, env = "TIDEMARK_ROWS")]
    pub rows: usize,
    /// Create the database here, such as s3://name/prefix, and start no store. It is reached with
    /// the usual variables of its cloud.
    #[arg(long, value_name = "URL")]
    pub bucket: Option<String>,
    /// The `tidemark` program to run, if not the one beside this one.
    #[arg(long, env = "TIDEMARK_BINARY")]
    pub binary: Option<PathBuf>,
    /// Where to keep the cluster's data, and the evidence of a failure.
    #[arg(long, env = "TIDEMARK_WORK")]
    pub work: Option<PathBuf>,
}

/// Starts a cluster, puts it through rounds of faults under load, and checks every promise.
pub async fn run(options: &Options) -> Result<Verdict> {
    let mut config = ClusterConfig {
        replicas: options.replicas.get(),
        external: options.bucket.clone().map(|url| ExternalBucket { url, env: Vec::new() }),
        binary: options.binary.clone(),
        work: options.work.clone(),
        ..short_intervals()
    };
    if options.keyed {
        config.init.args.push(format!("--remember={}s", REMEMBER.as_secs()));
    }
    let cluster = start_mixed(config).await?;
    let name = format!("torture-{}", options.seed);
    TestRun::run(&name, &cluster, options.seed, async |test| torture(test, options).await).await
}

async fn torture(test: &TestRun<'_>, options: &Options) -> Result<()> {
    let (cluster, mut rng) = (test.cluster, test.rng());
    let ends_without_compactors = rng.random();
    let replicas = options.replicas.get();
    let length = Duration::from_secs(options.seconds);
    let rounds = plan::fault_rounds(&mut rng, replicas, length);
    // Each fault may leave a permanent seal behind, in a replica's log or in the log of tides.
    let faults: usize =
        rounds.iter().flat_map(|round| &round.0).map(|fault| fault.nodes.len()).sum();

    test.preload(options.rows).await?;
    let watcher = test.watch("cargo").await?;
    let load = match options.keyed {
        true => test.keyed_load(options.sessions),
        false => test.load(options.sessions),
    };
    sleep(Duration::from_secs(3)).await;
    for node in cluster.compactors().chain(cluster.replicas()) {
        test.back_up_disk(node).await?;
    }
    for round in rounds {
        test.inject_round(round).await?;
    }

    test.verify().await;
    if ends_without_compactors {
        test.note("killing every compactor for the last writes");
        for node in cluster.compactors() {
            cluster.kill(node).await?;
        }
    }
    sleep(Duration::from_secs(1)).await;
    load.stop().await;
    let keys_expired = sleep(if options.keyed { REMEMBER } else { Duration::ZERO });
    test.converge().await?;
    test.watcher_is_current(&watcher).await?;
    test.export_is_complete().await?;

    if ends_without_compactors {
        cluster.start_all(cluster.compactors()).await?;
    }
    test.wait_for_compactors().await?;
    // The bucket must keep the receipts until their keys have expired.
    keys_expired.await;
    test.empty_the_database(70 + 10 * replicas + 2 * faults).await?;
    test.verify().await;
    check_no_corruption(test);
    Ok(())
}

/// No fault here damages a byte, so a replica that answers `corrupt` has damaged one itself.
fn check_no_corruption(test: &TestRun<'_>) {
    let is_corrupt = |call: &Call| call.failure().is_some_and(|failure| failure.code == "corrupt");
    let first = test.recorder.history().calls.iter().position(is_corrupt);
    if first.is_some() {
        let violation = Promise::Interface.broken("a replica reported corruption", first);
        test.recorder.record(Event::Broken(violation));
    }
}

/// A cluster whose database retires, folds and sweeps within seconds, so that a short run sees
/// much of all three.
pub fn short_intervals() -> ClusterConfig {
    let init = Extras::args(["--retire-after", "5s", "--snapshot-every", "1s", "--keep", "2s"]);
    ClusterConfig { init, ..ClusterConfig::default() }
}

/// Starts a [`mixed`] cluster.
pub async fn start_mixed(config: ClusterConfig) -> Result<Cluster> {
    let cluster = mixed(config)?;
    cluster.bring_up().await?;
    Ok(cluster)
}

/// A stopped cluster whose replicas hold rows in different ways: `auto`, `hot` and `all` for the
/// first three, and then shifted by one, so that each region gets each.
pub fn mixed(config: ClusterConfig) -> Result<Cluster> {
    let cluster = Cluster::new(config)?;
    for (index, node) in cluster.replicas().enumerate() {
        let hold = ["auto", "hot", "all"][(index + 2 * (index / 3)) % 3];
        cluster.set_extras(node, Extras::args(["--hold", hold, "--disk", "256MiB"]));
    }
    Ok(cluster)
}
