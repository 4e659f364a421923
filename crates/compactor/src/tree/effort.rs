//! How much of the machine a tree may use.

use tidemark_bucket::table::Readahead;

use super::Policy;

/// The resources for a tree's upkeep. None of it affects what a read returns.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// A file is finished when it has this many bytes.
    pub file_size: usize,
    /// How far a merge reads ahead in each of its inputs.
    pub readahead: Readahead,
    /// How many merges work at once. A fold comes on top, in up to as many key ranges, and never
    /// waits for them.
    pub jobs: usize,
    /// When runs are merged.
    pub policy: Policy,
}

impl Effort {
    /// For a process of its own, with four cores and a distant bucket.
    pub const COMPACTOR: Self = Self {
        file_size: 32 << 20,
        readahead: Readahead { first: 128, most: 128, depth: 3 },
        jobs: 3,
        policy: Policy::DEFAULT,
    };

    /// For a replica's own disk, with one thread and a few tens of MiB.
    pub const REPLICA: Self = Self {
        file_size: 4 << 20,
        readahead: Readahead { first: 8, most: 8, depth: 1 },
        jobs: 1,
        policy: Policy { tidy_rate: 1 << 20, ..Policy::DEFAULT },
    };

    /// A file smaller than this is never carried over, so that it joins its neighbours.
    pub(super) fn dust(&self) -> usize {
        self.file_size / 4
    }
}
