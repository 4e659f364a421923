//! Putting back the seals of terms that have ended.
//!
//! No reader comes to such a seal, but it must still stop its term's gatherer, which may be paused
//! (rule L5 in `docs/protocol.md`). The manifest says where each recent term has ended.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_bucket::format::{Seal, Slot, Tide};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};

use super::old_seals::restore_seals_and_copies;
use tidemark_places::read_intact;

/// If a sole place has only one of such a seal and its twin, stores the other again. Several places
/// heal each other's seals.
pub async fn restore_old_seals(bucket: &Bucket) -> Result<()> {
    let Some((manifest, _)) = bucket.known_manifest() else { return Ok(()) };
    if !manifest.places.is_quorum() {
        return restore_seals_and_copies(bucket).await;
    }
    let in_lineage = manifest.header.lineage.iter().map(|end| (end.term, end.tide + 1));
    let listed = manifest.terms.list.windows(2).map(|pair| (pair[0].id, pair[1].first));
    for (term, tide) in BTreeSet::from_iter(in_lineage.chain(listed)) {
        restore_pair(bucket, ObjectKey::Tide(term, tide)).await?;
    }
    Ok(())
}

async fn restore_pair(bucket: &Bucket, slot: ObjectKey) -> Result<()> {
    let [_, twin] = slot.with_twin();
    let read = |key| read_intact(bucket, key, |bytes| Slot::<Tide>::decode(slot, bytes));
    // Other seals are from an earlier format, and never had twins.
    match futures::try_join!(read(slot), read(twin))? {
        (Some((Slot::Sealed(Seal::FINAL), bytes)), None) => restore_seal(bucket, twin, bytes).await,
        (None, Some((Slot::Sealed(Seal::FINAL), bytes))) => restore_seal(bucket, slot, bytes).await,
        _ => Ok(()),
    }
}

/// Stores the seal `bytes` under `key`, which has been found free or damaged.
pub(super) async fn restore_seal(bucket: &Bucket, key: ObjectKey, bytes: Bytes) -> Result<()> {
    let old = bucket.get_versioned(key).await?;
    // This fails if the bucket has been rolled back, perhaps to before the seal.
    bucket.manifest().await?;
    if old.as_ref().is_some_and(|old| old.value == bytes) {
        return Ok(());
    }
    Error::corrupt(key, "this seal is lost or damaged, and is being put back").raise_alarm();
    match old {
        Some(old) => bucket.swap(key, bytes, &old.revision).await.map(drop),
        None => bucket.create(key, bytes).await.map(drop),
    }
}
