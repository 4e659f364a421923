//! Keeps a lost tide from making old answers look fresh (rule R2 in `docs/protocol.md`).
//!
//! If the bucket loses the newest tide, a 404 for it looks like the end of the log, although other
//! replicas may have shown that tide. Its copy is stored first, so a slot without a copy has never
//! been filled. A copy whose slot stays free may be of a lost tide, or of one that its gatherer died
//! before storing. Nothing tells the two apart.
//!
//! Answers then report the age since the slot was last without a copy. Nothing waits or is refused
//! for this, since the usual cause is a dead gatherer, and the takeover fills the slot.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::TideId;
use tidemark_bucket::log::{Progress, may_be_seal};
use tidemark_bucket::timing::MAX_FRESH_AGE;
use tidemark_bucket::{Bucket, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::shared::Shared;

/// The time between two looks at the copy, if they take no time. With [`FILL_TIME`] and two round
/// trips, it stays under the age at which an answer is stale.
const INTERVAL: Duration = Duration::from_millis(600);
const MIN_INTERVAL: Duration = Duration::from_millis(300);
/// A gatherer that is alive fills a slot within this time after its copy.
const FILL_TIME: Duration = Duration::from_millis(250);
/// In an idle database, even a far replica gets a tide or finds no copy within this time.
const TRUST_TIME: Duration = Duration::from_millis(1500);

/// For how long after a tide the 404s for the next one count for the age that answers report.
pub(super) fn trust_404s_for(bucket: &Bucket) -> Duration {
    if bucket.limits_reads() {
        // No look will follow, and the replica may be well behind.
        Duration::ZERO
    } else if bucket.is_fleet_throttled() {
        // No look will follow.
        MAX_FRESH_AGE
    } else {
        TRUST_TIME
    }
}

/// Looks at the next slot's copy whenever no tide comes, unless the store throttles.
pub(crate) async fn watch_next_slot(shared: Arc<Shared>, progress: watch::Receiver<Progress>) {
    let bucket = &shared.bucket;
    loop {
        let (applied, mut looked_at) = (shared.lock().header().tide, Instant::now());
        let interval = INTERVAL.saturating_sub(2 * bucket.min_rtt()).max(MIN_INTERVAL);
        while shared.next_tide(applied, looked_at + interval).await.is_none() {
            looked_at = Instant::now();
            let Progress { term, silence, .. } = *progress.borrow();
            if silence.is_none() || bucket.is_throttled() {
                continue;
            }
            let found = tokio::select! {
                biased;
                () = wait_for_tide(&shared, applied) => break,
                found = look(bucket, TideId { term, tide: applied + 1 }) => found,
            };
            match found {
                Ok(Found::NoCopy) => {
                    shared.lock().reported_age_mut().record_no_copy(applied, looked_at, TRUST_TIME)
                }
                Ok(Found::OnlyCopy) => {
                    shared.lock().reported_age_mut().record_only_copy(applied);
                    wait_for_tide(&shared, applied).await;
                }
                Ok(Found::Filled) | Err(_) => {}
            }
        }
    }
}

async fn wait_for_tide(shared: &Shared, after: u64) {
    shared.wait(|state| (state.header().tide > after).then_some(())).await
}

enum Found {
    /// There is no copy of a tide.
    NoCopy,
    OnlyCopy,
    Filled,
}

async fn look(bucket: &Bucket, slot: TideId) -> Result<Found> {
    if bucket.head(slot.copy_key()).await?.is_none_or(may_be_seal) {
        return Ok(Found::NoCopy);
    }
    sleep(FILL_TIME).await;
    Ok(if bucket.head(slot.key()).await?.is_some() { Found::Filled } else { Found::OnlyCopy })
}
