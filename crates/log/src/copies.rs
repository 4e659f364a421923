//! Redundancy for the tides: each slot of a term's log has a copy, which is stored first (rule X3 in
//! `docs/protocol.md`).
//!
//! Tides and seals compete for the same copy's key, and whoever wants a slot puts the winner of the
//! copy there ([`claim_slot`]). So a slot that the bucket has lost can only be filled with the same
//! bytes again.
//!
//! - A copy without its slot is normal: each is one for a round trip, and for longer if its writer
//!   dies. Only a later object shows that the slot was filled.
//! - If the two differ, the slot decides. The copy may have been lost, or swept and then taken by
//!   a false seal.

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Slot, Tide, TideHeader, TideId};
use tidemark_bucket::{Bucket, Error, Result, read_confirmed};

use super::{PUT_BACKOFF, PutOutcome, put_slot_reporting};
use tidemark_places::{read_copy, read_intact};

/// Tries to put a tide or a seal in `slot`, and retries until the slot is filled. Returns `true`
/// only if it holds `bytes`. Calls `on_failure` before each retry.
pub async fn claim_slot(
    bucket: &Bucket,
    slot: TideId,
    bytes: Bytes,
    on_failure: impl Fn(),
) -> bool {
    let winner = settle_copy(bucket, slot, &bytes, &on_failure).await;
    let is_ours = winner.as_ref().is_none_or(|winner| *winner == bytes);
    fill_slot(bucket, slot, winner, bytes, on_failure).await && is_ours
}

/// Puts the `winner` of the copy in `slot`, or `bytes` if the copy is damaged. Returns whether the
/// slot holds what was put.
pub(super) async fn fill_slot(
    bucket: &Bucket,
    slot: TideId,
    winner: Option<Bytes>,
    bytes: Bytes,
    on_failure: impl Fn(),
) -> bool {
    let (is_copy_damaged, bytes) = (winner.is_none(), winner.unwrap_or(bytes));
    let outcome = put_slot_reporting(bucket, slot.key(), bytes.clone(), on_failure).await;
    if outcome == PutOutcome::Ours && is_copy_damaged {
        // The slot would have no copy. Worse, the damaged one may have had other bytes, and would be
        // taken for the slot's if it became readable again.
        while !Box::pin(replace_copy(bucket, slot, &bytes)).await.unwrap_or(false) {
            PUT_BACKOFF.wait(bucket.env()).await;
        }
    }
    outcome == PutOutcome::Ours
}

/// Replaces the copy of `slot` with `bytes`, unless it has been swept. Returns `false` if the copy
/// has changed meanwhile, as when a rival has [stored it again](rewrite_damaged_copy).
async fn replace_copy(bucket: &Bucket, slot: TideId, bytes: &Bytes) -> Result<bool> {
    let Some(old) = bucket.get_versioned(slot.copy_key()).await? else { return Ok(true) };
    let swapped = bucket.swap(slot.copy_key(), bytes.clone(), &old.revision).await?;
    Ok(swapped.is_some() || old.value == bytes)
}

/// As [`offer_copy`], and retries until it succeeds.
pub(super) async fn settle_copy(
    bucket: &Bucket,
    slot: TideId,
    bytes: &Bytes,
    on_failure: impl Fn(),
) -> Option<Bytes> {
    loop {
        match offer_copy(bucket, slot, bytes).await {
            Ok(winner) => return winner,
            Err(error) => tracing::debug!(key = %slot.copy_key(), %error, "retrying a copy's PUT"),
        }
        on_failure();
        PUT_BACKOFF.wait(bucket.env()).await;
    }
}

/// Offers `bytes` as the copy of `slot`, and returns what the caller may then put in the slot.
pub async fn claim_copy(bucket: &Bucket, slot: TideId, bytes: &Bytes) -> Result<Bytes> {
    Ok(offer_copy(bucket, slot, bytes).await?.unwrap_or_else(|| bytes.clone()))
}

