//! The attempts of one call. A *round* tries each replica once, and a pause follows it.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::window::Window;
use crate::{Limits, Retries};

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A call leaves an unresponsive replica out for this many times as long as it waited for it. So a
/// replica that is down is in every round, and one that is paused takes little of the call's time.
const REST_FACTOR: u32 = 3;
/// With less time, an attempt would probably time out, and so make a refused write unknown.
const MIN_ATTEMPT_TIME: Duration = Duration::from_secs(1);
/// Timers fire late, so a call's deadline is this much before the end of `retry_for`.
const TIMER_SLACK: Duration = Duration::from_millis(50);

/// How soon a healthy replica answers a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpectedLatency {
    /// Within about a second. If it does not, another replica is tried before the full timeout.
    Quick,
    /// It may need the full timeout.
    Slow,
}

/// What a call does. Replicas shed reads first, and that must not hold writes back.
#[derive(Clone, Copy, Debug)]
pub enum Access {
    /// Any call but a write.
    Read,
    /// A write.
    Write,
}

/// A failed attempt, after which another could succeed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setback {
    /// The replica has more work than it can do. Then trying the next one needs the budget too.
    pub is_overloaded: bool,
    /// The replica would have refused any call with this [`Access`], so the client should send fewer.
    pub is_shedding: bool,
    /// The least pause that the replica has asked for.
    pub retry_after: Duration,
    /// Whether the call must go on even if the client fails fast.
    pub needs_retry: bool,
}

/// The state of one call.
#[derive(Debug)]
pub struct Rounds<'a> {
    client: &'a Retries,
    window: &'a Window,
    expected: ExpectedLatency,
    began: Instant,
    /// The replicas of this round, and how many of them have failed.
    order: Vec<usize>,
    tried: usize,
    round: u32,
    /// The replicas that have failed, each with the end of its rest.
    rests: Vec<(usize, Instant)>,
    backoff: Duration,
    /// When the last attempt began, and its timeout.
    sent: Instant,
    timeout: Duration,
}

impl Retries {
    /// Begins a call, at the replica `first` or else at the best one.
    pub fn begin(
        &self,
        first: Option<usize>,
        access: Access,
        expected: ExpectedLatency,
    ) -> Rounds<'_> {
        let (count, began) = (self.replicas, Instant::now());
        let from = |first| (first..first + count).map(|replica| replica % count).collect();
        Rounds {
            client: self,
            window: &self.windows[access as usize],
            expected,
            began,
            order: first.map_or_else(|| self.health.order(), from),
            tried: 0,
            round: 0,
            rests: Vec::new(),
            backoff: MIN_BACKOFF,
            sent: began,
            timeout: self.limits.timeout,
        }
    }
}

