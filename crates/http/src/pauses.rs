//! Finding the requests that may have waited in a socket while the process was paused.
//!
//! Such a request may be of any age, however long after the pause the server gets to it. So each
//! socket that was open during a pause has a [`Backlog`] until it is found to be empty. That goes
//! for the listening socket too, and a connection inherits the backlog of its listener.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// A socket that was full gets more from its client within this long of being read.
const QUIET_TIME: Duration = Duration::from_millis(400);

/// What one socket may still hold from a pause.
pub struct Backlog {
    /// When the last pause ended.
    resumed_at: watch::Receiver<Option<Instant>>,
    /// The end of the last pause from which the socket is known to hold nothing.
    cleared: Mutex<Option<Instant>>,
}

impl Backlog {
    /// The backlog of a listener, and the function that tells it and its connections of the last pause.
    pub fn of_listener() -> (Self, impl Fn(Option<Instant>)) {
        let (pauses, resumed_at) = watch::channel(None);
        let report_pause = move |latest| {
            pauses.send_if_modified(|known| std::mem::replace(known, latest) != latest);
        };
        (Self { resumed_at, cleared: Mutex::new(None) }, report_pause)
    }

    /// The backlog of a socket that is told of no pause.
    #[cfg(test)]
    pub fn none() -> Self {
        Self { resumed_at: watch::channel(None).1, cleared: Mutex::new(None) }
    }

    /// The backlog of a connection that this listener has just accepted.
    pub fn of_connection(&self) -> Self {
        Self { resumed_at: self.resumed_at.clone(), cleared: Mutex::new(*self.cleared.lock()) }
    }

    /// Whether the socket may hold bytes from the pause that ended at `resumed_at`.
    pub fn predates(&self, resumed_at: Option<Instant>) -> bool {
        resumed_at > *self.cleared.lock()
    }

    /// Clears the backlog after each pause, once `activity` has been the same number for a while.
    /// It must return `None` while anything is waiting, and a new number if anything has come.
    pub async fn clear_when_quiet(&self, activity: impl Fn() -> Option<u64>) -> Infallible {
        let mut pauses = self.resumed_at.clone();
        loop {
            let pause = pauses.wait_for(|at| self.predates(*at)).await.map(|at| *at);
            let Ok(resumed_at) = pause else { return pending().await };
            let before = activity();
            sleep(QUIET_TIME).await;
            if before.is_some() && activity() == before {
                *self.cleared.lock() = resumed_at;
            }
        }
    }

    /// Clears the backlog of a listener. Connections wait only in its queue, so it is enough to find
    /// that empty once.
    pub fn clear_if_empty(&self, is_empty: impl Fn() -> bool) {
        let resumed_at = *self.resumed_at.borrow();
        if self.predates(resumed_at) && is_empty() {
            *self.cleared.lock() = resumed_at;
        }
    }
}
