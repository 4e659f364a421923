//! How far the gaps stretch while the replicas are short of CPU. No I/O.
//!
//! Each level doubles the tide gap, and replicas then push no more often than that. So one decision
//! halves the whole fleet's requests.

use std::time::Duration;

use tokio::time::Instant;

const MAX_LEVEL: u8 = 2;
/// The least time at one level before the next.
const STRETCH_INTERVAL: Duration = Duration::from_millis(400);
/// The level falls after this long without a shortage.
const RELAX_INTERVAL: Duration = Duration::from_millis(1500);

pub(super) struct Pressure {
    level: u8,
    stretched_at: Instant,
    relax_at: Instant,
}

impl Pressure {
    pub fn new(level: u8) -> Self {
        let now = Instant::now();
        Self { level: level.min(MAX_LEVEL), stretched_at: now, relax_at: now + RELAX_INTERVAL }
    }

    /// How many times the gap is doubled.
    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn update(&mut self, now: Instant, is_short_of_cpu: bool) {
        if is_short_of_cpu {
            self.relax_at = now + RELAX_INTERVAL;
            if self.level < MAX_LEVEL && now - self.stretched_at >= STRETCH_INTERVAL {
                (self.level, self.stretched_at) = (self.level + 1, now);
            }
        } else if self.level > 0 && now >= self.relax_at {
            (self.level, self.relax_at) = (self.level - 1, now + RELAX_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn run(pressure: &mut Pressure, ms: u64, is_short_of_cpu: bool) {
        for _ in 0..ms / 100 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            pressure.update(Instant::now(), is_short_of_cpu);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_stretches_within_a_second_and_returns_within_four() {
        let mut pressure = Pressure::new(0);
        run(&mut pressure, 1000, true).await;
        assert_eq!(pressure.level(), MAX_LEVEL);
        run(&mut pressure, 3200, false).await;
        assert_eq!(pressure.level(), 0);
    }
}
