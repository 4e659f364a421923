//! Giving a database in one bucket its voter. This has all that is still known of the tides of such a
//! database in format 3 or 4: each slot had a copy, which was stored first, and each seal named the next
//! term.
//!
//! 1. One swap gives the manifest the present format. Old processes stop, and new ones do not start yet.
//! 2. The last term is sealed by those rules.
//! 3. Another swap lists the terms, and makes the bucket the voter.
//!
//! No tide or segment is rewritten, so the time does not depend on the number of rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{
    Features, Manifest, PlaceInfo, Seal, Slot, Term, Tide, TideHeader, TideId, VERSION, may_be_seal,
};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix, read_confirmed};

use crate::change::{MAX_ATTEMPTS, TOO_SLOW};
use crate::{Error, Result};

const MAX_CONCURRENT_REQUESTS: usize = 32;

/// The tides after a snapshot, as far as they have been read.
struct OldTides<'a> {
    bucket: &'a Bucket,
    head: Arc<TideHeader>,
    /// The snapshot's lineage, and every tide since.
    chain: Vec<TideId>,
    /// The terms that have been entered, in order.
    terms: Vec<Nonce>,
}

/// Returns once the database in `bucket` has a voter. It may be repeated.
pub(super) async fn give_voter(bucket: &Bucket) -> Result<()> {
    for _ in 0..MAX_ATTEMPTS {
        let held =
            bucket.get_versioned(ObjectKey::Manifest).await?.ok_or(BucketError::NoDatabase)?;
        let old = Manifest::decode_valid(&held.value)?;
        let bucket = &bucket.for_database(old.database);
        let is_begun = old.features.contains(Features::QUORUM);
        if is_begun {
            bucket.store_manifest_copy(&old).await?;
        }
        if old.places.is_quorum() {
            return Ok(());
        }
        // With the manifest vacant, a new compactor claims the next epoch without waiting.
        let (generation, compactor) = (old.generation + 1, String::new());
        let features = old.features.union(Features::usual()).union(Features::QUORUM);
        let mut new = Manifest { generation, compactor, features, ..old.clone() };
        if is_begun {
            list_terms(bucket, &mut new).await.map_err(|error| Error::NotFenced(error.into()))?;
        } else if let Err(error) = check(bucket, &old).await {
            // An old compactor that still runs may have swept what was missed.
            match (error, bucket.get(ObjectKey::Manifest).await? == Some(held.value)) {
                (_, false) => continue,
                (damage @ BucketError::Corrupt { .. }, _) => {
                    return Err(Error::NeedsOldRepair(damage));
                }
                (error, _) => return Err(error.into()),
            }
        }
        bucket.swap(ObjectKey::Manifest, new.encode(), &held.revision).await?;
    }
    Err(TOO_SLOW)
}

/// Fails if `manifest` is an old one, or a tide is lost or damaged. Only the old program can repair all
/// of that, and the first swap locks it out.
async fn check(bucket: &Bucket, manifest: &Manifest) -> Result<(), BucketError> {
    let listed = list_tides_and_copies(bucket).await?;
    if listed.iter().any(|it| matches!(it.0, ObjectKey::ManifestCopy(n) if n > manifest.generation))
    {
        return Err(BucketError::corrupt(ObjectKey::Manifest, "it is older than its newest copy"));
    }
    let mut tides = OldTides::after(bucket, manifest);
    tides.read_on(false).await?;
    tides.check_end(&listed).await
}

/// Seals the last term, and gives `manifest` the terms and the voter.
async fn list_terms(bucket: &Bucket, manifest: &mut Manifest) -> Result<()> {
    manifest.places.quorum = vec![PlaceInfo::HOME];
    // No process has run on a database that is not opened, and a seal would keep an import out.
    if !manifest.opened {
        let (TideId { term: id, tide: first }, version) =
            (manifest.header.id(), manifest.places.version);
        manifest.terms.list = vec![Term { id, first, version, home: 0 }];
        return Ok(());
    }
    // Nobody gathers in this term. Every run names the same, and so knows an earlier run's seal.
    let successor = Nonce(manifest.database.0 ^ manifest.generation << 8 ^ u64::from(VERSION));
    let mut tides = OldTides::after(bucket, manifest);
    // An old gatherer that still runs may keep ahead of this, but only until it reads the manifest.
    loop {
        let listed = list_tides_and_copies(bucket).await?;
        tides.read_on(true).await?;
        if tides.end().term == successor {
            break;
        }
        tides.check_end(&listed).await?;
        tides.seal(successor).await?;
    }
    manifest.end_terms_at(&tides.chain, successor);
    let twins =
        manifest.terms.seals().map(|key| bucket.put(key.with_twin()[1], Seal::FINAL.encode(key)));
    let twins = stream::iter(Vec::from_iter(twins)).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    Ok(twins.try_collect().await?)
}

