//! Telling the end of a log from a hole in it.
//!
//! A free slot normally means that nothing has been stored there yet. If the bucket has lost an
//! object, the slot looks the same, and a seal there would drop or fork all that came after it.
//!
//! A later object alone proves nothing, because a log has several PUTs in flight and its owner may
//! have died between them. So each entry says which earlier slots its owner knew to be stored.
//! The last tide of a dead gatherer has no later entry, so every tide is also stored a second time.

use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_crdt::Position;

use super::copies::{TideCopy, read_tide_copy, restore};
use super::fences::check_not_fenced;
use super::read_slot;
use crate::format::{Header, Manifest, Seal, Segment, Slot, Tide, TideId};
use crate::{Bucket, Error, Folder, Key, Nonce, Result};

/// More objects than any log has in flight, so that the last of them knows about the first.
const MAX_EXAMINED: usize = 64;

/// Whether the free slot at `position` once held a segment that no snapshot covers.
///
/// The last few segments of an owner that died before it heard that they were stored leave no
/// evidence.
pub async fn is_lost_segment(bucket: &Bucket, position: Position) -> Result<bool> {
    let key = Key::Segment(position);
    let later = bucket.list_after(Folder::Log(position.log), key, MAX_EXAMINED).await?;
    for object in later.iter().rev() {
        let was_stored = match read_slot::<Segment>(bucket, object.key).await {
            Ok(Some(Slot::Filled(segment))) => segment.acknowledged >= position.seq,
            // Whoever seals a log has read every slot before the seal.
            Ok(Some(Slot::Sealed(_))) => true,
            Ok(None) | Err(Error::Corrupt { .. }) => continue,
            Err(error) => return Err(error),
        };
        // In this order: the segment may have been stored, or swept, since it was last asked for.
        return Ok(was_stored
            && bucket.head(key).await?.is_none()
            && !bucket.manifest().await?.value.header.vector.includes(position));
    }
    Ok(false)
}

/// What is known about a slot of the tide log that was found free.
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
    /// A tide was stored here, and both it and its copy are lost.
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

/// What a slot of the tide log holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Tide,
    /// A seal, or nothing.
    NoTide,
    Damaged,
}

impl Content {
    fn may_be_tide(self) -> bool {
        self != Self::NoTide
    }
}

struct Examination<'a> {
    bucket: &'a Bucket,
    last: &'a Header,
    slot: TideId,
}

