//! Backpressure for the whole fleet: the gaps are stretched while replicas report a shortage. No
//! I/O.
//!
//! Replicas push no more often than a stretched tide gap. So one decision reduces the whole fleet's
//! requests for tides and segments.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::format::SendTiming;
use tidemark_bucket::timing::{
    MAX_STRETCHED_GAP, MIN_TIDE_GAP, OVERLOADED_GAP, THROTTLED_START_GAP,
};
use tidemark_crdt::LogId;
use tokio::time::Instant;

/// A log's report is valid for this long, unless a later segment replaces it.
const REPORT_TTL: Duration = Duration::from_secs(1);
/// Reports that the store is slow for all count for this long, since the next ones wait in that store.
const SLOW_FOR_ALL_TTL: Duration = Duration::from_secs(3);
/// They count no longer once fewer than one report in this many says so.
const STILL_SLOW_ONE_IN: usize = 4;
/// The gap stretches when more than one live log in this many is short of CPU, and more than one in
/// all.
const SHORT_OF_CPU_ONE_IN: usize = 8;
/// While CPU is short, the gap doubles once in each such interval.
const STRETCH_INTERVAL: Duration = Duration::from_millis(400);
/// A shortage of CPU stretches the gap to at most this many times the usual gap, or the one of
/// a small fleet if that is longer.
const MAX_CPU_STRETCH: u32 = 4;
/// The gap is halved after this long without a shortage.
const RELAX_INTERVAL: Duration = Duration::from_millis(1500);
/// The fleet is starting if more than one live log in this many, and more than this many in all,
/// were admitted within [`START_TIME`].
const STARTING_ONE_IN: usize = 5;
const START_TIME: Duration = Duration::from_secs(6);
/// An overload that the longer gap has ended would return with the shorter one, which is therefore
/// tried only after this long.
const OVERLOAD_TTL: Duration = Duration::from_secs(6);

pub(crate) struct Backpressure {
    /// The [`SendTiming::pressure`] of each log's last segment, and when that came.
    reports: BTreeMap<LogId, (u8, Instant)>,
    /// The flag of the shortage that the gap was last stretched for, or zero if it is the usual
    /// one.
    cause: u8,
    /// The gap that applies while there is a cause.
    stretched_gap: Duration,
    stretched_at: Instant,
    relax_at: Instant,
    /// The logs that were admitted within the last [`START_TIME`], and when.
    admissions: BTreeMap<LogId, Instant>,
    /// Whether the gatherer's own requests show a shortage. The replicas' reports come late from a
    /// store that throttles, and replicas that are idle or starting send none.
    pub is_throttled: bool,
    /// Whether the gatherer's own requests meet a growing queue. Reports would wait in that queue.
    pub is_queueing: bool,
    /// Whether they meet a queue or keep being answered late, for which its own link may be to blame.
    pub is_slow: bool,
    /// When the store was last known to be slow for all.
    slow_for_all_at: Option<Instant>,
    /// See [`tidemark_bucket::Bucket::queue_gap`].
    pub queue_gap: Duration,
    /// Whether tides are so large that fewer of them would save no CPU, and only take longer to store.
    pub are_tides_large: bool,
    /// When the store last rejected a large share of the gatherer's requests.
    overloaded_at: Option<Instant>,
}

impl Backpressure {
    /// Continues from a gatherer whose last tide had the send timing `last`.
    pub fn new(last: SendTiming) -> Self {
        Self {
            reports: BTreeMap::new(),
            cause: last.pressure,
            stretched_gap: Duration::from_millis(last.gap_ms.into()),
            stretched_at: Instant::now(),
            relax_at: Instant::now() + RELAX_INTERVAL,
            admissions: BTreeMap::new(),
            is_throttled: false,
            is_queueing: false,
            is_slow: false,
            slow_for_all_at: (last.pressure == SendTiming::QUEUEING).then(Instant::now),
            queue_gap: Duration::ZERO,
            are_tides_large: false,
            overloaded_at: None,
        }
    }

    /// The value for a tide's [`SendTiming::pressure`].
    pub fn cause(&self) -> u8 {
        self.cause
    }

    /// Whether most of the logs that were read lately say that the store throttles their replicas, by
    /// 503s or by a queue.
    pub fn are_most_replicas_throttled(&self) -> bool {
        let of_store = SendTiming::THROTTLED | SendTiming::QUEUEING;
        let is_throttled = |(flags, _): &&(u8, Instant)| flags & of_store != 0;
        2 * self.reports.values().filter(is_throttled).count() > self.reports.len()
    }

