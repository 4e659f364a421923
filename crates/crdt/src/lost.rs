//! The saved operations that lose within their own tide, so that its rows have no trace of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::causality::{CausalContext, LowerLayer};
use crate::{Change, LogId, Op, Position, Row, TideNo, Write};

/// An operation that counts as saved, and that the rows of its tide leave out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostOp {
    /// The segment of its write.
    pub segment: Position,
    /// What it has lost to.
    pub cause: LostTo,
    /// The operation.
    pub op: Op,
}

/// Why an operation has no effect. Tides store this, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostTo {
    /// A ranked value of the same origin. A layer keeps only the highest of those.
    Rank,
    /// A concurrent delete.
    Delete,
}

impl Write {
    /// Whether the write can cause a [`LostOp`].
    pub fn can_displace_others(&self) -> bool {
        self.ops.iter().any(|op| matches!(op.change, Change::Delete | Change::SetRanked { .. }))
    }
}

/// Those of `ops` that are lost. They are all the operations on one row, and `row` is their delta in `tide`.
pub(crate) fn lost_in(tide: TideNo, row: &Row, ops: &[(&Op, &Write, LogId)]) -> Vec<LostOp> {
    let lower = LowerLayer { after: tide - 1, tombstone: None, is_deleted: false };
    let (mut lost, mut highest) = (Vec::new(), BTreeMap::new());
    for (index, &(op, write, log)) in ops.iter().enumerate() {
        if is_overruled(tide, row, (op, write, log)) {
            lost.push((index, LostTo::Delete));
        } else if let Change::SetRanked { field, ranked } = &op.change {
            let context = lower.context_still_needed(CausalContext(Some(write.past_in_rows())));
            let order = (ranked.rank, write.logical_time(), write.order.tie, index);
            let best = highest.entry((field, write.position(log), context)).or_insert(order);
            if *best != order {
                let (.., loser) = order.min(*best);
                lost.push((loser, LostTo::Rank));
                *best = order.max(*best);
            }
        }
    }
    lost.sort_unstable_by_key(|&(index, _)| index);
    let describe = |(index, cause): (usize, LostTo)| {
        let (op, write, log) = ops[index];
        LostOp { segment: Position { log, seq: write.seq }, cause, op: op.clone() }
    };
    lost.into_iter().map(describe).collect()
}

/// Whether a delete in `row` overrules the operation, and has not deleted it on purpose.
fn is_overruled(tide: TideNo, row: &Row, (op, write, log): (&Op, &Write, LogId)) -> bool {
    let Some(tombstone) = row.tombstone.as_ref().filter(|_| op.change != Change::Delete) else {
        return false;
    };
    tombstone.unseen_by(&write.past).any(|delete| {
        delete.overrules(write.needs_its_rows()) && !delete.past.sees(tide, write.position(log))
    })
}
