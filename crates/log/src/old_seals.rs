//! Putting back the seals of the terms before the snapshot's, and their copies.
//!
//! No reader comes to such a seal, but it must still stop its term's gatherer, which may be paused
//! (rule L5 in `docs/protocol.md`). The snapshot's lineage says which seals there must be.

use bytes::Bytes;
use tidemark_bucket::format::{Seal, TideId};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};

use tidemark_places::read_intact;

/// Stores each such seal or copy that is missing or damaged from the other, and raises an alarm.
pub async fn restore_old_seals(bucket: &Bucket) -> Result<()> {
    let Some((manifest, _)) = bucket.known_manifest() else { return Ok(()) };
    let header = &manifest.header;
    let successors = header.lineage.iter().skip(1).map(|end| end.term).chain([header.term]);
    for (end, successor) in header.lineage.iter().zip(successors) {
        restore_seals(bucket, TideId { tide: end.tide + 1, ..*end }, successor).await?;
    }
    Ok(())
}

/// Follows the seals from `slot`, through any terms without tides, to the term `successor`.
async fn restore_seals(bucket: &Bucket, mut slot: TideId, successor: Nonce) -> Result<()> {
    let (mut terms, mut bad) = (Vec::new(), Vec::new());
    while slot.term != successor {
        let decode = |bytes: Bytes| Seal::decode(slot.key(), &bytes);
        let read = |key| read_intact(bucket, key, decode);
        let (held, copy) = futures::try_join!(read(slot.key()), read(slot.copy_key()))?;
        // If the two differ, the slot decides. If neither is there, `verify` names the seal.
        let (missing, (seal, bytes)) = match (held, copy) {
            (Some(held), Some(_)) => (None, held),
            (Some(held), None) => (Some(slot.copy_key()), held),
            (None, Some(copy)) => (Some(slot.key()), copy),
            (None, None) => return Ok(()),
        };
        if terms.contains(&seal.successor) {
            return Ok(());
        }
        bad.extend(missing.map(|key| (key, bytes)));
        terms.push(slot.term);
        slot.term = seal.successor;
    }
    // Only now is it certain that no false seal is among them.
    for (key, bytes) in bad {
        restore(bucket, key, bytes).await?;
    }
    Ok(())
}

async fn restore(bucket: &Bucket, key: ObjectKey, bytes: Bytes) -> Result<()> {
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
