//! A lease on a place, so that saves and tides need no check after each answer (rule Q30 in
//! `docs/protocol.md`).
//!
//! An entry in a place counts only with a check that finds its writer not [fenced](super::fence). That
//! check may have been sent after the answer, or up to [`LEASE`] before it. So a check is sent beside
//! each request, unless one has just been.
//!
//! Unlike the usual lease, this one is granted by nobody: whoever fences a writer waits it out.

use std::pin::pin;
use std::time::Duration;

use tidemark_bucket::Result;
use tidemark_bucket::format::Writer;
use tokio::time::{Instant, timeout};

use super::Place;
use super::checks::CheckState;

/// How long after its sending a check vouches for its place's answers.
pub(super) const LEASE: Duration = Duration::from_millis(500);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// A lease is not renewed while this many checks are unanswered, or one, if the last gave no lease.
const MAX_UNANSWERED_CHECKS: usize = 4;

/// A time in one process's dealings with one place, by each clock that can show a pause.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub(super) timer: Instant,
    wall_ms: u64,
    /// How often the place's dates had shown time that both of those had missed.
    suspends: u64,
    pub(super) checks_sent: u64,
}

impl Moment {
    /// Whether a check that was sent at this moment vouches for an `answer`.
    fn covers(self, answer: Self) -> bool {
        let by_wall_clock = Duration::from_millis(answer.wall_ms.saturating_sub(self.wall_ms));
        let passed = answer.timer.saturating_duration_since(self.timer).max(by_wall_clock);
        let is_sent_later = self.checks_sent > answer.checks_sent;
        is_sent_later || passed <= LEASE && self.suspends == answer.suspends
    }
}

impl Place {
    /// The moment of an answer that has just been read.
    pub fn now(&self) -> Moment {
        let (bucket, env) = (self.bucket(), self.bucket().env());
        Moment {
            timer: env.timer(),
            wall_ms: env.wall_clock_ms(),
            suspends: bucket.suspected_suspends(),
            checks_sent: self.checks().lock().sent,
        }
    }

    /// Whether an entry of `writer` counts, which this place has shown in its `answer`.
    pub fn vouches_for(&self, writer: Writer, answer: Moment) -> bool {
        let check = self.checks().lock().passed.clone();
        check.is_some_and(|it| {
            it.sent.covers(answer) && !it.mark.fences.contains(writer) && self.is_sound(&it.mark)
        })
    }

    /// Whether the last check has found `writer` fenced.
    pub fn has_fenced(&self, writer: Writer) -> bool {
        self.checks().lock().passed.as_ref().is_some_and(|it| it.mark.fences.contains(writer))
    }

    /// Whether the last check has given no lease, so that each answer would have to wait for another.
    pub fn gives_no_lease(&self) -> bool {
        self.checks().lock().was_useless
    }

    /// Sends a check, if the answer to a request that is sent now might otherwise have to wait for one.
    pub fn renew_lease(&self) {
        let is_due = {
            let state = self.checks().lock();
            state.unanswered < if state.was_useless { 1 } else { MAX_UNANSWERED_CHECKS }
                && state.last_sent.is_none_or(|(_, at)| at.elapsed() >= self.renewal_interval())
        };
        if is_due {
            self.request_check();
        }
    }

    /// A request then has a round trip, and as long again as this, before the lease ends.
    fn renewal_interval(&self) -> Duration {
        MIN_RENEWAL_INTERVAL.max(LEASE.saturating_sub(self.distance()) / 2)
    }

    /// Runs `request`, and keeps the lease meanwhile.
    pub async fn with_lease<T>(&self, request: impl Future<Output = T>) -> T {
        let (mut request, interval) = (pin!(request), self.renewal_interval());
        let mut patience = LEASE - interval;
        loop {
            self.renew_lease();
            match timeout(patience, &mut request).await {
                Ok(answer) => return answer,
                Err(_) => patience = interval,
            }
        }
    }

    /// Waits for a check that covers `answer`. Usually one has passed already.
    pub async fn until_covered(&self, answer: Moment) -> Result<()> {
        let outcome = |state: &CheckState| match &state.passed {
            Some(check) if check.sent.covers(answer) => Some(Ok(())),
            _ => state.outcome_from(answer.checks_sent + 1).map(|it| it.map(drop)),
        };
        let is_under_way = {
            let state = self.checks().lock();
            state.unanswered > 0 && state.last_sent.is_some_and(|(sent, _)| sent.covers(answer))
        };
        let mut patience = (self.distance() + MIN_RENEWAL_INTERVAL) * u32::from(is_under_way);
        loop {
            if let Ok(outcome) = timeout(patience, self.checks().until(outcome)).await {
                return outcome;
            }
            self.request_check();
            patience = LEASE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_clock_ends_a_lease_and_a_later_check_needs_none() {
        let sent = Moment { timer: Instant::now(), wall_ms: 9_000, suspends: 0, checks_sent: 1 };
        assert!(sent.covers(Moment { timer: sent.timer + LEASE, wall_ms: 9_500, ..sent }));
        for late in [
            Moment { timer: sent.timer + 2 * LEASE, wall_ms: 0, ..sent },
            Moment { wall_ms: 9_501, ..sent },
            Moment { suspends: 1, ..sent },
        ] {
            assert!(!sent.covers(late), "{late:?}");
            assert!(sent.covers(Moment { checks_sent: 0, ..late }), "{late:?}");
        }
    }
}
