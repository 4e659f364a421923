//! For how long a store has left each attempt unanswered. A quorum judges from this whether a place is down
//! (rule Q2d in `docs/protocol.md`).
//!
//! Each attempt has its own clock, so a retry gets the whole time. The clock starts again when the attempt
//! gets its connection. Until then it runs only while the store answers none of the requests ahead.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::class::{Direction, RequestClass};
use super::hedge::REQUEST_TIMEOUT;
use crate::timing::DOWN_AFTER;
use crate::{Bucket, Result};

/// The least time between two hedges of one client that [`AttemptWatch::require_retry`] exempts from the budget.
const REQUIRED_RETRY_INTERVAL: Duration = Duration::from_secs(1);

tokio::task_local! {
    static WATCH: AttemptWatch;
    /// The attempt that is being polled.
    static ATTEMPT: Arc<Attempt>;
}

/// Requests that a store can be expected to serve alike.
#[derive(Clone, Copy, Debug)]
pub struct Similar(RequestClass);

/// Attempts that have got no usable answer.
#[derive(Clone, Copy, Debug)]
pub struct Misses {
    /// The store is known to have given none at this time.
    pub from: Instant,
    /// The same. For a failure it is when the attempt was sent, since the process may have paused after that.
    pub to: Instant,
    /// When the last of them was noticed.
    pub noticed: Instant,
    /// How many were not reported before.
    pub count: u32,
    /// What the last of them was, if that is known.
    pub similar: Option<Similar>,
}

impl Misses {
    /// These and some that were noticed `later`.
    pub fn joined(self, later: Self) -> Self {
        Self {
            from: self.from.min(later.from),
            to: self.to.max(later.to),
            noticed: self.noticed.max(later.noticed),
            count: self.count.saturating_add(later.count),
            similar: later.similar.or(self.similar),
        }
    }
}

/// The attempts of one client together.
#[derive(Default)]
pub(super) struct Attempts(Mutex<Totals>);

#[derive(Default)]
struct Totals {
    /// Indexed by [`Direction`].
    queues: [Queue; 2],
    /// When each class last had an answer that took less than [`DOWN_AFTER`].
    timely_answers: [Option<Instant>; RequestClass::COUNT],
    last_required_retry: Option<Instant>,
}

/// The reads in flight, or the writes.
#[derive(Default)]
struct Queue {
    length: usize,
    /// How far the first attempt since the last answer has got.
    front: Option<Stage>,
    /// When that last changed.
    moved: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    /// A store without connections has no other stage.
    Begun,
    Queued,
    Sent,
}

impl Queue {
    fn advance(&mut self, stage: Stage, now: Instant) {
        if self.front < Some(stage) {
            (self.front, self.moved) = (Some(stage), Some(now));
        }
    }
}

struct Attempt {
    all: Arc<Attempts>,
    class: RequestClass,
    state: Mutex<AttemptState>,
}

struct AttemptState {
    stage: Stage,
    /// When it reached that stage.
    since: Instant,
    is_reported: bool,
    /// Whether it has gone on to a further request, whose attempts are timed instead.
    has_inner: bool,
}

impl Attempt {
    fn with_queue<R>(&self, change: impl FnOnce(&mut Queue) -> R) -> R {
        change(&mut self.all.0.lock().queues[self.class.direction() as usize])
    }

    /// From when the store is to blame for the lack of an answer.
    fn clock(&self) -> Instant {
        let AttemptState { stage, since, .. } = *self.state.lock();
        let moved = (stage == Stage::Queued).then(|| self.with_queue(|it| it.moved)).flatten();
        moved.map_or(since, |it| it.max(since))
    }

    fn is_awaited(&self) -> bool {
        let state = self.state.lock();
        !state.is_reported && !state.has_inner
    }

    fn reach(&self, stage: Stage) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        (state.stage, state.since) = (stage, now);
        drop(state);
        self.with_queue(|it| it.advance(stage, now));
    }
}

