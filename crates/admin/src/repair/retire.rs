//! Retiring a log at a damaged slot that `segment` cannot get past.
//!
//! Replacing that object with a seal is all that the gatherer needs. But the owner may only be paused
//! or cut off, and may return between any two requests. The repair may also end between any two.
//! So the steps have this order:
//!
//! 1. Announce that the log will end there.
//! 2. Stop the owner, with seals behind the last object of the log. These cut off nothing saved.
//! 3. Read what the log holds now, and announce that too if it differs.
//! 4. Seal the next slot, if it is free or damaged, since a carrier there would save the segment's
//!    writes. If the carrier wins that slot, nothing is given up.
//! 5. Seal the slot itself.
//!
//! A gatherer may have read the segment while it was intact, and be about to put it in a tide. The
//! log would then go on beyond our seal, so the tides are flushed first.
//!
//! These seals are marked ([`Seal::BY_REPAIR`]). So the gatherer does not take the first for one that
//! has landed in a hole, and a later repair does not take the others for evidence.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use tidemark_bucket::format::{Seal, Segment, Slot, TideId};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_log::{
    FreeSlot, claim_copy, examine_free_slot, read_carried, read_slot, store_from_copies,
};

use super::segment::{is_intact, is_mended};
use super::{LostWrites, Outcome, Remedy, Round, replace};
use crate::verify::Damage;
use crate::walk::Walk;
use crate::{Error, Result};

/// Longer than a gatherer that is running keeps a segment, and than the gap between its tides.
const MAX_GATHERING_TIME: Duration = Duration::from_secs(2);
/// An owner that wins this many races for its next slot is certainly not paused.
const MAX_SEAL_ATTEMPTS: usize = 50;
const MAX_CONCURRENT_READS: usize = 16;
/// The plan did not show these writes, and another remedy may keep them. So it is made again.
pub(super) const HAS_NEW_WRITES: Remedy = Remedy::Blocked("its replica has stored more writes");

