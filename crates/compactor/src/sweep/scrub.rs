//! Scrubbing: slowly reads the objects that are stored twice and that nobody else may read, and
//! stores a bad one again from the other (rules L5 and X7 in `docs/protocol.md`).
//!
//! Nothing waits for this, so it sends nothing while the store throttles. What fails is tried again
//! in the next round.

use std::time::Duration;

use tidemark_bucket::{Bucket, Error};
use tidemark_log::restore_old_seals;
use tidemark_places::Places;
use tokio::time::sleep;

/// The pause before each round.
const ROUND_PAUSE: Duration = Duration::from_secs(20);
/// Files and twins are read at this rate, which is 90 GB a day.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// A quorum's files are read in all three places, and so across regions, at 5 GB a day from each.
const QUORUM_BYTES_PER_SECOND: f64 = (64 << 10) as f64;
/// The least pause between two objects.
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// Checks the seals of the terms before the snapshot's, and their copies, for ever.
pub(super) async fn scrub_seals(bucket: Bucket) {
    loop {
        pause(&bucket, ROUND_PAUSE).await;
        restore_old_seals(&bucket).await.unwrap_or_else(report_failure);
    }
}

/// Checks every checksum of every file and twin, for ever.
pub(super) async fn scrub_files(places: Places) {
    let bucket = places.home().clone();
    loop {
        pause(&bucket, ROUND_PAUSE).await;
        let Some((manifest, _)) = bucket.known_manifest() else { continue };
        let mut files =
            Vec::from_iter(bucket.named_files(&manifest).iter().map(|it| (it.name, it.size())));
        drop(manifest);
        // A round can take hours. Compactors that live for less must not all check the same files.
        let first = bucket.env().random() as usize % files.len().max(1);
        files.rotate_left(first);
        for (key, size) in
            files.into_iter().flat_map(|(name, size)| name.keys().map(|it| (it, size)))
        {
            if bucket
                .known_manifest()
                .is_some_and(|(known, _)| bucket.named_file(&known, key).is_some())
            {
                let rate = if places.quorum().is_some() {
                    QUORUM_BYTES_PER_SECOND
                } else {
                    BYTES_PER_SECOND
                };
                places.restore_file(key).await.unwrap_or_else(report_failure);
                let time = Duration::from_secs_f64(size as f64 / rate);
                pause(&bucket, time.max(MIN_PAUSE)).await;
            }
        }
    }
}

async fn pause(bucket: &Bucket, time: Duration) {
    sleep(time).await;
    while bucket.is_throttled() {
        sleep(ROUND_PAUSE).await;
    }
}

fn report_failure(error: Error) {
    error.raise_alarm();
    tracing::warn!(%error, "cannot check an object against its copy; the next round tries again");
}
