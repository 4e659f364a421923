//! Retiring a log at a damaged slot that `segment` cannot get past.
//!
//! Replacing that object with a seal is all that the gatherer needs. Three things come first:
//!
//! - The owner may only be paused. It never rereads a slot that it has filled, so it would resume
//!   and go on acknowledging writes after the seal. The *end* of the log is therefore sealed too,
//!   in two slots, since the first may be free only because the bucket has lost its segment.
//! - The segment's carrier may still be on its way, and would save its writes. So the next slot is
//!   sealed too, if it is free or damaged. If the carrier wins that slot, nothing is given up.
//! - A gatherer may have read the segment while it was intact, and be about to put it in a tide. The
//!   log would then go on beyond our seal.
//!
//! These seals are marked ([`Seal::BY_REPAIR`]). So the gatherer does not take the first for one that
//! has landed in a hole, and a later repair does not take the others for evidence.

use std::time::Duration;

use tidemark_bucket::format::{Seal, Slot, TideId};
use tidemark_bucket::log::{
    FreeSlot, claim_copy, examine_free_slot, read_carried, read_segment, store_from_copies,
};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey};
use tidemark_crdt::Position;

use super::segment::{is_intact, is_mended};
use super::{LostWrites, Outcome, Remedy, Round, replace};
use crate::verify::{Content, Damage};
use crate::walk::Walk;
use crate::{Error, Result};

/// Longer than a gatherer that is running keeps a segment, and than the gap between its tides.
const MAX_GATHERING_TIME: Duration = Duration::from_secs(2);
/// An owner that wins this many races for its next slot is certainly not paused.
const MAX_SEAL_ATTEMPTS: usize = 50;

