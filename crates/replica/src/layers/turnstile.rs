//! How many fetches may be in flight.
//!
//! Each needs a connection of its own. A fixed limit is either too low for a batch of cold rows, or
//! so high that a slow store gets thousands of new connections just when it can least take them.
//! So the limit rises while fetches queue and answers come as quickly as ever, and falls otherwise.
//!
//! The newest fetch goes first. In the order of arrival, a queue that had once grown as long as the
//! readers' patience would give every turn to a fetch about to be abandoned, and would never clear.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

const FEWEST: usize = 16;
const AT_FIRST: usize = 24;
const MOST: usize = 512;
/// An answer is slow if it takes this much longer than the quickest, and a quarter as much again.
const SLOW_BY: Duration = Duration::from_millis(20);

pub(super) struct Turnstile {
    state: Mutex<State>,
    vacancy: Notify,
}

struct State {
    limit: usize,
    in_flight: usize,
    queued: usize,
}

/// Makes room for the next fetch when dropped.
struct Turn<'a>(&'a Turnstile);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_flight -= 1;
        self.0.vacancy.notify_last();
    }
}

impl Turnstile {
    pub fn new() -> Self {
        Self {
            state: Mutex::new(State { limit: AT_FIRST, in_flight: 0, queued: 0 }),
            vacancy: Notify::new(),
        }
    }

    /// Runs `fetch` when it is its turn. It should take about `distance`.
    pub async fn pass<T, E>(
        &self,
        distance: Duration,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _turn = self.turn().await;
        let began = Instant::now();
        let fetched = fetch.await?;
        let slow = began.elapsed() > distance.mul_f64(1.25) + SLOW_BY;

        let mut state = self.state.lock();
        if slow && state.limit > FEWEST {
            state.limit -= 1;
        } else if !slow && state.limit < MOST && state.in_flight + state.queued >= state.limit {
            state.limit += 1;
            self.vacancy.notify_last();
        }
        Ok(fetched)
    }

    async fn turn(&self) -> Turn<'_> {
        loop {
            let mut vacancy = pin!(self.vacancy.notified());
            vacancy.as_mut().enable();
            {
                let mut state = self.state.lock();
                if state.in_flight < state.limit {
                    state.in_flight += 1;
                    return Turn(self);
                }
                state.queued += 1;
            }
            let _queued = Queued(self);
            vacancy.await;
        }
    }
}

/// Counts a fetch as waiting until dropped.
struct Queued<'a>(&'a Turnstile);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queued -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_built_up_during_an_outage_clears() {
        let (turnstile, distance) = (Turnstile::new(), Duration::from_millis(300));
        let healed = Instant::now() + Duration::from_secs(10);
        let fetch = || async {
            let lost = Instant::now() < healed;
            sleep(if lost { Duration::from_secs(60) } else { distance }).await;
            Ok::<_, ()>(())
        };
        // Two hundred reads a second for half a minute, each given up after five seconds.
        let read = async |number: u64| {
            sleep(Duration::from_millis(5 * number)).await;
            timeout(Duration::from_secs(5), turnstile.pass(distance, fetch())).await.is_ok()
        };
        let answered = join_all((0..6000).map(read)).await;
        assert!(answered[4000..].iter().all(|&answered| answered));
    }
}
