//! The own operations that reads show on top of the tides.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{LogId, Op, Position, Row, RowKey, Seq, TideNo, Write};

use super::record::{Entry, Place, Record, row_hash};

/// A row's layer is cached until the next tide if it joins more operations than this.
const MAX_UNCACHED_OPS: usize = 16;

/// One operation of a write in this replica's log.
#[derive(Clone)]
pub(crate) struct OwnOp {
    pub position: Position,
    pub write: Arc<Write>,
    index: usize,
}

impl OwnOp {
    pub fn op(&self) -> &Op {
        &self.write.ops[self.index]
    }

    /// `ops` alone, as a layer that goes on top of `tide`.
    pub fn layer<'a>(ops: impl IntoIterator<Item = &'a Self>, tide: TideNo) -> Row {
        let mut layer = Row::default();
        ops.into_iter()
            .for_each(|it| add_to(&mut layer, it.op(), &it.write, it.position.log, tide));
        layer
    }

    /// Shows `visit` the [layer](Self::layer) of `ops` as it was after each of their segments.
    pub fn for_each_layer(ops: &[Self], tide: TideNo, mut visit: impl FnMut(&Row)) {
        let mut layer = Row::default();
        for segment in ops.chunk_by(|a, b| a.position == b.position) {
            segment
                .iter()
                .for_each(|it| add_to(&mut layer, it.op(), &it.write, it.position.log, tide));
            visit(&layer);
        }
    }
}

fn add_to(layer: &mut Row, op: &Op, write: &Write, log: LogId, tide: TideNo) {
    layer.apply(&op.change, write, log, tide + 1, tide);
}

/// What reads have worked out from the [`Record`].
#[derive(Default)]
pub(super) struct ShownCache {
    /// Layers that were made since the last tide, each with the last segment that it has. Without
    /// them, n calls that each read a row and write to it would apply n² operations.
    layers: RefCell<BTreeMap<RowKey, (Seq, Row)>>,
    /// The entries of each segment that a scan has needed, by key.
    sorted: RefCell<BTreeMap<Seq, Vec<Place>>>,
}

impl ShownCache {
    pub fn forget_layers(&mut self) {
        self.layers.get_mut().clear();
    }

    pub fn forget_segment(&mut self, seq: Seq) {
        self.sorted.get_mut().remove(&seq);
    }
}

impl Entry {
    /// Only a tide may show a proposal (rule K3 in `docs/protocol.md`).
    fn is_shown(&self) -> bool {
        !self.is_proposal
    }

    fn uncovered_write(&self) -> &Arc<Write> {
        self.write.as_ref().expect("a covered segment is not shown")
    }

    fn uncovered_op(&self) -> &Op {
        &self.uncovered_write().ops[self.op as usize]
    }
}

impl Record {
    /// The operations on `key` in the segments after `after`, up to and including `upto`, as a
    /// layer that goes on top of `tide`, if there are any.
    ///
    /// Between two calls of [`ShownCache::forget_layers`], `tide` and `after` must not change, and
    /// `upto` must be no less than before.
    pub fn layer(&self, key: &RowKey, tide: TideNo, after: Seq, upto: Seq) -> Option<Row> {
        let mut entries = self.of_row(row_hash(key.as_bytes()), upto).peekable();
        entries.peek().filter(|newest| newest.seq > after)?;
        let mut layers = self.shown.layers.borrow_mut();
        let cached = layers.remove(key);
        let is_cached = cached.is_some();
        let (joined, mut layer) = cached.unwrap_or((after, Row::default()));
        let new = entries.take_while(|it| it.seq > joined);
        let new = Vec::from_iter(new.filter(|it| it.is_shown() && it.uncovered_op().row == *key));
        for entry in new.iter().rev() {
            add_to(&mut layer, entry.uncovered_op(), entry.uncovered_write(), self.log, tide);
        }
        if is_cached || new.len() > MAX_UNCACHED_OPS {
            layers.insert(key.clone(), (upto, layer.clone()));
        }
        (is_cached || !new.is_empty()).then_some(layer)
    }

    /// The operations in those segments for each row within `keys` that has any.
    pub fn rows(&self, keys: &KeyRange, after: Seq, upto: Seq) -> Vec<(RowKey, Vec<OwnOp>)> {
        let key_at = |&place: &Place| &self.at(place).uncovered_op().row;
        let (mut sorted, mut found) = (self.shown.sorted.borrow_mut(), Vec::new());
        for seq in after + 1..=upto {
            let places = sorted.entry(seq).or_insert_with(|| {
                let shown = self.places_of(seq..=seq).filter(|&it| self.at(it).is_shown());
                let mut places = Vec::from_iter(shown);
                places.sort_by_key(key_at);
                places
            });
            let first = places.partition_point(|it| *key_at(it).as_bytes() < *keys.from);
            let is_within = |it: &&Place| !keys.ends_before(key_at(it).as_bytes());
            found.extend(places[first..].iter().take_while(is_within));
        }
        // Both sorts are stable, so each row's operations stay in the order of the log.
        found.sort_by_key(key_at);
        let own_op = |&place: &Place| {
            let entry = self.at(place);
            let (position, index) = (Position { log: self.log, seq: entry.seq }, entry.op as usize);
            OwnOp { position, write: entry.uncovered_write().clone(), index }
        };
        (found.chunk_by(|a, b| key_at(a) == key_at(b)))
            .map(|row| (key_at(&row[0]).clone(), row.iter().map(own_op).collect()))
            .collect()
    }
}