    /// Whether most replicas report a queue or late answers, or did so before their reports stopped coming.
    pub fn is_store_slow_for_all(&self) -> bool {
        self.slow_for_all_at.is_some_and(|at| at.elapsed() < SLOW_FOR_ALL_TTL)
    }

    /// A store that is very slow lets no report through. So the gatherer's own requests prolong what the
    /// replicas have reported, but only while no report says otherwise. Once both are in time again, there
    /// is nothing to wait for.
    fn judge_slowness(&mut self, now: Instant) {
        let count = self.reports.values().filter(|it| it.0 & SendTiming::QUEUEING != 0).count();
        let is_reported = count > (self.reports.len() / 2).max(1);
        let goes_on = self.is_store_slow_for_all() && self.is_slow && count == self.reports.len();
        let is_over = !self.is_slow && STILL_SLOW_ONE_IN * count < self.reports.len();
        if is_reported || goes_on {
            self.slow_for_all_at = Some(now);
        } else if is_over && self.is_store_slow_for_all() {
            // A process calls its answers late until none has been so for longer than `RELAX_INTERVAL`.
            (self.slow_for_all_at, self.relax_at) = (None, now);
        }
    }

    /// Whether no log that was read lately reports any shortage, or a lack of spare CPU.
    pub fn has_room(&self) -> bool {
        self.reports.values().all(|&(flags, _)| flags == 0)
    }

    /// Whether any segment was read lately.
    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// Records the report in a segment of `log` that was read at `arrived`.
    pub fn record(&mut self, log: LogId, send_timing: SendTiming, arrived: Instant) {
        // A new replica is short of CPU while it catches up, and longer gaps would hardly help it.
        let ignored = if self.admissions.contains_key(&log) { SendTiming::SHORT_OF_CPU } else { 0 };
        self.reports.insert(log, (send_timing.pressure & !ignored, arrived));
    }

    /// Notes that a replica has been given `log`.
    pub fn note_admission(&mut self, log: LogId) {
        self.admissions.insert(log, Instant::now());
    }

    /// Notes that the store rejects a large share of the gatherer's requests.
    pub fn note_overload(&mut self) {
        self.overloaded_at = Some(Instant::now());
    }

    /// Whether a replica was admitted lately.
    pub fn has_admissions(&self) -> bool {
        !self.admissions.is_empty()
    }

