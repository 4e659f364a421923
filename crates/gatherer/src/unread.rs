//! How far the gatherer is behind the logs (rule R2d in `docs/protocol.md`). No I/O.
//!
//! Tides keep coming while a log cannot be read, or has a backlog. Each says so, or the replicas would
//! call their answers fresh. Only what a reader has found counts, so the cause does not matter.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{LogId, TideNo};
use tokio::time::Instant;

/// A healthy gatherer can be this far behind a log, by the time between its probes and their answers.
const USUAL_LAG: Duration = Duration::from_millis(1500);
/// The times of this many tides are kept. An older floor shows nothing.
const MAX_CUT_TIMES: usize = 1024;

/// When a reader was last at the end of its log. `None` while it is at a seal that keeps the owner
/// from saving more.
pub(crate) type AtEnd = Arc<Mutex<Option<Instant>>>;

/// When the latest tides of a term were cut, newest first.
#[derive(Default)]
pub(crate) struct CutTimes(VecDeque<Instant>);

impl CutTimes {
    /// Notes that the tide with `header` is cut `now`, and returns its
    /// [`unread_ms`](tidemark_bucket::format::Announcements::unread_ms). The tides have each of the
    /// `logs` as it was at the given time.
    pub fn on_cut(
        &mut self,
        header: &TideHeader,
        logs: impl Iterator<Item = (LogId, Instant)>,
        now: Instant,
    ) -> u32 {
        self.0.push_front(now);
        self.0.truncate(MAX_CUT_TIMES);
        let cut_at = |tide: TideNo| self.0.get(header.tide.checked_sub(tide)? as usize).copied();
        // A log that waits for `repair` has an alarm of its own, and no replica has more of it.
        let lags =
            logs.filter(|(log, _)| !header.damaged_logs.contains(log)).map(|(log, at_end)| {
                // A busy log is seldom found at its end, but its unread writes are newer than its floor.
                let by_floor = header.owners.get(&log).and_then(|owner| cut_at(owner.floor));
                now - by_floor.map_or(at_end, |at| at.max(at_end))
            });
        let lag = lags.max().filter(|&lag| lag > USUAL_LAG).unwrap_or_default();
        lag.as_millis().try_into().unwrap_or(u32::MAX)
    }
}
