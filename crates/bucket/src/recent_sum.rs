//! An exponentially weighted sum, which measures what a pipeline has lately delivered.

use std::time::Duration;

use tokio::time::Instant;

/// The sum of the amounts of about the last `period`. At a steady rate, it is that rate times `period`.
#[derive(Clone, Copy, Debug)]
pub struct RecentSum {
    period: Duration,
    sum: f64,
    updated: Instant,
}

impl RecentSum {
    /// A sum of zero.
    pub fn new(period: Duration, now: Instant) -> Self {
        Self { period, sum: 0.0, updated: now }
    }

    /// Adds an `amount` that has come `now`.
    pub fn add(&mut self, amount: usize, now: Instant) {
        (self.sum, self.updated) = (self.at(now) + amount as f64, now);
    }

    /// The sum as it is `now`.
    pub fn at(&self, now: Instant) -> f64 {
        self.sum * (-(now - self.updated).div_duration_f64(self.period)).exp()
    }
}
