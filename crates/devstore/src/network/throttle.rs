//! Rate limits, as S3 has for each partition of a bucket.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::faults::Access;
use crate::Partition;

/// A partition that has been idle may use this much of its allowance at once.
const BURST: Duration = Duration::from_secs(1);

/// Applies the same limits to any number of partitions, which are told apart by name.
pub struct Throttle {
    reads: Mutex<RateLimiter>,
    writes: Mutex<RateLimiter>,
}

impl Throttle {
    pub fn new(limits: Partition) -> Self {
        let limiter = |rate| Mutex::new(RateLimiter::new(rate, Instant::now()));
        Self { reads: limiter(limits.reads.get()), writes: limiter(limits.writes.get()) }
    }

    /// Whether `partition` takes a request that counts as `cost` reads or writes.
    pub fn admits(&self, partition: &str, access: Access, cost: u32) -> bool {
        let limiter = match access {
            Access::Reads => &self.reads,
            Access::Writes => &self.writes,
        };
        limiter.lock().admits(partition, cost, Instant::now())
    }
}

/// A leaky bucket for each partition. Every request reserves time, and is refused when the
/// reservations reach further ahead than the burst.
///
/// A bulk delete is admitted whenever a single write would be, and later requests pay for its other
/// keys. If it needed room for all of its keys, small requests would always keep it out.
struct RateLimiter {
    time_per_request: Duration,
    reserved_until: HashMap<String, Instant>,
    pruned: Instant,
}

impl RateLimiter {
    fn new(per_second: u32, now: Instant) -> Self {
        let time_per_request = Duration::from_secs(1) / per_second;
        Self { time_per_request, reserved_until: HashMap::default(), pruned: now }
    }

    fn admits(&mut self, partition: &str, cost: u32, now: Instant) -> bool {
        if now > self.pruned + BURST {
            self.reserved_until.retain(|_, until| *until > now);
            self.pruned = now;
        }
        let time = self.time_per_request * cost;
        let Some(until) = self.reserved_until.get_mut(partition) else {
            self.reserved_until.insert(partition.to_owned(), now + time);
            return true;
        };
        let start = now.max(*until);
        let admitted = start + self.time_per_request <= now + BURST;
        if admitted {
            *until = start + time;
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_partition_gets_its_rate_and_does_not_slow_another() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(1_000, start);
        let mut admitted_in_second = [0; 4];
        for tick in 0..40_000 {
            let now = start + Duration::from_micros(100) * tick;
            admitted_in_second[tick as usize / 10_000] += u32::from(limiter.admits("busy", 1, now));
            assert!(tick % 20 != 0 || limiter.admits("calm", 1, now));
        }
        assert_eq!(admitted_in_second, [1_999, 1_000, 1_000, 1_000]);
    }

    #[test]
    fn later_requests_pay_for_one_that_is_larger_than_the_burst() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(100, start);
        assert!(limiter.admits("bucket", 1_000, start));
        assert!(!limiter.admits("bucket", 1, start + Duration::from_millis(9_000)));
        assert!(limiter.admits("bucket", 1, start + Duration::from_millis(9_010)));
    }
}
