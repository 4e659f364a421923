//! Judges the form of each answer by itself.

use crate::torture::REMEMBER;
use crate::torture::api::{Answer, Failure, Query, Row, RowId, Scan};
use crate::torture::history::{Call, Exchange, History, SECOND};
use crate::torture::promise::{Promise, Violation};

pub fn check(history: &History) -> Vec<Violation> {
    let calls = history.calls.iter().enumerate();
    calls
        .filter_map(|(number, call)| {
            let defect = match &call.exchange {
                Exchange::Read(query, _, Ok(answer)) => defect_in_answer(query, answer),
                _ if has_outlived_its_key(call) => None,
                _ => call.failure().and_then(defect_in_failure),
            };
            Some(Promise::Interface.broken(defect?, [number]))
        })
        .collect()
}

/// Whether the call is a keyed write that was rightly rejected for its age. A key's time is rounded
/// down to a second.
fn has_outlived_its_key(call: &Call) -> bool {
    let is_old = call.answered - call.sent + SECOND >= REMEMBER.as_secs() * SECOND;
    call.is_keyed && is_old && call.failure().is_some_and(|failure| failure.code == "key_expired")
}

/// The clients send only valid requests, so only these errors may come back.
fn defect_in_failure(failure: &Failure) -> Option<String> {
    let documented = matches!(
        (failure.status?, failure.code.as_str()),
        (409, "no_such_row")
            | (422, "row_deleted")
            | (429, "overloaded")
            | (503, "bucket_unreachable" | "not_ready" | "behind_session")
            | (503, "unavailable" | "corrupt")
            | (504, "timeout")
    );
    (!documented).then(|| format!("a valid request was answered with {failure}"))
}

fn defect_in_answer(query: &Query, answer: &Answer) -> Option<String> {
    let defect = match query {
        Query::Get(id) => defect_in_batch(std::slice::from_ref(id), answer),
        Query::Batch(ids) => defect_in_batch(ids, answer),
        Query::Scan(scan) => defect_in_page(scan, answer),
        Query::Digest => None,
    };
    defect.or_else(|| answer.rows.iter().flatten().find_map(defect_in_row)).map(str::to_owned)
}

fn defect_in_batch(asked: &[RowId], answer: &Answer) -> Option<&'static str> {
    let is_asked = |(id, row): (&RowId, &Option<Row>)| row.as_ref().is_none_or(|r| r.id() == *id);
    let is_match = asked.len() == answer.rows.len() && asked.iter().zip(&answer.rows).all(is_asked);
    (!is_match).then_some("the rows returned are not the rows asked for")
}

fn defect_in_page(scan: &Scan, answer: &Answer) -> Option<&'static str> {
    let rows: Vec<&Row> = answer.rows.iter().flatten().collect();
    let in_range = |row: &&Row| {
        row.table == scan.table
            && row.key.starts_with(&scan.prefix)
            && scan.after.as_ref().is_none_or(|after| row.key > *after)
            && answer.next.as_ref().is_none_or(|next| row.key <= *next)
    };
    if rows.len() > scan.limit {
        Some("a scan returned more rows than its limit")
    } else if !rows.is_sorted_by(|a, b| a.key < b.key) {
        Some("a scan is not in key order")
    } else if !rows.iter().all(in_range) {
        Some("a scan returned a row outside its range")
    } else if answer.next.is_some() && answer.next <= scan.after {
        Some("a scan's next page does not lie ahead")
    } else {
        None
    }
}

fn defect_in_row(row: &Row) -> Option<&'static str> {
    if row.registers.is_empty() && row.counters.is_empty() && row.sets.is_empty() {
        Some("a row with no field exists")
    } else if row.sets.values().any(Vec::is_empty) {
        Some("an empty set exists")
    } else if !row.sets.values().all(|set| set.is_sorted_by(|a, b| a < b)) {
        Some("a set is not sorted, or has a member twice")
    } else {
        None
    }
}
