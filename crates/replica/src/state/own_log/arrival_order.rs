//! The order in which the own log's writes arrived, kept after a tide has covered them.
//!
//! A tide has only their timestamps, which do not show that order. Writes can share a timestamp, a
//! wait can raise one, and the clock can go back. So a write that waits looks up here whether a
//! change of its own log came after it (rule W8 in `docs/protocol.md`).

use std::hash::{DefaultHasher, Hash, Hasher};

use tidemark_crdt::{Change, RowKey, Seq, Text, TideNo, Timestamp, Write};

use super::OwnLog;

/// With this many changes in a generation, the one before it is dropped even if a write that waits
/// needs it. Two such generations take about 7 MB.
const MAX_GENERATION_CHANGES: usize = 100_000;

/// A change that can overrule a write that waits, by what a tide shows of it.
#[derive(Clone, Copy, Hash)]
pub(crate) enum OwnChange<'a> {
    /// All deletes of the row. A tombstone does not have the timestamp of each.
    Delete,
    Register(&'a Text, Timestamp),
    Add(&'a Text, &'a Text, Timestamp),
}

/// The lowest and the highest arrival number that a change may have. They differ only if it may be
/// a proposal's, since that may have been dropped.
type Numbers = (u64, u64);

#[allow(clippy::disallowed_types, reason = "it is never iterated")]
type Generation = std::collections::HashMap<u64, Numbers>;

/// Memory is freed a whole generation at a time.
#[derive(Default)]
pub(crate) struct ArrivalOrder {
    newer: Generation,
    /// The last segment with a change in `newer`.
    newer_upto: Seq,
    older: Generation,
    older_upto: Seq,
    /// The tide by which `older_upto` was covered.
    older_covered_by: Option<TideNo>,
    /// No change in a later tide has been forgotten.
    complete_after: TideNo,
}

fn hash(row: &RowKey, change: OwnChange) -> u64 {
    let mut hasher = DefaultHasher::new();
    (row.as_bytes(), change).hash(&mut hasher);
    hasher.finish()
}

impl ArrivalOrder {
    /// Records `write`, which has just been stamped for the segment `seq`.
    pub(super) fn add(&mut self, seq: Seq, write: &Write, arrival: u64) {
        for op in &write.ops {
            let change = match &op.change {
                Change::Set { field, .. } | Change::Unset { field } => {
                    OwnChange::Register(field, write.value_timestamp())
                }
                // A tide shows a proposal's deletes and adds as the gatherer's.
                _ if write.is_proposal() => continue,
                Change::Delete => OwnChange::Delete,
                Change::Add { field, member } => OwnChange::Add(field, member, write.timestamp),
                Change::Incr { .. } | Change::Remove { .. } => continue,
            };
            let key = hash(&op.row, change);
            let (low, high) = self.get(key).unwrap_or((arrival, arrival));
            let numbers = match change {
                OwnChange::Delete => (high.max(arrival), high.max(arrival)),
                _ if write.is_proposal() => (low.min(arrival), high.max(arrival)),
                _ => (arrival, arrival),
            };
            self.newer.insert(key, numbers);
            self.newer_upto = seq;
        }
    }

    fn get(&self, key: u64) -> Option<Numbers> {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    /// Whether `change` of `row` arrived after the write with `number`. `None` if the log has no
    /// such change, or if that depends on which proposals were dropped.
    pub fn is_later(&self, row: &RowKey, change: OwnChange, number: u64) -> Option<bool> {
        let (low, high) = self.get(hash(row, change))?;
        ((low > number) == (high > number)).then_some(low > number)
    }
}

impl OwnLog {
    /// The order of arrival, if it has all of this log's changes that are in no tide up to `after`.
    pub fn arrival_order(&self, after: TideNo) -> Option<&ArrivalOrder> {
        (self.arrival_order.complete_after <= after).then_some(&self.arrival_order)
    }

    /// Forgets changes that are in the tides up to `unneeded`. `applied` is the last tide applied.
    pub fn forget_arrival_order(&mut self, applied: TideNo, unneeded: TideNo) {
        let order = &mut self.arrival_order;
        if order.older_upto > self.covered {
            return;
        }
        let covered_by = *order.older_covered_by.get_or_insert(applied);
        if covered_by <= unneeded || order.newer.len() >= MAX_GENERATION_CHANGES {
            order.older = std::mem::take(&mut order.newer);
            (order.older_upto, order.older_covered_by) = (order.newer_upto, None);
            order.complete_after = covered_by;
        }
    }
}
