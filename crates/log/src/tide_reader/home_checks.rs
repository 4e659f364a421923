//! The checks of a reader whose tides have one home. They tell a slot that is not filled yet from one
//! that was swept or lost, and put lost tides back (rules R2, X2 and X3 in `docs/protocol.md`).

use std::sync::Arc;

use tidemark_bucket::format::{Manifest, Tide, TideId};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Priority, Result};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

use super::checks::Finding;
use super::{MANIFEST_CHECK_INTERVAL, Progress};
use crate::holes::{examine_as_reader, examine_damaged_slot};
use crate::{FreeSlot, read_slot};

/// A throttled store may take this many tides at once, which have waited for it.
const LATE_TIDES: u64 = 4;

/// Finds out why the next slot of a reader that is `at` some tide was free at `free_at`.
pub(super) async fn explain_free(
    bucket: Bucket,
    at: Progress,
    free_at: Instant,
) -> Result<Finding> {
    let Progress { header: last, term, send_timing, current_at, .. } = at;
    let (tide, slot) = (last.tide + 1, ObjectKey::Tide(term, last.tide + 1));
    // The search for a lost tide is slow on a throttled store, and needless for a covered slot.
    let may_be_covered = bucket.known_manifest().is_some_and(|(known, read_at)| {
        known.header.tide >= tide || read_at.elapsed() > MANIFEST_CHECK_INTERVAL
    });
    if may_be_covered && bucket.limits(Priority::Check) {
        let manifest = bucket.persistent().manifest().await?.value;
        if manifest.header.tide >= tide {
            return explain_covered(&bucket, slot, tide, manifest).await;
        }
    }
    let (found, free_later) = examine_as_reader(&bucket.periodic(), &last, term).await?;
    match found {
        FreeSlot::Filled if bucket.limits(Priority::Check) => {
            explain_filled(bucket, TideId { term, tide }, free_at, term, send_timing.gap_ms).await
        }
        // After an old manifest, a swept slot looks like the end. A process that has just started
        // answers nothing before a tide has admitted it.
        FreeSlot::End if current_at.is_some() => bucket
            .confirm_manifest()
            .await
            .map(|()| Finding::NotYet(TideId { term, tide }, free_at)),
        FreeSlot::End => Ok(Finding::NotYet(TideId { term, tide }, free_at)),
        FreeSlot::Filled => {
            Ok(Finding::Filled { slot: TideId { term, tide }, free_at, free_later })
        }
        FreeSlot::Unconfirmed(_) => Ok(Finding::OnlyCopy(TideId { term, tide }, free_at)),
        FreeSlot::Restored => Ok(Finding::Inconclusive),
        FreeSlot::Lost => Ok(Finding::Lost(slot)),
        FreeSlot::Covered(manifest) => explain_covered(&bucket, slot, tide, manifest).await,
    }
}

/// Finds out why `slot`, which has been filled since, was free at `free_at`. The tides from that slot
/// on are of `term`, and come about every `gap_ms`.
///
/// The slot may have lost its tide or seal, and another process may have put it back. The log then
/// reaches further than it can have grown since `free_at`.
pub(super) async fn explain_filled(
    bucket: Bucket,
    slot: TideId,
    free_at: Instant,
    term: Nonce,
    gap_ms: u16,
) -> Result<Finding> {
    let elapsed_ms = (free_at.elapsed() + bucket.round_trip()).as_millis() as u64;
    let grown = elapsed_ms.checked_div(gap_ms.into()).unwrap_or(0);
    let beyond = TideId { term, tide: slot.tide + grown + LATE_TIDES };
    let patient = bucket.persistent();
    let (size_beyond, manifest) =
        futures::try_join!(patient.head(beyond.key()), patient.manifest())?;
    if manifest.value.header.tide >= slot.tide {
        return explain_covered(&bucket, slot.key(), slot.tide, manifest.value).await;
    }
    let filled = Finding::Filled { slot, free_at, free_later: Some(beyond) };
    Ok(size_beyond.map_or(filled, |_| Finding::Inconclusive))
}

/// Restores the damaged `slot` from its copy, or else resyncs if the snapshot covers the slot.
pub(super) async fn explain_corrupt(bucket: Bucket, slot: TideId) -> Result<Finding> {
    match examine_damaged_slot(&bucket, slot).await? {
        FreeSlot::Covered(manifest) => {
            explain_covered(&bucket, slot.key(), slot.tide, manifest).await
        }
        _ => Ok(Finding::Inconclusive),
    }
}

/// Chooses between reading `slot`, whose number is `tide`, and the `manifest` that covers it.
async fn explain_covered(
    bucket: &Bucket,
    slot: ObjectKey,
    tide: TideNo,
    manifest: Arc<Manifest>,
) -> Result<Finding> {
    // The tide may have been stored and folded since the 404. Reading it is better than a resync,
    // which discards the caches.
    match read_slot::<Tide>(&bucket.persistent(), slot).await {
        Ok(Some(_)) => Ok(Finding::Overtaken(manifest.header.tide + 1 - tide)),
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(Finding::Resync(manifest)),
        Err(error) => Err(error),
    }
}

/// Probes `slot`, which is ahead of the reader, and verifies a 404 against the manifest.
pub(super) async fn probe_ahead(bucket: Bucket, slot: TideId) -> Result<Finding> {
    let (bucket, free_at) = (bucket.persistent(), Instant::now());
    let is_free = bucket.head(slot.key()).await?.is_none()
        && bucket.manifest().await?.value.header.tide < slot.tide;
    Ok(if is_free { Finding::Absent(slot, free_at) } else { Finding::Inconclusive })
}
