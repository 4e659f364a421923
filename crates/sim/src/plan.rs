//! The cluster that a run begins with.

use std::time::Duration;

use tidemark_bucket::format::Settings;
use tidemark_bucket::table::Readahead;
use tidemark_compactor::Effort;
use tidemark_compactor::tree::Policy;
use tidemark_replica::Hold;

use crate::{Dice, Latency};

/// Where a node is. The bucket and the compactors are in US-East.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    /// 80 ms from the bucket and back, with [`Latency::Standard`].
    UsEast,
    /// 150 ms.
    London,
    /// 300 ms.
    Sydney,
}

impl Region {
    const ALL: [Self; 3] = [Self::UsEast, Self::London, Self::Sydney];
}

/// One replica.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaPlan {
    /// Where it is.
    pub region: Region,
    /// What it keeps on its disk.
    pub hold: Hold,
    /// Its bytes of memory.
    pub memory: u64,
    /// Its bytes of disk.
    pub disk: u64,
}

impl ReplicaPlan {
    /// One that is never short of space.
    pub fn roomy(region: Region, hold: Hold) -> Self {
        Self { region, hold, memory: 256 << 20, disk: 20 << 30 }
    }

    fn any(dice: &Dice) -> Self {
        Self {
            region: dice.pick(&Region::ALL),
            hold: dice.pick(&[Hold::Auto, Hold::All, Hold::Hot]),
            memory: dice.pick(&[2_000, 20_000, 200_000, 256 << 20]),
            disk: dice.pick(&[1_000, 4_000, 20_000, 20 << 30]),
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
    /// The least time between a replica's segments, if not the default.
    pub push_gap: Option<Duration>,
    /// The time between tides, if not the default.
    pub tide_gap: Option<Duration>,
    /// Each replica's memory for answers in progress, in bytes.
    pub answer_memory: u64,
    /// The size of files, and the eagerness to merge them.
    pub effort: Effort,
    /// How long the store takes over a request.
    pub latency: Latency,
    /// The share of a workload's writes that have an idempotency key.
    pub keyed_writes: f64,
    /// Whether compactors delete due rows, and workloads give rows deadlines.
    pub expire: bool,
}

/// Default settings, two compactors and a replica in each region, of which London's holds only hot
/// rows. Files are tiny, so that a few dozen rows are merged in slices as millions would be.
impl Default for Plan {
    fn default() -> Self {
        let replicas = Region::ALL.into_iter().zip([Hold::Auto, Hold::Hot, Hold::All]);
        Self {
            settings: Settings::default(),
            replicas: replicas.map(|(region, hold)| ReplicaPlan::roomy(region, hold)).collect(),
            compactors: 2,
            push_gap: None,
            tide_gap: None,
            answer_memory: 1 << 20,
            effort: Effort { file_size: 400, ..Effort::COMPACTOR },
            latency: Latency::Standard,
            keyed_writes: 0.0,
            expire: false,
        }
    }
}

impl Plan {
    /// A small cluster, with times short enough for everything to happen within a few seconds.
    pub fn any(dice: &Dice) -> Self {
        let millis = |choices: &[u64]| Duration::from_millis(dice.pick(choices));
        let gap = |choices: &[u64]| dice.chance(0.8).then(|| millis(choices));
        let blocks = dice.pick(&[1, 2, 128]);
        Self {
            settings: Settings {
                retire_after: millis(&[3_000, 3_000, 5_000, 10_000]),
                snapshot_every: millis(&[300, 1_000, 1_000, 3_000]),
                keep: millis(&[0, 0, 1_000, 5_000]),
                ..Settings::DEFAULT
            },
            replicas: (0..dice.pick(&[1, 2, 2, 3, 3, 4])).map(|_| ReplicaPlan::any(dice)).collect(),
            compactors: dice.pick(&[1, 1, 2, 2, 3]),
            push_gap: gap(&[20, 150, 300]),
            tide_gap: gap(&[100, 200, 300]),
            effort: Effort {
                file_size: dice.pick(&[200, 500, 2_000, 1 << 20]),
                readahead: Readahead { first: blocks, most: blocks, depth: dice.pick(&[1, 3]) },
                jobs: dice.pick(&[1, 3]),
                policy: Policy {
                    upper_ratio: dice.pick(&[0.5, 1.5, 4.0]),
                    bottom_ratio: dice.pick(&[0.3, 0.3, 4.0]),
                    tidy_rate: dice.pick(&[20_000, 4 << 20]),
                    ..Policy::DEFAULT
                },
            },
            ..Self::default()
        }
    }
}
