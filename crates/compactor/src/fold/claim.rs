//! Waiting for the manifest to go quiet, and claiming an epoch.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Features, Manifest};
use tidemark_bucket::{Error, Versioned};
use tokio::time::{Instant, sleep};

use super::Folding;

/// Added to twice `snapshot_every`, so that a short beat still leaves time for slow requests.
const SLACK: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(400);

impl Folding {
    /// Returns the first manifest of an epoch that is certainly ours. Before `not_before`, it only
    /// follows the manifest.
    ///
    /// Rivals do not duel: each claim is a new generation, and so restarts everyone's wait.
    pub(super) async fn claim(&self, not_before: Instant) -> Versioned<Arc<Manifest>> {
        let mut unchanged: Option<(u64, Instant)> = None;
        let mut last_claim: Option<Manifest> = None;
        loop {
            let asked = Instant::now();
            match self.bucket.manifest().await {
                Ok(manifest) => {
                    let Manifest { generation, header, .. } = &*manifest.value;
                    self.board.saw_manifest(&manifest.value);
                    self.recent.forget_up_to(header.tide);
                    unchanged.take_if(|(known, _)| known != generation);
                    let (_, since) = *unchanged.get_or_insert((*generation, Instant::now()));
                    // If a lost claim has landed after all, nobody is at work in its epoch.
                    let abandoned = last_claim.as_ref() == Some(&*manifest.value);
                    let is_quiet = asked - since >= patience(&manifest.value);
                    if asked >= not_before && (abandoned || is_quiet) {
                        let claim = self.next_epoch(&manifest.value, since.elapsed());
                        last_claim = Some(claim.clone());
                        // Only a clear success counts: a rival's claim can be the very same bytes.
                        if let Ok(Some(won)) = self.bucket.swap_manifest(&manifest, claim).await {
                            self.store_manifest_copy(&won.value).await;
                            return won;
                        }
                    }
                }
                Err(error) => {
                    // In an outage nobody can publish, so that time says nothing of the holder.
                    unchanged = None;
                    if !matches!(error, Error::Unreachable(_)) {
                        tracing::error!(%error, "cannot read the manifest");
                    }
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The sweeper may act on a manifest only once that manifest has a second copy.
    pub(super) async fn store_manifest_copy(&self, manifest: &Manifest) {
        while let Err(error) = self.bucket.store_manifest_copy(manifest).await {
            tracing::warn!(%error, "cannot store the manifest's second copy");
            sleep(LOOK_EVERY).await;
        }
    }

    /// The claim that follows `old`, which has been the manifest for at least `age`.
    fn next_epoch(&self, old: &Manifest, age: Duration) -> Manifest {
        let (generation, epoch) = (old.generation + 1, old.epoch + 1);
        let (compactor, compactor_understands) = (self.name.clone(), Features::known());
        let retention = old.retention.after(age);
        Manifest { generation, epoch, compactor, compactor_understands, retention, ..old.clone() }
    }
}

/// How long `manifest` must stay as it is before its compactor is taken for dead.
fn patience(manifest: &Manifest) -> Duration {
    if manifest.is_vacant() { Duration::ZERO } else { 2 * manifest.settings.snapshot_every + SLACK }
}
