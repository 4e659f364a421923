//! A job on the background threads, with exponential backoff after a failure.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::{Result, Task};
use tokio::time::Instant;

use crate::output::JobOutput;

const MIN_BACKOFF: Duration = Duration::from_millis(250);
/// Short enough to resume soon after an outage, and long enough not to read a corrupt file often.
const MAX_BACKOFF: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Job {
    task: Option<Task<Result<JobOutput>>>,
    backoff: Duration,
    backoff_until: Option<Instant>,
}

impl Job {
    pub fn is_running(&self) -> bool {
        self.task.is_some()
    }

    /// Whether the last attempt that ended was a failure.
    pub fn has_failed(&self) -> bool {
        !self.backoff.is_zero()
    }

    /// Whether the job may be started. Clears a backoff that has ended.
    pub fn is_ready(&mut self) -> bool {
        self.backoff_until.take_if(|until| *until <= Instant::now());
        self.task.is_none() && self.backoff_until.is_none()
    }

    pub fn backoff_until(&self) -> Option<Instant> {
        self.backoff_until
    }

    pub fn start(&mut self, task: Task<Result<JobOutput>>) {
        assert!(!self.is_running(), "a job was started twice");
        self.task = Some(task);
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<JobOutput>> {
        let Some(task) = &mut self.task else { return Poll::Pending };
        let result = ready!(task.poll_unpin(cx));
        let backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        *self = match result {
            Ok(_) => Self::default(),
            Err(_) => Self { task: None, backoff, backoff_until: Some(Instant::now() + backoff) },
        };
        Poll::Ready(result)
    }
}
