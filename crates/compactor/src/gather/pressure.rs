//! How far the gaps stretch while the store throttles or the replicas are short of CPU. No I/O.
//!
//! Each level doubles the tide gap, and replicas then push no more often than that. So one decision,
//! made by the process that sees the most requests, halves the whole fleet's requests.

use std::time::Duration;

use tokio::time::Instant;

const MAX_LEVEL: u8 = 2;
/// The least time at one level before the next.
const STRETCH_INTERVAL: Duration = Duration::from_millis(400);
/// The level falls after this long without a shortage.
const RELAX_INTERVAL: Duration = Duration::from_millis(1500);
/// A store's limit changes only over minutes, and running into it costs seconds. So each time that
/// throttling returns soon after the level fell, the level is held this many times as long.
const HOLD_GROWTH: u32 = 5;
const MAX_HOLD: Duration = Duration::from_secs(180);
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);

/// What the fleet is short of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shortage {
    None,
    /// Many replicas are short of CPU.
    Replicas,
    /// The store is throttling the gatherer, or many replicas.
    Store,
}

pub(super) struct Pressure {
    level: u8,
    stretched_at: Instant,
    relaxed_at: Option<Instant>,
    relax_at: Instant,
    /// How long a level stays after the store last throttled.
    hold: Duration,
}

impl Pressure {
    pub fn new(level: u8) -> Self {
        let (now, level, hold) = (Instant::now(), level.min(MAX_LEVEL), RELAX_INTERVAL);
        Self { level, stretched_at: now, relaxed_at: None, relax_at: now + hold, hold }
    }

    /// How many times the gap is doubled.
    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn update(&mut self, now: Instant, shortage: Shortage) {
        if shortage == Shortage::None {
            if self.level > 0 && now >= self.relax_at {
                (self.level, self.relaxed_at) = (self.level - 1, Some(now));
                self.relax_at = now + RELAX_INTERVAL;
            }
            return;
        }
        let mut hold = RELAX_INTERVAL;
        if shortage == Shortage::Store {
            self.hold = match self.relaxed_at.take() {
                Some(at) if now - at < RELAPSE_WITHIN => MAX_HOLD.min(self.hold * HOLD_GROWTH),
                Some(_) => RELAX_INTERVAL,
                None => self.hold,
            };
            hold = self.hold;
        }
        self.relax_at = self.relax_at.max(now + hold);
        if self.level < MAX_LEVEL && now - self.stretched_at >= STRETCH_INTERVAL {
            (self.level, self.stretched_at) = (self.level + 1, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for `ms`, with the shortage that `at_level` gives. Returns how long there was one.
    async fn run(pressure: &mut Pressure, ms: u64, at_level: impl Fn(u8) -> Shortage) -> u64 {
        let mut short_for = 0;
        for _ in 0..ms / 100 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let shortage = at_level(pressure.level());
            short_for += 100 * u64::from(shortage != Shortage::None);
            pressure.update(Instant::now(), shortage);
        }
        short_for
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_stretches_within_a_second_and_returns_within_four() {
        let mut pressure = Pressure::new(0);
        run(&mut pressure, 1000, |_| Shortage::Replicas).await;
        assert_eq!(pressure.level(), MAX_LEVEL);
        run(&mut pressure, 3200, |_| Shortage::None).await;
        assert_eq!(pressure.level(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_limit_of_the_store_is_tested_more_and_more_rarely() {
        let throttled_at_full_rate =
            |level| if level == 0 { Shortage::Store } else { Shortage::None };
        let mut pressure = Pressure::new(0);
        run(&mut pressure, 60_000, throttled_at_full_rate).await;
        assert!(run(&mut pressure, 600_000, throttled_at_full_rate).await <= 400);
    }
}
