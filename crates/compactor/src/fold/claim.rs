//! Leader election for compaction: a standby waits until the manifest stops changing, and then
//! claims a new epoch by compare-and-swap (rule C2 in `docs/protocol.md`).

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Manifest, Program};
use tidemark_bucket::timing::TURN_INTERVAL;
use tidemark_bucket::{Error, Nonce, ObjectKey, Result, Versioned};
use tidemark_places::{Kind, Places, Quorum};
use tokio::time::{Instant, sleep};

use super::FoldTask;

/// Added to twice `snapshot_every`, so that a short interval still leaves time for slow requests.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
/// In a quorum a swap may also have to wait for a takeover, or find out that a place is silent.
const QUORUM_MARGIN: Duration = Duration::from_secs(3);
/// The priority of the ballot that displaces a stand-in. A compactor's takeover has a higher one.
const CLAIM_PRIORITY: u8 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// What a standby has seen of the compactor that holds the epoch.
#[derive(Default)]
struct Holder {
    /// That epoch, and the index of the place beside which its compactor has gathered.
    gathered_in: Option<(u64, usize)>,
}

impl Holder {
    /// Whether the compactor of `manifest` has been lost with its region: the process of `task` has taken its
    /// place as the gatherer, and its bucket is silent. Each tide that is not folded meanwhile is one that
    /// the region must fetch from another when it returns.
    fn is_lost(&mut self, task: &FoldTask, manifest: &Manifest) -> bool {
        let last = task.progress.borrow().header.clone();
        if last.gatherer.name == manifest.compactor {
            self.gathered_in = Some((manifest.epoch, last.placement.home));
            return false;
        }
        let is_silent = |(epoch, home): (u64, usize)| {
            let place = task.main_places.quorum().and_then(|it| it.places().get(home));
            epoch == manifest.epoch && place.is_some_and(|it| it.is_silent(Kind::Read))
        };
        last.gatherer.name == task.name && self.gathered_in.is_some_and(is_silent)
    }
}