impl Rounds<'_> {
    /// Counts the call's time from `began`, for a call that has made other requests already.
    #[must_use]
    pub fn since(self, began: Instant) -> Self {
        Self { began, ..self }
    }

    /// Tries the better replicas first, for a call whose time may not last for a whole round.
    #[must_use]
    pub fn better_first(mut self) -> Self {
        self.client.health.put_better_first(&mut self.order);
        self
    }

    /// The time until the call must end, if it has a deadline.
    pub fn until_deadline(&self) -> Option<Duration> {
        let Limits { retry_for, has_deadline, .. } = self.client.limits;
        let used = self.began.elapsed() + TIMER_SLACK.min(retry_for / 10);
        (has_deadline && !retry_for.is_zero()).then(|| retry_for.saturating_sub(used))
    }

    /// The time that the call can spend on other things, and still make an attempt.
    pub fn spare_time(&self) -> Duration {
        let needed = MIN_ATTEMPT_TIME.min(self.client.limits.retry_for / 4);
        self.until_deadline().map_or(Duration::MAX, |left| left.saturating_sub(needed))
    }

    /// Waits until the first attempt may go out. Returns false if the call is to be refused as
    /// overloaded, without one.
    pub async fn wait_for_room(&mut self) -> bool {
        self.window.take() || !self.client.limits.fail_fast && self.pause(MAX_BACKOFF).await
    }

    /// Begins the round again at the best replica, since more is now known of their health.
    pub fn restart_round(&mut self) {
        (self.order, self.tried) = (self.client.health.order(), 0);
    }

    /// The replica to ask now, and the time to give it.
    pub fn next_attempt(&mut self) -> (usize, Duration) {
        let Retries { health, replicas, limits, .. } = self.client;
        let replica = self.order[self.tried];
        (self.sent, self.timeout) = (Instant::now(), limits.timeout);
        if self.expected == ExpectedLatency::Quick
            && *replicas > 1
            && self.sent - self.began < limits.retry_for
        {
            // A slow replica gets longer, so that an overloaded fleet is not sent every request
            // twice.
            let short = limits.min_timeout.max(3 * health.latency(replica));
            self.timeout = limits.timeout.min(short * (1 << self.round.min(8)));
        }
        if let Some(left) = self.until_deadline() {
            // The replica's answer at its own deadline must still arrive before the call's.
            self.timeout = self.timeout.min(left / 5 * 4).max(Duration::from_millis(1));
        }
        (replica, self.timeout)
    }

    /// Records that the last attempt succeeded.
    pub fn succeeded(self) {
        if self.expected == ExpectedLatency::Quick {
            self.client.health.record_latency(self.order[self.tried], self.sent.elapsed());
        }
        self.client.budget.record_success();
        self.window.record_success();
    }

    /// Records that the last attempt failed, and waits until the next is due. Returns false if the
    /// call is to be given up.
    pub async fn back_off(&mut self, setback: Setback) -> bool {
        let Retries { health, budget, replicas, limits, .. } = self.client;
        let rest_end = Instant::now() + REST_FACTOR * self.sent.elapsed();
        self.rests.push((self.order[self.tried], rest_end));
        self.tried += 1;
        if self.tried == self.order.len() {
            budget.record_failed_round();
        } else if setback.is_overloaded && !budget.take_retry() {
            self.tried = self.order.len();
        }
        if self.tried == self.order.len() && setback.is_shedding {
            self.window.record_shed_round();
        } else if setback.is_shedding {
            self.window.record_failover();
        }
        let was_cut_short = self.timeout < limits.timeout && self.sent.elapsed() >= self.timeout;
        let has_tried_all = self.round > 0 || self.tried == *replicas;
        if self.spare_time().is_zero()
            || self.time_left().is_zero() && has_tried_all && !was_cut_short
        {
            return false;
        } else if self.tried < self.order.len() {
            return true;
        } else if limits.fail_fast && !setback.needs_retry || !self.pause(setback.retry_after).await
        {
            return false;
        }
        (self.round, self.tried) = (self.round + 1, 0);
        self.rests.retain(|&(_, end)| Instant::now() < end);
        let resting: Vec<_> = self.rests.iter().map(|&(replica, _)| replica).collect();
        self.order = health.order_without(&resting);
        true
    }

    /// Waits until a round may begin. Returns false if the time runs out first.
    async fn pause(&mut self, retry_after: Duration) -> bool {
        loop {
            // With jitter, so that the clients of a failed replica do not all return together.
            let longest = self.backoff.max(retry_after.saturating_mul(2));
            sleep(longest.mul_f64(rand::random_range(0.5..1.0)).min(self.time_left())).await;
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
            if self.client.budget.take_retry() && self.window.take() {
                return true;
            } else if self.time_left().is_zero() {
                return false;
            }
        }
    }

    fn time_left(&self) -> Duration {
        self.client.limits.retry_for.saturating_sub(self.began.elapsed()).min(self.spare_time())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::future::join_all;

    use super::*;
    use crate::Condition;

    /// The attempts that 100 calls a second make in a minute, if all fail in this way.
    async fn attempts_of_6000_calls(setback: Setback) -> u32 {
        let client = Retries::new(3, Limits::default());
        let call = async |number: u32| {
            sleep(Duration::from_millis(10) * number).await;
            let (mut rounds, mut attempts) =
                (client.begin(None, Access::Read, ExpectedLatency::Quick), 0);
            loop {
                rounds.next_attempt();
                attempts += 1;
                if !rounds.back_off(setback).await {
                    return attempts;
                }
            }
        };
        join_all((0..6000).map(call)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_adds_only_about_ten_attempts_a_second() {
        let retry_after = Duration::from_secs(1);
        let overloaded = Setback { is_overloaded: true, retry_after, ..Setback::default() };
        let attempts = attempts_of_6000_calls(overloaded).await;
        assert!((6000..7000).contains(&attempts), "{attempts}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_at_three_times_its_capacity_is_kept_busy_and_refuses_little() {
        let (client, began) = (Retries::new(1, Limits::default()), Instant::now());
        let (free_at, answers) = (Cell::new(began), RefCell::new([0; 2]));
        // The replica needs 2 ms for a call, and refuses what has waited for 250 ms.
        let serve = async || {
            let (turn, limit) = (free_at.get().max(Instant::now()), Instant::now() + millis(250));
            free_at.set(if turn < limit { turn + millis(2) } else { turn });
            tokio::time::sleep_until(turn.min(limit) + millis(100)).await;
            if (5..25).contains(&began.elapsed().as_secs()) {
                answers.borrow_mut()[usize::from(turn < limit)] += 1;
            }
            turn < limit
        };
        let shed = Setback { is_overloaded: true, is_shedding: true, ..Setback::default() };
        let call = async |number: u64| {
            sleep(millis(2 * number / 3)).await;
            let mut rounds = client.begin(None, Access::Read, ExpectedLatency::Quick);
            let mut goes_on = rounds.wait_for_room().await;
            while goes_on {
                rounds.next_attempt();
                if serve().await {
                    return rounds.succeeded();
                }
                goes_on = rounds.back_off(shed).await;
            }
            assert!(client.windows[Access::Write as usize].take());
        };
        tokio::task::unconstrained(join_all((0..25 * 1500).map(call))).await;
        let [refused, served] = answers.into_inner();
        assert!(served > 9500 && refused < served / 7, "{served} served, {refused} refused");
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_is_refused_once_gets_through() {
        for is_shedding in [false, true] {
            let client = Retries::new(1, Limits::default());
            let retry_after = millis(1000);
            let refusal =
                Setback { is_overloaded: true, is_shedding, retry_after, needs_retry: false };
            let call = async |number| {
                let mut rounds = client.begin(None, Access::Write, ExpectedLatency::Quick);
                rounds.next_attempt();
                assert!(rounds.back_off(refusal).await, "call {number} was given up");
                rounds.next_attempt();
                sleep(millis(300)).await;
                rounds.succeeded();
            };
            join_all((0..512).map(call)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unresponsive_replica_is_asked_again_but_takes_little_of_the_time() {
        for wait in [millis(0), millis(1000)] {
            let client = Retries::new(2, Limits::default());
            let mut rounds = client.begin(None, Access::Read, ExpectedLatency::Quick);
            let mut attempts = [0_u32; 2];
            loop {
                let (replica, _) = rounds.next_attempt();
                attempts[replica] += 1;
                if replica == 1 {
                    sleep(wait).await;
                    client.health.set(replica, Condition::Unresponsive);
                }
                if !rounds.back_off(Setback::default()).await {
                    break;
                }
            }
            let expected = if wait.is_zero() { attempts[0] - 1..=attempts[0] } else { 3..=4 };
            assert!(expected.contains(&attempts[1]), "{wait:?}: {attempts:?}");
        }
    }

    #[tokio::test]
    async fn a_call_can_put_the_better_replicas_first() {
        let client = Retries::new(4, Limits::default());
        client.health.set(1, Condition::Unresponsive);
        client.health.set(2, Condition::Degraded);
        let rounds = client.begin(Some(1), Access::Read, ExpectedLatency::Slow).better_first();
        assert_eq!(rounds.order, [3, 0, 2, 1]);
    }

    fn millis(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_costs_about_one_round_for_each_call() {
        let attempts = attempts_of_6000_calls(Setback::default()).await;
        assert!((3 * 6000..3 * 7000).contains(&attempts), "{attempts}");
    }
}
