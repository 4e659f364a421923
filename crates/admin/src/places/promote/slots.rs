//! Sealing the slots of the old home, and copying them (rule M10 in `docs/protocol.md`).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{
    Manifest, Seal, Segment, Slot, Tide, TideHeader, TideId, may_be_seal,
};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix, read_confirmed};
use tidemark_crdt::{LogId, Position};
use tidemark_log::{LogEnd, NoSegment, claim_slot, read_segment, seal_log_at};

use super::COPY_CONCURRENCY;
use super::files::put_slot;
use crate::Result;
use crate::export::LaterObjects;
use crate::walk::{Visitor, Walk};

/// A busy fleet stores thousands of segments between two snapshots, and the database waits for them.
const INPUT_CONCURRENCY: usize = 256;

/// Copies the tides that the snapshot of `manifest` covers and `keep` has left, for the watches and
/// the history. A mirror has only those that the gatherer's one PUT has reached.
pub(super) async fn copy_kept_tides(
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

/// Copies the segments and the cuts of the tides from the snapshot of `manifest` up to `head`. `repair`
/// makes a lost tide again from those.
pub(super) async fn copy_inputs_of_tides(
    home: &Bucket,
    to: &Bucket,
    manifest: &Manifest,
    head: &TideHeader,
) -> Result<(), BucketError> {
    let list = |folder| home.list(folder, usize::MAX);
    let (logs, copies) = futures::try_join!(list(Prefix::Logs), list(Prefix::Copies))?;
    let is_input = |key: &ObjectKey| match *key {
        // A log that has been retired since is copied with the stranded ones.
        ObjectKey::Segment(at) => {
            head.vector.logs.get(&at.log) >= Some(&at.seq) && !manifest.header.vector.includes(at)
        }
        key => key.last_cut() > Some(manifest.header.tide),
    };
    let copy = async |key| match home.get(key).await? {
        Some(bytes) => to.put(key, bytes).await,
        None => Ok(()),
    };
    let keys = logs.iter().chain(&copies).map(|it| it.key).filter(is_input);
    stream::iter(Vec::from_iter(keys.map(copy)))
        .buffer_unordered(INPUT_CONCURRENCY)
        .try_collect()
        .await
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
pub(super) async fn seal_tides(
    home: &Bucket,
    manifest: &Manifest,
) -> Result<(TideHeader, Vec<ObjectKey>)> {
    // No gatherer has this term, so no mirror has been sent a tide of it.
    let successor = manifest.claim.ok_or_else(|| BucketError::lost(ObjectKey::Manifest))?;
    let mut passed = Passed::default();
    let mut later = LaterObjects::list(&home.into()).await?;
    let mut walk = Walk::after(&home.into(), manifest.clone().into(), &mut passed).await?;
    while !walk.terms.contains(&successor) {
        if let Some(problem) = walk.problem() {
            return Err(BucketError::from(&problem).into());
        }
        // A seal in a slot that has lost its tide would cut off all later ones. A copy keeps it out.
        later.read_after(&home.into(), walk.head.tide).await?;
        if later.attest_end_of(&walk) && !later.copied_slots.contains(&walk.end()) {
            return Err(BucketError::lost(walk.end()).into());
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
        && let Some((Slot::Sealed(seal), _)) = read_slot_or_copy(home, slot).await?
        && seals.insert(slot.key())
    {
        slot.term = seal.successor;
    }
    Ok(seals.into_iter().collect())
}

/// Seals `log`, which is live at the tide `head`. Returns its slots that no tide includes.
pub(super) async fn seal_log(
    home: &Bucket,
    head: &TideHeader,
    log: LogId,
) -> Result<Vec<ObjectKey>> {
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

/// What the slot `id` holds, or else its copy, unless neither is there and intact.
async fn read_slot_or_copy(
    home: &Bucket,
    id: TideId,
) -> Result<Option<(Slot<Tide>, Bytes)>, BucketError> {
    for key in [id.key(), id.copy_key()] {
        match read_confirmed(home, key, |bytes| Slot::<Tide>::decode(id.key(), bytes)).await {
            Ok(None) | Err(BucketError::Corrupt { .. }) => {}
            found => return found,
        }
    }
    Ok(None)
}

/// Copies the slot `key`. It may hold an early tide that did not count, so it is overwritten.
pub(super) async fn copy_slot(
    from: &Bucket,
    to: &Bucket,
    key: ObjectKey,
) -> Result<(), BucketError> {
    let bytes = match key {
        ObjectKey::Tide(term, tide) => {
            let found = read_slot_or_copy(from, TideId { term, tide }).await?;
            found.ok_or_else(|| BucketError::lost(key))?.1
        }
        _ => match read_confirmed(from, key, |bytes| Slot::<Segment>::decode(key, bytes)).await {
            Ok(Some((_, bytes))) => bytes,
            // The next segment carries it, and the gatherer raises the alarm if not.
            Ok(None) | Err(BucketError::Corrupt { .. }) => return Ok(()),
            Err(error) => return Err(error),
        },
    };
    put_slot(to, key, bytes).await
}
