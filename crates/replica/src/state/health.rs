//! Failure detection by timeouts: how old the replica's data is, and whether it was paused.
//!
//! These checks use a clock, so they decide only whether the replica answers a request. They never
//! decide which rows an answer has.

use std::time::Duration;

use tidemark_bucket::timing::{CUT_OFF_TIMEOUT, MAX_AGE_FOR_WRITES, MAX_PULL_GAP};
use tokio::time::Instant;

/// More than this between two ticks means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(2);
/// If the wall clock gains more than this on the timer between two ticks, the machine was suspended.
/// A wall clock that is set forward looks the same, and costs no more than a pause.
const SUSPEND_THRESHOLD: Duration = Duration::from_millis(250);
/// For this long after a pause, requests may still come that were sent during it. A server must
/// also refuse those that it reads later, from sockets that it has not emptied yet.
const SOCKET_BACKLOG_TIME: Duration = Duration::from_millis(750);

pub(super) struct Health {
    /// The last time at which the tides applied were all that existed.
    current_at: Option<Instant>,
    /// The same, unless the bucket has just lost the next tide, or a takeover has yet to decide it.
    pulled_at: Option<Instant>,
    /// The last such time that follows `current_at` with no gap over [`MAX_PULL_GAP`].
    followed_until: Option<Instant>,
    /// When a tide that stands in for a pull last came soon after a true one.
    stand_in_at: Option<Instant>,
    started: Instant,
    last_tick: Instant,
    /// The last tick of each [serving thread](crate::admission::cpu::serving_thread).
    thread_ticks: Vec<Instant>,
    /// The wall clock at the last tick.
    last_wall_ms: Option<u64>,
    /// The time that the timer has missed since `current_at` was recorded.
    missed: Duration,
    /// When the last pause ended.
    resumed_at: Option<Instant>,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            current_at: None,
            pulled_at: None,
            followed_until: None,
            stand_in_at: None,
            started: now,
            last_tick: now,
            thread_ticks: vec![now],
            last_wall_ms: None,
            missed: Duration::ZERO,
            resumed_at: None,
        }
    }

    /// Records that the tides applied were all that existed at `current_at`, which must allow for
    /// [`Self::missed_by_timer`].
    pub fn record_pull(&mut self, current_at: Option<Instant>, pulled_at: Option<Instant>) {
        self.stand_in_at = self.stand_in_at.filter(|_| self.missed.is_zero());
        let last = self.followed_until().max(current_at);
        let next = pulled_at.filter(|&at| last.is_some_and(|last| at - last <= MAX_PULL_GAP));
        self.followed_until = last.max(next);
        (self.current_at, self.pulled_at, self.missed) = (current_at, pulled_at, Duration::ZERO);
    }

    /// Until when the replica has kept looking for the next tide, since it last had the newest.
    pub fn followed_until(&self) -> Option<Instant> {
        self.followed_until?.checked_sub(self.missed)
    }

    /// For how long the machine has been suspended since the last pull was recorded, if at all.
    pub fn missed_by_timer(&self) -> Option<Duration> {
        Some(self.missed).filter(|it| !it.is_zero())
    }

    /// The time since the last pull, or `None` before the replica has first had the newest tide.
    pub fn age(&self, now: Instant) -> Option<Duration> {
        self.current_at.map(|at| now - at + self.missed)
    }

    /// Whether the replica has looked for the next tide recently enough to take writes (rule W7).
    pub fn has_pulled_lately(&self, now: Instant) -> bool {
        self.is_recent(self.current_at.max(self.pulled_at).max(self.stand_in_at), now)
    }

    /// Records a tide after which the replica needs several long round trips to read a backlog and to
    /// verify a 404. The tide gives it the time that a pull does.
    pub fn record_stand_in(&mut self, now: Instant) {
        if self.is_recent(self.current_at.max(self.pulled_at), now) {
            self.stand_in_at = Some(now);
        }
    }

    fn is_recent(&self, at: Option<Instant>, now: Instant) -> bool {
        at.is_some_and(|at| now - at + self.missed <= MAX_AGE_FOR_WRITES)
    }

    /// Whether the bucket has stopped answering, given when it last answered a read. The time in
    /// which the process was paused does not count.
    pub fn is_cut_off(&self, last_read: Option<Instant>, now: Instant) -> bool {
        now - last_read.max(self.resumed_at).unwrap_or(self.started) > CUT_OFF_TIMEOUT
    }

    /// Whether a write that the server first saw at `arrived` may have waited through a pause.
    ///
    /// Its client gave up long ago, and may have deleted the row since. Stamped now, the write
    /// would have "seen" that delete, and would bring the row back.
    pub fn may_predate_pause(&self, arrived: Instant) -> bool {
        self.resumed_at.is_some_and(|resumed_at| arrived < resumed_at + SOCKET_BACKLOG_TIME)
    }

    /// Whether the replica has been paused since it last had the newest tide.
    pub fn is_behind_by_pause(&self) -> bool {
        self.resumed_at > self.current_at
    }

    /// When the last pause ended.
    pub fn resumed_at(&self) -> Option<Instant> {
        self.resumed_at
    }

    /// The wall clock at the last tick.
    pub fn wall_ms(&self) -> u64 {
        self.last_wall_ms.unwrap_or(0)
    }

    /// Records a suspend that stopped the wall clock too, and that only the store's clock has shown.
    pub fn record_suspend(&mut self, now: Instant, missed: Duration) {
        if !missed.is_zero() {
            tracing::warn!(?missed, "this machine was suspended, or the store's clock has jumped");
            (self.missed, self.resumed_at) = (self.missed.saturating_add(missed), Some(now));
        }
    }

    /// Records that the process is running. This must come before every check above.
    ///
    /// A pause of one `thread` counts as well, since requests have waited in that thread's sockets.
    pub fn tick(&mut self, now: Instant, wall_ms: u64, thread: usize) {
        let mut since_last = now - std::mem::replace(&mut self.last_tick, now);
        let last_wall_ms = self.last_wall_ms.replace(wall_ms).unwrap_or(wall_ms);
        let by_wall = Duration::from_millis(wall_ms.saturating_sub(last_wall_ms));
        if by_wall > since_last + SUSPEND_THRESHOLD {
            self.missed = self.missed.saturating_add(by_wall - since_last);
            since_last = by_wall;
        }
        if self.thread_ticks.len() <= thread {
            self.thread_ticks.resize(thread + 1, now);
        }
        since_last = since_last.max(now - std::mem::replace(&mut self.thread_ticks[thread], now));
        if since_last > PAUSE_THRESHOLD {
            tracing::warn!(paused_for = ?since_last, "this process was paused");
            self.resumed_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undecided_pulls_count_as_following_only_while_they_have_no_gap() {
        let start = Instant::now();
        let (mut health, at) = (Health::new(start), |s| Some(start + Duration::from_secs(s)));
        (0..=20).chain(30..=40).for_each(|second| health.record_pull(at(0), at(second)));
        assert_eq!(health.followed_until(), at(20));
        health.record_pull(at(41), at(42));
        assert_eq!(health.followed_until(), at(42));
    }

    #[test]
    fn a_pause_of_one_thread_counts_although_the_others_run() {
        for (paused, running) in [(0, 1), (1, 0)] {
            let start = Instant::now();
            let (mut health, at) = (Health::new(start), |s| start + Duration::from_secs(s));
            health.tick(at(0), 0, paused);
            (0..=3).for_each(|second| health.tick(at(second), 0, running));
            assert!(!health.may_predate_pause(at(3)));
            health.tick(at(3), 0, paused);
            assert!(health.may_predate_pause(at(3)));
        }
    }

    #[test]
    fn a_tide_stands_in_for_a_pull_only_soon_after_one() {
        let start = Instant::now();
        let (mut health, at) = (Health::new(start), |s| start + Duration::from_secs(s));
        health.record_pull(Some(at(0)), None);
        [2, 4].into_iter().for_each(|second| health.record_stand_in(at(second)));
        assert!(health.has_pulled_lately(at(5)) && !health.has_pulled_lately(at(6)));
        assert_eq!(health.followed_until(), Some(at(0)));

        health.record_suspend(at(3), Duration::from_secs(60));
        health.record_pull(None, None);
        assert!(!health.has_pulled_lately(at(3)));
    }
}
