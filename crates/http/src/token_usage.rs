//! Whether a token has only few requests or connections. A part of each limit is kept for those.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use super::spool::SpoolTurn;
use super::{Budget, Permit};

/// What counts as few is the limit divided by this.
const FEW_DIVISOR: usize = 16;

/// Counts the first few reads, writes and connections of one token, and its bytes and streams.
/// Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct TokenUsage {
    reads: Arc<OnceLock<Budget>>,
    writes: Arc<OnceLock<Budget>>,
    connections: Arc<OnceLock<Budget>>,
    request_bytes: Arc<AtomicUsize>,
    audit_bytes: Arc<AtomicUsize>,
    streams: Arc<AtomicUsize>,
    spool_turn: Arc<SpoolTurn>,
}

impl TokenUsage {
    /// The token's part of the `budget` for the heads and bodies of requests.
    pub fn share_of_request_bytes(&self, budget: &Budget) -> Budget {
        budget.share_for(&self.request_bytes, 5)
    }

    /// The token's half of the `budget` for lines that wait for the audit log.
    pub fn share_of_audit_bytes(&self, budget: &Budget) -> Budget {
        budget.share_for(&self.audit_bytes, 4)
    }

    pub(super) fn spool_turn(&self) -> &SpoolTurn {
        &self.spool_turn
    }

    pub(super) fn share_of_streams(&self, budget: &Budget) -> Budget {
        budget.share_for(&self.streams, 4)
    }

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