async fn list_tides_and_copies(bucket: &Bucket) -> Result<BTreeSet<(ObjectKey, u64)>, BucketError> {
    let list = |folder| bucket.list(folder, usize::MAX);
    let (tides, copies) = futures::try_join!(list(Prefix::Tides), list(Prefix::Copies))?;
    Ok(tides.iter().chain(&copies).map(|it| (it.key, it.size)).collect())
}

/// What the object `key` holds for `slot`, and its bytes.
async fn read(
    bucket: &Bucket,
    slot: TideId,
    key: ObjectKey,
) -> Result<Option<(Slot<Tide>, Bytes)>, BucketError> {
    read_confirmed(bucket, key, |bytes| Slot::decode(slot.key(), bytes)).await
}

/// As [`read`], but damage counts as nothing.
async fn read_intact(
    bucket: &Bucket,
    slot: TideId,
    key: ObjectKey,
) -> Result<Option<(Slot<Tide>, Bytes)>, BucketError> {
    match read(bucket, slot, key).await {
        Err(BucketError::Corrupt { .. }) => Ok(None),
        found => found,
    }
}

impl<'a> OldTides<'a> {
    fn after(bucket: &'a Bucket, Manifest { header, .. }: &Manifest) -> Self {
        Self {
            bucket,
            head: header.clone(),
            chain: header.chain().collect(),
            terms: vec![header.term],
        }
    }

    /// The first slot that has not been read.
    fn end(&self) -> TideId {
        TideId { term: self.terms[self.terms.len() - 1], tide: self.head.tide + 1 }
    }

    /// Reads up to a slot that is free and has no copy. Any other free slot belongs to its copy, which
    /// is put there if this `may_store`.
    async fn read_on(&mut self, may_store: bool) -> Result<(), BucketError> {
        loop {
            let (bucket, first) = (self.bucket, self.end());
            let slots = (first.tide..).map(|tide| TideId { tide, ..first });
            let reads = stream::iter(slots).map(|slot| read(bucket, slot, slot.key()));
            let mut reads = reads.buffered(MAX_CONCURRENT_REQUESTS);
            while self.end().term == first.term {
                let slot = self.end();
                let held = match reads.try_next().await?.flatten() {
                    Some((held, _)) => held,
                    None => match read_intact(bucket, slot, slot.copy_key()).await? {
                        Some((_, bytes)) if may_store => Slot::decode(
                            slot.key(),
                            bucket.create_or_get(slot.key(), &bytes).await?,
                        )?,
                        Some((copy, _)) => copy,
                        None => return Ok(()),
                    },
                };
                self.pass(held)?;
            }
        }
    }

    fn pass(&mut self, held: Slot<Tide>) -> Result<(), BucketError> {
        match held {
            Slot::Filled(tide) => {
                self.chain.push(tide.header.id());
                self.head = tide.header;
            }
            Slot::Sealed(Seal { successor }) if self.terms.contains(&successor) => {
                return Err(BucketError::corrupt(self.end().key(), "it leads to an earlier term"));
            }
            Slot::Sealed(Seal { successor }) => self.terms.push(successor),
        }
        Ok(())
    }

    /// Fails if one of the objects that were `listed` before the end was read shows that it was filled.
    async fn check_end(&self, listed: &BTreeSet<(ObjectKey, u64)>) -> Result<(), BucketError> {
        let end = self.end();
        for &(key, size) in listed {
            let (ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term)) = key else {
                continue;
            };
            // Such a term was sealed before this slot, so nothing later in it has counted.
            let is_sealed = term != end.term && self.terms.contains(&term);
            if tide < end.tide || is_sealed || may_be_seal(size) && term != end.term {
                continue;
            }
            let shows_loss = match read_intact(self.bucket, TideId { term, tide }, key).await? {
                Some((Slot::Filled(Tide { header, .. }), _)) => {
                    !header.diverges_from(&self.head)
                        && (term != end.term || header.acknowledged >= end.tide)
                }
                Some((Slot::Sealed(_), _)) => tide > end.tide,
                None => false,
            };
            if shows_loss {
                return Err(BucketError::lost(end.key()));
            }
        }
        Ok(())
    }

    /// Offers a seal for the end. A tide or another seal may win the copy, and with it the slot.
    async fn seal(&self, successor: Nonce) -> Result<(), BucketError> {
        let slot = self.end();
        let seal = Seal { successor }.encode(slot.key());
        self.bucket.create(slot.copy_key(), seal.clone()).await?;
        let winner = read_intact(self.bucket, slot, slot.copy_key()).await?;
        self.bucket.create(slot.key(), winner.map_or(seal, |(_, bytes)| bytes)).await.map(drop)
    }
}
