//! Keeping a *checked delete* from erasing a write with `if_exists` or `not_deleted_since` (rules W9
//! and W11 in `docs/protocol.md`). It overrules no other write.
//!
//! The delete is a proposal, so nothing shows it before a tide has accepted it. A write that follows it
//! in the log would neither fail the condition nor have seen the delete. Other replicas learn of such a
//! delete in advance only from its *intent*.

use std::collections::BTreeMap;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Delete, Op, Past, Position, RowKey, TideNo, changed_rows};

use super::{Stamp, State};

pub(super) struct CheckedDeletes {
    /// The last own checked delete of each row, until a tide has accepted or dropped it.
    undecided: BTreeMap<RowKey, Position>,
    /// The last tide that had an intent or decided one of those, or that only a snapshot has brought.
    pub last_intent: TideNo,
}

impl CheckedDeletes {
    /// For a replica that starts from the snapshot of `tide`.
    pub fn new(tide: TideNo) -> Self {
        Self { undecided: BTreeMap::new(), last_intent: tide }
    }

    /// Notes the next tide that is applied.
    pub fn note_tide(&mut self, header: &TideHeader) {
        let before = self.undecided.len();
        self.undecided.retain(|_, position| !header.vector.includes(*position));
        if self.undecided.len() < before {
            self.last_intent = header.tide;
        }
    }

    /// False only if no write needs to wait for a delete, as of the tide with `header`.
    pub fn may_have_any(&self, header: &TideHeader) -> bool {
        !self.undecided.is_empty() || self.last_intent > header.tidemark
    }
}

impl State {
    /// Notes a checked delete of `row` that has just been stamped.
    pub fn note_checked_delete(&mut self, row: RowKey, position: Position) {
        self.checked_deletes.undecided.insert(row, position);
    }

    /// Whether a row that `ops` change has an own checked delete that is undecided.
    pub fn has_checked_delete(&self, ops: &[Op]) -> bool {
        let undecided = &self.checked_deletes.undecided;
        !undecided.is_empty() && changed_rows(ops).iter().any(|&row| undecided.contains_key(row))
    }

    /// Whether the tidemark cannot pass the past in `stamp` before a tide has the next own segment.
    pub fn holds_tidemark_for(&self, stamp: &Stamp) -> bool {
        self.own_log().is_some_and(|own| own.id() == stamp.log)
            && stamp.past.seen >= self.held_tides.oldest_seen()
    }

    /// Whether an own checked delete, or one with an intent, may overrule a write with `ops` and `past`.
    /// The write has waited for the intents up to the tide at which it `arrived`.
    pub fn may_lose_to_checked_delete(
        &self,
        ops: &[Op],
        past: &Past,
        arrived: &TideHeader,
    ) -> bool {
        let last_intent = self.checked_deletes.last_intent;
        let may_have = |row: &RowKey, past: &Past, is_wanted: fn(&Delete) -> bool| {
            self.layers.unseen_deletes(row, past).is_none_or(|it| it.iter().any(is_wanted))
        };
        let may_be_deleted = |row: &RowKey| {
            may_have(row, past, Delete::is_checked)
                || last_intent > arrived.tide
                    && may_have(&row.intent(), &Past::of_tides(arrived.tide), |_| true)
        };
        self.has_checked_delete(ops)
            || last_intent > arrived.tidemark && changed_rows(ops).into_iter().any(may_be_deleted)
    }
}
