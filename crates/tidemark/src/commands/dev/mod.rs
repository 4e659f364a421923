//! `tidemark dev`: a whole cluster on this machine, made of the same processes as a real one.
//!
//! `fleet` knows what to start and in which order, `buckets` names the places, `child` supervises one
//! process, `demo` makes traffic, and `welcome` says what to try.

mod buckets;
mod child;
mod demo;
mod fleet;
mod welcome;

use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result};
use clap::value_parser;
use tidemark_devstore::{Latency, Partition};
use tidemark_replica::IndexDefinition;
use tokio::task::JoinSet;

use self::buckets::Places;
pub use self::child::exit_with_parent;
use self::fleet::Fleet;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory for the buckets, the caches and the logs. The data survives a restart
    #[arg(long, env = "TIDEMARK_DATA", value_name = "DIR", default_value = "tidemark-data")]
    data: PathBuf,

    /// The port of the first replica. The others take the ports that follow. With 0, each takes any
    /// free port
    #[arg(long, env = "TIDEMARK_PORT", default_value_t = 7400)]
    port: u16,

    /// How many replicas to start. They are in us-east, london and sydney, in rotation
    #[arg(long, env = "TIDEMARK_REPLICAS", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    replicas: u16,

    /// How many regions have a bucket
    #[arg(long, env = "TIDEMARK_PLACES", value_enum, default_value_t)]
    places: Places,

    /// Make the three buckets a quorum, so that any one of them can be lost
    // No write is lost with a region, and the others go on saving. Off because a quorum costs more,
    // and cannot be undone. Set it to try one. See journal/quorum.md.
    #[arg(long, env = "TIDEMARK_QUORUM")]
    quorum: bool,

    /// The simulated latency of the buckets
    #[arg(long, env = "TIDEMARK_LATENCY", value_enum, default_value_t)]
    latency: Latency,

    /// Limit each bucket to this many writes and reads a second, as a new S3 bucket is (3500,5500)
    // This shows how a fleet behaves when it is throttled; there is no gain to measure. Off because
    // it makes requests fail. Set it to test throttling. See journal/cloud-profile.md.
    #[arg(long, env = "TIDEMARK_PARTITION", value_name = "WRITES,READS")]
    partition: Option<Partition>,

    /// Give every replica this index, as `tidemark replica --index` does
    #[arg(long = "index", env = "TIDEMARK_INDEX", value_name = "TABLE.NAME=FIELD[,FIELD...]")]
    #[arg(value_delimiter = ' ')]
    indexes: Vec<IndexDefinition>,

    /// Let this origin's web pages call the replicas, as `tidemark replica --allow-origin` does
    #[arg(long, env = "TIDEMARK_ALLOW_ORIGIN", value_name = "URL", value_delimiter = ',')]
    allow_origin: Vec<String>,

    /// Book shipments and scan them from every region, for the board in examples/board
    // This gives the board something to show; there is no gain to measure. Off because it writes
    // rows of its own. Set it to try the board. See journal/typescript-client.md.
    #[arg(long, env = "TIDEMARK_DEMO")]
    demo: bool,

    /// Start an empty database for tests: one replica with no delay, on a free port. Print only its
    /// URL, and delete the data at the end
    // It is ready in a fraction of a second. Off because it keeps no data. Set it in a test's fixture.
    // See journal/ranks.md.
    #[arg(long, env = "TIDEMARK_TEST")]
    #[arg(conflicts_with_all = ["data", "port", "replicas", "places", "quorum", "latency"])]
    test: bool,
}

impl Args {
    /// The flags that every replica is given.
    fn replica_flags(&self) -> Vec<String> {
        let indexes = self.indexes.iter().map(|index| format!("--index={index}"));
        let origins = self.allow_origin.iter().map(|origin| format!("--allow-origin={origin}"));
        let of_demo = demo::REPLICA_FLAGS.into_iter().filter(|_| self.demo).map(String::from);
        let hold = (self.demo || !self.indexes.is_empty()).then(|| "--hold=all".into());
        indexes.chain(origins).chain(of_demo).chain(hold).collect()
    }

    pub fn run(self) -> Result<()> {
        if !self.test {
            return self.run_fleet();
        }
        let folder = tempfile::Builder::new().prefix("tidemark-").tempdir();
        let folder = folder.context("cannot make a temporary directory")?;
        let (data, places, latency) = (folder.path().into(), Places::One, Latency::None);
        Self { data, port: 0, replicas: 1, places, latency, ..self }.run_fleet()
    }

    fn run_fleet(self) -> Result<()> {
        process::run(1, async {
            let stop = pin!(process::shutdown_signal()?);
            let mut fleet = Fleet::plan(&self)?;
            let run = async {
                fleet.start().await?;
                let _scanners = match self.demo {
                    true => demo::start(&fleet.replicas).await?,
                    false => JoinSet::new(),
                };
                welcome::print(&fleet, self.test);
                fleet.supervise().await
            };
            let result = tokio::select! {
                result = run => result,
                () = stop => Ok(()),
            };
            fleet.stop().await;
            result
        })
    }
}
