//! Work on the bulk threads, which rests for a while after it fails.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::{Result, Task};
use tokio::time::Instant;

use super::output::Piece;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// An outage should not be outlasted by much, and a corrupt file should not be hammered.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Job {
    task: Option<Task<Result<Piece>>>,
    pause: Duration,
    resting_until: Option<Instant>,
}

impl Job {
    pub fn is_running(&self) -> bool {
        self.task.is_some()
    }

    /// Whether the last attempt that ended was a failure.
    pub fn has_failed(&self) -> bool {
        !self.pause.is_zero()
    }

    /// Whether it may be started. This ends a rest that is over.
    pub fn is_ready(&mut self) -> bool {
        self.resting_until.take_if(|until| *until <= Instant::now());
        self.task.is_none() && self.resting_until.is_none()
    }

    pub fn resting_until(&self) -> Option<Instant> {
        self.resting_until
    }

    pub fn start(&mut self, task: Task<Result<Piece>>) {
        self.task = Some(task);
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Piece>> {
        let Some(task) = &mut self.task else { return Poll::Pending };
        let result = ready!(task.poll_unpin(context));
        let pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        *self = match result {
            Ok(_) => Self::default(),
            Err(_) => Self { task: None, pause, resting_until: Some(Instant::now() + pause) },
        };
        Poll::Ready(result)
    }
}
