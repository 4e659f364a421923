//! What a replica remembers of keyed writes, besides the receipts in the tides. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_crdt::{LogId, Position, Receipt, RowKey, WriteKey};
use tokio::time::Instant;

/// A home is named again after this long, since a new gatherer knows of no earlier request.
const ASK_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct RecentKeys {
    /// The keys that took the fast path here, by the time at which that ends.
    fast: BTreeMap<u64, BTreeMap<RowKey, (Position, Receipt)>>,
    /// When each home was last named in a segment.
    asked: BTreeMap<LogId, Instant>,
}

impl RecentKeys {
    /// Where `key` took the fast path, if it did and still could.
    pub(super) fn in_own_log(&self, key: &WriteKey) -> Option<(Position, Receipt)> {
        self.fast.get(&key.fast_until_ms())?.get(key.receipt_row()).copied()
    }

    pub(super) fn add_to_own_log(&mut self, key: &WriteKey, position: Position, receipt: Receipt) {
        let keys = self.fast.entry(key.fast_until_ms()).or_default();
        keys.insert(key.receipt_row().clone(), (position, receipt));
    }

    /// Whether to name `home` in the next segment. If so, notes that it is.
    pub(super) fn may_ask_for(&mut self, home: LogId) -> bool {
        self.asked.retain(|_, at| at.elapsed() < ASK_INTERVAL);
        !self.asked.contains_key(&home) && self.asked.insert(home, Instant::now()).is_none()
    }

    /// Forgets the keys whose fast path has ended by `clock_ms`, the clock of the last tide applied.
    pub fn advance_to(&mut self, clock_ms: u64) {
        self.fast.retain(|&fast_until_ms, _| clock_ms < fast_until_ms);
    }
}
