//! The database's clock and its uptime (rule T1 in `docs/protocol.md`). No I/O.
//!
//! Neither can be set back, and one that is ahead loses data. So no single source moves them:
//!
//! - They *run* only for time that both this machine's timer and the store's clock have counted.
//! - The clock *steps* only to a time that both the store and some machine have reached.
//! - The clock stays within 12 s of the *confirmed* time. That runs with the gatherer's timer, and
//!   steps only to a time that every machine has reported. So one correct machine prevents a large
//!   step, and a series of small ones too. The confirmed time is in the header, so a takeover does
//!   not renew the 12 s.
//! - Rows and keys expire by the [agreed time](crate::agreed_time), which is never later than that.
//!
//! A machine that is far behind the confirmed time is known to be wrong, and prevents nothing.

use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::timing::{MAX_SMALL_CLOCK_STEP, MAX_TIMER_DRIFT};
use tidemark_bucket::{Bucket, allowed_step_ms, is_credible};
use tidemark_crdt::{LogId, TideNo};
use tokio::time::Instant;

use crate::agreed_time::AgreedTime;

const MAX_SMALL_STEP_MS: u64 = MAX_SMALL_CLOCK_STEP.as_millis() as u64;
/// The confirmed time runs this much faster than the timer. A machine without NTP loses less, so it
/// falls behind without holding the clock back.
const MAX_WALL_CLOCK_DRIFT: f64 = 0.001;
/// A poll waits this long for the logs that have not reported. An idle replica reports twice
/// in that time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for the first step after an outage. Replicas then report without delay.
const REPORT_TIMEOUT_AFTER_OUTAGE: Duration = Duration::from_secs(5);
/// The most time that a [`Stopwatch`] keeps from the timer until the store confirms it. It covers
/// the whole seconds of the store's dates.
const MAX_UNCONFIRMED: Duration = Duration::from_secs(2);

/// A current clock announces a step up to this size. That is more than the lag at which it counts as
/// current, because it runs slow, and so falls further behind while the step waits for a poll.
const MAX_EXPECTED_STEP_MS: u64 = MAX_SMALL_STEP_MS + 2_000;
/// For this long after a takeover, the clock does not count as current while the store's is ahead of
/// it, and of this machine's, by over [`MAX_START_LAG_MS`].
const START_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_START_LAG_MS: u64 = 500;

/// What the gatherer's sources of time show at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Readings {
    /// This machine's monotonic timer.
    pub timer: Instant,
    /// This machine's wall clock, or 0 if that is known to be behind.
    pub wall_ms: u64,
    /// A time that the store's clock has reached.
    pub store_ms: u64,
    /// A time that the store's clock has not passed.
    pub store_latest_ms: u64,
}

impl Readings {
    pub fn now(bucket: &Bucket) -> Self {
        let (store_ms, store_latest_ms) = bucket.store_time_ms().into_inner();
        let wall_ms = bucket.credible_wall_clock_ms();
        Self { timer: bucket.env().timer(), wall_ms, store_ms, store_latest_ms }
    }
}

/// Measures elapsed time as the lesser of what the timer and the store's clock count.
pub(crate) struct Stopwatch {
    timer: Instant,
    store_ms: u64,
    /// The time that only the timer has counted so far.
    unconfirmed: Duration,
}

impl Stopwatch {
    pub fn start(Readings { timer, store_ms, .. }: Readings) -> Self {
        Self { timer, store_ms, unconfirmed: Duration::ZERO }
    }

    /// The time since the last lap, slightly too low. The timer counts for at most `limit`.
    pub fn lap(&mut self, now: Readings, limit: Duration) -> Duration {
        let by_timer = self.unconfirmed + (now.timer - self.timer).min(limit);
        let by_store = Duration::from_millis(now.store_ms.saturating_sub(self.store_ms));
        let elapsed = by_timer.min(by_store);
        (self.timer, self.unconfirmed) = (now.timer, (by_timer - elapsed).min(MAX_UNCONFIRMED));
        // After a small fall, the same time must not be counted again. A large one is a new start.
        let fall = Duration::from_millis(self.store_ms.saturating_sub(now.store_ms));
        if fall > MAX_UNCONFIRMED {
            *self = Self::start(now);
        }
        self.store_ms = self.store_ms.max(now.store_ms);
        elapsed.mul_f64(1.0 - MAX_TIMER_DRIFT)
    }
}

