//! Batching: when tides are cut, and the send timing that each announces to its readers. No I/O.

use std::time::Duration;

use tidemark_bucket::LatencyWindow;
use tidemark_bucket::budget::{self, WriteRate, writes_per_burst_get, writes_per_tide};
use tidemark_bucket::format::SendTiming;
use tidemark_bucket::timing::{
    HEARTBEAT_TIDE_INTERVAL, IDLE_PROBE_INTERVAL, MAX_FIXED_TIDE_GAP, MAX_TIDE_GAP, MIN_TIDE_GAP,
    THROTTLED_START_GAP, THROTTLED_START_PROBE_INTERVAL,
};
use tokio::time::Instant;

use crate::backpressure::Backpressure;
use crate::idle_logs::IdleLogs;

/// A tide is cut at every tick for this long after the last write.
const LINGER: Duration = Duration::from_secs(2);

/// After this long without a write the fleet is idle. Nearly all of its cost is then probes that
/// find nothing, so every log, that of the tides too, is probed only once an interval.
const IDLE_AFTER: Duration = Duration::from_secs(8);

/// The announced jitter covers the store times of all tides but this share.
const LATE_SHARE: f64 = 0.01;
const STORE_TIME_SAMPLES: usize = 300;
/// Store times are not sampled in the first part of a term, whose tides are unusually large and
/// wait for new connections.
const WARM_UP_TIME: Duration = Duration::from_millis(500);
/// Beyond this, waiting for every tide costs readers more than missing the slow ones.
const MAX_JITTER: Duration = Duration::from_millis(120);

/// Every replica fetches every tide, so a larger fleet gets fewer: about 4,500 GETs a second in
/// all, unless its writes pay for more.
pub(crate) fn longest_gap(live_logs: usize) -> Duration {
    Duration::from_millis(10 * live_logs.div_ceil(45) as u64).clamp(MIN_TIDE_GAP, MAX_TIDE_GAP)
}

/// The tide gap of a healthy fleet of so many `replicas`, which takes `per_second` writes.
pub fn gap_for(replicas: usize, per_second: f64) -> Duration {
    budget::gap_for(writes_per_tide(replicas), per_second, longest_gap(replicas))
}

/// Tides are cut only at regular ticks, so that readers can time their probes.
pub(crate) struct TideSchedule {
    origin: Instant,
    fixed_gap: Option<Duration>,
    gap: Duration,
    rate: WriteRate,
    next_tick: Instant,
    last_tide: Option<Instant>,
    last_activity: Instant,
    steady_until: Instant,
    pub backpressure: Backpressure,
    pub idle_logs: IdleLogs,
    /// The time from each recent tide's tick until the first place had it.
    store_times: LatencyWindow,
    /// The last gatherer's jitter, which is the minimum until this one has measured its own.
    inherited_jitter: Duration,
}

impl TideSchedule {
    /// Continues from a gatherer whose last tide had the send timing `last`.
    pub fn new(fixed_gap: Option<Duration>, last: SendTiming) -> Self {
        let fixed_gap = fixed_gap.map(|gap| gap.min(MAX_FIXED_TIDE_GAP));
        let (now, gap) = (Instant::now(), fixed_gap.unwrap_or(longest_gap(0)));
        Self {
            origin: now,
            fixed_gap,
            gap,
            rate: WriteRate::new(now),
            next_tick: now,
            last_tide: None,
            last_activity: now,
            steady_until: now,
            backpressure: Backpressure::new(last),
            idle_logs: IdleLogs::default(),
            store_times: LatencyWindow::new(STORE_TIME_SAMPLES),
            inherited_jitter: Duration::from_millis(last.jitter_ms.into()),
        }
    }

    /// The time of the next tick.
    pub fn next_tick(&self) -> Instant {
        self.next_tick
    }

    /// The time from the last tick to the next.
    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// Returns the tick that is due, and schedules the next. Ticks missed in a pause are skipped.
    pub fn step(&mut self, live_logs: usize) -> Instant {
        let missed = self.next_tick.elapsed().div_duration_f64(self.gap) as u32;
        let current = self.next_tick + self.gap * missed;
        self.rate.count(current, 0);
        let paid_for = self.rate.gap_for(writes_per_tide(live_logs), longest_gap(live_logs));
        // More tides take CPU from every replica, and would not carry a backlog sooner.
        let may_spend = self.backpressure.has_room() && !self.backpressure.are_tides_large;
        let usual = if may_spend { paid_for } else { longest_gap(live_logs) };
        let usual = self.fixed_gap.unwrap_or(usual);
        self.gap = self.backpressure.update(current, usual, live_logs);
        self.next_tick = current + self.gap;
        current
    }

