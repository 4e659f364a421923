//! The request context of a read, as a task-local value.
//!
//! A read reaches the caches and the bucket through code that does not know about reads, so the
//! context cannot be an argument. Only [`AnswerBudget::run`](crate::AnswerBudget) sets it.
//!
//! Work without a context, such as a write that needs a row, is neither metered nor refused.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::OnceCell;

use crate::admission::memory::{Meter, Priority};

tokio::task_local! {
    static CONTEXT: RefCell<ReadContext>;
}

/// What the caches and limiters record about one read.
pub(crate) struct ReadContext {
    /// Counts the read's memory, unless the read bounds that by itself.
    pub meter: Option<Meter>,
    /// Whether the read has had to wait for the bucket.
    pub has_fetched: bool,
    /// Whether the current try of the read may fetch from the bucket. Its first fetch decides for
    /// all of them.
    admission: Option<Arc<OnceCell<bool>>>,
}

impl ReadContext {
    pub fn new(meter: Option<Meter>) -> Self {
        Self { meter, has_fetched: false, admission: None }
    }

    /// Runs `read` in this context. There is no result if the meter has stopped the read.
    pub async fn run<T>(self, mut read: Pin<&mut impl Future<Output = T>>) -> (Option<T>, Self) {
        let until_stopped = poll_fn(|context| {
            let result = read.as_mut().poll(context);
            if CONTEXT.with(|it| it.borrow().meter.as_ref().is_some_and(Meter::is_stopped)) {
                return Poll::Ready(None);
            }
            result.map(Some)
        });
        let mut scoped = pin!(CONTEXT.scope(RefCell::new(self), until_stopped));
        let result = scoped.as_mut().await;
        (result, scoped.take_value().expect("the context is taken once").into_inner())
    }

    /// Calls `change` with the context, if this task is running a read.
    pub fn with<T>(change: impl FnOnce(&mut Self) -> T) -> Option<T> {
        CONTEXT.try_with(|context| change(&mut context.borrow_mut())).ok()
    }

    /// Whether this task is reading for a watch.
    pub fn is_for_watch() -> bool {
        let priority = Self::with(|context| context.meter.as_ref().map(Meter::priority));
        priority.flatten() == Some(Priority::Background)
    }

    /// Whether this task's read waits for its turn to fetch. That is so for the reads without a
    /// meter: digests and the tombstone scan. Only a few of those run at once.
    pub fn always_waits() -> bool {
        Self::with(|context| context.meter.is_none()).unwrap_or(false)
    }

    /// Notes that the read waits for the bucket.
    pub fn note_fetch() {
        Self::with(|context| context.has_fetched = true);
    }

    /// Whether the current try may fetch. Its first fetch runs `decide`, and the others wait for
    /// that.
    pub async fn is_admitted<F: Future<Output = bool>>(decide: impl FnOnce() -> F) -> bool {
        match Self::with(|context| context.admission.get_or_insert_default().clone()) {
            Some(admission) => *admission.get_or_init(decide).await,
            None => true,
        }
    }

    /// Whether the current try has been refused.
    pub fn is_refused() -> bool {
        let decision = Self::with(|context| context.admission.as_ref()?.get().copied());
        decision.flatten() == Some(false)
    }

    /// Ends a try, so that the next must be admitted again. Returns whether this one was refused.
    pub fn end_try() -> bool {
        let was_refused = Self::is_refused();
        Self::with(|context| context.admission = None);
        was_refused
    }
}
