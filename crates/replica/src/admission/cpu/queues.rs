//! The rules of CPU admission: which requests begin, which are refused, and when to signal
//! backpressure. No I/O.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::fair_queue::FairQueue;
use super::{Background, MIN_SHORTAGE_DELAY, RequestKind, Requester};

/// The requests that begin in one round, for each thread.
const REQUESTS_PER_ROUND: usize = 16;
/// The cached reads that begin in a round besides those, so that a flood of writes leaves them a fifth.
const EXTRA_READS_PER_ROUND: usize = 3;
/// The time in which a round's requests must begin. That many small ones need about half of it.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// After a round that has used up its time, the thread's other tasks may take this many steps. A tide
/// or a segment passes through about as many tasks.
const STEPS_AFTER_FULL_SLICE: usize = 4;
/// A round adds at most this much to the queue delay, so that a pause of the process is not
/// mistaken for sustained overload.
const MAX_ROUND: Duration = Duration::from_millis(100);
/// At this queue delay the replica signals backpressure. The gaps then grow, which saves CPU
/// without refusing any request. A queue that is shedding load keeps its delay at this.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// Load shedding begins at this delay, by [`RequestKind`]. A shorter wait is taken for a burst.
/// A write gets less time, since its wait adds to the time until other replicas show it.
const MAX_DELAYS_MS: [u64; KINDS] = [750, 1500, 1500, 1500];
/// Backpressure and shedding go on for this long after their last cause. So at least one segment
/// carries the signal, and a lasting overload is not taken for a series of bursts.
const PRESSURE_LIFETIME: Duration = Duration::from_secs(1);
/// After a shorter queue, nothing is spent on speed for this long. Trying again may cause the next one.
const BUSY_LIFETIME: Duration = Duration::from_secs(5);
const KINDS: usize = RequestKind::ALL.len();

/// What a request that has just arrived must do.
pub(super) enum Entry {
    Begin,
    /// The receiver fails if the request is refused.
    Wait(oneshot::Receiver<()>),
}

pub(super) struct Queues {
    threads: usize,
    /// How many more requests may begin in this round. None are left while any request waits.
    turns_left: usize,
    /// The sum of all rounds. Time in a queue is measured by this clock.
    clock: Duration,
    slice: Slice,
    requests: [FairQueue; KINDS],
    background: [FairQueue; 4],
    pressure_until: Option<Instant>,
    busy_until: Option<Instant>,
    /// All queues shed load together. While one is refusing, a wait in another is no mere burst.
    sheds_until: Option<Instant>,
}

/// How much of its [`TIME_SLICE`] a round has used.
#[derive(Default)]
struct Slice {
    /// When the first request that had waited began.
    began: Option<Instant>,
    /// How many such requests have begun, by [`RequestKind`]. Rounds that run out of time share these
    /// counts, until as many have begun as in one whole round.
    begun: [usize; KINDS],
    is_full: bool,
}

impl Queues {
    pub fn new(threads: usize) -> Self {
        let (clock, slice, requests, background, pressure_until, sheds_until) = Default::default();
        let turns_left = threads * REQUESTS_PER_ROUND;
        Self {
            threads,
            turns_left,
            clock,
            slice,
            requests,
            background,
            pressure_until,
            busy_until: None,
            sheds_until,
        }
    }

    /// A read does not wait behind another client's backlog of reads, nor a write behind another token's.
    /// One token's writes stay in order of arrival.
    pub fn enter(&mut self, kind: RequestKind, from: Requester) -> Entry {
        if self.turns_left > 0 {
            self.turns_left -= 1;
            return Entry::Begin;
        }
        let from =
            if kind == RequestKind::Write { Requester { connection: 0, ..from } } else { from };
        Entry::Wait(self.requests[kind as usize].push(from, self.clock))
    }

    /// The time by which waits are measured.
    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// Decides whether a request that `arrived` by [`Self::clock`] may use the turn that it has got.
    ///
    /// Requests differ in cost by a factor of a thousand, and nobody knows that cost in advance. So
    /// once the round's time is used up, only the first of each kind begins, which prevents starvation.
    pub fn use_turn(&mut self, kind: RequestKind, arrived: Duration, now: Instant) -> Entry {
        let Slice { began, begun, is_full } = &mut self.slice;
        if now - *began.get_or_insert(now) < TIME_SLICE || begun[kind as usize] < self.threads {
            begun[kind as usize] += 1;
            return Entry::Begin;
        }
        (*is_full, self.turns_left) = (true, 0);
        Entry::Wait(self.requests[kind as usize].postpone(arrived))
    }

    /// How many more steps the thread's other tasks may take before the next round.
    pub fn steps_owed(&self) -> usize {
        if self.slice.is_full { STEPS_AFTER_FULL_SLICE } else { 0 }
    }

    pub fn enter_background(&mut self, kind: Background) -> oneshot::Receiver<()> {
        self.background[kind as usize].push(Requester::default(), self.clock)
    }

    pub fn has_waiters(&self) -> bool {
        self.requests.iter().chain(&self.background).any(|queue| !queue.is_empty())
    }

    /// How long the oldest request has waited.
    pub fn delay(&self) -> Duration {
        let oldest = self.requests.iter().filter_map(FairQueue::oldest);
        oldest.map(|arrived| self.clock - arrived).max().unwrap_or_default()
    }

    pub fn is_under_pressure(&self, now: Instant) -> bool {
        self.pressure_until.is_some_and(|until| now < until)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.busy_until.is_some_and(|until| now < until)
    }

    /// Ends the round that started at `began`, and starts the next.
    ///
    /// Turns go to requests in strict order of priority. To prevent starvation, every queue also
    /// releases one waiter for each thread. Background work gets only that.
    pub fn start_round(&mut self, began: Instant, now: Instant) {
        self.clock += MAX_ROUND.min(now - began);
        let delay = self.delay();
        if delay >= MIN_SHORTAGE_DELAY {
            self.busy_until = Some(now + BUSY_LIFETIME);
        }
        if delay >= TARGET_DELAY {
            self.pressure_until = Some(now + PRESSURE_LIFETIME);
        }
        self.shed(now);
        self.turns_left = self.threads * REQUESTS_PER_ROUND;
        let Slice { begun, is_full, .. } = std::mem::take(&mut self.slice);
        if is_full && begun.iter().sum::<usize>() < self.turns_left {
            self.slice.begun = begun;
        }
        for queue in &mut self.requests {
            self.turns_left -= queue.release(self.turns_left);
        }
        debug_assert!(
            self.turns_left == 0 || self.requests.iter().all(FairQueue::is_empty),
            "a new request could overtake a waiting one"
        );
        self.requests[RequestKind::Read as usize].release(self.threads * EXTRA_READS_PER_ROUND);
        for queue in self.requests.iter_mut().chain(&mut self.background) {
            queue.release(self.threads);
        }
    }

    /// Refuses the requests that have waited for too long.
    ///
    /// A refusal on arrival would come sooner, but cannot bound the wait of those that are let in:
    /// that depends on how many requests of a higher priority come after them.
    fn shed(&mut self, now: Instant) {
        let max_delays = MAX_DELAYS_MS.map(Duration::from_millis);
        for (queue, max_delay) in self.requests.iter_mut().zip(max_delays) {
            while let Some(arrived) = queue.oldest() {
                let limit = if self.sheds_until > Some(now) { TARGET_DELAY } else { max_delay };
                if self.clock - arrived < limit {
                    break;
                }
                queue.refuse_oldest();
                self.sheds_until = Some(now + PRESSURE_LIFETIME);
            }
        }
    }
}
