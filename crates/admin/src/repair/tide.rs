//! Choosing a remedy for a damaged or missing slot of the tide log.

use bytes::Bytes;
use tidemark_bucket::format::{Entry, Seal, Slot, Tide, TideId, may_be_seal};
use tidemark_bucket::{Error as BucketError, Nonce, ObjectKey, read_confirmed};
use tidemark_log::{FreeSlot, restore_slot};

use super::rebuild::Rebuilt;
use super::{Finding, Outcome, Remedy, Round, reseal};
use crate::Result;
use crate::verify::{Damage, Problem};

impl Round<'_> {
    /// Repairs the slot at which the tides end.
    pub(super) async fn repair_tide(&self) -> Result<Outcome> {
        let (store, walk) = (self.store, &self.history.walk);
        let key = walk.end();
        let old = store.get_versioned(key).await?;
        // In a quorum, a standby may have sealed the slot after its tide was lost.
        let is_stray = |bytes: &&[u8]| !walk.follows_seals() && Seal::decode(key, bytes).is_ok();
        let damaged = old.as_ref().map(|old| &old.value[..]).filter(|it| !is_stray(it));
        let is_intact = |bytes: &Bytes| {
            Tide::decode(key, bytes.clone()).is_ok()
                || walk.follows_seals()
                    && Seal::decode(key, bytes).is_ok_and(|seal| !self.has_walked(seal.successor))
        };
        // A running process may have put the copy back.
        if old.as_ref().is_some_and(|old| is_intact(&old.value)) {
            return Ok((Remedy::AlreadyRepaired, true));
        }
        // If the bucket lost the first copy, a tide may have taken its key after a seal won the slot.
        let slot = TideId { term: walk.term(), tide: walk.head.tide + 1 };
        let is_large = damaged.is_some_and(|bytes| !may_be_seal(bytes.len() as u64));
        let held_tide = self.history.tides_end().last_stored_tide() >= slot.tide
            || (is_large && self.history.copied_successor().is_none());
        let shows_no_seal = damaged.is_some_and(|it| reseal::successor(self.history, it).is_none());
        if walk.follows_seals()
            && (held_tide || shows_no_seal)
            && store.read_tide_copy(slot).await?.is_some()
        {
            let is_restored = self.act
                && !matches!(restore_slot(store.home(), slot, true).await?, FreeSlot::Lost);
            return Ok((Remedy::RestoreTide, is_restored));
        }
        if !held_tide
            && let Some(successor) = reseal::successor(self.history, damaged.unwrap_or(&[]))
        {
            let bytes = Seal { successor }.encode(key);
            let is_replaced = self.act && store.replace(key, old, bytes.clone()).await?;
            if is_replaced && walk.follows_seals() {
                store.put(slot.copy_key(), bytes).await?;
            }
            return Ok((Remedy::Reseal, is_replaced));
        }
        let Some(rebuilt) = Rebuilt::make(store, self.history, held_tide).await? else {
            return self.truncate(old).await;
        };
        if let Some(stuck) = rebuilt.stuck_at {
            let problem = Problem::new(stuck.key(), Damage::Missing);
            let remedy = self.plan_truncation(&rebuilt.last, stuck.tide).await?;
            self.foreseen.set(Finding { problem, remedy, applied: false }).ok();
        }
        Ok((Remedy::Rebuild, self.act && rebuilt.store(store, walk.follows_seals()).await?))
    }

    fn has_walked(&self, term: Nonce) -> bool {
        self.history.walk.terms.contains(&term)
    }

    /// Deals with an object on which the database no longer depends.
    ///
    /// The sweeper deletes it later, unless it may be a seal. A seal must stay, and be readable to
    /// the paused owner that it fences (rule L5 in `docs/protocol.md`).
    pub(super) async fn repair_unneeded(&self, problem: &Problem) -> Result<Outcome> {
        let (store, key) = (self.store, problem.key);
        if let Some(&slot) = self.history.bad_copies.get(&key) {
            return self.restore_copy(slot).await;
        }
        let old_seal = self.history.old_seals().find(|&(seal, _)| seal == key);
        if problem.damage == Damage::Missing && old_seal.is_none() {
            return Ok((Remedy::Unneeded, false));
        }
        let old = store.get_versioned(key).await?;
        let header = store.manifest().await?.header.clone();
        let is_small = old.as_ref().is_some_and(|old| may_be_seal(old.value.len() as u64));
        let seal = match (key, old_seal) {
            (_, Some((_, successor))) => Seal { successor },
            (ObjectKey::Segment(slot), _) if is_small && header.vector.is_retired(slot.log) => {
                Seal::FINAL
            }
            // A reader that follows it finds a term without tides, and then the manifest.
            (ObjectKey::Tide(_, tide), _) if is_small && tide <= header.tide => {
                Seal { successor: Nonce(store.env().random()) }
            }
            _ => return Ok((Remedy::Unneeded, false)),
        };
        let is_replaced = self.act && store.replace(key, old, seal.encode(key)).await?;
        if let (true, Some(_), ObjectKey::Tide(term, tide)) = (is_replaced, old_seal, key) {
            self.restore_copy(TideId { term, tide }).await?;
        }
        Ok((Remedy::Reseal, is_replaced))
    }

    /// Stores the copy of `slot` again. If the two differ, the slot decides (rule X3).
    async fn restore_copy(&self, slot: TideId) -> Result<Outcome> {
        if !self.act {
            return Ok((Remedy::CopyTide, false));
        }
        let decode = |bytes| Slot::<Tide>::decode(slot.key(), bytes);
        match read_confirmed(self.store.home(), slot.key(), decode).await? {
            Some((_, bytes)) => self.store.put(slot.copy_key(), bytes).await?,
            None if self.store.manifest().await?.header.tide >= slot.tide => {
                return Ok((Remedy::Unneeded, false));
            }
            None => return Err(BucketError::lost(slot.key()).into()),
        }
        Ok((Remedy::CopyTide, true))
    }
}
