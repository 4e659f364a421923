//! Redundancy for the tides: second copies of tides and of the seals between terms, and restoring a
//! slot from them (rule X3 in `docs/protocol.md`).
//!
//! A tide's copy is sent together with the tide. So the copy shows what the gatherer tried to store
//! in the slot, but not that the PUT succeeded. A seal is copied only after it has won its slot.

use bytes::Bytes;
use futures::future::try_join_all;

use super::{FreeSlot, may_be_seal, put_slot};
use crate::format::{Entry, Seal, Slot, Tide, TideHeader, TideId};
use crate::{Bucket, Error, ObjectKey, Result};

/// An object that fails its checksum is read until the same bytes come twice, at most this often.
const MAX_READS: usize = 4;

/// The header and bytes of the copy of the tide `id`, if there is an intact one.
pub async fn read_tide_copy(bucket: &Bucket, id: TideId) -> Result<Option<(TideHeader, Bytes)>> {
    let decode = |bytes| Ok(TideHeader::clone(&Tide::decode(id.key(), bytes)?.header));
    read_intact(bucket, ObjectKey::TideCopy(id.tide, id.term), decode).await
}

/// The seal that won `slot`, and its bytes, if there is an intact copy of one.
pub(super) async fn read_seal_copy(bucket: &Bucket, slot: TideId) -> Result<Option<(Seal, Bytes)>> {
    let decode = |bytes: Bytes| Seal::decode(slot.key(), &bytes);
    read_intact(bucket, ObjectKey::SealCopy(slot.tide, slot.term), decode).await
}

/// The decoded object at `key` and its bytes, unless it is missing or is damaged in the bucket.
pub(super) async fn read_intact<T>(
    bucket: &Bucket,
    key: ObjectKey,
    decode: impl Fn(Bytes) -> Result<T>,
) -> Result<Option<(T, Bytes)>> {
    match read_confirmed(bucket, key, decode).await {
        Err(Error::Corrupt { .. }) => Ok(None),
        result => result,
    }
}

/// The decoded object at `key` and its bytes. Fails with [`Error::Corrupt`] only if the same
/// damaged bytes come twice and are the whole object, so that damage in transit is not mistaken for
/// damage in the bucket.
pub async fn read_confirmed<T>(
    bucket: &Bucket,
    key: ObjectKey,
    decode: impl Fn(Bytes) -> Result<T>,
) -> Result<Option<(T, Bytes)>> {
    let mut damaged = None;
    for _ in 0..MAX_READS {
        let Some(bytes) = bucket.get(key).await? else { return Ok(None) };
        match decode(bytes.clone()) {
            Ok(decoded) => return Ok(Some((decoded, bytes))),
            // Two answers can be truncated at the same place, so the size is compared too.
            Err(Error::Corrupt { .. })
                if damaged.as_ref() != Some(&bytes)
                    || bucket.head(key).await? != Some(bytes.len() as u64) =>
            {
                damaged = Some(bytes);
            }
            Err(error) => return Err(error),
        }
    }
    Err(Error::Unreachable(format!("{key} has different bytes each time that it is read")))
}

/// Returns once `seal`, which has been found in `slot`, has a copy.
pub async fn store_seal_copy(bucket: &Bucket, slot: TideId, seal: Seal) {
    put_slot(bucket, ObjectKey::SealCopy(slot.tide, slot.term), seal.encode(slot.key())).await;
}

/// Stores the copies of `tides` in those of their slots that are free, and says of each slot
/// whether it is filled now. A gatherer whose own PUTs are only slow will find its own bytes there.
pub async fn store_from_copies(bucket: &Bucket, tides: &[TideId]) -> Result<Vec<bool>> {
    let bucket = &bucket.persistent();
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
    let is_large = old.as_ref().is_some_and(|old| !may_be_seal(old.value.len() as u64));
    let seal_copy = if held_tide { None } else { read_seal_copy(bucket, slot).await? };
    let copy = match seal_copy {
        Some((_, bytes)) => Some(bytes),
        None if held_tide || is_large => read_tide_copy(bucket, slot).await?.map(|it| it.1),
        None => None,
    };
    // The manifest is read last, because the slot and its copy may have been swept meanwhile.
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use futures::FutureExt;
    use object_store::memory::InMemory;

    use super::*;
    use crate::Env;

    #[tokio::test]
    async fn two_answers_that_are_truncated_at_the_same_place_do_not_show_damage() {
        let bucket = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
        let (key, answers) = (ObjectKey::Scratch(1), Cell::new(0));
        bucket.put(key, "wh".into()).await.unwrap();
        let decode = |bytes: Bytes| {
            // From now on the store answers with the whole object.
            if answers.replace(answers.get() + 1) == 1 {
                bucket.put(key, "whole".into()).now_or_never().unwrap().unwrap();
            }
            if bytes == "whole" { Ok(()) } else { Err(Error::corrupt(key, "it is truncated")) }
        };
        assert!(read_confirmed(&bucket, key, decode).await.unwrap().is_some());
    }
}
