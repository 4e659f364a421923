//! When tides are cut, and what they tell their readers about it.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_bucket::format::Pulse;
use tokio::time::Instant;

/// With nothing to gather, an empty tide this often shows that the gatherer is alive.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(1);
pub(super) const SHORTEST_GAP: Duration = Duration::from_millis(70);
const LONGEST_GAP: Duration = Duration::from_millis(150);
/// Tides keep coming at every beat for this long after the last write.
const LINGER: Duration = Duration::from_secs(2);
/// The spread is judged from this many tides, and ignores the very slowest few.
const SAMPLES: usize = 400;
const OUTLIERS: usize = 2;
/// A term's first tides wait for new connections, which says nothing about the later ones.
const SETTLES_IN: Duration = Duration::from_millis(1500);
/// Beyond this, waiting for every tide costs readers more than missing the slow ones.
const WIDEST_SPREAD: Duration = Duration::from_millis(120);

/// Every replica fetches every tide, so a larger fleet gets fewer: about 4,000 GETs a second in all.
fn gap_for(live_logs: usize) -> Duration {
    Duration::from_millis(10 * live_logs.div_ceil(40) as u64).clamp(SHORTEST_GAP, LONGEST_GAP)
}

/// Tides go out only on a regular beat, so that readers can time their probes.
pub(super) struct Rhythm {
    origin: Instant,
    fixed_gap: Option<Duration>,
    gap: Duration,
    beat: Instant,
    last_tide: Option<Instant>,
    steady_until: Instant,
    /// From each recent tide's beat to its acknowledgement.
    store_times: VecDeque<Duration>,
}

impl Rhythm {
    pub fn new(fixed_gap: Option<Duration>) -> Self {
        let now = Instant::now();
        Self {
            origin: now,
            fixed_gap,
            gap: fixed_gap.unwrap_or(gap_for(0)),
            beat: now,
            last_tide: None,
            steady_until: now,
            store_times: VecDeque::new(),
        }
    }

    /// The coming beat.
    pub fn beat(&self) -> Instant {
        self.beat
    }

    /// Moves on from the beat that has come. Those lost to a stall are skipped.
    pub fn step(&mut self, live_logs: usize) -> Instant {
        let missed = self.beat.elapsed().div_duration_f64(self.gap) as u32;
        let current = self.beat + self.gap * missed;
        self.gap = self.fixed_gap.unwrap_or(gap_for(live_logs));
        self.beat = current + self.gap;
        current
    }

    /// Whether a tide is owed at `beat` even if there is nothing to put in it.
    pub fn owes_tide(&self, beat: Instant) -> bool {
        self.last_tide.is_none_or(|last| last < self.steady_until || beat - last >= HEARTBEAT)
    }

    /// Notes that a tide goes out at `beat`, and describes it.
    pub fn pulse(&mut self, beat: Instant, has_writes: bool) -> Pulse {
        self.last_tide = Some(beat);
        if has_writes {
            self.steady_until = beat + LINGER;
        }
        Pulse {
            at_ms: (beat - self.origin).as_millis() as u64,
            gap_ms: self.gap.as_millis() as u16,
            steady: beat < self.steady_until,
            spread_ms: self.spread().min(WIDEST_SPREAD).as_millis() as u16,
        }
    }

    /// Notes that the tide of `beat` has just been acknowledged.
    pub fn stored(&mut self, beat: Instant) {
        if beat - self.origin < SETTLES_IN {
            return;
        }
        if self.store_times.len() == SAMPLES {
            self.store_times.pop_front();
        }
        self.store_times.push_back(beat.elapsed());
    }

    fn spread(&self) -> Duration {
        let mut times: Vec<_> = self.store_times.iter().copied().collect();
        times.sort_unstable();
        let Some(slowest) = times.len().checked_sub(1 + times.len() * OUTLIERS / SAMPLES) else {
            return Duration::ZERO;
        };
        times[slowest] - times[times.len() / 2]
    }
}
