//! The rules of CPU admission: which requests begin, which are refused, and when to signal
//! backpressure. No I/O.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::fair_queue::FairQueue;
use super::{Background, RequestKind, Requester};

/// The requests that begin in one round, for each thread.
const REQUESTS_PER_ROUND: usize = 16;
/// A round adds at most this much to the queue delay, so that a pause of the process is not
/// mistaken for sustained overload.
const MAX_ROUND: Duration = Duration::from_millis(100);
/// At this queue delay the replica signals backpressure. The gaps then grow, which saves CPU
/// without refusing any request.
const PRESSURE_DELAY: Duration = Duration::from_millis(250);
/// Backpressure is signalled for this long, so that at least one segment carries the signal.
const PRESSURE_LIFETIME: Duration = Duration::from_secs(1);
/// At this queue delay new requests are refused.
const MAX_DELAY: Duration = Duration::from_millis(750);

/// What a request that has just arrived must do.
pub(super) enum Entry {
    Begin,
    Wait(oneshot::Receiver<()>),
    Refuse,
}

pub(super) struct Queues {
    threads: usize,
    /// How many more requests may begin in this round. None are left while any request waits.
    turns_left: usize,
    /// The sum of all rounds. Time in a queue is measured by this clock.
    clock: Duration,
    requests: [FairQueue; 3],
    background: [FairQueue; 3],
    pressure_until: Option<Instant>,
}

impl Queues {
    pub fn new(threads: usize) -> Self {
        let (clock, requests, background, pressure_until) = Default::default();
        let turns_left = threads * REQUESTS_PER_ROUND;
        Self { threads, turns_left, clock, requests, background, pressure_until }
    }

    /// A request is refused on arrival or never, so no client waits in the queue only to be
    /// refused. A read is not refused for another client's backlog of reads, since it does not wait
    /// behind that. Writes stay in order of arrival.
    pub fn enter(&mut self, kind: RequestKind, from: Requester) -> Entry {
        let from = |kind| if kind == RequestKind::Write { Requester::default() } else { from };
        let is_overloaded = |&kind: &RequestKind| {
            let oldest = self.requests[kind as usize].oldest_ahead_of(from(kind));
            oldest.is_some_and(|since| self.clock - since >= MAX_DELAY)
        };
        if self.turns_left > 0 {
            self.turns_left -= 1;
            Entry::Begin
        } else if RequestKind::ALL[..=kind as usize].iter().any(is_overloaded) {
            Entry::Refuse
        } else {
            Entry::Wait(self.requests[kind as usize].push(from(kind), self.clock))
        }
    }

    pub fn enter_background(&mut self, kind: Background) -> oneshot::Receiver<()> {
        self.background[kind as usize].push(Requester::default(), self.clock)
    }

    pub fn has_waiters(&self) -> bool {
        self.requests.iter().chain(&self.background).any(|queue| !queue.is_empty())
    }

    /// How long the oldest request has waited, of those whose priority is at least that of `kind`.
    pub fn delay(&self, kind: RequestKind) -> Duration {
        let oldest = self.requests[..=kind as usize].iter().filter_map(FairQueue::oldest);
        oldest.map(|arrived| self.clock - arrived).max().unwrap_or_default()
    }

    pub fn is_under_pressure(&self, now: Instant) -> bool {
        self.pressure_until.is_some_and(|until| now < until)
    }

    /// Ends the round that started at `began`, and starts the next.
    ///
    /// Turns go to requests in strict order of priority. To prevent starvation, every queue also
    /// releases one waiter for each thread. Background work gets only that.
    pub fn start_round(&mut self, began: Instant, now: Instant) {
        self.clock += MAX_ROUND.min(now - began);
        if self.delay(RequestKind::ColdRead) >= PRESSURE_DELAY {
            self.pressure_until = Some(now + PRESSURE_LIFETIME);
        }
        self.turns_left = self.threads * REQUESTS_PER_ROUND;
        for queue in &mut self.requests {
            self.turns_left -= queue.release(self.turns_left, self.clock);
        }
        debug_assert!(
            self.turns_left == 0 || self.requests.iter().all(FairQueue::is_empty),
            "a new request could overtake a waiting one"
        );
        for queue in self.requests.iter_mut().chain(&mut self.background) {
            queue.release(self.threads, self.clock);
        }
    }
}
