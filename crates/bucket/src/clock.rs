//! Keeping a clock between the moments at which it is reported.

use tokio::time::Instant;

/// The clock runs this much slower than real time unless a report moves it on. A machine whose
/// timer runs fast therefore cannot carry the clock ahead of the reports for good.
pub(crate) const RATE: f64 = 0.99;

/// A clock in milliseconds since 1970 that runs by the monotonic timer, and never falls.
#[derive(Clone, Copy, Debug)]
pub struct RunningClock {
    ms: f64,
    at: Instant,
}

impl RunningClock {
    /// A clock that shows `ms` now.
    pub fn new(ms: u64) -> Self {
        Self { ms: ms as f64, at: Instant::now() }
    }

    /// The time that it shows now.
    pub fn now_ms(&self) -> u64 {
        (self.ms + self.at.elapsed().as_secs_f64() * 1000.0 * RATE) as u64
    }

    /// Sets it to `ms`, unless it is already further on.
    pub fn advance_to(&mut self, ms: u64) {
        if ms > self.now_ms() {
            *self = Self::new(ms);
        }
    }
}
