//! Bounds on the store's clock, from the `Date` header of its answers.
//!
//! This is Cristian's algorithm. The store read its clock between a request and the answer, so a
//! late answer gives wider bounds, and never wrong ones. `Date` has whole seconds, but the
//! intersection of many answers' bounds is about as narrow as a round trip.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use metrics::Gauge;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::clock::RATE;
use crate::{Env, RunningClock};

/// What the store's answers have shown of its clock. Clones share their state.
#[derive(Clone)]
pub struct StoreClock {
    bounds: Arc<Mutex<Option<Bounds>>>,
    env: Env,
    skew: Gauge,
}

impl StoreClock {
    /// A clock for a store that has not answered yet. A metric reports the skew of the wall clock
    /// of `env` against it.
    pub fn new(env: Env) -> Self {
        Self { bounds: Arc::default(), env, skew: metrics::gauge!("tidemark_clock_skew_seconds") }
    }

    /// Records the answer to a request that was sent at `sent`. Its `Date` is `seconds` since 1970.
    pub fn observe(&self, sent: Instant, seconds: u64) {
        let new = Bounds::of_answer(sent, seconds);
        let mut bounds = self.bounds.lock();
        // Bounds that contradict the old ones replace them: the store's clock has jumped.
        let new = bounds.and_then(|old| old.intersection(new)).unwrap_or(new);
        *bounds = Some(new);
        drop(bounds);

        let wall_clock_ms = self.env.wall_clock_ms();
        let nearest_ms = wall_clock_ms.max(new.earliest_ms()).min(new.latest_ms());
        self.skew.set((wall_clock_ms as f64 - nearest_ms as f64) / 1000.0);
    }

    /// The lower and upper bounds on the store's clock now, or `None` until an answer has had a
    /// date.
    pub(super) fn now_ms(&self) -> Option<RangeInclusive<u64>> {
        self.bounds.lock().map(|bounds| bounds.earliest_ms()..=bounds.latest_ms())
    }
}

impl fmt::Debug for StoreClock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("StoreClock").field(&self.now_ms()).finish()
    }
}

/// The lower bound runs slow and the upper bound fast, to allow for this machine's timer.
#[derive(Clone, Copy)]
struct Bounds {
    earliest: RunningClock,
    /// A time in milliseconds, and an instant at which the store's clock had not passed that time.
    latest: (u64, Instant),
}

impl Bounds {
    fn of_answer(sent: Instant, seconds: u64) -> Self {
        Self { earliest: RunningClock::new(seconds * 1000), latest: (seconds * 1000 + 1000, sent) }
    }

    fn earliest_ms(&self) -> u64 {
        self.earliest.now_ms()
    }

    fn latest_ms(&self) -> u64 {
        let (ms, at) = self.latest;
        ms + (at.elapsed().as_secs_f64() * 1000.0 / RATE) as u64
    }

    fn intersection(self, other: Self) -> Option<Self> {
        let earliest = std::cmp::max_by_key(self, other, Self::earliest_ms).earliest;
        let latest = std::cmp::min_by_key(self, other, Self::latest_ms).latest;
        Some(Self { earliest, latest }).filter(|both| both.earliest_ms() <= both.latest_ms())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    /// A store whose clock showed `start_ms` when it was created.
    struct Store {
        start_ms: u64,
        began: Instant,
    }

    impl Store {
        fn new(start_ms: u64) -> Self {
            Self { start_ms, began: Instant::now() }
        }

        fn now_ms(&self) -> u64 {
            self.start_ms + self.began.elapsed().as_millis() as u64
        }

        /// Answers a request with the given delay in each direction. Returns the width of the
        /// bounds.
        async fn answer(&self, clock: &StoreClock, there_ms: u64, back_ms: u64) -> u64 {
            let sent = Instant::now();
            sleep(Duration::from_millis(there_ms)).await;
            let seconds = self.now_ms() / 1000;
            sleep(Duration::from_millis(back_ms)).await;
            clock.observe(sent, seconds);
            let bounds = clock.now_ms().unwrap();
            assert!(bounds.contains(&self.now_ms()), "{} is not in {bounds:?}", self.now_ms());
            bounds.end() - bounds.start()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_is_late_either_way_gives_true_bounds() {
        for (there_ms, back_ms) in [(8_000, 0), (0, 8_000)] {
            let clock = StoreClock::new(Env::system(0));
            Store::new(1_000_500).answer(&clock, there_ms, back_ms).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_answers_narrow_the_bounds_and_a_late_one_does_not_widen_them() {
        let (store, clock) = (Store::new(1_000_500), StoreClock::new(Env::system(0)));
        for _ in 0..100 {
            store.answer(&clock, 20, 20).await;
        }
        assert!(store.answer(&clock, 20, 20).await < 150);
        assert!(store.answer(&clock, 2_000, 2_000).await < 250);
    }

    #[tokio::test(start_paused = true)]
    async fn the_bounds_follow_a_clock_that_jumps() {
        let clock = StoreClock::new(Env::system(0));
        for start_ms in [1_000_000, 9_000_000, 1_000_000] {
            assert!(Store::new(start_ms).answer(&clock, 20, 20).await < 1_100);
        }
    }
}
