//! Concurrency and rate limits on the ranged GETs of snapshot files, so that reads cannot overwhelm
//! the store.
//!
//! - `concurrency` bounds the fetches in flight, and so the connections.
//! - A token bucket bounds the fetches a second, while the store is throttling. Its rate
//!   [follows from the 503s](Places::read_limits) that this process gets from the place that it reads.
//!
//! A read is admitted or refused as a whole, when it first needs the bucket. A read that the caches
//! can answer is never refused here. Tides and segments do not pass through these limits.

mod concurrency;
mod rate_queue;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::{Error, ObjectKey, Result};
use tidemark_places::{Places, ReadLimits};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until};

use self::concurrency::{ConcurrencyLimit, limit_for, overdue_after};
use self::rate_queue::RateQueue;
use crate::admission::context::ReadContext;

/// The maximum number of concurrent background fetches: of indexes, filters and whole files that no
/// read waits for. Together with the tides that it catches up on, a starting replica then needs
/// fewer than 50 connections.
const MAX_BACKGROUND_FETCHES: usize = 12;
/// While the rate is limited, background fetches may use this share of it.
const BACKGROUND_SHARE: f64 = 0.5;
/// The token bucket's capacity: unused tokens accumulate for this long.
const BURST: Duration = Duration::from_millis(200);
/// The fetches of one large read delay the next read by this much at most.
const MAX_DEBT: Duration = Duration::from_secs(1);

pub(crate) struct FetchLimiter {
    places: Places,
    concurrency: ConcurrencyLimit,
    /// The token bucket, stored as the time at which its balance is zero. A time in the future
    /// means debt.
    next_token_at: Mutex<Instant>,
    /// The reads that wait for the token bucket: those of requests, and those of watches.
    waiting_reads: [RateQueue; 2],
    background: Semaphore,
    /// Held while a background fetch waits for its share of the rate.
    background_pacing: tokio::sync::Mutex<()>,
}

impl FetchLimiter {
    pub fn new(places: Places) -> Self {
        Self {
            places,
            concurrency: ConcurrencyLimit::default(),
            next_token_at: Mutex::new(Instant::now()),
            waiting_reads: Default::default(),
            background: Semaphore::new(MAX_BACKGROUND_FETCHES),
            background_pacing: Default::default(),
        }
    }

    /// The fetches allowed each second, if the store has made a limit necessary.
    pub fn rate_limit(&self) -> Option<f64> {
        self.places.read_limits(None).fetch_interval.map(|interval| interval.as_secs_f64().recip())
    }

    /// Runs `fetch`, which gets `bytes` of `key`, within the limits. Only a read can be refused: see
    /// [`ReadContext`].
    pub(crate) async fn run<T>(
        &self,
        key: ObjectKey,
        bytes: u64,
        fetch: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !ReadContext::is_admitted(|| self.admit_read(key)).await {
            return Err(refusal());
        }
        if let Some(interval) = self.places.read_limits(Some(key)).fetch_interval {
            self.take_token(interval);
        }
        let ReadLimits { min_rtt, .. } = self.places.read_limits(Some(key));
        let limit = limit_for(min_rtt, self.places.home().sharing_replicas());
        // A fetch from a mirror may fall back to the home.
        let overdue_after = overdue_after(self.places.home().min_rtt(), bytes);
        let _permit =
            self.concurrency.acquire(limit, overdue_after, ReadContext::is_for_watch()).await;
        fetch.await
    }

    fn take_token(&self, interval: Duration) {
        let (mut next_token_at, now) = (self.next_token_at.lock(), Instant::now());
        let burst_start = now.checked_sub(BURST).unwrap_or(now);
        *next_token_at = (next_token_at.max(burst_start) + interval).min(now + MAX_DEBT);
    }

    /// Refuses the current read if the limited rate has no room for it now, unless it has been
    /// admitted already.
    pub(crate) async fn refuse_if_limited(&self) -> Result<()> {
        let Some(interval) = self.places.read_limits(None).fetch_interval else { return Ok(()) };
        if ReadContext::is_for_watch() || ReadContext::always_waits() {
            return Ok(());
        }
        let admit = || async {
            let has_room = *self.next_token_at.lock() <= Instant::now();
            match has_room {
                true => self.take_token(interval),
                false => metrics::counter!("tidemark_throttled_reads_total").increment(1),
            }
            has_room
        };
        ReadContext::is_admitted(admit).await.then_some(()).ok_or_else(refusal)
    }

    /// Waits until a fetch that no read waits for may begin. Keep the permit until it has ended.
    pub async fn background_permit(&self, is_from_bucket: bool) -> SemaphorePermit<'_> {
        let permit = self.background.acquire().await.expect("the semaphore is never closed");
        if is_from_bucket && self.rate_limit().is_some() {
            let _one_at_a_time = self.background_pacing.lock().await;
            // The limit may have risen or gone during that wait.
            if let Some(rate) = self.rate_limit() {
                sleep(Duration::from_secs_f64(1.0 / (rate * BACKGROUND_SHARE))).await;
            }
        }
        permit
    }

    /// Decides whether a read may fetch. An admitted read makes all the fetches that it needs, and
    /// may put the token bucket in debt, which delays later reads. So no fetch is wasted on a read
    /// that is then refused.
    ///
    /// One read of each caller may wait for the rate, so a client that sends its reads one
    /// after another is only slowed down. All others are refused at once. Watches wait separately,
    /// since a busy watch would otherwise starve the requests. A digest always waits.
    async fn admit_read(&self, key: ObjectKey) -> bool {
        if self.places.read_limits(Some(key)).fetch_interval.is_none() {
            return true;
        }
        let waiters = &self.waiting_reads[usize::from(ReadContext::is_for_watch())];
        let place = match ReadContext::always_waits() {
            true => Some(waiters.wait().await),
            false => waiters.wait_behind_others().await,
        };
        let Some(_waiting) = place else {
            metrics::counter!("tidemark_throttled_reads_total").increment(1);
            return false;
        };
        let next_token_at = *self.next_token_at.lock();
        if next_token_at > Instant::now() {
            sleep_until(next_token_at).await;
        }
        true
    }
}

/// Waits for `lookups`, unless the current read has been refused. One of them may be waiting for
/// another read's fetch, which would only delay the refusal.
pub(crate) async fn unless_refused<F: Future + Unpin>(mut lookups: F) -> Result<F::Output> {
    poll_fn(|context| match Pin::new(&mut lookups).poll(context) {
        Poll::Pending if ReadContext::is_refused() => Poll::Ready(Err(refusal())),
        polled => polled.map(Ok),
    })
    .await
}

fn refusal() -> Error {
    Error::Unreachable("the replica is limiting its cold reads".into())
}
