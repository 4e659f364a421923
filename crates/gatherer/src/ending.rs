//! The two steps that end a replica's log: storing its two seals, and accepting them as the end.
//!
//! Each first looks for a hole (rule X2 in `docs/protocol.md`). That may have to wait for a LIST, so
//! it runs beside the log's reader, which goes on answering drains.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{OptionFuture, Shared};
use tidemark_bucket::format::TideHeader;
use tidemark_bucket::{Result, Task};
use tidemark_crdt::Position;
use tidemark_log::{LogEnd, NoSegment, SegmentReader};
use tokio::sync::{Semaphore, watch};

/// Runs one step at a time for one log.
pub(crate) struct LogEnding {
    log: SegmentReader,
    /// Limits the steps of all logs. Each takes one permit.
    permits: Arc<Semaphore>,
    step: Option<Task<Result<LogEnd>>>,
    /// Every step waits for this first. See [`Self::wait_for_tide`].
    gathering: Option<Shared<Task<Option<()>>>>,
}

impl LogEnding {
    pub fn new(log: SegmentReader, permits: Arc<Semaphore>) -> Self {
        Self { log, permits, step: None, gathering: None }
    }

    /// Delays the seals until a stored tide includes `carrier`.
    ///
    /// A seal shows that the slots up to two before it were filled. The slot before a carrier may
    /// never have been. If the carrier were then lost, the next gatherer would find a hole there.
    pub fn wait_for_tide(
        &mut self,
        carrier: Position,
        mut last_cut: watch::Receiver<Arc<TideHeader>>,
    ) {
        let stored = async move {
            let tide = last_cut.wait_for(|header| header.vector.includes(carrier)).await.ok()?.tide;
            last_cut.wait_for(|header| header.acknowledged >= tide).await.ok().map(drop)
        };
        self.gathering = Some(self.log.home().env().spawn(stored).shared());
    }

    pub fn is_busy(&self) -> bool {
        self.step.is_some()
    }

    /// Begins to examine `slot`, which has no segment for this `reason`, and to seal the log there.
    pub fn start(&mut self, slot: Position, reason: NoSegment) {
        self.log.prepare_seal(slot.log);
        let (log, permits) = (self.log.clone(), self.permits.clone());
        let gathering = OptionFuture::from(self.gathering.clone());
        let step = async move {
            gathering.await;
            let _permit = permits.acquire().await;
            log.seal(slot, reason).await
        };
        self.step = Some(self.log.home().env().spawn(step));
    }

    pub fn stop(&mut self) {
        self.step = None;
    }

    /// Waits for what the step has found in its slot. Safe to cancel.
    pub async fn outcome(&mut self) -> Result<LogEnd> {
        let Some(step) = &mut self.step else { return std::future::pending().await };
        let found = step.await;
        self.stop();
        found
    }
}
