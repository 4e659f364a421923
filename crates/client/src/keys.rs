//! Making idempotency keys. No I/O.
//!
//! A key is `tidemark:BORN.NAME@HOME`. `BORN` is when the call began, by the replicas' `clock`, and
//! `HOME` is the log of the replica that gets the first attempt. Both are learned from `/readyz` or from earlier
//! writes. A key with no home, or with a wrong one, is just as safe, and its write takes longer.
//! See rule K4 in `docs/protocol.md`.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use rand::TryRng;
use rand::rngs::SysRng;
use serde::Deserialize;
use tokio::time::Instant;

const NAME_BYTES: usize = 12;
/// The most answers in a row that must agree on a home before it is used.
const MAX_CONFIRMATIONS: u32 = 64;
/// The wall clock gains more than this on the monotonic one only if the machine sleeps, or it is set.
const MAX_DRIFT: Duration = Duration::from_secs(1);
/// This machine's clocks may run fast, so the time is asked for again after this long.
const MAX_READING_AGE: Duration = Duration::from_secs(30);

/// A home takes a key by the fast path for 3 s. An attempt that came later would only wait for it.
const MAX_AGE_FOR_HOME_S: u64 = 2;

/// When a call began. All its keys have that date, so that no attempt undoes a later delete.
#[derive(Debug)]
pub(crate) struct CallStart {
    monotonic: Instant,
    /// By the replicas' clock, once that is known. The monotonic clock would miss a sleep.
    clock: Option<Duration>,
}

impl Default for CallStart {
    fn default() -> Self {
        Self { monotonic: Instant::now(), clock: None }
    }
}

impl CallStart {
    /// Notes that a replica has rejected the date.
    pub fn forget_date(&mut self) {
        self.clock = None;
    }
}

/// What a replica adds to its answer to a keyed write.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(crate) struct Hints {
    pub clock: Option<f64>,
    home: Option<u32>,
}

#[derive(Debug)]
pub(crate) struct Keys(Mutex<State>);

#[derive(Clone, Debug)]
struct State {
    clock: Option<Reading>,
    homes: Vec<Home>,
}

/// A replica's `clock`, and when it arrived by each of this machine's clocks.
#[derive(Clone, Copy, Debug)]
struct Reading {
    clock: Duration,
    monotonic: Instant,
    wall: SystemTime,
}

impl Reading {
    /// How long the machine seems to have slept since. The monotonic clock stands still meanwhile.
    fn slept(self) -> Option<Duration> {
        let gain = self.wall.elapsed().ok()?.checked_sub(self.monotonic.elapsed())?;
        (gain > MAX_DRIFT).then_some(gain)
    }

    fn is_current(self) -> bool {
        self.monotonic.elapsed() < MAX_READING_AGE && self.slept().is_none()
    }

    fn now(self) -> Duration {
        self.clock.saturating_add(self.monotonic.elapsed() + self.slept().unwrap_or_default())
    }
}

/// What is known of the log behind one URL. Behind a load balancer the log keeps changing, and
/// naming a wrong home costs seconds. So each change makes the client wait for more answers that
/// agree.
#[derive(Clone, Copy, Debug, Default)]
struct Home {
    log: Option<u32>,
    confirmations: u32,
    needed: u32,
}

impl Home {
    fn observe(&mut self, log: u32) {
        match self.log.replace(log) {
            Some(known) if known != log => {
                (self.confirmations, self.needed) = (0, MAX_CONFIRMATIONS.min(2 * self.needed + 1));
            }
            Some(_) if self.confirmations > MAX_CONFIRMATIONS => self.needed = 0,
            Some(_) => self.confirmations += 1,
            None => self.confirmations = 0,
        }
    }

    fn trusted(self) -> Option<u32> {
        self.log.filter(|_| self.confirmations >= self.needed)
    }
}

