//! Repeating a command's reads, so that one timeout does not end minutes of work.
//!
//! A command has up to a thousand reads in flight, and each has 4 s, including its wait for a
//! connection and for the CPU. On a busy machine they can all time out although every bucket answers.
//! So after a failure, only a few reads are in flight for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::{Backoff, Env, Error, Result};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A read that has failed is given up once no read at all has been answered for this long. The limit
/// on reads in flight lasts as long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// A client opens this many connections even to a store that seems slow.
const MAX_READS_AFTER_FAILURE: usize = 32;
const BACKOFF: Backoff = Backoff::from_millis(250);

/// What the reads of one command share.
pub(super) struct Retries {
    last_answer: Mutex<Option<Instant>>,
    last_failure: Mutex<Option<Instant>>,
    turns: Semaphore,
}

impl Retries {
    pub fn new() -> Self {
        let (last_answer, last_failure) = Default::default();
        Self { last_answer, last_failure, turns: Semaphore::new(MAX_READS_AFTER_FAILURE) }
    }

    /// Runs `read` until it is answered. It must not call this itself, since it may hold the last turn.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        env: &Env,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let mut first_failure = None;
        loop {
            let is_limited = is_recent(*self.last_failure.lock());
            let turn = if is_limited { self.turns.acquire().await.ok() } else { None };
            let result = read().await;
            drop(turn);
            match result {
                Ok(answer) => {
                    *self.last_answer.lock() = Some(Instant::now());
                    return Ok(answer);
                }
                Err(error) => self.wait_to_repeat(env, error, &mut first_failure).await?,
            }
        }
    }

    /// Pauses after a read has failed with `error`, or returns that if the read is given up.
    pub async fn wait_to_repeat(
        &self,
        env: &Env,
        error: Error,
        first_failure: &mut Option<Instant>,
    ) -> Result<()> {
        let now = Instant::now();
        let since = Some(*first_failure.get_or_insert(now)).max(*self.last_answer.lock());
        // The client has already repeated a throttled request for minutes.
        if !matches!(error, Error::Unreachable(_)) || error.is_throttled() || !is_recent(since) {
            return Err(error);
        }
        if !is_recent(self.last_failure.lock().replace(now)) {
            tracing::warn!(%error, "a read has failed, and is repeated with fewer in flight");
        }
        BACKOFF.wait(env).await;
        Ok(())
    }
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|it| it.elapsed() < RETRY_TIMEOUT)
}
