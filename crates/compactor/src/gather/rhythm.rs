//! When tides are cut, and what they tell their readers about it. No I/O.

use std::time::Duration;

use tidemark_bucket::LatencyWindow;
use tidemark_bucket::format::Pulse;
use tokio::time::Instant;

/// With nothing to gather, an empty tide this often shows that the gatherer is alive.
pub(super) const HEARTBEAT: Duration = Duration::from_secs(1);
pub(super) const SHORTEST_GAP: Duration = Duration::from_millis(70);
const LONGEST_GAP: Duration = Duration::from_millis(150);
/// Tides keep coming at every beat for this long after the last write.
const LINGER: Duration = Duration::from_secs(2);

/// After this long without a write the fleet is idle. Nearly all of its cost is then probes that
/// find nothing, so every log, that of the tides too, is probed only once an interval.
const IDLE_AFTER: Duration = Duration::from_secs(8);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(330);

/// Under pressure the gap doubles, at most this many times and up to this length.
const MAX_PRESSURE: u8 = 2;
const MAX_STRETCHED_GAP: Duration = Duration::from_millis(320);
/// The least time at one gap before it doubles again, and without pressure before it halves.
const STRETCH_INTERVAL: Duration = Duration::from_millis(400);
const RELAX_INTERVAL: Duration = Duration::from_millis(1500);

/// Readers wait for the slowest tides but this share.
const LATE_SHARE: f64 = 0.01;
const STORE_TIME_SAMPLES: usize = 300;
/// A term's first tides are large and wait for new connections, unlike the later ones.
const SETTLES_IN: Duration = Duration::from_millis(500);
/// Beyond this, waiting for every tide costs readers more than missing the slow ones.
const MAX_SPREAD: Duration = Duration::from_millis(120);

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
    last_news: Instant,
    steady_until: Instant,
    /// How many times the gap is doubled, when that last rose, and when it was last needed.
    pressure: u8,
    stretched_at: Instant,
    pressed_at: Instant,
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
            pressure: last.pressure.min(MAX_PRESSURE),
            stretched_at: now,
            pressed_at: now,
            store_times: LatencyWindow::new(STORE_TIME_SAMPLES),
            inherited_spread: Duration::from_millis(last.spread_ms.into()),
        }
    }

    /// The coming beat.
    pub fn beat(&self) -> Instant {
        self.beat
    }

    /// Moves on from the beat that has come. Those lost to a stall are skipped.
    ///
    /// `is_pressed` says whether the store is throttling, or the replicas are short of CPU.
    pub fn step(&mut self, live_logs: usize, is_pressed: bool) -> Instant {
        let missed = self.beat.elapsed().div_duration_f64(self.gap) as u32;
        let current = self.beat + self.gap * missed;
        self.adjust_pressure(current, is_pressed);
        let usual = self.fixed_gap.unwrap_or(gap_for(live_logs));
        self.gap = (usual * (1 << self.pressure)).min(MAX_STRETCHED_GAP.max(usual));
        self.beat = current + self.gap;
        current
    }

    fn adjust_pressure(&mut self, now: Instant, is_pressed: bool) {
        if is_pressed {
            self.pressed_at = now;
            if self.pressure < MAX_PRESSURE && now - self.stretched_at >= STRETCH_INTERVAL {
                (self.pressure, self.stretched_at) = (self.pressure + 1, now);
            }
        } else if self.pressure > 0 && now - self.pressed_at >= RELAX_INTERVAL {
            (self.pressure, self.pressed_at) = (self.pressure - 1, now);
        }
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
        match (self.is_idle(), self.pressure) {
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
            pressure: self.pressure,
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

#[cfg(test)]
mod tests {
    use tokio::time::sleep_until;

    use super::*;

    /// The gap in ms after `duration` of beats.
    async fn gap_after(rhythm: &mut Rhythm, duration: Duration, is_pressed: bool) -> u16 {
        let until = Instant::now() + duration;
        loop {
            sleep_until(rhythm.beat()).await;
            let beat = rhythm.step(300, is_pressed);
            rhythm.note_news(beat);
            let pulse = rhythm.pulse(beat, true);
            if beat >= until {
                return pulse.gap_ms;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_gap_stretches_within_a_second_and_returns_within_four() {
        let mut rhythm = Rhythm::new(None, Pulse::default());
        assert_eq!(gap_after(&mut rhythm, Duration::from_secs(5), false).await, 80);
        assert_eq!(gap_after(&mut rhythm, Duration::from_secs(1), true).await, 320);
        assert_eq!(gap_after(&mut rhythm, Duration::from_secs(1), false).await, 320);
        assert_eq!(gap_after(&mut rhythm, Duration::from_millis(2500), false).await, 80);
    }
}
