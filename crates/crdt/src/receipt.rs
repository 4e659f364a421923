//! Receipts, and the conditions under which a stored write counts.
//!
//! The one copy of a keyed write that counts also writes a receipt: a hidden row that holds the
//! answer. A later copy finds the receipt, and repeats that answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::counter::Counter;
use crate::fields::Fields;
use crate::{Change, Op, Position, Row, RowKey, Seq, Text, TideNo, Write};

/// How a write enters a tide. The default is an ordinary write, which always counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// A proposal counts only if no write gathered after its `seen` has touched its
    /// [guard row](Write::guard_row). The gatherer decides, so only a tide can show one, and only a
    /// write that has seen that tide has seen it.
    pub is_proposal: bool,
    /// The receipt that it writes if it counts, and that receipt's row.
    pub receipt: Option<(RowKey, Receipt)>,
}

/// What became of a keyed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The answer to every copy.
    pub decision: Decision,
    /// A checksum of the request, which tells a copy from another write under the same key.
    pub checksum: u32,
    /// The copy that counted, if that was a proposal. Only that copy is told that it was the first.
    pub proposal: Option<Dot>,
}

/// The answer to a keyed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// It was saved in this segment of its key's home.
    SavedAtHome(Seq),
    /// It was a proposal, and this tide accepted it. Until it is gathered, the number is 0.
    SavedInTide(TideNo),
    /// `if_exists` failed for the row of the operation with this index.
    NoSuchRow(u64),
}

/// A write's place in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dot {
    /// Its segment.
    pub position: Position,
    /// Its index among the segment's writes.
    pub index: usize,
}

impl Dot {
    /// As the name of a receipt's counter: `LOG.SEQ.INDEX`.
    fn to_name(self) -> Text {
        format!("{}.{}.{}", self.position.log, self.position.seq, self.index).into()
    }

    fn from_name(name: &str) -> Option<Self> {
        let (log, rest) = name.split_once('.')?;
        let (seq, index) = rest.split_once('.')?;
        let position = Position { log: log.parse().ok()?, seq: seq.parse().ok()? };
        Some(Self { position, index: index.parse().ok()? })
    }
}

impl Write {
    /// If it is a proposal, the row that must be untouched: its receipt, or else its first row.
    pub fn guard_row(&self) -> Option<&RowKey> {
        self.receipt_row().into_iter().chain(self.rows()).next().filter(|_| self.is_proposal())
    }

    /// Whether the gatherer may drop it.
    pub fn is_proposal(&self) -> bool {
        self.admission.is_proposal
    }

    /// The rows that it changes, with its receipt. A row may come more than once.
    pub fn rows(&self) -> impl Iterator<Item = &RowKey> {
        self.ops.iter().map(|op| &op.row).chain(self.receipt_row())
    }

    /// The operations that go into a tide. A remove cannot see a proposal's add before their tide
    /// exists, so an add that the same proposal later removes is left out.
    pub(crate) fn effective_ops(&self) -> impl Iterator<Item = &Op> {
        let mut last_removes = BTreeMap::new();
        if self.is_proposal() {
            for (index, op) in self.ops.iter().enumerate() {
                if let Change::Remove { field, member } = &op.change {
                    last_removes.insert((&op.row, field, member), index);
                }
            }
        }
        let ops = self.ops.iter().enumerate().filter(move |(index, op)| match &op.change {
            Change::Add { field, member } => {
                last_removes.get(&(&op.row, field, member)).is_none_or(|remove| remove < index)
            }
            _ => true,
        });
        ops.map(|(_, op)| op)
    }

    fn receipt_row(&self) -> Option<&RowKey> {
        self.admission.receipt.as_ref().map(|(row, _)| row)
    }
}

const KIND_SHIFT: u32 = 32;
const NUMBER_SHIFT: u32 = 34;

impl Receipt {
    /// The row that `tide` stores. It is written once, so it needs no metadata: it is one counter,
    /// named after the proposal.
    pub(crate) fn to_row(self, tide: TideNo) -> Row {
        let (kind, number) = match self.decision {
            Decision::SavedAtHome(seq) => (0, seq),
            Decision::SavedInTide(_) => (1, tide),
            Decision::NoSuchRow(index) => (2, index),
        };
        let packed =
            i128::from(number) << NUMBER_SHIFT | kind << KIND_SHIFT | i128::from(self.checksum);
        let name = self.proposal.map(Dot::to_name).unwrap_or_default();
        let counter = (name, Counter::of(None, packed));
        Row { counters: Fields::sorted([counter].into_iter()), ..Row::default() }
    }

    /// The receipt in `row`, unless that is empty.
    pub fn from_row(row: &Row) -> Option<Self> {
        let (name, packed) = row.counters.shown(Counter::value).next()?;
        let number = (packed >> NUMBER_SHIFT) as u64;
        let decision = match packed >> KIND_SHIFT & 3 {
            0 => Decision::SavedAtHome(number),
            1 => Decision::SavedInTide(number),
            _ => Decision::NoSuchRow(number),
        };
        Some(Self { decision, checksum: packed as u32, proposal: Dot::from_name(&name) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_survives_as_a_bare_row() {
        use Decision::*;
        for decision in [SavedAtHome(u64::MAX), SavedInTide(9), NoSuchRow(0)] {
            let dot = Dot { position: Position { log: u32::MAX, seq: u64::MAX }, index: 3 };
            for (checksum, proposal) in [(0, None), (u32::MAX, Some(dot))] {
                let receipt = Receipt { decision, checksum, proposal };
                let row = receipt.to_row(9);
                assert!(row.is_bare());
                assert_eq!(Receipt::from_row(&row), Some(receipt));
            }
        }
        assert_eq!(Receipt::from_row(&Row::default()), None);
    }
}
