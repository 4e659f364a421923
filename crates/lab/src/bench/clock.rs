//! The run's one clock. Every time is measured here, so no other machine's clock matters.

use std::time::Duration;

use tokio::time::Instant;

/// Microseconds, since the load began or between two moments.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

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
        Clock { origin: Instant::now() + Duration::from_millis(300) }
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
