//! How up to date the replica is, and whether it has been asleep.
//!
//! These are judgements by the clock, so they only ever decide whether to answer, and never what.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::state::Shared;

/// A read is stale if the last pull was longer ago than this.
pub(crate) const RECENT: Duration = Duration::from_secs(1);
/// Writes are taken only while the last pull, and the oldest unanswered push, are within this.
pub(crate) const CAUGHT_UP: Duration = Duration::from_secs(3);
/// Probes go out many times a second, so this long with no answer means that none will come.
const UNANSWERED: Duration = Duration::from_millis(1500);
const TICK: Duration = Duration::from_millis(250);
/// This long between two ticks means that the process was frozen.
const STALL: Duration = Duration::from_secs(2);
/// Requests that waited in the sockets through a freeze come to light within this long of its end.
const BACKLOG_DRAINS_IN: Duration = Duration::from_millis(750);

pub(crate) struct Health {
    current_at: Option<Instant>,
    started: Instant,
    last_tick: Instant,
    woke: Option<Instant>,
}

impl Health {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { current_at: None, started: now, last_tick: now, woke: None }
    }

    /// Notes that the tides applied were all there were at `current_at`.
    pub fn pulled(&mut self, current_at: Option<Instant>) {
        self.current_at = current_at;
    }

    /// The time since the last pull, or `None` before the replica has first caught up.
    pub fn age(&self) -> Option<Duration> {
        self.current_at.map(|at| at.elapsed())
    }

    /// Whether the bucket has stopped answering, given when it last did.
    pub fn is_cut_off(&mut self, last_read: Option<Instant>) -> bool {
        self.tick();
        last_read.max(self.woke).unwrap_or(self.started).elapsed() > UNANSWERED
    }

    /// Whether a write that came to light at `arrived` may have waited through a freeze.
    ///
    /// Its client gave up long ago, and may have deleted the row since. Stamped now, the write
    /// would have "seen" that delete, and would bring the row back.
    pub fn may_have_slept_on(&mut self, arrived: Instant) -> bool {
        self.tick();
        self.woke.is_some_and(|woke| arrived < woke + BACKLOG_DRAINS_IN)
    }

    fn tick(&mut self) {
        let now = Instant::now();
        let since_last = now - std::mem::replace(&mut self.last_tick, now);
        if since_last > STALL {
            tracing::warn!(frozen_for = ?since_last, "this process was frozen");
            self.woke = Some(now);
        }
    }
}

/// Shows that the process is running, and has waiters look again at what depends on the time.
pub(crate) async fn tick_for_ever(shared: Arc<Shared>) {
    for tick in 0u64.. {
        sleep(TICK).await;
        shared.lock().health.tick();
        shared.announce();
        if tick.is_multiple_of(4) && !shared.is_reaper {
            shared.publish_metrics();
        }
    }
}
