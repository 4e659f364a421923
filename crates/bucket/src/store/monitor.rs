//! What recent answers show about the store, and the one budget for extra requests. No I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::class::RequestClass;
use crate::LatencyWindow;
use crate::format::{RequestCount, RequestCounts};

const LATENCY_SAMPLES: usize = 128;
/// Assumed before the first answer.
const DEFAULT_LATENCY: Duration = Duration::from_millis(300);
/// A request is hedged once it is slower than this share of its class, by `HEDGE_MARGIN`.
const HEDGE_QUANTILE: f64 = 0.96;
const HEDGE_MARGIN: Duration = Duration::from_millis(10);

/// Each answer earns this share of a hedge. So many can be saved up, or what a second has earned.
const HEDGES_EARNED: f64 = 0.05;
const HEDGES_SAVED: f64 = 12.0;
/// Requests that no write waits for must leave this many hedges to those that writes do wait for.
const HEDGES_RESERVED: f64 = 6.0;
/// A quiet process earns few hedges, and each of its requests matters. It gets one this often anyway.
const FREE_HEDGE_INTERVAL: Duration = Duration::from_millis(500);
/// With no answer for this long, the requests in flight may have been lost.
pub(super) const SILENCE: Duration = Duration::from_millis(700);

/// An answer is an outlier if it takes this much longer than the median of its class.
const OUTLIER_MARGIN: Duration = Duration::from_millis(50);
/// The store is erratic if this share of about the last `OUTLIER_SAMPLES` answers were outliers.
const ERRATIC_SHARE: f64 = 0.004;
const OUTLIER_SAMPLES: f64 = 1000.0;

/// The store is throttling if it turned away this share of recent requests, and this many.
const THROTTLED_SHARE: f64 = 0.01;
const THROTTLED_COUNT: f64 = 2.5;
const THROTTLE_MEMORY: Duration = Duration::from_millis(1500);
/// The store has stopped throttling after this long without a throttled request.
const THROTTLE_TIMEOUT: Duration = Duration::from_millis(600);

/// A count of events in which each event fades exponentially.
#[derive(Clone, Copy)]
struct DecayingCount {
    count: f64,
    at: Instant,
}

impl DecayingCount {
    fn get(self, now: Instant) -> f64 {
        self.count * (-(now - self.at).div_duration_f64(THROTTLE_MEMORY)).exp()
    }

    fn add(&mut self, now: Instant) {
        *self = Self { count: self.get(now) + 1.0, at: now };
    }
}

/// A store limits reads and writes separately.
#[derive(Clone, Copy)]
struct Direction {
    answered: DecayingCount,
    throttled: DecayingCount,
    /// Since they were last taken.
    unreported: RequestCount,
    last_answer: Option<Instant>,
    /// When answers last began again after a [`SILENCE`].
    resumed: Option<Instant>,
}

pub(super) struct Monitor {
    latencies: [LatencyWindow; RequestClass::COUNT],
    /// Reads, then writes.
    directions: [Direction; 2],
    min_rtt: Option<Duration>,
    outlier_share: f64,
    last_was_late: bool,
    hedge_tokens: f64,
    last_hedge: Option<Instant>,
}

impl Monitor {
    pub fn new() -> Self {
        let zero = DecayingCount { count: 0.0, at: Instant::now() };
        let direction = Direction {
            answered: zero,
            throttled: zero,
            unreported: RequestCount::default(),
            last_answer: None,
            resumed: None,
        };
        Self {
            latencies: std::array::from_fn(|_| LatencyWindow::new(LATENCY_SAMPLES)),
            directions: [direction; 2],
            min_rtt: None,
            outlier_share: 0.0,
            last_was_late: false,
            hedge_tokens: HEDGES_SAVED,
            last_hedge: None,
        }
    }

    pub fn latencies(&self, class: RequestClass) -> &LatencyWindow {
        &self.latencies[class as usize]
    }

    fn direction(&self, class: RequestClass) -> &Direction {
        &self.directions[usize::from(class.is_write())]
    }

    pub fn min_rtt(&self) -> Option<Duration> {
        self.min_rtt
    }

    pub fn median(&self, class: RequestClass) -> Duration {
        self.latencies(class).quantile(0.5).or(self.min_rtt).unwrap_or(DEFAULT_LATENCY)
    }

    pub fn last_read(&self) -> Option<Instant> {
        self.directions[0].last_answer
    }

    pub fn take_counts(&mut self) -> RequestCounts {
        let [reads, writes] =
            self.directions.each_mut().map(|it| std::mem::take(&mut it.unreported));
        RequestCounts { reads, writes }
    }

    pub fn is_erratic(&self) -> bool {
        self.outlier_share >= ERRATIC_SHARE
    }

    pub fn is_throttling(&self, writes: bool) -> bool {
        let (direction, now) = (&self.directions[usize::from(writes)], Instant::now());
        let least = THROTTLED_COUNT.max(THROTTLED_SHARE * direction.answered.get(now));
        direction.throttled.get(now) >= least && now - direction.throttled.at < THROTTLE_TIMEOUT
    }

    /// How long a request of `class` may take before it is hedged.
    pub fn hedge_delay(&self, class: RequestClass) -> Duration {
        let usual = self.latencies(class).quantile(HEDGE_QUANTILE);
        usual.or(self.min_rtt.map(|rtt| 2 * rtt)).unwrap_or(DEFAULT_LATENCY) + HEDGE_MARGIN
    }

