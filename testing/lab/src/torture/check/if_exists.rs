//! Judges `if_exists`, which is decided on what a read shows at the write's stamp. That includes the
//! write's causal past, and is part of every version that includes the write.

use super::causality::Causality;
use super::effect::{Effect, WriteId};
use super::record::{Record, RowHistory};
use crate::check::Truth;
use crate::torture::api::Outcome;
use crate::torture::promise::{Promise, Violation};

pub fn check(record: &Record, causality: &Causality) -> Vec<Violation> {
    let mut found = Vec::new();
    for (id, write) in record.writes.iter().enumerate() {
        let mut rows = write.write.ops.iter().map(|op| (&op.row, &record.rows[&op.row]));
        let took_effect = write.slot().is_some() || causality.earliest_reads(id).next().is_some();
        let found_no_row =
            matches!(write.outcome, Outcome::Refused(failure) if failure.code == "no_such_row");

        if write.write.if_exists && took_effect {
            if let Some((row, _)) = rows.find(|(_, history)| !may_exist(causality, history, id)) {
                let detail =
                    format!("a write with if_exists took effect, but {row} did not exist for it");
                found.push(Promise::IfExists.broken(detail, [write.number]));
            }
        } else if found_no_row
            && (!write.write.if_exists
                || rows.all(|(_, history)| must_exist(record, causality, history, id)))
        {
            let detail = "a write got no_such_row, but it needed no row that was missing";
            found.push(Promise::IfExists.broken(detail, [write.number]));
        }
    }
    found
}

/// Whether `conditional` may have seen a write that creates the row and survives its deletes.
fn may_exist(causality: &Causality, history: &RowHistory, conditional: WriteId) -> bool {
    let seen_deletes: Vec<&Effect> = (history.effects.iter())
        .filter(|effect| effect.deletes && causality.sees(conditional, effect.write) == Truth::Yes)
        .collect();
    history.effects.iter().filter(|effect| effect.creates()).any(|creator| {
        let may_survive =
            |delete: &&Effect| causality.sees(creator.write, delete.write) != Truth::No;
        causality.sees(conditional, creator.write) != Truth::No
            && seen_deletes.iter().all(may_survive)
    })
}

/// Whether `conditional` has seen an increment, which nothing but a delete undoes, and that
/// increment has seen every delete that was sent so far and not refused.
fn must_exist(
    record: &Record,
    causality: &Causality,
    history: &RowHistory,
    conditional: WriteId,
) -> bool {
    let answered = record.writes[conditional].call.answered;
    let deletes: Vec<&Effect> = (history.effects.iter())
        .filter(|effect| effect.deletes && record.writes[effect.write].call.sent < answered)
        .filter(|effect| !matches!(record.writes[effect.write].outcome, Outcome::Refused(_)))
        .collect();
    history.effects.iter().filter(|effect| !effect.counters.is_empty()).any(|creator| {
        let survives = |delete: &&Effect| causality.sees(creator.write, delete.write) == Truth::Yes;
        causality.sees(conditional, creator.write) == Truth::Yes && deletes.iter().all(survives)
    })
}
