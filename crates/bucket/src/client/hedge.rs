//! Retries, hedged requests and timeouts.
//!
//! A write is visible only when the slowest of hundreds of requests has returned. So a request that
//! is slower than nearly all of its class is sent again, and the first answer wins. Hedges come out
//! of a [budget](super::repeats), because twice the load does not help a store that is slow for
//! everyone.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use futures::future::FusedFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use metrics::Counter;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::attempts::Attempts;
use super::class::{Direction, RequestClass};
use super::clock::{InvalidClock, while_clock_is_valid};
use super::counters::{Counters, KindCounters};
use super::credentials::CredentialFlags;
use super::download::Downloads;
use super::monitor::Monitor;
use super::upload::{is_moving, note_overdue};
use crate::timing::REPEAT_POLL_INTERVAL;
use crate::{Env, Error, Result};

/// A request fails after this many failed attempts.
const MAX_FAILURES: u32 = 4;
/// The limit on failed attempts for a sender that keeps retrying while it is throttled. With
/// [`MAX_BACKOFF`], that takes about two minutes.
const MAX_THROTTLED_FAILURES: u32 = 64;
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The timeout of a request, plus one second for each megabyte that it carries.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// A request that has been hedged twice is hedged again only this often.
const LATER_HEDGE_INTERVAL: Duration = Duration::from_millis(700);
/// A larger request is limited by bandwidth, so it is hedged only if it [stalls](super::upload).
const MAX_HEDGED_SIZE: usize = 1 << 20;
/// So is one above this size, while the last such upload was slow. The link is then probably full, and
/// each hedge would slow all uploads further.
const MAX_SMALL_SIZE: usize = 256 << 10;
/// Even a slow link carries all attempts of a request of this size in time.
pub(super) const MAX_TINY_SIZE: usize = 64 << 10;
/// The assumed bandwidth. The time to transfer a request's body is added to its hedge delay.
const HEDGED_BYTES_PER_MS: usize = 10_000;
/// An upload is slow if it takes this much longer than that time and two round trips.
const SLOW_UPLOAD_MARGIN: Duration = Duration::from_millis(150);
/// What a new connection sends in its first round trip.
const FIRST_WINDOW_BYTES: u64 = 14 << 10;
/// Those of TCP, of TLS and of the request itself, and one to spare.
const HANDSHAKE_ROUND_TRIPS: u32 = 4;
/// The time allowed for each megabyte doubles this many times at most, while uploads time out.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

/// The latest outcomes of small writes. They distinguish an outage from a link with low bandwidth.
#[derive(Default)]
struct SmallWrites {
    answered: Option<Instant>,
    timed_out: Option<Instant>,
    /// When the last answered write of up to [`MAX_TINY_SIZE`] was sent.
    tiny_sent: Option<Instant>,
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
    pub counters: Option<Arc<Counters>>,
    monitor: Mutex<Monitor>,
    timeout_doublings: AtomicU32,
    small_writes: Mutex<SmallWrites>,
    /// See [`MAX_SMALL_SIZE`].
    was_large_upload_slow: AtomicBool,
    /// Whether each PUT of a tide is sent twice at once. Every replica waits for it, and there are few.
    pub doubles_tides: AtomicBool,
    pub attempts: Arc<Attempts>,
    pub downloads: Downloads,
    pub credentials: Arc<CredentialFlags>,
    retries_while_throttled: AtomicBool,
    /// When a periodic check last had a turn. Held by the read that waits for the next.
    pub check_turn: tokio::sync::Mutex<Instant>,
}

impl Sender {
    pub fn new(env: Env, counters: Option<Arc<Counters>>) -> Self {
        Self {
            env,
            counters,
            monitor: Mutex::new(Monitor::new()),
            timeout_doublings: 0.into(),
            small_writes: Mutex::default(),
            was_large_upload_slow: false.into(),
            doubles_tides: false.into(),
            attempts: Arc::default(),
            downloads: Downloads::default(),
            credentials: Arc::default(),
            retries_while_throttled: false.into(),
            check_turn: Instant::now().into(),
        }
    }

