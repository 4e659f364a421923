//! Latency statistics of the store, and the token bucket that limits hedged requests. No I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::class::{Direction, RequestClass};
use super::queueing::Queueing;
use super::race::Allowance;
use super::throttling::Throttling;
use crate::LatencyWindow;
use crate::timing::SLOW_READ;

const LATENCY_SAMPLES: usize = 128;
/// Assumed before the first answer.
const DEFAULT_LATENCY: Duration = Duration::from_millis(300);
/// A request is hedged once it is slower than this share of its class, by `HEDGE_MARGIN`.
const HEDGE_QUANTILE: f64 = 0.96;
const HEDGE_MARGIN: Duration = Duration::from_millis(10);
/// If many answers are very slow, that share includes them. The whole fleet waits for a gatherer's
/// requests, so those are hedged after twice their median and this, at the latest.
const MAX_GATHERING_TAIL: Duration = Duration::from_millis(200);

/// Each answer adds this many tokens to the hedge budget. A hedge costs one token.
const HEDGE_TOKENS_PER_ANSWER: f64 = 0.05;
/// The capacity of the hedge budget, unless recent answers have added more tokens than this.
const MAX_HEDGE_TOKENS: f64 = 12.0;
/// This many tokens are reserved for the requests that delay writes.
const RESERVED_HEDGE_TOKENS: f64 = 6.0;
/// A quiet process gains few tokens, and each of its requests matters. So one hedge in each such
/// interval needs no token.
const FREE_HEDGE_INTERVAL: Duration = Duration::from_millis(500);
/// With no answer for this long, the requests in flight may have been lost.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(700);

/// An answer is an outlier if it takes this much longer than the median of its class.
const OUTLIER_MARGIN: Duration = Duration::from_millis(50);
/// The store is erratic if this share of about the last `OUTLIER_SAMPLES` answers were outliers.
const ERRATIC_SHARE: f64 = 0.004;
const OUTLIER_SAMPLES: f64 = 1000.0;

/// The PUT of an SST is slow if it takes `SLOW_READ` longer than at this many bytes a millisecond.
const SLOW_FILE_BYTES_PER_MS: usize = 200;
/// Such PUTs count as slow if this many of the last eight were.
const SLOW_FILE_PUTS: u32 = 3;
/// Few, since a merge whose reads are slow makes few of them.
const FILE_READ_SAMPLES: usize = 32;
/// The latency of a larger upload depends on its size, and so shows no queue.
const MAX_SIZE_FOR_QUEUEING: usize = 256 << 10;

/// The state of reads, or of writes. A store limits them separately.
#[derive(Clone)]
struct DirectionState {
    throttling: Throttling,
    queueing: Queueing,
    last_answer: Option<Instant>,
    /// When answers last began again after a [`SILENCE_TIMEOUT`].
    resumed: Option<Instant>,
}

pub(super) struct Monitor {
    latencies: [LatencyWindow; RequestClass::COUNT],
    /// Indexed by [`Direction`].
    directions: [DirectionState; 2],
    min_rtt: Option<Duration>,
    /// When an attempt to read a tide or a segment last failed.
    pub log_read_failed_at: Option<Instant>,
    /// When a PUT last failed, and why.
    pub write_failure: Option<(Instant, String)>,
    /// When a piece of a long download last came.
    pub long_download_at: Option<Instant>,
    /// Whether the latest bulk delete took longer than one attempt may.
    pub was_delete_slow: bool,
    /// One bit for each of the latest PUTs of SSTs, which is set if it was slow.
    slow_file_puts: u8,
    /// How long the latest reads of SSTs have waited for their first byte, with all attempts.
    pub file_reads: LatencyWindow,
    outlier_share: f64,
    last_was_late: bool,
    hedge_tokens: f64,
    last_hedge: Option<Instant>,
    /// How long the last large upload showed no progress before it was answered.
    pub upload_quiet_time: Duration,
    /// Until when the fleet's reports show that the store is slow for all.
    pub slow_for_all_until: Option<Instant>,
    pub race_allowance: Allowance,
    /// The extra PUTs that each segment has paid for.
    pub extra_segment_puts: usize,
}

impl Monitor {
    pub fn new() -> Self {
        let (throttling, queueing) = (Throttling::new(Instant::now()), Queueing::default());
        let direction = DirectionState { throttling, queueing, last_answer: None, resumed: None };
        Self {
            latencies: std::array::from_fn(|_| LatencyWindow::new(LATENCY_SAMPLES)),
            directions: [direction.clone(), direction],
            min_rtt: None,
            log_read_failed_at: None,
            write_failure: None,
            long_download_at: None,
            was_delete_slow: false,
            slow_file_puts: 0,
            file_reads: LatencyWindow::new(FILE_READ_SAMPLES),
            outlier_share: 0.0,
            last_was_late: false,
            hedge_tokens: MAX_HEDGE_TOKENS,
            last_hedge: None,
            upload_quiet_time: Duration::ZERO,
            slow_for_all_until: None,
            race_allowance: Allowance::default(),
            extra_segment_puts: 0,
        }
    }

