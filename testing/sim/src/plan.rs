//! The cluster that a run begins with.

use std::time::Duration;

use tidemark_bucket::format::Settings;
use tidemark_bucket::sst::Readahead;
use tidemark_lsm::CompactionOptions;
use tidemark_lsm::Policy;
use tidemark_replica::{Hold, IndexDefinition};

use crate::{Latency, Region, SimRng};

/// One replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaPlan {
    /// Where the replica is.
    pub region: Region,
    /// What the replica keeps on its disk.
    pub hold: Hold,
    /// The replica's memory, in bytes.
    pub memory: u64,
    /// The replica's disk, in bytes.
    pub disk: u64,
}

impl ReplicaPlan {
    /// A replica that is never short of space.
    pub fn roomy(region: Region, hold: Hold) -> Self {
        Self { region, hold, memory: 256 << 20, disk: 20 << 30 }
    }

    fn any(rng: &SimRng) -> Self {
        Self {
            region: rng.pick(&Region::ALL),
            hold: rng.pick(&[Hold::Auto, Hold::All, Hold::Hot]),
            memory: rng.pick(&[2_000, 20_000, 200_000, 256 << 20]),
            disk: rng.pick(&[1_000, 4_000, 20_000, 20 << 30]),
        }
    }
}

/// A cluster and its settings.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The database's settings.
    pub settings: Settings,
    /// The replicas.
    pub replicas: Vec<ReplicaPlan>,
    /// How many compactors there are.
    pub compactors: usize,
    /// Whether the database is created with mirrors in London and Sydney. Every second compactor
    /// is then in London.
    pub mirrors: bool,
    /// Whether the three buckets are a quorum instead. Every second compactor is then in London too.
    pub quorum: bool,
    /// Whether the home may move, so that a process has to look for it when it starts.
    pub promotes: bool,
    /// The least time between a replica's segments, if not the default.
    pub push_gap: Option<Duration>,
    /// The time between tides, if not the default.
    pub tide_gap: Option<Duration>,
    /// Each replica's memory for answers in progress, in bytes.
    pub answer_memory: u64,
    /// The size of files, and the eagerness to merge them.
    pub compaction: CompactionOptions,
    /// After how many tides a replica folds, if no compactor does.
    pub long_backlog: u64,
    /// How long the store takes to serve a request.
    pub latency: Latency,
    /// Whether requests wait for handshakes and for slow start.
    pub has_tcp: bool,
    /// The share of a workload's writes that have an idempotency key.
    pub keyed_writes: f64,
    /// The share of those keys that are plain.
    pub plain_keys: f64,
    /// The share of keyed writes of which every attempt is held up for seconds on its way.
    pub delayed_writes: f64,
    /// Whether a workload also has clients that make conditional writes.
    pub conditional_writes: bool,
    /// Whether an operator changes `remember` during a random run.
    pub changes_remember: bool,
    /// Whether compactors delete due rows, and workloads give rows deadlines.
    pub expire: bool,
    /// The share of the workloads' sets that have a rank.
    pub ranks: f64,
    /// The secondary indexes of each replica that has [`Hold::All`].
    pub indexes: Vec<IndexDefinition>,
    /// Whether the clients of those also ask for sums, groups and rows in reverse, and follow queries.
    pub dashboards: bool,
}

/// Default settings, two compactors and a replica in each region, of which London's holds only hot
/// rows. Files are tiny, so that a few dozen rows are merged in subcompactions as millions would
/// be.
impl Default for Plan {
    fn default() -> Self {
        let replicas = Region::ALL.into_iter().zip([Hold::Auto, Hold::Hot, Hold::All]);
        Self {
            settings: Settings::default(),
            replicas: replicas.map(|(region, hold)| ReplicaPlan::roomy(region, hold)).collect(),
            compactors: 2,
            mirrors: false,
            quorum: false,
            promotes: false,
            push_gap: None,
            tide_gap: None,
            answer_memory: 1 << 20,
            compaction: CompactionOptions { file_size: 400, ..CompactionOptions::COMPACTOR },
            long_backlog: tidemark_replica::Config::default().long_backlog,
            latency: Latency::Standard,
            has_tcp: false,
            keyed_writes: 0.0,
            plain_keys: 0.0,
            delayed_writes: 0.0,
            conditional_writes: false,
            changes_remember: false,
            expire: false,
            ranks: 0.0,
            indexes: Vec::new(),
            dashboards: false,
        }
    }
}

impl Plan {
    /// A small cluster, with times short enough for everything to happen within a few seconds.
    pub fn any(rng: &SimRng) -> Self {
        let millis = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
        let gap = |choices: &[u64]| rng.chance(0.8).then(|| millis(choices));
        let blocks = rng.pick(&[1, 2, 128]);
        Self {
            settings: Settings {
                retire_after: millis(&[3_000, 3_000, 5_000, 10_000]),
                snapshot_every: millis(&[300, 1_000, 1_000, 3_000]),
                keep: millis(&[0, 0, 1_000, 5_000]),
                ..Settings::DEFAULT
            },
            replicas: (0..rng.pick(&[1, 2, 2, 3, 3, 4])).map(|_| ReplicaPlan::any(rng)).collect(),
            compactors: rng.pick(&[1, 1, 2, 2, 3]),
            push_gap: gap(&[20, 150, 300]),
            tide_gap: gap(&[100, 200, 300]),
            compaction: CompactionOptions {
                file_size: rng.pick(&[200, 500, 2_000, 1 << 20]),
                readahead: Readahead { first: blocks, max: blocks, depth: rng.pick(&[1, 3]) },
                jobs: rng.pick(&[1, 3]),
                policy: Policy {
                    upper_ratio: rng.pick(&[0.5, 1.5, 4.0]),
                    bottom_ratio: rng.pick(&[0.3, 0.3, 4.0]),
                    full_compaction_rate: rng.pick(&[20_000, 4 << 20]),
                    ..Policy::DEFAULT
                },
            },
            ..Self::default()
        }
    }
}
