//! Hole detection: tells the end of the tides from a slot whose object the bucket has lost.
//!
//! A free slot normally means that nothing has been stored there yet. If the bucket has lost an
//! object, the slot looks the same, and a seal there would drop or fork all that came after it. So
//! a free slot is compared with the `evidence` in later slots. The last tide of a dead gatherer has
//! no later slot, but its copy keeps any seal out (see `copies`).

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{maybe_done, try_join5};
use tidemark_bucket::format::{Manifest, Slot, Terms, Tide, TideHeader, TideId, may_be_seal};
use tidemark_bucket::timing::EVIDENCE_WINDOW;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};

use super::evidence::{LaterObjects, later_slots};
use super::read_slot;
use super::rollback::{check_same_chain, leave_signal};
use tidemark_places::{FreeSlot, Places, read_copy, restore_slot, restore_slot_by};

/// Examines the slot that follows the tide `last` in the log of `term`, which was found free before
/// this call, and fills it if the copies show that it has lost its tide or seal.
///
/// Fails with [`Error::Diverged`] if `last` is not in the bucket's chain of tides.
pub async fn examine_free_slot(
    bucket: &Bucket,
    last: &TideHeader,
    term: Nonce,
) -> Result<FreeSlot> {
    FreeSlotCheck::new(&bucket.persistent(), last, term).run(EVIDENCE_WINDOW).await
}

/// As [`examine_free_slot`], if tides were probably in flight. It looks for their copies at once,
/// which saves a round trip.
pub async fn examine_busy_slot(
    bucket: &Bucket,
    last: &TideHeader,
    term: Nonce,
) -> Result<FreeSlot> {
    let bucket = &bucket.persistent();
    let mut check =
        FreeSlotCheck { expects_copies: true, ..FreeSlotCheck::new(bucket, last, term) };
    check.run(EVIDENCE_WINDOW).await
}

/// As [`examine_free_slot`], for a reader that will not seal the slot. It does not look for later
/// copies, which nearly every gatherer leaves when it dies. It also returns a later slot of `term`
/// that it has found free, if any.
pub(super) async fn examine_as_reader(
    bucket: &Bucket,
    last: &TideHeader,
    term: Nonce,
) -> Result<(FreeSlot, Option<TideId>)> {
    let bucket = &bucket.persistent();
    let mut check = FreeSlotCheck { is_reader: true, ..FreeSlotCheck::new(bucket, last, term) };
    Ok((check.run(0).await?, check.free_later))
}

/// Puts the copy into the damaged `slot`, unless the later slots contradict that copy.
pub(super) async fn examine_damaged_slot(bucket: &Bucket, slot: TideId) -> Result<FreeSlot> {
    let bucket = &bucket.persistent();
    let held_tide = async { later_slots(bucket, slot).await?.show_stored().await };
    restore_slot_by(bucket, slot, held_tide).await
}

/// Puts the copy into the first missing or damaged slot between the tide `last` and the next tide.
///
/// `newest` is a later tide, which the caller's process has already read. That shows that these slots
/// were filled, and no tide reader may ever come to them again.
pub async fn restore_next_tide(
    bucket: &Bucket,
    last: &TideHeader,
    newest: &TideHeader,
) -> Result<()> {
    let mut slot = TideId { term: last.term, tide: last.tide + 1 };
    let mut terms = Vec::new();
    while !terms.contains(&slot.term) {
        terms.push(slot.term);
        match read_slot::<Tide>(bucket, slot.key()).await {
            Ok(Some(Slot::Filled(_))) => break,
            Ok(Some(Slot::Sealed(seal))) => {
                slot.term = seal.successor;
                continue;
            }
            Ok(None) => {}
            Err(error @ Error::Corrupt { .. }) => error.raise_alarm(),
            Err(error) => return Err(error),
        }
        return restore_slot(bucket, slot, newest.descends_from(slot)).await.map(drop);
    }
    Ok(())
}

/// Puts the copy back into the free `slot`, if a later object shows that the slot was filled.
/// Returns `None` if nothing does. That takes one request unless the slot has a copy.
pub(super) async fn restore_if_attested(bucket: &Bucket, slot: TideId) -> Result<Option<FreeSlot>> {
    let Some(size) = bucket.head(slot.copy_key()).await? else { return Ok(None) };
    let is_tide = !may_be_seal(size);
    let is_attested = match is_tide {
        true => later_slots(bucket, slot).await?.show_stored().await?,
        false => has_successor(bucket, slot).await?,
    };
    if is_attested { restore_slot(bucket, slot, is_tide).await.map(Some) } else { Ok(None) }
}

/// Whether the copy of `slot` is a seal whose successor's term has begun. That shows that the seal
/// was in its slot, since only then does anyone write in the term that it names.
async fn has_successor(bucket: &Bucket, slot: TideId) -> Result<bool> {
    let Some((Slot::Sealed(seal), _)) = read_copy(bucket, slot).await? else { return Ok(false) };
    let first = TideId { term: seal.successor, ..slot };
    let sizes = futures::try_join!(bucket.head(first.key()), bucket.head(first.copy_key()))?;
    Ok(sizes != (None, None))
}

