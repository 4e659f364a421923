//! Reading the tides once, from a manifest to their end.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_bucket::format::{Manifest, Seal, Slot, Tide, TideHeader, TideId};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey};
use tidemark_crdt::TideNo;
use tidemark_log::{read_copy, read_slot, slots_from};
use tokio::time::{Instant, sleep};

use crate::verify::{Damage, Problem};
use crate::{Error, Result};

/// Each attempt starts from a newer manifest, so even a few failures are unlikely.
const MAX_ATTEMPTS: usize = 50;
/// How long a walk waits for a tide or a seal to fill a slot whose copy it has read. The slot decides,
/// and can get other bytes if the bucket loses the copy first.
const SLOT_TIMEOUT: Duration = Duration::from_secs(5);
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
    /// The header of the last tide read. Without `damage`, there was no newer when the walk began.
    pub head: Arc<TideHeader>,
    /// The terms that the walk went through, ending with that of [`Self::end`].
    pub terms: Vec<Nonce>,
    /// What is wrong with the slot at which the walk ended, unless that is free.
    pub damage: Option<Damage>,
    /// The tides whose copies are read if their slots are free.
    copies: BTreeSet<ObjectKey>,
    /// The free slots in whose place the walk has read a copy, the seal if that copy was one, and
    /// when it was read.
    read_from_copies: Vec<(ObjectKey, Option<Seal>, Instant)>,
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
    pub async fn to_end(bucket: &Bucket, visitor: &mut impl Visitor) -> Result<Self> {
        Self::through_copies(bucket, BTreeSet::new(), visitor).await
    }

    /// As [`Self::to_end`], but if one of the slots `copies` is free, reads its copy. That tide
    /// or seal was lost or is yet to be stored, and the next gatherer would store that copy.
    pub async fn through_copies(
        bucket: &Bucket,
        copies: BTreeSet<ObjectKey>,
        visitor: &mut impl Visitor,
    ) -> Result<Self> {
        let mut walk = Self::at(bucket.manifest().await?.value, copies);
        walk.resume(bucket, visitor).await?;
        Ok(walk)
    }

    /// Passes every tide after `manifest` to `visitor`, in a bucket that has lost its manifest.
    /// Nothing is swept there.
    pub async fn after(
        bucket: &Bucket,
        manifest: Arc<Manifest>,
        visitor: &mut impl Visitor,
    ) -> Result<Self> {
        let mut walk = Self::at(manifest, BTreeSet::new());
        walk.read_to_end(bucket, visitor).await?;
        Ok(walk)
    }

    fn at(manifest: Arc<Manifest>, copies: BTreeSet<ObjectKey>) -> Self {
        let head = manifest.header.clone();
        let (terms, read_from_copies) = (vec![head.term], Vec::new());
        Self { manifest, terms, head, damage: None, copies, read_from_copies }
    }

    /// Passes to `visitor` the tides that have been stored since the walk ended.
    pub async fn resume(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
        self.damage = None;
        for _ in 0..MAX_ATTEMPTS {
            self.read_to_end(bucket, visitor).await?;
            while self.read_copy(bucket, visitor).await? {
                self.read_to_end(bucket, visitor).await?;
            }
            let is_beaten = self.has_read_beaten_copy(bucket).await?;
            let manifest = bucket.manifest().await?.value;
            if manifest.header.tide <= self.head.tide && !is_beaten {
                return Ok(());
            }
            *self = Self::at(manifest, std::mem::take(&mut self.copies));
            visitor.restart();
        }
        Err(Error::TooSlow(
            "tides are absorbed faster than they can be read; run this near the bucket",
        ))
    }

    /// The last tide that is sure to count. The walk has read the next one only as its copy.
    pub fn last_stored_tide(&self) -> TideNo {
        match self.read_from_copies.first() {
            Some(&(ObjectKey::Tide(_, free), ..)) => free - 1,
            _ => self.head.tide,
        }
    }

    /// The slot at which the walk ended.
    pub fn end(&self) -> ObjectKey {
        ObjectKey::Tide(self.term(), self.head.tide + 1)
    }

    /// The term of [`Self::end`].
    pub fn term(&self) -> Nonce {
        *self.terms.last().expect("a walk begins in a term")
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
    async fn read_copy(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<bool> {
        let (key, id) = (self.end(), TideId { term: self.term(), tide: self.head.tide + 1 });
        if self.damage.is_some() || !self.copies.contains(&key) {
            return Ok(false);
        }
        let seal = match read_copy(bucket, id).await? {
            Some((Slot::Filled(tide), _)) => {
                visitor.visit(&self.head, &tide).await?;
                self.head = tide.header;
                None
            }
            Some((Slot::Sealed(seal), _)) if !self.terms.contains(&seal.successor) => {
                self.terms.push(seal.successor);
                Some(seal)
            }
            _ => return Ok(false),
        };
        self.read_from_copies.push((key, seal, Instant::now()));
        Ok(true)
    }

    /// Whether a slot whose copy was read holds something else. While such a slot is
    /// free, this waits for up to [`SLOT_TIMEOUT`].
    async fn has_read_beaten_copy(&mut self, bucket: &Bucket) -> Result<bool> {
        for (key, seal, read_at) in std::mem::take(&mut self.read_from_copies) {
            loop {
                let is_last_look = read_at.elapsed() >= SLOT_TIMEOUT;
                match read_slot::<Tide>(bucket, key).await? {
                    Some(Slot::Sealed(held)) if Some(held) != seal => return Ok(true),
                    Some(Slot::Filled(_)) if seal.is_some() => return Ok(true),
                    None if !is_last_look => sleep(SLOT_POLL_INTERVAL).await,
                    None => break self.read_from_copies.push((key, seal, read_at)),
                    Some(_) => break,
                }
            }
        }
        Ok(false)
    }

    /// As [`Self::resume`], in a bucket in which nothing is swept.
    pub async fn read_to_end(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
        let first = TideId { term: self.term(), tide: self.head.tide + 1 };
        let mut reading = pin!(slots_from(bucket, first, self.terms.clone()));
        while let Some(slot) = reading.next().await {
            match slot {
                Ok(Slot::Filled(tide)) => {
                    visitor.visit(&self.head, &tide).await?;
                    self.head = tide.header;
                }
                Ok(Slot::Sealed(seal)) => self.terms.push(seal.successor),
                Err(BucketError::Corrupt { why, .. }) => self.damage = Some(Damage::Corrupt(why)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}
