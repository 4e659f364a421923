//! The twins that a quorum of format 4 had of its slots. A tide's twin has another key now, and a
//! segment has none.

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, ObjectKey, Prefix, Result};
use tidemark_places::{Kind, Place};

use crate::Store;

const MAX_CONCURRENT_COPIES: usize = 32;

/// Stores each old twin that the snapshot does not cover where it is read now, if that key is free. Its
/// writer has sent the same bytes to the slot, so that PUT could land at any time too.
pub(super) async fn copy_old_twins(store: &Store) -> Result<()> {
    let Some(quorum) = store.places().several() else { return Ok(()) };
    let manifest = store.manifest().await?;
    let copy = |place: Place| {
        let manifest = manifest.clone();
        async move { copy_in(place.bucket(), &manifest).await }
    };
    store.ask(quorum, Kind::List, copy).await.map(drop)
}

async fn copy_in(place: &Bucket, Manifest { header, .. }: &Manifest) -> Result<()> {
    let listed = place.list(Prefix::Copies, usize::MAX).await?;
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
    let copies = stream::iter(Vec::from_iter(pairs)).map(copy);
    copies.buffer_unordered(MAX_CONCURRENT_COPIES).try_collect().await
}
