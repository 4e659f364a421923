//! The time by which rows and dated keys expire (rule T1 in `docs/protocol.md`). No I/O.
//!
//! The confirmed time runs with the gatherer's timer and the store's clock, and both may run fast.
//! So the *agreed* time falls at once to any replica's wall clock that is behind it, and rises only
//! to the slowest wall clock of a poll. A replica that runs slow looks the same as the one correct
//! replica among fast machines. It is followed too, because a row that expires late is not lost.
//!
//! Drift cannot make a wall clock lose that say, because it is compared with the agreed time, which
//! follows it. But that time keeps at least half of its speed, so it leaves behind a wall clock that
//! stands still.
//!
//! When the agreed time falls, the uptime, by which plain keys expire, has run fast too. It cannot
//! fall, so it runs slow until it has lost as much. A rise takes that back, since the reports
//! of one wall clock differ in age, and so make the time fall and rise in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::is_credible;
use tidemark_bucket::timing::MAX_SMALL_CLOCK_STEP;
use tidemark_crdt::{LogId, TideNo};

/// The most tides whose times are kept.
const MAX_TIDES: usize = 4096;
/// A wall clock that is behind seems to move by this much, because its reports differ in age.
const MAX_JITTER: Duration = Duration::from_secs(2);

pub(crate) struct AgreedTime {
    time: Duration,
    /// `time` does not fall below this. It runs at half speed, from a time that all have reported.
    lowest: Duration,
    /// For how long `time` has run in this term, without its falls and rises.
    run_time: Duration,
    /// What `run_time` was at each tide since the tidemark.
    at_tide: BTreeMap<TideNo, Duration>,
    /// Each log's last report, until a poll ends without a newer one.
    reports: BTreeMap<LogId, Report>,
    /// The time that the uptime has yet to lose.
    excess_uptime: Duration,
    /// The time that it has lost already, up to [`MAX_JITTER`].
    lost_uptime: Duration,
    /// As much of that as a rise has shown to be needless. It counts against the next falls.
    needless_loss: Duration,
}

#[derive(Clone, Copy)]
struct Report {
    wall: Duration,
    /// The wall clock was read after this tide was cut.
    after: TideNo,
    /// The `run_time` of that tide.
    run_time: Duration,
}

impl AgreedTime {
    /// Continues from the tide with the header `last`.
    pub fn new(last: &TideHeader) -> Self {
        let time = Duration::from_millis(last.confirmed_clock_ms());
        Self {
            time,
            lowest: time.saturating_sub(MAX_SMALL_CLOCK_STEP),
            run_time: Duration::ZERO,
            at_tide: BTreeMap::new(),
            reports: BTreeMap::new(),
            excess_uptime: Duration::from_millis(last.excess_uptime_ms),
            lost_uptime: Duration::ZERO,
            needless_loss: Duration::ZERO,
        }
    }

    pub fn run(&mut self, elapsed: Duration) {
        self.time += elapsed;
        self.run_time += elapsed;
        self.lowest += elapsed / 2;
    }

    /// Notes a wall clock that was read after tide `after` was cut, and falls to it.
    pub fn report(&mut self, log: LogId, wall_ms: u64, after: TideNo) {
        if let Some(latest) = self.note(log, wall_ms, after) {
            let fall = self.time.saturating_sub(latest.max(self.lowest));
            self.time -= fall;
            self.excess_uptime += fall.saturating_sub(self.needless_loss);
            self.needless_loss = self.needless_loss.saturating_sub(fall);
        }
    }

    /// Keeps a report if it is credible, and then returns the most that its clock can show by now.
    pub fn note(&mut self, log: LogId, wall_ms: u64, after: TideNo) -> Option<Duration> {
        // The tide of an earlier term counts as cut when this term began, and the next one now.
        let run_time = match self.at_tide.last_key_value() {
            Some((&last, _)) if after > last => self.run_time,
            _ => self.at_tide.get(&after).copied().unwrap_or_default(),
        };
        let report = Report { wall: Duration::from_millis(wall_ms), after, run_time };
        let latest = self.latest_by(report);
        if wall_ms == 0 || !is_credible(latest.as_millis() as u64, self.time.as_millis() as u64) {
            return None;
        }
        self.reports.insert(log, report);
        Some(latest)
    }

    /// Whether some replica's wall clock keeps the time well behind `confirmed`.
    pub fn is_held_back(&self, confirmed: Duration) -> bool {
        self.time + MAX_JITTER < confirmed
    }

    /// The most that the wall clock of `report` can show by now. It counts from the report's tide,
    /// so a report that comes late does not look like a clock that is behind.
    fn latest_by(&self, report: Report) -> Duration {
        report.wall + (self.run_time - report.run_time)
    }

    /// Rises to the slowest wall clock from after tide `after`. `step` is how far the poll has
    /// raised the confirmed time, which counts if no replica has reported.
    pub fn end_poll(&mut self, after: TideNo, step: Duration) {
        self.reports.retain(|_, it| it.after >= after);
        let fresh = || self.reports.values();
        let Some(slowest) = fresh().map(|&it| self.latest_by(it)).min() else {
            self.time += step;
            return;
        };
        let rise = slowest.saturating_sub(self.time);
        let needless = rise.saturating_sub(self.excess_uptime).min(self.lost_uptime);
        self.excess_uptime = self.excess_uptime.saturating_sub(rise);
        self.lost_uptime -= needless;
        self.needless_loss = (self.needless_loss + needless).min(MAX_JITTER);
        self.time = self.time.max(slowest);
        self.lowest = self.lowest.max(fresh().map(|it| it.wall).min().unwrap_or_default());
    }

    /// How much of `elapsed` is added to the uptime. That is at least half, since waits end by it.
    pub fn uptime_in(&mut self, elapsed: Duration) -> Duration {
        let lost = self.excess_uptime.min(elapsed / 2);
        self.excess_uptime -= lost;
        self.lost_uptime = (self.lost_uptime + lost).min(MAX_JITTER);
        elapsed - lost
    }

    /// Writes the time to `header`, whose clock is set. It is not later than `confirmed`.
    pub fn cut(&mut self, header: &mut TideHeader, confirmed: Duration) {
        self.time = self.time.min(confirmed);
        self.lowest = self.lowest.min(self.time);
        self.at_tide.insert(header.tide, self.run_time);
        while let Some((&first, _)) = self.at_tide.first_key_value()
            && (first < header.tidemark || self.at_tide.len() > MAX_TIDES)
        {
            self.at_tide.pop_first();
        }
        header.clock_unconfirmed_ms = header.clock_ms - self.time.as_millis() as u64;
        header.excess_uptime_ms = self.excess_uptime.as_millis() as u64;
    }
}
