//! Naming the rows that a remedy may change.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{Segment, Slot, Tide};
use tidemark_bucket::log::read_confirmed;
use tidemark_bucket::{Bucket, Error as BucketError, ObjectKey};
use tidemark_crdt::RowKey;

use super::rebuild::decode_rows;
use crate::Result;

const MAX_CONCURRENT_READS: usize = 32;

/// The rows that are written in those of `objects` that are intact segments, tides or their copies.
pub(super) async fn rows_in(bucket: &Bucket, objects: Vec<ObjectKey>) -> Result<BTreeSet<RowKey>> {
    let reads = futures::stream::iter(objects).map(|key| rows_of(bucket, key));
    let mut rows: BTreeSet<_> = reads.buffer_unordered(MAX_CONCURRENT_READS).try_concat().await?;
    rows.retain(|row| !RowKey::is_receipt(row.as_bytes()));
    Ok(rows)
}

async fn rows_of(bucket: &Bucket, key: ObjectKey) -> Result<BTreeSet<RowKey>> {
    let decode = |bytes| match key {
        ObjectKey::Segment(_) => Ok(match Slot::<Segment>::decode(key, bytes)? {
            Slot::Filled(it) => it.writes.iter().flat_map(|write| write.rows()).cloned().collect(),
            Slot::Sealed(_) => BTreeSet::new(),
        }),
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            Ok(match Slot::<Tide>::decode(ObjectKey::Tide(term, tide), bytes)? {
                Slot::Filled(tide) => decode_rows(&tide)?.into_keys().collect(),
                Slot::Sealed(_) => BTreeSet::new(),
            })
        }
        _ => Ok(BTreeSet::new()),
    };
    match read_confirmed(bucket, key, decode).await {
        Err(BucketError::Corrupt { .. }) => Ok(BTreeSet::new()),
        read => Ok(read?.map(|(rows, _)| rows).unwrap_or_default()),
    }
}
