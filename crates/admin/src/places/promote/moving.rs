//! Moving the home while it answers (rules M9 and M10 in `docs/protocol.md`).
//!
//! 1. Copy the snapshot's files and the kept tides while the database runs, until few are missing.
//! 2. Swap the old home's manifest for a *final* one, which names the new home. From then on no
//!    manifest is published there, no term begins, and each process that reads it exits.
//! 3. Seal the last term and every live log, so that a paused process can add nothing.
//! 4. Copy the tides, the segments that no tide has, the seals, and the remaining files.
//! 5. Commit the final manifest, and swap the mirror's manifest for the one that it holds.
//!
//! The first gatherer at the new home finds what it would after a crash of every process.
//!
//! After step 3 the old home no longer changes, and the term's seal names a successor that follows
//! from the final manifest. So two commands copy the same bytes, however late one of them is.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo, PlaceList, Seal, Slot};
use tidemark_bucket::format::{Segment, Tide, TideHeader, TideId, may_be_seal};
use tidemark_bucket::read_confirmed;
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix, Revision};
use tidemark_crdt::{LogId, Position};
use tidemark_log::{LogEnd, NoSegment, claim_slot, read_segment, read_slot, seal_log_at};
use tidemark_places::Root;

use super::files::{copy_missing, named_files, put_slot};
use super::final_manifest::{check_is_mirror, commit, freeze, frozen};
use super::{COPY_CONCURRENCY, MAX_ATTEMPTS, Promoted, Promotion, TOO_SLOW, Target};
use crate::places::examine::unfit;
use crate::walk::{Visitor, Walk};
use crate::{Error, Result};

/// The database is stopped once a round of copying has found no more than this many files missing.
const FEW_FILES: usize = 8;
const MAX_COPY_ROUNDS: usize = 5;

