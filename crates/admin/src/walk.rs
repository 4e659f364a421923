//! Reading the tides once, from a manifest to their end.
//!
//! The last tides that can be read may yet lose their slots. A command that reports or keeps rows
//! goes by [`Walk::decided`], or by [`read_saved`](crate::export::read_saved).

use std::collections::BTreeSet;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_bucket::format::{Manifest, Seal, Slot, Tide, TideHeader, TideId};
use tidemark_bucket::{Error as BucketError, Nonce, ObjectKey};
use tidemark_crdt::TideNo;
use tidemark_log::read_copy;
use tokio::time::{Instant, sleep};

use crate::Store;
use crate::export::LaterObjects;
use crate::store::Chain;
use crate::verify::{Damage, Problem};
use crate::{Error, Result};

/// Each attempt starts from a newer manifest, so even a few failures are unlikely.
const MAX_ATTEMPTS: usize = 50;
/// How long a walk waits until a slot that it has read is decided. With one home, the slot can get other
/// bytes than its copy had. In a quorum, a takeover can cut off a tide that only one place has.
const SLOT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Receives the tides of a [`Walk`].
pub(crate) trait Visitor {
    /// Discards the tides visited so far: the walk starts again after a newer manifest.
    fn restart(&mut self) {}

    /// `tide` is the one after `before`.
    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()>;
}

impl Visitor for () {
    async fn visit(&mut self, _: &TideHeader, _: &Tide) -> Result<()> {
        Ok(())
    }
}

/// A walk that ended at a slot which really was free or damaged, and had not just been swept.
pub(crate) struct Walk {
    /// The manifest at which the walk began.
    pub manifest: Arc<Manifest>,
    /// The header of the last tide read, which may not count. Without `damage`, there was no newer
    /// when the walk began.
    pub head: Arc<TideHeader>,
    /// The terms that the walk went through, ending with that of [`Self::end`].
    pub terms: Vec<Nonce>,
    /// What is wrong with the slot at which the walk ended, unless that is free.
    pub damage: Option<Damage>,
    /// The tides whose copies are read if their slots are free or damaged.
    copies: BTreeSet<ObjectKey>,
    /// In the order in which they were read.
    undecided: Vec<Undecided>,
    /// The last tide of the walk that has rows, or 0.
    last_with_rows: TideNo,
    /// What has led the walk from term to term.
    pub chain: Chain,
}

/// A slot that may yet get something else than the walk has read. The walk has read only its copy, or
/// may have found it in only one place.
struct Undecided {
    slot: TideId,
    /// The seal that was read, unless it was a tide.
    seal: Option<Seal>,
    before: Arc<TideHeader>,
    read_at: Instant,
}

/// How a tide that some replica had applied relates to the tides of a [`Walk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ancestry {
    /// The tide is one of the walk's, or older.
    Shared,
    /// The tide lies beyond the end of the walk, in the same term.
    Later,
    /// The tide is in another chain.
    Foreign,
}

impl Walk {
    /// Passes every tide after a manifest to `visitor`.
    pub async fn to_end(store: &Store, visitor: &mut impl Visitor) -> Result<Self> {
        Self::through_copies(store, BTreeSet::new(), visitor).await
    }

    /// As [`Self::to_end`], but if one of the slots `copies` is free or damaged, reads its copy.
    /// That tide or seal was lost or is yet to be stored, and the next gatherer would store that copy.
    pub async fn through_copies(
        store: &Store,
        copies: BTreeSet<ObjectKey>,
        visitor: &mut impl Visitor,
    ) -> Result<Self> {
        let mut walk = Self::at(store.manifest().await?, copies);
        walk.resume(store, visitor).await?;
        Ok(walk)
    }

    /// As [`Self::to_end`], but reads the copy of each damaged slot. Unless the tides then `suffice`, a
    /// free slot is not taken for the end without evidence.
    pub async fn as_far_as(store: &Store, suffice: impl Fn(&Self) -> bool) -> Result<Self> {
        let mut walk = Self::to_end(store, &mut ()).await?;
        while walk.damage.is_some() && walk.copies.insert(walk.end()) {
            walk.resume(store, &mut ()).await?;
        }
        if suffice(&walk) || walk.damage.is_some() {
            return Ok(walk);
        }
        Box::pin(LaterObjects::walk_to_proven_end(store)).await
    }

