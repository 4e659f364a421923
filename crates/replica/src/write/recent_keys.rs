//! What a replica remembers of keyed writes, besides the receipts in the tides. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_bucket::format::Tide;
use tidemark_crdt::{Dot, LogId, Position, Receipt, RowKey, VersionVector, WriteKey};
use tokio::time::Instant;

/// A home is named again after this long, since a new gatherer knows of no earlier request.
const ASK_INTERVAL: Duration = Duration::from_millis(400);
/// A dropped proposal is looked up as soon as its tide is applied, so few need to be kept.
const MAX_DROPPED: usize = 4096;

#[derive(Default)]
pub(crate) struct RecentKeys {
    /// The keys that took the fast path here, by the time at which that ends.
    fast: BTreeMap<u64, BTreeMap<RowKey, (Position, Receipt)>>,
    /// When each home was last named in a segment.
    asked: BTreeMap<LogId, Instant>,
    /// The logs in which this process has made proposals. A log can end before they are decided.
    proposing_logs: BTreeSet<LogId>,
    /// The latest proposals of this replica that the gatherer dropped.
    dropped: BTreeSet<Dot>,
    /// The segments up to the last tide that this replica skipped.
    skipped: VersionVector,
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

    pub(super) fn may_be_dropped(&self, dot: Dot) -> bool {
        self.dropped.contains(&dot) || self.skipped.includes(dot.position)
    }

    /// Notes that the tides up to `vector` will not be read. A receipt does not say which of several
    /// equal proposals it is from, so none of those tides' proposals can claim to be the first.
    pub fn note_skipped(&mut self, vector: &VersionVector) {
        self.skipped = vector.clone();
    }

    pub(super) fn note_proposal(&mut self, dot: Dot) {
        self.proposing_logs.insert(dot.position.log);
    }

    /// Notes which of the own proposals were dropped by `tide`.
    pub fn note_dropped(&mut self, tide: &Tide) {
        let is_own = |dot: &&Dot| self.proposing_logs.contains(&dot.position.log);
        self.dropped.extend(tide.timing.dropped.iter().filter(is_own));
        while self.dropped.len() > MAX_DROPPED {
            self.dropped.pop_first();
        }
    }

    /// Forgets the keys whose fast path has ended by `clock_ms`, the clock of the last tide applied.
    pub fn advance_to(&mut self, clock_ms: u64) {
        self.fast.retain(|&fast_until_ms, _| clock_ms < fast_until_ms);
    }
}
