//! One log's part in a drain (rule R5 in `docs/protocol.md`).
//!
//! A free slot alone does not show that the log has been read to its end, because the bucket may
//! have lost that segment. So the next slot, which would carry it, is probed too. The same holds
//! for a sealed or damaged slot. A strong read needs more, in case both are lost: see `end_listing`.
//!
//! In a quorum both slots are probed in every place (rule Q4). A far one nearly
//! always has a newer segment of a busy log, so there the drain also looks for an absent slot ahead.
//! Both wait for a slow place. So a strong read's drain that is late asks the owner for its floor.

use std::time::Duration;

use futures::future::OptionFuture;
use tidemark_bucket::{Error, Result, Task};
use tidemark_crdt::{Position, Seq, TideNo};
use tidemark_log::{Carried, LogEnd, NoSegment, Search, SegmentReader};
use tokio::time::{Instant, sleep_until};

/// While the store throttles, a drain's search waits until this long after that of the last drain.
const THROTTLED_SEARCH_GAP: Duration = Duration::from_secs(1);
/// In a quorum, a search is late after this long. That is two round trips to the farthest region.
const LATE_AFTER: Duration = Duration::from_millis(700);

/// How far a log has been read.
pub(crate) enum Drained {
    /// To two slots that are free or sealed.
    ToEnd,
    /// To this slot, whose segment was found in the next.
    ToCarried(Seq, Box<Carried>),
    /// The bucket has lost both objects that had the segment of this slot.
    ToHole(Seq, Error),
    /// The log has grown, or a request has failed.
    NotYet,
    /// The search goes on, and the owner should raise its floor meanwhile.
    Late,
}

/// The examination of one slot.
struct Examination {
    seq: Seq,
    /// The probe of the next slot.
    next_slot: Task<Result<LogEnd>>,
}

/// The search for the end of one log.
pub(crate) struct LogDrain {
    log: SegmentReader,
    /// Only a probe that was sent after this time counts. `None` while no drain waits for this log.
    since: Option<Instant>,
    /// The examination of a slot, which began after `since`.
    examination: Option<Examination>,
    /// The search for a slot from which on nothing was saved when the latest drain began.
    look_ahead: Option<Task<Option<Seq>>>,
    /// The slot that it has found.
    ends_at: Option<Seq>,
    /// Whether a probe that counts has found that slot free or sealed.
    has_found_end: bool,
    /// The tide after which the latest drain began.
    after: TideNo,
    /// Whether a strong read waits for that drain.
    is_strong: bool,
    /// When the latest search was to begin.
    search_at: Option<Instant>,
    /// When it is [late](Drained::Late), unless that has been reported.
    late_at: Option<Instant>,
}

impl LogDrain {
    pub fn new(log: SegmentReader) -> Self {
        Self {
            log,
            since: None,
            examination: None,
            look_ahead: None,
            ends_at: None,
            has_found_end: false,
            after: 0,
            is_strong: false,
            search_at: None,
            late_at: None,
        }
    }

    pub fn after(&self) -> TideNo {
        self.after
    }

    /// Decides when the drain that follows the tide `after` will probe.
    pub fn plan(&mut self, after: TideNo, is_strong: bool) {
        let is_throttled = self.log.home().is_throttled();
        (self.after, self.is_strong) = (after, is_strong);
        (self.look_ahead, self.ends_at) = (None, None);
        if is_strong {
            let paced = self.search_at.filter(|_| is_throttled).map(|at| at + THROTTLED_SEARCH_GAP);
            self.search_at = paced.map(|at| at.min(Instant::now() + THROTTLED_SEARCH_GAP));
            self.search_at = self.search_at.max(Some(Instant::now()));
        }
        // A store that throttles has no room for further segments.
        let may_ask_owner = is_strong && !is_throttled && !self.log.has_one_place();
        self.late_at = may_ask_owner.then(|| Instant::now() + LATE_AFTER);
    }

    /// Begins to look for an absent slot after `head`.
    pub fn look_ahead(&mut self, head: Position) {
        let log = self.log.clone();
        let search = async move { log.first_absent_after(head).await };
        self.look_ahead = Some(self.log.home().env().spawn(search));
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
    pub fn examine(&mut self, slot: Position, reason: NoSegment) {
        if self.examination.as_ref().is_none_or(|it| it.seq != slot.seq) {
            let log = self.log.clone();
            let search_at = self.search_at.filter(|_| self.is_strong);
            let next_slot = self.log.home().env().spawn(async move {
                if let Some(at) = search_at.filter(|&at| at > Instant::now()) {
                    sleep_until(at).await;
                }
                log.examine(slot, reason, Search::NextSlot).await
            });
            self.examination = Some(Examination { seq: slot.seq, next_slot });
        }
    }

    /// Notes that a probe which was sent at `asked` has found no segment in `slot`.
    pub fn found_end(&mut self, slot: Position, reason: NoSegment, asked: Instant) {
        if !self.has_found_end && self.since.is_some_and(|since| asked >= since) {
            self.has_found_end = true;
            self.examine(slot, reason);
        }
    }

    /// Notes that the log goes on, so that a guess at its end need not be examined any further.
    pub fn found_segment(&mut self) {
        if !self.has_found_end {
            self.examination = None;
        }
    }

    /// Notes that the tail has found the slot after `slot` free, by a probe that was sent at `asked`.
    /// It does when it reads a backlog. The drain then need not wait for its own probe of that slot.
    pub fn found_next_free(&mut self, slot: Position, asked: Instant) {
        if self.log.has_one_place()
            && self.since.is_some_and(|since| since <= asked)
            && let Some(examination) = self.examination.as_mut().filter(|it| it.seq == slot.seq)
        {
            examination.next_slot = self.log.home().env().spawn(async { Ok(LogEnd::Open) });
        }
    }

    /// Waits until a slot has been found free or sealed, and has been examined, or the reader's
    /// `head` has reached an absent one. The caller must then stop the search or begin it again, unless
    /// it is only late. Safe to cancel.
    pub async fn outcome(&mut self, head: Seq) -> Drained {
        loop {
            if self.is_active() && self.ends_at.take_if(|end| *end <= head).is_some() {
                return Drained::ToEnd;
            }
            let examination = self.examination.as_mut().filter(|_| self.has_found_end);
            let late = self.late_at.filter(|_| self.since.is_some()).map(sleep_until);
            tokio::select! {
                biased;
                Some(end) = OptionFuture::from(self.look_ahead.as_mut()) => {
                    (self.look_ahead, self.ends_at) = (None, end);
                }
                drained = Self::examined(examination) => return drained,
                Some(()) = OptionFuture::from(late) => {
                    self.late_at = None;
                    return Drained::Late;
                }
            }
        }
    }

    async fn examined(examination: Option<&mut Examination>) -> Drained {
        let Some(examination) = examination else {
            return std::future::pending().await;
        };
        match (&mut examination.next_slot).await {
            Ok(LogEnd::Open | LogEnd::Closed) => Drained::ToEnd,
            Ok(LogEnd::Filled) | Err(_) => Drained::NotYet,
            Ok(LogEnd::Carried(both)) => Drained::ToCarried(examination.seq, both),
            Ok(LogEnd::Lost(error)) => Drained::ToHole(examination.seq, error),
        }
    }
}
