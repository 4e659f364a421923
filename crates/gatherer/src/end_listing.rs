//! Showing where a log ends, for a strong read (rule R5 in `docs/protocol.md`).
//!
//! Free slots prove nothing, since the bucket may have lost any number of segments. So a drain for a
//! strong read passes a log only when its floor has reached the drain, or a listing has shown its
//! end. While LIST fails, only the floor is left, so the log's owner is asked for a segment.
//!
//! A LIST costs as much as a dozen GETs. So in a large fleet, or on a store that throttles, the
//! drain waits: a busy log gets time to raise its floor, and no log is listed twice in that time.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::OptionFuture;
use tidemark_bucket::timing::OVERLOADED_GAP;
use tidemark_bucket::{Result, Task};
use tidemark_crdt::{Position, Seq, TideNo};
use tidemark_log::{LogEnd, NoSegment, Search, SegmentReader};
use tokio::time::{Instant, sleep_until};

/// A busy log on the far side of the world raises its floor in this time, even with stretched gaps.
pub(crate) const WAIT_FOR_FLOOR: Duration = Duration::from_millis(1300);
/// It needs this long if requests on that way are repeated, or both gaps are those of an overload.
const THROTTLED_WAIT_FOR_FLOOR: Duration = WAIT_FOR_FLOOR.saturating_add(OVERLOADED_GAP);
/// In a fleet of up to this many live logs, no listing waits.
const SMALL_FLEET: usize = 8;
/// The wait grows by this much for each further log, up to [`WAIT_FOR_FLOOR`].
const DELAY_PER_LOG: Duration = Duration::from_millis(20);
/// The owner is asked for a segment if a listing has not ended a drain in this time and a round trip.
const ASK_OWNER_DELAY: Duration = Duration::from_millis(200);
/// The pause after a failure grows with the age of the newest drain, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(400);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// What the wait for a listing has brought.
pub(crate) enum Listed {
    /// What is known about this slot, by a listing that began after the tide with this number.
    Found(Seq, LogEnd, TideNo),
    /// Nothing in time, so the owner should raise its floor.
    Nothing,
}

/// The listings of one log.
pub(crate) struct EndListing {
    log: SegmentReader,
    /// The drains that wait for this log, oldest first, each with the time at which to list it.
    waiting: VecDeque<(TideNo, Instant)>,
    /// When the newest of those began.
    wanted_at: Instant,
    /// The last drain for which the owner has been asked.
    asked_for: TideNo,
    /// The least time between two listings.
    interval: Duration,
    listed_at: Option<Instant>,
    /// The earliest time to list again after a listing that did not show the end.
    retry_at: Instant,
    /// Whether a listing has found more segments, and the reader has not got to their end yet.
    is_behind: bool,
    /// The listing in progress: its slot, and the newest drain that had begun before it.
    running: Option<(Seq, TideNo, Task<Result<LogEnd>>)>,
}

impl EndListing {
    pub fn new(log: SegmentReader) -> Self {
        Self {
            log,
            waiting: VecDeque::new(),
            wanted_at: Instant::now(),
            asked_for: 0,
            interval: Duration::ZERO,
            listed_at: None,
            retry_at: Instant::now(),
            is_behind: false,
            running: None,
        }
    }

    /// Whether a drain still needs the log's end to be shown.
    pub fn is_wanted(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Notes that the drain which follows the tide `after` is for a strong read.
    pub fn want(&mut self, after: TideNo, is_busy: bool, live_logs: usize) {
        let now = Instant::now();
        let by_fleet = DELAY_PER_LOG * live_logs.saturating_sub(SMALL_FLEET) as u32;
        self.interval = match self.log.home().is_throttled() {
            true if is_busy => THROTTLED_WAIT_FOR_FLOOR,
            true => WAIT_FOR_FLOOR,
            false => by_fleet.min(WAIT_FOR_FLOOR),
        };
        let waits_from = if is_busy { Some(now) } else { self.listed_at };
        let due = waits_from.map_or(now, |from| now.max(from + self.interval));
        // One listing serves all the drains that are due, and the owner was asked for these.
        while self.waiting.get(1).is_some_and(|&(next, due)| next <= self.asked_for && due <= now) {
            self.waiting.pop_front();
        }
        self.waiting.push_back((after, due));
        self.wanted_at = now;
        self.retry_at = self.retry_at.min(due + MIN_RETRY_DELAY);
    }

    /// Notes that the drains up to `after` need nothing more from this log.
    pub fn pass(&mut self, after: TideNo) {
        self.waiting.retain(|&(waiting, _)| waiting > after);
        self.running.take_if(|(_, newest, _)| *newest <= after);
    }

    /// Notes that the reader has found no segment at its head.
    pub fn found_end(&mut self) {
        self.is_behind = false;
    }

    /// Lists the log from its `head` when that is due, unless the head is a known hole. Safe to cancel.
    pub async fn outcome(&mut self, head: Option<(Position, NoSegment)>) -> Listed {
        loop {
            let may_list = head.is_some() && self.running.is_none() && !self.is_behind;
            let list_at =
                self.waiting.front().filter(|_| may_list).map(|it| it.1.max(self.retry_at));
            let unasked = self.waiting.iter().find(|&&(after, _)| after > self.asked_for);
            let ask_at = unasked.map(|&(_, due)| due + ASK_OWNER_DELAY + self.log.home().min_rtt());
            tokio::select! {
                biased;
                Some(found) = OptionFuture::from(self.running.as_mut().map(|it| &mut it.2)) => {
                    if let Some(listed) = self.on_answer(found) {
                        return listed;
                    }
                }
                Some(()) = OptionFuture::from(list_at.map(sleep_until)) => {
                    self.start(head.expect("nothing else is listed"));
                }
                Some(()) = OptionFuture::from(ask_at.map(sleep_until)) => {
                    self.asked_for = self.newest();
                    return Listed::Nothing;
                }
                else => std::future::pending().await,
            }
        }
    }

    fn newest(&self) -> TideNo {
        self.waiting.back().expect("a drain waits").0
    }

    fn start(&mut self, (slot, reason): (Position, NoSegment)) {
        let log = self.log.clone();
        let list = async move { log.examine(slot, reason, Search::Listing).await };
        self.running = Some((slot.seq, self.newest(), self.log.home().env().spawn(list)));
        self.listed_at = Some(Instant::now());
        self.retry_at = Instant::now() + self.interval;
    }

    fn on_answer(&mut self, found: Result<LogEnd>) -> Option<Listed> {
        let (slot, after, _) = self.running.take()?;
        let Ok(found) = found else {
            let pause = (self.wanted_at.elapsed() / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.retry_at = self.retry_at.max(Instant::now() + pause);
            // The owner may have skipped the tide that asked it.
            self.asked_for = 0;
            return None;
        };
        self.is_behind = matches!(found, LogEnd::Filled);
        Some(Listed::Found(slot, found, after))
    }
}

#[cfg(test)]
mod tests;