impl Round<'_> {
    /// Plans to end the log of `slot` just before it, and does so if told to act.
    pub(super) async fn retire(&self, slot: Position, damage: &Damage) -> Result<Outcome> {
        let (bucket, key) = (self.bucket, ObjectKey::Segment(slot));
        let mut lost = self.lost_from(slot);
        if !self.may_give_up(key) {
            self.read_to_end(&mut lost).await?;
            return Ok((Remedy::Retire(lost), false));
        }
        if *damage != Damage::Foreign
            && let Some(reason) = self.wait_for_owner(&[slot]).await?
        {
            return Ok((reason, false));
        }
        self.seal_end(&mut lost).await?;
        let newest = self.flushed().await?;
        let old = bucket.get_versioned(key).await?;
        let is_repaired = match &old {
            Some(_) if *damage == Damage::Foreign => false,
            Some(old) if *damage == Damage::Missing => is_mended(key, old.value.clone()),
            Some(old) => is_intact(key, old.value.clone()),
            None => bucket.manifest().await?.value.header.vector.includes(slot),
        };
        let next = ObjectKey::Segment(slot.next());
        let awaits_carrier = *damage != Damage::Foreign
            && !matches!(self.history.segments.get(&next), Some(Content::Segment { .. }));
        let is_carried = async || -> Result<bool> {
            match read_carried(bucket, slot).await {
                Err(BucketError::Corrupt { .. }) => Ok(false),
                carried => Ok(awaits_carrier && carried?.is_some()),
            }
        };
        if is_repaired || newest.head.vector.includes(slot) || is_carried().await? {
            return Ok((Remedy::AlreadyRepaired, false));
        }
        let remedy = Remedy::Retire(lost);
        self.announce(key, &remedy).await?;
        if awaits_carrier {
            let held = bucket.get_versioned(next).await?;
            if !held.as_ref().is_some_and(|held| is_intact(next, held.value.clone())) {
                replace(bucket, next, held, Seal::BY_REPAIR.encode(next)).await?;
            }
        }
        if is_carried().await? {
            return Ok((Remedy::AlreadyRepaired, false));
        }
        Ok((remedy, replace(bucket, key, old, Seal::BY_REPAIR.encode(key)).await?))
    }

    /// Begins to count the writes from `slot` on, with none read yet.
    pub(super) fn lost_from(&self, slot: Position) -> LostWrites {
        let owner = self.history.walk.head.owners.get(&slot.log);
        LostWrites {
            log: slot.log,
            owner: owner.map(|owner| owner.join.clone()).unwrap_or_default(),
            first: slot.seq,
            last: slot.seq - 1,
            unreadable: Vec::new(),
            writes: 0,
            rows: Default::default(),
        }
    }

    /// Adds the slots after `lost.last` to it. Returns the first slot that was never filled, unless
    /// a seal comes first.
    async fn read_to_end(&self, lost: &mut LostWrites) -> Result<Option<ObjectKey>> {
        self.read_until(lost, usize::MAX).await
    }

    /// As [`Self::read_to_end`], but stops early once `lost` has this many `writes`.
    pub(super) async fn read_until(
        &self,
        lost: &mut LostWrites,
        writes: usize,
    ) -> Result<Option<ObjectKey>> {
        let stored = self.history.last_stored_segment(lost.log, lost.first - 1);
        while lost.writes < writes {
            let mut seq = lost.last + 1;
            let slot = Position { log: lost.log, seq };
            match read_segment(self.bucket, slot).await {
                Ok(None) if seq > stored => return Ok(Some(ObjectKey::Segment(slot))),
                Ok(None) => {
                    let mut later = self.history.slots_after(lost.log, seq);
                    let next = later.find(|&(seq, content)| {
                        !matches!(content, Content::Damaged(Damage::Missing))
                            || self.history.is_carried(Position { seq, ..slot })
                    });
                    let last_missing = next.map_or(stored, |(next, _)| stored.min(next - 1));
                    lost.unreadable.push(seq..=last_missing);
                    seq = last_missing;
                }
                // This seal has landed in a hole.
                Ok(Some(Slot::Sealed(Seal::FINAL))) if seq <= stored => {
                    lost.unreadable.push(seq..=seq);
                }
                Ok(Some(Slot::Sealed(_))) => return Ok(None),
                Ok(Some(Slot::Filled(segment))) => {
                    lost.writes += segment.writes.len();
                    let ops = segment.writes.iter().flat_map(|write| &write.ops);
                    lost.rows.extend(ops.map(|op| op.row.clone()));
                }
                Err(BucketError::Corrupt { .. }) => lost.unreadable.push(seq..=seq),
                Err(error) => return Err(error.into()),
            }
            lost.last = seq;
        }
        Ok(None)
    }

    /// As [`Self::read_to_end`], and goes on until the log ends in two seals in a row.
    pub(super) async fn seal_end(&self, lost: &mut LostWrites) -> Result<()> {
        for _ in 0..MAX_SEAL_ATTEMPTS {
            if let Some(free) = self.read_to_end(lost).await? {
                // The upper seal goes first. If the repair ended after the lower one, the log would
                // be retired there, and an owner that has passed that slot would go on saving.
                let upper = ObjectKey::Segment(Position { log: lost.log, seq: lost.last + 2 });
                self.bucket.create(upper, Seal::BY_REPAIR.encode(upper)).await?;
                // Whether the seal or the owner's segment wins the slot, the next read will tell.
                self.bucket.create(free, Seal::BY_REPAIR.encode(free)).await?;
                continue;
            }
            let sealed = Position { log: lost.log, seq: lost.last + 1 };
            let next = ObjectKey::Segment(sealed.next());
            self.bucket.create(next, Seal::BY_REPAIR.encode(next)).await?;
            match self.bucket.get(next).await? {
                Some(bytes) if Seal::decode(next, &bytes).is_ok() => return Ok(()),
                // The owner may have passed the seal's slot, and saved writes behind it.
                Some(_) => {
                    lost.unreadable.push(sealed.seq..=sealed.seq);
                    lost.last = sealed.seq;
                }
                None => {}
            }
        }
        Err(Error::TooSlow("the replica that owns the damaged log is still writing; stop it first"))
    }

    /// A walk after which no tide can include a segment that was read before this round.
    pub(super) async fn flushed(&self) -> Result<&Walk> {
        self.flushed.get_or_try_init(|| flush_gatherer(self.bucket)).await
    }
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
