//! One log's part in a drain (rule R5 in `docs/protocol.md`).
//!
//! A free slot alone does not show that the log has been read to its end, because the bucket may
//! have lost that segment. So for a strong read the slots after it are examined too, while the reader
//! goes on. The same holds for a seal, which may have landed in a hole.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::Seal;
use tidemark_bucket::log::{Examined, LogEnd, Search, examine_log_end};
use tidemark_bucket::{Bucket, Result, Task};
use tidemark_crdt::{Position, Seq, TideNo};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The most logs that a drain lists at once. It does not wait to list the others.
pub(crate) const MAX_DRAIN_LISTINGS: usize = 16;
/// A LIST costs as much as a dozen GETs. So the drains list a log again only after this long for
/// each live log, which bounds the rate for a fleet of any size.
const LIST_GAP_PER_LOG: Duration = Duration::from_millis(20);
/// A LIST that gets no answer delays its drain, so for this long probes take its place.
const LIST_GAP_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// How far a log has been read.
pub(crate) enum Drained {
    ToEnd,
    /// The bucket has lost the segment in this slot.
    ToHole(Seq),
    /// The log has grown, or a request has failed.
    NotYet,
}

/// The search for the end of one log.
pub(crate) struct LogDrain {
    bucket: Bucket,
    /// One permit for each of [`MAX_DRAIN_LISTINGS`], shared by all logs.
    listings: Arc<Semaphore>,
    /// Only a probe that was sent after this time counts. `None` while no drain waits for this log.
    since: Option<Instant>,
    /// The examination of a slot, which began after `since`.
    examination: Option<(Seq, Task<Result<Examined>>)>,
    /// Whether a probe that counts has found that slot free or sealed.
    has_found_end: bool,
    /// The earliest time for the next listing.
    next_listing: Instant,
    /// When a LIST last failed or was too slow.
    list_failed_at: Option<Instant>,
    /// The gap after the listing that is under way, if there is one.
    list_gap: Option<Duration>,
    /// The tide after which the latest drain began.
    pub after: TideNo,
    /// Whether a strong read waits for that drain.
    pub is_strong: bool,
    /// Whether it is this reader's first. A takeover waits for that one, so it does not use LIST.
    pub is_first: bool,
}

impl LogDrain {
    pub fn new(bucket: Bucket, listings: Arc<Semaphore>) -> Self {
        Self {
            bucket,
            listings,
            since: None,
            examination: None,
            has_found_end: false,
            next_listing: Instant::now(),
            list_failed_at: None,
            list_gap: None,
            after: 0,
            is_strong: false,
            is_first: true,
        }
    }

    pub fn is_active(&self) -> bool {
        self.since.is_some()
    }

    /// Begins the search, or begins it again.
    pub fn start(&mut self, since: Instant) {
        self.stop();
        self.since = Some(since);
    }

    pub fn stop(&mut self) {
        (self.since, self.examination, self.has_found_end) = (None, None, false);
    }

    /// Begins to examine `slot`, at which the log probably ends, unless that has begun already.
    pub fn examine(&mut self, slot: Position, seal: Option<Seal>, live_logs: usize) {
        if !self.is_strong || self.examination.as_ref().is_some_and(|(seq, _)| *seq == slot.seq) {
            return;
        }
        let bucket = self.bucket.clone();
        let is_due = Instant::now() >= self.next_listing && !bucket.limits_reads();
        let permit = self.listings.clone().try_acquire_owned().ok().filter(|_| is_due);
        let search = match self.list_failed_at {
            _ if permit.is_none() => Search::NextSlot,
            _ if self.is_first => Search::NearSlots,
            Some(at) if at.elapsed() < LIST_GAP_AFTER_FAILURE => Search::NearSlots,
            _ => Search::Listing,
        };
        self.list_gap = permit.is_some().then_some(LIST_GAP_PER_LOG * live_logs as u32);
        let examine = async move {
            let _permit = permit;
            examine_log_end(&bucket, slot, seal, search).await
        };
        self.examination = Some((slot.seq, self.bucket.env().spawn(examine)));
    }

    /// Notes that a probe which was sent at `asked` has found `seal` in `slot`, or else nothing.
    pub fn found_end(
        &mut self,
        slot: Position,
        seal: Option<Seal>,
        asked: Instant,
        live_logs: usize,
    ) {
        if !self.has_found_end && self.since.is_some_and(|since| asked >= since) {
            self.has_found_end = true;
            self.examine(slot, seal, live_logs);
        }
    }

    /// Waits until a slot has been found free or sealed, and has been examined if that is needed.
    /// The caller must then stop the search or begin it again. Safe to cancel.
    pub async fn outcome(&mut self) -> Drained {
        if !self.has_found_end {
            return std::future::pending().await;
        }
        let Some((seq, task)) = &mut self.examination else { return Drained::ToEnd };
        let Ok(Examined { found, has_list_failed }) = task.await else {
            return Drained::NotYet;
        };

        if has_list_failed {
            self.list_failed_at = Some(Instant::now());
        }
        if let (LogEnd::End, Some(gap)) = (found, self.list_gap) {
            self.next_listing = Instant::now() + gap;
        }
        match found {
            LogEnd::End => Drained::ToEnd,
            LogEnd::Filled => Drained::NotYet,
            LogEnd::Lost => Drained::ToHole(*seq),
        }
    }
}
