//! Replacing the state with a snapshot, when the next tides are gone or too many (rule R3).
//!
//! A replica that has a local snapshot can answer for every row while it is cut off, and a link
//! that has just returned may well fail again. So the replica goes on reading from the old one
//! until the new one is on its disk, unless that takes so long that it would converge late.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Backoff, Error};
use tidemark_log::{Step, TideReader};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::cache::Snapshot;
use crate::shared::Shared;

/// The download delays convergence, so it gets only this long on a link that works.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(2500);
const BACKOFF: Backoff = Backoff::from_millis(200);

enum Download {
    Complete,
    Abandoned,
    /// The replica was cut off, and is connected again.
    Interrupted,
}

/// Moves on to the snapshot of `manifest`. Unless `may_download`, this waits for nothing.
///
/// If the replica was cut off meanwhile, that snapshot may have been swept. This then returns the
/// resync to a newer one, which the caller must make in its place.
pub(super) async fn resync(
    shared: &Shared,
    tide_reader: &mut TideReader,
    manifest: &Arc<Manifest>,
    may_download: bool,
) -> Option<Step> {
    let on_disk = may_download
        && loop {
            match download(shared, manifest).await {
                Download::Complete => break true,
                Download::Abandoned => break false,
                Download::Interrupted => {
                    let newest = shared.lock().manifest().clone();
                    if let Some(later) = tide_reader.resync_to(newest) {
                        return Some(later);
                    }
                }
            }
        };
    let mut state = shared.lock();
    let (from, to) = (state.header().tide, manifest.header.tide);
    tracing::warn!(from, to, "too far behind the tides; resyncing from the snapshot");
    metrics::counter!("tidemark_resyncs_total").increment(1);
    let previous = Some(&**state.layers().snapshot());
    let snapshot = Snapshot::new(to, &manifest.runs, on_disk, &shared.caches, previous);
    state.resync(manifest, snapshot, Instant::now());
    None
}

/// Has the files of `manifest` put beside the local snapshot. While the replica is cut off, this
/// waits.
async fn download(shared: &Shared, manifest: &Arc<Manifest>) -> Download {
    let deadline = Instant::now() + DOWNLOAD_TIMEOUT;
    while shared.lock().layers().snapshot().on_disk && Instant::now() < deadline {
        let (reply, is_complete) = oneshot::channel();
        *shared.wanted_download.lock() = Some((manifest.clone(), reply));
        shared.request_snapshot_check();
        if let Ok(Ok(is_complete)) = timeout_at(deadline, is_complete).await {
            return if is_complete { Download::Complete } else { Download::Abandoned };
        }
        let check = timeout(DOWNLOAD_TIMEOUT, shared.refresh_manifest());
        if matches!(check.await, Err(_) | Ok(Err(Error::Unreachable(_)))) {
            while let Err(Error::Unreachable(_)) = shared.refresh_manifest().await {
                BACKOFF.wait(shared.bucket.env()).await;
            }
            return Download::Interrupted;
        }
        timeout_at(deadline, BACKOFF.wait(shared.bucket.env())).await.ok();
    }
    Download::Abandoned
}
