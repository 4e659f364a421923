//! The pause between the attempts of a retry loop: constant backoff with jitter.
//!
//! Processes that failed together would otherwise retry together. The mean does not grow, because
//! the deadlines in `docs/promises.md` count from the moment that the bucket is reachable again.
//! Each request inside an attempt already has its own exponential backoff.

use std::time::Duration;

use crate::Env;

/// A retry policy. Each pause is random, from half of the mean to one and a half times the mean.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    mean: Duration,
}

impl Backoff {
    /// A policy whose mean pause is `ms` milliseconds.
    pub const fn from_millis(ms: u64) -> Self {
        Self { mean: Duration::from_millis(ms) }
    }

    /// Draws the length of the next pause.
    pub fn next_pause(self, env: &Env) -> Duration {
        env.jittered(self.mean)
    }

    /// Waits for one pause.
    pub async fn wait(self, env: &Env) {
        tokio::time::sleep(self.next_pause(env)).await;
    }
}
