//! Telling the end of the tides from a lost tide, and the manifest from an old one (rules X2 and X5
//! in `docs/protocol.md`).
//!
//! The tides and the copies are listed before the manifest is read and the tides are walked. So a
//! listed object that attests a slot shows that the walk should have found that slot filled. In a
//! healthy database the walk passes nearly all that was listed, and only the rest is read here.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Listed, ObjectKey, Prefix};
use tidemark_crdt::TideNo;

use crate::Result;
use crate::Store;
use crate::verify::{Content, Damage, Problem, TidesEnd, read_all};
use crate::walk::Walk;

const MAX_CONCURRENT_READS: usize = 32;

/// The tides and the copies that existed when the export began.
pub(crate) struct LaterObjects {
    /// The slots of the tides that have a copy.
    ///
    /// Only its tide shows that a proposal is saved, and nothing shows that the last tide is lost. A
    /// copy that is stored after the listing is not read, so a live gatherer cannot prolong the walk.
    pub copied_slots: BTreeSet<ObjectKey>,
    /// The generation of the manifest's newest copy.
    generation: u64,
    unread: Vec<Listed>,
    tides: BTreeMap<ObjectKey, Content>,
    copies: BTreeMap<ObjectKey, Content>,
}

impl LaterObjects {
    pub async fn list(store: &Store) -> Result<Self> {
        // In this order, the copy of each slot that a listed tide attests is listed too.
        let mut unread = store.list(Prefix::Tides).await?;
        unread.extend(store.list(Prefix::Copies).await?);
        let (mut copied_slots, mut generation) = (BTreeSet::new(), 0);
        for object in &unread {
            match object.key {
                ObjectKey::TideCopy(tide, term) => {
                    copied_slots.insert(ObjectKey::Tide(term, tide));
                }
                ObjectKey::ManifestCopy(copied) => generation = generation.max(copied),
                _ => {}
            }
        }
        let (tides, copies) = (BTreeMap::new(), BTreeMap::new());
        Ok(Self { copied_slots, generation, unread, tides, copies })
    }

    /// A walk through the copies, whose `damage` also says if the slot at its end has lost its tide.
    pub async fn walk_to_proven_end(store: &Store) -> Result<Walk> {
        let mut later = Self::list(store).await?;
        let mut walk = Walk::through_copies(store, later.copied_slots.clone(), &mut ()).await?;
        while later.read_after(store, walk.head.tide).await? {
            walk.resume(store, &mut ()).await?;
        }
        if later.attest_end_of(&walk) {
            walk.damage.get_or_insert(Damage::Missing);
        }
        Ok(walk)
    }

    /// Reads the listed objects beyond the tide `head`. Returns whether any were still unread.
    pub async fn read_after(&mut self, store: &Store, head: TideNo) -> Result<bool> {
        let is_later = |object: &mut Listed| match object.key {
            ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _) => tide > head,
            key => key.last_cut() > Some(head),
        };
        let wanted: Vec<_> = self.unread.extract_if(.., is_later).collect();
        let has_read = !wanted.is_empty();
        for (key, content) in read_all(store, wanted, MAX_CONCURRENT_READS, &()).await? {
            match key {
                ObjectKey::Tide(..) => self.tides.insert(key, content),
                _ => self.copies.insert(key, content),
            };
        }
        Ok(has_read)
    }

    /// Whether the slot at which `walk` ended was once filled. The walk must have been resumed after
    /// [`Self::read_after`], since a snapshot may have passed that slot meanwhile.
    pub fn attest_end_of(&self, walk: &Walk) -> bool {
        let (tides, copies, segments) = (&self.tides, &self.copies, &BTreeMap::new());
        TidesEnd { walk, tides, copies, segments, mirrored: &[] }.was_filled()
    }

    /// What is wrong with `manifest`, if an older one has been put over the newest.
    pub fn check(&self, manifest: &Manifest) -> Option<Problem> {
        let why = "it is older than its newest copy";
        (manifest.generation < self.generation).then(|| Problem::corrupt(ObjectKey::Manifest, why))
    }
}