    /// How many writes pay for one GET of a burst for a segment, unless something is short.
    pub fn burst_price(&self) -> Option<usize> {
        (self.backpressure.cause() == 0).then(|| writes_per_burst_get(self.rate.per_second()))
    }

    /// Makes the next tick follow `tick` within `max`.
    pub fn limit_gap(&mut self, tick: Instant, max: Duration) {
        self.gap = self.gap.min(max);
        self.next_tick = tick + self.gap;
    }

    /// Whether a tide is due at `tick` even if there is nothing to put in it.
    pub fn is_tide_due(&self, tick: Instant) -> bool {
        // A stretched gap must not delay an empty tide, or every reader would examine the free slot.
        let by = if self.backpressure.cause() == 0 { tick } else { self.next_tick };
        // Nor must a fixed gap, which may be long.
        let next = tick + self.fixed_gap.unwrap_or_default();
        self.last_tide.is_none_or(|last| {
            last < self.steady_until
                || by - last >= HEARTBEAT_TIDE_INTERVAL
                || next - last > HEARTBEAT_TIDE_INTERVAL
        })
    }

    /// Notes that something is waiting for the tide of `tick`, so that the fleet is not idle.
    pub fn note_activity(&mut self, tick: Instant) {
        self.last_activity = tick;
    }

    fn is_idle(&self) -> bool {
        self.last_activity.elapsed() >= IDLE_AFTER
    }

    /// The least time between two probes of a replica's log that is not steady.
    pub fn quiet_probe_interval(&self) -> Duration {
        match (self.is_idle(), self.backpressure.cause()) {
            (true, _) => IDLE_PROBE_INTERVAL,
            (false, 0) => Duration::ZERO,
            (false, _) if self.gap == THROTTLED_START_GAP => THROTTLED_START_PROBE_INTERVAL,
            (false, _) => self.gap,
        }
    }

    /// Records that a tide with so many `writes` is sent at `tick`, and returns its send timing.
    pub fn send_timing(&mut self, tick: Instant, writes: usize) -> SendTiming {
        self.last_tide = Some(tick);
        self.rate.count(tick, writes);
        if writes > 0 {
            self.steady_until = tick + LINGER;
        }
        let gap = if self.is_idle() { IDLE_PROBE_INTERVAL.max(self.gap) } else { self.gap };
        SendTiming {
            at_ms: (tick - self.origin).as_millis() as u64,
            gap_ms: gap.as_millis().try_into().unwrap_or(u16::MAX),
            steady: tick < self.steady_until,
            jitter_ms: self.jitter().min(MAX_JITTER).as_millis() as u16,
            pressure: self.backpressure.cause(),
        }
    }

    /// Notes that the tide of `tick` was in its first place at `stored`.
    pub fn stored(&mut self, tick: Instant, stored: Instant) {
        if tick - self.origin >= WARM_UP_TIME {
            self.store_times.record(stored - tick);
        }
    }

    fn jitter(&self) -> Duration {
        let own = self.store_times.jitter(1.0 - LATE_SHARE);
        if self.store_times.is_full() { own } else { own.max(self.inherited_jitter) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_many_writes_for_each_replica_shorten_the_gap() {
        for (replicas, per_second, gaps_ms) in [
            (9, 0.0, 50..=50),
            (9, 10_000.0, 50..=50),
            (9, 30_000.0, 28..=36),
            (9, 300_000.0, 25..=29),
            (90, 30_000.0, 50..=50),
            (300, 30_000.0, 70..=70),
        ] {
            let mut schedule = TideSchedule::new(None, SendTiming::default());
            for _ in 0..300 {
                tokio::time::sleep_until(schedule.next_tick()).await;
                let writes = (per_second * schedule.gap().as_secs_f64()) as usize;
                let tick = schedule.step(replicas);
                schedule.send_timing(tick, writes);
            }
            for gap in [schedule.gap(), gap_for(replicas, per_second)] {
                assert!(gaps_ms.contains(&gap.as_millis()), "{replicas}, {per_second}: {gap:?}");
            }
            let busy = SendTiming { pressure: SendTiming::NO_SPARE_CPU, ..SendTiming::default() };
            schedule.backpressure.record(1, busy, Instant::now());
            schedule.step(replicas);
            assert_eq!(schedule.gap(), longest_gap(replicas));
        }
    }
}
