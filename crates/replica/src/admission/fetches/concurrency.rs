//! A concurrency limit for fetches, with an adaptive LIFO queue.
//!
//! Each fetch needs its own connection. A far replica needs over a thousand to serve a burst of
//! cold reads, so the limit is a rate times the bucket's latency (Little's law). But a slow store
//! must not get that many just when it can least take them. So the limit falls while many fetches
//! are *overdue*: far later than jitter or a new connection can explain.
//!
//! Hundreds of replicas at the full limit would need tens of thousands of connections. So replicas
//! that start or return together divide one rate among them.
//!
//! The queue is FIFO until its oldest fetch has waited for [`MAX_FIFO_WAIT`], and then LIFO.
//! Otherwise every permit would go to a fetch that is about to time out. A watch may have thousands
//! of fetches waiting, so those have a lower priority. Within one priority, each token has a queue
//! of its own, and they take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::Caller;

/// The maximum number of fetches in flight, and so roughly of connections.
const MAX_FETCHES: usize = 1536;
/// The fetches per second that one replica's limit is sized for.
const MAX_RATE: f64 = 6500.0;
/// The fetches per second that all replicas share. Up to 8 replicas each get [`MAX_RATE`].
const MAX_FLEET_RATE: f64 = 54_000.0;
/// About what a store adds to the network's round trip.
const SERVICE_TIME: Duration = Duration::from_millis(40);
const MAX_FIFO_WAIT: Duration = Duration::from_secs(2);

/// A slow store still gets this many fetches at once.
const MIN_CONGESTION_LIMIT: usize = 16;
/// A fetch is overdue after this many round trips, plus the margin. A new connection takes three.
const OVERDUE_ROUND_TRIPS: u32 = 4;
const OVERDUE_MARGIN: Duration = Duration::from_millis(250);
/// A fetch gets one more millisecond for this many bytes.
const BYTES_PER_MS: u64 = 1000;
/// The store is congested while this share of about the last `SAMPLES` fetches were overdue.
const CONGESTED_SHARE: f64 = 0.25;
const SAMPLES: f64 = 32.0;

/// When a fetch of `bytes` from a bucket with the round trip `min_rtt` is overdue.
pub(super) fn overdue_after(min_rtt: Duration, bytes: u64) -> Duration {
    OVERDUE_ROUND_TRIPS * min_rtt + OVERDUE_MARGIN + Duration::from_millis(bytes / BYTES_PER_MS)
}

/// How many fetches may be in flight to a bucket with the round trip `min_rtt`, for each of
/// `replicas`.
pub(super) fn limit_for(min_rtt: Duration, replicas: usize) -> usize {
    let rate = MAX_RATE.min(MAX_FLEET_RATE / replicas as f64);
    let needed = (rate * (min_rtt + SERVICE_TIME).as_secs_f64()).ceil() as usize;
    needed.min(MAX_FETCHES)
}

#[derive(Default)]
pub(super) struct ConcurrencyLimit(Mutex<State>);

#[derive(Default)]
struct State {
    /// The limit that the latest fetch passed to `acquire`.
    limit: usize,
    /// The lower limit that overdue fetches have set, if any.
    congestion_limit: Option<usize>,
    overdue_share: f64,
    /// The store has stalled if no fetch ends in time before this.
    stalled_at: Option<Instant>,
    in_flight: usize,
    /// The fetches of requests, then those of watches.
    waiting: [Queues; 2],
    next_ticket: u64,
}

/// Whose fetch it is, and its number in the order of arrival.
type Ticket = (Option<Caller>, u64);

/// The waiting fetches of one priority.
#[derive(Default)]
struct Queues {
    fetches: BTreeMap<Ticket, (Instant, oneshot::Sender<()>)>,
    last_served: Option<Caller>,
}

impl Queues {
    /// Removes a fetch of the caller whose turn it is.
    fn pop(&mut self) -> Option<oneshot::Sender<()>> {
        let next = self.fetches.range((self.last_served, u64::MAX)..).next();
        let (&(caller, oldest), (since, _)) = next.or(self.fetches.first_key_value())?;
        let ticket = match since.elapsed() < MAX_FIFO_WAIT {
            true => (caller, oldest),
            false => *self.fetches.range(..(caller, u64::MAX)).next_back()?.0,
        };
        self.last_served = caller;
        self.fetches.remove(&ticket).map(|(_, grant)| grant)
    }
}

/// A place in the queue, and then among the fetches in flight. Dropping the permit releases that
/// place.
pub(super) struct Permit<'a> {
    limit: &'a ConcurrencyLimit,
    queue: usize,
    ticket: Ticket,
    overdue_after: Duration,
    /// Set once the fetch has begun.
    began: Option<Instant>,
}

impl ConcurrencyLimit {
    /// Waits until a fetch may begin, with at most `limit` in flight.
    pub async fn acquire(
        &self,
        limit: usize,
        overdue_after: Duration,
        is_for_watch: bool,
    ) -> Permit<'_> {
        let queue = usize::from(is_for_watch);
        let (grant, granted) = oneshot::channel();
        let mut permit = {
            let mut state = self.0.lock();
            let ticket = (Caller::current(), state.next_ticket);
            (state.next_ticket, state.limit) = (state.next_ticket + 1, limit);
            if state.in_flight == 0 {
                state.stalled_at = Some(Instant::now() + overdue_after);
            }
            state.waiting[queue].fetches.insert(ticket, (Instant::now(), grant));
            state.grant();
            Permit { limit: self, queue, ticket, overdue_after, began: None }
        };
        granted.await.expect("a waiter is removed only by a grant, or by its own permit");
        permit.began = Some(Instant::now());
        permit
    }
}

impl State {
    /// Lets as many waiters go as the limit allows.
    fn grant(&mut self) {
        // A store that answers nothing gives no overdue answers either.
        let is_stalled = self.stalled_at.is_some_and(|at| at < Instant::now());
        let congestion_limit =
            if is_stalled { Some(MIN_CONGESTION_LIMIT) } else { self.congestion_limit };
        while self.in_flight < self.limit.min(congestion_limit.unwrap_or(usize::MAX))
            && let Some(grant) = self.waiting.iter_mut().find_map(Queues::pop)
        {
            self.in_flight += 1;
            grant.send(()).ok();
        }
    }

    /// The limit moves by one for each fetch, so it can double in a round trip.
    fn on_fetch_ended(&mut self, took: Duration, overdue_after: Duration) {
        let is_overdue = took > overdue_after;
        self.overdue_share += (f64::from(is_overdue) - self.overdue_share) / SAMPLES;
        if !is_overdue {
            self.stalled_at = self.stalled_at.max(Some(Instant::now() + overdue_after));
        }
        let limit = self.congestion_limit;
        self.congestion_limit = match (is_overdue, self.overdue_share >= CONGESTED_SHARE) {
            (true, true) => {
                let used = limit.map_or(self.in_flight, |limit| limit.min(self.in_flight));
                Some(MIN_CONGESTION_LIMIT.max(used - 1))
            }
            (false, false) => limit.map(|limit| limit + 1).filter(|&limit| limit < MAX_FETCHES),
            _ => limit,
        };
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.0.lock();
        if state.waiting[self.queue].fetches.remove(&self.ticket).is_none() {
            if let Some(began) = self.began {
                state.on_fetch_ended(began.elapsed(), self.overdue_after);
            }
            state.in_flight -= 1;
            state.grant();
        }
    }
}