/// Says that the attempt which is being polled waits for a connection. A store's transport calls this.
pub fn note_queued() {
    ATTEMPT.try_with(|it| it.reach(Stage::Queued)).ok();
}

/// Says that it has got one.
pub fn note_connected() {
    ATTEMPT.try_with(|it| it.reach(Stage::Sent)).ok();
}

impl Attempts {
    /// Runs `request` as one attempt. It should be a pointer, which keeps the future small.
    pub async fn run<T>(
        self: &Arc<Self>,
        class: RequestClass,
        request: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let running = Running::begin(self, class);
        let result = ATTEMPT.scope(running.attempt.clone(), request).await;
        running.end(result.is_ok());
        result
    }

    /// Whether the request that is being polled may be hedged although the budget forbids that.
    pub fn take_required_retry(&self) -> bool {
        let is_required = |watch: &AttemptWatch| {
            let watched = watch.0.lock();
            watched.requires_retry && watched.in_flight.len() == 1
        };
        if WATCH.try_with(is_required) != Ok(true) {
            return false;
        }
        let last = &mut self.0.lock().last_required_retry;
        let is_due = last.is_none_or(|at| at.elapsed() >= REQUIRED_RETRY_INTERVAL);
        if is_due {
            *last = Some(Instant::now());
        }
        is_due
    }
}

/// An attempt in flight.
struct Running {
    attempt: Arc<Attempt>,
    watch: Option<AttemptWatch>,
    began: Instant,
}

impl Running {
    fn begin(all: &Arc<Attempts>, class: RequestClass) -> Self {
        ATTEMPT.try_with(|outer| outer.state.lock().has_inner = true).ok();
        let (stage, began) = (Stage::Begun, Instant::now());
        let state = AttemptState { stage, since: began, is_reported: false, has_inner: false };
        let attempt = Arc::new(Attempt { all: all.clone(), class, state: state.into() });
        attempt.with_queue(|queue| {
            queue.length += 1;
            queue.advance(stage, began);
        });
        let watch = WATCH.try_with(Clone::clone).ok();
        watch.iter().for_each(|it| it.0.lock().in_flight.push(attempt.clone()));
        Self { attempt, watch, began }
    }

    fn end(self, is_answer: bool) {
        let (attempt, now) = (&self.attempt, Instant::now());
        let (clock, is_timeout) =
            (attempt.clock(), !is_answer && now - self.began >= REQUEST_TIMEOUT);
        let is_timely = now - clock < DOWN_AFTER;
        let AttemptState { since, is_reported, has_inner, .. } = *attempt.state.lock();
        if !is_timeout {
            let mut totals = attempt.all.0.lock();
            let queue = &mut totals.queues[attempt.class.direction() as usize];
            (queue.front, queue.moved) = (None, Some(now));
            if is_answer && is_timely {
                totals.timely_answers[attempt.class as usize] = Some(now);
            }
        }
        let Some(mut watched) = self.watch.as_ref().map(|it| it.0.lock()) else { return };
        if is_answer {
            (watched.answered, watched.failures, watched.has_failed) = (now, None, false);
            return;
        }
        watched.has_failed = true;
        // An attempt may time out because it has waited for its connection.
        if !(has_inner || is_timeout && is_timely) {
            let (count, similar) = (u32::from(!is_reported), Some(Similar(attempt.class)));
            let new = Misses { from: now, to: since, noticed: now, count, similar };
            watched.failures = Some(watched.failures.map_or(new, |old| old.joined(new)));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let since = self.attempt.state.lock().since;
        self.attempt.with_queue(|queue| {
            queue.length -= 1;
            // Nobody will hear the answer to an attempt that is dropped early.
            if queue.length == 0 || queue.moved == Some(since) && since.elapsed() < DOWN_AFTER {
                queue.front = None;
            }
        });
        if let Some(mut watched) = self.watch.as_ref().map(|it| it.0.lock()) {
            watched.in_flight.retain(|it| !Arc::ptr_eq(it, &self.attempt));
            watched.ended = Instant::now();
        }
    }
}

/// Follows the attempts of one operation, which may be several requests. Clones share them.
#[derive(Clone)]
pub struct AttemptWatch(Arc<Mutex<Watched>>);

struct Watched {
    in_flight: Vec<Arc<Attempt>>,
    /// When an attempt was last answered, and when one last ended. At first, when the operation began.
    answered: Instant,
    ended: Instant,
    /// Whether one has failed since that answer.
    has_failed: bool,
    /// The failures since then that are the store's and have not been taken.
    failures: Option<Misses>,
    requires_retry: bool,
}

impl Default for AttemptWatch {
    fn default() -> Self {
        let (in_flight, has_failed, failures, requires_retry) = Default::default();
        let (answered, ended) = (Instant::now(), Instant::now());
        let watched = Watched { in_flight, answered, ended, has_failed, failures, requires_retry };
        Self(Arc::new(watched.into()))
    }
}

impl AttemptWatch {
    /// Runs `operation`, and follows its attempts.
    pub fn watch<F: Future>(&self, operation: F) -> impl Future<Output = F::Output> + use<F> {
        WATCH.scope(self.clone(), operation)
    }