/// A replica's wall clock, from a segment or a join request.
struct Report {
    wall_ms: u64,
    /// The report counts as made after this tide was cut.
    after: TideNo,
}

/// A wait for a new report from every live log. Its times advance as the clock runs.
struct Poll {
    /// Only the reports from after this tide count. An older one may have waited out an outage.
    after: TideNo,
    /// The uptime from which the logs that have not reported are taken to be dead.
    deadline: Duration,
    /// The lowest credible wall clock among the reports so far.
    slowest_ms: u64,
    /// The end of a step that waits for this poll.
    target_ms: Option<u64>,
    /// Whether it lasts until the deadline even if every live log has reported.
    is_full: bool,
}

impl Poll {
    fn start(header: &TideHeader, timeout: Duration, target_ms: Option<u64>) -> Self {
        let deadline = header.keys.uptime + timeout;
        Self { after: header.tide, deadline, slowest_ms: u64::MAX, target_ms, is_full: false }
    }

    /// A replica that holds the agreed time back may be the only correct one. So it keeps its say
    /// for the whole timeout, although it restarts or is slow to follow a takeover.
    fn start_full(header: &TideHeader, target_ms: Option<u64>) -> Self {
        Self { is_full: true, ..Self::start(header, REPORT_TIMEOUT, target_ms) }
    }

    fn is_over(&self, header: &TideHeader) -> bool {
        // The tidemark is the lowest floor, so it shows that every live log has reported.
        header.tidemark >= self.after && !self.is_full || header.keys.uptime >= self.deadline
    }
}

/// The database's clock, as the active gatherer keeps it.
pub(crate) struct DatabaseClock {
    /// The time since 1970.
    time: Duration,
    /// The confirmed time. It is not later than `time`, and at most a small step earlier.
    confirmed: Duration,
    pub agreed: AgreedTime,
    stopwatch: Stopwatch,
    /// The reports since the last tide.
    reports: Vec<Report>,
    poll: Option<Poll>,
    /// Whether the store has agreed with the clock since it last lost time.
    is_current: bool,
    /// The latest time that both the store and some machine have shown.
    witnessed_ms: u64,
    /// Whether a large step has been tried since then.
    has_tried_step: bool,
    /// When this term began.
    began: Instant,
}

impl DatabaseClock {
    /// Continues from the tide with the header `last`.
    pub fn new(last: &TideHeader, now: Readings) -> Self {
        // The header has only the agreed time, which may be further behind.
        let agreed_ms = last.confirmed_clock_ms();
        let confirmed_ms = agreed_ms.max(last.clock_ms.saturating_sub(MAX_SMALL_STEP_MS));
        Self {
            time: Duration::from_millis(last.clock_ms),
            confirmed: Duration::from_millis(confirmed_ms),
            agreed: AgreedTime::new(last),
            stopwatch: Stopwatch::start(now),
            reports: Vec::new(),
            poll: None,
            is_current: false,
            witnessed_ms: 0,
            has_tried_step: false,
            began: now.timer,
        }
    }

    /// Notes a wall clock that the owner of `log` read after tide `after` was cut.
    pub fn report(&mut self, log: LogId, wall_ms: u64, after: TideNo) {
        self.agreed.report(log, wall_ms, after);
        self.reports.push(Report { wall_ms, after });
    }

    /// Notes the wall clock in a join request that tide `after` admits. It may be of any age, so it
    /// does not lower the agreed time.
    pub fn report_join(&mut self, log: LogId, wall_ms: u64, after: TideNo) {
        self.agreed.note(log, wall_ms, after);
        self.reports.push(Report { wall_ms, after });
    }

