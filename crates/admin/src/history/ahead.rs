//! The writes that a named snapshot has ahead of the tides, because nobody gathered when it was made.
//!
//! Later tides join those writes with others. So the changes of their rows are summed up until the
//! tides have them all, and the snapshot's part is then taken off.

use std::collections::BTreeMap;

use tidemark_bucket::format::{Tide, TideHeader};
use tidemark_crdt::{Row, RowChanges, RowKey, TideNo, VersionVector};
use tidemark_places::Places;

use super::At;
use super::moment::Moment;
use crate::Result;

/// The tide in which the version `at` keeps such writes, if it has any. It is no tide of the database.
pub(super) async fn extra_tide(places: &Places, at: &At) -> Result<Option<Tide>> {
    let At::Snapshot(_) = at else { return Ok(None) };
    let moment = Moment::find(places, at).await?;
    moment.tides(places, moment.tide).next().await
}

/// The writes of an [`extra_tide`] that the tides so far do not all have.
#[derive(Default)]
pub(super) struct Ahead {
    /// The last tide of the database that the snapshot has.
    after: TideNo,
    vector: VersionVector,
    /// The snapshot's changes to each row, and those of the tides so far.
    rows: BTreeMap<RowKey, (RowChanges, Row)>,
}

impl Ahead {
    pub fn new(extra: &TideHeader, rows: Vec<(RowKey, Row)>) -> Self {
        let rows = rows.into_iter().map(|(key, row)| (key, (row.into_changes(), Row::default())));
        Self { after: extra.tide - 1, vector: extra.vector.clone(), rows: rows.collect() }
    }

    /// Takes a tide's `delta` of the row `key`. Returns its changes, unless they have to wait.
    pub fn pass(&mut self, key: &RowKey, delta: Row) -> Option<RowChanges> {
        let Some((_, sum)) = self.rows.get_mut(key) else { return Some(delta.into_changes()) };
        sum.join(delta, self.after);
        None
    }

    /// Whether the tides up to `header` have all of the snapshot's writes.
    pub fn is_reached_by(&self, header: &TideHeader) -> bool {
        header.vector.descends_from(&self.vector)
    }

    /// The changes that have waited, once the tides have all of the snapshot's writes.
    pub fn take_rest(&mut self) -> impl Iterator<Item = (RowKey, RowChanges)> + use<> {
        let rows = std::mem::take(&mut self.rows).into_iter();
        rows.map(|(key, (part, sum))| (key, sum.into_changes().without(&part)))
            .filter(|(_, rest)| *rest != RowChanges::default())
    }
}
