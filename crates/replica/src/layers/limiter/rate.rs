//! How many fetches a second a replica may make while the store is throttling. No I/O.
//!
//! A store limits the requests of all its clients together, and turns away tides and segments as
//! readily as cold reads. So each replica must find its share without talking to the others, as TCP
//! does: it cuts its rate when one of its reads is throttled, and raises it slowly otherwise. A
//! replica with more than its share is throttled more often, which evens the shares out.
//!
//! There is no limit until the store throttles, and none again once it has stopped for a while.

use std::time::Duration;

use tokio::time::Instant;

/// Fetches a second.
const MIN_RATE: f64 = 2.0;
/// Each throttled read multiplies the rate by this, but one round's reads by `MAX_CUT` at most.
const CUT: f64 = 0.7;
const MAX_CUT: f64 = 0.5;
/// A round is the bucket's distance plus this. It is how long a cut takes to show.
const ROUND_MARGIN: Duration = Duration::from_millis(100);
/// The rate grows by this share each second, plus `GROWTH_STEP`.
const GROWTH: f64 = 0.01;
const GROWTH_STEP: f64 = 0.3;
/// Growth is twice as fast after this long without a cut, and rises with the square of that time.
/// So a rate that was cut too far has recovered before the limit is suspended.
const ACCELERATION_TIME: Duration = Duration::from_secs(3);
/// The limit stops applying after this long without a cut, so that reads are normal within the
/// 10 s that replicas have to converge. That much quiet can be luck, so the next throttled read
/// brings the limit back, until it is forgotten.
const SUSPEND_AFTER: Duration = Duration::from_secs(9);
const FORGET_AFTER: Duration = Duration::from_secs(30);
/// A store sends the odd 503 at any load. One is ignored if this many fetches came before it.
const ISOLATED_AFTER: u64 = 1000;
/// Unused fetches are saved up for this long.
const BURST: Duration = Duration::from_millis(500);
/// The fetches of one large read delay the next read by this much at most.
const MAX_DEBT: Duration = Duration::from_secs(3);
/// The time over which the actual rate is averaged.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// What the bucket has seen of throttling.
#[derive(Clone, Copy, Debug)]
pub(super) struct Throttling {
    /// Whether more than the odd read is being throttled.
    pub is_active: bool,
    /// This process's throttled reads of every kind, since it started.
    pub total: u64,
    pub distance: Duration,
}

pub(super) struct RateLimit {
    limit: Option<Limit>,
    actual_rate: f64,
    updated: Instant,
    throttled_total: u64,
    fetches_since_throttled: u64,
}

struct Limit {
    rate: f64,
    /// Negative after a read that needed more fetches than there were tokens.
    tokens: f64,
    last_cut: Instant,
    round_ends: Instant,
    /// The rate below which this round's cuts do not go.
    round_floor: f64,
}

impl RateLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            actual_rate: 0.0,
            updated: now,
            throttled_total: 0,
            fetches_since_throttled: 0,
        }
    }

    /// Fetches a second, if there is a limit.
    pub fn rate(&self) -> Option<f64> {
        self.applied_limit().map(|limit| limit.rate)
    }

    fn applied_limit(&self) -> Option<&Limit> {
        self.limit.as_ref().filter(|limit| !limit.is_suspended(self.updated))
    }

    /// How long until a read may begin, unless it may now. It may then make all the fetches that it
    /// needs, and later reads wait until those are paid for. So no fetch is spent on a read that is
    /// then refused.
    pub fn wait_for_read(&self) -> Option<Duration> {
        let limit = self.applied_limit().filter(|limit| limit.tokens < 0.0)?;
        Some(Duration::from_secs_f64(-limit.tokens / limit.rate).max(Duration::from_millis(1)))
    }

    pub fn count_fetch(&mut self) {
        self.actual_rate += 1.0 / RATE_WINDOW.as_secs_f64();
        self.fetches_since_throttled += 1;
        if let Some(limit) = self.limit.as_mut().filter(|it| !it.is_suspended(self.updated)) {
            limit.tokens = (limit.tokens - 1.0).max(-limit.rate * MAX_DEBT.as_secs_f64());
        }
    }

    /// Brings the limit up to `now`.
    pub fn update(&mut self, now: Instant, throttling: Throttling) {
        let elapsed = now.saturating_duration_since(self.updated);
        self.updated += elapsed;
        self.actual_rate *= (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
        self.limit.take_if(|limit| now - limit.last_cut > FORGET_AFTER);
        if let Some(limit) = self.limit.as_mut().filter(|limit| !limit.is_suspended(now)) {
            limit.grow(now, elapsed);
        }

        let throttled = throttling.total.saturating_sub(self.throttled_total);
        self.throttled_total += throttled;
        if throttled == 0 {
            return;
        }
        let is_isolated = std::mem::take(&mut self.fetches_since_throttled) >= ISOLATED_AFTER;
        if throttling.is_active && self.limit.is_none() {
            let rate = self.actual_rate.max(MIN_RATE);
            self.limit = Some(Limit {
                rate,
                tokens: 0.0,
                last_cut: now,
                round_ends: now,
                round_floor: rate,
            });
        }
        if let Some(limit) = self.limit.as_mut().filter(|_| !is_isolated) {
            if now >= limit.round_ends {
                // A limit far above the actual rate could be cut many times to no effect.
                limit.rate = limit.rate.min(2.0 * (self.actual_rate + MIN_RATE));
                limit.round_ends = now + throttling.distance + ROUND_MARGIN;
                limit.round_floor = MIN_RATE.max(limit.rate * MAX_CUT);
            }
            limit.rate = limit.round_floor.max(limit.rate * CUT.powf(throttled as f64));
            limit.last_cut = now;
        }
    }
}

impl Limit {
    fn is_suspended(&self, now: Instant) -> bool {
        now - self.last_cut > SUSPEND_AFTER
    }

    fn grow(&mut self, now: Instant, elapsed: Duration) {
        let speed = 1.0 + (now - self.last_cut).div_duration_f64(ACCELERATION_TIME).powi(2);
        self.rate += (GROWTH * self.rate + GROWTH_STEP) * speed * elapsed.as_secs_f64();
        let capacity = 1.0 + self.rate * BURST.as_secs_f64();
        self.tokens = capacity.min(self.tokens + self.rate * elapsed.as_secs_f64());
    }
}
