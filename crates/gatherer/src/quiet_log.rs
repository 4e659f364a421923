//! Looking behind the end of a quiet log.
//!
//! A reader probes only the first free slot. If the bucket has lost that segment and its owner is
//! gone, the next slot has it (rule X8 in `docs/protocol.md`). Without this check, its writes would
//! wait for a drain, or for the log to be sealed.
//!
//! In a quorum the check asks the other places, since the owner may not reach the one that is probed.

use tidemark_bucket::{Priority, Result, Task};
use tidemark_crdt::{Position, Seq};
use tidemark_log::{LogEnd, SegmentReader};
use tokio::time::Instant;

/// The periodic check of one log.
pub(crate) struct QuietCheck {
    log: SegmentReader,
    due: Instant,
    check: Option<(Seq, Task<Result<LogEnd>>)>,
    /// In a quorum, since when the other places have been asked without an answer.
    unanswered_since: Option<Instant>,
}

impl QuietCheck {
    pub fn new(log: SegmentReader) -> Self {
        let due = Instant::now() + log.quiet_check_times().0;
        Self { log, due, check: None, unanswered_since: None }
    }

    /// Notes that the log has grown.
    pub fn postpone(&mut self) {
        (self.due, self.check) = (Instant::now() + self.log.quiet_check_times().0, None);
        self.unanswered_since = None;
    }

    /// Until when the log counts as read, if a probe that was sent at `asked` has found its end.
    pub fn read_until(&self, asked: Instant) -> Instant {
        self.unanswered_since.map_or(asked, |since| since.min(asked))
    }

    /// Notes that `slot` was found free, and looks behind it if that is due.
    pub fn found_free(&mut self, slot: Position) {
        let may_check = !self.log.has_one_place() || !self.log.home().limits(Priority::ColdRead);
        if self.check.is_none() && Instant::now() >= self.due && may_check {
            self.due = Instant::now() + self.log.quiet_check_times().1;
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
                self.due = self.due.min(Instant::now() + self.log.quiet_check_times().0);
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
