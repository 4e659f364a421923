//! Limits on the ranged GETs of snapshot files, so that reads cannot overwhelm the store.
//!
//! - `concurrency` bounds the fetches in flight, and so the connections.
//! - `rate` bounds the fetches a second, while the store is throttling.
//!
//! A read is admitted or refused as a whole, when it first needs the bucket. A read that the caches
//! can answer is never refused here. Tides and segments do not pass through these limits.

mod concurrency;
mod rate;
#[cfg(test)]
mod tests;

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_bucket::{Bucket, Error, Result};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use self::concurrency::ConcurrencyLimit;
use self::rate::{RateLimit, Throttling};
use crate::context::ReadContext;

/// The most fetches in flight, and so about the most connections.
const MAX_FETCHES: usize = 1536;
/// Fetches of indexes, filters and whole files that no read waits for. With the tides that it
/// catches up on, a starting replica then needs fewer than 50 connections.
const MAX_BACKGROUND_FETCHES: usize = 12;
/// While the rate is limited, they may use this share of it.
const BACKGROUND_SHARE: f64 = 0.5;

pub(crate) struct FetchLimiter {
    bucket: Bucket,
    concurrency: ConcurrencyLimit,
    rate: Mutex<RateLimit>,
    waiting_read: Semaphore,
    background: Semaphore,
    /// Held while a background fetch waits for its share of the rate.
    background_pacing: tokio::sync::Mutex<()>,
}

impl FetchLimiter {
    pub fn new(bucket: Bucket) -> Self {
        Self {
            bucket,
            concurrency: ConcurrencyLimit::new(MAX_FETCHES),
            rate: Mutex::new(RateLimit::new(Instant::now())),
            waiting_read: Semaphore::new(1),
            background: Semaphore::new(MAX_BACKGROUND_FETCHES),
            background_pacing: Default::default(),
        }
    }

    /// The fetches allowed each second, if the store has made a limit necessary.
    pub fn rate_limit(&self) -> Option<f64> {
        self.current_rate().rate()
    }

    /// Runs `fetch`, which gets `bytes`, within the limits. Only a read can be refused: see
    /// [`ReadContext`].
    pub(super) async fn run<T>(
        &self,
        bytes: u64,
        fetch: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if !ReadContext::is_admitted(|| self.admit_read()).await {
            return Err(Error::Unreachable("the replica is limiting its cold reads".into()));
        }
        self.current_rate().count_fetch();
        let _permit = self
            .concurrency
            .acquire(self.bucket.distance(), bytes, ReadContext::is_for_watch())
            .await;
        fetch.await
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

    /// One read at a time may wait for the rate to allow it, so a client that sends its reads one
    /// after another is only slowed down. All others are refused at once.
    async fn admit_read(&self) -> bool {
        let wait = || self.current_rate().wait_for_read();
        if self.rate_limit().is_none() {
            return true;
        }
        let Ok(_place) = self.waiting_read.try_acquire() else {
            metrics::counter!("tidemark_throttled_reads_total").increment(1);
            return false;
        };
        while let Some(time) = wait() {
            sleep(time).await;
        }
        true
    }

    fn current_rate(&self) -> MutexGuard<'_, RateLimit> {
        let throttling = Throttling {
            is_active: self.bucket.is_throttling_reads(),
            total: self.bucket.throttled_reads(),
            distance: self.bucket.distance(),
        };
        let mut rate = self.rate.lock();
        rate.update(Instant::now(), throttling);
        rate
    }
}
