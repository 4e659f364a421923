//! What a replica is told when it starts.

use std::str::FromStr;
use std::time::Duration;

use serde::Serialize;
use tidemark_compactor::tree::Effort;

/// How much of the database a replica keeps on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Hold {
    /// All of it while that fits in [`Config::disk`], and otherwise a cache.
    #[default]
    Auto,
    /// All of it, so that every row can be read while cut off.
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
    /// Its name, for people.
    pub name: String,
    /// Its region, for people.
    pub region: String,
    /// What it keeps on disk.
    pub hold: Hold,
    /// Bytes of memory for all its caches together.
    pub memory: u64,
    /// Bytes of memory for answers in progress, in addition to the caches.
    pub answer_memory: u64,
    /// The [size](tidemark_crdt::RowValue::json_size) beyond which a row must be read in pages.
    pub max_row_size: usize,
    /// Bytes of disk that it may use. [`Hold::All`] keeps every row even if that takes more.
    pub disk: u64,
    /// The least time between two pushes, if not the default. Shorter is quicker and dearer.
    pub push_gap: Option<Duration>,
    /// The time between tides when it has to gather, if not the default.
    pub tide_gap: Option<Duration>,
    /// How hard it works at compacting its copy on disk.
    pub effort: Effort,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            name: "replica".into(),
            region: "local".into(),
            hold: Hold::Auto,
            memory: 256 << 20,
            answer_memory: 64 << 20,
            max_row_size: tidemark_crdt::limits::ROW,
            disk: 20 << 30,
            push_gap: None,
            tide_gap: None,
            effort: Effort::REPLICA,
        }
    }
}

/// [`Config::memory`], shared out. The rest is slack for the allocator and for requests in flight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// Block indexes and filters.
    pub indexes: usize,
    /// Whole tides, compressed.
    pub tides: usize,
    /// Decompressed blocks.
    pub blocks: usize,
    /// Joined rows.
    pub rows: usize,
    /// Own writes that no tide covers yet. Beyond it, writes are turned away.
    pub own_writes: usize,
}

impl Budget {
    pub fn of(memory: u64) -> Self {
        let percent = |share: u64| (memory / 100 * share) as usize;
        Self {
            indexes: percent(30),
            tides: percent(22),
            blocks: percent(16),
            rows: percent(10),
            own_writes: percent(10).max(8 * tidemark_crdt::limits::WRITE),
        }
    }
}
