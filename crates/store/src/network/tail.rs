//! The `tail` profile: what S3 does on an ordinary bad day.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::faults::Access;

const SLOW_SHARE: f64 = 0.01;
const SLOW_BY: Duration = Duration::from_millis(500);
const UNAVAILABLE_SHARE: f64 = 0.001;
const WRITES_PER_SECOND: u32 = 3_500;
const READS_PER_SECOND: u32 = 5_500;

/// A prefix that has been quiet may take this much of its allowance at once.
const BURST: Duration = Duration::from_secs(1);

pub struct Tail {
    reads: Mutex<Throttle>,
    writes: Mutex<Throttle>,
}

impl Default for Tail {
    fn default() -> Self {
        let throttle = |rate| Mutex::new(Throttle::new(rate, Instant::now()));
        Self { reads: throttle(READS_PER_SECOND), writes: throttle(WRITES_PER_SECOND) }
    }
}

impl Tail {
    /// Draws the extra time that a request takes before it has its effect.
    pub fn holdup() -> Duration {
        if rand::random_bool(SLOW_SHARE) { SLOW_BY } else { Duration::ZERO }
    }

    /// Whether a request gets a 503, by bad luck or because its prefix is too busy. An object's
    /// prefix is its path up to the last slash. Listings and bulk deletes share their bucket's.
    pub fn turns_away(&self, path: &str, access: Access) -> bool {
        let path = path.trim_start_matches('/');
        let prefix = path.rsplit_once('/').map_or(path, |(prefix, _)| prefix);
        let throttle = match access {
            Access::Reads => &self.reads,
            Access::Writes => &self.writes,
        };
        rand::random_bool(UNAVAILABLE_SHARE) || !throttle.lock().admits(prefix, Instant::now())
    }
}

/// A leaky bucket for each prefix. Every request books a slice of time, and is turned away when
/// the bookings reach further ahead than the burst.
struct Throttle {
    slice: Duration,
    booked_until: HashMap<String, Instant>,
    pruned: Instant,
}

impl Throttle {
    fn new(per_second: u32, now: Instant) -> Self {
        let slice = Duration::from_secs(1) / per_second;
        Self { slice, booked_until: HashMap::default(), pruned: now }
    }

    fn admits(&mut self, prefix: &str, now: Instant) -> bool {
        if now > self.pruned + BURST {
            self.booked_until.retain(|_, until| *until > now);
            self.pruned = now;
        }
        let Some(until) = self.booked_until.get_mut(prefix) else {
            self.booked_until.insert(prefix.to_owned(), now + self.slice);
            return true;
        };
        let extended = now.max(*until) + self.slice;
        let admitted = extended <= now + BURST;
        if admitted {
            *until = extended;
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_prefix_gets_its_rate_and_does_not_slow_another() {
        let start = Instant::now();
        let mut throttle = Throttle::new(1_000, start);
        let mut admitted_in_second = [0; 4];
        for tick in 0..40_000 {
            let now = start + Duration::from_micros(100) * tick;
            admitted_in_second[tick as usize / 10_000] += u32::from(throttle.admits("busy", now));
            assert!(tick % 20 != 0 || throttle.admits("calm", now));
        }
        assert_eq!(admitted_in_second, [1_999, 1_000, 1_000, 1_000]);
    }

    #[test]
    fn reads_and_writes_of_one_directory_share_a_throttle_each() {
        let tail = Tail::default();
        for path in ["/b/logs/7/1", "/b/logs/7/2", "/b/logs/8/1"] {
            while tail.turns_away(path, Access::Writes) {}
        }
        let mut prefixes: Vec<_> = tail.writes.lock().booked_until.keys().cloned().collect();
        prefixes.sort();
        assert_eq!(prefixes, ["b/logs/7", "b/logs/8"]);
        assert!(tail.reads.lock().booked_until.is_empty());
    }
}