    pub fn latencies(&self, class: RequestClass) -> &LatencyWindow {
        &self.latencies[class as usize]
    }

    fn direction(&self, class: RequestClass) -> &DirectionState {
        &self.directions[class.direction() as usize]
    }

    pub fn min_rtt(&self) -> Option<Duration> {
        self.min_rtt
    }

    pub fn median(&self, class: RequestClass) -> Duration {
        self.latencies(class).quantile(0.5).or(self.min_rtt).unwrap_or(DEFAULT_LATENCY)
    }

    pub fn last_read(&self) -> Option<Instant> {
        self.directions[Direction::Reads as usize].last_answer
    }

    pub fn last_write(&self) -> Option<Instant> {
        self.directions[Direction::Writes as usize].last_answer
    }

    /// Notes that it `took` this long to store an SST of `size` bytes, with all attempts.
    pub fn file_stored(&mut self, size: usize, took: Duration) {
        let allowed = SLOW_READ + Duration::from_millis((size / SLOW_FILE_BYTES_PER_MS) as u64);
        self.slow_file_puts = self.slow_file_puts << 1 | u8::from(took > allowed);
    }

    pub fn are_file_puts_slow(&self) -> bool {
        self.slow_file_puts.count_ones() >= SLOW_FILE_PUTS
    }

    pub fn is_erratic(&self) -> bool {
        self.outlier_share >= ERRATIC_SHARE && !self.may_be_queueing()
    }

    pub fn is_throttling(&self, direction: Direction) -> bool {
        self.throttling(direction).is_throttling(Instant::now())
    }

    /// Whether the store has no room for extra requests that only save time.
    pub fn is_busy(&self, direction: Direction) -> bool {
        self.is_throttling(direction) || self.may_be_queueing()
    }

    pub fn throttling(&self, direction: Direction) -> &Throttling {
        &self.directions[direction as usize].throttling
    }

    pub fn set_fleet_throttled(&mut self, replicas: Option<usize>) {
        self.directions.iter_mut().for_each(|it| it.throttling.on_tide(replicas, Instant::now()));
    }

    /// How long a request of `class` may take before it is hedged.
    pub fn hedge_delay(&self, class: RequestClass) -> Duration {
        let mut usual = self.latencies(class).quantile(HEDGE_QUANTILE);
        if class.is_gatherers() {
            usual = usual.min(Some(2 * self.median(class) + MAX_GATHERING_TAIL));
        }
        usual.or(self.min_rtt.map(|rtt| 2 * rtt)).unwrap_or(DEFAULT_LATENCY) + HEDGE_MARGIN
    }

    /// Records the answer to an attempt sent at `sent`. The request's first attempt was at `began`.
    pub fn answered(&mut self, class: RequestClass, began: Instant, sent: Instant) {
        let now = Instant::now();
        let is_late = now - began > self.median(class) + OUTLIER_MARGIN;
        // A pause of this process delays many answers in a row, and counts only once.
        let is_outlier = !std::mem::replace(&mut self.last_was_late, is_late) && is_late;
        self.outlier_share += (f64::from(is_outlier) - self.outlier_share) / OUTLIER_SAMPLES;

        let took = now - sent;
        self.latencies[class as usize].record(took);
        // The minimum rises slowly, so that a path which has become permanently longer is accepted.
        self.min_rtt = Some(self.min_rtt.map_or(took, |min| took.min(min.mul_f64(1.0002))));

        let direction = &mut self.directions[class.direction() as usize];
        if direction.last_answer.replace(now).is_none_or(|last| now - last >= SILENCE_TIMEOUT) {
            direction.resumed = Some(now);
        }
        direction.throttling.on_served(class, now);
        let capacity =
            MAX_HEDGE_TOKENS.max(direction.throttling.recently_served() * HEDGE_TOKENS_PER_ANSWER);
        self.hedge_tokens =
            (self.hedge_tokens + HEDGE_TOKENS_PER_ANSWER).min(capacity.max(self.hedge_tokens));
    }

    /// Looks for a queue, after the answer to an attempt that was sent at `sent` with `size` bytes.
    pub fn look_for_queue(&mut self, class: RequestClass, size: usize, sent: Instant) {
        if class.delays_writes() && size <= MAX_SIZE_FOR_QUEUEING {
            let queueing = &mut self.directions[class.direction() as usize].queueing;
            queueing.on_answer(sent, Instant::now(), self.min_rtt.unwrap_or_default());
        }
    }

