//! Looking behind the end of a quiet log.
//!
//! A reader probes only the first free slot. If the bucket has lost that segment and its owner is
//! gone, the next slot has it (rule X8 in `docs/protocol.md`). Without this check, its writes would
//! wait for a drain, or for the log to be sealed.
//!
//! In a quorum the check asks the other places, since the owner may not reach the one that is probed.

use std::time::Duration;

use tidemark_bucket::{Priority, Result, Task};
use tidemark_crdt::{Position, Seq};
use tidemark_log::{LogEnd, SegmentReader};
use tokio::time::Instant;

/// The periodic check of one log.
pub(crate) struct QuietCheck {
    log: SegmentReader,
    /// When the log last grew, and the gap that it then announced.
    grown: (Instant, Duration),
    /// When the next check is due, unless it is the first since then.
    due: Option<Instant>,
    check: Option<(Seq, Task<Result<LogEnd>>)>,
    /// In a quorum, since when the other places have been asked without an answer.
    unanswered_since: Option<Instant>,
}

impl QuietCheck {
    pub fn new(log: SegmentReader) -> Self {
        let grown = (Instant::now(), Duration::ZERO);
        Self { log, grown, due: None, check: None, unanswered_since: None }
    }

    /// Notes that the log has grown, and has announced this `gap`.
    pub fn postpone(&mut self, gap: Duration) {
        self.grown = (Instant::now(), gap);
        (self.due, self.check, self.unanswered_since) = (None, None, None);
    }

    /// Until when the log counts as read, if a probe that was sent at `asked` has found its end.
    pub fn read_until(&self, asked: Instant) -> Instant {
        self.unanswered_since.map_or(asked, |since| since.min(asked))
    }

    /// Notes that `slot` was found free, and looks behind it if that is due.
    pub fn found_free(&mut self, slot: Position) {
        let may_check = !self.log.has_one_place() || !self.log.home().limits(Priority::ColdRead);
        let (grown_at, gap) = self.grown;
        let due = self.due.unwrap_or_else(|| grown_at + self.log.first_quiet_check(gap));
        if self.check.is_none() && Instant::now() >= due && may_check {
            self.due = Some(Instant::now() + self.log.quiet_check_interval());
            if !self.log.has_one_place() {
                self.unanswered_since.get_or_insert_with(Instant::now);
            }
            let log = self.log.clone();
            let check = async move { log.check_quiet(slot).await };
            self.check = Some((slot.seq, self.log.home().env().spawn(check)));
        }
    }

    /// Waits until a check has found something that the tail may not. Safe to cancel.
    pub async fn outcome(&mut self) -> (Seq, LogEnd) {
        if let Some((seq, task)) = &mut self.check {
            let (seq, examined) = (*seq, task.await);
            self.check = None;
            if examined.is_ok() {
                self.unanswered_since = None;
            } else if self.unanswered_since.is_some() {
                let retry_at = Instant::now() + self.log.first_quiet_check(Duration::ZERO);
                self.due = self.due.min(Some(retry_at));
            }
            match examined {
                Ok(found @ LogEnd::Carried(_)) => return (seq, found),
                Ok(found) if !self.log.has_one_place() => return (seq, found),
                _ => {}
            }
        }
        std::future::pending().await
    }
}