    /// Advances the clock for the tide with `header`, whose tidemark is set, and writes it there.
    pub fn advance(&mut self, now: Readings, header: &mut TideHeader) {
        self.run(now);
        let reports = std::mem::take(&mut self.reports);
        let machine_ms = reports.iter().map(|it| it.wall_ms).fold(now.wall_ms, u64::max);
        self.witnessed_ms = self.witnessed_ms.max(now.store_ms.min(machine_ms));
        let target_ms = self.allowed_by(now.wall_ms, machine_ms.min(now.store_ms));
        if !self.try_step_to(target_ms) {
            self.poll_for_step(target_ms, now, header);
        }
        let poll =
            self.poll.take().unwrap_or_else(|| match self.agreed.is_held_back(self.confirmed) {
                true => Poll::start_full(header, None),
                false => Poll::start(header, REPORT_TIMEOUT, None),
            });
        self.poll = self.continue_poll(poll, &reports, now, header);
        self.confirmed = self.confirmed.min(self.time);

        header.clock_ms = self.ms();
        self.agreed.cut(header, self.confirmed);
        self.is_current |= now.store_latest_ms <= header.clock_ms + MAX_SMALL_STEP_MS;
        // This machine may be behind by the length of an outage, so it outweighs only the store alone.
        let is_store_alone = now.wall_ms.abs_diff(header.clock_ms) <= MAX_SMALL_STEP_MS
            && self.witnessed_ms <= header.clock_ms + MAX_SMALL_STEP_MS;
        header.clock_is_current = self.is_current || is_store_alone;
        // After several takeovers, even a small step may have to wait.
        let step_ms = self.awaited_target_ms().unwrap_or(0).saturating_sub(header.clock_ms);
        let is_expected = !header.clock_is_current || step_ms <= MAX_EXPECTED_STEP_MS;
        header.clock_step_ms = if is_expected { step_ms } else { 0 };
        header.clock_is_current &= !self.may_lack_short_outage(now, header);
    }

    /// Whether a short outage may not have been made up, because this machine's wall clock is behind
    /// and the join requests were old. The replicas then report at once, and slow ones wait for that.
    fn may_lack_short_outage(&self, now: Readings, header: &TideHeader) -> bool {
        let shown_ms = now.wall_ms.max(header.clock_ms + header.clock_step_ms);
        now.timer - self.began < START_TIMEOUT
            && now.store_ms.saturating_sub(shown_ms) > MAX_START_LAG_MS
            && now.store_latest_ms <= header.clock_ms + MAX_SMALL_STEP_MS
    }

    /// Has a step to `target_ms` wait for the replicas' reports.
    fn poll_for_step(&mut self, target_ms: u64, now: Readings, header: &TideHeader) {
        if let Some(awaited_ms) = self.poll.as_mut().and_then(|it| it.target_ms.as_mut()) {
            // The report that began the step may have been old. A newer one adds a small step.
            if target_ms.saturating_sub(*awaited_ms) <= MAX_SMALL_STEP_MS {
                *awaited_ms = target_ms.max(*awaited_ms);
            }
            return;
        }
        let is_large = target_ms > self.ms() + MAX_SMALL_STEP_MS;
        // A takeover is a short outage. After several, the next may come before a long poll ends.
        let is_after_outage = !self.is_current && !self.has_tried_step;
        self.has_tried_step |= is_large;
        // If this machine's clock has jumped too, all machines may have been suspended.
        self.is_current &= now.wall_ms <= self.ms() + MAX_SMALL_STEP_MS;
        let timeout = if is_after_outage { REPORT_TIMEOUT_AFTER_OUTAGE } else { REPORT_TIMEOUT };
        self.poll = Some(match self.agreed.is_held_back(self.confirmed) && !is_large {
            true => Poll::start_full(header, Some(target_ms)),
            false => Poll::start(header, timeout, Some(target_ms)),
        });
    }

