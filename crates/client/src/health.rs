//! Which replicas seem to work, and so the order in which to try them. No I/O.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// A replica that was left is asked whether it is ready at first this often, and at last this often.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// A write from the far side of the world takes well under this.
const MIN_SHORT_TIMEOUT: Duration = Duration::from_millis(1250);

/// Better ones sort first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    #[default]
    Working,
    /// It answers, but is stale or not ready.
    Unfit,
    /// It does not answer.
    Silent,
}

#[derive(Debug)]
pub(crate) struct Health(Mutex<Vec<Replica>>);

#[derive(Clone, Debug, Default)]
struct Replica {
    condition: Condition,
    /// While it is not working: when it was last probed, and how long to wait from then.
    probe: Option<(Instant, Duration)>,
    /// About how long its slower successful requests have taken lately.
    latency: Duration,
}

impl Health {
    pub fn new(replicas: usize) -> Self {
        Self(Mutex::new(vec![Replica::default(); replicas]))
    }

    fn replicas(&self) -> MutexGuard<'_, Vec<Replica>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Every replica: the better ones first, and among equals the nearer.
    pub fn order(&self) -> Vec<usize> {
        let replicas = self.replicas();
        let mut order: Vec<_> = (0..replicas.len()).collect();
        order.sort_by_key(|&replica| replicas[replica].condition);
        order
    }

    /// As [`Self::order`], without the silent ones unless all are.
    pub fn order_without_silent(&self) -> Vec<usize> {
        let mut order = self.order();
        let is_silent = |&replica: &usize| self.replicas()[replica].condition == Condition::Silent;
        if !is_silent(&order[0]) {
            order.truncate(order.iter().skip(1).take_while(|it| !is_silent(it)).count() + 1);
        }
        order
    }

    pub fn is_any_working(&self) -> bool {
        self.replicas().iter().any(|replica| replica.condition == Condition::Working)
    }

    pub fn set(&self, replica: usize, condition: Condition) {
        let replica = &mut self.replicas()[replica];
        let probe = replica.probe.unwrap_or((Instant::now(), MIN_PROBE_INTERVAL));
        replica.probe = (condition != Condition::Working).then_some(probe);
        replica.condition = condition;
    }

    /// A replica that is nearer than the first working one, and due to be probed. Notes that it is.
    pub fn take_probe(&self) -> Option<usize> {
        let mut replicas = self.replicas();
        let nearer = replicas.iter_mut().map_while(|replica| replica.probe.as_mut());
        let (replica, probe) = nearer.enumerate().find(|(_, (at, wait))| at.elapsed() >= *wait)?;
        *probe = (Instant::now(), MAX_PROBE_INTERVAL.min(2 * probe.1));
        Some(replica)
    }

    /// Notes that a request succeeded after `elapsed`. The estimate rises quickly and falls slowly.
    pub fn note_latency(&self, replica: usize, elapsed: Duration) {
        let latency = &mut self.replicas()[replica].latency;
        let weight = if elapsed > *latency { 4 } else { 32 };
        *latency = (*latency * (weight - 1) + elapsed) / weight;
    }

    /// How long to give `replica` before another is tried. It grows when the replica is slow, so
    /// that an overloaded fleet is not sent every request twice.
    pub fn short_timeout(&self, replica: usize) -> Duration {
        MIN_SHORT_TIMEOUT.max(3 * self.replicas()[replica].latency)
    }
}