impl Round<'_> {
    /// Plans to end the log of `slot` just before it, and does so if told to act.
    pub(super) async fn retire(&self, slot: Position, damage: &Damage) -> Result<Outcome> {
        let (bucket, key) = (self.bucket, ObjectKey::Segment(slot));
        let is_foreign = *damage == Damage::Foreign;
        let (planned, _) = self.read_from(slot, slot.seq).await?;
        if !self.may_give_up(key) {
            return Ok((Remedy::Retire(planned), false));
        }
        if !is_foreign && let Some(outcome) = self.wait_for_owner(&[slot]).await? {
            return Ok(outcome);
        }
        let is_carried = async || -> Result<bool> {
            match read_carried(bucket, slot).await {
                Err(BucketError::Corrupt { .. }) => Ok(false),
                carried => Ok(!is_foreign && carried?.is_some()),
            }
        };
        if is_carried().await? {
            return Ok((Remedy::AlreadyRepaired, false));
        }
        self.announce(key, &Remedy::Retire(planned.clone())).await?;
        self.seal_end(slot).await?;

        let newest = self.flushed().await?;
        let (lost, _) = self.read_from(slot, planned.last).await?;
        let old = bucket.get_versioned(key).await?;
        let is_repaired = match &old {
            Some(_) if is_foreign => false,
            Some(old) if *damage == Damage::Missing => is_mended(key, old.value.clone()),
            Some(old) => is_intact(key, old.value.clone()),
            None => bucket.manifest().await?.value.header.vector.includes(slot),
        };
        if is_repaired || newest.head.vector.includes(slot) || is_carried().await? {
            return self.report_behind_seal(slot, lost.last).await;
        }
        if lost.writes > planned.writes && !is_foreign {
            return Ok((HAS_NEW_WRITES, false));
        }
        if lost != planned {
            self.announce(key, &Remedy::Retire(lost.clone())).await?;
        }
        if !is_foreign {
            let next = ObjectKey::Segment(slot.next());
            let held = bucket.get_versioned(next).await?;
            if !held.as_ref().is_some_and(|held| is_intact(next, held.value.clone())) {
                replace(bucket, next, held, Seal::BY_REPAIR.encode(next)).await?;
            }
        }
        if !is_carried().await? && replace(bucket, key, old, Seal::BY_REPAIR.encode(key)).await? {
            return match self.last_gathered(slot.log).await? {
                Some(gathered) if gathered < slot.seq => Ok((Remedy::Retire(lost), true)),
                _ => self.report_behind_seal(slot, lost.last).await,
            };
        }
        match self.report_behind_seal(slot, lost.last).await? {
            // Whatever has changed the slot may not have repaired it.
            (Remedy::AlreadyRepaired, _)
                if !self.is_readable(slot).await?
                    && self.last_gathered(slot.log).await?.is_none_or(|last| last < slot.seq) =>
            {
                Ok((Remedy::Retire(lost), false))
            }
            outcome => Ok(outcome),
        }
    }

    /// The outcome if someone else has repaired `slot` after the log was sealed. The first seal by
    /// a repair that the tides have not passed still ends the log, which is known to reach the slot
    /// `last`.
    async fn report_behind_seal(&self, slot: Position, last: Seq) -> Result<Outcome> {
        let (LostWrites { last, .. }, seals) = self.read_from(slot, last).await?;
        let gathered = self.last_gathered(slot.log).await?;
        let ends_log = |seal: &Seq| (gathered.unwrap_or(0) + 1..=last).contains(seal);
        let Some(seq) = seals.into_iter().find(ends_log) else {
            return Ok((Remedy::AlreadyRepaired, false));
        };
        let (lost, _) = self.read_from(Position { seq, ..slot }, last).await?;
        let remedy = Remedy::Retire(LostWrites { may_be_kept: gathered.is_none(), ..lost });
        self.announce(ObjectKey::Segment(slot), &remedy).await?;
        Ok((remedy, true))
    }

    /// The outcome if a gatherer has retired the log, and `slot` is not known to be gathered. The log
    /// has ended before that slot, unless the segment came back in time. It reached the slot `last`.
    pub(super) async fn report_retired(&self, slot: Position, last: Seq) -> Result<Outcome> {
        let (lost, _) = self.read_from(slot, last).await?;
        let remedy = Remedy::Retire(LostWrites { may_be_kept: true, ..lost });
        self.announce(ObjectKey::Segment(slot), &remedy).await?;
        Ok((remedy, true))
    }

    /// The last slot of `log` that the tides are known to include. A seal that was stored before this
    /// call, and lies beyond that slot, did not land in a swept one. Returns `None` if the snapshot has
    /// retired the log, since any slot may then have been swept.
    async fn last_gathered(&self, log: LogId) -> Result<Option<Seq>> {
        let walk = Walk::to_end(self.bucket, &mut ()).await?;
        let covered = &walk.manifest.header.vector;
        let last = walk.head.vector.logs.get(&log).or(covered.logs.get(&log));
        Ok((!covered.is_retired(log)).then(|| last.copied().unwrap_or(0)))
    }

    /// All that a log holds from the slot `first` on, whatever gaps and seals lie between. The log is
    /// known to reach the slot `last`. Also returns the slots that have a seal by a repair.
    async fn read_from(&self, first: Position, last: Seq) -> Result<(LostWrites, Vec<Seq>)> {
        let (bucket, log) = (self.bucket, first.log);
        let owner = self.history.walk.head.owners.get(&log);
        let mut lost = LostWrites {
            log,
            owner: owner.map(|owner| owner.join.clone()).unwrap_or_default(),
            first: first.seq,
            last: last.max(self.history.last_stored_segment(log, first.seq - 1)),
            unreadable: Vec::new(),
            writes: 0,
            rows: Default::default(),
            may_be_kept: false,
        };
        let read = |seq| async move {
            (seq, read_slot::<Segment>(bucket, ObjectKey::Segment(Position { log, seq })).await)
        };
        let listed = self.list_from(first).await?;
        let mut slots = futures::stream::iter(listed).map(read).buffered(MAX_CONCURRENT_READS);
        let (mut unread, mut seals) = (first.seq, Vec::new());
        while let Some((seq, held)) = slots.next().await {
            let segment = match held {
                Ok(Some(Slot::Filled(segment))) => segment,
                Ok(Some(Slot::Sealed(Seal::BY_REPAIR))) => {
                    seals.push(seq);
                    continue;
                }
                Ok(_) => continue,
                Err(BucketError::Corrupt { .. }) => {
                    lost.last = lost.last.max(seq);
                    continue;
                }
                Err(error) => return Err(error.into()),
            };
            let carried = (seq > unread).then(|| segment.previous(Position { log, seq }));
            let carried = carried.and_then(|it| it.ok().flatten());
            let readable = seq - Seq::from(carried.is_some());
            lost.unreadable.extend((readable > unread).then(|| unread..=readable - 1));
            for write in carried.iter().chain([&segment]).flat_map(|it| &it.writes) {
                lost.writes += 1;
                lost.rows.extend(write.ops.iter().map(|op| op.row.clone()));
            }
            (unread, lost.last) = (seq + 1, lost.last.max(seq));
        }
        lost.unreadable.extend((lost.last >= unread).then_some(unread..=lost.last));
        Ok((lost, seals))
    }

    /// The slots of a log that hold an object now, from `first` on.
    async fn list_from(&self, first: Position) -> Result<BTreeSet<Seq>> {
        let listed = self.bucket.list(Prefix::Log(first.log), usize::MAX).await?;
        let slots = listed.into_iter().filter_map(|object| match object.key {
            ObjectKey::Segment(Position { seq, .. }) if seq >= first.seq => Some(seq),
            _ => None,
        });
        Ok(slots.collect())
    }

    /// Stops the owner of a log that reaches the slot `known`, with seals behind its last object.
    pub(super) async fn seal_end(&self, known: Position) -> Result<()> {
        let stored = self.history.last_stored_segment(known.log, known.seq);
        let (mut end, mut sealed) = (Position { seq: stored, ..known }, None);
        for _ in 0..MAX_SEAL_ATTEMPTS {
            for seq in self.list_from(end.next()).await?.into_iter().rev() {
                let key = ObjectKey::Segment(Position { seq, ..end });
                if self.bucket.get(key).await?.is_some_and(|it| Seal::decode(key, &it).is_err()) {
                    end.seq = seq;
                    break;
                }
            }
            if sealed == Some(end) {
                return Ok(());
            }
            match seal_after(self.bucket, end).await? {
                Some(taken) => end = taken,
                None => sealed = Some(end),
            }
        }
        Err(Error::TooSlow("the replica that owns the damaged log is still writing; stop it first"))
    }

    /// A walk after which no tide can include a segment that was read before this round.
    pub(super) async fn flushed(&self) -> Result<&Walk> {
        self.flushed.get_or_try_init(|| flush_gatherer(self.bucket)).await
    }
}

