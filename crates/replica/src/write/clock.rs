//! The timestamps of this replica's writes. No I/O.
//!
//! Every later write is stamped above all that it has seen. So one timestamp that is years ahead
//! would order all concurrent register writes by chance for years. A wall clock that is far from
//! the database's clock is therefore not used.
//!
//! But a tide shows the database's clock late: the tide may be old, or its gatherer may be new. A
//! correct wall clock must not be given up for that, or its writes would lose to earlier ones.

use std::time::Duration;

use tidemark_bucket::format::Header;
use tidemark_bucket::{Nonce, RunningClock};
use tidemark_crdt::{HybridClock, Timestamp};
use tokio::time::Instant;

/// More than the time that a segment and a tide take to arrive, by which the estimate lags. It is
/// also how far the stamps of two replicas can be apart, so it must not be much more.
const MAX_SKEW_MS: u64 = 1000;
/// The estimate may lead the tides' clock by more than this for [`CATCH_UP_TIMEOUT`].
const MAX_LEAD_MS: u64 = 500;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// A new estimate may lag by this much, until a tide proves that the wall clock is ahead.
const MAX_NEW_LAG_MS: u64 = 60_000;

pub(crate) struct StampClock {
    hybrid: HybridClock,
    /// The database's clock, as far as the tides show.
    database: RunningClock,
    leading_since: Option<Instant>,
    /// Whether the estimate may still lag because it is new.
    is_new: bool,
    /// The latest tide's term, and when its first tide was seen.
    term: Option<(Nonce, Instant)>,
}

impl StampClock {
    pub fn new(header: &Header) -> Self {
        Self {
            hybrid: HybridClock::default(),
            database: RunningClock::new(header.clock_ms),
            leading_since: None,
            is_new: true,
            term: None,
        }
    }

    /// Takes in a tide, which is known to have been cut after `cut_after`.
    pub fn observe(&mut self, wall_clock_ms: u64, header: &Header, cut_after: Option<Instant>) {
        // A gatherer that has just started cannot know how old the last tide is, so the database's
        // clock loses time. If it is ahead of most wall clocks it never catches up: follow it back.
        let is_confirmed = self.agrees(wall_clock_ms) && !header.clock_is_ahead;
        if self.database.now_ms() > header.clock_ms + MAX_LEAD_MS && !is_confirmed {
            let since = *self.leading_since.get_or_insert_with(Instant::now);
            if since.elapsed() > CATCH_UP_TIMEOUT {
                self.database = RunningClock::new(header.clock_ms);
            }
        } else {
            self.leading_since = None;
        }
        self.database.advance_to(header.clock_ms);
        self.term.take_if(|(term, _)| *term != header.term);
        let (_, first_seen) = *self.term.get_or_insert_with(|| (header.term, Instant::now()));
        // This holds however late the tide has arrived. A new gatherer gets time to hear reports.
        let is_wall_clock_ahead = cut_after.is_some_and(|then| {
            let then_ms = wall_clock_ms.saturating_sub(then.elapsed().as_millis() as u64);
            then > first_seen + CATCH_UP_TIMEOUT && then_ms > header.clock_ms + MAX_SKEW_MS
        });
        self.is_new &=
            !(is_wall_clock_ahead || header.clock_is_ahead || self.agrees(wall_clock_ms));
    }

    fn agrees(&self, wall_clock_ms: u64) -> bool {
        wall_clock_ms.abs_diff(self.database.now_ms()) <= MAX_SKEW_MS
    }

    /// The database's clock, as far as the tides show.
    pub fn database_ms(&self) -> u64 {
        self.database.now_ms()
    }

    /// How far `wall_clock_ms` is ahead of the database's clock.
    pub fn skew_ms(&self, wall_clock_ms: u64) -> f64 {
        wall_clock_ms as f64 - self.database.now_ms() as f64
    }

    /// The timestamp of a write that has seen the tide with `header`.
    pub fn stamp(&mut self, wall_clock_ms: u64, header: &Header) -> Timestamp {
        let database_ms = self.database.now_ms();
        let may_lag_to = database_ms..=database_ms + MAX_NEW_LAG_MS;
        let is_plausible =
            self.agrees(wall_clock_ms) || self.is_new && may_lag_to.contains(&wall_clock_ms);
        let now_ms = if is_plausible { wall_clock_ms } else { database_ms };
        self.hybrid.stamp(now_ms, header.tide, header.highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(clock_ms: u64) -> Header {
        Header { clock_ms, ..Header::first(Nonce(1)) }
    }

    #[tokio::test(start_paused = true)]
    async fn a_correct_wall_clock_is_kept_while_the_tides_lag() {
        let mut clock = StampClock::new(&header(1_000_000));
        clock.observe(1_000_300, &header(1_000_000), None);
        tokio::time::sleep(Duration::from_secs(6)).await;
        for second in 1..=10 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (wall_clock_ms, late) =
                (1_006_300 + 1000 * second, header(1_000_000 + 1000 * second));
            clock.observe(wall_clock_ms, &late, None);
            assert_eq!(clock.stamp(wall_clock_ms, &late), wall_clock_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_replica_allows_for_lag_but_not_for_long_nor_for_years() {
        let mut clock = StampClock::new(&header(1_000_000));
        assert_eq!(clock.stamp(u64::MAX / 2, &header(1_000_000)), 1_000_000);
        assert_eq!(clock.stamp(1_020_000, &header(1_000_000)), 1_020_000);
        clock.observe(1_020_000, &header(1_000_000), None);
        tokio::time::sleep(Duration::from_secs(60)).await;
        // Either the tides take 20 s to arrive or the wall clock is ahead, until one is known to be new.
        clock.observe(
            1_080_000,
            &header(1_060_000),
            Some(Instant::now() - Duration::from_secs(20)),
        );
        assert!(clock.is_new);
        clock.observe(1_080_000, &header(1_060_000), Some(Instant::now()));
        assert_eq!(clock.stamp(1_080_000, &header(1_060_000)), 1_060_000);
    }

    #[tokio::test(start_paused = true)]
    async fn it_follows_a_database_clock_that_has_lost_time_for_good() {
        let mut clock = StampClock::new(&header(1_000_000));
        tokio::time::sleep(Duration::from_secs(20)).await;
        for second in 0..=5 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            clock.observe(0, &header(1_000_000 + 1000 * second), None);
        }
        assert_eq!(clock.stamp(0, &header(1_005_000)), 1_005_000);
    }
}
