//! Hole detection: tells the end of the tides from a slot whose object the bucket has lost.
//!
//! A free slot normally means that nothing has been stored there yet. If the bucket has lost an
//! object, the slot looks the same, and a seal there would drop or fork all that came after it. So
//! a free slot is compared with the `evidence` in later slots. A seal, and the last tide of a dead
//! gatherer, have no later slot. Only their `copies` show that they were stored.

use std::sync::Arc;

use super::copies::restore_slot;
use super::evidence::LaterObjects;
use super::{may_be_seal, read_slot};
use crate::format::{Manifest, Slot, Tide, TideHeader, TideId};
use crate::timing::EVIDENCE_WINDOW;
use crate::{Bucket, Error, Nonce, ObjectKey, Result};

/// Which slots after a free slot of the tides are probed. Every reader probes them whenever no tide
/// comes, so they are few. The far probes find a log that continues after a long hole.
const TIDE_PROBE_DISTANCES: [u64; 4] = [1, 4, 16, 64];

/// What is known about a slot of the tide log that was found free or damaged.
#[derive(Clone, Debug)]
pub enum FreeSlot {
    /// The log ends here, so the slot may be sealed.
    End,
    /// The slot has been filled since.
    Filled,
    /// The slot has just been given the tide or the seal that it had lost.
    Restored,
    /// The gatherer has stored copies of these tides, of which the first is for this slot. Nothing
    /// shows whether it stored the tides themselves, so they must be
    /// [stored](super::store_from_copies) before the term is sealed.
    Unconfirmed(Vec<TideId>),
    /// This manifest covers the slot, so it may have been swept.
    Covered(Arc<Manifest>),
    /// The slot was filled, and no copy can replace what it held.
    Lost,
}

/// Examines the slot that follows the tide `last` in the log of `term`, which was found free before
/// this call, and fills it if the copies show that it has lost its tide or seal.
///
/// Fails with [`Error::Diverged`] if `last` is not in the bucket's chain of tides.
pub async fn examine_free_slot(
    bucket: &Bucket,
    last: &TideHeader,
    term: Nonce,
) -> Result<FreeSlot> {
    let bucket = &bucket.persistent();
    let check = FreeSlotCheck { bucket, last, slot: TideId { term, tide: last.tide + 1 } };
    check.run().await.inspect_err(|error| bucket.halt_if_fatal(error))
}

/// Puts a copy into the damaged `slot`, if the evidence shows whether the slot held a tide or a
/// seal.
pub(super) async fn examine_damaged_slot(bucket: &Bucket, slot: TideId) -> Result<FreeSlot> {
    let bucket = &bucket.persistent();
    let held_tide = later_slots(bucket, slot).await?.show_stored().await?;
    restore_slot(bucket, slot, held_tide).await
}

/// Probes a few of the slots after `slot`, in the same term.
pub(super) async fn later_slots(
    bucket: &Bucket,
    slot: TideId,
) -> Result<LaterObjects<'_, impl Fn(u64) -> ObjectKey>> {
    let key_of = move |tide| ObjectKey::Tide(slot.term, tide);
    LaterObjects::probe(bucket, key_of, slot.tide, TIDE_PROBE_DISTANCES.into()).await
}

/// One call of [`examine_free_slot`].
struct FreeSlotCheck<'a> {
    bucket: &'a Bucket,
    last: &'a TideHeader,
    slot: TideId,
}