    /// Decides on the next gap, which is `usual` while there is no shortage.
    pub fn update(&mut self, now: Instant, usual: Duration, live_logs: usize) -> Duration {
        self.reports.retain(|_, (_, arrived)| now - *arrived < REPORT_TTL);
        self.judge_slowness(now);
        let count = |flag| self.reports.values().filter(|(flags, _)| flags & flag != 0).count();
        let mut gap = if self.cause == 0 { usual } else { self.stretched_gap };
        let max_for_cpu = MAX_CPU_STRETCH * usual.max(MIN_TIDE_GAP);
        let max_short_of_cpu = (live_logs / SHORT_OF_CPU_ONE_IN).max(1);
        // A store's shortage reaches all its clients. A failing proxy or endpoint reaches only
        // some, and slowing the others would not help them.
        let is_throttled =
            self.is_throttled || 2 * count(SendTiming::THROTTLED) > self.reports.len();
        if is_throttled || self.is_queueing || self.is_store_slow_for_all() {
            self.cause = if is_throttled { SendTiming::THROTTLED } else { SendTiming::QUEUEING };
            (gap, self.relax_at) = (MAX_STRETCHED_GAP, now + RELAX_INTERVAL);
        } else if count(SendTiming::SHORT_OF_CPU) > max_short_of_cpu
            && gap <= max_for_cpu
            && !self.are_tides_large
        {
            self.relax_at = now + RELAX_INTERVAL;
            if now - self.stretched_at >= STRETCH_INTERVAL {
                (self.cause, self.stretched_at) = (SendTiming::SHORT_OF_CPU, now);
                gap = max_for_cpu.min(2 * gap);
            }
        } else if now >= self.relax_at {
            (gap, self.relax_at) = (gap / 2, now + RELAX_INTERVAL);
            self.cause = if gap > usual { self.cause } else { 0 };
        }
        self.stretched_gap = gap.min(MAX_STRETCHED_GAP).max(usual);
        let doublings = self.stretched_gap.div_duration_f64(usual).log2().ceil();
        metrics::gauge!("tidemark_gap_doublings").set(doublings);
        // Replicas that start together need the store's reads for the tides that they have missed.
        // Each new tide would be one more for all of them.
        self.admissions.retain(|_, at| now - *at < START_TIME);
        let is_starting =
            self.admissions.len() > (live_logs / STARTING_ONE_IN).max(STARTING_ONE_IN);
        let is_overloaded = self.overloaded_at.is_some_and(|at| now - at < OVERLOAD_TTL);
        let least = match self.cause {
            SendTiming::THROTTLED if is_starting => THROTTLED_START_GAP,
            SendTiming::THROTTLED if is_overloaded => OVERLOADED_GAP,
            _ => self.queue_gap,
        };
        self.stretched_gap.max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_millis(50);

    /// The gap after `ms`, in which the first `affected` of 30 logs report `flags`.
    async fn run(backpressure: &mut Backpressure, ms: u64, flags: u8, affected: LogId) -> Duration {
        let mut gap = USUAL;
        for _ in 0..ms / 100 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            for log in 0..30 {
                let send_timing = SendTiming {
                    pressure: flags * u8::from(log < affected),
                    ..SendTiming::default()
                };
                backpressure.record(log, send_timing, Instant::now());
            }
            gap = backpressure.update(Instant::now(), USUAL, 30);
        }
        gap
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_stretches_within_a_second_and_returns_within_four() {
        let mut backpressure = Backpressure::new(SendTiming::default());
        assert_eq!(run(&mut backpressure, 1000, SendTiming::SHORT_OF_CPU, 4).await, 4 * USUAL);
        assert_eq!(run(&mut backpressure, 3200, 0, 0).await, USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn throttling_of_most_replicas_stretches_the_gap_and_that_of_one_region_does_not() {
        let mut backpressure = Backpressure::new(SendTiming::default());
        assert_eq!(run(&mut backpressure, 10_000, SendTiming::THROTTLED, 10).await, USUAL);
        assert_eq!(run(&mut backpressure, 100, SendTiming::THROTTLED, 16).await, MAX_STRETCHED_GAP);
        assert_eq!(run(&mut backpressure, 4600, 0, 0).await, USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn one_replica_that_is_short_of_cpu_does_not_slow_a_small_fleet() {
        let mut backpressure = Backpressure::new(SendTiming::default());
        let short = SendTiming { pressure: SendTiming::SHORT_OF_CPU, ..SendTiming::default() };
        tokio::time::sleep(STRETCH_INTERVAL).await;
        for (log, gap) in [(1, USUAL), (2, 2 * USUAL)] {
            backpressure.record(log, short, Instant::now());
            assert_eq!(backpressure.update(Instant::now(), USUAL, 3), gap);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_returning_region_slows_nobody_while_it_catches_up() {
        let mut backpressure = Backpressure::new(SendTiming::default());
        (0..10).for_each(|log| backpressure.note_admission(log));
        assert_eq!(run(&mut backpressure, 5000, SendTiming::SHORT_OF_CPU, 10).await, USUAL);
        assert_eq!(run(&mut backpressure, 2000, SendTiming::SHORT_OF_CPU, 10).await, 4 * USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_lets_no_report_through_stays_slow_for_all_until_it_answers_in_time() {
        let mut backpressure = Backpressure::new(SendTiming::default());
        backpressure.is_slow = true;
        assert_eq!(run(&mut backpressure, 1000, 0, 0).await, USUAL);
        run(&mut backpressure, 100, SendTiming::QUEUEING, 30).await;
        for is_slow in [true, false] {
            backpressure.is_slow = is_slow;
            for _ in 0..100 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                backpressure.update(Instant::now(), USUAL, 30);
            }
            assert_eq!(backpressure.is_store_slow_for_all(), is_slow);
            assert_eq!(backpressure.cause() != 0, is_slow);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_shrinks_at_once_when_the_gatherer_and_most_replicas_are_answered_in_time() {
        for (is_slow, affected, shrinks) in [(false, 7, true), (false, 8, false), (true, 0, false)]
        {
            let mut backpressure = Backpressure::new(SendTiming::default());
            run(&mut backpressure, 1000, SendTiming::QUEUEING, 30).await;
            backpressure.is_slow = is_slow;
            let gap = run(&mut backpressure, 200, SendTiming::QUEUEING, affected).await;
            assert_eq!(gap < MAX_STRETCHED_GAP, shrinks, "{is_slow}, {affected}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_gatherer_keeps_the_stretched_gap() {
        let last =
            SendTiming { gap_ms: 320, pressure: SendTiming::THROTTLED, ..SendTiming::default() };
        assert_eq!(run(&mut Backpressure::new(last), 1000, 0, 0).await, MAX_STRETCHED_GAP);
    }
}
