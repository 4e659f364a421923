//! The database's clock and its uptime (rule T1 in `docs/protocol.md`). No I/O.
//!
//! Neither can be set back, and one that is ahead loses data. So no single source moves them:
//!
//! - They *run* only for time that both this machine's timer and the store's clock have counted.
//! - The clock *steps* only to a time that both the store and some machine have reached.
//! - Before a large step, the gatherer hears from every replica. One machine whose wall clock still
//!   agrees with the database's is enough to prevent the step.
//!
//! A machine that is far behind the database's clock is known to be wrong, and prevents nothing.

use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::timing::{MAX_SMALL_CLOCK_STEP, MAX_TIMER_DRIFT};
use tidemark_bucket::{Bucket, allowed_step_ms};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

const MAX_SMALL_STEP_MS: u64 = MAX_SMALL_CLOCK_STEP.as_millis() as u64;
/// A large step waits this long for the logs that have not reported. An idle replica reports twice
/// in that time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for the first step after an outage. Replicas then report without delay.
const REPORT_TIMEOUT_AFTER_OUTAGE: Duration = Duration::from_secs(5);
/// The most time that a [`Stopwatch`] keeps from the timer until the store confirms it. It covers
/// the whole seconds of the store's dates.
const MAX_UNCONFIRMED: Duration = Duration::from_secs(2);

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

/// A large step that waits for the replicas' reports.
struct PendingStep {
    /// Only the reports from after this tide count. An older one may have waited out an outage.
    after: TideNo,
    /// The size of the step, as far as the reports so far allow it.
    size_ms: u64,
    /// The uptime from which the logs that have not reported are taken to be dead.
    deadline: Duration,
}

/// The database's clock, as the active gatherer keeps it.
pub(crate) struct DatabaseClock {
    /// The time since 1970.
    time: Duration,
    stopwatch: Stopwatch,
    /// The reports since the last tide.
    reports: Vec<Report>,
    pending: Option<PendingStep>,
    /// Whether the store has agreed with the clock since it last lost time.
    is_current: bool,
    /// The latest time that both the store and some machine have shown.
    witnessed_ms: u64,
    /// Whether a large step has been tried since then.
    has_tried_step: bool,
}

impl DatabaseClock {
    /// Continues from a tide whose clock is `clock_ms`.
    pub fn new(clock_ms: u64, now: Readings) -> Self {
        Self {
            time: Duration::from_millis(clock_ms),
            stopwatch: Stopwatch::start(now),
            reports: Vec::new(),
            pending: None,
            is_current: false,
            witnessed_ms: 0,
            has_tried_step: false,
        }
    }

    /// Notes a wall clock that a replica read after tide `after` was cut.
    pub fn report(&mut self, wall_ms: u64, after: TideNo) {
        self.reports.push(Report { wall_ms, after });
    }

    /// Advances the clock for the tide with `header`, whose tidemark is set, and writes it there.
    pub fn advance(&mut self, now: Readings, header: &mut TideHeader) {
        self.run(now);
        let (clock_ms, reports) = (self.ms(), std::mem::take(&mut self.reports));
        let machine_ms = reports.iter().map(|it| it.wall_ms).fold(now.wall_ms, u64::max);
        self.witnessed_ms = self.witnessed_ms.max(now.store_ms.min(machine_ms));
        let step_ms = machine_ms.min(now.store_ms).saturating_sub(clock_ms);
        let step_ms = allowed_step_ms(step_ms, clock_ms, now.wall_ms);
        if step_ms <= MAX_SMALL_STEP_MS {
            self.step_to(clock_ms + step_ms);
        } else if let Some(pending) = &mut self.pending {
            // The report that began the step may have been old. A newer one adds a small step.
            if step_ms.saturating_sub(pending.size_ms) <= MAX_SMALL_STEP_MS {
                pending.size_ms = pending.size_ms.max(step_ms);
            }
        } else {
            let is_after_outage = !self.is_current && !self.has_tried_step;
            self.has_tried_step = true;
            // If this machine's clock has jumped too, all machines may have been suspended.
            self.is_current &= now.wall_ms <= clock_ms + MAX_SMALL_STEP_MS;
            let timeout =
                if is_after_outage { REPORT_TIMEOUT_AFTER_OUTAGE } else { REPORT_TIMEOUT };
            let deadline = header.keys.uptime + timeout;
            self.pending = Some(PendingStep { after: header.tide, size_ms: step_ms, deadline });
        }

        let clock_ms = self.ms();
        if let Some(pending) = &mut self.pending {
            let fresh = reports.iter().filter(|it| it.after >= pending.after);
            for wall_ms in fresh.map(|it| it.wall_ms).chain([now.wall_ms]) {
                pending.size_ms = allowed_step_ms(pending.size_ms, clock_ms, wall_ms);
            }
        }
        // The tidemark is the lowest floor, so it shows that every live log has reported.
        let is_decided = |it: &mut PendingStep| {
            header.tidemark >= it.after
                || header.keys.uptime >= it.deadline
                || it.size_ms <= MAX_SMALL_STEP_MS
        };
        if let Some(PendingStep { size_ms, .. }) = self.pending.take_if(is_decided) {
            self.step_to(clock_ms.saturating_add(size_ms).min(now.store_ms));
        }

        header.clock_ms = self.ms();
        self.is_current |= now.store_latest_ms <= header.clock_ms + MAX_SMALL_STEP_MS;
        // This machine may be behind by the length of an outage, so it outweighs only the store alone.
        let is_store_alone = now.wall_ms.abs_diff(header.clock_ms) <= MAX_SMALL_STEP_MS
            && self.witnessed_ms <= header.clock_ms + MAX_SMALL_STEP_MS;
        header.clock_is_current = self.is_current || is_store_alone;
        let expected = self.pending.as_ref().filter(|_| !header.clock_is_current);
        header.clock_step_ms = expected.map_or(0, |it| it.size_ms);
    }

    /// Adds the time since the last tide. That keeps the clock going while it cannot step, because
    /// the store or every machine is behind it.
    fn run(&mut self, now: Readings) {
        if now.timer - self.stopwatch.timer > MAX_UNCONFIRMED {
            self.is_current = false;
            // While a step is in dispute, a pause must not shorten the wait for the objection.
            self.has_tried_step = self.pending.is_some();
        }
        let time = self.time + self.stopwatch.lap(now, MAX_UNCONFIRMED);
        let store = Duration::from_millis(now.store_ms);
        let store_is_behind = self.time > store + MAX_UNCONFIRMED;
        self.time = if store_is_behind { time } else { time.min(store).max(self.time) };
    }

    fn step_to(&mut self, ms: u64) {
        let step = Duration::from_millis(ms).saturating_sub(self.time);
        self.time += step;
        // The time that the step has made up must not be added again.
        self.stopwatch.unconfirmed = self.stopwatch.unconfirmed.saturating_sub(step);
        if let Some(pending) = &mut self.pending {
            pending.size_ms = pending.size_ms.saturating_sub(step.as_millis() as u64);
        }
    }

    fn ms(&self) -> u64 {
        self.time.as_millis() as u64
    }
}