    /// Passes every tide after `manifest` to `visitor`, in a bucket that has lost its manifest.
    /// Nothing is swept there.
    pub async fn after(
        store: &Store,
        manifest: Arc<Manifest>,
        visitor: &mut impl Visitor,
    ) -> Result<Self> {
        let mut walk = Self::at(manifest, BTreeSet::new());
        walk.read_to_end(store, visitor).await?;
        Ok(walk)
    }

    fn at(manifest: Arc<Manifest>, copies: BTreeSet<ObjectKey>) -> Self {
        let head = manifest.header.clone();
        let (terms, undecided, chain) = (vec![head.term], Vec::new(), Chain::Seals);
        Self { manifest, terms, head, damage: None, copies, undecided, last_with_rows: 0, chain }
    }

    /// Passes to `visitor` the tides that have been stored since the walk ended.
    pub async fn resume(&mut self, store: &Store, visitor: &mut impl Visitor) -> Result<()> {
        self.damage = None;
        for _ in 0..MAX_ATTEMPTS {
            self.chain = store.chain().await?;
            let mut is_beaten = self.chain.rules_out(self.head.id(), self.term());
            if !is_beaten {
                self.read_to_end(store, visitor).await?;
                while self.read_copy(store, visitor).await? {
                    self.read_to_end(store, visitor).await?;
                }
                is_beaten = self.has_read_loser(store).await?;
            }
            let manifest = store.manifest().await?;
            if manifest.header.tide <= self.last_stored_tide() && !is_beaten {
                return Ok(());
            }
            *self = Self::at(manifest, std::mem::take(&mut self.copies));
            visitor.restart();
        }
        Err(Error::TooSlow(
            "tides are absorbed faster than they can be read; run this near the bucket",
        ))
    }

