//! Limits on new connections.
//!
//! A slow store makes requests overlap, and each request in flight needs a connection. Opening them
//! all would add load at the worst moment. Yet a takeover, or a sudden rise in cold reads, really
//! needs thousands of connections at once. The difference is whether the store is answering well.
//! One that answers nothing gets only enough connections to find out when it is back.

use std::time::Duration;

use super::estimates::StoreEstimates;

/// A token bucket whose owner adds the tokens.
pub struct TokenBucket {
    tokens: f64,
    capacity: f64,
}

impl TokenBucket {
    pub fn full(capacity: f64) -> Self {
        Self { tokens: capacity, capacity }
    }

    pub fn add(&mut self, tokens: f64) {
        self.tokens = self.capacity.min(self.tokens + tokens);
    }

    pub fn has(&self, tokens: f64) -> bool {
        self.tokens >= tokens
    }

    pub fn take(&mut self) -> bool {
        let available = self.has(1.0);
        self.tokens -= f64::from(available);
        available
    }
}

const BASE_CAPACITY: f64 = 32.0;
const BASE_PER_SECOND: f64 = 8.0;
/// Enough to replace the connections that are retired before the store's limit of 100 requests.
const BASE_PER_ANSWER: f64 = 0.02;
/// Enough for a gatherer that takes over 1,500 logs. A smaller fleet uses less of it, because the
/// gatherer limits its probes in flight by the number of logs.
const BURST_CAPACITY: f64 = 6144.0;
const BURST_PER_SECOND: f64 = 512.0;
/// A request that gets no answer holds its connection for seconds, and a whole region may be cut off.
const PROBE_CAPACITY: f64 = 2.0;
const PROBES_PER_SECOND: f64 = 2.0;

/// How many connections one class may open.
pub struct ConnectionBudget {
    /// All that is available while answers are overdue.
    probes: TokenBucket,
    /// Available at any other time.
    base: TokenBucket,
    /// Available only while the store is healthy.
    burst: TokenBucket,
}

impl ConnectionBudget {
    pub fn new() -> Self {
        let [probes, base, burst] =
            [PROBE_CAPACITY, BASE_CAPACITY, BURST_CAPACITY].map(TokenBucket::full);
        Self { probes, base, burst }
    }

    pub fn time_passed(&mut self, time: Duration, store_is_healthy: bool) {
        self.probes.add(PROBES_PER_SECOND * time.as_secs_f64());
        self.base.add(BASE_PER_SECOND * time.as_secs_f64());
        if store_is_healthy {
            self.burst.add(BURST_PER_SECOND * time.as_secs_f64());
        }
    }

    /// Notes an answer. If that `is_last` on its connection, as a 503 may be, a new one adds no load.
    pub fn answered(&mut self, is_last: bool) {
        self.base.add(if is_last { 1.0 } else { BASE_PER_ANSWER });
    }

    pub fn take(&mut self, store: &StoreEstimates) -> bool {
        if store.is_overdue() {
            // If the store turns out to be slow, no tokens have been saved up for it.
            self.base.tokens = 0.0;
            return self.probes.take();
        }
        (store.is_healthy() && self.burst.take()) || self.base.take()
    }
}

#[cfg(test)]
mod tests {
    use http::StatusCode;

    use super::*;

    #[test]
    fn a_store_that_throttles_gets_a_new_connection_for_each_that_it_closes() {
        let (mut budget, mut store) = (ConnectionBudget::new(), StoreEstimates::new());
        (0..10).for_each(|_| store.answered(StatusCode::SERVICE_UNAVAILABLE, 1, true));
        while budget.take(&store) {}
        for (is_last, opened) in [(true, 100), (false, 2)] {
            let is_opened = |_: &u32| {
                budget.answered(is_last);
                budget.take(&store)
            };
            assert_eq!((0..100).filter(is_opened).count(), opened);
        }
    }
}
