//! What one client has measured of its store: latencies, 503s and queues. No I/O.

use std::time::Duration;

use tokio::time::Instant;

use super::class::{Direction, RequestClass};
use super::queueing::Queueing;
use super::repeats::RepeatBudget;
use super::throttling::Throttling;
use crate::LatencyWindow;
use crate::timing::{LATE_MARGIN, SLOW_READ};

const LATENCY_SAMPLES: usize = 128;
/// Assumed before the first answer.
const DEFAULT_LATENCY: Duration = Duration::from_millis(300);
/// A request is hedged once it is slower than this share of its class, by `HEDGE_MARGIN`.
const HEDGE_QUANTILE: f64 = 0.96;
const HEDGE_MARGIN: Duration = Duration::from_millis(10);
/// If many answers are very slow, that share includes them. The whole fleet waits for a gatherer's
/// requests, so those are hedged after twice their median and this, at the latest.
const MAX_GATHERING_TAIL: Duration = Duration::from_millis(200);

/// A new connection takes this many round trips before its first request.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// A store that is slower than this, apart from its distance, is late even if that has become usual.
const MAX_USUAL_SERVICE_TIME: Duration = Duration::from_millis(200);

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
    repeats: RepeatBudget,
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
    last_was_outlier: bool,
    /// How long the last large upload showed no progress before it was answered.
    pub upload_quiet_time: Duration,
    /// The extra PUTs that each segment has paid for.
    pub extra_segment_puts: usize,
}

impl Monitor {
    pub fn new() -> Self {
        let (throttling, queueing) =
            (Throttling::new(Instant::now()), Queueing::new(Instant::now()));
        let repeats = RepeatBudget::new();
        let direction = DirectionState { throttling, queueing, last_answer: None, repeats };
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
            last_was_outlier: false,
            upload_quiet_time: Duration::ZERO,
            extra_segment_puts: 0,
        }
    }

    pub fn latencies(&self, class: RequestClass) -> &LatencyWindow {
        &self.latencies[class as usize]
    }

    pub fn repeats(&mut self, direction: Direction) -> &mut RepeatBudget {
        &mut self.directions[direction as usize].repeats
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
        self.outlier_share >= ERRATIC_SHARE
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

    /// An answer to a small request of `class` is *late* if it takes longer than this.
    fn late_after(&self, class: RequestClass) -> Duration {
        let min_rtt = self.min_rtt.unwrap_or_default();
        let usual = self.median(class).min(min_rtt + MAX_USUAL_SERVICE_TIME);
        usual + HANDSHAKE_ROUND_TRIPS * min_rtt + LATE_MARGIN
    }

    /// Records the answer to an attempt that was sent at `sent` with `size` bytes, and returns whether it
    /// was timely. The request's first attempt was at `began`.
    pub fn answered(
        &mut self,
        class: RequestClass,
        size: usize,
        [began, sent]: [Instant; 2],
    ) -> bool {
        let (now, median) = (Instant::now(), self.median(class));
        let is_outlier = now - began > median + OUTLIER_MARGIN;
        // A pause of this process delays many answers in a row, and counts only once.
        let counts = !std::mem::replace(&mut self.last_was_outlier, is_outlier) && is_outlier;
        self.outlier_share += (f64::from(counts) - self.outlier_share) / OUTLIER_SAMPLES;

        let took = now - sent;
        self.latencies[class as usize].record(took);
        // The minimum rises slowly, so that a path which has become permanently longer is accepted.
        let min_rtt = self.min_rtt.map_or(took, |min| took.min(min.mul_f64(1.0002)));
        self.min_rtt = Some(min_rtt);
        let is_late = took > self.late_after(class);

        let direction = &mut self.directions[class.direction() as usize];
        direction.last_answer = Some(now);
        direction.throttling.on_served(class, now);
        if !is_late && !direction.throttling.is_throttling(now) {
            direction.repeats.on_timely_answer(sent, direction.throttling.recently_served());
        }
        if took <= median {
            direction.repeats.on_quick_answer(sent);
        }
        if class.delays_writes() && size <= MAX_SIZE_FOR_QUEUEING {
            direction.queueing.on_answer(sent, now, min_rtt, is_late);
        }
        !is_late
    }

    pub fn is_queueing(&self) -> bool {
        self.directions.iter().any(|it| it.queueing.is_shortage(Instant::now()))
    }

    pub fn are_answers_late(&self) -> bool {
        self.directions.iter().any(|it| it.queueing.is_late(Instant::now()))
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
            if direction.throttling.is_throttling(Instant::now()) {
                direction.repeats.on_throttling();
            }
        }
    }

    /// Whether a slow request, last sent at `sent`, may be hedged. If so, that is charged.
    pub fn take_hedge_token(&mut self, class: RequestClass, sent: Instant) -> bool {
        self.repeats(class.direction()).take(class.delays_writes(), sent, Instant::now())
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
                Some(sent) => _ = monitor.answered(RequestClass::TideRead, 0, [sent; 2]),
                None => monitor.throttled(RequestClass::TideRead, Instant::now()),
            }
        }
        monitor
    }

    fn is_throttling(monitor: &Monitor, direction: Direction) -> bool {
        monitor.throttling(direction).is_throttling(Instant::now())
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
            monitor.answered(RequestClass::SegmentRead, 0, [sent; 2]);
        }
        assert!(monitor.is_erratic());
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_slow_answer_is_no_shortage_and_many_are() {
        let one_in = |count| move |n| Some(if n % count == 0 { 800 } else { 20 });
        assert!(!after_reads(one_in(50)).await.are_answers_late());
        assert!(after_reads(one_in(8)).await.are_answers_late());
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_stops_hedges_and_an_occasional_503_is_not_throttling() {
        assert!(!is_throttling(
            &after_reads(|n| (n % 500 != 499).then_some(80)).await,
            Direction::Reads
        ));
        let mut monitor = after_reads(|n| (n % 20 != 0).then_some(80)).await;
        assert!(
            is_throttling(&monitor, Direction::Reads)
                && !is_throttling(&monitor, Direction::Writes)
        );
        let granted =
            (0..9).filter(|_| monitor.take_hedge_token(RequestClass::TideRead, Instant::now()));
        assert_eq!(granted.count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_is_over_within_a_second_of_a_transient() {
        let monitor = after_reads(|n| (!(1830..1930).contains(&n)).then_some(80)).await;
        assert!(!is_throttling(&monitor, Direction::Reads));
    }

    #[tokio::test(start_paused = true)]
    async fn cold_reads_leave_hedges_for_tides() {
        let mut monitor = after_reads(|_| Some(80)).await;
        let sent = Instant::now() - Duration::from_secs(1);
        while monitor.take_hedge_token(RequestClass::RangeRead, sent) {}
        assert!(monitor.take_hedge_token(RequestClass::TideRead, sent));
    }
}
