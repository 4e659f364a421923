//! What stays of a delete once its tombstone is gone, for the writes that were delayed past it (rule
//! W10 in `docs/protocol.md`).
//!
//! It is stored as the receipt of a plain key, so a newer one replaces it, and it goes after
//! `remember`. Only a hash names its row, since a deleted key must not stay in the bucket.

use std::collections::BTreeMap;

use tidemark_crdt::{
    Change, Decision, Dot, LogId, Position, Receipt, RequestHash, Row, RowKey, Tested, TideNo,
    Timestamp, Write,
};

use super::TideHeader;
use crate::sst::KeyHash;

/// The last delete of a row, of those that overrule every concurrent write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LastDelete {
    /// When it arrived. Of several in one tide, the latest is kept.
    pub timestamp: Timestamp,
    /// The tide that has it.
    pub tide: TideNo,
    /// See [`Write::position`].
    pub position: Position,
}

impl LastDelete {
    /// The hidden row that has the last delete of `row`.
    pub fn key(row: &RowKey) -> RowKey {
        RowKey::of_last_delete(KeyHash::of(row.as_bytes()).into())
    }

    /// The delete in that hidden row, unless it is empty.
    pub fn from_row(row: &Row) -> Option<Self> {
        let Receipt { decision, checksum, proposal, .. } = Receipt::from_row(row)?;
        let Decision::SavedInTide(tide) = decision else { return None };
        Some(Self { timestamp: checksum, tide, position: proposal?.position })
    }

    /// The hidden rows for the deletes among `writes`, which are those of the tide with `header`. They
    /// come in key order.
    pub(super) fn gather<'a>(
        header: &TideHeader,
        writes: impl Iterator<Item = (LogId, &'a Write)>,
    ) -> impl Iterator<Item = (RowKey, Row)> {
        let (tide, mut latest) = (header.tide, BTreeMap::<RowKey, Self>::new());
        for (log, write) in writes.filter(|(_, it)| it.commit_mode.tested != Tested::Unchanged) {
            let delete = Self { timestamp: write.timestamp, tide, position: write.position(log) };
            let deleted = write.ops.iter().filter(|op| op.change == Change::Delete);
            for op in deleted.filter(|op| !RowKey::is_intent(op.row.as_bytes())) {
                let kept = latest.entry(Self::key(&op.row)).or_insert(delete);
                *kept = delete.max(*kept);
            }
        }
        let until = Some(header.keys.new_receipts_until());
        latest.into_iter().map(move |(key, Self { timestamp, position, .. })| {
            let (decision, proposal) =
                (Decision::SavedInTide(tide), Some(Dot { position, index: 0 }));
            let hash = RequestHash::Xxh3;
            (key, Receipt { decision, checksum: timestamp, hash, proposal, until }.to_row(tide))
        })
    }
}
