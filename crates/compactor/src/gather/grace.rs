//! Warning the standbys of a large tide. No I/O.
//!
//! A standby cannot tell a slow upload from a dead gatherer. If it takes over, it has the same
//! large tide to store, and is replaced in its turn. So a small tide first asks the standbys for
//! more time, and each term that inherits the request doubles it.
//!
//! The request also delays the takeover from a gatherer that has really died, so it is withdrawn
//! soon after the large tide is stored.

use std::time::Duration;

use tokio::time::Instant;

/// A tide with more bytes of operations than this is large.
pub(super) const LARGE_TIDE: usize = 1 << 20;
const MIN_GRACE: Duration = Duration::from_secs(1);
const MAX_GRACE: Duration = Duration::from_secs(120);
/// The request is withdrawn after this long without a large tide.
const REQUEST_LIFETIME: Duration = Duration::from_secs(1);
/// The time that was needed is remembered for itself and this much longer.
const MEMORY_MARGIN: Duration = Duration::from_secs(3);

pub(super) struct Grace {
    /// The extra time to ask for.
    time: Duration,
    request: Request,
    /// Whether the previous term asked for `time`, and this one has yet to double it.
    is_inherited: bool,
    large_tides_in_flight: usize,
    last_needed: Instant,
}

/// What the tides say to the standbys.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    /// They repeat the previous term's request.
    Repeated,
    Announced,
    Withdrawn,
}

impl Grace {
    pub fn inherit(grace_ms: u32) -> Self {
        Self {
            time: Duration::from_millis(grace_ms.into()),
            request: Request::Repeated,
            is_inherited: true,
            large_tides_in_flight: 0,
            last_needed: Instant::now(),
        }
    }

    /// Whether a large tide may be cut now. If not, the caller must first cut a small one.
    ///
    /// The first tide of a term needs no warning, because each seal doubles the standbys' wait.
    pub fn request_large_tide(&mut self, is_first_of_term: bool) -> bool {
        let may_cut = self.request == Request::Announced || is_first_of_term;
        let factor = if std::mem::take(&mut self.is_inherited) { 2 } else { 1 };
        self.time = (factor * self.time).clamp(MIN_GRACE, MAX_GRACE);
        (self.request, self.last_needed) = (Request::Announced, Instant::now());
        self.large_tides_in_flight += usize::from(may_cut);
        may_cut
    }

    /// Notes that a large tide was stored, which took `elapsed`.
    pub fn large_tide_stored(&mut self, elapsed: Duration) {
        self.large_tides_in_flight -= 1;
        (self.time, self.last_needed) = ((2 * elapsed).clamp(MIN_GRACE, MAX_GRACE), Instant::now());
    }

    /// What the next tide's header asks for.
    pub fn grace_ms(&mut self) -> u32 {
        let is_idle_for =
            |time| self.large_tides_in_flight == 0 && self.last_needed.elapsed() > time;
        if is_idle_for(REQUEST_LIFETIME) {
            self.request = Request::Withdrawn;
        }
        if is_idle_for(self.time + MEMORY_MARGIN) {
            self.time = Duration::ZERO;
        }
        if self.request == Request::Withdrawn { 0 } else { self.time.as_millis() as u32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_term_that_fails_to_store_a_large_tide_doubles_the_grace() {
        let mut grace = Grace::inherit(0);
        for expected_ms in [1000, 2000, 4000] {
            grace = Grace::inherit(grace.grace_ms());
            assert!(!grace.request_large_tide(false));
            assert_eq!(grace.grace_ms(), expected_ms);
            assert!(grace.request_large_tide(false));
        }
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(grace.grace_ms(), 4000);
        grace.large_tide_stored(Duration::from_millis(100));
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(grace.grace_ms(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_grace_is_withdrawn_quickly_but_remembered_for_the_next_large_tide() {
        let mut grace = Grace::inherit(0);
        assert!(grace.request_large_tide(true));
        grace.large_tide_stored(Duration::from_secs(10));
        tokio::time::sleep(2 * REQUEST_LIFETIME).await;
        assert_eq!(grace.grace_ms(), 0);
        assert!(!grace.request_large_tide(false));
        assert_eq!(grace.grace_ms(), 20_000);
    }
}
