//! Histories in which a write gets `row_deleted`, rightly or not.

use serde_json::json;

use super::script::{Script, answer, failure, refused, row, saved, the_row, unknown};
use crate::torture::Promise;
use crate::torture::api::{Failure, Outcome, Query, RowId, Write};
use crate::torture::history::SECOND;
use crate::torture::mark::Mark;

fn other_row() -> RowId {
    RowId::new("cargo", "2")
}

/// Session 1 has sent a delete of `row`.
fn deleted(row: RowId, outcome: Outcome) -> Script {
    let mut script = Script::default();
    script.write(1, [row.delete()], outcome);
    script
}

impl Script {
    /// A write to both rows is told that [`the_row`] was deleted.
    fn refuses_kind(&mut self, session: u64, is_keyed: bool, if_exists: bool) -> &mut Self {
        let ops = vec![Mark::op(&the_row(), 0), Mark::op(&other_row(), 0)];
        let detail = format!("the row {} was deleted while this write waited", the_row());
        let outcome = Outcome::Refused(Failure { detail, ..failure(422, "row_deleted") });
        self.write(session, Write { ops, if_exists }, outcome);
        self.history.calls.last_mut().unwrap().is_keyed = is_keyed;
        self
    }

    fn refuses(&mut self, session: u64) -> &mut Self {
        self.refuses_kind(session, true, true)
    }
}

#[test]
fn only_a_keyed_conditional_write_gets_it() {
    deleted(the_row(), saved(1, 1)).refuses(2).is_fine();
    deleted(the_row(), saved(1, 1)).refuses_kind(2, false, true).breaks(Promise::Interface);
    deleted(the_row(), saved(1, 1)).refuses_kind(2, true, false).breaks(Promise::Interface);
}

#[test]
fn it_needs_a_delete_of_the_row_that_it_names() {
    deleted(the_row(), unknown()).refuses(2).is_fine();
    deleted(the_row(), refused()).refuses(2).breaks(Promise::Interface);
    deleted(other_row(), saved(1, 1)).refuses(2).breaks(Promise::Interface);
    Script::default().refuses(2).breaks(Promise::Interface);
}

#[test]
fn a_delete_that_was_seen_or_is_old_or_comes_later_is_no_cause() {
    deleted(the_row(), saved(1, 1)).refuses(1).breaks(Promise::Interface);
    let mut old = Script { now: 2 * SECOND, ..deleted(the_row(), saved(1, 1)) };
    old.refuses(2).breaks(Promise::Interface);
    let mut later = Script::default();
    later.refuses(2).write(1, [the_row().delete()], saved(1, 1)).breaks(Promise::Interface);
}

#[test]
fn no_attempt_of_the_write_may_take_effect() {
    let marked = row(&other_row(), json!({ "counters": { "mark-0": 1 } }));
    let mut script = deleted(the_row(), saved(1, 1));
    script.refuses(2).read(3, Query::Get(other_row()), answer([1, 1], [marked]));
    script.breaks(Promise::Refused);
}
