//! The second copies of tides and of the seals between terms, and putting them in their slots.
//!
//! A tide's copy is sent together with the tide. It shows what the gatherer tried to store in the
//! slot, and not that it succeeded. A seal is copied only after it has won its slot.

use bytes::Bytes;
use futures::future::try_join_all;

use super::{FreeSlot, fill};
use crate::format::{Entry, Header, Seal, Slot, Tide, TideId};
use crate::{Bucket, Error, Key, Result};

/// An object that fails its checksum is read until the same bytes come twice, at most this often.
const MAX_READS: usize = 4;

/// The header and bytes of the copy of the tide `id`, if there is an intact one.
pub async fn read_tide_copy(bucket: &Bucket, id: TideId) -> Result<Option<(Header, Bytes)>> {
    let decode = |bytes| Ok(Header::clone(&Tide::decode(id.key(), bytes)?.header));
    read_intact(bucket, Key::TideCopy(id.tide, id.term), decode).await
}

/// The seal that won `slot`, and its bytes, if there is an intact copy of one.
pub(super) async fn read_seal_copy(bucket: &Bucket, slot: TideId) -> Result<Option<(Seal, Bytes)>> {
    let decode = |bytes: Bytes| Seal::decode(slot.key(), &bytes);
    read_intact(bucket, Key::SealCopy(slot.tide, slot.term), decode).await
}

/// The decoded object at `key` and its bytes, unless it is missing or is damaged in the bucket.
pub(super) async fn read_intact<T>(
    bucket: &Bucket,
    key: Key,
    decode: impl Fn(Bytes) -> Result<T>,
) -> Result<Option<(T, Bytes)>> {
    let mut damaged = None;
    for _ in 0..MAX_READS {
        let Some(bytes) = bucket.get(key).await? else { return Ok(None) };
        match decode(bytes.clone()) {
            Ok(decoded) => return Ok(Some((decoded, bytes))),
            // Without this object a slot may be sealed, so damage on the way must not hide it.
            Err(Error::Corrupt { .. }) if damaged.as_ref() == Some(&bytes) => return Ok(None),
            Err(Error::Corrupt { .. }) => damaged = Some(bytes),
            Err(error) => return Err(error),
        }
    }
    Err(Error::Unreachable(format!("{key} has different bytes each time that it is read")))
}

/// Returns once `seal`, which has been found in `slot`, has a copy.
pub async fn store_seal_copy(bucket: &Bucket, slot: TideId, seal: Seal) {
    fill(bucket, Key::SealCopy(slot.tide, slot.term), seal.encode(slot.key())).await;
}

/// Stores the copies of `tides` in those of their slots that are free, and says of each slot
/// whether it is filled now. A gatherer whose own PUTs are only slow will find its own bytes there.
pub async fn store_from_copies(bucket: &Bucket, tides: &[TideId]) -> Result<Vec<bool>> {
    let store = |&id: &TideId| async move {
        match futures::try_join!(bucket.head(id.key()), read_tide_copy(bucket, id))? {
            (None, Some((_, bytes))) => bucket.create_or_get(id.key(), &bytes).await.map(|_| true),
            (size, _) => Ok(size.is_some()),
        }
    };
    try_join_all(tides.iter().map(store)).await
}

/// Puts a copy into `slot`, which is known to have been filled, if it is missing or damaged now.
///
/// A tide's copy is used only if the caller has evidence that the slot `held_tide`, or if the
/// damaged object is larger than a seal and no seal's copy says otherwise. The result is
/// [`FreeSlot::Lost`] if no copy can be used.
pub async fn restore_slot(bucket: &Bucket, slot: TideId, held_tide: bool) -> Result<FreeSlot> {
    let key = slot.key();
    let old = bucket.get_versioned(key).await?;
    match old.as_ref().map(|old| Slot::<Tide>::decode(key, old.value.clone())) {
        None | Some(Err(Error::Corrupt { .. })) => {}
        Some(intact) => return intact.map(|_| FreeSlot::Filled),
    }
    let is_large = old.as_ref().is_some_and(|old| old.value.len() as u64 > Seal::SIZE);
    let seal_copy = if held_tide { None } else { read_seal_copy(bucket, slot).await? };
    let copy = match seal_copy {
        Some((_, bytes)) => Some(bytes),
        None if held_tide || is_large => read_tide_copy(bucket, slot).await?.map(|it| it.1),
        None => None,
    };
    // This is read last, because the slot and its copy may have been swept.
    let manifest = bucket.manifest().await?.value;
    if manifest.header.tide >= slot.tide {
        return Ok(FreeSlot::Covered(manifest));
    }
    if old.is_none() {
        Error::lost(key).raise_alarm();
    }
    let Some(bytes) = copy else { return Ok(FreeSlot::Lost) };
    tracing::warn!(%key, "putting a copy into a slot that is missing or damaged");
    let is_restored = match old {
        Some(old) => bucket.swap(key, bytes, &old.revision).await?.is_some(),
        None => bucket.create_or_get(key, &bytes).await? == bytes,
    };
    Ok(if is_restored { FreeSlot::Restored } else { FreeSlot::Filled })
}