    pub fn retry_while_throttled(&self) {
        self.retries_while_throttled.store(true, Ordering::Relaxed);
    }

    pub fn retries_while_throttled(&self) -> bool {
        self.retries_while_throttled.load(Ordering::Relaxed)
    }

    fn keeps_retrying(&self, error: &Error) -> bool {
        (error.is_throttled() || self.credentials.is_first_fetch_running())
            && self.retries_while_throttled()
    }

    pub fn is_local(&self) -> bool {
        self.counters.is_none()
    }

    pub fn monitor(&self) -> MutexGuard<'_, Monitor> {
        self.monitor.lock()
    }

    fn count(&self, class: RequestClass, counter: fn(&KindCounters) -> &Counter, amount: usize) {
        if let Some(counters) = &self.counters {
            counter(&counters.get().kinds[class.kind()]).increment(amount as u64);
        }
    }

    pub fn count_requests(&self, class: RequestClass, requests: usize) {
        self.count(class, |it| &it.requests, requests);
    }

    pub fn count_bytes(&self, class: RequestClass, bytes: usize) {
        self.count(class, |it| &it.bytes, bytes);
    }

    /// Retries `attempt` with backoff, and without hedging. Each attempt must have its own timeout.
    pub async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut failures = 0;
        loop {
            self.count_requests(class, 1);
            failures += 1;
            let sent = Instant::now();
            let result = self.attempts.run(class, pin!(attempt())).await;
            match result.inspect_err(|error| self.note_failure(class, error, sent)) {
                Ok(done) => return Ok(done),
                Err(error) => self.wait_to_retry(class, error, failures).await?,
            }
        }
    }

    /// Sleeps for the backoff after `failures` failed attempts. Returns `error` if no retry is
    /// allowed.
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
        if self.is_hedged_by_time(size)
            && let Some(result) = self.send_small(class, size, &attempt).await
        {
            return result;
        }
        let timed = || self.upload(size, Box::pin(attempt()));
        self.retry(class, || Box::pin(self.race_upload(class, size, timed))).await
    }

    fn is_hedged_by_time(&self, size: usize) -> bool {
        size <= MAX_TINY_SIZE
            || size <= MAX_HEDGED_SIZE
                && !self.downloads.is_link_slow()
                && !self.would_fill_link(size)
    }

    fn would_fill_link(&self, size: usize) -> bool {
        size > MAX_SMALL_SIZE && self.was_large_upload_slow.load(Ordering::Relaxed)
    }

    /// Hedges by time. Returns `None` if the request turns out to be large for this link, so that its
    /// attempts only slow each other.
    async fn send_small<T, F: Future<Output = Result<T>>>(
        &self,
        class: RequestClass,
        size: usize,
        attempt: impl Fn() -> F,
    ) -> Option<Result<T>> {
        let began = Instant::now();
        let attempt = &attempt;
        let timed = |is_hedge: bool| async move {
            let sent = Instant::now();
            self.count_requests(class, 1);
            let result = self.attempts.run(class, pin!(self.upload(size, pin!(attempt())))).await;
            let answer = result.inspect_err(|error| self.note_failure(class, error, sent))?;
            let mut monitor = self.monitor();
            if monitor.answered(class, size, [began, sent]) && is_hedge {
                monitor.repeats(class.direction()).on_win();
            }
            Ok(answer)
        };
        let delay = self.monitor().hedge_delay(class) + transfer_time(size);
        let mut original = pin!(timed(false).fuse());
        // No hedge replaces another, since the oldest may have taken effect. This allocates nothing
        // until there is one.
        let mut hedges = None::<FuturesUnordered<_>>;
        if class == RequestClass::TideWrite && self.doubles_tides.load(Ordering::Relaxed) {
            hedges.get_or_insert_default().push(timed(false));
        }
        let (mut failures, mut repeats, mut last_sent, mut next) = (0, 0, began, began + delay);
        loop {
            let result = tokio::select! {
                biased;
                result = &mut original => result,
                Some(result) = async { hedges.as_mut()?.next().await } => result,
                () = sleep_until(next) => {
                    let is_long = began.elapsed() >= 2 * delay + delay.max(LATER_HEDGE_INTERVAL);
                    if is_long && failures == 0 && self.is_held_up_by_size(size, began) {
                        return None;
                    }
                    if original.is_terminated() {
                        original.set(timed(false).fuse());
                    } else if !self.would_fill_link(size) && self.take_hedge(class, last_sent) {
                        hedges.get_or_insert_default().push(timed(true));
                    } else {
                        next = Instant::now() + REPEAT_POLL_INTERVAL;
                        continue;
                    }
                    (repeats, last_sent) = (repeats + 1, Instant::now());
                    let wait = if repeats < 2 { delay } else { delay.max(LATER_HEDGE_INTERVAL) };
                    next = last_sent + wait;
                    continue;
                }
            };
            let Err(error @ Error::Unreachable(_)) = &result else { return Some(result) };
            failures += 1;
            let pause = self.backoff(class, error, failures);
            let has_time = began.elapsed() < REQUEST_TIMEOUT || self.keeps_retrying(error);
            let Some(pause) = pause.filter(|_| has_time) else {
                return Some(result);
            };
            if original.is_terminated() && hedges.iter().all(FuturesUnordered::is_empty) {
                sleep(pause).await;
                original.set(timed(false).fuse());
                last_sent = Instant::now();
                next = last_sent + delay;
            }
        }
    }

    /// Whether a tiny write has overtaken an upload of `size` bytes that `began` long before it, and
    /// a new connection would not explain that.
    fn is_held_up_by_size(&self, size: usize, began: Instant) -> bool {
        let round_trips = HANDSHAKE_ROUND_TRIPS + slow_start_round_trips(size as u64);
        size > MAX_TINY_SIZE
            && began.elapsed() > self.monitor().min_rtt().unwrap_or_default() * round_trips
            && self.small_writes.lock().tiny_sent > Some(began + LATER_HEDGE_INTERVAL / 2)
    }

    /// Whether a request that was last sent at `sent` may be hedged now. If so, that is counted.
    pub fn take_hedge(&self, class: RequestClass, sent: Instant) -> bool {
        let has_token = self.monitor().take_hedge_token(class, sent);
        let is_allowed = has_token || self.attempts.take_required_retry();
        self.count(class, |it| &it.hedges, is_allowed.into());
        is_allowed
    }

    /// Tells the monitor that the attempt sent at `sent` has failed with `error`.
    fn note_failure(&self, class: RequestClass, error: &Error, sent: Instant) {
        if matches!(class, RequestClass::TideRead | RequestClass::SegmentRead) {
            self.monitor().log_read_failed_at = Some(Instant::now());
        }
        if error.is_throttled() {
            self.monitor().throttled(class, sent);
        }
        if matches!(class.direction(), Direction::Writes) && class != RequestClass::Delete {
            self.monitor().write_failure = Some((Instant::now(), error.to_string()));
        }
    }

    /// Counts a failed attempt. Returns the delay before the next one, or `None` to give up.
    fn backoff(&self, class: RequestClass, error: &Error, failures: u32) -> Option<Duration> {
        self.count(class, |it| &it.failures, 1);
        self.count(class, |it| &it.throttled, error.is_throttled().into());
        let is_overloaded = error.is_throttled()
            && self.monitor().throttling(class.direction()).is_overloaded(Instant::now());
        let is_in_shortage =
            self.monitor().throttling(Direction::Reads).is_shortage(Instant::now());
        let (max_failures, first_pause_ms) = match (is_overloaded, class) {
            _ if self.keeps_retrying(error) => (MAX_THROTTLED_FAILURES, 30),
            // A retry does not pass the limit on fetches, so it waits until that has had its effect.
            (_, RequestClass::RangeRead) if error.is_throttled() && is_in_shortage => (2, 500),
            // No write waits for a fetch, and a store at its limit would refuse an immediate retry
            // too.
            (false, RequestClass::RangeRead) if error.is_throttled() => (MAX_FAILURES, 100),
            // The capacity that is left goes to tides and segments.
            (true, RequestClass::RangeRead) => (2, 100),
            // The reader of the log retries too, with a backoff of its own.
            (true, RequestClass::TideRead | RequestClass::SegmentRead) => (2, 30),
            // These are most of the writes. They leave room for the tide, which everyone waits for.
            (true, RequestClass::SegmentWrite | RequestClass::Delete) => (MAX_FAILURES, 30),
            _ => (MAX_FAILURES, 4),
        };
        let pause = Duration::from_millis(first_pause_ms) * 4u32.saturating_pow(failures - 1);
        (failures < max_failures).then(|| self.env.jittered(pause.min(MAX_BACKOFF)))
    }

    /// Runs `request`, which carries `size` bytes, with a timeout that grows on a slow link.
    ///
    /// `request` should be a pointer, because each async function that takes a future by value
    /// reserves space for it again.
    async fn upload<T>(
        &self,
        size: usize,
        mut request: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let doublings = self.timeout_doublings.load(Ordering::Relaxed);
        let (began, allowed) = (Instant::now(), size << doublings);
        let mut result = self.with_timeout(allowed, &mut request).await;
        // Another attempt would have to send again what this one has moved.
        let limit = timeout_for(size << MAX_TIMEOUT_DOUBLINGS);
        while result.is_err() && is_moving() && (REQUEST_TIMEOUT..limit).contains(&began.elapsed())
        {
            note_overdue();
            result = self.with_timeout(0, &mut request).await;
        }
        if size > MAX_SMALL_SIZE {
            if result.is_ok() {
                self.was_large_upload_slow
                    .store(self.is_slow_upload(size, began), Ordering::Relaxed);
            }
            let doublings = match result {
                Err(_) if self.small_writes.lock().show_outage_since(began) => doublings,
                Err(_) => MAX_TIMEOUT_DOUBLINGS.min(doublings + 1),
                Ok(_) if began.elapsed() < timeout_for(allowed) / 4 => doublings.saturating_sub(1),
                Ok(_) => doublings,
            };
            self.timeout_doublings.store(doublings, Ordering::Relaxed);
        } else if size > 0 {
            let SmallWrites { answered, timed_out, tiny_sent } = &mut *self.small_writes.lock();
            *(if result.is_ok() { answered } else { timed_out }) = Some(Instant::now());
            *tiny_sent = (result.is_ok() && size <= MAX_TINY_SIZE).then_some(began).max(*tiny_sent);
        }
        result?
    }

    /// Whether an upload of `size` bytes that `began` then has taken longer than a link with room needs.
    pub fn is_slow_upload(&self, size: usize, began: Instant) -> bool {
        let usual = 2 * self.monitor().min_rtt().unwrap_or_default() + transfer_time(size);
        began.elapsed() > usual + SLOW_UPLOAD_MARGIN
    }

    /// Runs `request`, which carries `size` bytes, with a timeout. Every request across a network
    /// is polled here, and fails while the system clock is [invalid](super::clock).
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

fn transfer_time(size: usize) -> Duration {
    Duration::from_millis((size / HEDGED_BYTES_PER_MS) as u64)
}

/// The further round trips that a new connection needs for a body of `size` bytes.
fn slow_start_round_trips(size: u64) -> u32 {
    (size / FIRST_WINDOW_BYTES + 1).ilog2()
}

pub(super) fn timeout_for(size: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_micros(size as u64)
}
