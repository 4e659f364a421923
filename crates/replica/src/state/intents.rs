//! What a stamp must know of *intents*, by which a checked delete keeps from erasing a write with
//! `if_exists` or `not_deleted_since` (rule W11 in `docs/protocol.md`). It overrules no other write.

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Delete, Op, Past, RowKey, changed_rows};

use super::{Stamp, State};

impl State {
    /// False only if every intent had ended by the tide with `header`.
    pub(super) fn may_have_intents(&self, header: &TideHeader) -> bool {
        self.last_intent > header.tidemark
    }

    /// Whether the tidemark cannot pass the past in `stamp` before a tide has the next own segment.
    pub fn holds_tidemark_for(&self, stamp: &Stamp) -> bool {
        self.own_log().is_some_and(|own| own.id() == stamp.log)
            && stamp.past.seen >= self.held_tides.oldest_seen()
    }

    /// Whether a delete with an intent may overrule a write with `ops` and `past`. The write has waited
    /// for the intents up to the tide at which it `arrived`.
    pub fn may_lose_to_checked_delete(
        &self,
        ops: &[Op],
        past: &Past,
        arrived: &TideHeader,
    ) -> bool {
        let may_have = |row: &RowKey, past: &Past, is_wanted: fn(&Delete) -> bool| {
            self.layers.unseen_deletes(row, past).is_none_or(|it| it.iter().any(is_wanted))
        };
        let may_be_deleted = |row: &RowKey| {
            may_have(row, past, Delete::is_checked)
                || self.last_intent > arrived.tide
                    && may_have(&row.intent(), &Past::of_tides(arrived.tide), |_| true)
        };
        self.may_have_intents(arrived) && changed_rows(ops).into_iter().any(may_be_deleted)
    }
}
