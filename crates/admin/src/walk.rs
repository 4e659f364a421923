//! Reading the tides once, from a manifest to their end.

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use tidemark_bucket::format::{Header, Manifest, Slot, Tide, TideId};
use tidemark_bucket::log::slots_from;
use tidemark_bucket::{Bucket, Error as BucketError, Key, Nonce};

use crate::verify::{Damage, Problem};
use crate::{Error, Result};

/// Each attempt starts from a newer manifest, so it takes bad luck for even a few to fail.
const ATTEMPTS: usize = 50;

/// Is shown the tides of a [`Walk`].
pub(crate) trait Visitor {
    /// The tides shown so far are to be forgotten: the walk starts again after a newer manifest.
    fn restart(&mut self) {}

    /// `tide` is the one after `before`.
    async fn visit(&mut self, before: &Header, tide: &Tide) -> Result<()>;
}

impl Visitor for () {
    async fn visit(&mut self, _: &Header, _: &Tide) -> Result<()> {
        Ok(())
    }
}

/// A walk that ended at a slot which really was free or damaged, and had not just been swept.
pub(crate) struct Walk {
    /// Where it began.
    pub manifest: Arc<Manifest>,
    /// That of the last tide read. Without `damage`, there was no newer when the walk began.
    pub head: Arc<Header>,
    /// The terms that it went through, ending with that of [`Self::end`].
    pub terms: Vec<Nonce>,
    /// What is wrong with the slot at which it ended, unless that is free.
    pub damage: Option<Damage>,
}

/// How a tide that some replica had applied relates to the tides of a [`Walk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ancestry {
    /// It is one of them, or older.
    Shared,
    /// It lies beyond their end, in the same term.
    Later,
    /// It is in another chain.
    Foreign,
}

impl Walk {
    /// Shows `visitor` every tide after a manifest.
    pub async fn to_end(bucket: &Bucket, visitor: &mut impl Visitor) -> Result<Self> {
        let mut walk = Self::at(bucket.manifest().await?.value);
        walk.resume(bucket, visitor).await?;
        Ok(walk)
    }

    fn at(manifest: Arc<Manifest>) -> Self {
        let head = manifest.header.clone();
        Self { manifest, terms: vec![head.term], head, damage: None }
    }

    /// Shows `visitor` the tides that have been stored since the walk ended.
    pub async fn resume(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
        self.damage = None;
        for _ in 0..ATTEMPTS {
            self.go_on(bucket, visitor).await?;
            let manifest = bucket.manifest().await?.value;
            if manifest.header.tide <= self.head.tide {
                return Ok(());
            }
            *self = Self::at(manifest);
            visitor.restart();
        }
        Err(Error::Outrun("tides are absorbed faster than they can be read; run this nearer"))
    }

    /// The slot at which it ended.
    pub fn end(&self) -> Key {
        Key::Tide(self.term(), self.head.tide + 1)
    }

    /// The term of that slot.
    pub fn term(&self) -> Nonce {
        *self.terms.last().expect("a walk begins in a term")
    }

    /// What is wrong with that slot, unless it is free.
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

    async fn go_on(&mut self, bucket: &Bucket, visitor: &mut impl Visitor) -> Result<()> {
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
