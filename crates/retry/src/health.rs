//! Health tracking: which replicas seem to work, and so the order in which to try them. No I/O.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// The interval between health checks of a demoted replica doubles from the minimum to the maximum.
const MIN_HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// A replica's health. Better conditions sort first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// Nothing is known against the replica.
    #[default]
    Healthy,
    /// The replica answers, but is stale or not ready.
    Degraded,
    /// The replica does not answer.
    Unresponsive,
}

/// The condition and latency of each of a client's replicas.
#[derive(Debug)]
pub struct Health(Mutex<Vec<Replica>>);

#[derive(Clone, Debug, Default)]
struct Replica {
    condition: Condition,
    /// When a call last showed the condition, or set out to.
    tried_at: Option<Instant>,
    /// While the replica is not healthy: the time of the last health check, and the wait until the
    /// next.
    last_check: Option<(Instant, Duration)>,
    /// Until when a task waits for the silent replica to be ready again.
    awaited_until: Option<Instant>,
    /// A moving average of the latency of successful requests, weighted towards the slow ones.
    latency: Duration,
}

impl Health {
    pub(crate) fn new(replicas: usize) -> Self {
        Self(Mutex::new(vec![Replica::default(); replicas]))
    }

    fn replicas(&self) -> MutexGuard<'_, Vec<Replica>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Every replica: the better ones first, and among equals the nearer.
    pub fn order(&self) -> Vec<usize> {
        let mut order: Vec<_> = (0..self.replicas().len()).collect();
        self.put_better_first(&mut order);
        order
    }

    /// Sorts `order` by health. It still holds among equals.
    pub(crate) fn put_better_first(&self, order: &mut [usize]) {
        let replicas = self.replicas();
        order.sort_by_key(|&replica| replicas[replica].condition);
    }

    /// As [`Self::order`], without those of `resting` that are unresponsive, unless none is left.
    pub(crate) fn order_without(&self, resting: &[usize]) -> Vec<usize> {
        let (all, replicas) = (self.order(), self.replicas());
        let is_left_out =
            |at: &usize| resting.contains(at) && replicas[*at].condition == Condition::Unresponsive;
        let order: Vec<_> = all.iter().copied().filter(|at| !is_left_out(at)).collect();
        if order.is_empty() { all } else { order }
    }

    /// The best replica, besides those `asked`, that may give a fresher answer than they did. One
    /// that failed a moment ago is left out, so that an outage does not multiply every read.
    pub fn take_alternative(&self, asked: &[usize]) -> Option<usize> {
        let order = self.order();
        let mut replicas = self.replicas();
        let is_due = |replica: &Replica| {
            let wait = match replica.condition {
                Condition::Healthy => Duration::ZERO,
                Condition::Degraded => MIN_HEALTH_CHECK_INTERVAL,
                Condition::Unresponsive => MAX_HEALTH_CHECK_INTERVAL,
            };
            replica.tried_at.is_none_or(|at| at.elapsed() >= wait)
        };
        let found = order.into_iter().find(|it| !asked.contains(it) && is_due(&replicas[*it]))?;
        // Only one call waits for a replica that probably does not answer.
        if replicas[found].condition == Condition::Unresponsive {
            replicas[found].tried_at = Some(Instant::now());
        }
        Some(found)
    }

    /// The silent replicas that nobody is waiting for, each with the time until which the caller
    /// should.
    pub fn take_silent(&self) -> Vec<(usize, Instant)> {
        let (now, mut silent) = (Instant::now(), Vec::new());
        for (at, replica) in self.replicas().iter_mut().enumerate() {
            if replica.condition == Condition::Unresponsive && replica.awaited_until < Some(now) {
                silent.push((at, *replica.awaited_until.insert(now + MAX_HEALTH_CHECK_INTERVAL)));
            }
        }
        silent
    }

    /// Records what a call or a health check has shown.
    pub fn set(&self, replica: usize, condition: Condition) {
        let replica = &mut self.replicas()[replica];
        replica.tried_at = Some(Instant::now());
        let last_check = replica.last_check.unwrap_or((Instant::now(), MIN_HEALTH_CHECK_INTERVAL));
        replica.last_check = (condition != Condition::Healthy).then_some(last_check);
        replica.awaited_until.take_if(|_| condition == Condition::Healthy);
        replica.condition = condition;
    }

    /// A replica that is nearer than the first healthy one and due for a health check. Schedules
    /// its next check.
    pub fn next_health_check(&self) -> Option<usize> {
        let mut replicas = self.replicas();
        let nearer = replicas.iter_mut().map_while(|replica| replica.last_check.as_mut());
        let (replica, last_check) =
            nearer.enumerate().find(|(_, (at, wait))| at.elapsed() >= *wait)?;
        *last_check = (Instant::now(), MAX_HEALTH_CHECK_INTERVAL.min(2 * last_check.1));
        Some(replica)
    }

    /// Records that a request succeeded after `elapsed`. The estimate rises quickly and falls
    /// slowly.
    pub(crate) fn record_latency(&self, replica: usize, elapsed: Duration) {
        let latency = &mut self.replicas()[replica].latency;
        let weight = if elapsed > *latency { 4 } else { 32 };
        *latency = (*latency * (weight - 1) + elapsed) / weight;
    }

    pub(crate) fn latency(&self, replica: usize) -> Duration {
        self.replicas()[replica].latency
    }
}
