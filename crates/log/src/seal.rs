//! The rules about seals. A seal is a fencing record, as in CORFU and Delos.
//!
//! Whoever has read a log up to a slot may put a seal in the next slot (rule L4 in
//! `docs/protocol.md`). The sealer and the owner both use create-if-absent, so the store picks one
//! winner. If the seal wins, the log has ended, and no lease is needed to stop a paused owner.
//!
//! Create-if-absent also succeeds on a key that was deleted. That has two consequences:
//!
//! - A seal must outlive its log (rule L5). Otherwise a paused owner could resume, fill the slot,
//!   and report a write as saved that nobody will read. See `delete_seals`.
//! - A paused *sealer* can resume and put a *false seal* in a slot that was gathered and swept. So
//!   a seal is trusted only once it is *shown to be true*: a manifest that was read after the seal
//!   does not cover its slot (rule L6). See [`seal_term`].
//!
//! A replica's log survives the loss of a seal because it has two (see `overlap`).
//! The seal of a term survives a loss through its copy (see `copies`). A rollback can undo a seal,
//! or let one in where a tide was. [`check_seal_unchanged`] and [`check_not_fenced`] detect that.

use std::pin::pin;

use futures::FutureExt;
use futures::future::{Either, select};
use tidemark_bucket::format::{Seal, Slot, Tide, TideHeader, TideId, invariants, may_be_seal};
use tidemark_bucket::{Backoff, Bucket, Error, Nonce, ObjectKey, Prefix, Result};
use tidemark_crdt::{LogId, Position, Seq};

use super::copies::{fill_slot, settle_copy};
use super::{FreeSlot, Progress, examine_free_slot, put_slot, read_slot};

/// The search for a seal covers this many of the latest tides, so that one short listing is enough.
const MAX_SEARCHED_TIDES: u64 = 512;
/// That listing has room for this many copies of tides that lost their slots.
const MAX_OTHER_COPIES: u64 = 64;
/// A seal whose term never begins costs another takeover, so the manifest's swap is repeated.
const MAX_MARK_ATTEMPTS: usize = 4;
const MARK_BACKOFF: Backoff = Backoff::from_millis(200);
pub(super) const DELETE_BACKOFF: Backoff = Backoff::from_millis(1000);

/// Whether `size` is the size of an intact seal. Every intact entry is larger.
pub fn is_exactly_seal(size: u64) -> bool {
    size == Seal::SIZE
}

/// The keys in a replica's log whose objects may be seals.
async fn seals_of(bucket: &Bucket, log: LogId) -> Result<Vec<ObjectKey>> {
    let objects = bucket.list(Prefix::Log(log), usize::MAX).await?;
    Ok(objects.iter().filter(|object| may_be_seal(object.size)).map(|seal| seal.key).collect())
}

