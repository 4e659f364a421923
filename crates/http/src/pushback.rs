//! Backpressure on clients that do not back off.
//!
//! A refusal costs nearly as much CPU as a small request, and lets its client send the next at once.
//! So refusals alone can fill an overloaded server. While it is short of CPU, it therefore has a
//! [`RefusalBudget`]. A refusal beyond that keeps the client's next request from being sent:
//!
//! - An HTTP/2 connection loses that stream from its [`StreamLimit`].
//! - HTTP/1.1 has no stream to lose, so there the refusal is sent late. So it is on an HTTP/2
//!   connection that has only its part of [`MIN_STREAMS_IN_ALL`] left.
//!
//! Further requests then wait in the client. The server never leaves one unread in a socket, where it
//! could not tell a write's age. A connection that is not refused is never limited.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

/// The budget allows one refusal in this time, which is about a hundredth of a core.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(2);
/// It can be saved up for this long.
const MAX_BURST: Duration = Duration::from_millis(500);
/// No refusal is later than this. A limit that has had none for as long is doubled.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// No connection is limited to less than an equal part of these, so a flood cannot starve a small client.
const MIN_STREAMS_IN_ALL: usize = 1024;
/// A limited connection gets a stream back for this many answers.
const ANSWERS_PER_STREAM: usize = 32;

/// A token bucket for the refusals of a whole server. It holds the time until which it is spent.
#[derive(Default)]
pub struct RefusalBudget(Mutex<Option<Instant>>);

impl RefusalBudget {
    /// Pays for a refusal, and returns how long that must wait. One that `cannot_wait` makes no debt.
    fn take(&self, cannot_wait: bool) -> Duration {
        let (mut spent_until, now) = (self.0.lock(), Instant::now());
        let next = spent_until.map_or(now, |at| at.max(now)) + REFUSAL_INTERVAL;
        let delay = (next - now).saturating_sub(MAX_BURST);
        if delay.is_zero() || !cannot_wait && delay <= MAX_REFUSAL_DELAY {
            *spent_until = Some(next);
        }
        delay.min(MAX_REFUSAL_DELAY)
    }

    /// How long a refusal on an HTTP/1.1 connection must wait.
    pub fn delay(&self) -> Duration {
        self.take(false)
    }
}

/// How many streams the client of one HTTP/2 connection may have open.
pub struct StreamLimit {
    max: usize,
    /// Present while the limit is below `max`.
    lowered: Option<Lowered>,
}

struct Lowered {
    /// The limit, times [`ANSWERS_PER_STREAM`].
    credit: usize,
    doubles_at: std::pin::Pin<Box<Sleep>>,
}

impl StreamLimit {
    pub fn new(max: usize) -> Self {
        Self { max, lowered: None }
    }

    /// The present limit. The task is woken when that may have grown with time.
    pub fn poll(&mut self, context: &mut Context<'_>) -> usize {
        while let Some(Lowered { credit, doubles_at }) = &mut self.lowered {
            if *credit >= self.max * ANSWERS_PER_STREAM {
                self.lowered = None;
            } else if doubles_at.poll_unpin(context).is_ready() {
                *credit *= 2;
                doubles_at.as_mut().reset(Instant::now() + MAX_REFUSAL_DELAY);
            } else {
                return *credit / ANSWERS_PER_STREAM;
            }
        }
        self.max
    }

    pub fn on_answer(&mut self) {
        self.lowered.iter_mut().for_each(|it| it.credit += 1);
    }

    /// Records a refusal while so many `others` are open, on one of the server's `connections`.
    /// Returns how long it must wait.
    pub fn on_refusal(
        &mut self,
        budget: &RefusalBudget,
        others: usize,
        connections: usize,
    ) -> Duration {
        let least = MIN_STREAMS_IN_ALL.div_ceil(connections.max(1));
        let can_shrink = others >= least;
        let delay = budget.take(can_shrink);
        if !delay.is_zero() {
            let credit = others.max(least) * ANSWERS_PER_STREAM;
            let doubles_at = || Box::pin(sleep(MAX_REFUSAL_DELAY));
            let lowered =
                self.lowered.get_or_insert_with(|| Lowered { credit, doubles_at: doubles_at() });
            lowered.credit = lowered.credit.min(credit).max(least * ANSWERS_PER_STREAM);
            lowered.doubles_at.as_mut().reset(Instant::now() + MAX_REFUSAL_DELAY);
        }
        if can_shrink { Duration::ZERO } else { delay }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    fn now(limit: &mut StreamLimit) -> usize {
        limit.poll(&mut Context::from_waker(Waker::noop()))
    }

    fn spent_budget() -> RefusalBudget {
        let budget = RefusalBudget::default();
        while budget.take(true).is_zero() {}
        budget
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_within_the_budget_neither_wait_nor_limit() {
        let (budget, mut limit) = (RefusalBudget::default(), StreamLimit::new(2048));
        for _ in 0..100 {
            for others in 0..100 {
                assert!(limit.on_refusal(&budget, others, 100).is_zero());
                assert!(budget.delay().is_zero());
            }
            assert_eq!(now(&mut limit), 2048);
            sleep(MAX_BURST).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_keeps_the_streams_that_were_served_and_gets_the_rest_back_afterwards() {
        let (budget, mut limit) = (spent_budget(), StreamLimit::new(2048));
        // These were sent before the client knew the limit.
        for _ in 0..1000 {
            assert!(limit.on_refusal(&budget, 600, 8).is_zero());
        }
        assert_eq!(now(&mut limit), 600);
        (0..320).for_each(|_| limit.on_answer());
        for expected in [610, 1220, 2048] {
            assert_eq!(now(&mut limit), expected);
            sleep(MAX_REFUSAL_DELAY).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_client_keeps_its_part_and_its_refusals_wait_for_a_second_at_most() {
        let (budget, mut limit) = (spent_budget(), StreamLimit::new(2048));
        assert_eq!(limit.on_refusal(&budget, 3, 8), REFUSAL_INTERVAL);
        assert_eq!(now(&mut limit), 128);
        assert_eq!((0..10_000).map(|_| budget.delay()).max(), Some(MAX_REFUSAL_DELAY));
        sleep(MAX_REFUSAL_DELAY + REFUSAL_INTERVAL).await;
        assert!(budget.delay().is_zero());
    }
}