    pub fn is_queueing(&self) -> bool {
        self.is_slow_for_all()
            || self.directions.iter().any(|it| it.queueing.is_shortage(Instant::now()))
    }

    pub fn is_slow_for_all(&self) -> bool {
        self.slow_for_all_until.is_some_and(|until| Instant::now() < until)
    }

    pub fn are_answers_late(&self) -> bool {
        self.directions.iter().any(|it| it.queueing.is_late(Instant::now()))
    }

    fn may_be_queueing(&self) -> bool {
        self.is_queueing() || !self.read_latency_rise().is_zero()
    }

    /// The first sign of a queue. The latency of writes would also rise with their size.
    pub fn read_latency_rise(&self) -> Duration {
        self.directions[Direction::Reads as usize].queueing.rise(Instant::now())
    }

    pub fn latency_rise(&self) -> Duration {
        let [reads, writes] = self.directions.each_ref().map(|it| it.queueing.rise(Instant::now()));
        reads.max(writes)
    }

    /// Notes that an attempt sent at `sent` got a 503.
    pub fn throttled(&mut self, class: RequestClass, sent: Instant) {
        // These can fail while GET and PUT work. If the store is short of capacity, those show it
        // too.
        if !matches!(class, RequestClass::List | RequestClass::Delete) {
            let direction = &mut self.directions[class.direction() as usize];
            direction.throttling.on_throttled(class, sent, Instant::now());
        }
    }

    /// Whether a slow request, first sent at `began`, may be hedged. If so, this takes its token.
    pub fn take_hedge_token(&mut self, class: RequestClass, began: Instant) -> bool {
        // A request that was in flight while the whole store was silent is probably lost, unless the store
        // has been answering such requests in the end.
        let DirectionState { last_answer, resumed, .. } = *self.direction(class);
        let is_silent = last_answer.is_none_or(|last| last.elapsed() >= SILENCE_TIMEOUT);
        let is_lost = began.elapsed() >= SILENCE_TIMEOUT && (is_silent || resumed > Some(began));
        if is_lost && !self.are_answers_late() {
            return true;
        }
        let reserved = if class.delays_writes() { 0.0 } else { RESERVED_HEDGE_TOKENS };
        let is_free = self.last_hedge.is_none_or(|last| last.elapsed() >= FREE_HEDGE_INTERVAL);
        // Only one process gathers, and most of its requests are quicker than this.
        let holds_up_tides =
            class.is_gatherers() && began.elapsed() >= 2 * self.median(class) + MAX_GATHERING_TAIL;
        // A mere rise of the latency stops no hedge, since a store that has turned erratic needs them.
        let is_short = self.is_throttling(class.direction()) || self.is_queueing();
        let has_token = (holds_up_tides || self.hedge_tokens >= reserved + 1.0) && !is_short;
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

    /// Reads for 20 s at 100 a second. `outcome` gives each read's latency in ms, or `None` for a
    /// 503.
    async fn after_reads(outcome: impl Fn(u64) -> Option<u64>) -> Monitor {
        let mut monitor = Monitor::new();
        for number in 0..2000 {
            sleep(Duration::from_millis(10)).await;
            match outcome(number).map(|ms| Instant::now() - Duration::from_millis(ms)) {
                Some(sent) => monitor.answered(RequestClass::TideRead, sent, sent),
                None => monitor.throttled(RequestClass::TideRead, Instant::now()),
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
    async fn throttling_stops_hedges_and_an_occasional_503_is_not_throttling() {
        assert!(
            !after_reads(|n| (n % 500 != 499).then_some(80)).await.is_throttling(Direction::Reads)
        );
        let mut monitor = after_reads(|n| (n % 20 != 0).then_some(80)).await;
        assert!(
            monitor.is_throttling(Direction::Reads) && !monitor.is_throttling(Direction::Writes)
        );
        let granted =
            (0..9).filter(|_| monitor.take_hedge_token(RequestClass::TideRead, Instant::now()));
        assert_eq!(granted.count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_is_over_within_a_second_of_a_transient() {
        let monitor = after_reads(|n| (!(1830..1930).contains(&n)).then_some(80)).await;
        assert!(!monitor.is_throttling(Direction::Reads));
    }

    #[tokio::test(start_paused = true)]
    async fn cold_reads_leave_hedges_for_tides() {
        let mut monitor = after_reads(|_| Some(80)).await;
        while monitor.take_hedge_token(RequestClass::RangeRead, Instant::now()) {}
        assert!(monitor.take_hedge_token(RequestClass::TideRead, Instant::now()));
    }
}
