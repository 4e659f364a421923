//! The run's one clock. Every time is measured here, so the clocks of the processes under test do
//! not matter. If the run has several shares, all of their clocks start at the same moment.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Microseconds, since the load began or between two moments.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// A run fails if a clock is proven to have drifted by more. It is half of the usual tide gap.
const MAX_DRIFT: Micros = 25 * MILLISECOND;

pub fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}

/// Seconds, to the millisecond.
pub fn seconds(micros: Micros) -> f64 {
    (micros / MILLISECOND) as f64 / 1e3
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// A clock that stands at zero for a moment, which lets the load's threads start.
    pub fn starting_soon() -> Clock {
        Clock::starting_at(Instant::now() + Duration::from_millis(300))
    }

    pub fn starting_at(origin: Instant) -> Clock {
        Clock { origin }
    }

    pub fn now(self) -> Micros {
        micros(self.origin.elapsed())
    }

    pub fn instant(self, at: Micros) -> Instant {
        self.origin + Duration::from_micros(at)
    }

    pub async fn sleep_until(self, at: Micros) {
        // The timer rounds up to a millisecond, even for a moment that has just passed.
        if self.instant(at) > Instant::now() {
            tokio::time::sleep_until(self.instant(at)).await;
        }
    }
}

/// How far one share's clock was from the first share's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockError {
    /// The most by which each of the two readings can be wrong.
    pub at_start: Micros,
    pub at_end: Micros,
    /// By how much the two readings disagree.
    pub drift: Micros,
}

impl ClockError {
    /// An upper bound on the error. The bound holds for the whole run if the clock drifted in one
    /// direction.
    pub fn at_most(self) -> Micros {
        self.at_start.max(self.drift + self.at_end)
    }

    /// Why the run's times cannot be trusted, if they cannot.
    pub fn failure(self) -> Option<String> {
        let proven = self.drift.saturating_sub(self.at_start + self.at_end);
        let advice = "run NTP on the machines";
        (proven > MAX_DRIFT)
            .then(|| format!("its clock drifted by {} ms; {advice}", self.drift / MILLISECOND))
    }
}
