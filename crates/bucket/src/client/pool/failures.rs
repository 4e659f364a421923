//! When to give up connections that are open but do not reach the store.
//!
//! After an endpoint has moved, the old server may answer with errors for as long as a connection
//! is kept. Only a new connection finds the new server.

use std::time::Duration;

use tokio::time::Instant;

use super::answer::Verdict;

/// Connections are replaced together after they have given nothing but errors for this long, and
/// at least `MIN_FAILURES` of them.
const FAILING_TIME: Duration = Duration::from_secs(1);
const MIN_FAILURES: u32 = 3;

/// Whether one answer is reason enough to close its connection. Throttling is not, since new
/// connections would add to the load.
pub fn spoils_connection(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Failed | Verdict::Foreign | Verdict::NoBucket)
}

/// The errors that some connections have given since their last answer from a working store.
#[derive(Default)]
pub struct Failures {
    count: u32,
    since: Option<Instant>,
}

impl Failures {
    /// Notes an answer, and returns whether all the connections should be replaced.
    pub fn answered(&mut self, verdict: Verdict, now: Instant) -> bool {
        if matches!(verdict, Verdict::Served | Verdict::Refused | Verdict::Conflict) {
            *self = Self::default();
            return false;
        }
        self.count += 1;
        let has_lasted = now >= *self.since.get_or_insert(now) + FAILING_TIME;
        let should_replace = has_lasted && self.count >= MIN_FAILURES;
        if should_replace {
            *self = Self::default();
        }
        should_replace
    }
}
