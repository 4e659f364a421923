//! How long an HTTP/1.1 request may have waited behind others on its connection.
//!
//! `hyper` hands over a pipelined request only when the one before it is answered. A write would
//! count as arriving then, and could undo whatever was written while it waited.

use std::time::Duration;

use parking_lot::Mutex;

/// The same limit as for a request that waits in a socket while the process is paused.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// The requests of one connection. At most one is being answered.
#[derive(Default)]
pub struct Pipeline(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// The time spent on answers since the last request that had nothing ahead of it.
    busy_for: Duration,
    has_next: bool,
}

impl Pipeline {
    /// Records a request's start. `was_buffered` says that it was read before the last answer ended.
    pub fn begin(&self, was_buffered: bool) {
        let queue = &mut *self.0.lock();
        if !(was_buffered || queue.has_next) {
            queue.busy_for = Duration::ZERO;
        }
    }

    /// Records that an answer is ready after `took`. `has_next` says that the socket holds more.
    pub fn end(&self, took: Duration, has_next: bool) {
        let queue = &mut *self.0.lock();
        *queue = Queue { busy_for: queue.busy_for + took, has_next };
    }

    /// Whether the current request may have waited for too long to count as new.
    pub fn has_waited_long(&self) -> bool {
        self.0.lock().busy_for > MAX_WAIT
    }
}
