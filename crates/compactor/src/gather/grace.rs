//! Warning the standbys of a large tide. No I/O.
//!
//! A standby cannot tell a slow upload from a dead gatherer. If it takes over, it has the same
//! large tide to store, and is replaced in its turn. So a small tide first asks the standbys for
//! more time, and each term that inherits the request doubles it.

use std::time::Duration;

use tokio::time::Instant;

/// A tide with more bytes of operations than this is large.
pub(super) const LARGE_TIDE: usize = 1 << 20;
const MIN_GRACE: Duration = Duration::from_secs(1);
const MAX_GRACE: Duration = Duration::from_secs(120);
/// The request is withdrawn after this long without a large tide.
const GRACE_LIFETIME: Duration = Duration::from_secs(3);

pub(super) struct Grace {
    /// The extra time that tides now ask for.
    time: Duration,
    /// Whether this term has asked, as opposed to having inherited the request.
    is_announced: bool,
    large_tides_in_flight: usize,
    last_needed: Instant,
}

impl Grace {
    pub fn inherit(grace_ms: u32) -> Self {
        let time = Duration::from_millis(grace_ms.into());
        Self { time, is_announced: false, large_tides_in_flight: 0, last_needed: Instant::now() }
    }

    /// Whether a large tide may be cut now. If not, the caller must first cut a small one.
    ///
    /// The first tide of a term needs no warning, because each seal doubles the standbys' wait.
    pub fn request_large_tide(&mut self, is_first_of_term: bool) -> bool {
        let may_cut = self.is_announced || is_first_of_term;
        if !std::mem::replace(&mut self.is_announced, true) {
            self.time = (2 * self.time).clamp(MIN_GRACE, MAX_GRACE);
        }
        self.last_needed = Instant::now();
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
        let lifetime = GRACE_LIFETIME + self.time;
        if self.large_tides_in_flight == 0 && self.last_needed.elapsed() > lifetime {
            (self.time, self.is_announced) = (Duration::ZERO, false);
        }
        self.time.as_millis() as u32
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
}
