//! Where retired logs ended, which the check for a rollback needs (rule X4).

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidemark_crdt::{LogId, Position, VersionVector};

const MAX_RETIRED_LOGS: usize = 512;

/// How far the most recently retired logs were gathered, as this process has read it. Later tides do
/// not say, and the owner of such a log deletes its seals.
#[derive(Debug, Default)]
pub struct RetiredLogs(Mutex<VecDeque<Position>>);

impl RetiredLogs {
    /// Notes that a reader goes from the vector `before` to `after`.
    pub fn on_tide(&self, before: &VersionVector, after: &VersionVector) {
        let count = |it: &VersionVector| it.next_log.wrapping_sub(it.logs.len() as LogId);
        if count(before) == count(after) {
            return;
        }
        let retired = before.logs.iter().filter(|&(&log, _)| after.is_retired(log));
        let mut ends = self.0.lock();
        ends.extend(retired.map(|(&log, &seq)| Position { log, seq }));
        let excess = ends.len().saturating_sub(MAX_RETIRED_LOGS);
        ends.drain(..excess);
    }

    /// The last gathered segment of each log, in the order in which they were retired.
    pub fn ends(&self) -> Vec<Position> {
        self.0.lock().iter().copied().collect()
    }
}
