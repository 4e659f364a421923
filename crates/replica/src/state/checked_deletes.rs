//! Keeping a *checked delete* from erasing a write with `if_exists` or `not_deleted_since` to its own
//! replica (rule W9 in `docs/protocol.md`). It overrules no other write.
//!
//! The delete is a proposal, so nothing shows it before a tide has accepted it. A write that follows it
//! in the log would neither fail the condition nor have seen the delete.

use std::collections::BTreeMap;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Op, Past, Position, RowKey, TideNo, changed_rows};

use super::State;

/// The own checked deletes that a write which is still to be stamped may not have seen.
#[derive(Default)]
pub(super) struct CheckedDeletes(BTreeMap<RowKey, Vec<Proposed>>);

struct Proposed {
    position: Position,
    /// The first tide applied that had accepted or dropped it.
    decided_by: Option<TideNo>,
}

impl CheckedDeletes {
    /// Notes the next tide that is applied. Every later stamp has seen the tide `oldest_seen`.
    pub fn note_tide(&mut self, header: &TideHeader, oldest_seen: TideNo) {
        self.0.retain(|_, deletes| {
            for delete in deletes.iter_mut().filter(|it| header.vector.includes(it.position)) {
                delete.decided_by.get_or_insert(header.tide);
            }
            deletes.retain(|it| it.is_after(oldest_seen));
            !deletes.is_empty()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&self, row: &RowKey, seen: TideNo) -> impl Iterator<Item = &Proposed> + use<'_> {
        self.0.get(row).into_iter().flatten().filter(move |it| it.is_after(seen))
    }
}

impl Proposed {
    fn is_after(&self, seen: TideNo) -> bool {
        self.decided_by.is_none_or(|tide| tide > seen)
    }
}

impl State {
    /// Notes a checked delete of `row` that has just been stamped.
    pub fn note_checked_delete(&mut self, row: RowKey, position: Position) {
        let proposed = Proposed { position, decided_by: None };
        self.checked_deletes.0.entry(row).or_default().push(proposed);
    }

    /// Whether a row that `ops` change has a checked delete that was undecided at the tide `seen`.
    pub fn has_checked_delete(&self, ops: &[Op], seen: TideNo) -> bool {
        let has_one = |row| self.checked_deletes.of(row, seen).next().is_some();
        !self.checked_deletes.is_empty() && changed_rows(ops).into_iter().any(has_one)
    }

    /// Whether an own checked delete may overrule a write with `ops` and `past`.
    pub fn may_lose_to_checked_delete(&self, ops: &[Op], past: &Past) -> bool {
        let may_be_deleted =
            |row| self.layers.unseen_deletes(row, past).is_none_or(|it| !it.is_empty());
        let is_undecided = self.has_checked_delete(ops, self.header.tide);
        let is_unseen = self.has_checked_delete(ops, past.seen);
        is_undecided || is_unseen && changed_rows(ops).into_iter().any(may_be_deleted)
    }
}
