//! Retries, hedges and timeouts.
//!
//! A write is visible only when the slowest of hundreds of requests has returned, so a request that
//! is slower than its kind usually are gets a twin, and the first answer wins. Twins come out of a
//! budget, because a store that is slow for everyone is not helped by twice the load, and because
//! the loser of each race takes its connection with it.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use metrics::Counter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Error, Result};

const ATTEMPTS: u32 = 4;
/// A request gets this long, and a second more for each megabyte that it carries.
const PATIENCE: Duration = Duration::from_secs(4);
/// Requests that were sent into a black hole stay lost after it has closed, so a twin that is
/// silent for this long gives way to a fresh one.
const REPLACE_TWIN_EVERY: Duration = Duration::from_millis(700);
/// A request is slow once it is later than the median by so many times the scatter, and 10 ms.
const SCATTERS_UNTIL_SLOW: f64 = 3.0;
const WIDEST_SCATTER: f64 = 0.1;
const SCATTER_STEP: f64 = 0.001;
const LARGEST_HEDGED: usize = 4 << 20;
/// Each request earns this share of a twin. So many can be saved up, or what a second has earned.
const TWINS_EARNED: f64 = 0.04;
const TWINS_SAVED: f64 = 8.0;
/// A quiet process earns few twins, and each of its requests matters. It gets one this often anyway.
const FREE_TWIN_EVERY: Duration = Duration::from_millis(500);

/// What is known about one kind of request.
pub(super) struct Lane {
    requests: Counter,
    bytes: Counter,
    twins: Counter,
    failures: Counter,
    hedged: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    median: Option<Duration>,
    /// Nine answers in ten take no more than this share longer than the median.
    scatter: f64,
    quickest: Option<Duration>,
    twins_left: f64,
    last_twin: Option<Instant>,
    /// Answers in about the last second.
    rate: f64,
    last_answer: Option<Instant>,
    /// When answers last began again, after none for `REPLACE_TWIN_EVERY`.
    resumed: Option<Instant>,
}

impl Lane {
    pub fn remote(kind: &'static str) -> Self {
        Self {
            requests: metrics::counter!("tidemark_store_requests_total", "kind" => kind),
            bytes: metrics::counter!("tidemark_store_bytes_total", "kind" => kind),
            twins: metrics::counter!("tidemark_store_hedges_total", "kind" => kind),
            failures: metrics::counter!("tidemark_store_failures_total", "kind" => kind),
            hedged: true,
            state: Mutex::new(State {
                twins_left: TWINS_SAVED,
                scatter: WIDEST_SCATTER,
                ..State::default()
            }),
        }
    }

    pub fn local() -> Self {
        let [requests, bytes, twins, failures] = [(); 4].map(|()| Counter::noop());
        Self { requests, bytes, twins, failures, hedged: false, state: Mutex::default() }
    }

    pub fn usual_time(&self) -> Duration {
        self.state.lock().median.unwrap_or(Duration::from_millis(300))
    }

    pub fn quickest_time(&self) -> Option<Duration> {
        self.state.lock().quickest
    }

    pub fn last_answer(&self) -> Option<Instant> {
        self.state.lock().last_answer
    }

    pub fn count_requests(&self, requests: usize) {
        self.requests.increment(requests as u64);
    }

    pub fn count_bytes(&self, bytes: usize) {
        self.bytes.increment(bytes as u64);
    }

