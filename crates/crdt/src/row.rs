//! What one layer knows about one row, and the join.

use serde::{Deserialize, Serialize};

use crate::adds::Add;
use crate::causality::{Beneath, Origin};
use crate::counter::Counter;
use crate::fields::{Field, Fields};
use crate::key_order::sorted_by_key;
use crate::register::Register;
use crate::set::Set;
use crate::{Change, GATHERER_LOG, LogId, RowKey, RowValue, TideNo, Tombstone, Write};

/// Stored bytes that do not hold what they should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it holds a row that cannot be decoded")]
pub struct Undecodable;

/// The changes that one layer makes to one row. In the bottom layer, that is the row's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// First, so that [`Row::decode_tombstone`] can stop after it.
    pub(crate) tombstone: Option<Tombstone>,
    pub(crate) registers: Fields<Register>,
    pub(crate) counters: Fields<Counter>,
    pub(crate) sets: Fields<Set>,
}

impl Row {
    /// Puts `upper` on top of `self`, whose layer starts after tide `after`.
    ///
    /// The two layers must be neighbours: whatever lies between them does not touch this row.
    pub fn join(&mut self, upper: Row, after: TideNo) {
        let beneath = Beneath { after, tombstone: self.tombstone };
        if let Some(tombstone) = upper.tombstone {
            // Nothing in an older layer can have seen this delete.
            *self =
                Self { tombstone: Some(tombstone.on_top_of(self.tombstone)), ..Self::default() };
        }
        self.registers.join(upper.registers, beneath);
        self.counters.join(upper.counters, beneath);
        self.sets.join(upper.sets, beneath);
    }

    /// Puts one `change` of `log`'s `write` on top, as part of `tide`. The layer starts after
    /// tide `after`.
    ///
    /// A proposal has seen its log like any write. But no read shows it before its tide does, so the
    /// later writes of its log have not seen it: its adds and deletes count as the gatherer's.
    pub fn apply(
        &mut self,
        change: &Change,
        write: &Write,
        log: LogId,
        tide: TideNo,
        after: TideNo,
    ) {
        let origin = Origin { log, seen: Some(write.seen), tide };
        let beneath = Beneath { after, tombstone: self.tombstone };
        let mut set_register = |field, value| {
            let written = Register::written(origin, write.timestamp, value);
            self.registers.update(field, |register| register.join(written, beneath));
        };
        match change {
            Change::Set { field, value } => set_register(field, Some(value.clone())),
            Change::Unset { field } => set_register(field, None),
            Change::Incr { field, by } => {
                let increment = Counter::of(origin.guard(), i128::from(*by));
                self.counters.update(field, |counter| counter.join(increment, beneath));
            }
            Change::Add { field, member } => {
                let add =
                    if write.is_proposal() { Add::Proposed(origin) } else { Add::Written(origin) };
                self.sets.update(field, |set| set.add(member, add, beneath));
            }
            Change::Remove { field, member } => {
                self.sets.update(field, |set| set.remove(member, origin.guard(), beneath));
            }
            Change::Delete => {
                let log = if write.is_proposal() { GATHERER_LOG } else { log };
                let tombstone = Tombstone { tide, log, other_tide: 0, least_seen: write.seen };
                self.join(Self { tombstone: Some(tombstone), ..Self::default() }, after);
            }
        }
    }

    /// Forgets the metadata that no later write can need.
    ///
    /// `tidemark` must be that of the newest tide *in this layer*. The current one would be wrong:
    /// it says nothing of the writes that already lie in the layers above.
    pub fn trim(&mut self, tidemark: TideNo, bottom: bool) {
        self.tombstone.take_if(|tombstone| bottom && tombstone.tide <= tidemark);
        self.registers.trim(tidemark, bottom);
        self.counters.trim(tidemark, bottom);
        self.sets.trim(tidemark, bottom);
    }

