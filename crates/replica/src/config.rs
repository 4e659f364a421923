//! A replica's configuration, and how it divides its memory.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::{Bucket, Nonce};
use tidemark_index::{IndexDefinition, Indexes, Options};
use tidemark_lsm::CompactionOptions;

/// The threads that scan rows to build an index. As many others look up the rows of each tide.
pub(crate) const INDEX_THREADS: usize = 4;

/// How much of the database a replica keeps on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Hold {
    /// The whole database while that fits in [`Config::disk`], and otherwise a cache.
    #[default]
    Auto,
    /// The whole database, so that every row can be read while the bucket is unreachable.
    All,
    /// Only a cache.
    Hot,
}

impl FromStr for Hold {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            "all" => Ok(Self::All),
            "hot" => Ok(Self::Hot),
            _ => Err("expected `auto`, `all` or `hot`"),
        }
    }
}

/// A replica's settings. Only `max_row_size` affects what a read returns.
#[derive(Clone, Debug)]
pub struct Config {
    /// The replica's name. It is only displayed.
    pub name: String,
    /// The replica's region. It is only displayed.
    pub region: String,
    /// The names of the mirrors without whose answer the replica starts. None of them may have been
    /// promoted by force.
    pub silent_mirrors: Vec<String>,
    /// What the replica keeps on disk.
    pub hold: Hold,
    /// The secondary indexes to keep. They need [`Hold::All`].
    pub indexes: Vec<IndexDefinition>,
    /// Bytes of memory for all caches together, and for the indexes.
    pub memory: u64,
    /// Bytes of memory for answers in progress, in addition to the caches.
    pub answer_memory: u64,
    /// The [size](tidemark_crdt::RowValue::json_size) beyond which a row must be read in pages.
    pub max_row_size: usize,
    /// Bytes of disk that the replica may use. [`Hold::All`] keeps every row even if that takes
    /// more. Indexes get only what the rows leave.
    pub disk: u64,
    /// The push gap, if not the default. A shorter gap gives lower latency, and costs more PUTs.
    pub push_gap: Option<Duration>,
    /// The tide gap while this replica is the gatherer, if not the default.
    pub tide_gap: Option<Duration>,
    /// The options for compacting the local snapshot.
    pub compaction: CompactionOptions,
    /// If no compactor folds, one replica does once this many tides lie after the snapshot. A far
    /// replica reads the default number in a few seconds.
    pub long_backlog: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            name: "replica".into(),
            region: "local".into(),
            silent_mirrors: Vec::new(),
            hold: Hold::Auto,
            indexes: Vec::new(),
            memory: 256 << 20,
            answer_memory: 64 << 20,
            max_row_size: tidemark_crdt::limits::ROW,
            disk: 20 << 30,
            push_gap: None,
            tide_gap: None,
            compaction: CompactionOptions::REPLICA,
            long_backlog: 1536,
        }
    }
}

impl Config {
    /// Says what is wrong with the settings, if anything is.
    pub fn check(&self) -> Result<(), String> {
        if !self.indexes.is_empty() && self.hold != Hold::All {
            return Err(
                "`--index` needs `--hold all`, since an index is made from every row".into()
            );
        }
        let mut names = BTreeSet::new();
        match self.indexes.iter().find(|index| !names.insert(index.full_name())) {
            Some(again) => Err(format!("the index {} is defined twice", again.full_name())),
            None => Ok(()),
        }
    }

    /// The part of [`Self::memory`] that the indexes get.
    pub(crate) fn index_memory(&self) -> u64 {
        if self.indexes.is_empty() { 0 } else { self.memory / 4 }
    }

    /// The indexes of `database` on `disk`, if any are wanted.
    pub(crate) fn open_indexes(&self, disk: &Bucket, database: Nonce) -> Option<Arc<Indexes>> {
        (!self.indexes.is_empty()).then(|| {
            let (memory, file_size) = (self.index_memory() as usize, self.compaction.file_size);
            Arc::new(Indexes::new(
                &self.indexes,
                disk.clone(),
                Options { database, memory, file_size },
            ))
        })
    }
}

/// [`Config::memory`], divided among its uses. The rest is headroom for the allocator and for
/// requests in flight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// Block indexes and filters.
    pub indexes: usize,
    /// Prefetched blocks of small runs. They get only what is left of `indexes`.
    pub extents: usize,
    /// Whole tides, compressed.
    pub tides: usize,
    /// Tides that were fetched to catch up, or to be folded while no compactor runs. This is part
    /// of the headroom at all other times.
    pub backlog: usize,
    /// Decompressed blocks.
    pub blocks: usize,
    /// Ranges of keys that blocks are known not to have.
    pub gaps: usize,
    /// Lists of the keys in recent tides. Only scans make any.
    pub key_lists: usize,
    /// Joined rows.
    pub rows: usize,
    /// Own writes that no tide covers yet. Beyond this size, writes are rejected.
    pub own_writes: usize,
    /// The record of which rows those writes changed, from when a tide covers them until no delete
    /// can overrule them.
    pub covered_writes: usize,
    /// The list of deletes, for the writes that were delayed. It comes out of the headroom.
    pub recent_deletes: usize,
}

impl Budget {
    pub fn of(memory: u64) -> Self {
        let percent = |share: u64| (memory / 100 * share) as usize;
        Self {
            indexes: percent(30),
            extents: percent(12),
            tides: percent(22),
            backlog: percent(12),
            blocks: percent(16),
            gaps: percent(1),
            key_lists: percent(5),
            rows: percent(10),
            own_writes: percent(10).max(8 * tidemark_crdt::limits::WRITE),
            covered_writes: percent(10).max(32 << 20),
            recent_deletes: percent(2).clamp(128 << 10, 16 << 20),
        }
    }
}