/// See [`SegmentWriter::delete_seals`](super::SegmentWriter::delete_seals).
pub(super) async fn delete_seals(bucket: &Bucket, last_saved: Position, end: Option<Seq>) {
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

/// Deletes the seals of `log` in one place of a quorum. A truncated segment is as small as a seal, and
/// must stay until a snapshot covers it.
pub(super) async fn delete_seals_once(place: &Bucket, log: LogId) -> Result<()> {
    let mut seals = Vec::new();
    for key in seals_of(place, log).await? {
        if place.get(key).await?.is_some_and(|bytes| Seal::decode(key, &bytes).is_ok()) {
            seals.push(key);
        }
    }
    place.delete(&seals).await
}

/// Raises an alarm if a log was retired at an `end` before its last saved segment, or its last seal
/// leaves no room for another after that segment. The bucket has then lost both objects of a segment, or both seals.
fn check_end(last_saved: Position, end: Option<Seq>, seals: &[ObjectKey]) {
    let key = ObjectKey::Segment(last_saved);
    let next = ObjectKey::Segment(last_saved.next());
    if end.is_some_and(|end| end < last_saved.seq) || seals.iter().all(|&seal| seal <= next) {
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
    seal_watched_term(bucket, at, term, std::future::ready(false)).await
}

/// As [`seal_term`], but the manifest's swap is given up if `rules_out_rollback` says so (rule X6d).
pub async fn seal_watched_term(
    bucket: &Bucket,
    at: &Progress,
    term: Nonce,
    rules_out_rollback: impl Future<Output = bool>,
) -> bool {
    // Tide readers do not check `header.owners`, and the new term copies it into its own headers.
    if let Err(error) = invariants::check_header(&at.header) {
        error.raise_alarm();
        return false;
    }
    let next = at.header.tide + 1;
    if let Some(earlier) = at.sealed_term {
        let (slot, seal) = (TideId { term: earlier, tide: next }, Seal { successor: at.term });
        let (checked, copy) = futures::join!(
            check_seal_unchanged(bucket, slot, seal),
            bucket.get_versioned(slot.copy_key())
        );
        if checked.is_err() {
            return false;
        }
        // That seal's term has no tide, so its writer may have died before it replaced a damaged
        // copy. The copy may have been another tide's, and must not become readable again.
        let bytes = seal.encode(slot.key());
        if let Some(copy) = copy.ok().flatten().filter(|copy| copy.value != bytes) {
            bucket.swap(slot.copy_key(), bytes, &copy.revision).await.ok();
        }
    }
    let (slot, seal) = (TideId { term: at.term, tide: next }, Seal { successor: term });
    let bytes = seal.encode(slot.key());
    let prepared = bucket.env().spawn(bucket.clone().prepare_takeover());
    let winner = settle_copy(bucket, slot, &bytes, || ()).await;
    if let Some(other) = winner.clone().filter(|winner| *winner != bytes) {
        put_slot(bucket, slot.key(), other).await;
        return false;
    }
    // If this process was paused, the slot may have been filled and then swept. The seal is then
    // false. The new term's first slot has the same number as the sealed one. So examining it
    // reads the manifest after the slot, and gives `Covered` if the seal may be false (rule L6).
    let is_true = async {
        fill_slot(bucket, slot, winner, bytes, || ()).await
            && matches!(examine_free_slot(bucket, &at.header, term).await, Ok(FreeSlot::End))
    };
    // The seal's copy already fails a compactor's check, so the manifest need not wait for the slot.
    let first = TideId { term, tide: next };
    let is_marked = async {
        prepared.await;
        mark_takeover(bucket, first).await
    };
    let is_safe = async {
        match select(pin!(is_marked), pin!(rules_out_rollback)).await {
            Either::Left((is_marked, rules_out_rollback)) => is_marked || rules_out_rollback.await,
            Either::Right((is_ruled_out, is_marked)) => is_ruled_out || is_marked.await,
        }
    };
    let is_true = is_true.map(|holds| holds.then_some(()).ok_or(()));
    futures::try_join!(is_true, is_safe.map(Ok)) == Ok(((), true))
}

/// Changes the manifest's revision, unless it covers the `first` tide of the new term (rule X6).
/// Returns whether it did.
///
/// After a rollback, a compactor's swap may be on its way with tides that the seal has cut off. It
/// would replace the new term's history. Now it fails, and the compactor checks its tides again.
async fn mark_takeover(bucket: &Bucket, first: TideId) -> bool {
    for _ in 0..MAX_MARK_ATTEMPTS {
        match bucket.mark_takeover(first).await {
            Err(Error::Unreachable(_)) => MARK_BACKOFF.wait(bucket.env()).await,
            marked => return marked.unwrap_or(false),
        }
    }
    false
}

/// Fails with [`Error::Diverged`] if a slot after the snapshot, in which the chain of `last` has a
/// tide, now holds a seal. The bucket was then rolled back, and another chain begins there.
///
/// The copies only say which slots to read. This needs LIST, so nothing waits for it.
pub(super) async fn check_not_fenced(bucket: &Bucket, last: &TideHeader) -> Result<()> {
    let folded = bucket.known_manifest().map_or(0, |(known, _)| known.header.tide);
    let after = folded.max(last.tide.saturating_sub(MAX_SEARCHED_TIDES));
    let before = ObjectKey::TideCopy(after, Nonce(u64::MAX));
    let limit = last.tide.saturating_sub(after) + MAX_OTHER_COPIES;
    for copy in bucket.list_after(Prefix::Copies, before, limit as usize).await? {
        let ObjectKey::TideCopy(tide, term) = copy.key else { continue };
        let slot = TideId { term, tide };
        // A seal in a slot that the snapshot covers may be false, so the manifest is read last.
        if may_be_seal(copy.size)
            && last.descends_from(slot)
            && let Some(Slot::Sealed(_)) = read_slot::<Tide>(bucket, slot.key()).await?
            && bucket.manifest().await?.value.header.tide < tide
        {
            return Err(Error::Diverged(format!("a seal has replaced the tide {}", slot.key())));
        }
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
    use tidemark_bucket::Env;
    use tidemark_bucket::format::{SendTiming, Settings};

    use super::*;
    use crate::claim_slot;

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
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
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

    #[tokio::test]
    async fn a_seal_shows_another_chain_only_if_it_is_in_the_slot() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let second = store_next(&bucket, &first, Nonce(1)).await;
        let last = store_next(&bucket, &second, Nonce(1)).await;
        let seal = Seal { successor: Nonce(2) }.encode(second.id().key());

        bucket.put(second.id().copy_key(), seal.clone()).await.unwrap();
        check_not_fenced(&bucket, &last).await.unwrap();
        bucket.put(second.id().key(), seal).await.unwrap();
        assert!(matches!(check_not_fenced(&bucket, &last).await, Err(Error::Diverged(_))));
    }

    #[tokio::test]
    async fn a_lost_slot_gets_the_same_bytes_again_and_a_damaged_copy_blocks_nobody() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let slot = TideId { term: Nonce(1), tide: 2 };
        let [first, second] = [2, 3].map(|term| Seal { successor: Nonce(term) }.encode(slot.key()));
        assert!(claim_slot(&bucket, slot, first.clone(), || ()).await);
        bucket.delete(&[slot.key()]).await.unwrap();
        assert!(!claim_slot(&bucket, slot, second.clone(), || ()).await);
        assert_eq!(bucket.get(slot.key()).await.unwrap(), Some(first));

        bucket.put(slot.copy_key(), "damaged".into()).await.unwrap();
        assert!(!claim_slot(&bucket, slot, second.clone(), || ()).await);
        bucket.delete(&[slot.key()]).await.unwrap();
        assert!(claim_slot(&bucket, slot, second, || ()).await);
    }

    #[tokio::test]
    async fn the_successor_of_a_standby_that_died_replaces_the_damaged_copy_of_its_seal() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let slot = TideId { tide: 2, ..first.id() };
        let seal = Seal { successor: Nonce(2) }.encode(slot.key());
        bucket.put(slot.copy_key(), "damaged".into()).await.unwrap();
        bucket.put(slot.key(), seal.clone()).await.unwrap();

        let at = crate::TideReader::new(bucket.clone(), first).progress().borrow().clone();
        let at = Progress { term: Nonce(2), sealed_term: Some(slot.term), ..at };
        assert!(seal_term(&bucket, &at, Nonce(3)).await);
        assert_eq!(bucket.get(slot.copy_key()).await.unwrap(), Some(seal));
    }

    #[tokio::test]
    async fn whoever_wins_a_slot_replaces_its_damaged_copy() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let slot = TideId { term: Nonce(1), tide: 2 };
        let seal = Seal { successor: Nonce(2) }.encode(slot.key());
        bucket.put(slot.copy_key(), "damaged".into()).await.unwrap();
        assert!(claim_slot(&bucket, slot, seal.clone(), || ()).await);
        assert_eq!(bucket.get(slot.copy_key()).await.unwrap(), Some(seal));
    }
}
