//! Folding by a replica, while no compactor does.
//!
//! A replica that starts or returns must read every tide after the snapshot. With no compactor,
//! that would take ever longer. So once the backlog is long, one replica claims an epoch,
//! and folds as a compactor does. There are two differences:
//!
//! - Its manifests name no compactor. So a compactor claims the next epoch at once, and tools and
//!   alerts still say that none runs.
//! - It neither sweeps nor fills the mirrors, and so needs no right to delete, and no access to other
//!   regions. The next compactor does both.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Versioned;
use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_log::Progress;
use tidemark_lsm::CompactionOptions;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::claim::{is_turn_of_command, next_epoch, takeover_timeout};
use super::epoch::{End, Epoch};
use super::stall::Stall;
use super::{FoldTask, TideBuffer};
use crate::status::StatusTracker;

/// A backlog of this many takeovers takes a far replica a few seconds.
const LONG_BACKLOG_TAKEOVERS: u64 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After an epoch that could fold nothing, or a claim that failed, the replica waits this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// What a replica needs in order to fold in place of a compactor.
pub struct StandIn {
    /// The replica's clients. The stand-in relies on its regular reads of the manifest.
    pub places: Places,
    /// How far the replica's tide reader has got.
    pub progress: watch::Receiver<Progress>,
    /// The resources for folding and merging.
    pub compaction: CompactionOptions,
    /// The bytes of memory for the input of a fold.
    pub memory: usize,
    /// A backlog of this many tides is long.
    pub long_backlog: u64,
}

impl StandIn {
    /// Folds whenever the backlog has become long, and sends no request before that.
    /// `is_chosen` should be true of one replica at a time. Rivals are safe, but waste work.
    pub async fn run(self, is_chosen: impl Fn() -> bool) {
        let mut stall = Stall::default();
        loop {
            let Some(claimed) = self.claim(&is_chosen).await else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let epoch = claimed.value.epoch;
            tracing::warn!(epoch, "no compactor is folding; this replica stands in");
            let task = FoldTask {
                main_places: self.places.clone(),
                bucket: self.places.home().clone(),
                places: self.places.clone(),
                name: String::new(),
                compaction: self.compaction,
                tide_buffer: TideBuffer::always_empty(self.memory),
                progress: self.progress.clone(),
                status: StatusTracker::new(String::new(), &claimed.value),
            };
            task.store_manifest_copy(&claimed.value).await;
            let (stop, mut stopping) = watch::channel(false);
            let stop_when_replaced = async {
                while is_chosen() {
                    sleep(CHECK_INTERVAL).await;
                }
                stop.send_replace(true);
                std::future::pending().await
            };
            let end = tokio::select! {
                biased;
                end = Epoch::new(&task, claimed, &mut stall).run(&mut stopping) => end,
                end = stop_when_replaced => end,
            };
            tracing::info!(epoch, ?end, "no longer folding");
            if end == End::Stalled {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Waits until this replica should fold, and tries once to claim an epoch. A claim that took
    /// effect without a clear answer is only followed by another.
    async fn claim(&self, is_chosen: impl Fn() -> bool) -> Option<Versioned<Arc<Manifest>>> {
        let mut unchanged: Option<(u64, Instant)> = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some((known, read_at)) = self.places.home().known_manifest() else { continue };
            unchanged.take_if(|(generation, _)| *generation != known.generation);
            let (_, since) = *unchanged.get_or_insert((known.generation, read_at));
            let is_long = self.is_backlog_long(&known.header, &self.progress.borrow().header);
            if !is_long || since.elapsed() < takeover_timeout(&known) || !is_chosen() {
                continue;
            }
            if is_turn_of_command(&self.places, &known, since).await {
                continue;
            }
            // A claim completes a swap that the silent compactor has left unfinished, and then fails.
            for generation in known.generation..=known.generation + 1 {
                let old = self.places.home().manifest().await.ok()?;
                if (old.value.generation, old.value.epoch) != (generation, known.epoch) {
                    break;
                }
                let claim = Manifest { claim: None, ..next_epoch(&old.value, "", since.elapsed()) };
                let won = self.places.home().swap_manifest(&old, claim).await.ok()?;
                if won.is_some() || !known.places.is_quorum() {
                    return won;
                }
            }
        }
    }

    fn is_backlog_long(&self, snapshot: &TideHeader, newest: &TideHeader) -> bool {
        // The takeover that ended the compactor's own term is in every backlog.
        newest.tide >= snapshot.tide + self.long_backlog
            || newest.takeovers_since(snapshot.tide) > LONG_BACKLOG_TAKEOVERS
    }
}
