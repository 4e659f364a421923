//! Makes some of the load's writes conditional.
//!
//! The condition always holds, so the checker takes such a write like any other. Its rows still
//! guard it, and it starts again whenever another write changes one of them.

use std::cell::Cell;

use crate::bench::check::row::Change;
use crate::bench::workload::{Action, Kind, Request};

thread_local! {
    /// How many conditional writes this thread is behind its share.
    static OWED: Cell<f64> = const { Cell::new(0.0) };
}

/// `request` as a conditional write, if that keeps those at `share` of all writes.
///
/// Only writes to a row that is picked evenly from all qualify. The busiest hubs get over ten
/// writes a second, which would starve a conditional one.
pub fn draw(request: &Request, share: f64) -> Option<Request> {
    let Action::Write(ops) = &request.action else { return None };
    let owed = OWED.get() + share;
    let is_drawn = owed >= 1.0 && request.kind == Kind::ColdRow;
    OWED.set(owed - f64::from(is_drawn));
    is_drawn.then(|| Request {
        action: Action::Write(ops.clone()),
        kind: Kind::Conditional,
        ..*request
    })
}

/// The body of a conditional write with `ops`.
pub fn body(ops: &str) -> Option<String> {
    let mut condition = serde_json::to_value(Change::parse_all(ops).ok()?.keys().next()?).ok()?;
    (condition["register"], condition["exists"]) = ("never_set".into(), false.into());
    Some(format!(r#"{{"ops":{ops},"if":[{condition}]}}"#))
}
