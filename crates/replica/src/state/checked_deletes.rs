//! Keeping a *checked delete* from erasing a write to its own replica (rule W9 in `docs/protocol.md`).
//!
//! That is a delete on the condition `unchanged_since` of its row. It is a proposal, so nothing shows it
//! before a tide has accepted it. A write that follows it in the log would neither fail the condition
//! nor have seen the delete.

use std::collections::BTreeMap;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Op, Position, RowKey, TideNo, Timestamp, changed_rows};

use super::{Stamp, State};

/// The own checked deletes that a write which is still to be stamped may not have seen.
#[derive(Default)]
pub(super) struct CheckedDeletes(BTreeMap<RowKey, Vec<Proposed>>);

struct Proposed {
    position: Position,
    timestamp: Timestamp,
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
    pub fn note_checked_delete(&mut self, row: RowKey, position: Position, timestamp: Timestamp) {
        let proposed = Proposed { position, timestamp, decided_by: None };
        self.checked_deletes.0.entry(row).or_default().push(proposed);
    }

    /// Whether a row that `ops` change has a checked delete that was undecided at the tide `seen`.
    pub fn has_checked_delete(&self, ops: &[Op], seen: TideNo) -> bool {
        let has_one = |row| self.checked_deletes.of(row, seen).next().is_some();
        !self.checked_deletes.is_empty() && changed_rows(ops).into_iter().any(has_one)
    }

    /// A stamp with which no checked delete overrules `ops`, if there is one. It has a newer past only
    /// if that adds nothing to their rows but checked deletes from before the write's arrival.
    pub fn after_checked_deletes(&self, ops: &[Op], stamp: Stamp) -> Option<Stamp> {
        let seen = stamp.past.seen;
        if !self.has_checked_delete(ops, seen) {
            return Some(stamp);
        } else if self.has_checked_delete(ops, self.header.tide) {
            return None;
        }
        let mut deleted_in = BTreeMap::new();
        for row in changed_rows(ops) {
            for delete in self.layers.unseen_deletes(row, &stamp.past)? {
                let is_checked =
                    self.checked_deletes.of(row, seen).any(|it| it.timestamp == delete.timestamp);
                let is_earlier = is_checked && delete.timestamp <= stamp.moment.times.store_ms;
                if !is_earlier || deleted_in.insert(row, delete.tide).is_some() {
                    return None;
                }
            }
        }
        if deleted_in.is_empty() {
            return Some(stamp);
        }
        let has_nothing_else = |Op { row, .. }: &Op| {
            self.layers.is_unchanged_since(row, deleted_in.get(row).copied().unwrap_or(seen))
                && self.shown_layer(row).is_none_or(|layer| layer.is_empty())
        };
        let own = self.own.as_ref().filter(|own| own.id() == stamp.log)?;
        ops.iter().all(has_nothing_else).then(|| own.stamp_on_top_of(&self.header, stamp.moment))
    }
}
