//! Judges the answer `row_deleted` (rule W8). Only a strong write may get it. Among the writes of
//! these clients, that is a keyed one with `if_exists`, which looks again if a row is missing. Any other
//! keyed write gets it only for a delete that came clearly after its first sending (rule W10).

use super::causality::Causality;
use super::effect::WriteId;
use super::record::Record;
use crate::check::Truth;
use crate::torture::api::{Outcome, RowId};
use crate::torture::history::{Micros, SECOND};
use crate::torture::promise::{Promise, Violation};

/// Timestamps follow the store's `Date`, which has whole seconds.
const TIMESTAMP_PRECISION: Micros = SECOND;

pub fn check(record: &Record, causality: &Causality) -> Vec<Violation> {
    (0..record.writes.len()).filter_map(|id| judge(record, causality, id)).collect()
}

fn judge(record: &Record, causality: &Causality, id: WriteId) -> Option<Violation> {
    let write = &record.writes[id];
    let failure = write.call.failure().filter(|failure| failure.code == "row_deleted")?;
    let is_named = |row: &&RowId| {
        failure.detail.contains(&format!(" {}/{} ", row.table, row.key.escape_debug()))
    };
    let named = write.write.ops.iter().map(|op| &op.row).filter(is_named);
    let mut deletes = named.flat_map(|row| &record.rows[row].effects).filter(|it| it.deletes);

    let is_strong = write.call.is_keyed && write.write.if_exists;
    // The key has whole seconds, and the delete's timestamp is two seconds after that.
    let is_delayed = write.call.is_keyed
        && deletes.clone().any(|delete| {
            let deleting = &record.writes[delete.write];
            let is_later = deleting.call.answered >= write.call.sent + SECOND
                || matches!(deleting.outcome, Outcome::Unknown(_));
            is_later && may_come_during(record, causality, delete.write, id)
        });
    let detail = if !(is_strong || is_delayed) {
        "a write got row_deleted, but it was neither strong nor delayed"
    } else if !matches!(write.outcome, Outcome::Refused(_)) {
        "a write got row_deleted, but was not refused"
    } else if !deletes.any(|delete| may_come_during(record, causality, delete.write, id)) {
        "a write got row_deleted, but that row was not deleted while it waited"
    } else {
        return None;
    };
    Some(Promise::Interface.broken(detail, [write.number]))
}

/// Whether `delete` may have taken effect between the arrival of `write` and its answer.
fn may_come_during(
    record: &Record,
    causality: &Causality,
    delete: WriteId,
    write: WriteId,
) -> bool {
    let (call, deleting) = (record.writes[write].call, &record.writes[delete]);
    let may_be_later = match deleting.outcome {
        Outcome::Saved(_) => deleting.call.answered + TIMESTAMP_PRECISION >= call.sent,
        Outcome::Unknown(_) => true,
        Outcome::Refused(_) => false,
    };
    may_be_later
        && deleting.call.sent < call.answered
        && causality.sees(write, delete) != Truth::Yes
}
