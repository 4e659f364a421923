//! The reads of one place's mark, on which its other answers depend (rules Q30 and Q32 in
//! `docs/protocol.md`).
//!
//! A place that has been emptied answers as promptly as ever: it denies what it had, and takes what its
//! seals kept out. Only its mark shows that. So an answer counts only together with a *check*, a read
//! that finds the mark sound. All who need a check at about the same time share one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::format::Mark;
use tidemark_bucket::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::lease::{LEASE, Moment};
use super::monitor::Monitor;
use super::{Place, Quorum, Subset};

/// The least time between two checks of one place. A drain asks for one for each of hundreds of logs.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The same after a check that has failed or was slow. An overloaded store must get fewer, and not more.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// A check that has found the mark sound.
#[derive(Clone)]
pub(super) struct Check {
    pub sent: Moment,
    pub mark: Arc<Mark>,
}

/// One process's checks of one place. They are numbered from 1 in the order of their sending.
pub(super) type Checks = Monitor<CheckState>;

#[derive(Default)]
pub(super) struct CheckState {
    /// The number of the last that was sent.
    pub sent: u64,
    /// When that was, also by the timer of timeouts.
    pub last_sent: Option<(Moment, Instant)>,
    /// Whether the next is about to be sent.
    is_due: bool,
    pub unanswered: usize,
    /// Of those that have passed, the one that was sent last.
    pub passed: Option<Check>,
    /// Likewise of those that have failed, with its number.
    failed: Option<(u64, Error)>,
    /// Whether the last to end has failed, or has taken too long to give a lease.
    pub was_useless: bool,
}

impl CheckState {
    /// The outcome of the check `number` or of a later one, once there is one.
    pub fn outcome_from(&self, number: u64) -> Option<Result<Check>> {
        let passed = self.passed.as_ref().filter(|it| it.sent.checks_sent >= number);
        let failed = self.failed.as_ref().filter(|(failed, _)| *failed >= number);
        passed.map(|it| Ok(it.clone())).or_else(|| failed.map(|(_, error)| Err(error.clone())))
    }

    /// Numbers the check that is sent `now`.
    fn note_sent(&mut self, mut now: Moment, began: Instant) -> Moment {
        (self.sent, self.unanswered) = (self.sent + 1, self.unanswered + 1);
        now.checks_sent = self.sent;
        (self.is_due, self.last_sent) = (false, Some((now, began)));
        now
    }

    fn record(&mut self, sent: Moment, outcome: Result<Arc<Mark>>) {
        self.unanswered -= 1;
        let number = sent.checks_sent;
        match outcome {
            Ok(mark) if self.passed.as_ref().is_none_or(|it| it.sent.checks_sent < number) => {
                self.passed = Some(Check { sent, mark });
            }
            Err(error) if self.failed.as_ref().is_none_or(|(failed, _)| *failed < number) => {
                self.failed = Some((number, error));
            }
            _ => {}
        }
    }
}

impl Place {
    /// Has a check sent after this call, and returns its number.
    pub(super) fn request_check(&self) -> u64 {
        let (number, turn, was_due) = {
            let mut state = self.checks().lock();
            let interval = if state.was_useless { SLOW_CHECK_INTERVAL } else { MIN_CHECK_INTERVAL };
            let turn = state.last_sent.map(|(_, at)| at + interval);
            (state.sent + 1, turn, std::mem::replace(&mut state.is_due, true))
        };
        if !was_due {
            self.bucket().env().spawn_detached(self.clone().send_check(turn));
        }
        number
    }

    async fn send_check(self, turn: Option<Instant>) {
        if let Some(turn) = turn.filter(|&at| at > Instant::now()) {
            sleep_until(turn).await;
        }
        let (now, began) = (self.now(), Instant::now());
        let sent = self.checks().lock().note_sent(now, began);
        let outcome = self.check_mark().await;
        self.checks().update(|state| {
            state.was_useless = outcome.is_err() || began.elapsed() > LEASE;
            state.record(sent, outcome);
        });
    }

    /// Whether the latest check that has been answered has passed.
    pub fn seems_sound(&self) -> bool {
        let state = self.checks().lock();
        let failed = state.failed.as_ref().map_or(0, |(number, _)| *number);
        let last = state.passed.as_ref().filter(|it| it.sent.checks_sent > failed);
        last.is_some_and(|it| self.is_sound(&it.mark))
    }

    /// A check that is sent after this call.
    pub(super) async fn check(&self) -> Result<Check> {
        let number = self.request_check();
        self.checks().until(|state| state.outcome_from(number)).await
    }
}

impl Quorum {
    /// Fails unless a check of each of the `heard` places, which is sent after this call, finds it sound.
    /// They had then forgotten nothing when they gave their earlier answers.
    pub async fn confirm_sound(&self, heard: Subset) -> Result<()> {
        let heard = Vec::from_iter(self.places_in(heard));
        let checks = try_join_all(Vec::from_iter(heard.iter().map(|it| it.check()))).await?;
        // Only the other place's mark may show a rollback.
        match heard.iter().zip(checks).find(|(place, check)| !place.is_sound(&check.mark)) {
            Some((place, _)) => Err(Error::Unreachable(format!(
                "the place {} has been emptied or rolled back",
                place.name()
            ))),
            None => Ok(()),
        }
    }
}
