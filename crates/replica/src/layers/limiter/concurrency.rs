//! How many fetches may be in flight.
//!
//! Each needs a connection of its own. A far replica needs over a thousand to serve a burst of cold
//! rows, so the limit follows from the bucket's distance. A slow store must not get that many just
//! when it can least take them, but the connection pool sees to that, for requests of every kind.
//!
//! Waiting fetches go in order of arrival. Once the oldest has waited long, the newest goes first:
//! otherwise every permit would go to a fetch that is about to be abandoned. A watch may have
//! thousands waiting, so its fetches go after all others.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The most fetches in flight, and so about the most connections.
const MAX_FETCHES: usize = 1536;
/// The same without the pool, when nothing else bounds the new connections to a slow store.
const MAX_FETCHES_WITHOUT_POOL: usize = 256;
/// The limit is never higher than this many fetches a second need.
const MAX_RATE: f64 = 6500.0;
/// About what a store adds to the network's round trip.
const SERVICE_TIME: Duration = Duration::from_millis(40);
const MAX_FIFO_WAIT: Duration = Duration::from_secs(2);

/// How many fetches may be in flight to a bucket at `distance`.
pub(super) fn limit_for(distance: Duration, has_pool: bool) -> usize {
    let needed = (MAX_RATE * (distance + SERVICE_TIME).as_secs_f64()) as usize;
    needed.min(if has_pool { MAX_FETCHES } else { MAX_FETCHES_WITHOUT_POOL })
}

#[derive(Default)]
pub(super) struct ConcurrencyLimit(Mutex<State>);

#[derive(Default)]
struct State {
    /// As of the latest fetch.
    limit: usize,
    in_flight: usize,
    /// The fetches of requests, then those of watches. Each by ticket, which is the order of arrival.
    waiting: [BTreeMap<u64, (Instant, oneshot::Sender<()>)>; 2],
    next_ticket: u64,
}

/// A place in the queue, and then among the fetches in flight. It is given up when dropped.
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
