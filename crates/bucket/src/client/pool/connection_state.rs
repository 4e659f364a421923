//! The history of one connection, from which the pool estimates how quick its next request will be.

use std::time::Duration;

use tokio::time::Instant;

use super::estimates::StoreEstimates;

/// Ten TCP segments, as in RFC 6928.
pub const INITIAL_WINDOW: u64 = 10 * 1_448;
/// A connection's replacement is started this many requests before the store's limit. Opening and
/// warming it up take about ten round trips, and a connection serves at most one request in each.
const REPLACE_BEFORE_LIMIT: u32 = 15;

/// Linux halves a connection's window for each round trip plus this long in which it sends nothing.
/// Whether a store does so cannot be known in advance, so it is assumed.
const WINDOW_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// An answer is expected within this time more than the least round trip.
const SERVICE_TIME: Duration = Duration::from_millis(50);

/// An idle connection that the pool wants to keep gets the next request after this share of the
/// store's idle timeout.
const REFRESH_AFTER: f64 = 0.4;
/// An idle connection is replaced after this share of the store's idle timeout.
const REPLACE_AFTER: f64 = 0.75;
/// An idle connection is closed after this share of the store's idle timeout, so that no request is
/// in flight when the store closes it.
const CLOSE_AFTER: f64 = 0.9;

#[derive(Clone, Copy, Debug)]
pub struct ConnectionState {
    /// When the connection began to be opened.
    pub dialed: Instant,
    pub idle_since: Instant,
    /// The number of answers that the connection has begun to receive.
    pub requests: u32,
    /// The estimated congestion window: the bytes that the store may send in one round trip.
    pub window: u64,
    /// The same for the bytes that this process sends.
    pub upload_window: u64,
}

impl ConnectionState {
    pub fn new(dialed: Instant, now: Instant) -> Self {
        let (window, upload_window) = (INITIAL_WINDOW, INITIAL_WINDOW);
        Self { dialed, idle_since: now, requests: 0, window, upload_window }
    }

    pub fn received(&mut self, bytes: u64) {
        self.window = widened(self.window, bytes);
    }

    pub fn sent(&mut self, bytes: u64) {
        self.upload_window = widened(self.upload_window, bytes);
    }

    /// What is left of the window when the answer to a request that is sent `now` begins.
    pub fn window_after_silence(&self, store: &StoreEstimates, now: Instant) -> u64 {
        narrowed(self.window, self.idle_time(now) + store.round_trip() + SERVICE_TIME, store)
    }

    /// What is left of the upload window `now`.
    pub fn upload_window_after_silence(&self, store: &StoreEstimates, now: Instant) -> u64 {
        narrowed(self.upload_window, self.idle_time(now), store)
    }

    /// Whether the handshake is over. A transparent proxy accepts a connection at once and only
    /// then connects to the store, so an unused connection is given two round trips in any case.
    pub fn is_established(&self, store: &StoreEstimates, now: Instant) -> bool {
        self.requests > 0 || now >= self.dialed + 2 * store.round_trip()
    }

    /// Whether the connection is so far from the limit on requests that it needs no replacement
    /// yet.
    pub fn has_requests_left(&self, store: &StoreEstimates) -> bool {
        self.requests + REPLACE_BEFORE_LIMIT.min(store.request_limit / 4) < store.request_limit
    }

    pub fn idle_time(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.idle_since)
    }

    pub fn needs_refresh(&self, store: &StoreEstimates, now: Instant) -> bool {
        self.idle_time(now) >= store.idle_timeout.mul_f64(REFRESH_AFTER)
    }

    pub fn needs_replacement(&self, store: &StoreEstimates, now: Instant) -> bool {
        !self.has_requests_left(store)
            || self.idle_time(now) >= store.idle_timeout.mul_f64(REPLACE_AFTER)
    }

    pub fn is_expired(&self, store: &StoreEstimates, now: Instant) -> bool {
        self.idle_time(now) >= store.idle_timeout.mul_f64(CLOSE_AFTER)
    }
}

/// Follows TCP's slow start: a window becomes twice the most that a round trip has carried.
fn widened(mut window: u64, mut bytes: u64) -> u64 {
    while bytes > 0 {
        let in_round_trip = bytes.min(window);
        bytes -= in_round_trip;
        window = window.max(2 * in_round_trip);
    }
    window
}

fn narrowed(window: u64, silence: Duration, store: &StoreEstimates) -> u64 {
    let halvings = silence.div_duration_f64(store.round_trip() + WINDOW_TIMEOUT_MARGIN);
    window.unbounded_shr(halvings as u32).max(INITIAL_WINDOW)
}