    /// Adds `reports` to `poll`, and makes its step once that is allowed. Returns the poll unless
    /// it is over.
    fn continue_poll(
        &mut self,
        mut poll: Poll,
        reports: &[Report],
        now: Readings,
        header: &TideHeader,
    ) -> Option<Poll> {
        let confirmed_ms = self.confirmed_ms();
        let credible = |wall_ms: &u64| is_credible(*wall_ms, confirmed_ms);
        let fresh = reports.iter().filter(|it| it.after >= poll.after).map(|it| it.wall_ms);
        poll.slowest_ms = fresh.filter(credible).fold(poll.slowest_ms, u64::min);
        let slowest_ms = [now.wall_ms].into_iter().filter(credible).fold(poll.slowest_ms, u64::min);
        let target_ms = poll.target_ms.map(|ms| self.allowed_by(slowest_ms, ms));
        let is_over = poll.is_over(header);
        if is_over {
            let step = Duration::from_millis(slowest_ms).saturating_sub(self.confirmed);
            self.confirmed += step;
            // Without a credible wall clock, nothing has confirmed any time.
            let step = if slowest_ms == u64::MAX { Duration::ZERO } else { step };
            self.agreed.end_poll(poll.after, step);
        }
        let may_step = |ms: &u64| *ms <= self.confirmed_ms().saturating_add(MAX_SMALL_STEP_MS);
        poll.target_ms = target_ms;
        if let Some(target_ms) = poll.target_ms.take_if(|ms| may_step(ms)) {
            self.try_step_to(target_ms.min(now.store_ms));
        }
        (!is_over).then_some(poll)
    }

    /// Where a step to `target_ms` ends, once a machine has shown `wall_ms`.
    fn allowed_by(&self, wall_ms: u64, target_ms: u64) -> u64 {
        let from_ms = self.confirmed_ms();
        let step_ms = allowed_step_ms(target_ms.saturating_sub(from_ms), from_ms, wall_ms);
        target_ms.min(from_ms + step_ms)
    }

    fn awaited_target_ms(&self) -> Option<u64> {
        self.poll.as_ref()?.target_ms
    }

    /// Adds the time since the last tide. That keeps the clock going while it cannot step, because
    /// the store or every machine is behind it.
    fn run(&mut self, now: Readings) {
        if now.timer - self.stopwatch.timer > MAX_UNCONFIRMED {
            self.is_current = false;
            // While a step is in dispute, a pause must not shorten the wait for the objection.
            self.has_tried_step = self.awaited_target_ms().is_some();
        }
        let since_last = (now.timer - self.stopwatch.timer).mul_f64(1.0 - MAX_TIMER_DRIFT);
        let (before_ms, elapsed) = (self.ms(), self.stopwatch.lap(now, MAX_UNCONFIRMED));
        let time = self.time + elapsed;
        let store = Duration::from_millis(now.store_ms);
        // A late answer lowers only the lower bound, so the upper one decides this.
        let store_is_behind =
            self.time > Duration::from_millis(now.store_latest_ms) + MAX_UNCONFIRMED;
        self.time = if store_is_behind { time } else { time.min(store).max(self.time) };
        self.run_confirmed(elapsed.mul_f64((1.0 + MAX_WALL_CLOCK_DRIFT) / (1.0 - MAX_TIMER_DRIFT)));
        // The store may only now have confirmed earlier time, which the poll's times already include.
        let ran_ms = (self.ms() - before_ms).min(since_last.as_millis() as u64);
        if let Some(poll) = &mut self.poll {
            poll.slowest_ms = poll.slowest_ms.saturating_add(ran_ms);
            poll.target_ms = poll.target_ms.map(|ms| ms.saturating_add(ran_ms));
        }
    }

    /// Steps to `ms`, unless that is too far ahead of the confirmed time.
    fn try_step_to(&mut self, ms: u64) -> bool {
        if ms.saturating_sub(self.confirmed_ms()) > MAX_SMALL_STEP_MS {
            return false;
        }
        let step = Duration::from_millis(ms).saturating_sub(self.time);
        self.time += step;
        // The time that the step has made up must not be added again.
        let counted = self.stopwatch.unconfirmed.min(step);
        self.stopwatch.unconfirmed -= counted;
        self.run_confirmed(counted);
        true
    }

    fn run_confirmed(&mut self, elapsed: Duration) {
        self.confirmed += elapsed;
        self.agreed.run(elapsed);
    }

    fn confirmed_ms(&self) -> u64 {
        self.confirmed.as_millis() as u64
    }

    fn ms(&self) -> u64 {
        self.time.as_millis() as u64
    }
}

#[cfg(test)]
mod tests;
