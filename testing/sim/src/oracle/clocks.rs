//! The true time, and what wrong clocks may cost.
//!
//! | Checked | Rule |
//! |---|---|
//! | A tide's clock | It is ahead by no more than both the store and some machine have been. A gatherer with a correct wall clock makes no large wrong step. |
//! | A tide's uptime | It grows no faster than the true time. |
//! | A reaper's delete | The same, and only while the store is ahead. |
//! | A timestamp | It is ahead by little more than that. From a correct clock it is not behind, unless the store has been. |
//!
//! A single wrong `Date` excuses no lead, and a wrong timer very little.
//!
//! The last rule is what makes the later of two register writes win, also in the middle of a random
//! run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::Timestamp;
use tokio::time::Instant;

use super::{Violation, WriteId, ensure};
use crate::machine::WallClock;

/// A wall clock may be this far ahead of the store's without being noticed: the second that is
/// tolerated, the second that a date rounds off, and the slowest answer that is not timed out.
const MAX_UNNOTICED_LEAD_MS: u64 = 1000 + 1000 + 4000;
/// The hybrid clock ticks once for each tide, and several tides can come in one millisecond.
const MAX_TICKS_MS: u64 = 10;
/// A reaper may be paused between reading the store's clock and storing a delete, for at most a
/// whole random run.
const MAX_REAPER_DELAY: Duration = Duration::from_secs(30);
/// A wrong timer may carry a clock to the end of the second of the store's last date.
const MAX_TIMER_LEAD_MS: u64 = 1000;
/// The lead that the store and one machine can give the clock, against a correct machine.
const MAX_SMALL_STEP_MS: u64 = 12_000;

#[derive(Clone)]
pub(crate) struct Clocks {
    began: Instant,
    has_timer_been_wrong: bool,
    has_date_been_early: bool,
    correct: Arc<WallClock>,
    /// The most that any machine has been ahead.
    machine_lead_ms: u64,
    /// For each machine whose clock has been wrong, when it was corrected.
    corrected: BTreeMap<String, Option<Instant>>,
    /// The errors of the store's clock, each with the time at which it ended.
    store_errors: Vec<(i64, Option<Instant>)>,
}

impl Default for Clocks {
    fn default() -> Self {
        let (corrected, store_errors) = Default::default();
        Self {
            began: Instant::now(),
            has_timer_been_wrong: false,
            has_date_been_early: false,
            correct: WallClock::new(),
            machine_lead_ms: 0,
            corrected,
            store_errors,
        }
    }
}

impl Clocks {
    pub fn true_ms(&self) -> u64 {
        self.correct.now_ms()
    }

    pub fn machine_skewed(&mut self, name: &str, skew_ms: i64) {
        self.machine_lead_ms = self.machine_lead_ms.max(skew_ms.max(0) as u64);
        self.corrected.insert(name.into(), (skew_ms == 0).then(Instant::now));
    }

    pub fn store_skewed(&mut self, skew_ms: i64) {
        if let Some((_, ended)) = self.store_errors.last_mut() {
            *ended = Some(Instant::now());
        }
        self.store_errors.push((skew_ms, None));
    }

    pub(super) fn were_always_right(&self) -> bool {
        self.corrected.is_empty()
            && self.store_errors.is_empty()
            && !self.has_timer_been_wrong
            && !self.has_date_been_early
    }

    pub fn timer_disturbed(&mut self) {
        self.has_timer_been_wrong = true;
    }

    pub fn date_spoiled(&mut self, error_ms: i64) {
        self.has_date_been_early |= error_ms < 0;
    }

    fn timer_lead_ms(&self) -> u64 {
        // A wrong store shows only how much time has passed, with that error at either end.
        let ends = 1 + u64::from(self.store_errors.iter().any(|&(skew_ms, _)| skew_ms != 0));
        if self.has_timer_been_wrong { ends * MAX_TIMER_LEAD_MS } else { 0 }
    }

    /// The most that the store has been ahead in the last `period`.
    fn store_lead_ms(&self, period: Duration) -> u64 {
        let is_recent = |ended: Option<Instant>| ended.is_none_or(|at| at.elapsed() <= period);
        let recent = self.store_errors.iter().filter(|&&(_, ended)| is_recent(ended));
        recent.fold(0, |lead_ms, &(skew_ms, _)| lead_ms.max(skew_ms)) as u64
    }

    /// The true time, plus the lesser of the machines' lead and `store_lead_ms`.
    fn latest_ms(&self, store_lead_ms: u64) -> u64 {
        self.true_ms() + self.machine_lead_ms.min(store_lead_ms) + self.timer_lead_ms()
    }

    /// The latest deadline for which a reaper may store a delete now.
    pub(super) fn latest_due_ms(&self) -> u64 {
        self.latest_ms(self.store_lead_ms(MAX_REAPER_DELAY))
    }

    /// Checks the tide with `header`, which follows `last`. `first` is the database's first tide.
    pub(super) fn check_tide(
        &self,
        first: &TideHeader,
        last: &TideHeader,
        header: &TideHeader,
    ) -> Result<(), Violation> {
        let latest_ms = self.latest_ms(self.store_lead_ms(Duration::MAX));
        let (tide, lead_ms) = (header.tide, header.clock_ms.saturating_sub(self.true_ms()));
        ensure!(
            header.clock_ms <= latest_ms,
            Tides,
            "the clock of tide {tide} is {lead_ms} ms ahead"
        );

        // A reaper may gather too, on the machine of its compactor.
        let machine = header.gatherer.name.as_str().trim_end_matches("/reaper");
        let is_wrong = self.corrected.contains_key(machine);
        let step_ms = header.clock_ms - last.clock_ms;
        ensure!(
            is_wrong || step_ms.min(lead_ms) <= MAX_SMALL_STEP_MS,
            Tides,
            "tide {tide} steps {lead_ms} ms ahead, although its gatherer's clock is correct"
        );

        let uptime = header.keys.uptime - first.keys.uptime;
        let lead_ms = uptime.saturating_sub(self.began.elapsed()).as_millis() as u64;
        ensure!(
            lead_ms <= self.timer_lead_ms(),
            Tides,
            "the uptime of tide {tide} is {lead_ms} ms ahead"
        );
        Ok(())
    }

    /// Checks the timestamp of write `id`, which was `sent` then, and stamped by `machine`.
    pub(super) fn check_timestamp(
        &self,
        id: WriteId,
        timestamp: Timestamp,
        sent: Instant,
        machine: &str,
    ) -> Result<(), Violation> {
        let latest_ms = self.latest_ms(self.store_lead_ms(Duration::MAX) + MAX_UNNOTICED_LEAD_MS);
        let lead_ms = timestamp.saturating_sub(self.true_ms());
        ensure!(
            timestamp <= latest_ms + MAX_TICKS_MS,
            Order,
            "write {id} is stamped {lead_ms} ms ahead, so it beats later ones"
        );

        let is_correct =
            self.corrected.get(machine).is_none_or(|at| at.is_some_and(|at| at < sent));
        let was_store_behind =
            self.has_date_been_early || self.store_errors.iter().any(|&(skew_ms, _)| skew_ms < 0);
        let sent_ms = self.true_ms() - sent.elapsed().as_millis() as u64;
        let lag_ms = sent_ms.saturating_sub(timestamp);
        ensure!(
            lag_ms == 0 || was_store_behind || !is_correct,
            Order,
            "write {id} is stamped {lag_ms} ms before it was sent, so it loses to earlier ones"
        );
        Ok(())
    }
}