/// Offers `bytes` as the copy of `slot`, and returns the winner, unless the copy is damaged.
async fn offer_copy(bucket: &Bucket, slot: TideId, bytes: &Bytes) -> Result<Option<Bytes>> {
    let (key, decode) = (slot.copy_key(), |bytes| Slot::<Tide>::decode(slot.key(), bytes));
    let held = bucket.create_or_get(key, bytes).await?;
    if held == bytes || decode(held.clone()).is_ok() {
        return Ok(Some(held));
    }
    match read_confirmed(bucket, key, decode).await {
        Ok(Some((_, held))) => Ok(Some(held)),
        Ok(None) => Err(Error::Gone(key)),
        // The copy is damaged in the bucket, so the slot alone picks the winner.
        Err(Error::Corrupt { .. }) => Box::pin(rewrite_damaged_copy(bucket, slot)).await,
        Err(error) => Err(error),
    }
}

/// Stores the damaged copy of a free `slot` again as it reads now, so that it stays unreadable. The
/// slot's winner may die before it replaces the copy, whose old contents must never be taken for
/// the slot's. Returns the copy if it is intact by now.
async fn rewrite_damaged_copy(bucket: &Bucket, slot: TideId) -> Result<Option<Bytes>> {
    let key = slot.copy_key();
    let (copy, size) = futures::try_join!(bucket.get_versioned(key), bucket.head(slot.key()))?;
    let copy = copy.ok_or(Error::Gone(key))?;
    if Slot::<Tide>::decode(slot.key(), copy.value.clone()).is_ok() {
        return Ok(Some(copy.value));
    }
    // If the swap fails, another process has already replaced those contents.
    if size.is_none() {
        bucket.swap(key, copy.value, &copy.revision).await?;
    }
    Ok(None)
}

/// The header and bytes of the copy of the slot `id`, if that is an intact tide.
pub async fn read_tide_copy(bucket: &Bucket, id: TideId) -> Result<Option<(TideHeader, Bytes)>> {
    Ok(match read_copy(bucket, id).await? {
        Some((Slot::Filled(tide), bytes)) => Some((TideHeader::clone(&tide.header), bytes)),
        _ => None,
    })
}

/// Stores the copies of `slots` in those that are free, and returns what each holds now, if that is
/// intact. A process whose own PUTs are only slow will find its own bytes there.
pub async fn store_from_copies(
    bucket: &Bucket,
    slots: &[TideId],
) -> Result<Vec<Option<Slot<Tide>>>> {
    let bucket = &bucket.persistent();
    let store = |&id: &TideId| async move {
        let decode = |bytes| Slot::<Tide>::decode(id.key(), bytes);
        match futures::try_join!(read_intact(bucket, id.key(), decode), read_copy(bucket, id))? {
            (None, Some((_, bytes))) => {
                Ok(decode(bucket.create_or_get(id.key(), &bytes).await?).ok())
            }
            (held, _) => Ok(held.map(|(held, _)| held)),
        }
    };
    try_join_all(slots.iter().map(store)).await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::format::Seal;
    use tidemark_bucket::{Env, Nonce};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_winner_of_a_slot_replaces_a_damaged_copy_that_a_rival_stores_again() {
        let store = Arc::new(InMemory::new());
        let round_trip = Duration::from_millis(20);
        let slow = ThrottleConfig { wait_put_per_call: round_trip, ..ThrottleConfig::default() };
        let winner = Arc::new(ThrottledStore::new(store.clone(), slow));
        let (winner, rival) =
            (Bucket::local(winner, Env::system(0)), Bucket::local(store, Env::system(1)));
        let slot = TideId { term: Nonce(1), tide: 2 };
        let seal = Seal { successor: Nonce(7) }.encode(slot.key());
        let store_damaged = || rival.put(slot.copy_key(), "damaged".into());
        store_damaged().await.unwrap();
        // The rival's PUT lands between the winner's read of the copy and its swap.
        let (is_filled, _) =
            futures::join!(fill_slot(&winner, slot, None, seal.clone(), || ()), async {
                tokio::time::sleep(round_trip * 3 / 2).await;
                store_damaged().await.unwrap()
            });
        assert!(is_filled);
        assert_eq!(rival.get(slot.copy_key()).await.unwrap(), Some(seal));
    }
}