    /// Notes that an attempt sent at `sent` was answered, for a request that `began` then.
    pub fn answered(&mut self, class: RequestClass, began: Instant, sent: Instant) {
        let now = Instant::now();
        let is_late = now - began > self.median(class) + OUTLIER_MARGIN;
        // A pause of this process delays many answers in a row, and counts only once.
        let is_outlier = !std::mem::replace(&mut self.last_was_late, is_late) && is_late;
        self.outlier_share += (f64::from(is_outlier) - self.outlier_share) / OUTLIER_SAMPLES;

        let took = now - sent;
        self.latencies[class as usize].record(took);
        // The minimum creeps up, so that a path which has become longer for good is accepted.
        self.min_rtt = Some(self.min_rtt.map_or(took, |least| took.min(least.mul_f64(1.0002))));

        let direction = &mut self.directions[usize::from(class.is_write())];
        if direction.last_answer.replace(now).is_none_or(|last| now - last >= SILENCE) {
            direction.resumed = Some(now);
        }
        direction.answered.add(now);
        direction.unreported.served = direction.unreported.served.saturating_add(1);
        let most = HEDGES_SAVED.max(direction.answered.count * HEDGES_EARNED);
        self.hedge_tokens = (self.hedge_tokens + HEDGES_EARNED).min(most.max(self.hedge_tokens));
    }

    pub fn throttled(&mut self, class: RequestClass) {
        // These can fail while GET and PUT work. If the store is short of capacity, those show it too.
        if matches!(class, RequestClass::List | RequestClass::Delete) {
            return;
        }
        let direction = &mut self.directions[usize::from(class.is_write())];
        direction.throttled.add(Instant::now());
        direction.unreported.throttled = direction.unreported.throttled.saturating_add(1);
    }

    /// Whether a slow request that `began` then may be sent again.
    pub fn take_hedge_token(&mut self, class: RequestClass, began: Instant) -> bool {
        // A request that was out while the whole store was silent is more likely lost than slow.
        let Direction { last_answer, resumed, .. } = *self.direction(class);
        let is_silent = last_answer.is_none_or(|last| last.elapsed() >= SILENCE);
        if began.elapsed() >= SILENCE && (is_silent || resumed > Some(began)) {
            return true;
        }
        let reserved = if class.delays_writes() { 0.0 } else { HEDGES_RESERVED };
        let is_free = self.last_hedge.is_none_or(|last| last.elapsed() >= FREE_HEDGE_INTERVAL);
        let has_token =
            self.hedge_tokens >= reserved + 1.0 && !self.is_throttling(class.is_write());
        if is_free || has_token {
            self.hedge_tokens = (self.hedge_tokens - 1.0).max(0.0);
            self.last_hedge = Some(Instant::now());
        }
        is_free || has_token
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Reads for 20 s at 100 a second. `fate` gives each read's latency in ms, or throttles it.
    async fn after_reads(fate: impl Fn(u64) -> Option<u64>) -> Monitor {
        let mut monitor = Monitor::new();
        for number in 0..2000 {
            sleep(Duration::from_millis(10)).await;
            match fate(number).map(|ms| Instant::now() - Duration::from_millis(ms)) {
                Some(sent) => monitor.answered(RequestClass::TideRead, sent, sent),
                None => monitor.throttled(RequestClass::TideRead),
            }
        }
        monitor
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_tail_is_erratic_and_a_rare_pause_of_this_process_is_not() {
        assert!(after_reads(|n| Some(if n % 100 == 0 { 800 } else { 300 })).await.is_erratic());
        assert!(!after_reads(|n| Some(if n % 600 < 8 { 400 } else { 300 })).await.is_erratic());
    }

    #[tokio::test(start_paused = true)]
    async fn a_gatherer_with_thousands_of_answers_a_second_notices_a_slow_tail() {
        let mut monitor = Monitor::new();
        for number in 0..3000 {
            let sent =
                Instant::now() - Duration::from_millis(if number % 100 == 99 { 580 } else { 80 });
            monitor.answered(RequestClass::SegmentRead, sent, sent);
        }
        assert!(monitor.is_erratic());
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_is_told_from_the_odd_503_and_stops_hedges() {
        assert!(!after_reads(|n| (n % 500 != 499).then_some(80)).await.is_throttling(false));
        let mut monitor = after_reads(|n| (n % 20 != 0).then_some(80)).await;
        assert!(monitor.is_throttling(false) && !monitor.is_throttling(true));
        let granted =
            (0..9).filter(|_| monitor.take_hedge_token(RequestClass::TideRead, Instant::now()));
        assert_eq!(granted.count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_is_over_within_a_second_of_a_blip() {
        let monitor = after_reads(|n| (!(1830..1930).contains(&n)).then_some(80)).await;
        assert!(!monitor.is_throttling(false));
    }

    #[tokio::test(start_paused = true)]
    async fn cold_reads_leave_hedges_for_tides() {
        let mut monitor = after_reads(|_| Some(80)).await;
        while monitor.take_hedge_token(RequestClass::RangeRead, Instant::now()) {}
        assert!(monitor.take_hedge_token(RequestClass::TideRead, Instant::now()));
    }
}
