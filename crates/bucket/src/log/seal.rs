//! The rules about seals. A seal is a fencing record, as in CORFU and Delos.
//!
//! Whoever has read a log up to a slot may put a seal in the next slot (rule L4 in
//! `docs/protocol.md`). The sealer and the owner both use create-if-absent, so the store picks one
//! winner. If the seal wins, the log has ended, and no lease is needed to stop a paused owner.
//!
//! Create-if-absent also succeeds on a key that was deleted. That has two consequences:
//!
//! - A seal must outlive its log (rule L5). Otherwise a paused owner could resume, fill the slot,
//!   and report a write as saved that nobody will read. See [`delete_seals`].
//! - A paused *sealer* can resume and put a *false seal* in a slot that was gathered and swept. So
//!   a seal is trusted only once it is *shown to be true*: a manifest that was read after the seal
//!   does not cover its slot (rule L6). See [`seal_term`].
//!
//! The bucket may also lose or replace a seal. [`check_not_fenced`] and [`check_seal_unchanged`]
//! detect that.

use std::pin::pin;

use futures::TryStreamExt;
use tidemark_crdt::{LogId, Position, Seq};

use super::chain::tides_from;
use super::copies::{read_seal_copy, store_seal_copy};
use super::{FreeSlot, Progress, PutOutcome, examine_free_slot, put_slot, read_slot};
use crate::format::{Seal, Slot, Tide, TideHeader, TideId, invariants};
use crate::{Backoff, Bucket, Error, Nonce, ObjectKey, Prefix, Result};

/// The copies of seals are listed before the copies of tides, and are few.
const MAX_LISTED_COPIES: usize = 64;
const DELETE_BACKOFF: Backoff = Backoff::from_millis(1000);

/// Whether an object of `size` bytes in a log may be a seal, intact or truncated. A larger object
/// is certainly no seal. A truncated entry can also be this small.
pub fn may_be_seal(size: u64) -> bool {
    size <= Seal::SIZE
}

/// Whether `size` is the size of an intact seal. Every intact entry is larger.
pub fn is_exactly_seal(size: u64) -> bool {
    size == Seal::SIZE
}

/// The keys in a replica's log whose objects may be seals.
async fn seals_of(bucket: &Bucket, log: LogId) -> Result<Vec<ObjectKey>> {
    let objects = bucket.list(Prefix::Log(log), usize::MAX).await?;
    Ok(objects.iter().filter(|object| may_be_seal(object.size)).map(|seal| seal.key).collect())
}

/// Deletes the seals of a replica's log, and retries until that succeeds.
///
/// A seal exists to stop the log's owner, so only the owner may call this: once it has stopped
/// acknowledging writes, and has seen a tide that retires the log. `end` is the log's last segment
/// according to the tides, if the owner knows it.
pub async fn delete_seals(bucket: &Bucket, last_saved: Position, end: Option<Seq>) {
    let log = last_saved.log;
    let mut is_checked = false;
    let mut attempt = async || {
        let seals = seals_of(bucket, log).await?;
        if !std::mem::replace(&mut is_checked, true) {
            check_end(last_saved, end, &seals);
        }
        // A truncated segment is as small as a seal, and must stay until a snapshot covers it.
        if !bucket.manifest().await?.value.header.vector.is_retired(log) {
            for &key in &seals {
                bucket.get(key).await?.map(|bytes| Seal::decode(key, &bytes)).transpose()?;
            }
        }
        bucket.delete(&seals).await
    };
    while attempt().await.is_err() {
        DELETE_BACKOFF.wait(bucket.env()).await;
    }
}

/// Raises an alarm if a log was retired at an `end` before its last saved segment, or has no seal
/// after that segment. The bucket has then lost a segment that left no evidence, or the seal that
/// should have stopped the owner.
fn check_end(last_saved: Position, end: Option<Seq>, seals: &[ObjectKey]) {
    let key = ObjectKey::Segment(last_saved);
    if end.is_some_and(|end| end < last_saved.seq) || seals.iter().all(|&seal| seal <= key) {
        let why = "the bucket lost an object of its log, which may have been retired without it";
        Error::corrupt(key, why).raise_alarm();
    }
}

/// Seals the term that a reader has followed up to `at`, and names `term` as its successor.
/// Returns whether the seal won its slot and was shown to be true. Only then may `term` store
/// tides.
///
/// The caller must have [examined](examine_free_slot) the slot, and found the end of the log there.
pub async fn seal_term(bucket: &Bucket, at: &Progress, term: Nonce) -> bool {
    // Tide readers do not check `header.owners`, and the new term copies it into its own headers.
    if let Err(error) = invariants::check_header(&at.header) {
        error.raise_alarm();
        return false;
    }
    let next = at.header.tide + 1;
    // Every seal on the way to a tide must have a copy. The previous sealer may have stopped before
    // it stored one.
    if let Some(earlier) = at.sealed_term {
        let (slot, seal) = (TideId { term: earlier, tide: next }, Seal { successor: at.term });
        let (unchanged, ()) = futures::join!(
            check_seal_unchanged(bucket, slot, seal),
            store_seal_copy(bucket, slot, seal),
        );
        if unchanged.is_err() {
            return false;
        }
    }
    let (slot, seal) = (TideId { term: at.term, tide: next }, Seal { successor: term });
    if put_slot(bucket, slot.key(), seal.encode(slot.key())).await != PutOutcome::Ours {
        return false;
    }
    // If this process was paused, the slot may have been filled and then swept or lost. The seal is
    // then false. The new term's first slot has the same number as the sealed one. So examining it
    // reads the manifest after the seal, and gives `Covered` if the seal may be false (rule L6).
    let (first_slot, ()) = futures::join!(
        examine_free_slot(bucket, &at.header, term),
        store_seal_copy(bucket, slot, seal),
    );
    matches!(first_slot, Ok(FreeSlot::End))
}

