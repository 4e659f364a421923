//! One log's part in a drain (rule R5 in `docs/protocol.md`).
//!
//! A free slot alone does not show that the log has been read to its end, because the bucket may
//! have lost that segment. So the next slot, which would carry it, is probed too. For a strong read
//! the later slots are also searched, in case both are lost. The same holds for a sealed or damaged slot.

use std::time::Duration;

use tidemark_bucket::{Bucket, Error, Nonce, Result, Task};
use tidemark_crdt::{Position, Seq, TideNo};
use tidemark_log::{Carried, Examined, LogEnd, NoSegment, Search, examine_log_end};
use tokio::time::{Instant, sleep_until};

/// In a fleet of up to this many live logs, every drain for a strong read lists them all.
const SMALL_FLEET: usize = 8;
/// A LIST costs as much as a dozen GETs. So the drains list a log again only after this long for
/// each further log, which bounds the rate for a fleet of any size.
const LIST_GAP_PER_LOG: Duration = Duration::from_millis(20);
/// While the store throttles, a drain's search waits until this long after that of the last drain.
const THROTTLED_SEARCH_GAP: Duration = Duration::from_secs(1);
/// A LIST that gets no answer delays its drain, so for this long after that the drains hardly wait.
const HASTE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// If LIST does not work, the logs share this many probes in its place.
const PROBES_WITHOUT_LIST: usize = 400;
/// But each log gets at least this many.
const MIN_PROBES_WITHOUT_LIST: usize = 4;

/// How far a log has been read.
pub(crate) enum Drained {
    ToEnd,
    /// To two slots that are free or sealed. The search behind them goes on.
    ToSeemingEnd,
    /// To this slot, whose segment was found in the next.
    ToCarried(Seq, Box<Carried>),
    /// The bucket has lost both objects that had the segment of this slot.
    ToHole(Seq, Error),
    /// The log has grown, or a request has failed.
    NotYet,
}

/// The examination of one slot.
struct Examination {
    seq: Seq,
    /// The probe of the next slot, until it has been answered.
    next_slot: Option<Task<Result<Examined>>>,
    /// The search for a longer hole, if the drain makes one.
    search: Option<Task<Result<Examined>>>,
}

/// The search for the end of one log.
pub(crate) struct LogDrain {
    bucket: Bucket,
    owner: Nonce,
    /// Only a probe that was sent after this time counts. `None` while no drain waits for this log.
    since: Option<Instant>,
    /// The examination of a slot, which began after `since`.
    examination: Option<Examination>,
    /// Whether a probe that counts has found that slot free or sealed.
    has_found_end: bool,
    /// The earliest time for the next listing.
    next_listing: Instant,
    /// When a drain last waited for LIST in vain.
    list_failed_at: Option<Instant>,
    /// The tide after which the latest drain began.
    after: TideNo,
    /// Whether a strong read waits for that drain.
    is_strong: bool,
    /// How that drain looks for a hole of several slots, if it does.
    search: Option<Search>,
    /// When the latest search was to begin.
    search_at: Option<Instant>,
}

impl LogDrain {
    pub fn new(bucket: Bucket, owner: Nonce) -> Self {
        Self {
            bucket,
            owner,
            since: None,
            examination: None,
            has_found_end: false,
            next_listing: Instant::now(),
            list_failed_at: None,
            after: 0,
            is_strong: false,
            search: None,
            search_at: None,
        }
    }

    pub fn after(&self) -> TideNo {
        self.after
    }

    /// Decides how the drain that follows the tide `after` will look for a hole.
    pub fn plan(&mut self, after: TideNo, is_strong: bool, live_logs: usize) {
        // A read that the first drain is for has already waited for a takeover.
        let is_hasty = self.after == 0
            || self.list_failed_at.is_some_and(|at| at.elapsed() < HASTE_AFTER_FAILURE);
        let is_throttled = self.bucket.is_throttled();
        (self.after, self.is_strong) = (after, is_strong);
        if is_strong {
            let paced = self.search_at.filter(|_| is_throttled).map(|at| at + THROTTLED_SEARCH_GAP);
            self.search_at = paced.map(|at| at.min(Instant::now() + THROTTLED_SEARCH_GAP));
            self.search_at = self.search_at.max(Some(Instant::now()));
        }
        self.search = (is_strong && Instant::now() >= self.next_listing).then(|| {
            let gap = LIST_GAP_PER_LOG * live_logs.saturating_sub(SMALL_FLEET) as u32;
            self.next_listing = Instant::now() + gap;
            let probes = (PROBES_WITHOUT_LIST / live_logs.max(1)).max(MIN_PROBES_WITHOUT_LIST);
            if is_hasty && !is_throttled { Search::Hasty(probes) } else { Search::Listing(probes) }
        });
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
            let start = |search| {
                let (bucket, owner) = (self.bucket.clone(), self.owner);
                let search_at = self.search_at.filter(|_| self.is_strong);
                let examine = async move {
                    if let Some(at) = search_at.filter(|&at| at > Instant::now()) {
                        sleep_until(at).await;
                    }
                    examine_log_end(&bucket, slot, owner, reason, search).await
                };
                self.bucket.env().spawn(examine)
            };
            let (next_slot, search) = (Some(start(Search::NextSlot)), self.search.map(start));
            self.examination = Some(Examination { seq: slot.seq, next_slot, search });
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
        if self.since.is_some_and(|since| since <= asked)
            && let Some(examination) = self.examination.as_mut().filter(|it| it.seq == slot.seq)
            && let Some(probe) = &mut examination.next_slot
        {
            let examined = Examined { found: LogEnd::Open, has_list_failed: false };
            *probe = self.bucket.env().spawn(async { Ok(examined) });
        }
    }

