//! Folding tides into the published snapshot, which one compactor does at a time.
//!
//! The right to publish is an *epoch*, and it is no lease: it lasts exactly until someone else
//! swaps the manifest. Two compactors that both believe that they hold it waste work and nothing
//! more, since only one swap can succeed and a file counts only once a manifest names it.
//!
//! - `claim` stands by, and takes an epoch when the manifest has gone quiet.
//! - `epoch` is one epoch's work: folding and publishing at each beat.
//! - `backlog` supplies the tides, from memory when it can.
//! - `stall` decides when to give the epoch up, because no fold succeeds.

mod backlog;
mod claim;
mod epoch;
mod stall;

use tidemark_bucket::Bucket;
use tidemark_bucket::format::Manifest;
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use self::backlog::Recent;
use self::epoch::{End, Epoch};
use self::stall::Stall;
use crate::Effort;
use crate::status::Board;

/// A process's readiness to fold.
pub(crate) struct Folding {
    /// For the manifest.
    pub bucket: Bucket,
    /// For everything else.
    pub bulk_bucket: Bucket,
    pub name: String,
    pub effort: Effort,
    pub recent: Recent,
    pub board: Board,
}

impl Folding {
    /// Stands by and holds epochs in turn, until `stopping` is true.
    pub async fn run(self, mut stopping: watch::Receiver<bool>) {
        let (mut claim_from, mut stall) = (Instant::now(), Stall::default());
        loop {
            let claimed = tokio::select! {
                biased;
                _ = stopping.wait_for(|&stop| stop) => return,
                claimed = self.claim(claim_from) => claimed,
            };
            let Manifest { epoch, settings, .. } = *claimed.value;
            tracing::info!(epoch, after_tide = claimed.value.header.tide, "compacting");
            metrics::counter!("tidemark_epochs_claimed_total").increment(1);
            self.board.saw_manifest(&claimed.value);
            self.board.set_compacting(true);
            let end = Epoch::new(&self, claimed, &mut stall).run(&mut stopping).await;
            self.board.set_compacting(false);
            tracing::info!(epoch, ?end, "no longer compacting");
            if end == End::Stalled {
                let claim_delay = stall.on_yield(settings);
                claim_from = Instant::now() + claim_delay;
                metrics::counter!("tidemark_epochs_yielded_total").increment(1);
                tracing::warn!(?claim_delay, "cannot fold any tide; leaving the work to a standby");
            }
        }
    }
}
