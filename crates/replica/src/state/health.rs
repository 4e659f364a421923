//! Failure detection by timeouts: how old the replica's data is, and whether it was paused.
//!
//! These checks use a clock, so they decide only whether the replica answers a request. They never
//! decide which rows an answer has.

use std::time::Duration;

use tidemark_bucket::timing::CUT_OFF_TIMEOUT;
use tokio::time::Instant;

/// More than this between two ticks means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(2);
/// Requests that waited in the sockets during a pause are all read within this long of its end.
const SOCKET_BACKLOG_TIME: Duration = Duration::from_millis(750);

pub(super) struct Health {
    /// The last time at which the tides applied were all that existed.
    current_at: Option<Instant>,
    started: Instant,
    last_tick: Instant,
    /// When the last pause ended.
    resumed_at: Option<Instant>,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self { current_at: None, started: now, last_tick: now, resumed_at: None }
    }

    /// Records that the tides applied were all that existed at `current_at`.
    pub fn record_pull(&mut self, current_at: Option<Instant>) {
        self.current_at = current_at;
    }

    /// The time since the last pull, or `None` before the replica has first had the newest tide.
    pub fn age(&self, now: Instant) -> Option<Duration> {
        self.current_at.map(|at| now - at)
    }

    /// Whether the bucket has stopped answering, given when it last answered a read. The time in
    /// which the process was paused does not count.
    pub fn is_cut_off(&mut self, last_read: Option<Instant>, now: Instant) -> bool {
        self.tick(now);
        now - last_read.max(self.resumed_at).unwrap_or(self.started) > CUT_OFF_TIMEOUT
    }

    /// Whether a write that the server first saw at `arrived` may have waited through a pause.
    ///
    /// Its client gave up long ago, and may have deleted the row since. Stamped now, the write
    /// would have "seen" that delete, and would bring the row back.
    pub fn may_predate_pause(&mut self, arrived: Instant, now: Instant) -> bool {
        self.tick(now);
        self.resumed_at.is_some_and(|resumed_at| arrived < resumed_at + SOCKET_BACKLOG_TIME)
    }

    /// Records that the process is running. After a pause a request may run before the periodic
    /// tick, so the checks above tick too.
    pub fn tick(&mut self, now: Instant) {
        let since_last = now - std::mem::replace(&mut self.last_tick, now);
        if since_last > PAUSE_THRESHOLD {
            tracing::warn!(paused_for = ?since_last, "this process was paused");
            self.resumed_at = Some(now);
        }
    }
}
