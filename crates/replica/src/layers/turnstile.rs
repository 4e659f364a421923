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
    state: Mutex<State>,
}

struct State {
    limit: usize,
    quickest: Duration,
}

impl Turnstile {
    pub fn new() -> Self {
        let state = State { limit: AT_FIRST, quickest: Duration::from_secs(3600) };
        Self { turns: Semaphore::new(AT_FIRST), state: Mutex::new(state) }
    }

    /// Runs `fetch` when it is its turn.
    pub async fn pass<T, E>(&self, fetch: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let turn = self.turns.acquire().await.expect("the semaphore is never closed");
        let began = Instant::now();
        let fetched = fetch.await?;
        let took = began.elapsed();

        let mut state = self.state.lock();
        // It creeps up, so that a path which has become longer for good is accepted in the end.
        state.quickest = took.min(state.quickest.mul_f64(1.0005));
        let slow = took > state.quickest.mul_f64(1.25) + SLOW_BY;
        if slow && state.limit > FEWEST {
            state.limit -= 1;
            turn.forget();
        } else if !slow && state.limit < MOST && self.turns.available_permits() == 0 {
            state.limit += 1;
            self.turns.add_permits(1);
        }
        Ok(fetched)
    }
}