impl Keys {
    pub fn new(replicas: usize) -> Self {
        Self(Mutex::new(State { clock: None, homes: vec![Home::default(); replicas] }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a replica has told the time lately, and since this machine last slept.
    pub fn has_clock(&self) -> bool {
        self.state().clock.is_some_and(Reading::is_current)
    }

    /// A new key for the call with `start`. It names the home at `replica`, if that may still take it by
    /// the fast path.
    pub fn make(&self, start: &mut CallStart, replica: Option<usize>) -> String {
        let state = self.state();
        let now = match state.clock {
            Some(reading) => reading.now(),
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        let born = now.saturating_sub(start.monotonic.elapsed()).min(start.clock.unwrap_or(now));
        if state.clock.is_some_and(Reading::is_current) {
            start.clock = Some(born);
        }
        let born = born.as_secs();
        // A counter, or a generator in this process, would be copied by a fork.
        let mut name = [0; 16];
        SysRng.try_fill_bytes(&mut name[..NAME_BYTES]).expect("the system has random bytes");
        let key = format!("tidemark:{born}.{:x}", u128::from_le_bytes(name));
        let is_young = now.as_secs() - born < MAX_AGE_FOR_HOME_S;
        match replica.filter(|_| is_young).and_then(|it| state.homes[it].trusted()) {
            Some(home) => format!("{key}@{home}"),
            None => key,
        }
    }

    /// Records the hints in the answer of `replica` to a request that was `sent` then. A replica
    /// that has no log yet may not know the time either.
    pub fn record_hints(&self, replica: usize, hints: Hints, sent: Instant) {
        let clock = hints.clock.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        if let (Some(clock), Some(home)) = (clock, hints.home) {
            let mut state = self.state();
            // The answer may have waited to be read, so keep a recent time that it does not contradict.
            let recent = state.clock.filter(|it| sent - it.monotonic < MAX_READING_AGE);
            let known = recent.map_or(clock, Reading::now);
            let clock = known.clamp(clock, clock.saturating_add(sent.elapsed()));
            state.clock =
                Some(Reading { clock, monotonic: Instant::now(), wall: SystemTime::now() });
            state.homes[replica].observe(home);
        } else if clock.is_some() {
            // The replica is starting or stopping.
            self.forget_home(replica);
        }
    }

    /// Records that `replica` has failed, and will probably come back with another log.
    pub fn forget_home(&self, replica: usize) {
        self.state().homes[replica].log = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make(keys: &Keys) -> String {
        keys.make(&mut CallStart::default(), Some(0))
    }

    #[tokio::test(start_paused = true)]
    async fn every_key_of_a_call_has_its_start_by_the_replicas_clock_and_a_late_one_has_no_home() {
        let (keys, mut start) = (Keys::new(1), CallStart::default());
        tokio::time::advance(Duration::from_secs(1)).await;
        keys.record_hints(0, Hints { clock: Some(1001.5), home: Some(7) }, Instant::now());
        let first = keys.make(&mut start, Some(0));
        assert!(first.starts_with("tidemark:1000.") && first.ends_with("@7"), "{first}");
        tokio::time::advance(Duration::from_secs(5)).await;
        let late = keys.make(&mut start, Some(0));
        assert!(late.starts_with("tidemark:1000.") && !late.contains('@'), "{late}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_must_be_told_again_after_a_while() {
        let keys = Keys::new(1);
        keys.record_hints(0, Hints { clock: Some(1000.0), home: Some(7) }, Instant::now());
        assert!(keys.has_clock());
        tokio::time::advance(MAX_READING_AGE).await;
        assert!(!keys.has_clock());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_does_not_confirm_an_old_time() {
        let keys = Keys::new(1);
        keys.record_hints(0, Hints { clock: Some(1000.0), home: Some(7) }, Instant::now());
        // This machine counts 50 s while the replicas count 40, and then waits 5 s for an answer.
        tokio::time::advance(Duration::from_secs(50)).await;
        let sent = Instant::now();
        tokio::time::advance(Duration::from_secs(5)).await;
        keys.record_hints(0, Hints { clock: Some(1045.0), home: Some(7) }, sent);
        assert!(make(&keys).starts_with("tidemark:1045."), "{}", make(&keys));
    }

    #[test]
    fn copies_of_one_state_make_different_keys() {
        let keys = Keys::new(1);
        let copy = Keys(Mutex::new(keys.state().clone()));
        let name = |keys: &Keys| make(keys).split_once('.').unwrap().1.to_owned();
        assert_ne!(name(&keys), name(&copy));
    }

    #[test]
    fn a_url_that_leads_to_many_replicas_stops_being_a_home() {
        let keys = Keys::new(1);
        let names_home_after = |home| {
            keys.record_hints(
                0,
                Hints { clock: Some(1_800_000_000.5), home: Some(home) },
                Instant::now(),
            );
            make(&keys).contains('@')
        };
        assert!(!make(&keys).contains('@'));
        assert!(names_home_after(7) && make(&keys).ends_with("@7"));
        assert_eq!([8, 8, 9, 9, 9, 8, 8].map(names_home_after).iter().filter(|&&it| it).count(), 1);
        assert!([8; 7].map(names_home_after)[6]);
        keys.record_hints(0, Hints { clock: Some(1_800_000_001.0), home: None }, Instant::now());
        assert!(!make(&keys).contains('@'), "a replica that drains is no home");
    }
}
