//! The compaction filter that drops expired receipts (rule K5 in `docs/protocol.md`). No I/O.
//!
//! A replica disregards an expired receipt by the [`KeyWindow`] of its last tide. That tide is
//! never older than its snapshot. So a receipt may go once it has expired at the last tide *in the
//! tree*. The current time would be wrong: a reader may be behind it.

use std::ops::Range;

use tidemark_bucket::format::{File, Run, TideHeader};
use tidemark_bucket::sst::Versions;
use tidemark_crdt::{KeyWindow, Receipt, RowKey, WriteKey};

#[derive(Clone)]
pub(crate) struct ExpiredReceipts {
    window: KeyWindow,
    /// The receipts of dated keys have expired if they sort before this.
    horizon: RowKey,
}

impl ExpiredReceipts {
    /// For a tree whose last tide has `header`.
    pub fn at(header: &TideHeader) -> Self {
        let window = header.keys;
        Self { window, horizon: WriteKey::first_receipt_born_at(window.first_kept_born()) }
    }

    /// Whether `versions` is an expired receipt. A plain key's receipt replaces only one that has
    /// expired, so dropping it cannot make an unexpired one visible.
    pub fn contains(&self, versions: &Versions) -> bool {
        let key = versions.key();
        RowKey::is_receipt(key)
            && (self.is_beyond_horizon(key)
                || self.has_reached(Receipt::decode_until(key, versions.newest())))
    }

    fn is_beyond_horizon(&self, key: &[u8]) -> bool {
        RowKey::is_dated_receipt(key) && key < self.horizon.as_bytes()
    }

    fn has_reached(&self, until: Option<u64>) -> bool {
        until.is_some_and(|until| self.window.has_reached(until))
    }

    /// Whether a merge should rewrite `file` to drop receipts, instead of making a trivial move.
    pub fn should_rewrite(&self, file: &File) -> bool {
        let meta = &file.meta;
        RowKey::is_dated_receipt(&meta.last) && *meta.first < *self.horizon.as_bytes()
            || self.has_reached(meta.latest_until)
    }

    /// One of `runs` that is to be merged on its own, because all its dated receipts have expired,
    /// or all plain ones in one of its files. That rewrites at most one file that has rows, so
    /// receipts go even from a run that no other merge reaches.
    pub fn plan(&self, runs: &[&Run]) -> Option<Range<usize>> {
        let is_due = |run: &&Run| {
            run.files.last().is_some_and(|file| self.is_beyond_horizon(&file.meta.last))
                || run.files.iter().any(|file| self.has_reached(file.meta.latest_until))
        };
        runs.iter().position(is_due).map(|at| at..at + 1)
    }
}
