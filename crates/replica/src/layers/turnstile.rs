//! How many fetches may be in flight.
//!
//! Each needs a connection of its own. A fixed limit is either too low for a batch of cold rows, or
//! so high that a slow store gets thousands of new connections just when it can least take them.
//! So the limit rises while fetches queue and answers come as quickly as ever, and falls otherwise.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

const FEWEST: usize = 16;
const AT_FIRST: usize = 24;
const MOST: usize = 512;
/// An answer is slow if it takes this much longer than the quickest, and a quarter as much again.
const SLOW_BY: Duration = Duration::from_millis(20);

pub(super) struct Turnstile {
    turns: Semaphore,
    limit: Mutex<usize>,
}

impl Turnstile {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(AT_FIRST), limit: Mutex::new(AT_FIRST) }
    }

    /// Runs `fetch` when it is its turn. It should take about `distance`.
    pub async fn pass<T, E>(
        &self,
        distance: Duration,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let turn = self.turns.acquire().await.expect("the semaphore is never closed");
        let began = Instant::now();
        let fetched = fetch.await?;
        let slow = began.elapsed() > distance.mul_f64(1.25) + SLOW_BY;

        let mut limit = self.limit.lock();
        if slow && *limit > FEWEST {
            *limit -= 1;
            turn.forget();
        } else if !slow && *limit < MOST && self.turns.available_permits() == 0 {
            *limit += 1;
            self.turns.add_permits(1);
        }
        Ok(fetched)
    }
}