impl FoldTask {
    /// Returns the first manifest of an epoch that is certainly ours. Before `not_before`, this
    /// only polls the manifest. It waits `extra_wait` longer than other standbys.
    ///
    /// Standbys cannot livelock: each claim is a new generation, and so restarts every timeout,
    /// and a claim that took effect is never followed by a second from the same standby.
    pub(super) async fn claim(
        &self,
        not_before: Instant,
        extra_wait: Duration,
    ) -> Versioned<Arc<Manifest>> {
        let mut unchanged: Option<(u64, Instant)> = None;
        // A stand-in publishes vacant manifests, which must not keep a compactor waiting.
        let mut vacant_since = None;
        let nonce = Some(Nonce(self.bucket.env().random()));
        let mut claimed_generation = None;
        // The generation and epoch of a swap that the silent compactor may have left unfinished.
        let mut last_swap = None;
        let mut holder = Holder::default();
        loop {
            let asked = Instant::now();
            match self.bucket.manifest().await {
                Ok(manifest) => {
                    let Manifest { generation, epoch, header, .. } = &*manifest.value;
                    self.status.record_manifest(&manifest.value);
                    self.tide_buffer.forget_up_to(header.tide);
                    unchanged.take_if(|(known, _)| known != generation);
                    let (_, since) = *unchanged.get_or_insert((*generation, Instant::now()));
                    // The answer to a claim may be lost, or be the rejection of its own hedge.
                    if manifest.value.claim == nonce && claimed_generation == Some(*generation) {
                        self.store_manifest_copy(&manifest.value).await;
                        return manifest;
                    }
                    vacant_since =
                        manifest.value.is_vacant().then(|| vacant_since.unwrap_or(since));
                    let timeout = match holder.is_lost(self, &manifest.value) {
                        true => Duration::ZERO,
                        false => takeover_timeout(&manifest.value),
                    };
                    let has_timed_out = asked - vacant_since.unwrap_or(since)
                        >= timeout + extra_wait + self.head_start_of_others();
                    // A quorum's claim completes such a swap, which is then no sign of life.
                    let is_quiet = has_timed_out || last_swap.take() == Some((*generation, *epoch));
                    if asked >= not_before
                        && is_quiet
                        && !is_turn_of_command(&self.main_places, &manifest.value, since).await
                    {
                        let has_lost = claimed_generation.is_some();
                        last_swap = (has_timed_out && manifest.value.places.is_quorum())
                            .then_some((generation + 1, *epoch));
                        let mut claim = |old: &Manifest| {
                            let next = next_epoch(old, &self.name, since.elapsed());
                            claimed_generation = Some(next.generation);
                            Manifest { claim: nonce, ..next }
                        };
                        // These clients have polled the manifest, and so know of a place that is down.
                        if let Some(quorum) = self.main_places.quorum()
                            && has_lost
                            && manifest.value.is_vacant()
                        {
                            // The next read shows the outcome.
                            claim_while_vacant(quorum, claim).await.ok();
                        } else if let Ok(Some(won)) =
                            self.bucket.swap_manifest(&manifest, claim(&manifest.value)).await
                        {
                            self.store_manifest_copy(&won.value).await;
                            return won;
                        }
                    }
                }
                Err(error) => {
                    // In an outage nobody can publish, so that time does not count as silence.
                    unchanged = None;
                    if !matches!(error, Error::Unreachable(_)) {
                        tracing::error!(%error, "cannot read the manifest");
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A compactor whose own place is silent lets the others claim first.
    fn head_start_of_others(&self) -> Duration {
        let is_silent = self.main_places.quorum().is_some_and(|it| it.own().is_silent(Kind::Read));
        if is_silent { QUORUM_MARGIN } else { Duration::ZERO }
    }

    /// The sweeper may act on a manifest only once that manifest has a second copy.
    pub(super) async fn store_manifest_copy(&self, manifest: &Manifest) {
        while let Err(error) = self.bucket.store_manifest_copy(manifest).await {
            if error.is_fatal() {
                // The process is about to exit, and the sweeper can send no more requests.
                return;
            }
            tracing::warn!(%error, "cannot store the manifest's second copy");
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// The claim of the compactor `name` that follows `old`, which has been the manifest for at least
/// `age`.
pub(super) fn next_epoch(old: &Manifest, name: &str, age: Duration) -> Manifest {
    let (generation, epoch) = (old.generation + 1, old.epoch + 1);
    let (compactor, compactor_program) = (name.to_owned(), Program::running());
    let retention = old.retention.after(age);
    Manifest { generation, epoch, compactor, compactor_program, retention, ..old.clone() }
}

/// Makes a `claim` of whichever manifest is the newest, if that is vacant. A quorum's swap takes so long
/// that a busy stand-in would always replace the manifest that was read before it.
async fn claim_while_vacant(
    quorum: &Quorum,
    claim: impl FnOnce(&Manifest) -> Manifest,
) -> Result<()> {
    let votes = quorum.read_votes().await?;
    if let Some(promise) = quorum.promise(votes, CLAIM_PRIORITY, Manifest::is_vacant).await?
        && let Some(chosen) = quorum.choose(promise, |it| it.is_vacant().then(|| claim(it))).await?
    {
        quorum.publish(&chosen).await?;
    }
    Ok(())
}

/// How long `manifest` must stay unchanged before its compactor is presumed dead.
pub(super) fn takeover_timeout(manifest: &Manifest) -> Duration {
    if manifest.is_vacant() {
        Duration::ZERO
    } else {
        let margin = if manifest.places.is_quorum() { QUORUM_MARGIN } else { Duration::ZERO };
        2 * manifest.settings.snapshot_every + TIMEOUT_MARGIN + margin
    }
}

/// Whether the compactor of `manifest`, which was first read at `since`, may only be leaving a
/// command the time to swap it.
pub(super) async fn is_turn_of_command(
    places: &Places,
    manifest: &Manifest,
    since: Instant,
) -> bool {
    !manifest.is_vacant()
        && manifest.settings.snapshot_every < TURN_INTERVAL
        && since.elapsed() < takeover_timeout(manifest) + TURN_INTERVAL
        && matches!(places.get_signal(ObjectKey::TurnRequest).await, Ok(Some(_)))
}
