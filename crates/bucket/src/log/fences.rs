//! Noticing that a chain of tides has passed a seal.
//!
//! A seal stops a frozen gatherer only while it is in its slot. If the bucket loses it, a late PUT
//! can put a tide there, and the tides fork. The seal's copy still shows that the seal came first,
//! so its chain wins.
//!
//! The search for such a copy is the only check of the tides that needs a listing, so nothing waits
//! for it.

use std::pin::pin;

use futures::TryStreamExt;

use super::chain::tides_from;
use super::copies::read_seal_copy;
use super::read_slot;
use crate::format::{Header, Seal, Slot, Tide, TideId};
use crate::{Bucket, Error, Folder, Key, Nonce, Result};

/// The copies of seals are listed before those of tides, and are few.
const MAX_LISTED: usize = 64;

/// Fails with [`Error::Diverged`] if a slot after the snapshot, in which the chain of `last` has a
/// tide, was sealed. The seal is first put back, so that a process which starts again follows it.
pub(super) async fn check_not_fenced(bucket: &Bucket, last: &Header) -> Result<()> {
    let folded = bucket.known_manifest().map_or(0, |(known, _)| known.header.tide);
    let before = Key::SealCopy(folded, Nonce(u64::MAX));
    for copy in bucket.list_after(Folder::Copies, before, MAX_LISTED).await? {
        let Key::SealCopy(tide, term) = copy.key else { break };
        let (slot, key) = (TideId { term, tide }, Key::Tide(term, tide));
        // A seal in a slot that the snapshot covers may be false.
        if !last.descends_from(slot) || bucket.manifest().await?.value.header.tide >= tide {
            continue;
        }
        let Some((seal, bytes)) = read_seal_copy(bucket, slot).await? else { continue };
        // A term that stored no tide has no history that must be kept.
        let mut after_seal = pin!(tides_from(bucket, TideId { term: seal.successor, tide }));
        if after_seal.try_next().await?.is_none() {
            continue;
        }
        if let Some(Slot::Filled(_)) = read_slot::<Tide>(bucket, key).await? {
            Error::lost(key).raise_alarm();
            bucket.put(key, bytes).await?;
        }
        let why = format!("the tide {key} was stored after its term was sealed");
        return Err(Error::Diverged(why));
    }
    Ok(())
}

/// Halts the process if `slot`, in which it has read `seal`, now leads elsewhere. The bucket was then
/// rolled back, and a tide in the successor's term would start a second history.
pub async fn check_seal_stands(bucket: &Bucket, slot: TideId, seal: Seal) -> Result<()> {
    let key = slot.key();
    match read_slot::<Tide>(bucket, key).await {
        Ok(Some(Slot::Sealed(held))) if held == seal => Ok(()),
        // Its copy puts that right.
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(()),
        // A seal in a slot that the snapshot covers may be false, and a late delete can remove it.
        Ok(Some(_)) if bucket.manifest().await?.value.header.tide >= slot.tide => Ok(()),
        Ok(Some(_)) => {
            let error = Error::Diverged(format!("the seal in {key} has been replaced"));
            bucket.halt_if_fatal(&error);
            Err(error)
        }
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::Env;
    use crate::format::{Pulse, Settings};
    use crate::log::{FreeSlot, examine_free_slot, store_seal_copy};

    /// Stores the tide after `last` in `term`, and its copy.
    async fn store_next(bucket: &Bucket, last: &Header, term: Nonce) -> Header {
        let header = match term == last.term {
            true => Header { tide: last.tide + 1, acknowledged: last.tide, ..last.clone() },
            false => last.succeeded_by(term, last.gatherer.clone()),
        };
        let bytes = Tide::encode(&header, Pulse::default(), [].into_iter());
        bucket.put(header.id().key(), bytes.clone()).await.unwrap();
        bucket.put(Key::TideCopy(header.tide, term), bytes).await.unwrap();
        header
    }

    #[tokio::test]
    async fn a_seal_that_was_replaced_halts_the_process_and_a_damaged_one_does_not() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        crate::init(&bucket, Settings::default()).await.unwrap();
        let slot = TideId { term: Nonce(1), tide: 2 };
        let [read, other] = [2, 3].map(|term| Seal { successor: Nonce(term) });
        for bytes in [read.encode(slot.key()), "damaged".into()] {
            bucket.put(slot.key(), bytes).await.unwrap();
            check_seal_stands(&bucket, slot, read).await.unwrap();
        }
        let covered = TideId { tide: 1, ..slot };
        bucket.put(covered.key(), other.encode(covered.key())).await.unwrap();
        check_seal_stands(&bucket, covered, read).await.unwrap();

        bucket.put(slot.key(), other.encode(slot.key())).await.unwrap();
        assert!(check_seal_stands(&bucket, slot, read).await.is_err());
        assert!(bucket.check_not_halted().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_tide_in_the_slot_of_a_lost_seal_is_not_continued() {
        let store = Arc::new(InMemory::new());
        let [misled, bucket] = [1, 2].map(|seed| Bucket::new(store.clone(), Env::system(seed)));
        crate::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        misled.manifest().await.unwrap();
        let (old_term, new_term) = (Nonce(1), Nonce(2));
        let shared = store_next(&bucket, &first, old_term).await;
        let after_seal = store_next(&bucket, &shared, new_term).await;
        let newest = store_next(&bucket, &after_seal, new_term).await;
        let late = store_next(&bucket, &shared, old_term).await;
        store_seal_copy(&bucket, late.id(), Seal { successor: new_term }).await;

        check_not_fenced(&bucket, &newest).await.unwrap();
        assert!(matches!(examine_free_slot(&bucket, &newest, new_term).await, Ok(FreeSlot::End)));
        let mut follower = crate::log::Follower::new(misled.clone(), Arc::new(late.clone()));
        let _following = misled.env().spawn(async move {
            loop {
                follower.next().await;
            }
        });
        let halted = tokio::time::timeout(std::time::Duration::from_secs(1), misled.halted()).await;
        assert!(matches!(halted, Ok(Error::Diverged(_))), "{halted:?}");
        let slot = read_slot::<Tide>(&bucket, late.id().key()).await.unwrap();
        assert!(matches!(slot, Some(Slot::Sealed(seal)) if seal.successor == new_term));
    }
}