    /// What a read of the row `key` returns, if this is its state.
    pub fn value(&self, key: &RowKey) -> Option<RowValue> {
        self.exists().then(|| RowValue {
            table: key.table().into(),
            key: key.key().into(),
            registers: self.registers.shown(|register| register.value().cloned()).collect(),
            counters: self.counters.shown(Counter::value).collect(),
            sets: self.sets.shown(Set::value).collect(),
        })
    }

    /// Whether the row has any field left.
    pub fn exists(&self) -> bool {
        self.counters.any_exists() || self.registers.any_exists() || self.sets.any_exists()
    }

    /// Whether there is nothing here worth storing.
    pub fn is_empty(&self) -> bool {
        self.tombstone.is_none()
            && self.registers.is_empty()
            && self.counters.is_empty()
            && self.sets.is_empty()
    }

    /// Whether it holds values only, so that no trim could shrink it.
    pub fn is_bare(&self) -> bool {
        self.tombstone.is_none()
            && self.registers.are_bare()
            && self.counters.are_bare()
            && self.sets.are_bare()
    }

    /// The deletes in this layer.
    pub fn tombstone(&self) -> Option<Tombstone> {
        self.tombstone
    }

    /// Roughly the memory that it takes.
    pub fn memory(&self) -> usize {
        let heap = self.registers.heap_size() + self.counters.heap_size() + self.sets.heap_size();
        size_of::<Self>() + heap
    }

    /// Appends the stored form to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("a vector takes any bytes");
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, Undecodable> {
        postcard::from_bytes(bytes).map_err(|_| Undecodable)
    }

    /// Decodes the first of some rows that lie end to end, and moves `bytes` on past it.
    pub fn decode_next(bytes: &mut &[u8]) -> Result<Self, Undecodable> {
        let row;
        (row, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Undecodable)?;
        Ok(row)
    }

    /// The tombstone of an encoded row, at a fraction of the cost of decoding it all.
    pub fn decode_tombstone(bytes: &[u8]) -> Result<Option<Tombstone>, Undecodable> {
        postcard::from_bytes(bytes).map_err(|_| Undecodable)
    }
}

/// A row for the bottom layer that has always had this value.
impl From<RowValue> for Row {
    fn from(row: RowValue) -> Self {
        let (registers, counters) = (row.registers.into_iter(), row.counters.into_iter());
        Self {
            tombstone: None,
            registers: Fields::sorted(registers.map(|(name, json)| (name, Register::bare(json)))),
            counters: Fields::sorted(counters.map(|(name, sum)| (name, Counter::of(None, sum)))),
            sets: Fields::sorted(row.sets.into_iter().map(|(name, all)| (name, Set::bare(all)))),
        }
    }
}

/// Joins `writes` into the layer of one `tide`, and yields its rows in key order.
///
/// Each log's writes must come in their order. How the logs are interleaved makes no difference
/// to any read. All of them count: the caller has removed the proposals that do not.
pub fn gather<'a>(
    tide: TideNo,
    writes: impl IntoIterator<Item = (LogId, &'a Write)>,
) -> impl Iterator<Item = (&'a RowKey, Row)> {
    let mut receipts: Vec<&(RowKey, _)> = Vec::new();
    let ops: Vec<_> = (writes.into_iter())
        .inspect(|(_, write)| receipts.extend(&write.admission.receipt))
        .flat_map(|(log, write)| write.effective_ops().map(move |op| (op, write, log)))
        .collect();
    let mut ops = sorted_by_key(&ops, |(op, ..)| op.row.as_bytes()).into_iter().peekable();
    let rows = std::iter::from_fn(move || {
        let key = &ops.peek()?.0.row;
        let mut row = Row::default();
        while let Some((op, write, log)) = ops.next_if(|(op, ..)| op.row == *key) {
            row.apply(&op.change, write, log, tide, tide - 1);
        }
        Some((key, row))
    });
    let mut receipts = sorted_by_key(&receipts, |(key, _)| key.as_bytes());
    // A table cannot hold a key twice, so a faulty log must not be able to ask for that.
    receipts.dedup_by_key(|(key, _)| key);
    rows.chain(receipts.into_iter().map(move |(key, receipt)| (key, receipt.to_row(tide))))
}
