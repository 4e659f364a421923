//! Naming the rows that a remedy may change, and counting the writes.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{Segment, Slot, Tide, TideHeader};
use tidemark_bucket::{Error as BucketError, ObjectKey};
use tidemark_crdt::{Position, RowKey, VersionVector};

use super::Round;
use crate::Result;
use crate::Store;
use crate::verify::{Content, History};
use crate::walk::Ancestry;

const MAX_CONCURRENT_READS: usize = 32;

/// What some segments and tides hold.
#[derive(Default)]
pub(super) struct Written {
    pub rows: BTreeSet<RowKey>,
    /// The writes in the segments.
    pub writes: usize,
    /// How many of those are proposals.
    pub proposals: usize,
}

impl Round<'_> {
    /// What those of `objects` hold that are segments, tides or their copies, and can be read. A
    /// segment that only one of them carries counts too, unless `kept` includes it.
    pub(super) async fn written_in(
        &self,
        objects: impl IntoIterator<Item = ObjectKey>,
        kept: &VersionVector,
    ) -> Result<Written> {
        let only_carried = |key: &ObjectKey| {
            let &ObjectKey::Segment(slot) = key else { return None };
            let before = Position { seq: slot.seq.checked_sub(1)?, ..slot };
            let is_wanted = self.is_only_carried(before) && !kept.includes(before);
            is_wanted.then_some(ObjectKey::Segment(before))
        };
        let mut objects = BTreeSet::from_iter(objects);
        objects.extend(Vec::from_iter(objects.iter().filter_map(only_carried)));
        let reads = futures::stream::iter(objects).map(|key| {
            let is_carried = matches!(key, ObjectKey::Segment(slot) if self.is_only_carried(slot));
            read(self.store, key, is_carried)
        });
        let (mut reads, mut all) =
            (reads.buffer_unordered(MAX_CONCURRENT_READS), Written::default());
        while let Some(Written { rows, writes, proposals }) = reads.try_next().await? {
            all.rows.extend(rows.into_iter().filter(|row| !RowKey::is_hidden(row.as_bytes())));
            all.writes += writes;
            all.proposals += proposals;
        }
        Ok(all)
    }

    /// Whether the segment of `slot` is in the next slot, and not in its own.
    fn is_only_carried(&self, slot: Position) -> bool {
        let held = self.history.segments.get(&ObjectKey::Segment(slot));
        self.history.is_carried(slot) && !matches!(held, Some(Content::Segment { .. }))
    }
}

/// The rows of the tides and segments that belong to another history than `kept`.
pub(super) async fn rows_apart_from(
    store: &Store,
    history: &History,
    kept: &TideHeader,
) -> Result<BTreeSet<RowKey>> {
    let objects = history.tides.iter().chain(&history.segments);
    let foreign = objects.filter(|(_, content)| match content {
        Content::Tide(header) => header.diverges_from(kept),
        Content::Segment { applied, .. } => {
            history.walk.ancestry_of(*applied) != Ancestry::Foreign
                && (applied.tide > kept.tide || kept.conflicts_with(*applied))
        }
        _ => false,
    });
    let keys = futures::stream::iter(Vec::from_iter(foreign.map(|(&key, _)| key)));
    let reads = keys.map(|key| read(store, key, false)).buffer_unordered(MAX_CONCURRENT_READS);
    let mut rows = reads.map_ok(|it| it.rows).try_concat().await?;
    rows.retain(|row| !RowKey::is_hidden(row.as_bytes()));
    Ok(rows)
}

/// Reads the object at `key`, or the segment from the next slot if it `is_carried`.
async fn read(store: &Store, key: ObjectKey, is_carried: bool) -> Result<Written> {
    let decode = |bytes| match key {
        ObjectKey::Segment(_) => Ok(match Slot::<Segment>::decode(key, bytes)? {
            Slot::Filled(segment) => Written::in_segment(&segment),
            Slot::Sealed(_) => Written::default(),
        }),
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            let rows = match Slot::<Tide>::decode(ObjectKey::Tide(term, tide), bytes)? {
                Slot::Filled(tide) => rows_of(&tide)?,
                Slot::Sealed(_) => BTreeSet::new(),
            };
            Ok(Written { rows, ..Written::default() })
        }
        _ => Ok(Written::default()),
    };
    let found = match key {
        ObjectKey::Segment(slot) if is_carried => {
            let carried = store.read_carried(slot).await;
            carried.map(|it| it.map(|[segment, _]| Written::in_segment(&segment)))
        }
        _ => store.read(key, decode).await,
    };
    match found {
        Err(BucketError::Corrupt { .. }) => Ok(Written::default()),
        found => Ok(found?.unwrap_or_default()),
    }
}

fn rows_of(tide: &Tide) -> Result<BTreeSet<RowKey>, BucketError> {
    let blocks = tide.rows.as_ref().map(|rows| rows.decode_all()).transpose()?;
    let keys = blocks.iter().flatten().flat_map(|block| block.keys()).map(RowKey::from_bytes);
    keys.collect::<Result<_, _>>().map_err(|why| BucketError::corrupt(tide.header.id().key(), why))
}

impl Written {
    fn in_segment(Segment { writes, .. }: &Segment) -> Self {
        Self {
            rows: writes.iter().flat_map(|write| write.rows()).cloned().collect(),
            writes: writes.len(),
            proposals: writes.iter().filter(|write| write.is_proposal()).count(),
        }
    }
}
