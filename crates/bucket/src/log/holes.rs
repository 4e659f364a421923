//! Telling the end of a log from a hole in it.
//!
//! A free slot normally means that nothing has been stored there yet. If the bucket has lost an
//! object, the slot looks the same, and a seal there would drop or fork all that came after it.
//! So a free slot is compared with the `evidence` in later slots. The last tide of a dead gatherer
//! has no later slot, and nor has a seal, so those are known by their `copies`.

use std::sync::Arc;

use tidemark_crdt::Position;

use super::copies::restore_slot;
use super::evidence::{LaterObjects, MAX_IN_FLIGHT};
use super::{Log, read_slot};
use crate::format::{Header, Manifest, Seal, Slot, Tide, TideId};
use crate::{Bucket, Error, Key, Nonce, Result};

/// How far after a free slot of the tides to look. Every reader does so whenever no tide comes, so
/// the probes are few. The far ones find a log that goes on after a long hole.
const TIDE_PROBE_DISTANCES: [u64; 4] = [1, 4, 16, 64];
/// Segments have no copies, so every slot that can have been in flight is probed, and these too.
const FAR_SEGMENT_PROBE_DISTANCES: [u64; 2] = [64, 256];

/// Whether the free slot at `position` once held a segment that no snapshot covers.
///
/// The last few segments of an owner that died before it heard that they were stored leave no
/// evidence.
pub async fn is_lost_segment(bucket: &Bucket, position: Position) -> Result<bool> {
    let key_of = |seq| Log::Replica(position.log).slot(seq);
    let distances = (1..=MAX_IN_FLIGHT).chain(FAR_SEGMENT_PROBE_DISTANCES).collect();
    let mut later = LaterObjects::probe(bucket, key_of, position.seq, distances).await?;
    // In this order: the segment may have been stored, or swept, since it was last asked for.
    Ok(later.show_stored().await?
        && bucket.head(Key::Segment(position)).await?.is_none()
        && !bucket.manifest().await?.value.header.vector.includes(position))
}

/// What is known about a slot of the tide log that was found free or damaged.
#[derive(Clone, Debug)]
pub enum FreeSlot {
    /// The log ends here, so the slot may be sealed.
    End,
    /// The slot has been filled since.
    Filled,
    /// The slot has just been given the tide or the seal that it had lost.
    Restored,
    /// The gatherer has copied this slot's tide, and these later ones. Nothing shows whether it
    /// stored them too, so they must be [stored](super::store_from_copies) before the term is sealed.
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
pub async fn examine_free_slot(bucket: &Bucket, last: &Header, term: Nonce) -> Result<FreeSlot> {
    let examination = Examination { bucket, last, slot: TideId { term, tide: last.tide + 1 } };
    examination.run().await.inspect_err(|error| bucket.halt_if_fatal(error))
}

/// Puts a copy into the damaged `slot`, if it can be told whether that held a tide or a seal.
pub(super) async fn examine_damaged_slot(bucket: &Bucket, slot: TideId) -> Result<FreeSlot> {
    let held_tide = later_slots(bucket, slot).await?.show_stored().await?;
    restore_slot(bucket, slot, held_tide).await
}

pub(super) async fn later_slots(
    bucket: &Bucket,
    slot: TideId,
) -> Result<LaterObjects<'_, impl Fn(u64) -> Key>> {
    let key_of = move |tide| Key::Tide(slot.term, tide);
    LaterObjects::probe(bucket, key_of, slot.tide, TIDE_PROBE_DISTANCES.into()).await
}

struct Examination<'a> {
    bucket: &'a Bucket,
    last: &'a Header,
    slot: TideId,
}

impl Examination<'_> {
    async fn run(&self) -> Result<FreeSlot> {
        let Self { bucket, last, slot } = *self;
        let (mut later, tide_copy, seal_copy, size_of_last, size, manifest) = futures::try_join!(
            later_slots(bucket, slot),
            bucket.head(Key::TideCopy(slot.tide, slot.term)),
            bucket.head(Key::SealCopy(slot.tide, slot.term)),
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
        if size_of_last.is_none_or(|size| size <= Seal::SIZE) && manifest.header.tide < last.tide {
            self.restore_last().await?;
        }
        let held_tide = later.show_stored().await?;
        if held_tide || seal_copy.is_some() {
            return restore_slot(bucket, slot, held_tide).await;
        }
        if tide_copy.is_none() {
            return Ok(FreeSlot::End);
        }
        let key_of = |tide| Key::TideCopy(tide, slot.term);
        // Any of them may be missing, and a standby that found them one by one would be late.
        let in_flight = (1..=MAX_IN_FLIGHT).collect();
        let mut copies = LaterObjects::probe(bucket, key_of, slot.tide, in_flight).await?;
        if copies.show_stored().await? {
            return restore_slot(bucket, slot, true).await;
        }
        let later_copies = copies.found().into_iter().map(|(tide, _)| TideId { tide, ..slot });
        Ok(FreeSlot::Unconfirmed([slot].into_iter().chain(later_copies).collect()))
    }

    /// Puts the tide `last` back. Without it, another process could go on from the tide before.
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
        // If the chain has gone on from that tide meanwhile, it is only lost.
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
pub(super) fn check_same_chain(known: &Header, snapshot: &Header) -> Result<()> {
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

    #[tokio::test]
    async fn every_unconfirmed_copy_is_found_at_once_although_one_between_them_is_missing() {
        let bucket = &Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        crate::init(bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let copied = [2, 4].map(|tide| TideId { tide, ..first.id() });
        for TideId { term, tide } in copied {
            let header = Header { tide, ..Header::clone(&first) };
            let bytes = Tide::encode(&header, crate::format::Pulse::default(), [].into_iter());
            bucket.put(Key::TideCopy(tide, term), bytes).await.unwrap();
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
        let last = &Header { tide: 2, ..Header::clone(&first) };
        let slot = TideId { tide: 3, ..last.id() };
        let examination = Examination { bucket, last, slot };
        assert!(matches!(examination.restore_last().await, Err(Error::Diverged(_))));

        bucket.put(slot.key(), Seal { successor: Nonce(1) }.encode(slot.key())).await.unwrap();
        examination.restore_last().await.unwrap();
    }
}