    /// Makes attempts one after another. Each must bound its own time.
    pub async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut made = 0;
        loop {
            made += 1;
            self.count_requests(1);
            match attempt().await {
                Ok(done) => return Ok(done),
                Err(error) => self.wait_to_retry(error, made).await?,
            }
        }
    }

    /// Counts a failure, which ends so many `attempts`. Returns `error` unless another may be made.
    pub async fn wait_to_retry(&self, error: Error, attempts: u32) -> Result<()> {
        self.failures.increment(1);
        if !matches!(error, Error::Unreachable(_)) || attempts >= ATTEMPTS {
            return Err(error);
        }
        sleep(backoff(attempts)).await;
        Ok(())
    }

    /// Makes attempts that carry `size` bytes, overlapping them if one is slow.
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        size: usize,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        if !self.hedged {
            return attempt().await;
        }
        if size > LARGEST_HEDGED {
            return self.retry(|| async { within(size, attempt()).await? }).await;
        }
        let timed = || async {
            let sent = Instant::now();
            self.count_requests(1);
            within(size, attempt()).await?.inspect(|_| self.answered(sent))
        };
        let slow = self.slow_after(size);
        let began = Instant::now();
        let (mut original, mut twin) = (pin!(timed().fuse()), pin!(Fuse::terminated()));
        let (mut failures, mut next) = (0, began + slow);
        loop {
            let result = tokio::select! {
                biased;
                result = &mut original => result,
                result = &mut twin => result,
                () = sleep_until(next) => {
                    if original.is_terminated() {
                        original.set(timed().fuse());
                    } else if self.may_be_lost(began) || self.afford_twin() {
                        twin.set(timed().fuse());
                    }
                    next = Instant::now() + REPLACE_TWIN_EVERY.max(slow);
                    continue;
                }
            };
            let Err(Error::Unreachable(_)) = result else { return result };
            self.failures.increment(1);
            failures += 1;
            if failures == ATTEMPTS || began.elapsed() >= PATIENCE {
                return result;
            }
            if original.is_terminated() && twin.is_terminated() {
                sleep(backoff(failures)).await;
                original.set(timed().fuse());
                next = Instant::now() + slow;
            }
        }
    }

    /// When a request that carries `size` bytes should get a twin.
    fn slow_after(&self, size: usize) -> Duration {
        let scatter = self.state.lock().scatter;
        self.usual_time().mul_f64(1.0 + SCATTERS_UNTIL_SLOW * scatter)
            + Duration::from_millis(10 + size as u64 / 50_000)
    }

    fn answered(&self, sent: Instant) {
        // The clock is read under the lock, so that `last_answer` never goes back.
        let mut state = self.state.lock();
        let now = Instant::now();
        // Small steps toward each sample settle on the median, and outliers cannot drag them.
        let took = now - sent;
        let step = |median: Duration| took.clamp(median * 15 / 16, median * 33 / 32 + took / 64);
        let beyond = state.median.is_some_and(|median| took > median.mul_f64(1.0 + state.scatter));
        let steps = if beyond { 9.0 } else { -1.0 };
        state.scatter = (state.scatter + steps * SCATTER_STEP).clamp(0.0, WIDEST_SCATTER);
        state.median = Some(state.median.map_or(took, step));
        // It creeps up, so that a path which has become longer for good is accepted in the end.
        state.quickest = Some(state.quickest.map_or(took, |least| took.min(least.mul_f64(1.0002))));
        let quiet_for = state.last_answer.replace(now).map_or(Duration::MAX, |last| now - last);
        if quiet_for >= REPLACE_TWIN_EVERY {
            state.resumed = Some(now);
        }
        state.rate = 1.0 + state.rate * (-quiet_for.as_secs_f64()).exp();
        let most = TWINS_SAVED.max(state.rate * TWINS_EARNED);
        state.twins_left = most.min(state.twins_left + TWINS_EARNED);
    }

    /// Whether a request that `began` then has been out during a silence of the whole store. If
    /// other answers kept coming, the store is more likely slow, and a twin has to be paid for.
    fn may_be_lost(&self, began: Instant) -> bool {
        let state = self.state.lock();
        let silent = state.last_answer.is_none_or(|last| last.elapsed() >= REPLACE_TWIN_EVERY);
        began.elapsed() >= REPLACE_TWIN_EVERY && (silent || state.resumed > Some(began))
    }

    fn afford_twin(&self) -> bool {
        let mut state = self.state.lock();
        let free = state.last_twin.is_none_or(|last| last.elapsed() >= FREE_TWIN_EVERY);
        let affordable = free || state.twins_left >= 1.0;
        if affordable {
            state.twins_left = (state.twins_left - 1.0).max(0.0);
            state.last_twin = Some(Instant::now());
            self.twins.increment(1);
        }
        affordable
    }
}

fn backoff(attempts_made: u32) -> Duration {
    Duration::from_millis(5) * 4u32.pow(attempts_made - 1)
}

/// Gives `request`, which carries `size` bytes, its time.
pub(super) async fn within<T>(size: usize, request: impl Future<Output = T>) -> Result<T> {
    let limit = PATIENCE + Duration::from_micros(size as u64);
    timeout(limit, request)
        .await
        .map_err(|_| Error::Unreachable(format!("no answer in {limit:.0?}")))
}
