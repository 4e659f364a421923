//! Raising a connection's congestion window before a tide needs it.
//!
//! Only received bytes raise the window. So a recent GET of a tide is sent again on the connection,
//! with the signature that it already has, and the answer is discarded.

use std::time::Duration;

use object_store::client::HttpRequest;
use tokio::time::Instant;

use super::budget::TokenBucket;
use super::estimates::StoreEstimates;

/// Each request for a tide earns this share of a warm-up. A connection needs two or three
/// for 100 requests, and more if it loses its window.
const TOKENS_PER_REQUEST: f64 = 0.08;
const MAX_TOKENS: f64 = 32.0;
/// The most warm-ups in a row that one connection needs.
const REQUESTS_PER_CONNECTION: f64 = 3.0;
/// The request to repeat is the one with the largest answer in about this time.
const REPLACE_AFTER: Duration = Duration::from_secs(2);
/// An older request is not repeated. So nothing is sent when no tides are being read.
const MAX_AGE: Duration = Duration::from_secs(5);
const MAX_WINDOW: u64 = 1 << 20;

pub struct WarmUp {
    /// An estimate of a high percentile of the sizes of recent tides.
    tide_size: u64,
    recent: Option<Recent>,
    budget: TokenBucket,
}

struct Recent {
    request: HttpRequest,
    size: u64,
    answered: Instant,
}

impl WarmUp {
    pub fn new() -> Self {
        Self { tide_size: 0, recent: None, budget: TokenBucket::full(MAX_TOKENS) }
    }

    /// The window that a connection for tides should have.
    pub fn window(&self, store: &StoreEstimates, now: Instant) -> u64 {
        let is_needed = store.window_matters() && self.recent(now).is_some();
        if is_needed { MAX_WINDOW.min(self.tide_size * 5 / 4) } else { 0 }
    }

    fn recent(&self, now: Instant) -> Option<&Recent> {
        self.recent.as_ref().filter(|recent| now < recent.answered + MAX_AGE)
    }

    /// A request for a tide was answered. If it returned the tide, `size` is its length.
    pub fn answered(&mut self, request: &HttpRequest, size: Option<u64>, now: Instant) {
        self.budget.add(TOKENS_PER_REQUEST);
        let Some(size) = size else { return };
        let estimate = self.tide_size;
        // The step up is limited, so that one huge tide does not make every connection look narrow.
        self.tide_size = if size > estimate {
            size.min(estimate + estimate / 8 + 4096)
        } else {
            estimate - (estimate - size) / 16
        };
        let is_better = |old: &Recent| size > old.size || now >= old.answered + REPLACE_AFTER;
        if size <= MAX_WINDOW && self.recent.as_ref().is_none_or(is_better) {
            self.recent = Some(Recent { request: request.clone(), size, answered: now });
        }
    }

    /// The window that warm-up requests should reach, if one may be sent now.
    pub fn goal(&self, store: &StoreEstimates, now: Instant) -> Option<u64> {
        let recent = self.recent(now)?;
        // An answer cannot raise the window beyond twice its size.
        let goal = self.window(store, now).min(2 * recent.size);
        (store.is_healthy() && self.budget.has(1.0)).then_some(goal)
    }

    /// Whether there is enough budget to widen a connection fully. One that is widened only in part
    /// loses its window again before the next request has been earned.
    pub fn can_begin(&self) -> bool {
        self.budget.has(REQUESTS_PER_CONNECTION)
    }

    /// Takes a token from the budget, and returns a request that works toward the
    /// [goal](Self::goal).
    pub fn take_request(&mut self) -> Option<HttpRequest> {
        let recent = self.recent.as_ref()?;
        self.budget.take().then(|| recent.request.clone())
    }
}

#[cfg(test)]
mod tests {
    use http::StatusCode;
    use object_store::client::HttpRequestBody;

    use super::*;
    use crate::client::pool::connection_state::ConnectionState;

    fn after_tides(size: u64, round_trip: Duration, now: Instant) -> (WarmUp, StoreEstimates) {
        let (mut warm_up, mut store) = (WarmUp::new(), StoreEstimates::new());
        for _ in 0..20 {
            warm_up.answered(&HttpRequest::new(HttpRequestBody::empty()), Some(size), now);
            store.timed_read(round_trip, true);
        }
        (warm_up, store)
    }

    #[test]
    fn nothing_is_sent_near_the_store_or_after_silence_or_while_it_throttles() {
        let now = Instant::now();
        let (warm_up, near) = after_tides(60_000, Duration::from_millis(4), now);
        assert_eq!(warm_up.goal(&near, now), Some(0));

        let (warm_up, mut far) = after_tides(60_000, Duration::from_millis(400), now);
        assert_eq!(warm_up.goal(&far, now), Some(75_000));
        assert_eq!(warm_up.goal(&far, now + MAX_AGE), None);
        (0..3).for_each(|_| far.answered(StatusCode::SERVICE_UNAVAILABLE, 1, false));
        assert_eq!(warm_up.goal(&far, now), None);
    }

    #[test]
    fn a_used_up_budget_is_saved_until_it_can_widen_a_connection_fully() {
        let now = Instant::now();
        let (mut warm_up, _) = after_tides(60_000, Duration::from_millis(400), now);
        while warm_up.take_request().is_some() {}
        while !warm_up.can_begin() {
            warm_up.answered(&HttpRequest::new(HttpRequestBody::empty()), None, now);
        }
        let mut conn_state = ConnectionState::new(now, now);
        while warm_up.take_request().is_some() {
            conn_state.received(60_000);
        }
        assert_eq!(conn_state.window, 2 * 60_000);
    }

    #[test]
    fn warm_ups_are_a_small_share_of_the_requests() {
        let now = Instant::now();
        let (mut warm_up, _) = after_tides(60_000, Duration::from_millis(400), now);
        let sent = (0..10_000).filter(|_| {
            warm_up.answered(&HttpRequest::new(HttpRequestBody::empty()), None, now);
            warm_up.take_request().is_some()
        });
        assert!((800..=832).contains(&sent.count()));
    }
}