/// Seals the three slots after `end`. Stops at a slot that the owner wins, and returns it.
///
/// A slot may be free only because the bucket has lost its segment, and the owner then meets no seal
/// there. A marked seal ends the log alone, so it must not be the only one. The first seal is
/// therefore an ordinary one, which the gatherer and the owner can pass (rule X2). Two in a row stop
/// the owner, and only then is that one marked, and the lowest slot sealed.
async fn seal_after(bucket: &Bucket, end: Position) -> Result<Option<Position>> {
    let steps =
        [(2, Seal::FINAL), (3, Seal::BY_REPAIR), (2, Seal::BY_REPAIR), (1, Seal::BY_REPAIR)];
    for (distance, seal) in steps {
        let slot = Position { seq: end.seq + distance, ..end };
        let key = ObjectKey::Segment(slot);
        if bucket.create(key, seal.encode(key)).await? {
            continue;
        }
        let Some(held) = bucket.get_versioned(key).await? else { return Ok(Some(slot)) };
        let is_sealed = match Seal::decode(key, &held.value) {
            Ok(Seal::FINAL) if seal == Seal::BY_REPAIR => {
                replace(bucket, key, Some(held), seal.encode(key)).await?
            }
            held => held.is_ok(),
        };
        if !is_sealed {
            return Ok(Some(slot));
        }
    }
    Ok(None)
}

async fn flush_gatherer(bucket: &Bucket) -> Result<Walk> {
    tokio::time::sleep(MAX_GATHERING_TIME).await;
    let before = Walk::to_end(bucket, &mut ()).await?;
    tokio::time::sleep(MAX_GATHERING_TIME).await;
    let after = Walk::to_end(bucket, &mut ()).await?;
    if after.head.tide > before.head.tide + 1 {
        return Ok(after);
    }
    // The gatherer is dead, paused or slow. Ending its term costs only a takeover, which the
    // standbys make when they find the successor silent.
    let (term, mut walk) = (after.term(), after);
    for _ in 0..MAX_SEAL_ATTEMPTS {
        if walk.term() != term {
            return Ok(walk);
        }
        seal_unless_lost(bucket, &walk).await?;
        walk.resume(bucket, &mut ()).await?;
    }
    Err(Error::TooSlow("the gatherer is too slow to wait for, and cannot be stopped; try again"))
}

/// Seals the slot at which `walk` ended, as a standby does: a tide that the bucket has lost also
/// leaves a free slot, and is put back instead (rule X2).
async fn seal_unless_lost(bucket: &Bucket, walk: &Walk) -> Result<()> {
    let (key, slot) = (walk.end(), TideId { term: walk.term(), tide: walk.head.tide + 1 });
    if let Some(problem) = walk.problem() {
        return Err(BucketError::from(&problem).into());
    }
    match examine_free_slot(bucket, &walk.head, slot.term).await? {
        FreeSlot::End => {}
        FreeSlot::Unconfirmed(tides) => {
            if store_from_copies(bucket, &tides).await?[0].is_some() {
                return Ok(());
            }
        }
        FreeSlot::Filled | FreeSlot::Restored | FreeSlot::Covered(_) => return Ok(()),
        FreeSlot::Lost => return Err(BucketError::lost(key).into()),
    }
    let seal = Seal { successor: Nonce(bucket.env().random()) }.encode(key);
    bucket.create(key, claim_copy(bucket, slot, &seal).await?).await?;
    Ok(())
}
