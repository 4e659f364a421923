//! `tidemark replica`

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_replica::{Config, Hold, IndexDefinition, Replica};

use crate::api::Node;
use crate::flags::{self, BucketFlag};
use crate::process;
use crate::server::{ServerFlags, ServiceFlags};

/// More threads would mostly wait for the replica's lock.
const MAX_DEFAULT_THREADS: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// What to call this replica in the console, the status and the logs
    #[arg(long, env = "TIDEMARK_NAME", value_parser = flags::label)]
    name: String,

    /// Where this replica runs, such as sydney. If the database has a mirror of that name, cold
    /// reads go there
    #[arg(long, env = "TIDEMARK_REGION", value_parser = flags::label)]
    region: String,

    /// The directory for this replica's local rows. It is only a cache: losing it loses nothing.
    /// Each replica needs its own
    #[arg(long, env = "TIDEMARK_DATA", value_name = "DIR")]
    data: PathBuf,

    /// Which rows to keep: `all`, so that every read works while the bucket cannot be reached; only
    /// the `hot` ones; or, with `auto`, all for as long as they fit in --disk
    #[arg(long, env = "TIDEMARK_HOLD", value_name = "auto|all|hot", default_value = "auto")]
    hold: Hold,

    /// Keep an index of the rows of TABLE that have all of these registers, for queries. It can be
    /// given several times, and needs `--hold all`
    #[arg(long = "index", env = "TIDEMARK_INDEX", value_name = "TABLE.NAME=FIELD[,FIELD...]")]
    #[arg(value_delimiter = ' ')]
    indexes: Vec<IndexDefinition>,

    /// How much of --data to fill
    #[arg(long, env = "TIDEMARK_DISK", value_name = "SIZE", value_parser = flags::size)]
    #[arg(default_value = "20GiB")]
    disk: u64,

    /// How much memory to spend on rows, blocks, recent tides and indexes
    #[arg(long, env = "TIDEMARK_MEMORY", value_name = "SIZE", value_parser = flags::size)]
    #[arg(default_value = "256MiB")]
    memory: u64,

    #[command(flatten)]
    server: ServerFlags,

    #[command(flatten)]
    service: ServiceFlags,

    /// Use a fixed minimum time between two uploads of this replica's writes. A shorter time saves
    /// writes sooner and costs more
    #[arg(long, env = "TIDEMARK_PUSH_GAP", value_name = "DURATION", help_heading = "Tuning")]
    #[arg(value_parser = flags::duration)]
    push_gap: Option<Duration>,

    /// Use a fixed time between two tides (batches of all replicas' writes), if this replica has to
    /// make them in place of a compactor
    #[arg(long, env = "TIDEMARK_TIDE_GAP", value_name = "DURATION", help_heading = "Tuning")]
    #[arg(value_parser = flags::tide_gap)]
    tide_gap: Option<Duration>,

    /// The most threads that answer requests. A replica uses only as many as its load needs
    /// [default: one for each core, up to 8]
    #[arg(long, env = "TIDEMARK_THREADS", value_name = "N", help_heading = "Tuning")]
    threads: Option<NonZeroUsize>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::keep_files_private();
        let Self { name, region, hold, indexes, memory, disk, push_gap, tide_gap, .. } = self;
        let answer_memory = self.server.max_bytes;
        let config = Config {
            name,
            region: region.clone(),
            hold,
            indexes,
            memory,
            answer_memory,
            disk,
            push_gap,
            tide_gap,
            silent_mirrors: self.bucket.silent.names.clone(),
            ..Config::default()
        };
        config.check().map_err(anyhow::Error::msg)?;
        let url = &self.bucket.to_string();
        let mut service = self.service;
        service.spool_folder = Some(self.data.clone());
        let default_threads = || process::cores().min(MAX_DEFAULT_THREADS);
        service.serving_threads = match self.threads.map_or_else(default_threads, usize::from) {
            1 => 0,
            threads => threads,
        };
        let open = async {
            let replica = Replica::open(url, &self.data, config).await;
            replica.map(Node::Replica).with_context(|| format!("cannot open {url}"))
        };
        process::run(1, self.server.serve(service, &region, open))
    }
}
