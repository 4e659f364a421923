//! Retiring a log at a damaged segment.
//!
//! Replacing that segment with a seal is all that the gatherer needs. Two things come first:
//!
//! - The owner may only be frozen. It never looks back at a slot that it has filled, so it would
//!   wake and go on "saving" behind the seal. The *end* of the log is therefore sealed too.
//! - A gatherer may have read the segment while it was whole, and be about to put it in a tide.
//!   An owner that saw our seal would then call a write refused that goes on to appear.

use std::time::Duration;

use tidemark_bucket::format::{Seal, Segment, Slot};
use tidemark_bucket::log::read_slot;
use tidemark_bucket::{Bucket, Error as BucketError, Key, Nonce};
use tidemark_crdt::Position;

use super::{LostWrites, Remedy, replace};
use crate::walk::Walk;
use crate::{Error, Result};

/// Longer than a gatherer at work holds on to a segment, and than the gap between its tides.
const GATHERING_TAKES: Duration = Duration::from_secs(2);
/// An owner that wins this many races for its next slot is certainly not frozen.
const RACES: usize = 50;

/// Plans to end the log of `slot` just before it, and does so if told to `act`.
pub(super) async fn retire(
    bucket: &Bucket,
    walk: &Walk,
    slot: Position,
    act: bool,
) -> Result<(Remedy, bool)> {
    let key = Key::Segment(slot);
    let owner = walk.head.owners.get(&slot.log).map(|owner| owner.join.clone());
    let mut lost = LostWrites {
        log: slot.log,
        owner: owner.unwrap_or_default(),
        first: slot.seq,
        last: slot.seq,
        unreadable: vec![slot.seq],
        writes: 0,
        rows: Default::default(),
    };
    if !act {
        read_to_end(bucket, &mut lost).await?;
        return Ok((Remedy::Retire(lost), false));
    }
    seal_end(bucket, &mut lost).await?;
    let newest = flush_gatherer(bucket).await?;
    let old = bucket.get_versioned(key).await?;
    let is_mended = |bytes| Slot::<Segment>::decode(key, bytes).is_ok();
    if newest.head.vector.includes(slot) || old.as_ref().is_some_and(|o| is_mended(o.value.clone()))
    {
        return Ok((Remedy::Unneeded, false));
    }
    let applied = replace(bucket, key, old, Seal::FINAL.encode(key)).await?;
    Ok((Remedy::Retire(lost), applied))
}

/// Adds the slots after `lost.last` to it. Returns the first free slot, unless a seal comes first.
async fn read_to_end(bucket: &Bucket, lost: &mut LostWrites) -> Result<Option<Key>> {
    loop {
        let seq = lost.last + 1;
        let key = Key::Segment(Position { log: lost.log, seq });
        match read_slot::<Segment>(bucket, key).await {
            Ok(None) => return Ok(Some(key)),
            Ok(Some(Slot::Sealed(_))) => return Ok(None),
            Ok(Some(Slot::Filled(segment))) => {
                lost.writes += segment.writes.len();
                let ops = segment.writes.iter().flat_map(|write| &write.ops);
                lost.rows.extend(ops.map(|op| op.row.clone()));
            }
            Err(BucketError::Corrupt { .. }) => lost.unreadable.push(seq),
            Err(error) => return Err(error.into()),
        }
        lost.last = seq;
    }
}

async fn seal_end(bucket: &Bucket, lost: &mut LostWrites) -> Result<()> {
    for _ in 0..RACES {
        let Some(free) = read_to_end(bucket, lost).await? else { return Ok(()) };
        // Whether the seal or the owner's segment wins the slot, the next read will tell.
        bucket.create(free, Seal::FINAL.encode(free)).await?;
    }
    Err(Error::Outrun("the replica that owns the damaged log is still writing; stop it first"))
}

/// Returns a walk after which no tide can include a segment that was read before this call.
async fn flush_gatherer(bucket: &Bucket) -> Result<Walk> {
    tokio::time::sleep(GATHERING_TAKES).await;
    let before = Walk::to_end(bucket, &mut ()).await?;
    tokio::time::sleep(GATHERING_TAKES).await;
    let after = Walk::to_end(bucket, &mut ()).await?;
    if after.head.tide > before.head.tide + 1 {
        return Ok(after);
    }
    // The gatherer is dead, frozen or slow. Ending its term costs only a takeover, which the
    // standbys make when they find the successor silent.
    let seal = Seal { successor: Nonce(bucket.env().random()) };
    let mut walk = after;
    for _ in 0..RACES {
        bucket.create(walk.end(), seal.encode(walk.end())).await?;
        let term = walk.term();
        walk = Walk::to_end(bucket, &mut ()).await?;
        if walk.term() != term {
            break;
        }
    }
    Ok(walk)
}
