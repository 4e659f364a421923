//! Reporting the own writes that a concurrent delete has overruled.
//!
//! A delete wins over every concurrent operation on its row, even one that was reported as saved.
//! The log and the metric that come from here are for operators, and affect no data.
//!
//! That can happen until the tidemark has passed the write, which takes a minute if a replica has
//! died. So the log keeps a few bytes for each operation, and not the operation itself. If even that
//! is too much, the oldest go into a [summary](super::summary).

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{Change, Dot, GATHERER_LOG, RowKey, Seq, Tombstone, Write};
use xxhash_rust::xxh3::xxh3_64;

use super::{OwnLog, OwnSegment};

/// About the memory that an operation takes in [`WrittenRows`] and in its segment's list of rows.
const WRITTEN_OP_MEMORY: usize = 56;

/// The hash of a row's key. A collision could only report a write that was not overruled.
pub(super) type RowHash = u64;

/// What one write did to one row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Written {
    row: RowHash,
    seq: Seq,
    /// The write's place in its segment.
    index: u32,
    is_delete: bool,
    is_proposal: bool,
}

impl Written {
    /// Sorts before all that the segment `seq` did to `row`.
    fn first(row: RowHash, seq: Seq) -> Self {
        Self { row, seq, index: 0, is_delete: false, is_proposal: false }
    }

    fn place(&self) -> (Seq, u32) {
        (self.seq, self.index)
    }
}

/// The own writes that a delete may still overrule, by row and then in the order of the log.
#[derive(Default)]
pub(super) struct WrittenRows(BTreeSet<Written>);

impl WrittenRows {
    /// Adds the write at `dot`, and lists its rows in `rows`.
    pub fn add(&mut self, dot: Dot, write: &Write, rows: &mut Vec<RowHash>) {
        let (seq, index, is_proposal) = (dot.position.seq, dot.index as u32, write.is_proposal());
        for op in &write.ops {
            let (row, is_delete) = (xxh3_64(op.row.as_bytes()), op.change == Change::Delete);
            if self.0.insert(Written { row, seq, index, is_delete, is_proposal }) {
                rows.push(row);
            }
        }
    }

    /// Forgets `segment`, which is number `seq`. Calls `on_write` for each entry that is neither a
    /// delete nor reported already.
    pub fn forget(&mut self, segment: &OwnSegment, seq: Seq, mut on_write: impl FnMut(RowHash)) {
        for &row in &segment.rows {
            let first = self.0.range(Written::first(row, seq)..).next();
            let first = *first.expect("each listed row has an entry");
            self.0.remove(&first);
            if !first.is_delete && !segment.overruled.contains(&first.index) {
                on_write(row);
            }
        }
    }

    fn of(&self, key: &[u8]) -> impl Iterator<Item = &Written> + use<'_> {
        let row = xxh3_64(key);
        self.0.range(Written::first(row, 0)..).take_while(move |it| it.row == row)
    }
}

impl OwnLog {
    /// Whether [`Self::report_overruled`] may have something to report for `key`.
    pub fn has_written(&self, key: &[u8]) -> bool {
        !self.summary.is_empty() || self.written.of(key).next().is_some()
    }

    /// Summarizes the oldest covered segments once their record takes more than `budget` bytes. The
    /// summary takes half as much again. A log that waits for `repair` can hold the tidemark back
    /// for any time.
    pub fn limit_remembered(&mut self, budget: usize) {
        if self.covered_ops * WRITTEN_OP_MEMORY <= budget {
            return;
        }
        let (first, mut included_in, mut rows) = (self.oldest, 0, Vec::new());
        while self.covered_ops * WRITTEN_OP_MEMORY > budget / 16 * 15 {
            included_in = self.segments[0].included_in.expect("the oldest segments are covered");
            self.forget_oldest(|row| rows.push(row));
        }
        self.summary.add(first..=self.oldest - 1, included_in, rows, budget / 2);
    }

    /// Logs each write to `key` that a new tide's `tombstone` overrules, and counts them.
    pub fn report_overruled(&mut self, key: &[u8], tombstone: Tombstone) -> u64 {
        let own_delete = self.last_delete_in(key, tombstone);
        let has_other_deletes = tombstone.log != self.id || tombstone.other_tide > 0;
        // No write stamped so far has seen this tide. So it is concurrent with the delete, unless
        // the delete saw it, or the two are ordinary writes of this log.
        let mut by_segment = BTreeMap::<Seq, u64>::new();
        for op in self.written.of(key) {
            let is_ordered_by_log = match Some(op.place()) < own_delete {
                true => !op.is_proposal,
                false => !has_other_deletes,
            };
            let at = (op.seq - self.oldest) as usize;
            let segment = match at.checked_sub(self.segments.len()) {
                None => &mut self.segments[at],
                Some(at) => self.full.get_mut(at).map_or(&mut self.open, |(full, _)| full),
            };
            let concurrent =
                segment.included_in.is_none_or(|included_in| included_in > tombstone.min_seen);
            if concurrent
                && !is_ordered_by_log
                && !op.is_delete
                && segment.overruled.insert(op.index)
            {
                *by_segment.entry(op.seq).or_default() += 1;
            }
        }
        for (seq, writes) in &by_segment {
            let (row, log) = (RowKey::from_bytes(key).ok(), self.id);
            tracing::info!(?row, log, seq, writes, "a concurrent delete overruled a write");
        }
        let mut count = by_segment.values().sum();
        // An ordinary delete of this log comes after all its summarized writes.
        let summarized = self.summary.writes_after(xxh3_64(key), tombstone.min_seen);
        for (seqs, writes) in summarized.filter(|_| has_other_deletes) {
            let (row, log) = (RowKey::from_bytes(key).ok(), self.id);
            tracing::info!(
                ?row,
                log,
                ?seqs,
                at_most = writes,
                "a concurrent delete overruled a write"
            );
            count += writes;
        }
        count
    }

    /// The last write of this log that is among the deletes of `key` in a new tide's `tombstone`. A
    /// tombstone does not name a proposal's log, so an own proposal that fits is assumed to be that
    /// delete.
    fn last_delete_in(&self, key: &[u8], tombstone: Tombstone) -> Option<(Seq, u32)> {
        let may_be_proposal = tombstone.log == GATHERER_LOG || tombstone.other_tide > 0;
        let included_in = |op: &Written| self.segment(op.seq).and_then(|it| it.included_in);
        (self.written.of(key))
            .filter(|op| op.is_delete && included_in(op) == Some(tombstone.tide))
            .filter(|op| may_be_proposal || !op.is_proposal)
            .map(Written::place)
            .max()
    }
}
