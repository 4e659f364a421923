//! The writes that a named snapshot has ahead of the tides, because nobody gathered when it was made.
//!
//! Later tides join those writes with others. So the changes of their rows are summed up until the
//! tides have them all, and the snapshot's part is then taken off.

use std::collections::BTreeMap;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Row, RowChanges, RowKey, TideNo, VersionVector};

use super::recent::{Recent, joined};
use crate::Result;

/// The writes in a snapshot's own tides, of which the tides so far do not have all.
pub(super) struct Ahead {
    /// The last tide of the database that the snapshot has.
    after: TideNo,
    vector: VersionVector,
    /// The snapshot's changes to each row, and those of the tides so far.
    rows: BTreeMap<RowKey, (Row, Row)>,
}

impl Ahead {
    pub fn after(after: TideNo) -> Self {
        Self { after, vector: VersionVector::default(), rows: BTreeMap::new() }
    }

    /// Takes the `delta` of the row `key` in one of the snapshot's own tides.
    pub fn add(&mut self, key: RowKey, delta: Row) {
        self.rows.entry(key).or_default().0.join(delta, self.after);
    }

    /// Notes the `header` of each of the snapshot's own tides, in order.
    pub fn extend_to(&mut self, header: &TideHeader) {
        self.vector.clone_from(&header.vector);
    }

    /// Takes a tide's `delta` of the row `key`, if its changes have to wait.
    pub fn holds_back(&mut self, key: &RowKey, delta: &Row) -> bool {
        self.rows.get_mut(key).map(|(_, sum)| sum.join(delta.clone(), self.after)).is_some()
    }

    /// Whether the tides up to `header` have all of the snapshot's writes.
    pub fn is_reached_by(&self, header: &TideHeader) -> bool {
        header.vector.descends_from(&self.vector)
    }

    /// The changes that have waited, and those of them that lost, once the tides have all of the
    /// snapshot's writes.
    pub async fn take_rest(
        &mut self,
        recent: &mut Recent<'_>,
    ) -> Result<Vec<(RowKey, (RowChanges, RowChanges))>> {
        let mut rest = Vec::new();
        for (key, (part, sum)) in std::mem::take(&mut self.rows) {
            if sum == part {
                continue;
            }
            let beneath = recent.beneath(&key, &[&part, &sum], self.after).await?;
            let (before, after) = (joined(&beneath, &part), joined(&beneath, &sum));
            let asked = sum.into_changes().without(&part.into_changes());
            let (mut made, lost) = asked.split(&before, &after);
            made.complete(&before, &after);
            if !(made.is_empty() && lost.is_empty()) {
                rest.push((key, (made, lost)));
            }
        }
        Ok(rest)
    }
}
