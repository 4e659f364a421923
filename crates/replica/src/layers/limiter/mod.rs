//! Limits on the ranged GETs of snapshot files, so that reads cannot overwhelm the store.
//!
//! - `concurrency` bounds the fetches in flight, and so the connections.
//! - A token bucket bounds the fetches a second, while the store is throttling. The gatherer sets its
//!   rate from the reports of all replicas, and announces it in the tides.
//!
//! A read is admitted or refused as a whole, when it first needs the bucket. A read that the caches
//! can answer is never refused here. Tides and segments do not pass through these limits.

mod concurrency;
#[cfg(test)]
mod tests;

use std::mem::{replace, take};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::StoreReport;
use tidemark_bucket::{Bucket, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until};

use self::concurrency::{ConcurrencyLimit, limit_for};
use crate::context::ReadContext;

/// Fetches of indexes, filters and whole files that no read waits for. With the tides that it
/// catches up on, a starting replica then needs fewer than 50 connections.
const MAX_BACKGROUND_FETCHES: usize = 12;
/// While the rate is limited, they may use this share of it.
const BACKGROUND_SHARE: f64 = 0.5;
/// Unused fetches are saved up for this long.
const BURST: Duration = Duration::from_millis(200);
/// The fetches of one large read delay the next read by this much at most.
const MAX_DEBT: Duration = Duration::from_secs(1);

pub(crate) struct FetchLimiter {
    bucket: Bucket,
    concurrency: ConcurrencyLimit,
    rate: Mutex<Rate>,
    /// The places in which to wait for the rate: one for requests, and one for watches.
    waiting_reads: [Semaphore; 2],
    background: Semaphore,
    /// Held while a background fetch waits for its share of the rate.
    background_pacing: tokio::sync::Mutex<()>,
}

struct Rate {
    /// The average time between fetches, as the last tide announced it.
    interval: Duration,
    /// The token bucket, as the time at which all fetches so far are paid for.
    paid_at: Instant,
    /// The successful fetches and the refused reads since `reported_at`.
    fetches: u32,
    refused_reads: u32,
    reported_at: Instant,
}

impl FetchLimiter {
    pub fn new(bucket: Bucket) -> Self {
        let now = Instant::now();
        Self {
            bucket,
            concurrency: ConcurrencyLimit::default(),
            rate: Mutex::new(Rate {
                interval: Duration::ZERO,
                paid_at: now,
                fetches: 0,
                refused_reads: 0,
                reported_at: now,
            }),
            waiting_reads: [Semaphore::new(1), Semaphore::new(1)],
            background: Semaphore::new(MAX_BACKGROUND_FETCHES),
            background_pacing: Default::default(),
        }
    }

    /// The fetches allowed each second, if the store has made a limit necessary.
    pub fn rate_limit(&self) -> Option<f64> {
        self.interval().map(|interval| interval.as_secs_f64().recip())
    }

    fn interval(&self) -> Option<Duration> {
        Some(self.rate.lock().interval).filter(|interval| !interval.is_zero())
    }

    /// Notes the time between fetches that the last tide asks for.
    pub fn set_interval(&self, interval: Duration) {
        self.rate.lock().interval = interval.min(MAX_DEBT);
    }

    /// What the gatherer needs to know of the time since the last call.
    pub fn take_report(&self) -> StoreReport {
        let (requests, now) = (self.bucket.take_request_counts(), Instant::now());
        let mut rate = self.rate.lock();
        let elapsed = now - replace(&mut rate.reported_at, now);
        let period_ms = elapsed.as_millis().try_into().unwrap_or(u32::MAX);
        let (fetches, refused_reads) = (take(&mut rate.fetches), take(&mut rate.refused_reads));
        StoreReport { requests, fetches, refused_reads, period_ms }
    }

    /// Runs `fetch` within the limits. Only a read can be refused: see [`ReadContext`].
    pub(super) async fn run<T>(&self, fetch: impl Future<Output = Result<T>>) -> Result<T> {
        if !ReadContext::is_admitted(|| self.admit_read()).await {
            return Err(Error::Unreachable("the replica is limiting its cold reads".into()));
        }
        if let Some(interval) = self.interval() {
            let (mut rate, now) = (self.rate.lock(), Instant::now());
            let saved_since = now.checked_sub(BURST).unwrap_or(now);
            rate.paid_at = (rate.paid_at.max(saved_since) + interval).min(now + MAX_DEBT);
        }
        let limit = limit_for(self.bucket.distance(), self.bucket.has_pool());
        let _permit = self.concurrency.acquire(limit, ReadContext::is_for_watch()).await;
        let fetched = fetch.await?;
        let mut rate = self.rate.lock();
        rate.fetches = rate.fetches.saturating_add(1);
        Ok(fetched)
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

    /// A read may make all the fetches that it needs, and later reads wait until those are paid for.
    /// So no fetch is spent on a read that is then refused.
    ///
    /// One read at a time may wait for the rate to allow it, so a client that sends its reads one
    /// after another is only slowed down. All others are refused at once. Watches have a place of
    /// their own, since a busy watch would take the only one again and again.
    async fn admit_read(&self) -> bool {
        // The gatherer's decision comes in a tide, and the GET of that tide may be throttled too.
        if self.bucket.is_throttling_reads() {
            return self.refuse();
        }
        if self.interval().is_none() {
            return true;
        }
        let places = &self.waiting_reads[usize::from(ReadContext::is_for_watch())];
        let Ok(_place) = places.try_acquire() else { return self.refuse() };
        let paid_at = self.rate.lock().paid_at;
        if paid_at > Instant::now() {
            sleep_until(paid_at).await;
        }
        true
    }

    fn refuse(&self) -> bool {
        metrics::counter!("tidemark_throttled_reads_total").increment(1);
        let mut rate = self.rate.lock();
        rate.refused_reads = rate.refused_reads.saturating_add(1);
        false
    }
}
