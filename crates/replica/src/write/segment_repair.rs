//! Storing a segment again if the bucket has lost or damaged it.
//!
//! The gatherer cannot read a log beyond such a segment, unless the next one is intact. The owner
//! keeps each segment's bytes until a tide covers it, and so can repair it (rule X3 in
//! `docs/protocol.md`).

use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::format::{Seal, Segment};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};
use tidemark_crdt::{Position, Seq};
use tidemark_log::LogPlaces;
use tidemark_places::{Filled, Quorum, Subset, Verdict};
use tokio::time::sleep;

use crate::state::StoredSegment;

/// A stored segment that no tide has covered after this long is checked for damage or loss.
pub(super) const CHECK_SEGMENT_AFTER: Duration = Duration::from_secs(2);

/// Keeps checking the oldest stored segment that no tide covers. If that one was lost, the next is
/// checked at once, and so on, since the owner may die before a tide has moved on. Never returns.
///
/// `first_uncovered` gives the oldest such segment after a slot.
pub(super) async fn run_segment_repair(
    slots: &LogPlaces,
    first_uncovered: impl Fn(Seq) -> Option<StoredSegment>,
) {
    let mut just_restored = None;
    loop {
        if just_restored.is_none() {
            sleep(CHECK_SEGMENT_AFTER / 2).await;
        }
        let after = just_restored.take().unwrap_or(0);
        if let Some(StoredSegment { position, sent_at, bytes }) = first_uncovered(after)
            && sent_at.elapsed() > CHECK_SEGMENT_AFTER
        {
            let places = slots.of(position.seq);
            let was_lost = match places.quorum() {
                Some(quorum) => repair_in_quorum(quorum, position, bytes).await,
                None => repair_segment(&places.home().periodic(), position, bytes).await,
            };
            just_restored = was_lost.unwrap_or(false).then_some(position.seq);
        }
    }
}

/// As [`repair_segment`]. One place is enough for the gatherer, so this matters only after two faults.
async fn repair_in_quorum(quorum: &Quorum, position: Position, bytes: Bytes) -> Result<bool> {
    let key = ObjectKey::Segment(position);
    if matches!(quorum.read_slot::<Segment>(key).await?, Verdict::Entry(..))
        || quorum.own().bucket().manifest().await?.value.header.vector.includes(position)
    {
        return Ok(false);
    }
    Error::lost(key).raise_alarm();
    tracing::warn!(%key, "writing a lost segment again");
    Ok(quorum.fill_slot(key, bytes, Subset::ALL, || ()).await == Filled::Stored)
}

/// Makes sure that the stored segment at `position` still has its `bytes`. Returns whether it was
/// lost.
async fn repair_segment(bucket: &Bucket, position: Position, bytes: Bytes) -> Result<bool> {
    let key = ObjectKey::Segment(position);
    let held = bucket.get_versioned(key).await?;
    let seal = held.as_ref().and_then(|held| Seal::decode(key, &held.value).ok());
    match held {
        Some(held) if held.value == bytes || seal == Some(Seal::BY_REPAIR) => {}
        Some(held) if seal.is_none() => {
            tracing::warn!(%key, "writing a damaged segment again");
            bucket.swap(key, bytes, &held.revision).await?;
        }
        // This replica is behind the tides, and the segment has been swept.
        _ if bucket.manifest().await?.value.header.vector.includes(position) => {}
        // The segment had won this slot, so the seal has landed in a hole, and stops nobody.
        Some(held) => {
            Error::lost(key).raise_alarm();
            tracing::warn!(%key, "writing a lost segment again, in place of a seal");
            bucket.swap(key, bytes, &held.revision).await?;
            return Ok(true);
        }
        None => {
            Error::lost(key).raise_alarm();
            tracing::warn!(%key, "writing a lost segment again");
            bucket.create(key, bytes).await?;
            return Ok(true);
        }
    }
    Ok(false)
}
