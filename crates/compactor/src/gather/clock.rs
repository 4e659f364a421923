//! The database's clock: the latest time that more than half of the machines have reached.
//!
//! A minority of wrong wall clocks cannot move it. The voters are the live logs, and the gatherer
//! itself if it is a compactor.

use std::collections::BTreeMap;

use tidemark_bucket::RunningClock;
use tidemark_crdt::LogId;

pub(super) struct MajorityClock {
    clock: RunningClock,
    /// Each live log's wall clock, once it has reported to this gatherer.
    logs: BTreeMap<LogId, Option<RunningClock>>,
}

impl MajorityClock {
    pub fn new(clock_ms: u64, logs: impl Iterator<Item = LogId>) -> Self {
        Self { clock: RunningClock::new(clock_ms), logs: logs.map(|log| (log, None)).collect() }
    }

    /// Notes what the wall clock of `log`'s replica showed at some time before now.
    pub fn report(&mut self, log: LogId, wall_clock_ms: u64) {
        self.logs.insert(log, Some(RunningClock::new(wall_clock_ms)));
    }

    pub fn retire(&mut self, log: LogId) {
        self.logs.remove(&log);
    }

    /// The time for the next tide. `own_vote` is a compactor's wall clock.
    pub fn now_ms(&mut self, own_vote: Option<u64>) -> u64 {
        let logs = self.logs.values().map(|clock| clock.map_or(0, |clock| clock.now_ms()));
        // A compactor with no replica has no use for the clock, and nobody to correct it.
        let mut votes: Vec<_> = logs.chain(own_vote.filter(|_| !self.logs.is_empty())).collect();
        if let Some(last) = votes.len().checked_sub(1) {
            self.clock.advance_to(*votes.select_nth_unstable(last / 2).1);
        }
        self.clock.now_ms()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const TEN_YEARS: u64 = 10 * 365 * 86_400_000;

    fn clock_of(reports: &[u64], own_vote: Option<u64>) -> u64 {
        let mut clock = MajorityClock::new(0, [].into_iter());
        (1..).zip(reports).for_each(|(log, &ms)| clock.report(log, ms));
        clock.now_ms(own_vote)
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_of_wrong_clocks_does_not_move_it() {
        assert_eq!(clock_of(&[NOW + TEN_YEARS], Some(NOW)), NOW);
        assert_eq!(clock_of(&[NOW], Some(NOW + TEN_YEARS)), NOW);
        assert_eq!(clock_of(&[NOW + TEN_YEARS, 0, NOW], None), NOW);
        assert_eq!(clock_of(&[], Some(NOW + TEN_YEARS)), 0);
        assert_eq!(clock_of(&[NOW], None), NOW);
    }

    #[tokio::test(start_paused = true)]
    async fn it_runs_on_while_a_new_gatherer_has_no_reports() {
        let mut clock = MajorityClock::new(NOW, 1..=3);
        clock.report(1, NOW + TEN_YEARS);
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!((NOW + 9_800..=NOW + 10_000).contains(&clock.now_ms(Some(NOW + TEN_YEARS))));
    }
}
