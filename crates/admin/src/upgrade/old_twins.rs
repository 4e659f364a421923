//! The twins that a quorum of format 4 had of its slots. A tide's twin has another key now, and a
//! segment has none.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, Listed, ObjectKey, Prefix, Result};
use tidemark_places::{Kind, Place};

use crate::Store;

const MAX_CONCURRENT_COPIES: usize = 32;

/// Stores each old twin that the snapshot does not cover where it is read now, if that key is free. Its
/// writer has sent the same bytes to the slot, so that PUT could land at any time too.
pub(super) async fn copy_old_twins(store: &Store) -> Result<()> {
    let Some(quorum) = store.places().several() else { return Ok(()) };
    let manifest = store.manifest().await?;
    let list = |place: Place| async move {
        let list = |folder| place.bucket().list(folder, usize::MAX);
        Ok(try_join_all([Prefix::Copies, Prefix::Logs].map(list)).await?.concat())
    };
    let listings = store.ask(quorum, Kind::List, list).await?;
    let copies = listings.iter().map(|(place, listed)| copy_in(place.bucket(), listed, &manifest));
    try_join_all(Vec::from_iter(copies)).await.map(drop)
}

async fn copy_in(
    place: &Bucket,
    listed: &[Listed],
    Manifest { header, .. }: &Manifest,
) -> Result<()> {
    let held = BTreeSet::from_iter(listed.iter().map(|it| it.key));
    let pairs = listed.iter().filter_map(|it| match it.key {
        ObjectKey::OldTideTwin(term, tide) if tide > header.tide => {
            Some((it.key, ObjectKey::Tide(term, tide).twin()?))
        }
        ObjectKey::OldSegmentTwin(at) if !header.vector.includes(at) => {
            Some((it.key, ObjectKey::Segment(at)))
        }
        _ => None,
    });
    let copy = |(old, new)| async move {
        match place.get(old).await? {
            Some(bytes) => place.create(new, bytes).await.map(drop),
            None => Ok(()),
        }
    };
    let missing = Vec::from_iter(pairs.filter(|(_, new)| !held.contains(new)));
    stream::iter(missing).map(copy).buffer_unordered(MAX_CONCURRENT_COPIES).try_collect().await
}
