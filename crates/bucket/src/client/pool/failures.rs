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
/// Takes the place of `FAILING_TIME` once new connections have not helped.
const OUTAGE_TIME: Duration = Duration::from_secs(3);

/// The errors that some connections have given since their last answer from a working store.
#[derive(Default)]
pub struct Failures {
    count: u32,
    since: Option<Instant>,
    /// Whether the connections have been replaced, and the new ones fail too.
    is_outage: bool,
}

impl Failures {
    /// Notes an answer, and returns whether all the connections should be replaced.
    pub fn answered(&mut self, verdict: Verdict, now: Instant) -> bool {
        if matches!(
            verdict,
            Verdict::Served | Verdict::Refused | Verdict::Conflict | Verdict::Blocked
        ) {
            *self = Self::default();
            return false;
        }
        self.count += 1;
        let time = if self.is_outage { OUTAGE_TIME } else { FAILING_TIME };
        let has_lasted = now >= *self.since.get_or_insert(now) + time;
        let should_replace = has_lasted && self.count >= MIN_FAILURES;
        if should_replace {
            *self = Self { is_outage: true, ..Self::default() };
        }
        should_replace
    }

    /// Whether one answer is reason enough to close its connection. It is not under throttling or
    /// in an outage, since a new connection for each request would add to the load.
    pub fn spoils_connection(&self, verdict: Verdict) -> bool {
        !self.is_outage && matches!(verdict, Verdict::Failed | Verdict::Foreign | Verdict::NoBucket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_does_not_cost_a_connection_for_each_request() {
        let (mut failures, began) = (Failures::default(), Instant::now());
        let (mut replaced, mut spoilt) = (0, 0);
        for number in 0..6_000 {
            let now = began + number * Duration::from_millis(10);
            replaced += u32::from(failures.answered(Verdict::Failed, now));
            spoilt += u32::from(failures.spoils_connection(Verdict::Failed));
        }
        assert_eq!((replaced, spoilt), (20, 100));
        failures.answered(Verdict::Served, began);
        assert!(failures.spoils_connection(Verdict::Failed));
    }
}
