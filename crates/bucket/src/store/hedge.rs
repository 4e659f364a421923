//! Retries, hedged requests and timeouts.
//!
//! A write is visible only when the slowest of hundreds of requests has returned. So a request that
//! is slower than nearly all of its class is sent again, and the first answer wins. Hedges come out
//! of a [budget](super::monitor), because twice the load does not help a store that is slow for
//! everyone.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use metrics::Counter;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::class::{KINDS, RequestClass};
use super::clock::{InvalidClock, while_clock_is_valid};
use super::monitor::{Monitor, SILENCE};
use crate::{Env, Error, Result};

const MAX_FAILURES: u32 = 4;
/// The same for a sender that waits out throttling. With [`MAX_PAUSE`], it is about two minutes.
const MAX_THROTTLED_FAILURES: u32 = 64;
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// A request gets this long, and a second more for each megabyte that it carries.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// A larger request is limited by bandwidth, so a second copy would only slow it down.
const MAX_HEDGED_SIZE: usize = 1 << 20;
const HEDGED_BYTES_PER_MS: usize = 10_000;
/// The time allowed for each megabyte doubles this many times at most, while uploads time out.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

struct Counters {
    requests: Counter,
    bytes: Counter,
    hedges: Counter,
    failures: Counter,
    throttled: Counter,
}

/// The latest outcomes of writes that need no bandwidth. They tell an outage from a slow link.
#[derive(Default)]
struct SmallWrites {
    answered: Option<Instant>,
    timed_out: Option<Instant>,
}

impl SmallWrites {
    fn show_outage_since(&self, began: Instant) -> bool {
        self.timed_out > Some(began) && self.answered <= Some(began)
    }
}

/// Sends the attempts of each request.
pub(super) struct Sender {
    env: Env,
    /// A local disk's requests are neither hedged nor counted.
    counters: Option<[Counters; KINDS.len()]>,
    monitor: Mutex<Monitor>,
    timeout_doublings: AtomicU32,
    small_writes: Mutex<SmallWrites>,
    waits_out_throttling: AtomicBool,
    pub read_throttled: Notify,
}

impl Sender {
    pub fn new(env: Env, is_local: bool) -> Self {
        let counters = |kind| Counters {
            requests: metrics::counter!("tidemark_store_requests_total", "kind" => kind),
            bytes: metrics::counter!("tidemark_store_bytes_total", "kind" => kind),
            hedges: metrics::counter!("tidemark_store_hedges_total", "kind" => kind),
            failures: metrics::counter!("tidemark_store_failures_total", "kind" => kind),
            throttled: metrics::counter!("tidemark_store_throttled_total", "kind" => kind),
        };
        let counters = (!is_local).then(|| KINDS.map(counters));
        Self {
            env,
            counters,
            monitor: Mutex::new(Monitor::new()),
            timeout_doublings: 0.into(),
            small_writes: Mutex::default(),
            waits_out_throttling: false.into(),
            read_throttled: Notify::new(),
        }
    }

    pub fn wait_out_throttling(&self) {
        self.waits_out_throttling.store(true, Ordering::Relaxed);
    }

    fn waits_out(&self, error: &Error) -> bool {
        error.is_throttled() && self.waits_out_throttling.load(Ordering::Relaxed)
    }

    pub fn is_local(&self) -> bool {
        self.counters.is_none()
    }

