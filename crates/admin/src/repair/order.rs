//! Keeping the order of writes that move from several tides into one. No I/O.
//!
//! A write sees a proposal only through its tide. If that moved to a later one, a delete would
//! overrule the writes that had followed it, and an add would outlive its remove. So in the rows, a
//! proposal keeps the number of the first tide that can have accepted it. A delete or an add keeps
//! that of its true tide, if the next tide repeats it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_crdt::{
    Change, KeyWindow, LogId, Position, Row, RowKey, Span, TideNo, Write, gather_receipts,
};

/// The rows of one tide that stands for the `lost` ones, in which `writes` counted. Receipts expire
/// by `window`. `tides` has the tides of some segments.
pub(super) fn gather_lost(
    lost: Span,
    window: &KeyWindow,
    tides: Option<&BTreeMap<Position, TideNo>>,
    mut writes: Vec<(LogId, &Write)>,
) -> BTreeMap<RowKey, Row> {
    // A write must be joined after the proposals that it has seen. Each log keeps its order.
    writes.sort_by_key(|(_, write)| write.checked.max(lost.after));
    let mut rows = BTreeMap::<RowKey, Row>::new();
    for (log, write) in writes {
        // A write has seen its own log's earlier ones, although they are now in its own tide.
        let mut write = Arc::new(Write { needs_only_tides: false, ..write.clone() });
        write.set_receipt_expiry(window);
        let tide = if write.is_proposal() { write.checked.max(lost.after) + 1 } else { lost.upto };
        let known = tides.and_then(|all| all.get(&Position { log, seq: write.seq }));
        for op in write.effective_ops() {
            let needs_tide = matches!(op.change, Change::Delete | Change::Add { .. });
            let tide = known.filter(|_| needs_tide).map_or(tide, |&it| it.min(lost.upto));
            let row = rows.entry(op.row.clone()).or_default();
            row.apply(&op.change, &write, log, tide, lost.upto - 1);
        }
        rows.extend(gather_receipts(lost.upto, vec![&write]).map(|(key, row)| (key.clone(), row)));
    }
    rows
}
