//! Hedged requests for a tide that is about to land (`journal/reading-tides.md`).
//!
//! A write shows everywhere only once the slowest reader has its tide. With one request, a far reader
//! must wait until the tide has almost surely landed, since a miss costs it a long round trip, and that
//! request may still be slow. A *burst* repeats the request without waiting for answers, and so can
//! begin sooner. The first hit ends it.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::Result;
use tokio::time::{Instant, sleep_until};

/// A tide of up to this size earns no extra request, so a small database sends none.
pub(crate) const MIN_BYTES: usize = 8 << 10;
/// The farthest readers send `n` extra requests once a tide has `n²` times this many further bytes for
/// each reader. So the price of a write rises by at most the same small amount in any fleet.
const BYTES_PER_READER: f64 = 80.0;
/// A nearer reader has its tides sooner anyway, and sends fewer in proportion to its round trip.
const FARTHEST_RTT: Duration = Duration::from_millis(200);
const MAX_EXTRA_REQUESTS: usize = 4;
/// The extra requests for a tide may download this much. More would only slow the first.
const MAX_EXTRA_BYTES: usize = 256 << 10;
/// Each extra request needs this much of announced jitter. A steady store leaves nothing to gain.
const JITTER_PER_REQUEST: Duration = Duration::from_millis(3);

/// How many extra requests one of so many `readers` may send for an object of the next tide, if the
/// last had this `size` and `jitter`. The reader waits for a place that is `rtt` away.
pub(crate) fn extra_requests(size: usize, readers: usize, rtt: Duration, jitter: Duration) -> u32 {
    let share = size.saturating_sub(MIN_BYTES) as f64 / readers.max(1) as f64;
    let earned = (share / BYTES_PER_READER).sqrt() * rtt.div_duration_f64(FARTHEST_RTT).min(1.0);
    let useful =
        (MAX_EXTRA_BYTES / size.max(1)).min(jitter.div_duration_f64(JITTER_PER_REQUEST) as usize);
    (earned as usize).min(useful).min(MAX_EXTRA_REQUESTS) as u32
}

/// When one request is sent, until it hits.
#[derive(Clone, Copy)]
pub(crate) struct Burst {
    pub first: Instant,
    /// The request that is sent at this time or later is the last. So a process that is late sends fewer.
    pub last: Instant,
    pub spacing: Duration,
    pub max_in_flight: usize,
}

impl Burst {
    /// One request, `at` this time.
    pub fn once(at: Instant) -> Self {
        Self { first: at, last: at, spacing: Duration::ZERO, max_in_flight: 1 }
    }

    /// Returns the first answer that `is_hit` or an error, or else the answer to the last request.
    pub async fn send<T, F: Future<Output = Result<T>>>(
        self,
        request: impl Fn() -> F,
        is_hit: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let send = |is_last: bool| request().map(move |answer| (answer, is_last));
        let (mut in_flight, mut next) = (FuturesUnordered::new(), Some(self.first));
        loop {
            let due = next.filter(|_| in_flight.len() < self.max_in_flight);
            tokio::select! {
                biased;
                Some(done) = in_flight.next() => match done {
                    (Ok(miss), false) if !is_hit(&miss) => {}
                    (answer, _) => return answer,
                },
                () = wait_until(due.unwrap_or(self.last)), if due.is_some() => {
                    let now = Instant::now();
                    next = (now < self.last).then(|| self.last.min(now + self.spacing));
                    in_flight.push(send(next.is_none()));
                }
            }
        }
    }
}

/// Unlike a bare timer, this costs no wake-up if the time has come.
pub(crate) async fn wait_until(at: Instant) {
    if at > Instant::now() {
        sleep_until(at).await;
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Runs a burst from 10 to 40 ms, for an object that lands at `lands` ms, in a process that gets to
    /// it at `begins` ms. Gives the times of the requests, and the time and outcome of the result.
    async fn run(begins: u64, lands: u64, rtt: u64, max_in_flight: usize) -> (Vec<u64>, u64, bool) {
        let (origin, sent) = (Instant::now(), Mutex::new(Vec::new()));
        let now = || origin.elapsed().as_millis() as u64;
        let request = || async {
            let at = now();
            sent.lock().push(at);
            sleep(ms(rtt)).await;
            Ok(at >= lands)
        };
        sleep(ms(begins)).await;
        let (first, last) = (origin + ms(10), origin + ms(40));
        let burst = Burst { first, last, spacing: ms(10), max_in_flight };
        let is_hit = burst.send(request, |&is_hit| is_hit).await.unwrap();
        (sent.into_inner(), now(), is_hit)
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_hit_ends_a_burst_and_only_the_last_miss_does() {
        assert_eq!(run(0, 15, 200, 4).await, (vec![10, 20, 30, 40], 220, true));
        assert_eq!(run(0, 15, 5, 4).await, (vec![10, 20], 25, true));
        assert_eq!(run(0, 99, 200, 4).await, (vec![10, 20, 30, 40], 240, false));
        assert_eq!(run(0, 99, 25, 1).await, (vec![10, 35, 60], 85, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_process_that_is_late_sends_fewer_requests() {
        assert_eq!(run(35, 0, 200, 4).await.0, [35, 40]);
        assert_eq!(run(50, 0, 200, 4).await.0, [50]);
    }

    #[test]
    fn only_far_readers_of_a_busy_database_send_extra_requests_and_fewer_in_a_large_fleet() {
        let by_region =
            |size, readers| [2, 76, 200].map(|it| extra_requests(size, readers, ms(it), ms(20)));
        assert_eq!(by_region(8_000, 3), [0, 0, 0]);
        assert_eq!(by_region(54_000, 300), [0, 0, 1]);
        assert_eq!(by_region(24_000, 9), [0, 1, 4]);
        assert_eq!(by_region(1_000_000, 9), [0, 0, 0]);
        assert_eq!(extra_requests(24_000, 9, ms(300), ms(2)), 0);
    }
}
