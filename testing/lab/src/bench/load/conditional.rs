//! Makes some of the load's writes conditional.
//!
//! The condition always holds, so the checker takes such a write like any other. Its rows still
//! guard it, and it starts again whenever another write changes one of them.

use crate::bench::check::row::Change;
use crate::bench::workload::shipments::Shipments;
use crate::bench::workload::{Action, Kind, Request};

/// The most rows that a conditional write may name.
const GUARDED_ROWS: usize = 16;

/// With the chance `share`, `request` as a conditional write, if it changes only shipments. A hub's
/// counter changes too often for one.
pub fn draw(request: &Request, share: f64) -> Option<Request> {
    let Action::Write(ops) = &request.action else { return None };
    if rand::random::<f64>() >= share {
        return None;
    }
    let (rows, shipments) = (Change::parse_all(ops).ok()?, Shipments::id(0).table);
    let can_be_guarded = rows.len() <= GUARDED_ROWS && rows.keys().all(|it| it.table == shipments);
    let (action, kind) = (Action::Write(ops.clone()), Kind::Conditional);
    can_be_guarded.then_some(Request { action, kind, ..*request })
}

/// The body of a conditional write with `ops`.
pub fn body(ops: &str) -> Option<String> {
    let mut condition = serde_json::to_value(Change::parse_all(ops).ok()?.keys().next()?).ok()?;
    (condition["register"], condition["exists"]) = ("never_set".into(), false.into());
    Some(format!(r#"{{"ops":{ops},"if":[{condition}]}}"#))
}
