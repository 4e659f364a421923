//! A count of recent events. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// The time constant of the exponential decay.
pub(super) const DECAY_TIME: Duration = Duration::from_secs(2);

/// A count of events in which each event fades exponentially.
#[derive(Clone, Copy)]
pub(super) struct DecayingCount {
    /// The count just after the last event, and the time of that.
    pub count: f64,
    pub at: Instant,
}

impl DecayingCount {
    pub fn zero(now: Instant) -> Self {
        Self { count: 0.0, at: now }
    }

    pub fn get(self, now: Instant) -> f64 {
        self.count * (-(now - self.at).div_duration_f64(DECAY_TIME)).exp()
    }

    /// Events a second.
    pub fn rate(self, now: Instant) -> f64 {
        self.get(now) / DECAY_TIME.as_secs_f64()
    }

    pub fn add(&mut self, now: Instant) {
        *self = Self { count: self.get(now) + 1.0, at: now };
    }
}
