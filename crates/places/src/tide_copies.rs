//! Putting a lost or damaged tide back into its slot, from a second object in the same place (rule X3
//! in `docs/protocol.md`).

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Manifest, Slot, Tide, TideId};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result, read_confirmed};

/// What is known about a slot of the tide log that was found free or damaged.
#[derive(Clone, Debug)]
pub enum FreeSlot {
    /// The log ends here, so the slot may be sealed.
    End,
    /// The slot has been filled since.
    Filled,
    /// The slot has just been given the tide or the seal that it had lost, or may have lost.
    Restored,
    /// These slots have copies, and the first is this slot. Nothing shows that it was ever filled.
    /// Whoever wants to seal the term must first fill them.
    Unconfirmed(Vec<TideId>),
    /// This manifest covers the slot, so it may have been swept.
    Covered(Arc<Manifest>),
    /// The slot was filled, and no copy can replace what it held.
    Lost,
}

/// The other keys under which `bucket` may have the bytes of `slot`: its twin, and the copies of a
/// takeover that has adopted it.
pub fn second_keys(bucket: &Bucket, slot: TideId) -> Vec<ObjectKey> {
    if bucket.quorum_version().is_none() {
        return vec![slot.copy_key()];
    }
    [&slot.key().with_twin()[1..], &slot.copy_key().with_twin()].concat()
}

/// The contents and bytes of an intact second object of `slot`, which is a tide if any is.
pub async fn read_copy(bucket: &Bucket, slot: TideId) -> Result<Option<(Slot<Tide>, Bytes)>> {
    let read = |key| read_intact(bucket, key, |bytes| Slot::decode(slot.key(), bytes));
    let held = try_join_all(second_keys(bucket, slot).into_iter().map(read)).await?;
    Ok(held.into_iter().flatten().min_by_key(|(it, _)| matches!(it, Slot::Sealed(_))))
}

/// The decoded object at `key` and its bytes, unless it is missing or is damaged in the bucket.
pub async fn read_intact<T>(
    bucket: &Bucket,
    key: ObjectKey,
    decode: impl Fn(Bytes) -> Result<T>,
) -> Result<Option<(T, Bytes)>> {
    match read_confirmed(bucket, key, decode).await {
        Err(Error::Corrupt { .. }) => Ok(None),
        result => result,
    }
}

/// Puts a copy into `slot`, which is known to have been filled, if it is missing or damaged now.
///
/// A seal's copy is not used if the caller has evidence that the slot `held_tide`. The result is
/// [`FreeSlot::Lost`] if no copy can be used.
pub async fn restore_slot(bucket: &Bucket, slot: TideId, held_tide: bool) -> Result<FreeSlot> {
    restore_slot_by(bucket, slot, std::future::ready(Ok(held_tide))).await
}

/// As [`restore_slot`]. It reads the slot and its copy while that `evidence` is still being sought.
pub async fn restore_slot_by(
    bucket: &Bucket,
    slot: TideId,
    evidence: impl Future<Output = Result<bool>>,
) -> Result<FreeSlot> {
    let key = slot.key();
    let read_unless_intact = async {
        let old = bucket.get_versioned(key).await?;
        match old.as_ref().map(|old| Slot::<Tide>::decode(key, old.value.clone())) {
            None | Some(Err(Error::Corrupt { .. })) => {}
            Some(intact) => return intact.map(|_| None),
        }
        Ok(Some((old, read_copy(bucket, slot).await?)))
    };
    let (held_tide, read) = futures::try_join!(evidence, read_unless_intact)?;
    let Some((old, copy)) = read else { return Ok(FreeSlot::Filled) };
    let copy = copy.filter(|(it, _)| !held_tide || matches!(it, Slot::Filled(_))).map(|it| it.1);
    // The manifest is read last, because the slot and its copy may have been swept meanwhile.
    let manifest = bucket.manifest().await?.value;
    if manifest.header.tide >= slot.tide {
        return Ok(FreeSlot::Covered(manifest));
    }
    match &old {
        // One of several places may never have had it.
        None if manifest.places.quorum.len() > 1 => {}
        None => Error::lost(key).raise_alarm(),
        Some(_) => Error::corrupt(key, "it is damaged").raise_alarm(),
    }
    let Some(bytes) = copy else { return Ok(FreeSlot::Lost) };
    tracing::warn!(%key, "putting a copy into a slot that is missing or damaged");
    let is_restored = match old {
        Some(old) => bucket.swap(key, bytes, &old.revision).await?.is_some(),
        None => bucket.create_or_get(key, &bytes).await? == bytes,
    };
    Ok(if is_restored { FreeSlot::Restored } else { FreeSlot::Filled })
}
/// Puts the tide `id`, which counts, into its slot in `bucket`. Nothing waits for that.
pub fn put_back(bucket: &Bucket, id: TideId) {
    let patient = bucket.persistent();
    bucket.env().spawn_detached(async move { drop(restore_slot(&patient, id, true).await) });
}