/// Fails with [`Error::Diverged`] if a slot after the snapshot, in which the chain of `last` has a
/// tide, was sealed. The seal is first put back, so that a process which starts again follows it.
///
/// A seal stops a paused gatherer only while the seal is in its slot. If the bucket loses the seal,
/// a late PUT can store a tide there, and the tides fork. The seal's copy still shows that the seal
/// came first, so the chain through the seal wins.
///
/// This is the only check of the tides that needs LIST, so nothing waits for it.
pub(super) async fn check_not_fenced(bucket: &Bucket, last: &TideHeader) -> Result<()> {
    let folded = bucket.known_manifest().map_or(0, |(known, _)| known.header.tide);
    let before = ObjectKey::SealCopy(folded, Nonce(u64::MAX));
    for copy in bucket.list_after(Prefix::Copies, before, MAX_LISTED_COPIES).await? {
        let ObjectKey::SealCopy(tide, term) = copy.key else { break };
        let (slot, key) = (TideId { term, tide }, ObjectKey::Tide(term, tide));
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

/// Halts the process if `slot`, in which it has read `seal`, now holds something else. The bucket
/// was then rolled back, and a tide in the successor's term would start a second history.
pub(super) async fn check_seal_unchanged(bucket: &Bucket, slot: TideId, seal: Seal) -> Result<()> {
    let key = slot.key();
    match read_slot::<Tide>(bucket, key).await {
        Ok(Some(Slot::Sealed(held))) if held == seal => Ok(()),
        // A missing or damaged seal is restored from its copy.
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
    use crate::format::{SendTiming, Settings};

    /// Stores the tide after `last` in `term`, and its copy.
    async fn store_next(bucket: &Bucket, last: &TideHeader, term: Nonce) -> TideHeader {
        let header = match term == last.term {
            true => TideHeader { tide: last.tide + 1, acknowledged: last.tide, ..last.clone() },
            false => last.succeeded_by(term, last.gatherer.clone()),
        };
        let bytes = Tide::encode(&header, SendTiming::default(), [].into_iter());
        bucket.put(header.id().key(), bytes.clone()).await.unwrap();
        bucket.put(ObjectKey::TideCopy(header.tide, term), bytes).await.unwrap();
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
            check_seal_unchanged(&bucket, slot, read).await.unwrap();
        }
        let covered = TideId { tide: 1, ..slot };
        bucket.put(covered.key(), other.encode(covered.key())).await.unwrap();
        check_seal_unchanged(&bucket, covered, read).await.unwrap();

        bucket.put(slot.key(), other.encode(slot.key())).await.unwrap();
        assert!(check_seal_unchanged(&bucket, slot, read).await.is_err());
        assert!(bucket.check_not_halted().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_tide_in_the_slot_of_a_lost_seal_is_not_continued() {
        let store = Arc::new(InMemory::new());
        let [on_fork, bucket] = [1, 2].map(|seed| Bucket::new(store.clone(), Env::system(seed)));
        crate::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        on_fork.manifest().await.unwrap();
        let (old_term, new_term) = (Nonce(1), Nonce(2));
        let shared = store_next(&bucket, &first, old_term).await;
        let after_seal = store_next(&bucket, &shared, new_term).await;
        let newest = store_next(&bucket, &after_seal, new_term).await;
        let late = store_next(&bucket, &shared, old_term).await;
        store_seal_copy(&bucket, late.id(), Seal { successor: new_term }).await;

        check_not_fenced(&bucket, &newest).await.unwrap();
        assert!(matches!(examine_free_slot(&bucket, &newest, new_term).await, Ok(FreeSlot::End)));
        let mut reader = crate::log::TideReader::new(on_fork.clone(), Arc::new(late.clone()));
        let _reading = on_fork.env().spawn(async move {
            loop {
                reader.next().await;
            }
        });
        let halted =
            tokio::time::timeout(std::time::Duration::from_secs(1), on_fork.halted()).await;
        assert!(matches!(halted, Ok(Error::Diverged(_))), "{halted:?}");
        let slot = read_slot::<Tide>(&bucket, late.id().key()).await.unwrap();
        assert!(matches!(slot, Some(Slot::Sealed(seal)) if seal.successor == new_term));
    }
}
