//! Compaction options: file size, readahead, concurrency and policy.

use tidemark_bucket::sst::Readahead;

use crate::Policy;

/// The resources for a tree's folds and merges. No option affects what a read returns.
#[derive(Clone, Copy, Debug)]
pub struct CompactionOptions {
    /// A file is finished when it has this many bytes.
    pub file_size: usize,
    /// How far a merge reads ahead in each of its inputs.
    pub readahead: Readahead,
    /// How many merges run concurrently. A fold runs in addition, in up to as many key ranges, and
    /// never waits for the merges.
    pub jobs: usize,
    /// When runs are merged.
    pub policy: Policy,
}

impl CompactionOptions {
    /// For a process of its own, with four cores and a distant bucket.
    pub const COMPACTOR: Self = Self {
        file_size: 32 << 20,
        readahead: Readahead { first: 128, max: 128, depth: 3 },
        jobs: 3,
        policy: Policy::DEFAULT,
    };

    /// For a replica's own disk, with one thread and a few tens of MiB.
    pub const REPLICA: Self = Self {
        file_size: 4 << 20,
        readahead: Readahead { first: 8, max: 8, depth: 1 },
        jobs: 1,
        policy: Policy { full_compaction_rate: 1 << 20, ..Policy::DEFAULT },
    };

    /// A smaller file is always rewritten by a merge, so that it is combined with its neighbours.
    pub(crate) fn min_file_size(&self) -> usize {
        self.file_size / 4
    }
}
