//! A monotonic clock that is extrapolated between the reports that advance it.

use std::time::Duration;

use tokio::time::Instant;

/// The clock's rate between reports, relative to real time. It is below 1, so that a machine whose
/// timer runs fast cannot keep the clock ahead of the reports.
pub(crate) const RATE: f64 = 0.99;

/// A clock in milliseconds since 1970 that runs by the monotonic timer, and never goes back.
#[derive(Clone, Copy, Debug)]
pub struct RunningClock {
    ms: f64,
    at: Instant,
}

impl RunningClock {
    /// How far such a clock moves while the timer counts `elapsed`.
    pub fn run_for(elapsed: Duration) -> Duration {
        elapsed.mul_f64(RATE)
    }

    /// A clock that shows `ms` now.
    pub fn new(ms: u64) -> Self {
        Self { ms: ms as f64, at: Instant::now() }
    }

    /// The current time by this clock.
    pub fn now_ms(&self) -> u64 {
        (self.ms + self.at.elapsed().as_secs_f64() * 1000.0 * RATE) as u64
    }

    /// Sets the clock to `ms`, unless it is already later.
    pub fn advance_to(&mut self, ms: u64) {
        if ms > self.now_ms() {
            *self = Self::new(ms);
        }
    }
}
