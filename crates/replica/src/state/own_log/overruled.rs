//! Reporting the own writes that a concurrent delete has overruled.
//!
//! A delete wins over every concurrent operation on its row, even one that was reported as saved.
//! The log and the metric that come from here are for operators, and affect no data.

use std::collections::BTreeMap;

use tidemark_crdt::{Change, Dot, GATHERER_LOG, RowKey, Seq, Tombstone};

use super::{OwnLog, OwnOp};

impl OwnLog {
    /// The rows for which [`Self::report_overruled`] may have something to report.
    pub fn written_rows(&self) -> impl Iterator<Item = &RowKey> {
        self.overlay.keys()
    }

    /// Whether `key` is one of [`Self::written_rows`].
    pub fn has_written(&self, key: &[u8]) -> bool {
        self.overlay.ops(key, 0, Seq::MAX).next().is_some()
    }

    /// Logs each write to `key` that a new tide's `tombstone` overrules, and counts them.
    pub fn report_overruled(&mut self, key: &[u8], tombstone: Tombstone) -> u64 {
        let own_delete = self.last_delete_in(key, tombstone);
        let has_other_deletes = tombstone.log != self.id || tombstone.other_tide > 0;
        // No write stamped so far has seen this tide. So it is concurrent with the delete, unless
        // the delete saw it, or the two are ordinary writes of this log.
        let mut by_segment = BTreeMap::<Seq, u64>::new();
        for op in self.overlay.ops(key, 0, Seq::MAX) {
            let is_ordered_by_log = match Some(op.dot()) < own_delete {
                true => !op.write.is_proposal(),
                false => !has_other_deletes,
            };
            let at = (op.position.seq - self.oldest) as usize;
            let segment = match at.checked_sub(self.segments.len()) {
                None => &mut self.segments[at],
                Some(at) => self.full.get_mut(at).map_or(&mut self.open, |(full, _)| full),
            };
            let concurrent =
                segment.included_in.is_none_or(|included_in| included_in > tombstone.min_seen);
            if concurrent
                && !is_ordered_by_log
                && *op.change() != Change::Delete
                && segment.overruled.insert(op.write_index)
            {
                *by_segment.entry(op.position.seq).or_default() += 1;
            }
        }
        for (seq, writes) in &by_segment {
            let (row, log) = (RowKey::from_bytes(key).ok(), self.id);
            tracing::info!(?row, log, seq, writes, "a concurrent delete overruled a write");
        }
        by_segment.values().sum()
    }

    /// The last write of this log that is among the deletes of `key` in a new tide's `tombstone`. A
    /// tombstone does not name a proposal's log, so an own proposal that fits is assumed to be that
    /// delete.
    fn last_delete_in(&self, key: &[u8], tombstone: Tombstone) -> Option<Dot> {
        let may_be_proposal = tombstone.log == GATHERER_LOG || tombstone.other_tide > 0;
        let included_in = |op: &OwnOp| self.segment(op.position.seq).and_then(|it| it.included_in);
        (self.overlay.ops(key, 0, self.covered))
            .filter(|op| *op.change() == Change::Delete && included_in(op) == Some(tombstone.tide))
            .filter(|op| may_be_proposal || !op.write.is_proposal())
            .map(OwnOp::dot)
            .max()
    }
}
