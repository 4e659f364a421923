//! Probing the logs that take no writes less often, in a fleet where others do. No I/O.
//!
//! If clients send their writes to a few replicas, the probes of all other logs would be a large
//! part of the cost. So those logs share a fixed rate of probes. The first write in such a log
//! waits for the longer interval, which exceeds the log's gap only from about a hundred idle logs.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::timing::IDLE_PROBE_INTERVAL;
use tidemark_crdt::LogId;
use tokio::time::Instant;

/// A log is idle after this long without a write.
const IDLE_AFTER: Duration = Duration::from_secs(8);
/// The interval grows by this step for each [`LOGS_PER_STEP`] idle logs.
const INTERVAL_STEP: Duration = Duration::from_millis(40);
const LOGS_PER_STEP: usize = 32;

/// Which logs are idle.
#[derive(Default)]
pub(crate) struct IdleLogs {
    /// When each live log last had a write, or else when this gatherer learned of it.
    last_writes: BTreeMap<LogId, Instant>,
}

impl IdleLogs {
    /// Notes that `log` has a write.
    pub fn note_write(&mut self, log: LogId) {
        self.last_writes.insert(log, Instant::now());
    }

    pub fn forget(&mut self, log: LogId) {
        self.last_writes.remove(&log);
    }

    /// Gives the least time between two probes of each of the `live` logs, while it is quiet.
    pub fn intervals<L: Iterator<Item = LogId>>(
        &mut self,
        live: L,
    ) -> impl Fn(LogId) -> Duration + use<'_, L> {
        let now = Instant::now();
        let is_idle = move |last_write: Instant| now - last_write >= IDLE_AFTER;
        let idle = live.filter(|&log| is_idle(*self.last_writes.entry(log).or_insert(now))).count();
        let interval = IDLE_PROBE_INTERVAL.min(INTERVAL_STEP * (idle / LOGS_PER_STEP) as u32);
        move |log| if is_idle(self.last_writes[&log]) { interval } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_idle_logs_of_a_large_fleet_are_probed_rarely() {
        for (fleet, idle_ms) in [(30, 0), (300, 330)] {
            let mut logs = IdleLogs::default();
            assert_eq!(logs.intervals(0..fleet)(2), Duration::ZERO);
            tokio::time::sleep(IDLE_AFTER).await;
            logs.note_write(1);
            assert_eq!([1, 2].map(logs.intervals(0..fleet)).map(|it| it.as_millis()), [0, idle_ms]);
        }
    }
}
