//! Ending a replica's log with two seals (rule L4 in `docs/protocol.md`).

use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Result};
use tidemark_crdt::Position;

use super::log_end::{LogEnd, NoSegment, Search, examine_log_end};

/// Examines `slot` in the log of `owner`, which has no segment for this `reason`, and seals the log
/// if it may end there. After [`LogEnd::Open`], read the slot again, and repeat this.
pub async fn seal_log_at(
    bucket: &Bucket,
    slot: Position,
    owner: Nonce,
    reason: NoSegment,
) -> Result<LogEnd> {
    let examine = async || examine_log_end(bucket, slot, owner, reason, Search::Listing).await;
    let found = examine().await?;
    // A slot that is filled could get a seal only if the bucket lost the segment meanwhile.
    if !matches!(found, LogEnd::Open) {
        return Ok(found);
    }
    // If the owner's segment wins the first slot, the log goes on.
    if reason == NoSegment::Free && !store_seal(bucket, slot).await? {
        return Ok(found);
    }
    store_seal(bucket, slot.next()).await?;
    if reason == NoSegment::Free { Ok(found) } else { examine().await }
}

/// Returns whether the seal is known to have won the slot.
async fn store_seal(bucket: &Bucket, slot: Position) -> Result<bool> {
    let key = ObjectKey::Segment(slot);
    bucket.create(key, Seal::FINAL.encode(key)).await
}
