//! Looking behind the end of a quiet log.
//!
//! A reader probes only the first free slot. If the bucket has lost that segment and its owner is
//! gone, the next slot has it (rule X8 in `docs/protocol.md`). Without this check, its writes would
//! wait for a drain, or for the log to be sealed.

use std::time::Duration;

use tidemark_bucket::{Bucket, Nonce, Result, Task};
use tidemark_crdt::{Position, Seq};
use tidemark_log::{Carried, LogEnd, NoSegment, Search, examine_log_end};
use tokio::time::Instant;

/// Short enough for replicas to converge in time, and long enough to add few requests.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// The periodic check of one log.
pub(crate) struct QuietCheck {
    bucket: Bucket,
    owner: Nonce,
    due: Instant,
    check: Option<(Seq, Task<Result<LogEnd>>)>,
}

impl QuietCheck {
    pub fn new(bucket: Bucket, owner: Nonce) -> Self {
        Self { bucket, owner, due: Instant::now() + CHECK_INTERVAL, check: None }
    }

    /// Notes that the log has grown.
    pub fn postpone(&mut self) {
        (self.due, self.check) = (Instant::now() + CHECK_INTERVAL, None);
    }

    /// Notes that `slot` was found free, and looks behind it if that is due.
    pub fn found_free(&mut self, slot: Position) {
        if self.check.is_none() && Instant::now() >= self.due && !self.bucket.limits_reads() {
            self.postpone();
            let (bucket, owner) = (self.bucket.clone(), self.owner);
            let check = async move {
                examine_log_end(&bucket, slot, owner, NoSegment::Free, Search::NextSlot).await
            };
            self.check = Some((slot.seq, self.bucket.env().spawn(check)));
        }
    }

    /// Waits until a check has found the segment of a free slot. Safe to cancel.
    pub async fn carried(&mut self) -> (Seq, Carried) {
        if let Some((seq, task)) = &mut self.check {
            let (seq, examined) = (*seq, task.await);
            self.check = None;
            if let Ok(LogEnd::Carried(both)) = examined {
                return (seq, *both);
            }
        }
        std::future::pending().await
    }
}