impl Examination<'_> {
    async fn run(&self) -> Result<FreeSlot> {
        let Self { bucket, last, slot } = *self;
        let before_slot = Key::TideCopy(last.tide, Nonce(u64::MAX));
        let (copies, holder_of_last, is_filled, manifest) = futures::try_join!(
            bucket.list_after(Folder::Copies, before_slot, MAX_EXAMINED),
            self.content(last.id()),
            self.is_filled(),
            self.manifest(),
        )?;
        if manifest.header.tide >= slot.tide {
            return Ok(FreeSlot::Covered(manifest));
        }
        let copies = TideCopy::among(&copies);
        check_not_fenced(bucket, last, &manifest.header, &copies).await?;
        if is_filled {
            return Ok(FreeSlot::Filled);
        }
        if !holder_of_last.may_be_tide() && manifest.header.tide < last.tide {
            self.restore_last().await?;
        }
        if copies.is_empty() {
            return Ok(FreeSlot::End);
        }
        self.judge_by(&copies).await
    }

    async fn judge_by(&self, copies: &[TideCopy]) -> Result<FreeSlot> {
        let (mut was_stored, mut missing) = (false, None);
        let headers = newest_of_each_term(copies).into_iter().map(|copy| copy.header(self.bucket));
        for header in try_join_all(headers).await?.into_iter().flatten() {
            if header.conflicts_with(self.last.id()) {
                continue;
            }
            was_stored |= header.acknowledged >= self.slot.tide;
            // A tide that is stored in this slot of another term was reached through a seal here.
            let successor = header.term_of(self.slot.tide).filter(|&term| term != self.slot.term);
            if let Some(successor) = successor
                && self.content(TideId { term: successor, ..self.slot }).await? == Content::Tide
            {
                missing = Some(Seal { successor }.encode(self.slot.key()));
                was_stored = true;
                break;
            }
        }
        let is_copied = copies.iter().any(|copy| copy.id == self.slot);
        if !was_stored {
            let of_this_term = copies.iter().map(|it| it.id).filter(|id| id.term == self.slot.term);
            let unconfirmed = is_copied.then(|| FreeSlot::Unconfirmed(of_this_term.collect()));
            return Ok(unconfirmed.unwrap_or(FreeSlot::End));
        }
        if missing.is_none() {
            missing = read_tide_copy(self.bucket, self.slot).await?.map(|(_, bytes)| bytes);
        }
        // In this order, and after the evidence: the slot may have been filled, and then swept.
        if self.is_filled().await? {
            return Ok(FreeSlot::Filled);
        }
        let manifest = self.manifest().await?;
        if manifest.header.tide >= self.slot.tide {
            return Ok(FreeSlot::Covered(manifest));
        }
        Error::lost(self.slot.key()).raise_alarm();
        let Some(bytes) = missing else { return Ok(FreeSlot::Lost) };
        restore(self.bucket, self.slot.key(), bytes).await.map(|()| FreeSlot::Restored)
    }

    /// Puts the tide `last` back. Without it, another process could go on from the tide before.
    async fn restore_last(&self) -> Result<()> {
        let (id, key) = (self.last.id(), self.last.id().key());
        let copy = read_tide_copy(self.bucket, id).await?;
        if self.manifest().await?.header.tide >= id.tide {
            return Ok(());
        }
        let has_copy = copy.is_some();
        if let Some((_, bytes)) = copy {
            Error::lost(key).raise_alarm();
            restore(self.bucket, key, bytes).await?;
        }
        if self.content(id).await?.may_be_tide() || self.manifest().await?.header.tide >= id.tide {
            return Ok(());
        }
        if has_copy && !matches!(read_slot::<Tide>(self.bucket, key).await?, Some(Slot::Sealed(_)))
        {
            return Err(Error::Unreachable(format!("{key} was lost again after it was put back")));
        }
        Err(Error::Diverged(format!("the tide {key} is gone, and no snapshot covers it")))
    }

    async fn is_filled(&self) -> Result<bool> {
        Ok(self.bucket.head(self.slot.key()).await?.is_some())
    }

    async fn content(&self, id: TideId) -> Result<Content> {
        match self.bucket.head(id.key()).await? {
            None => return Ok(Content::NoTide),
            Some(size) if size > Seal::SIZE => return Ok(Content::Tide),
            Some(_) => {}
        }
        // The size alone does not tell a seal from a truncated tide.
        match read_slot::<Tide>(self.bucket, id.key()).await {
            Ok(Some(Slot::Filled(_))) => Ok(Content::Tide),
            Ok(Some(Slot::Sealed(_)) | None) => Ok(Content::NoTide),
            Err(Error::Corrupt { .. }) => Ok(Content::Damaged),
            Err(error) => Err(error),
        }
    }

    async fn manifest(&self) -> Result<Arc<Manifest>> {
        let manifest = self.bucket.manifest().await?.value;
        check_same_chain(self.last, &manifest.header).map(|()| manifest)
    }
}

pub(super) fn newest_of_each_term(copies: &[TideCopy]) -> Vec<TideCopy> {
    let mut newest: Vec<TideCopy> = Vec::new();
    for &copy in copies.iter().rev() {
        if newest.iter().all(|other| other.id.term != copy.id.term) {
            newest.push(copy);
        }
    }
    newest
}

/// Fails if the tide `known` and the last tide of the bucket's snapshot are in different chains.
pub(super) fn check_same_chain(known: &Header, snapshot: &Header) -> Result<()> {
    if !known.diverges_from(snapshot) {
        return Ok(());
    }
    let (known, snapshot) = (known.id().key(), snapshot.id().key());
    Err(Error::Diverged(format!("its snapshot ends at {snapshot}, in another chain than {known}")))
}
