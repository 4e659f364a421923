//! A replica's own recent operations, by row.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use tidemark_bucket::table::KeyRange;
use tidemark_crdt::{Change, Position, Row, RowKey, Seq, TideNo, Write};

/// One operation of a write in this replica's log.
#[derive(Clone)]
pub(crate) struct OwnOp {
    pub position: Position,
    /// The write's place in its segment.
    pub write_index: usize,
    pub write: Arc<Write>,
    index: usize,
}

impl OwnOp {
    pub fn change(&self) -> &Change {
        &self.write.ops[self.index].change
    }

    /// The state `row` has at the end of `tide`, with `ops` on top as if they were the next tide.
    pub fn apply_all<'a>(
        mut row: Arc<Row>,
        ops: impl IntoIterator<Item = &'a Self>,
        tide: TideNo,
    ) -> Arc<Row> {
        for op in ops {
            Arc::make_mut(&mut row).apply(op.change(), &op.write, op.position.log, tide + 1, 0);
        }
        row
    }

    /// `ops` alone, as a layer that goes on top of `tide`.
    pub fn layer<'a>(ops: impl IntoIterator<Item = &'a Self>, tide: TideNo) -> Row {
        let mut row = Row::default();
        for op in ops {
            row.apply(op.change(), &op.write, op.position.log, tide + 1, tide);
        }
        row
    }
}

/// Each row's operations, in the order of the log.
#[derive(Default)]
pub(super) struct Overlay(BTreeMap<RowKey, VecDeque<OwnOp>>);

impl Overlay {
    pub fn add(&mut self, position: Position, write_index: usize, write: &Arc<Write>) {
        for (index, op) in write.ops.iter().enumerate() {
            let own = OwnOp { position, write_index, write: write.clone(), index };
            self.0.entry(op.row.clone()).or_default().push_back(own);
        }
    }

    /// Forgets `write`, which is the oldest.
    pub fn forget(&mut self, write: &Write) {
        for op in &write.ops {
            let Some(ops) = self.0.get_mut(&op.row) else { continue };
            ops.pop_front();
            if ops.is_empty() {
                self.0.remove(&op.row);
            }
        }
    }

    /// The rows that have any operations.
    pub fn keys(&self) -> impl Iterator<Item = &RowKey> {
        self.0.keys()
    }

    /// The operations on `key` in the segments after `after`, up to and including `upto`.
    pub fn ops(&self, key: &[u8], after: Seq, upto: Seq) -> impl Iterator<Item = &OwnOp> + use<'_> {
        self.0.get(key).into_iter().flat_map(move |ops| between(ops, after, upto))
    }

    /// The same, for each row within `keys` that has any.
    pub fn rows(&self, keys: &KeyRange, after: Seq, upto: Seq) -> Vec<(RowKey, Vec<OwnOp>)> {
        (self.0.range::<[u8], _>((Bound::Included(&keys.from[..]), Bound::Unbounded)))
            .take_while(|(key, _)| !keys.ends_before(key.as_bytes()))
            .filter(|(_, ops)| between(ops, after, upto).next().is_some())
            .map(|(key, ops)| (key.clone(), between(ops, after, upto).cloned().collect()))
            .collect()
    }
}

fn between(ops: &VecDeque<OwnOp>, after: Seq, upto: Seq) -> impl Iterator<Item = &OwnOp> {
    let first = ops.partition_point(|op| op.position.seq <= after);
    ops.range(first..).take_while(move |op| op.position.seq <= upto)
}
