//! Failover and retries: which replica to ask, and exponential backoff with jitter between rounds,
//! within a budget. It sends no request itself.
//!
//! The Rust client and the benchmark's load both use it, so that a measured overload is one that
//! real clients would cause.

mod budget;
mod health;
mod rounds;
mod window;

use std::time::Duration;

use self::budget::RetryBudget;
pub use self::health::{Condition, Health};
pub use self::rounds::{Access, ExpectedLatency, Rounds, Setback};
use self::window::Window;

/// How long a call and its attempts may take.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest that one replica gets for one request.
    pub timeout: Duration,
    /// The least that a replica gets for a quick request, before another is tried.
    pub min_timeout: Duration,
    /// How long to keep retrying. If it is zero, each replica is tried once.
    pub retry_for: Duration,
    /// Whether a call ends within `retry_for`. Otherwise it tries each replica, and finishes its
    /// last attempt.
    pub has_deadline: bool,
    /// Whether a call ends after one round, unless it [needs a retry](Setback::needs_retry).
    pub fail_fast: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(5),
            // A write from the far side of the world takes well under this.
            min_timeout: Duration::from_millis(1250),
            retry_for: Duration::from_secs(15),
            has_deadline: false,
            fail_fast: false,
        }
    }
}

/// What the calls of one client share. It numbers the client's replicas from 0, nearest first.
#[derive(Debug)]
pub struct Retries {
    /// The caller sets each replica's condition, since only it understands the errors.
    pub health: Health,
    budget: RetryBudget,
    /// Indexed by [`Access`].
    windows: [Window; 2],
    replicas: usize,
    limits: Limits,
}

impl Retries {
    /// For a client with this many replicas, and at least one.
    pub fn new(replicas: usize, limits: Limits) -> Self {
        assert!(replicas > 0, "a client has a replica");
        Self {
            health: Health::new(replicas),
            budget: RetryBudget::new(),
            windows: Default::default(),
            replicas,
            limits,
        }
    }
}