    /// Lets an attempt that is slow and alone be hedged, whatever the budget for repeats says.
    pub fn require_retry(&self) {
        self.0.lock().requires_retry = true;
    }

    /// When the operation last had an answer, or else when it began.
    pub fn last_answer(&self) -> Instant {
        self.0.lock().answered
    }

    /// Since when it has had no attempt in flight, unless it has one now.
    pub fn idle_since(&self) -> Option<Instant> {
        let watched = self.0.lock();
        watched.in_flight.is_empty().then_some(watched.ended)
    }

    /// Since when the store has kept the oldest attempt waiting that [`Self::take_overdue`] has not taken.
    pub fn awaited_since(&self) -> Option<Instant> {
        self.0.lock().in_flight.iter().filter(|it| it.is_awaited()).map(|it| it.clock()).min()
    }

    /// The attempts that have waited since a time that `is_too_long` ago. Each is reported once.
    pub fn take_overdue(&self, is_too_long: impl Fn(Instant) -> bool) -> Option<Misses> {
        let (watched, now) = (self.0.lock(), Instant::now());
        let overdue =
            watched.in_flight.iter().filter(|it| it.is_awaited() && is_too_long(it.clock()));
        let report = |attempt: &Arc<Attempt>| {
            attempt.state.lock().is_reported = true;
            let (from, similar) = (now - DOWN_AFTER, Some(Similar(attempt.class)));
            Misses { from, to: now, noticed: now, count: 1, similar }
        };
        overdue.map(report).reduce(Misses::joined)
    }

    /// The failures that are the store's, since the last call and the last answer.
    pub fn take_failures(&self) -> Option<Misses> {
        self.0.lock().failures.take()
    }

    /// Whether any attempt has failed since the last answer.
    pub fn has_failed(&self) -> bool {
        self.0.lock().has_failed
    }
}

impl Bucket {
    /// When the store last answered a `similar` request within [`DOWN_AFTER`].
    pub fn last_timely_answer(&self, Similar(class): Similar) -> Option<Instant> {
        self.shared.sender.attempts.0.lock().timely_answers[class as usize]
    }

    /// When it last answered any GET so.
    pub fn last_timely_get(&self) -> Option<Instant> {
        use RequestClass::{OtherRead, RangeRead, SegmentRead, TideRead};
        let gets = [TideRead, SegmentRead, RangeRead, OtherRead].map(Similar);
        gets.into_iter().filter_map(|it| self.last_timely_answer(it)).max()
    }

    /// When the store last answered or refused a read, or else got the first one since. Whoever waits for
    /// another's read cannot blame the store for the time before.
    pub fn reads_moved_at(&self) -> Option<Instant> {
        self.shared.sender.attempts.0.lock().queues[Direction::Reads as usize].moved
    }
}
