//! How many fetches may be in flight.
//!
//! Each needs a connection of its own. A far replica needs over a thousand to serve a burst of cold
//! rows, but a slow store must not get that many just when it can least take them. So the limit
//! starts at its maximum, and falls only while many fetches are *overdue*: far later than jitter or
//! a new connection can explain.
//!
//! Waiting fetches go in order of arrival. Once the oldest has waited long, the newest goes first:
//! otherwise every permit would go to a fetch that is about to be abandoned. A watch may have
//! thousands waiting, so its fetches go after all others.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

const MIN_LIMIT: usize = 16;
/// The limit is never higher than this many fetches a second need.
const MAX_RATE: f64 = 6500.0;
/// About what a store adds to the network's round trip.
const SERVICE_TIME: Duration = Duration::from_millis(40);
/// A fetch is overdue after this many round trips, plus the margin. A new connection takes three.
const OVERDUE_ROUND_TRIPS: u32 = 4;
const OVERDUE_MARGIN: Duration = Duration::from_millis(250);
/// A fetch gets one more millisecond for this many bytes.
const BYTES_PER_MS: u64 = 1000;
/// The store is congested while this share of about the last `SAMPLES` fetches were overdue.
const CONGESTED_SHARE: f64 = 0.25;
const SAMPLES: f64 = 32.0;
const MAX_FIFO_WAIT: Duration = Duration::from_secs(2);

pub(super) struct ConcurrencyLimit(Mutex<State>);

struct State {
    limit: usize,
    max_limit: usize,
    in_flight: usize,
    /// The bucket's distance, as of the latest fetch.
    distance: Duration,
    overdue_share: f64,
    /// When a fetch last ended in time, or began with no other in flight.
    last_progress: Instant,
    /// The fetches of requests, then those of watches. Each by ticket, which is the order of arrival.
    waiting: [BTreeMap<u64, (Instant, oneshot::Sender<()>)>; 2],
    next_ticket: u64,
}

/// A place in the queue, and then among the fetches in flight. It is given up when dropped.
pub(super) struct Permit<'a> {
    limit: &'a ConcurrencyLimit,
    queue: usize,
    ticket: u64,
    /// Set once the fetch has begun.
    overdue_at: Option<Instant>,
}

impl ConcurrencyLimit {
    pub fn new(max_limit: usize) -> Self {
        Self(Mutex::new(State {
            limit: max_limit,
            max_limit,
            in_flight: 0,
            distance: Duration::ZERO,
            overdue_share: 0.0,
            last_progress: Instant::now(),
            waiting: Default::default(),
            next_ticket: 0,
        }))
    }

    /// Waits until `bytes` may be fetched from a bucket at `distance`.
    pub async fn acquire(&self, distance: Duration, bytes: u64, is_for_watch: bool) -> Permit<'_> {
        let queue = usize::from(is_for_watch);
        let (grant, granted) = oneshot::channel();
        let mut permit = {
            let (mut state, now) = (self.0.lock(), Instant::now());
            let ticket = state.next_ticket;
            (state.next_ticket, state.distance) = (ticket + 1, distance);
            if state.in_flight == 0 {
                state.last_progress = now;
            }
            state.waiting[queue].insert(ticket, (now, grant));
            state.grant(now);
            Permit { limit: self, queue, ticket, overdue_at: None }
        };
        granted.await.expect("a waiter is removed only by a grant, or by its own permit");
        let transfer = Duration::from_millis(bytes / BYTES_PER_MS);
        permit.overdue_at = Some(Instant::now() + overdue_after(distance) + transfer);
        permit
    }
}

fn overdue_after(distance: Duration) -> Duration {
    OVERDUE_ROUND_TRIPS * distance + OVERDUE_MARGIN
}

impl State {
    /// Lets as many waiters go as the limit allows.
    fn grant(&mut self, now: Instant) {
        // A store that answers nothing produces no overdue answers either.
        let is_stalled = now - self.last_progress > overdue_after(self.distance);
        let highest = (MAX_RATE * (self.distance + SERVICE_TIME).as_secs_f64()) as usize;
        let limit = if is_stalled { MIN_LIMIT } else { self.limit.min(highest) };
        while self.in_flight < limit
            && let Some(queue) = self.waiting.iter_mut().find(|queue| !queue.is_empty())
            && let Some((_, &(since, _))) = queue.first_key_value()
            && let Some((_, (_, grant))) = match now - since < MAX_FIFO_WAIT {
                true => queue.pop_first(),
                false => queue.pop_last(),
            }
        {
            self.in_flight += 1;
            grant.send(()).ok();
        }
    }

    /// Either way the limit moves by one for each fetch, so it can double in a round trip.
    fn on_fetch_ended(&mut self, is_overdue: bool, now: Instant) {
        self.overdue_share += (f64::from(is_overdue) - self.overdue_share) / SAMPLES;
        if !is_overdue {
            self.last_progress = now;
        }
        match (is_overdue, self.overdue_share >= CONGESTED_SHARE) {
            (true, true) => self.limit = MIN_LIMIT.max(self.limit.min(self.in_flight) - 1),
            (false, false) => self.limit = self.max_limit.min(self.limit + 1),
            _ => {}
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.limit.0.lock(), Instant::now());
        if state.waiting[self.queue].remove(&self.ticket).is_some() {
            return;
        }
        if let Some(overdue_at) = self.overdue_at {
            state.on_fetch_ended(now > overdue_at, now);
        }
        state.in_flight -= 1;
        state.grant(now);
    }
}
