//! The history checker: a pure function from a history to the promises that it breaks.
//!
//! It rests on one rule. What a read returns is a function of the version vector that it reports:
//! the vector says which saved writes are included, and the data rules say what they add up to.
//!
//! Two things that the function needs are hidden from clients: whether a write of unknown outcome
//! is included, and which writes had seen which. `causality` bounds both from the evidence, in
//! three-valued logic, and an answer is rejected only if nothing within those bounds explains it by
//! the conflict rules in `crate::check`. The workload's marks keep the bounds narrow.
//!
//! - `record` sorts the calls into writes, reads and the history of each row.
//! - `rows` and `fields` judge every row that a read showed, or should have shown.
//! - `if_exists` judges conditional writes, and `versions` the order in which versions were seen.
//! - `row_deleted` demands a cause for each such answer.
//! - `availability` judges what replicas did while cut off and after it, `answers` their form.

mod answers;
mod availability;
mod causality;
mod effect;
mod fields;
mod if_exists;
mod record;
mod row_deleted;
mod rows;
#[cfg(test)]
mod tests;
mod vector;
mod versions;

use self::causality::Causality;
use self::record::Record;
use super::history::{Event, History};
use super::promise::Violation;

/// Returns every violation found, grouped by promise.
pub fn check(history: &History) -> Vec<Violation> {
    let record = Record::new(history);
    let causality = Causality::new(&record);

    let mut found = answers::check(history);
    found.extend(availability::check(history));
    found.extend(versions::check(history, &record, &causality));
    found.extend(rows::check(&record, &causality));
    found.extend(if_exists::check(&record, &causality));
    found.extend(row_deleted::check(&record, &causality));
    found.extend(history.events.iter().filter_map(|event| match event {
        Event::Broken(violation) => Some(violation.clone()),
        _ => None,
    }));
    found.sort_by_key(|violation| (violation.promise, violation.calls.first().copied()));
    found
}
