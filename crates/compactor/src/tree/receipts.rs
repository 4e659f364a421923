//! Which receipts a merge may drop. No I/O.
//!
//! A replica turns a key away before it looks for the receipt, by the clock of its last tide. That
//! tide is never older than its snapshot. So a receipt may go once the clock of the last tide *in
//! the tree* turns its key away. The current time would be wrong: a reader may be behind it.

use std::ops::Range;

use tidemark_bucket::format::{File, Header, Run};
use tidemark_crdt::{KeyWindow, RowKey};

/// The default has no receipt.
#[derive(Clone, Default)]
pub(super) struct ExpiredReceipts {
    window: Option<KeyWindow>,
    /// The receipts below this key have expired.
    until: Vec<u8>,
}

impl ExpiredReceipts {
    pub fn new(window: KeyWindow, header: &Header) -> Self {
        let mut expired = Self { window: Some(window), until: Vec::new() };
        expired.advance_to(header);
        expired
    }

    /// Notes that the last tide in the tree now has `header`.
    pub fn advance_to(&mut self, header: &Header) {
        if let Some(window) = self.window {
            self.until = window.first_kept_receipt(header.clock_ms).as_bytes().to_vec();
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        RowKey::is_receipt(key) && *key < *self.until
    }

    /// Whether `file` may hold one, and so should not be carried over by a merge.
    pub fn may_be_in(&self, file: &File) -> bool {
        RowKey::is_receipt(&file.meta.last) && file.meta.first < self.until
    }

    /// One of `runs` whose receipts have all expired, to be merged on its own. That rewrites at most
    /// the one file that has rows too, so receipts go even from a run that no other merge reaches.
    pub fn plan(&self, runs: &[&Run]) -> Option<Range<usize>> {
        let is_due = |run: &&Run| run.files.last().is_some_and(|it| self.contains(&it.meta.last));
        runs.iter().position(is_due).map(|at| at..at + 1)
    }
}
