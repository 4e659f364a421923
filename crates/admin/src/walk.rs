//! Reading the tides once, from a manifest to their end.

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use tidemark_bucket::format::{Manifest, Slot, Tide, TideHeader, TideId};
use tidemark_bucket::log::slots_from;
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey};

use crate::verify::{Damage, Problem};
use crate::{Error, Result};

/// Each attempt starts from a newer manifest, so even a few failures are unlikely.
const MAX_ATTEMPTS: usize = 50;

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
        let mut walk = Self::at(bucket.manifest().await?.value);
        walk.resume(bucket, visitor).await?;
        Ok(walk)
    }

    fn at(manifest: Arc<Manifest>) -> Self {
        let head = manifest.header.clone();
        Self { manifest, terms: vec![head.term], head, damage: None }
    }

    /// Passes to `visitor` the tides that have been stored since the walk ended.
    pub async fn resume(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
        self.damage = None;
        for _ in 0..MAX_ATTEMPTS {
            self.read_to_end(bucket, visitor).await?;
            let manifest = bucket.manifest().await?.value;
            if manifest.header.tide <= self.head.tide {
                return Ok(());
            }
            *self = Self::at(manifest);
            visitor.restart();
        }
        Err(Error::TooSlow(
            "tides are absorbed faster than they can be read; run this near the bucket",
        ))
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

    async fn read_to_end(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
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