impl Promotion<'_> {
    /// Moves the database from the place `old`, whose client `home` has never read the manifest.
    pub(super) async fn move_home(&self, old: &PlaceInfo, home: &Bucket) -> Result<Promoted> {
        let Self { places, target, progress, .. } = *self;
        let to = &target.bucket.for_database(self.database);
        for _ in 0..MAX_COPY_ROUNDS {
            let Root::Home(manifest) = Root::read(home).await? else { break };
            match check_can_move(&places.connect(old)?, &manifest, target).await {
                // Another command has stored the final manifest meanwhile.
                Err(Error::Bucket(BucketError::Incompatible(_))) => break,
                checked => checked?,
            }
            copy_kept_tides(home, to, &manifest).await?;
            let files = named_files(&home.into(), &manifest).await?;
            match copy_missing(files, &[to, home], to, progress).await {
                Ok(copied) if copied <= FEW_FILES => break,
                // A merge has replaced a file meanwhile.
                Ok(_) | Err(BucketError::Corrupt { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }

        progress.begin("sealing", None);
        let manifest = freeze(old, home, target).await?;
        let (head, tides) = seal_tides(home, &manifest).await?;
        let logs = head.vector.logs.keys().map(|&log| seal_log(home, &head, log));
        let segments = try_join_all(Vec::from_iter(logs)).await?.concat();
        let (files, sources) = (named_files(&home.into(), &manifest).await?, [to, home]);
        let last_seal = TideId { tide: head.tide + 1, ..head.id() }.key();
        let mut moved = Promoted::Moved(old.clone());
        for _ in 0..MAX_ATTEMPTS {
            let root = target.read_root().await?;
            if self.has_arrived(&root, &manifest).await? {
                return Ok(moved);
            }
            if may_have_lost_writes(home, to, &root, &manifest, last_seal).await? {
                if !self.accept_loss {
                    return Err(unfit(
                        target.place,
                        format!(
                            "it may have been the home, and has since been emptied or rolled back. Add \
                         --accept-loss to go on from what {old} had when it stopped"
                        ),
                    ));
                }
                moved = Promoted::MovedAgain(old.clone());
            }
            // If the mirror is emptied during the copies, the swap fails.
            let Some(revision) = self.mark_as_mirror(root, old, &manifest).await? else { continue };
            let slots = tides.iter().chain(&segments).map(|&key| copy_slot(home, to, key));
            futures::try_join!(
                stream::iter(Vec::from_iter(slots))
                    .buffer_unordered(COPY_CONCURRENCY)
                    .try_collect::<()>(),
                copy_missing(files.clone(), &sources, to, progress),
                copy_kept_tides(home, to, &manifest),
            )?;
            commit(old, home, &manifest).await?;
            if target.publish(&manifest, &revision).await? {
                return Ok(moved);
            }
        }
        Err(TOO_SLOW)
    }

    /// Whether the target, which has `root`, has been given `manifest`. Fails if it can never get it.
    async fn has_arrived(&self, root: &Root, manifest: &Manifest) -> Result<bool> {
        let refuse = |why| Err(unfit(self.target.place, why));
        match root {
            _ if root.database().is_some_and(|id| id != self.database) => refuse(
                "it holds another database, as after a forced promotion. The old home has stopped; \
                 promote that to go on there",
            ),
            Root::Home(it) if it.places.version >= manifest.places.version => Ok(true),
            Root::Home(_) => refuse("it holds a copy of the old home"),
            Root::Mirror(it) => Ok(it.value.is_former_home()),
            _ if self.target.bucket.databases_with_manifest_copy().await?.is_empty() => Ok(false),
            _ => refuse("it has been the home, and has lost its manifest; run `tidemark repair`"),
        }
    }

    /// The revision of the target's `root`, which is first stored if it is missing or damaged.
    async fn mark_as_mirror(
        &self,
        root: Root,
        old: &PlaceInfo,
        next: &Manifest,
    ) -> Result<Option<Revision>> {
        let damaged = match root {
            Root::Mirror(it) => return Ok(Some(it.revision)),
            Root::Unreadable(revision, _) => Some(revision),
            Root::Home(_) | Root::Missing => None,
        };
        let Target { place, bucket } = self.target;
        let mirrors = [&next.places.mirrors[..], &[(*place).clone()]].concat();
        let (version, home) = (next.places.version - 1, Some(old.clone()));
        let places = PlaceList { version, home, mirrors, ..PlaceList::default() };
        let (database, name) = (self.database, place.name.clone());
        let marker = MirrorManifest { database, name, places, snapshot: None };
        Ok(bucket.swap_or_create(ObjectKey::Manifest, marker.encode(), damaged).await?)
    }
}

/// Whether the target `to`, which has `root`, may have been the home of `next` and has forgotten that.
/// It gets the `last_seal` of the old home before the commit.
async fn may_have_lost_writes(
    home: &Bucket,
    to: &Bucket,
    root: &Root,
    next: &Manifest,
    last_seal: ObjectKey,
) -> Result<bool> {
    // A rival may commit at any time, so the seal is read last.
    let is_frozen =
        matches!(Root::read(home).await?, Root::Mirror(it) if frozen(&it.value).is_some());
    let is_committed = match root {
        Root::Mirror(_) => home.head(ObjectKey::ManifestCopy(next.generation)).await?.is_some(),
        _ => !is_frozen,
    };
    Ok(is_committed && !to.head(last_seal).await?.is_some_and(may_be_seal))
}

/// Fails if the database has damage that only `repair` at the old home can get past.
async fn check_can_move(home: &Bucket, manifest: &Manifest, target: &Target<'_>) -> Result<()> {
    check_is_mirror(manifest, target)?;
    let walk = Walk::to_end(&home.into(), &mut ()).await?;
    if walk.problem().is_some() || !walk.head.damaged_logs.is_empty() {
        return Err(Error::BadPlaces("the home has damaged objects; run `tidemark repair`".into()));
    }
    Ok(home.require_listed_copies().await?)
}

/// Copies the tides that the snapshot of `manifest` covers and `keep` has left, for the watches and
/// the history. A mirror has only those that the gatherer's one PUT has reached.
async fn copy_kept_tides(
    home: &Bucket,
    to: &Bucket,
    manifest: &Manifest,
) -> Result<(), BucketError> {
    let list = |bucket| Bucket::list(bucket, Prefix::Tides, usize::MAX);
    let (kept, held) = futures::try_join!(list(home), list(to))?;
    let held = BTreeMap::from_iter(held.iter().map(|it| (it.key, it.size)));
    let missing =
        kept.iter().filter(|it| manifest.has_ended(it.key) && held.get(&it.key) != Some(&it.size));
    let copy = async |key| match read_confirmed(home, key, |it| Slot::<Tide>::decode(key, it)).await
    {
        Ok(Some((_, bytes))) => to.put(key, bytes).await,
        // It has just been swept, or is as damaged for a reader at the old home.
        Ok(None) | Err(BucketError::Corrupt { .. }) => Ok(()),
        Err(error) => Err(error),
    };
    let copies = Vec::from_iter(missing.map(|it| copy(it.key)));
    stream::iter(copies).buffer_unordered(COPY_CONCURRENCY).try_collect().await
}

/// The tides that a walk has passed, and the last tide of each term before theirs.
#[derive(Default)]
struct Passed {
    tides: Vec<ObjectKey>,
    term_ends: Vec<TideId>,
}

impl Visitor for Passed {
    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()> {
        self.tides.push(tide.header.id().key());
        self.term_ends.extend((before.term != tide.header.term).then(|| before.id()));
        Ok(())
    }
}

/// Seals the last term. Returns the last tide, and the slots that the new home needs.
async fn seal_tides(home: &Bucket, manifest: &Manifest) -> Result<(TideHeader, Vec<ObjectKey>)> {
    // No gatherer has this term, so no mirror has been sent a tide of it.
    let successor = manifest.claim.ok_or_else(|| BucketError::lost(ObjectKey::Manifest))?;
    let mut passed = Passed::default();
    let mut walk = Walk::after(&home.into(), manifest.clone().into(), &mut passed).await?;
    while !walk.terms.contains(&successor) {
        if let Some(problem) = walk.problem() {
            return Err(BucketError::from(&problem).into());
        }
        let slot = TideId { term: walk.term(), tide: walk.head.tide + 1 };
        claim_slot(home, slot, Seal { successor }.encode(slot.key()), || ()).await;
        walk.read_to_end(&home.into(), &mut passed).await?;
    }
    let ends = manifest.header.lineage.iter().copied().chain(passed.term_ends);
    let seals = ends.chain([walk.head.id()]).map(|end| seals_after(home, end, successor));
    let seals = try_join_all(Vec::from_iter(seals)).await?.concat();
    Ok((TideHeader::clone(&walk.head), [passed.tides, seals].concat()))
}

/// The seals that lead from the tide `end` to a term with a tide, or to the term `last`.
async fn seals_after(home: &Bucket, end: TideId, last: Nonce) -> Result<Vec<ObjectKey>> {
    let (mut slot, mut seals) = (TideId { tide: end.tide + 1, ..end }, BTreeSet::new());
    while slot.term != last
        && let Some(Slot::Sealed(seal)) = read_slot::<Tide>(home, slot.key()).await?
        && seals.insert(slot.key())
    {
        slot.term = seal.successor;
    }
    Ok(seals.into_iter().collect())
}

/// Seals `log`, which is live at the tide `head`. Returns its slots that no tide includes.
async fn seal_log(home: &Bucket, head: &TideHeader, log: LogId) -> Result<Vec<ObjectKey>> {
    let mut at = Position { log, seq: head.vector.logs[&log] + 1 };
    let last_included = ObjectKey::Segment(Position { seq: at.seq - 1, ..at });
    let list = || home.list_after(Prefix::Log(log), last_included, usize::MAX);
    let owner = head.nonce_of(log).unwrap_or(Nonce(0));
    for object in list().await? {
        at.seq += u64::from(object.key == ObjectKey::Segment(at) && !may_be_seal(object.size));
    }
    loop {
        let reason = match read_segment(home, at).await {
            Ok(Some(Slot::Filled(_))) => {
                at = at.next();
                continue;
            }
            Ok(Some(Slot::Sealed(seal))) => NoSegment::Sealed(seal),
            Ok(None) => NoSegment::Free,
            Err(BucketError::Corrupt { .. }) => NoSegment::Damaged,
            Err(error) => return Err(error.into()),
        };
        match seal_log_at(home, at, owner, reason).await {
            Ok(LogEnd::Closed) => return Ok(list().await?.iter().map(|it| it.key).collect()),
            Ok(LogEnd::Open | LogEnd::Filled | LogEnd::Carried(_)) => {}
            // A hole is confirmed by a read of the manifest, which is the final one.
            Ok(LogEnd::Lost(_)) | Err(BucketError::Incompatible(_)) => {
                return Err(BucketError::lost(ObjectKey::Segment(at)).into());
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// Copies the slot `key`. It may hold an early tide that did not count, so it is overwritten.
async fn copy_slot(from: &Bucket, to: &Bucket, key: ObjectKey) -> Result<(), BucketError> {
    let read = |bytes: Bytes| match key {
        ObjectKey::Tide(..) => Slot::<Tide>::decode(key, bytes).map(drop),
        _ => Slot::<Segment>::decode(key, bytes).map(drop),
    };
    let bytes = match (read_confirmed(from, key, read).await, key) {
        (Ok(Some(((), bytes))), _) => bytes,
        // The next segment carries it, and the gatherer raises the alarm if not.
        (Ok(None) | Err(BucketError::Corrupt { .. }), ObjectKey::Segment(_)) => return Ok(()),
        (Ok(None), _) => return Err(BucketError::lost(key)),
        (Err(error), _) => return Err(error),
    };
    put_slot(to, key, bytes).await
}