impl FreeSlotCheck<'_> {
    async fn run(&self) -> Result<FreeSlot> {
        let Self { bucket, last, slot } = *self;
        let (mut later, tide_copy, seal_copy, size_of_last, size, manifest) = futures::try_join!(
            later_slots(bucket, slot),
            bucket.head(ObjectKey::TideCopy(slot.tide, slot.term)),
            bucket.head(ObjectKey::SealCopy(slot.tide, slot.term)),
            bucket.head(last.id().key()),
            bucket.head(slot.key()),
            self.manifest(),
        )?;
        if manifest.header.tide >= slot.tide {
            return Ok(FreeSlot::Covered(manifest));
        }
        if size.is_some() {
            return Ok(FreeSlot::Filled);
        }
        if size_of_last.is_none_or(may_be_seal) && manifest.header.tide < last.tide {
            self.restore_last().await?;
        }
        let examine_copies = async {
            let key_of = |tide| ObjectKey::TideCopy(tide, slot.term);
            // Any of the copies may be missing, and probing them one by one would delay a takeover.
            let in_flight = (1..=EVIDENCE_WINDOW).filter(|_| tide_copy.is_some()).collect();
            let mut copies = LaterObjects::probe(bucket, key_of, slot.tide, in_flight).await?;
            Ok((copies.show_stored().await?, copies.found()))
        };
        let (held_tide, (copies_show_tide, later_copies)) =
            futures::try_join!(later.show_stored(), examine_copies)?;
        if held_tide || seal_copy.is_some() {
            return restore_slot(bucket, slot, held_tide).await;
        }
        if tide_copy.is_none() {
            return Ok(FreeSlot::End);
        }
        if copies_show_tide {
            return restore_slot(bucket, slot, true).await;
        }
        let later_copies = later_copies.into_iter().map(|(tide, _)| TideId { tide, ..slot });
        Ok(FreeSlot::Unconfirmed([slot].into_iter().chain(later_copies).collect()))
    }

    /// Restores the tide `last`. Without it, another process could continue from the tide before.
    async fn restore_last(&self) -> Result<()> {
        let (id, key) = (self.last.id(), self.last.id().key());
        if let FreeSlot::Restored | FreeSlot::Covered(_) =
            restore_slot(self.bucket, id, true).await?
        {
            return Ok(());
        }
        let is_gone = match read_slot::<Tide>(self.bucket, key).await {
            Ok(Some(Slot::Filled(_))) | Err(Error::Corrupt { .. }) => false,
            Ok(Some(Slot::Sealed(_)) | None) => true,
            Err(error) => return Err(error),
        };
        // If the next slot has been filled meanwhile, the tide is lost but the history has not
        // forked.
        if is_gone
            && self.bucket.head(self.slot.key()).await?.is_none()
            && self.manifest().await?.header.tide < id.tide
        {
            return Err(Error::Diverged(format!(
                "the tide {key} is gone, and no snapshot covers it"
            )));
        }
        Ok(())
    }

    async fn manifest(&self) -> Result<Arc<Manifest>> {
        let manifest = self.bucket.manifest().await?.value;
        check_same_chain(self.last, &manifest.header).map(|()| manifest)
    }
}

/// Fails if the tide `known` and the last tide of the bucket's snapshot are in different chains.
pub(super) fn check_same_chain(known: &TideHeader, snapshot: &TideHeader) -> Result<()> {
    if !known.diverges_from(snapshot) {
        return Ok(());
    }
    let (known, snapshot) = (known.id().key(), snapshot.id().key());
    Err(Error::Diverged(format!("its snapshot ends at {snapshot}, in another chain than {known}")))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::Env;
    use crate::format::Seal;

    #[tokio::test]
    async fn every_unconfirmed_copy_is_found_at_once_although_one_between_them_is_missing() {
        let bucket = &Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        crate::init(bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let copied = [2, 4].map(|tide| TideId { tide, ..first.id() });
        for TideId { term, tide } in copied {
            let header = TideHeader { tide, ..TideHeader::clone(&first) };
            let bytes = Tide::encode(&header, crate::format::SendTiming::default(), [].into_iter());
            bucket.put(ObjectKey::TideCopy(tide, term), bytes).await.unwrap();
        }
        let found = examine_free_slot(bucket, &first, first.term).await;
        assert!(
            matches!(&found, Ok(FreeSlot::Unconfirmed(tides)) if *tides == copied),
            "{found:?}"
        );
    }

    #[tokio::test]
    async fn a_lost_last_tide_means_another_history_only_while_the_next_slot_is_still_free() {
        let bucket = &Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        crate::init(bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let last = &TideHeader { tide: 2, ..TideHeader::clone(&first) };
        let slot = TideId { tide: 3, ..last.id() };
        let check = FreeSlotCheck { bucket, last, slot };
        assert!(matches!(check.restore_last().await, Err(Error::Diverged(_))));

        bucket.put(slot.key(), Seal { successor: Nonce(1) }.encode(slot.key())).await.unwrap();
        check.restore_last().await.unwrap();
    }
}
