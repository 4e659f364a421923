//! Whether a token has only few requests or connections. A part of each limit is kept for those.

use std::sync::{Arc, OnceLock};

use super::{Budget, Permit};

/// What counts as few is the limit divided by this.
const FEW_DIVISOR: usize = 16;

/// Counts the first few reads, writes and connections of one token. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct TokenUsage {
    reads: Arc<OnceLock<Budget>>,
    writes: Arc<OnceLock<Budget>>,
    connections: Arc<OnceLock<Budget>>,
}

impl TokenUsage {
    pub(super) fn among_first_reads(&self, limit: usize) -> Option<Permit> {
        take_one(&self.reads, limit)
    }

    pub(super) fn among_first_writes(&self, limit: usize) -> Option<Permit> {
        take_one(&self.writes, limit)
    }

    pub(super) fn among_first_connections(&self, limit: usize) -> Option<Permit> {
        take_one(&self.connections, limit)
    }
}

fn take_one(few: &OnceLock<Budget>, limit: usize) -> Option<Permit> {
    few.get_or_init(|| Budget::new(limit.div_ceil(FEW_DIVISOR))).take(1)
}
