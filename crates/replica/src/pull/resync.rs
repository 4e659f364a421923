//! Replacing the state with a snapshot, when the next tides are gone or too many (rule R3).
//!
//! A replica that has a local snapshot can answer for every row while it is cut off, and a link
//! that has just returned may well fail again. So if the new snapshot is small, the replica goes on
//! reading from the old one until the new one is on its disk.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Backoff, Error};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::cache::Snapshot;
use crate::shared::Shared;

/// The download delays convergence, so it gets only this long on a link that works.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(2500);
const CUT_OFF_BACKOFF: Backoff = Backoff::from_millis(200);

/// Moves on to the snapshot of `manifest`. Unless `may_download`, this waits for nothing.
pub(super) async fn resync(shared: &Shared, manifest: &Arc<Manifest>, may_download: bool) {
    let on_disk = may_download && download(shared, manifest).await;
    let mut state = shared.lock();
    let (from, to) = (state.header().tide, manifest.header.tide);
    tracing::warn!(from, to, "too far behind the tides; resyncing from the snapshot");
    metrics::counter!("tidemark_resyncs_total").increment(1);
    let previous = Some(&**state.layers().snapshot());
    let snapshot = Snapshot::new(to, &manifest.runs, on_disk, &shared.caches, previous);
    state.resync(manifest.header.clone(), snapshot, Instant::now());
}

/// Has the files of `manifest` put beside the local snapshot, and returns whether they all are.
/// While the replica is cut off, this waits.
async fn download(shared: &Shared, manifest: &Arc<Manifest>) -> bool {
    while shared.lock().layers().snapshot().on_disk {
        let (reply, is_complete) = oneshot::channel();
        *shared.wanted_download.lock() = Some((manifest.clone(), reply));
        shared.request_snapshot_check();
        if let Ok(Ok(is_complete)) = timeout(DOWNLOAD_TIMEOUT, is_complete).await {
            return is_complete;
        }
        let check = timeout(DOWNLOAD_TIMEOUT, shared.refresh_manifest());
        if !matches!(check.await, Err(_) | Ok(Err(Error::Unreachable(_)))) {
            break;
        }
        while let Err(Error::Unreachable(_)) = shared.refresh_manifest().await {
            CUT_OFF_BACKOFF.wait(shared.bucket.env()).await;
        }
    }
    false
}
