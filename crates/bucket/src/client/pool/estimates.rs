//! What the pool has learned about the store: its distance, its limits and its health.

use std::time::Duration;

use http::StatusCode;

/// S3's limits, which are assumed until others are seen.
const REQUEST_LIMIT: u32 = 100;
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A connection that is closed after a shorter silence says nothing about the idle timeout.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The store is slow when reads take this much longer than two round trips.
const SLOW_MARGIN: Duration = Duration::from_millis(250);
/// The store is throttling when it refuses this share of requests. One refusal alone stays below
/// it.
const THROTTLED_SHARE: f64 = 0.05;
/// The store is silent after this many ticks without an answer. Ticks are counted, and not time, so
/// that a pause of this process does not look like silence.
const SILENT_TICKS: u32 = 6;
/// Answers are overdue after this many such ticks, and one more for each whole tick in a round trip.
const OVERDUE_TICKS: u32 = 2;
pub const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The quickest recent read is that of the last one or two periods of this many ticks.
const RECENT_TICKS: u32 = 16;
/// If even the quickest recent read took longer than this, the cause is not distance.
const MAX_DISTANCE: Duration = Duration::from_millis(300);
/// A body that takes this long after its headers has waited for the congestion window. With a
/// shorter round trip, such waits do not matter.
pub const MIN_WINDOW_WAIT: Duration = Duration::from_millis(20);

pub struct StoreEstimates {
    /// The requests after which the store closes a connection.
    pub request_limit: u32,
    /// The silence after which the store closes a connection.
    pub idle_timeout: Duration,
    pub last_dial_failed: bool,
    /// The latency of the latest read.
    pub last_latency: Duration,
    min_latency: Option<Duration>,
    /// The least latency in this period and in the one before.
    recent_min: [Option<Duration>; 2],
    ticks: u32,
    /// Exponential moving averages of the latency of reads, and of the share of throttled requests.
    latency: Duration,
    refused_share: f64,
    /// The ticks since a request was sent, if nothing at all has been answered since.
    unanswered_ticks: Option<u32>,
}

impl StoreEstimates {
    pub fn new() -> Self {
        Self {
            request_limit: REQUEST_LIMIT,
            idle_timeout: IDLE_TIMEOUT,
            last_dial_failed: false,
            last_latency: Duration::ZERO,
            min_latency: None,
            recent_min: [None; 2],
            ticks: 0,
            latency: Duration::ZERO,
            refused_share: 0.0,
            unanswered_ticks: None,
        }
    }

    /// A little more than the network's round trip, or zero before the first answer.
    pub fn round_trip(&self) -> Duration {
        self.min_latency.unwrap_or_default()
    }

    /// Whether more connections or more requests would be likely to help, and not to add to a
    /// queue.
    pub fn is_healthy(&self) -> bool {
        !self.last_dial_failed
            && self.refused_share < THROTTLED_SHARE
            && self.latency < self.slow_latency()
            && self.unanswered_ticks.is_none_or(|ticks| ticks < SILENT_TICKS)
    }

    /// Whether nothing at all has been answered for longer than a round trip. More connections are
    /// then of no use. The next answer ends this.
    pub fn is_overdue(&self) -> bool {
        let in_round_trip = self.min_latency.map(|it| it.div_duration_f64(TICK_INTERVAL) as u32);
        let limit = in_round_trip.map_or(SILENT_TICKS, |it| SILENT_TICKS.min(OVERDUE_TICKS + it));
        self.unanswered_ticks.is_some_and(|ticks| ticks >= limit)
    }

    /// Whether the store is slow or silent.
    pub fn are_answers_late(&self) -> bool {
        self.is_overdue() || self.latency.max(self.last_latency) >= self.slow_latency()
    }

    /// A path that has become longer stops counting as slow within seconds.
    fn slow_latency(&self) -> Duration {
        let recent = self.recent_min.into_iter().flatten().min().unwrap_or_default();
        2 * self.round_trip().max(recent.min(MAX_DISTANCE)) + SLOW_MARGIN
    }

    /// Whether a small congestion window delays answers enough to pay for warm-up requests.
    pub fn window_matters(&self) -> bool {
        self.round_trip() >= MIN_WINDOW_WAIT
    }

    /// Returns whether the store has become silent with this tick.
    pub fn tick(&mut self) -> bool {
        self.ticks = (self.ticks + 1) % RECENT_TICKS;
        if self.ticks == 0 && self.recent_min[0].is_some() {
            self.recent_min = [None, self.recent_min[0]];
        }
        self.unanswered_ticks = self.unanswered_ticks.map(|ticks| ticks.saturating_add(1));
        self.unanswered_ticks == Some(SILENT_TICKS)
    }

    /// A request was sent that should be answered in about a round trip.
    pub fn sent(&mut self) {
        self.unanswered_ticks.get_or_insert(0);
    }

    /// The headers of a connection's `nth` answer arrived, and said whether it is the last.
    pub fn answered(&mut self, status: StatusCode, nth: u32, is_last: bool) {
        self.unanswered_ticks = None;
        let refused = matches!(status.as_u16(), 429 | 503);
        self.refused_share += (f64::from(refused) - self.refused_share) / 32.0;
        // A store may close a connection after any error, whatever its limit.
        if is_last && (status.is_success() || status == StatusCode::NOT_FOUND) {
            self.request_limit = nth;
        } else if !is_last && nth >= self.request_limit {
            self.request_limit = nth.saturating_mul(2);
        }
    }

    /// The store itself served a read after `latency`. An error may come from a nearby gateway, and
    /// so says nothing about the distance.
    pub fn read_served(&mut self, latency: Duration) {
        // The minimum rises slowly, so that a path which has become longer is accepted in the end.
        let min = self.min_latency.map_or(latency, |min| latency.min(min + min / 4096));
        self.min_latency = Some(min);
        self.recent_min[0] = Some(self.recent_min[0].map_or(latency, |min| min.min(latency)));
    }

    /// A read was answered after `latency`, which includes no handshake if it was `established`.
    pub fn read_answered(&mut self, latency: Duration, established: bool) {
        if established {
            self.last_latency = latency;
            // A sample is limited, so that a few very late answers do not decide the average.
            self.latency = (self.latency * 15 + latency.min(3 * self.slow_latency())) / 16;
        }
    }

    #[cfg(test)]
    pub fn timed_read(&mut self, latency: Duration, established: bool) {
        self.read_served(latency);
        self.read_answered(latency, established);
    }

    pub fn store_closed_idle_connection(&mut self, idle_time: Duration) {
        if idle_time >= MIN_IDLE_TIMEOUT {
            self.idle_timeout = self.idle_timeout.min(idle_time);
        }
    }

    /// The estimate rises again, since a restart of the store also closes idle connections.
    pub fn idle_connection_expired(&mut self) {
        self.idle_timeout = IDLE_TIMEOUT.min(self.idle_timeout.mul_f64(1.02));
    }
}
