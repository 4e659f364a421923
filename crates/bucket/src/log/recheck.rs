//! Notices a rollback while tides keep coming (rule X4 in `docs/protocol.md`).
//!
//! A gatherer that outlives a rollback goes on in its term, and its readers follow. If no manifest
//! was published since the backup, nothing that they read has changed, and they would save writes
//! that a new process cannot reach. So every reader looks again at a tide that it read a few seconds
//! ago. If that is gone, it checks the whole chain.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{FreeSlot, Progress, check_reachable, may_be_seal, restore_slot};
use crate::format::TideId;
use crate::{Backoff, Bucket, Result};

/// A rollback of less than this leaves a hole that the probes for a lost tide reach across.
const INTERVAL: Duration = Duration::from_secs(3);
const THROTTLED_INTERVAL: Duration = Duration::from_secs(30);
const STEP: Duration = Duration::from_millis(250);
/// A step that takes this long shows a pause, in which another history may have begun.
const PAUSE: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Backoff = Backoff::from_millis(3000);

/// Keeps checking the tides of the reader with `progress`, and halts the process after a rollback.
pub(super) async fn recheck_tides(bucket: Bucket, progress: watch::Receiver<Progress>) {
    let bucket = &bucket.in_background();
    let last = || progress.borrow().header.id();
    let interval = || match bucket.limits_reads() || bucket.is_fleet_throttled() {
        true => THROTTLED_INTERVAL,
        false => INTERVAL,
    };
    let mut samples = vec![last()];
    loop {
        let began = Instant::now();
        while began.elapsed() < interval() {
            let (before, asleep) = (last(), Instant::now());
            sleep(STEP).await;
            if asleep.elapsed() > PAUSE {
                samples.push(before);
            }
        }
        samples.dedup();
        // The next sample is taken before this check, so that no rollback falls between the two.
        for tide in std::mem::replace(&mut samples, vec![last()]) {
            while let Err(error) = recheck(bucket, tide, &progress).await {
                bucket.halt_if_fatal(&error);
                RETRY_BACKOFF.wait(bucket.env()).await;
            }
        }
    }
}

async fn recheck(
    bucket: &Bucket,
    tide: TideId,
    progress: &watch::Receiver<Progress>,
) -> Result<()> {
    let last = progress.borrow().header.clone();
    // The reader itself checks the manifest, and its last tide while no other comes.
    let is_covered = bucket.known_manifest().is_none_or(|(it, _)| it.header.tide >= tide.tide);
    if is_covered || tide == last.id() {
        return Ok(());
    }
    if bucket.head(tide.key()).await?.is_some_and(|size| !may_be_seal(size)) {
        return Ok(());
    }
    if let FreeSlot::Covered(_) = restore_slot(bucket, tide, true).await? {
        return Ok(());
    }
    check_reachable(bucket, &bucket.manifest().await?.value.header, &last).await
}