    /// Resumes the walk until another tide is sure to count. Returns `false` at `deadline` or at damage,
    /// which says nothing about the tides that are still to come.
    pub async fn wait_for_tide(
        &mut self,
        store: &Store,
        visitor: &mut impl Visitor,
        deadline: Instant,
    ) -> Result<bool> {
        let last = self.last_stored_tide();
        while self.last_stored_tide() <= last && self.damage.is_none() && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
            self.resume(store, visitor).await?;
        }
        Ok(self.last_stored_tide() > last)
    }

    /// The header of the last tide that is sure to count.
    pub fn decided(&self) -> &Arc<TideHeader> {
        self.undecided.first().map_or(&self.head, |first| &first.before)
    }

    /// The number of [`Self::decided`].
    pub fn last_stored_tide(&self) -> TideNo {
        self.decided().tide
    }

    /// The slots on which the tides after [`Self::decided`] depend, in order.
    pub fn undecided_slots(&self) -> impl Iterator<Item = TideId> {
        self.undecided.iter().map(|it| it.slot)
    }

    /// The last tide that the visitor has had rows of, or 0.
    pub fn last_with_rows(&self) -> TideNo {
        self.last_with_rows
    }

    /// Whether the visitor has had rows of a tide after [`Self::decided`].
    pub fn has_undecided_rows(&self) -> bool {
        self.last_with_rows > self.last_stored_tide()
    }

    /// The slot at which the walk ended.
    pub fn end(&self) -> ObjectKey {
        ObjectKey::Tide(self.term(), self.head.tide + 1)
    }

    /// The term of [`Self::end`].
    pub fn term(&self) -> Nonce {
        *self.terms.last().expect("a walk begins in a term")
    }

    /// Whether a seal in the tides names the next term, and shows that the slots before it were filled.
    pub fn follows_seals(&self) -> bool {
        matches!(self.chain, Chain::Seals)
    }

    /// What is wrong with the slot [`Self::end`], unless it is free.
    pub fn problem(&self) -> Option<Problem> {
        self.damage.clone().map(|damage| Problem::new(self.end(), damage))
    }

    /// Judges a tide that was applied before the walk reached its end.
    pub fn ancestry_of(&self, applied: TideId) -> Ancestry {
        match applied.tide > self.head.tide {
            true if applied.term == self.term() => Ancestry::Later,
            false if !self.head.conflicts_with(applied) => Ancestry::Shared,
            _ => Ancestry::Foreign,
        }
    }

    /// Reads the copy of the slot at which the walk ended, if it may. Returns whether it did.
    async fn read_copy(&mut self, store: &Store, visitor: &mut impl Visitor) -> Result<bool> {
        let (key, id) = (self.end(), TideId { term: self.term(), tide: self.head.tide + 1 });
        if !self.copies.contains(&key) || !self.follows_seals() {
            return Ok(false);
        }
        // No copy replaces an entry that can be read, and does not fit the chain.
        if self.damage.is_some() && store.read_intact_tide_slot(id).await?.is_some() {
            return Ok(false);
        }
        match store.retry(|| read_copy(store.home(), id)).await? {
            Some((Slot::Filled(tide), _)) => {
                self.note_undecided(id, None);
                self.pass(tide, visitor).await?;
            }
            Some((Slot::Sealed(seal), _)) if !self.terms.contains(&seal.successor) => {
                self.note_undecided(id, Some(seal));
                self.terms.push(seal.successor);
            }
            _ => return Ok(false),
        }
        self.damage = None;
        Ok(true)
    }

    fn note_undecided(&mut self, slot: TideId, seal: Option<Seal>) {
        let (before, read_at) = (self.head.clone(), Instant::now());
        self.undecided.push(Undecided { slot, seal, before, read_at });
    }

    async fn pass(&mut self, tide: Tide, visitor: &mut impl Visitor) -> Result<()> {
        visitor.visit(&self.head, &tide).await?;
        if tide.rows.is_some() {
            self.last_with_rows = tide.header.tide;
        }
        self.head = tide.header;
        self.undecided.retain(|it| it.slot.tide > self.head.acknowledged);
        Ok(())
    }

    /// Whether an undecided slot has gone to something else. This waits for up to [`SLOT_TIMEOUT`].
    async fn has_read_loser(&mut self, store: &Store) -> Result<bool> {
        for undecided in std::mem::take(&mut self.undecided) {
            loop {
                let is_last_look = undecided.read_at.elapsed() >= SLOT_TIMEOUT;
                match store.has_won(undecided.slot, undecided.seal).await? {
                    Some(false) => return Ok(true),
                    None if !is_last_look => sleep(POLL_INTERVAL).await,
                    None => break self.undecided.push(undecided),
                    Some(true) => break,
                }
            }
        }
        Ok(false)
    }

    /// As [`Self::resume`], in a bucket in which nothing is swept.
    pub async fn read_to_end(&mut self, store: &Store, visitor: &mut impl Visitor) -> Result<()> {
        let read_rest = |walk: &Self| {
            let first = TideId { term: walk.term(), tide: walk.head.tide + 1 };
            store.slots_from(&walk.chain, first, walk.terms.clone())
        };
        let (mut reading, mut first_failure) = (read_rest(self), None);
        while self.damage.is_none()
            && let Some(slot) = reading.next().await
        {
            first_failure.take_if(|_| slot.is_ok());
            match slot {
                Ok(Slot::Filled(tide)) => {
                    if !self.follows_seals() {
                        self.note_undecided(tide.header.id(), None);
                    }
                    self.pass(tide, visitor).await?;
                }
                Err(BucketError::Gone(_)) => self.damage = Some(Damage::Missing),
                Ok(Slot::Sealed(seal)) => self.terms.push(seal.successor),
                Err(BucketError::Corrupt { why, .. }) => self.damage = Some(Damage::Corrupt(why)),
                // In a quorum, the store has repeated each read already.
                Err(error) if !self.follows_seals() => return Err(error.into()),
                Err(error) => {
                    store.wait_to_repeat(error, &mut first_failure).await?;
                    reading = read_rest(self);
                }
            }
        }
        Ok(())
    }
}
