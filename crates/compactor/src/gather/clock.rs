//! The database's clock: the latest time that more than half of the machines have reached.
//!
//! A minority of wrong wall clocks cannot move it. The voters are the live logs, and the gatherer
//! itself if it is a compactor.
//!
//! A log that has not reported yet votes against moving the clock. But each restart of a replica
//! leaves a dead log behind, and those could hold the clock back until they are retired. So a log
//! that stays silent for long abstains. On a small step it abstains at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::RunningClock;
use tidemark_crdt::LogId;

/// The clock can lose this much while gatherers restart.
const MAX_SMALL_STEP_MS: u64 = 60_000;

pub(super) struct MajorityClock {
    clock: RunningClock,
    /// Each live log's wall clock, once it has reported to this gatherer.
    logs: BTreeMap<LogId, Option<RunningClock>>,
    /// How much longer tides must flow before the logs that have not reported abstain.
    report_timeout: Duration,
}

impl MajorityClock {
    /// Goes on from `clock`. A replica that is alive reports well within `report_timeout`.
    pub fn new(
        clock: RunningClock,
        logs: impl Iterator<Item = LogId>,
        report_timeout: Duration,
    ) -> Self {
        Self { clock, logs: logs.map(|log| (log, None)).collect(), report_timeout }
    }

    /// Notes that tides have been flowing for `elapsed` more.
    pub fn tide_stored(&mut self, elapsed: Duration) {
        self.report_timeout = self.report_timeout.saturating_sub(elapsed);
    }

    /// Notes what the wall clock of `log`'s replica showed at some time before now.
    pub fn report(&mut self, log: LogId, wall_clock_ms: u64) {
        self.logs.insert(log, Some(RunningClock::new(wall_clock_ms)));
    }

    pub fn retire(&mut self, log: LogId) {
        self.logs.remove(&log);
    }

    /// Whether most voters are far behind the clock. `None` until most are on one side.
    pub fn is_ahead(&self, own_vote: Option<u64>) -> Option<bool> {
        let votes = || self.logs.values().flatten().map(RunningClock::now_ms).chain(own_vote);
        let oldest_near_ms = self.clock.now_ms().saturating_sub(MAX_SMALL_STEP_MS);
        let behind = votes().filter(|&ms| ms < oldest_near_ms).count();
        let half = (self.logs.len() + own_vote.iter().count()) / 2;
        (behind > half || votes().count() - behind > half).then_some(behind > half)
    }

    /// The time for the next tide. `own_vote` is a compactor's wall clock.
    pub fn now_ms(&mut self, own_vote: Option<u64>) -> u64 {
        let logs = self.logs.values().flatten().map(RunningClock::now_ms);
        // A compactor with no replica has no use for the clock, and nobody to correct it.
        let mut votes: Vec<_> = logs.chain(own_vote.filter(|_| !self.logs.is_empty())).collect();
        let median = |votes: &mut [u64]| {
            votes.len().checked_sub(1).map_or(0, |last| *votes.select_nth_unstable(last / 2).1)
        };
        let is_small_step = median(&mut votes) <= self.clock.now_ms() + MAX_SMALL_STEP_MS;
        // Abstentions must not leave the decision to one machine.
        if !(is_small_step || self.report_timeout.is_zero()) || votes.len() < 2 {
            votes.extend(self.logs.values().filter(|clock| clock.is_none()).map(|_| 0));
        }
        self.clock.advance_to(median(&mut votes));
        self.clock.now_ms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const TEN_YEARS: u64 = 10 * 365 * 86_400_000;
    const TIMEOUT: Duration = Duration::from_secs(20);

    fn clock_of(reports: &[u64], own_vote: Option<u64>) -> u64 {
        let mut clock = MajorityClock::new(RunningClock::new(0), [].into_iter(), TIMEOUT);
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
    async fn silent_logs_abstain_unless_that_leaves_one_voter() {
        let mut clock = MajorityClock::new(RunningClock::new(0), 1..=6, TIMEOUT);
        clock.report(6, NOW + TEN_YEARS);
        assert_eq!(clock.now_ms(Some(NOW)), 0);
        clock.tide_stored(TIMEOUT);
        assert_eq!(clock.now_ms(None), 0);
        assert_eq!(clock.now_ms(Some(NOW)), NOW);
    }

    #[tokio::test(start_paused = true)]
    async fn two_voters_make_up_a_short_lag_at_once() {
        let mut clock = MajorityClock::new(RunningClock::new(NOW - 9_000), 1..=6, TIMEOUT);
        assert_eq!(clock.now_ms(Some(NOW)), NOW - 9_000);
        clock.report(6, NOW + 30_000);
        assert_eq!(clock.now_ms(Some(NOW)), NOW);
    }

    #[tokio::test(start_paused = true)]
    async fn it_is_ahead_once_most_voters_are_far_behind() {
        let mut clock = MajorityClock::new(RunningClock::new(NOW + TEN_YEARS), 1..=3, TIMEOUT);
        clock.report(1, NOW);
        assert_eq!(clock.is_ahead(Some(NOW)), None);
        clock.report(2, NOW);
        assert_eq!(clock.is_ahead(Some(NOW)), Some(true));
        (1..=3).for_each(|log| clock.report(log, NOW + TEN_YEARS));
        assert_eq!(clock.is_ahead(Some(NOW)), Some(false));
    }

    #[tokio::test(start_paused = true)]
    async fn it_runs_on_while_a_new_gatherer_has_no_reports() {
        let mut clock = MajorityClock::new(RunningClock::new(NOW), 1..=3, TIMEOUT);
        clock.report(1, NOW + TEN_YEARS);
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!((NOW + 9_800..=NOW + 10_000).contains(&clock.now_ms(Some(NOW + TEN_YEARS))));
    }
}