    /// Waits until a slot has been found free or sealed, and has been examined. Except after
    /// [`Drained::ToSeemingEnd`], the caller must then stop the search or begin it again. Safe to
    /// cancel.
    pub async fn outcome(&mut self) -> Drained {
        let Some(examination) = self.examination.as_mut().filter(|_| self.has_found_end) else {
            return std::future::pending().await;
        };
        let Examination { seq, next_slot, search } = examination;
        let step = if next_slot.is_some() { next_slot } else { &mut *search };
        let examined = step.as_mut().expect("the search was stopped or begun again").await;
        *step = None;
        let Ok(Examined { found, has_list_failed }) = examined else { return Drained::NotYet };
        if has_list_failed && matches!(self.search, Some(Search::Listing(_))) {
            self.list_failed_at = Some(Instant::now());
        }
        match found {
            LogEnd::Open | LogEnd::Closed if search.is_some() => Drained::ToSeemingEnd,
            LogEnd::Open | LogEnd::Closed => Drained::ToEnd,
            LogEnd::Filled => Drained::NotYet,
            LogEnd::Carried(both) => Drained::ToCarried(*seq, both),
            LogEnd::Lost(error) => Drained::ToHole(*seq, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::format::{Segment, TideHeader};
    use tidemark_bucket::{Env, ObjectKey};
    use tidemark_crdt::LogId;
    use tokio::time::sleep;

    use super::*;
    use crate::reader::{ReaderEvent, Readers};

    const ROUND_TRIP: Duration = Duration::from_millis(20);

    /// Reads this many empty `logs`. The last has `lost` its first segments, and has one more.
    async fn read_logs(logs: LogId, lost: Seq, list_time: Duration) -> Readers {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let bucket = Bucket::new(store.clone(), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let mut header = TideHeader::first(Nonce(1));
        header.vector.logs.extend((1..=logs).map(|log| (log, 0)));
        let at = Position { log: logs, seq: lost + 1 };
        let behind = Segment { acknowledged: lost, ..Segment::empty(header.id()) };
        bucket.put(ObjectKey::Segment(at), behind.encode(at)).await.unwrap();
        store.config_mut(|it| {
            (it.wait_get_per_call, it.wait_list_per_call) = (ROUND_TRIP, list_time)
        });
        let readers = Readers::start(&bucket, &Arc::new(header));
        sleep(Duration::from_secs(5)).await;
        readers
    }

    /// Runs a drain for a second. Returns the logs that it has not read to their end.
    async fn drain(readers: &mut Readers, after: TideNo, is_strong: bool) -> Vec<LogId> {
        readers.by_log.values().for_each(|reader| reader.drain(after, is_strong));
        sleep(Duration::from_secs(1)).await;
        let unread = readers.by_log.iter_mut().filter_map(|(&log, reader)| {
            let events = Vec::from_iter(std::iter::from_fn(|| reader.take()));
            (!events.iter().any(|it| matches!(it, ReaderEvent::ReadToEnd(_)))).then_some(log)
        });
        unread.collect()
    }

    #[tokio::test(start_paused = true)]
    async fn one_drain_finds_a_hole_in_any_log_of_a_large_fleet() {
        for (lost, list_time) in [(1000, ROUND_TRIP), (3, Duration::from_secs(3600))] {
            let mut readers = read_logs(300, lost, list_time).await;
            drain(&mut readers, 2, false).await;
            assert_eq!(drain(&mut readers, 3, true).await, [300]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_drain_of_a_gatherer_finds_a_long_hole() {
        let mut readers = read_logs(3, 1000, ROUND_TRIP).await;
        assert_eq!(drain(&mut readers, 2, true).await, [3]);
    }
}