/// One call of [`examine_free_slot`].
struct FreeSlotCheck<'a> {
    bucket: &'a Bucket,
    last: &'a TideHeader,
    slot: TideId,
    expects_copies: bool,
    /// A reader that finds a rollback leaves a signal, since its process may be the gatherer.
    is_reader: bool,
    /// A later slot that was found free.
    free_later: Option<TideId>,
}

impl<'a> FreeSlotCheck<'a> {
    fn new(bucket: &'a Bucket, last: &'a TideHeader, term: Nonce) -> Self {
        let slot = TideId { term, tide: last.tide + 1 };
        Self { bucket, last, slot, expects_copies: false, is_reader: false, free_later: None }
    }

    /// If the slot has a tide's copy, this also probes the copies of `later_copies` more slots.
    async fn run(&mut self, later_copies: u64) -> Result<FreeSlot> {
        self.examine(later_copies).await.inspect_err(|error| self.bucket.halt_if_fatal(error))
    }

    async fn examine(&mut self, later_copies: u64) -> Result<FreeSlot> {
        let Self { bucket, last, slot, expects_copies, .. } = *self;
        let key_of = |tide| ObjectKey::TideCopy(tide, slot.term);
        // Any of the copies may be missing, and probing them one by one would delay a takeover.
        let in_flight = |is_wanted: bool| Vec::from_iter((1..=later_copies).filter(|_| is_wanted));
        let mut probes = pin!(maybe_done(try_join5(
            LaterObjects::probe(bucket, key_of, slot.tide, in_flight(expects_copies)),
            later_slots(bucket, slot),
            bucket.head(slot.copy_key()),
            bucket.head(last.id().key()),
            bucket.head(slot.key()),
        )));
        // A covered slot needs none of the probes, which take seconds on a throttled store.
        let manifest = tokio::select! {
            biased;
            never = probes.as_mut().then(|()| pending()) => never,
            manifest = self.manifest() => manifest?,
        };
        if manifest.header.tide >= slot.tide {
            return Ok(FreeSlot::Covered(manifest));
        }
        probes.as_mut().await;
        let (mut copies, mut later, copy, size_of_last, size) =
            probes.take_output().expect("they are done")?;
        self.free_later = later.first_free().map(|tide| TideId { tide, ..slot });
        if size.is_some() {
            return Ok(FreeSlot::Filled);
        }
        if size_of_last.is_none_or(may_be_seal) && manifest.header.tide < last.tide {
            self.restore_last().await?;
        }
        let has_tide_copy = copy.is_some_and(|size| !may_be_seal(size));
        let (held_tide, ()) =
            futures::try_join!(later.show_stored(), copies.probe_more(in_flight(has_tide_copy)))?;
        // That term never has a tide, and a quorum's standby seals many of its slots at once.
        if held_tide && slot.term != Terms::AFTER_HOME {
            return self.restore(true).await;
        }
        if copy.is_none() {
            return Ok(FreeSlot::End);
        }
        if !has_tide_copy && has_successor(bucket, slot).await? {
            return self.restore(false).await;
        }
        let found = copies.found().into_iter().filter(|_| has_tide_copy);
        let later_copies = found.map(|(tide, _)| TideId { tide, ..slot });
        Ok(FreeSlot::Unconfirmed([slot].into_iter().chain(later_copies).collect()))
    }

    /// Restores the slot, which a later object shows to have been filled. If someone else was
    /// faster, its 404 still does not show that the log ended there.
    async fn restore(&self, held_tide: bool) -> Result<FreeSlot> {
        Ok(match restore_slot(self.bucket, self.slot, held_tide).await? {
            FreeSlot::Filled => FreeSlot::Restored,
            other => other,
        })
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
            if self.is_reader {
                leave_signal(&Places::from(self.bucket), id.term, id.tide).await;
            }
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

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use tidemark_bucket::Env;
    use tidemark_bucket::format::Seal;

    use super::*;

    #[tokio::test]
    async fn every_unconfirmed_copy_is_found_at_once_although_one_between_them_is_missing() {
        let bucket = &Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let copied = [2, 4].map(|tide| TideId { tide, ..first.id() });
        for TideId { term, tide } in copied {
            let header = TideHeader { tide, ..TideHeader::clone(&first) };
            let bytes = Tide::encode(
                &header,
                tidemark_bucket::format::SendTiming::default(),
                [].into_iter(),
            );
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
        tidemark_bucket::init(bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let last = &TideHeader { tide: 2, ..TideHeader::clone(&first) };
        let slot = TideId { tide: 3, ..last.id() };
        let check = FreeSlotCheck::new(bucket, last, slot.term);
        assert!(matches!(check.restore_last().await, Err(Error::Diverged(_))));

        bucket.put(slot.key(), Seal { successor: Nonce(1) }.encode(slot.key())).await.unwrap();
        check.restore_last().await.unwrap();
    }
}