    pub fn monitor(&self) -> MutexGuard<'_, Monitor> {
        self.monitor.lock()
    }

    fn count(&self, class: RequestClass, counter: fn(&Counters) -> &Counter, amount: usize) {
        if let Some(counters) = &self.counters {
            counter(&counters[class.kind()]).increment(amount as u64);
        }
    }

    pub fn count_requests(&self, class: RequestClass, requests: usize) {
        self.count(class, |it| &it.requests, requests);
    }

    pub fn count_bytes(&self, class: RequestClass, bytes: usize) {
        self.count(class, |it| &it.bytes, bytes);
    }

    /// Makes attempts one after another. Each must bound its own time.
    pub async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut failures = 0;
        loop {
            self.count_requests(class, 1);
            failures += 1;
            match attempt().await {
                Ok(done) => return Ok(done),
                Err(error) => self.wait_to_retry(class, error, failures).await?,
            }
        }
    }

    /// Notes the last of so many `failures`. Returns `error` unless another attempt may be made.
    pub async fn wait_to_retry(
        &self,
        class: RequestClass,
        error: Error,
        failures: u32,
    ) -> Result<()> {
        let is_transient = matches!(error, Error::Unreachable(_));
        sleep(self.backoff(class, &error, failures).filter(|_| is_transient).ok_or(error)?).await;
        Ok(())
    }

    /// Makes attempts that carry `size` bytes, overlapping them if one is slow.
    pub async fn send_hedged<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        size: usize,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        if self.is_local() {
            return attempt().await;
        }
        if size > MAX_HEDGED_SIZE {
            return self.retry(class, || self.upload(size, Box::pin(attempt()))).await;
        }
        let began = Instant::now();
        let timed = || async {
            let sent = Instant::now();
            self.count_requests(class, 1);
            let answer = self.upload(size, pin!(attempt())).await?;
            self.monitor().answered(class, began, sent);
            Ok(answer)
        };
        let (delay, is_doubled) = {
            let monitor = self.monitor();
            // Every replica waits for each tide's PUT, and there are few of them.
            let is_doubled = class == RequestClass::TideWrite
                && monitor.is_erratic()
                && !monitor.is_throttling(true);
            let transfer = Duration::from_millis((size / HEDGED_BYTES_PER_MS) as u64);
            (monitor.hedge_delay(class) + transfer, is_doubled)
        };
        let mut original = pin!(timed().fuse());
        // Boxed, since few requests have any. A third hedge replaces the first.
        let mut hedges = [Fuse::terminated(), Fuse::terminated()];
        if is_doubled {
            hedges[0] = Box::pin(timed()).fuse();
        }
        let (mut failures, mut slow_rounds, mut next) = (0, 0, began + delay);
        loop {
            let [newer, older] = &mut hedges;
            let result = tokio::select! {
                biased;
                result = &mut original => result,
                result = newer => result,
                result = older => result,
                () = sleep_until(next) => {
                    if original.is_terminated() {
                        original.set(timed().fuse());
                    } else if self.monitor().take_hedge_token(class, began) {
                        self.count(class, |it| &it.hedges, 1);
                        hedges.swap(0, 1);
                        hedges[0] = Box::pin(timed()).fuse();
                    }
                    slow_rounds += 1;
                    next = Instant::now() + if slow_rounds < 2 { delay } else { delay.max(SILENCE) };
                    continue;
                }
            };
            let Err(error @ Error::Unreachable(_)) = &result else { return result };
            failures += 1;
            let pause = self.backoff(class, error, failures);
            let has_time = began.elapsed() < REQUEST_TIMEOUT || self.waits_out(error);
            let Some(pause) = pause.filter(|_| has_time) else {
                return result;
            };
            if original.is_terminated() && hedges.iter().all(FusedFuture::is_terminated) {
                sleep(pause).await;
                original.set(timed().fuse());
                next = Instant::now() + delay;
            }
        }
    }

    /// Notes a failed attempt, and says how long to wait before the next, if there is to be one.
    fn backoff(&self, class: RequestClass, error: &Error, failures: u32) -> Option<Duration> {
        self.count(class, |it| &it.failures, 1);
        let mut monitor = self.monitor();
        if error.is_throttled() {
            self.count(class, |it| &it.throttled, 1);
            monitor.throttled(class);
            if !class.is_write() && class != RequestClass::List {
                self.read_throttled.notify_one();
            }
        }
        let is_throttled = error.is_throttled() && monitor.is_throttling(class.is_write());
        let (max_failures, first_pause_ms) = match (is_throttled, class) {
            _ if self.waits_out(error) => (MAX_THROTTLED_FAILURES, 30),
            (false, _) => (MAX_FAILURES, 4),
            // The capacity that is left goes to tides and segments.
            (true, RequestClass::RangeRead) => (1, 0),
            // Their reader retries too, and it slows down as it does.
            (true, RequestClass::TideRead | RequestClass::SegmentRead) => (2, 30),
            (true, _) => (MAX_FAILURES, 30),
        };
        let pause = Duration::from_millis(first_pause_ms) * 4u32.saturating_pow(failures - 1);
        (failures < max_failures).then(|| self.env.jittered(pause.min(MAX_PAUSE)))
    }

    /// Gives `request`, which carries `size` bytes, its time. That time grows on a slow link.
    ///
    /// It takes a pointer, since each function that is passed a future keeps room for a copy.
    async fn upload<T>(
        &self,
        size: usize,
        request: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let doublings = self.timeout_doublings.load(Ordering::Relaxed);
        let (began, allowed) = (Instant::now(), size << doublings);
        let result = self.with_timeout(allowed, request).await;
        if size > MAX_HEDGED_SIZE / 4 {
            let doublings = match result {
                Err(_) if self.small_writes.lock().show_outage_since(began) => doublings,
                Err(_) => MAX_TIMEOUT_DOUBLINGS.min(doublings + 1),
                Ok(_) if began.elapsed() < timeout_for(allowed) / 4 => doublings.saturating_sub(1),
                Ok(_) => doublings,
            };
            self.timeout_doublings.store(doublings, Ordering::Relaxed);
        } else if size > 0 {
            let SmallWrites { answered, timed_out } = &mut *self.small_writes.lock();
            *(if result.is_ok() { answered } else { timed_out }) = Some(Instant::now());
        }
        result?
    }

    /// Gives `request`, which carries `size` bytes, its time. Every request across a network is
    /// polled here, and fails while the system clock is [invalid](super::clock).
    pub async fn with_timeout<T>(
        &self,
        size: usize,
        request: impl Future<Output = T>,
    ) -> Result<T> {
        let limit = timeout_for(size);
        let mut request = pin!(timeout(limit, request));
        let answer = if self.is_local() {
            request.await
        } else {
            let invalid = |error: InvalidClock| Error::Unreachable(error.to_string());
            while_clock_is_valid(&mut request).await.map_err(invalid)?
        };
        answer.map_err(|_| Error::Unreachable(format!("no answer in {limit:.0?}")))
    }
}

fn timeout_for(size: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_micros(size as u64)
}
