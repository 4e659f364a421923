//! How long a healthy store takes to serve a request, and how many requests it accepts.

use std::time::Duration;

use tokio::time::Instant;

use super::{Objects, Request};
use crate::{Region, SimRng};

/// The share of requests that S3 fails even when it is healthy.
const CLOUD_ERROR_RATE: f64 = 1e-4;

/// How the time that a request takes is drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Latency {
    /// Nearly constant, and the request takes effect halfway.
    #[default]
    Standard,
    /// As on S3: the wire's round trip plus a lognormal service time, and the request takes effect
    /// at a random point within that. So requests overtake each other all the time.
    Cloud,
}

impl Latency {
    /// The time on the wire between a `client` and a `bucket`, in one direction.
    pub(super) fn one_way(self, client: Region, bucket: Region, rng: &SimRng) -> Duration {
        let (standard_ms, cloud_ms) = match (client.min(bucket), client.max(bucket)) {
            (Region::UsEast, Region::London) => (150, 76),
            (Region::UsEast, Region::Sydney) => (300, 200),
            (Region::London, Region::Sydney) => (300, 265),
            _ => (80, 2),
        };
        let round_trip_ms = if self == Self::Cloud { cloud_ms } else { standard_ms };
        let least = round_trip_ms / 2;
        rng.millis(least..=least + least / 8 + 1)
    }

    /// The time that the store works on `request` before it takes effect, and after.
    pub(super) fn service_time(
        self,
        request: &Request,
        objects: &Objects,
        rng: &SimRng,
    ) -> Option<(Duration, Duration)> {
        if self == Self::Standard {
            return None;
        }
        let (median_ms, sigma) = match request {
            Request::Put { .. } | Request::Delete(_) => {
                (60.0 + 20.0 * request.body_size() as f64 / f64::from(1 << 20), 0.29)
            }
            Request::Get { .. } if !objects.has_body_for(request) => (10.0, 0.41),
            Request::Get { .. } | Request::List(_) => (26.0, 0.51),
        };
        let total_ms = rng.lognormal(median_ms, sigma).round() as u64;
        let before = rng.millis(0..=total_ms);
        Some((before, Duration::from_millis(total_ms) - before))
    }

    pub(super) fn fails(self, rng: &SimRng) -> bool {
        self == Self::Cloud && rng.chance(CLOUD_ERROR_RATE)
    }
}

/// The requests a second that the bucket accepts while it is one partition. The rest get a 503.
#[derive(Clone, Copy, Debug)]
pub struct Partition {
    /// PUTs and deleted keys.
    pub writes: u32,
    /// GETs, HEADs and LISTs.
    pub reads: u32,
}

/// Enforces a [`Partition`]'s limits.
pub(crate) struct Throttle {
    writes: TokenBucket,
    reads: TokenBucket,
}

impl Throttle {
    pub fn new(Partition { writes, reads }: Partition) -> Self {
        Self { writes: TokenBucket::new(writes), reads: TokenBucket::new(reads) }
    }

    pub(super) fn admits(&mut self, request: &Request) -> bool {
        match request {
            Request::Get { .. } | Request::List(_) => self.reads.take(1),
            Request::Put { .. } => self.writes.take(1),
            Request::Delete(keys) => self.writes.take(keys.len()),
        }
    }
}

/// Serves requests in turn at a fixed rate, and refuses none.
pub(crate) struct Queue {
    interval: Duration,
    free_at: Instant,
}

impl Queue {
    pub fn new(rate: u32) -> Self {
        Self { interval: Duration::from_secs(1) / rate, free_at: Instant::now() }
    }

    /// Serves nothing for this `time`, besides what is waiting.
    pub fn stall(&mut self, time: Duration) {
        self.free_at = self.free_at.max(Instant::now()) + time;
    }

    /// Adds a request, and returns how long it must wait.
    pub(super) fn join(&mut self) -> Duration {
        self.free_at = self.free_at.max(Instant::now()) + self.interval;
        self.free_at - Instant::now()
    }
}

/// Holds at most one second's tokens.
struct TokenBucket {
    rate: f64,
    tokens: f64,
    refilled: Instant,
}

impl TokenBucket {
    fn new(rate: u32) -> Self {
        Self { rate: rate.into(), tokens: rate.into(), refilled: Instant::now() }
    }

    /// Takes `count` tokens if there is at least one. A bulk delete can thus leave a debt.
    fn take(&mut self, count: usize) -> bool {
        let elapsed = std::mem::replace(&mut self.refilled, Instant::now()).elapsed();
        self.tokens = self.rate.min(self.tokens + self.rate * elapsed.as_secs_f64());
        let available = self.tokens >= 1.0;
        if available {
            self.tokens -= count as f64;
        }
        available
    }
}
