//! A concurrency limit for fetches, with an adaptive LIFO queue.
//!
//! Each fetch needs its own connection. A far replica needs over a thousand to serve a burst of
//! cold reads, so the limit is a rate times the bucket's latency (Little's law). The connection
//! pool, and not this limit, protects a slow store from that many new connections.
//!
//! Hundreds of replicas at the full limit would need tens of thousands of connections. So replicas
//! that start together divide one rate among them.
//!
//! The queue is FIFO until its oldest fetch has waited for [`MAX_FIFO_WAIT`], and then LIFO.
//! Otherwise every permit would go to a fetch that is about to time out. A watch may have thousands
//! of fetches waiting, so those have a lower priority.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The maximum number of fetches in flight, and so roughly of connections.
const MAX_FETCHES: usize = 1536;
/// The maximum without the pool, when nothing else bounds the new connections to a slow store.
const MAX_FETCHES_WITHOUT_POOL: usize = 256;
/// The fetches per second that one replica's limit is sized for.
const MAX_RATE: f64 = 6500.0;
/// The fetches per second that all replicas share. Up to 8 replicas each get [`MAX_RATE`].
const MAX_FLEET_RATE: f64 = 54_000.0;
/// About what a store adds to the network's round trip.
const SERVICE_TIME: Duration = Duration::from_millis(40);
const MAX_FIFO_WAIT: Duration = Duration::from_secs(2);

/// How many fetches may be in flight to a bucket with the round trip `min_rtt`, for each of
/// `replicas`.
pub(super) fn limit_for(min_rtt: Duration, has_pool: bool, replicas: usize) -> usize {
    let rate = MAX_RATE.min(MAX_FLEET_RATE / replicas as f64);
    let needed = (rate * (min_rtt + SERVICE_TIME).as_secs_f64()).ceil() as usize;
    needed.min(if has_pool { MAX_FETCHES } else { MAX_FETCHES_WITHOUT_POOL })
}

#[derive(Default)]
pub(super) struct ConcurrencyLimit(Mutex<State>);

#[derive(Default)]
struct State {
    /// The limit that the latest fetch passed to `acquire`.
    limit: usize,
    in_flight: usize,
    /// The fetches of requests, then those of watches. Each queue is ordered by ticket, which is
    /// the order of arrival.
    waiting: [BTreeMap<u64, (Instant, oneshot::Sender<()>)>; 2],
    next_ticket: u64,
}

/// A place in the queue, and then among the fetches in flight. Dropping the permit releases that
/// place.
pub(super) struct Permit<'a> {
    limit: &'a ConcurrencyLimit,
    queue: usize,
    ticket: u64,
}

impl ConcurrencyLimit {
    /// Waits until a fetch may begin, with at most `limit` in flight.
    pub async fn acquire(&self, limit: usize, is_for_watch: bool) -> Permit<'_> {
        let queue = usize::from(is_for_watch);
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut state = self.0.lock();
            let ticket = state.next_ticket;
            (state.next_ticket, state.limit) = (ticket + 1, limit);
            state.waiting[queue].insert(ticket, (Instant::now(), grant));
            state.grant();
            Permit { limit: self, queue, ticket }
        };
        granted.await.expect("a waiter is removed only by a grant, or by its own permit");
        permit
    }
}

impl State {
    /// Lets as many waiters go as the limit allows.
    fn grant(&mut self) {
        while self.in_flight < self.limit
            && let Some(queue) = self.waiting.iter_mut().find(|queue| !queue.is_empty())
            && let Some((_, &(since, _))) = queue.first_key_value()
            && let Some((_, (_, grant))) = match since.elapsed() < MAX_FIFO_WAIT {
                true => queue.pop_first(),
                false => queue.pop_last(),
            }
        {
            self.in_flight += 1;
            grant.send(()).ok();
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.0.lock();
        if state.waiting[self.queue].remove(&self.ticket).is_none() {
            state.in_flight -= 1;
            state.grant();
        }
    }
}
