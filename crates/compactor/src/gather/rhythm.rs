//! When tides are cut, and what they tell their readers about it. No I/O.

use std::time::Duration;

use tidemark_bucket::LatencyWindow;
use tidemark_bucket::format::Pulse;
use tokio::time::Instant;

use super::pressure::Pressure;
use super::throttling::{MAX_STRETCHED_GAP, Throttling};

/// With nothing to gather, an empty tide this often shows that the gatherer is alive.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(1);
pub(super) const SHORTEST_GAP: Duration = Duration::from_millis(50);
const LONGEST_GAP: Duration = Duration::from_millis(100);
/// Tides keep coming at every beat for this long after the last write.
const LINGER: Duration = Duration::from_secs(2);

/// After this long without a write the fleet is idle. Nearly all of its cost is then probes that
/// find nothing, so every log, that of the tides too, is probed only once an interval.
const IDLE_AFTER: Duration = Duration::from_secs(8);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(330);

/// Readers wait for the slowest tides but this share.
const LATE_SHARE: f64 = 0.01;
const STORE_TIME_SAMPLES: usize = 300;
/// A term's first tides are large and wait for new connections, unlike the later ones.
const SETTLES_IN: Duration = Duration::from_millis(500);
/// Beyond this, waiting for every tide costs readers more than missing the slow ones.
const MAX_SPREAD: Duration = Duration::from_millis(120);

/// Every replica fetches every tide, so a larger fleet gets fewer: about 4,500 GETs a second in all.
fn gap_for(live_logs: usize) -> Duration {
    Duration::from_millis(10 * live_logs.div_ceil(45) as u64).clamp(SHORTEST_GAP, LONGEST_GAP)
}

/// Tides go out only on a regular beat, so that readers can time their probes.
pub(super) struct Rhythm {
    origin: Instant,
    fixed_gap: Option<Duration>,
    gap: Duration,
    beat: Instant,
    last_tide: Option<Instant>,
    last_news: Instant,
    steady_until: Instant,
    pressure: Pressure,
    /// How many times `gap` is the usual gap doubled, rounded up.
    doublings: u8,
    /// From each recent tide's beat to its acknowledgement.
    store_times: LatencyWindow,
    /// The last gatherer's spread, which stands until this one has measured its own.
    inherited_spread: Duration,
}

impl Rhythm {
    /// Goes on from a gatherer whose last tide had the pulse `last`.
    pub fn new(fixed_gap: Option<Duration>, last: Pulse) -> Self {
        let (now, gap) = (Instant::now(), fixed_gap.unwrap_or(gap_for(0)));
        Self {
            origin: now,
            fixed_gap,
            gap,
            beat: now,
            last_tide: None,
            last_news: now,
            steady_until: now,
            pressure: Pressure::new(last.pressure),
            doublings: 0,
            store_times: LatencyWindow::new(STORE_TIME_SAMPLES),
            inherited_spread: Duration::from_millis(last.spread_ms.into()),
        }
    }

    /// The coming beat.
    pub fn beat(&self) -> Instant {
        self.beat
    }

    /// The gap while nothing is short.
    pub fn usual_gap(&self, live_logs: usize) -> Duration {
        self.fixed_gap.unwrap_or(gap_for(live_logs))
    }

    /// Moves on from the beat that has come. Those lost to a stall are skipped.
    pub fn step(
        &mut self,
        usual: Duration,
        is_short_of_cpu: bool,
        throttling: &Throttling,
    ) -> Instant {
        let missed = self.beat.elapsed().div_duration_f64(self.gap) as u32;
        let current = self.beat + self.gap * missed;
        self.pressure.update(current, is_short_of_cpu);
        let stretched = throttling.min_gap().max(usual * (1 << self.pressure.level()));
        self.gap = stretched.min(MAX_STRETCHED_GAP).max(usual);
        self.doublings = self.gap.div_duration_f64(usual).log2().ceil() as u8;
        self.beat = current + self.gap;
        current
    }

    /// Whether a tide is owed at `beat` even if there is nothing to put in it.
    pub fn owes_tide(&self, beat: Instant) -> bool {
        self.last_tide.is_none_or(|last| last < self.steady_until || beat - last >= HEARTBEAT)
    }

    /// Notes that something is waiting for the tide of `beat`, so that the fleet is not idle.
    pub fn note_news(&mut self, beat: Instant) {
        self.last_news = beat;
    }

    fn is_idle(&self) -> bool {
        self.last_news.elapsed() >= IDLE_AFTER
    }

    /// The least time between two probes of a replica's log that is not steady.
    pub fn quiet_probe_interval(&self) -> Duration {
        match (self.is_idle(), self.doublings) {
            (true, _) => IDLE_PROBE_INTERVAL,
            (false, 0) => Duration::ZERO,
            (false, _) => self.gap,
        }
    }

    /// Notes that a tide goes out at `beat`, and describes it.
    pub fn pulse(&mut self, beat: Instant, has_writes: bool) -> Pulse {
        self.last_tide = Some(beat);
        if has_writes {
            self.steady_until = beat + LINGER;
        }
        let gap = if self.is_idle() { IDLE_PROBE_INTERVAL.max(self.gap) } else { self.gap };
        Pulse {
            at_ms: (beat - self.origin).as_millis() as u64,
            gap_ms: gap.as_millis().try_into().unwrap_or(u16::MAX),
            steady: beat < self.steady_until,
            spread_ms: self.spread().min(MAX_SPREAD).as_millis() as u16,
            pressure: self.doublings,
        }
    }

    /// Notes that the tide of `beat` was acknowledged at `stored`.
    pub fn stored(&mut self, beat: Instant, stored: Instant) {
        if beat - self.origin >= SETTLES_IN {
            self.store_times.record(stored - beat);
        }
    }

    fn spread(&self) -> Duration {
        let own = self.store_times.jitter(1.0 - LATE_SHARE);
        if self.store_times.is_full() { own } else { own.max(self.inherited_spread) }
    }
}
