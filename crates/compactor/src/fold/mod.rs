//! Folding tides into the published snapshot, which one compactor does at a time.
//!
//! The right to publish is an *epoch*. It is a fencing token and not a lease: it lasts exactly
//! until another process swaps the manifest. Two compactors that both believe that they hold it
//! only waste work, since only one swap can succeed and a file counts only once a manifest names it
//! (rule C1 in `docs/protocol.md`).
//!
//! - `claim` stands by, and claims an epoch when the manifest stops changing.
//! - `epoch` is one epoch's work: folding and publishing at each tick.
//! - `backlog` supplies the tides, from memory when it can.
//! - `archive` stores the packs and pins of the history.
//! - `replacement` replaces a place of a quorum that has lost its marks.
//! - `new_files` notices a rollback that comes just before a swap.
//! - `stall` decides when to give up the epoch, because folds, merges or sweeps keep failing.
//! - `stand_in` lets a replica fold while no compactor does.

mod archive;
mod backlog;
mod claim;
mod epoch;
mod new_files;
mod replacement;
mod stall;
mod stand_in;

use tidemark_bucket::Bucket;
use tidemark_bucket::format::Manifest;
use tidemark_log::Progress;
use tidemark_lsm::CompactionOptions;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::Instrument;

pub(crate) use self::backlog::TideBuffer;
use self::epoch::{End, Epoch};
use self::stall::Stall;
pub use self::stand_in::StandIn;
use crate::status::StatusTracker;

/// The task that stands by for an epoch, and folds while it holds one.
pub(crate) struct FoldTask {
    /// The clients that read the tides, and the one of them that is used for the manifest.
    pub main_places: Places,
    pub bucket: Bucket,
    /// The clients for tides, SSTs and sweeping, which are used from the background threads.
    pub places: Places,
    /// Empty for a [`StandIn`].
    pub name: String,
    pub compaction: CompactionOptions,
    pub tide_buffer: TideBuffer,
    /// How far the process's tide reader has got.
    pub progress: watch::Receiver<Progress>,
    pub status: StatusTracker,
}

impl FoldTask {
    /// Stands by and holds epochs in turn, until `stopping` is true.
    pub async fn run(self, mut stopping: watch::Receiver<bool>) {
        let (mut claim_from, mut stall) = (Instant::now(), Stall::default());
        loop {
            let claimed = tokio::select! {
                biased;
                _ = stopping.wait_for(|&stop| stop) => return,
                claimed = self.claim(claim_from, stall.extra_wait()) => claimed,
            };
            let Manifest { epoch, settings, .. } = *claimed.value;
            tracing::info!(epoch, after_tide = claimed.value.header.tide, "compacting");
            metrics::counter!("tidemark_epochs_claimed_total").increment(1);
            self.status.record_manifest(&claimed.value);
            self.status.set_compacting(true);
            let work = async { Epoch::new(&self, claimed, &mut stall).run(&mut stopping).await };
            let end = work.instrument(tracing::info_span!("epoch", number = epoch)).await;
            self.status.set_compacting(false);
            tracing::info!(epoch, ?end, "no longer compacting");
            if end == End::Stalled {
                let claim_delay = stall.on_yield(settings);
                claim_from = Instant::now() + claim_delay;
                metrics::counter!("tidemark_epochs_yielded_total").increment(1);
                tracing::warn!(
                    ?claim_delay,
                    "cannot fold, merge or sweep; leaving the work to a standby"
                );
            }
        }
    }
}
