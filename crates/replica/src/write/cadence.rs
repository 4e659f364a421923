//! When to push. No I/O.
//!
//! A write waits twice: for its replica's next push, and then at the gatherer for the next tide.
//! PUTs are most of the bill, so neither gap can be short. But the second wait can be avoided. A far
//! replica, whose writes are the last to be seen, pushes once for each tide, and at the moment that
//! gets its segment to the gatherer just before the beat:
//!
//! ```text
//!  pushes    │       │       │       │
//!             ╲       ╲       ╲       ╲
//!  arrivals    ●       ●       ●       ●
//!  beats        │       │       │       │
//! ```
//!
//! Each tide says how long each log's segment lay waiting for it, which is how much later that
//! segment could have gone. So the two ends need no common clock.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_bucket::format::Pulse;
use tidemark_crdt::Seq;
use tokio::time::Instant;

/// Replicas near the bucket do not set the p99, so they batch for longer to save PUTs.
const NEAR_GAP: Duration = Duration::from_millis(115);
const FAR_GAP: Duration = Duration::from_millis(70);
/// A far replica keeps in step with tides that are so far apart, and otherwise has its own gap.
const GAPS_IN_STEP: RangeInclusive<Duration> = FAR_GAP..=NEAR_GAP;
/// The gap that a segment announces when the next one is sent straight after it. The gatherer asks
/// for the next one this often, so it is not zero.
const BURST_GAP_MS: u16 = 20;
/// The gatherer is near the bucket, so beyond this it had better ask twice than wait.
const MAX_JITTER: Duration = Duration::from_millis(45);
/// After this many segments with no pause between them, the log calls itself steady.
const STEADY_AFTER: u32 = 5;

/// The moment to push is judged from this many segments, leaving out the slowest few.
const SAMPLES: usize = 32;
const ONE_OUTLIER_IN: usize = 16;
/// The slowest of the rest should still be this early.
const GUARD_MS: i64 = 5;
/// How far one push may move the beat. The gatherer finds a segment that comes early at no cost,
/// but misses one that comes much later than it was led to expect.
const SHIFT_MS: RangeInclusive<i64> = -6..=1;
/// A beat that is no earlier than this is left alone.
const CLOSE_ENOUGH_MS: i64 = 2;

/// What a tide said of an own segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Echo {
    pub seq: Seq,
    /// How long it lay with the gatherer.
    pub waited: Duration,
    pub tide_gap: Duration,
}

/// What a replica knows about the store and the fleet when it pushes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Conditions {
    pub is_far: bool,
    /// How much later than usual its slowest PUTs are acknowledged.
    pub jitter: Duration,
    /// Whether this replica is throttled or short of CPU.
    pub is_pressed: bool,
    /// The gap that the gatherer asks every replica to keep, while the fleet is under pressure.
    pub min_gap: Duration,
}

/// The beat of one log.
pub(super) struct Cadence {
    fixed_gap: Option<Duration>,
    origin: Instant,
    /// The earliest time for the next push, and the gap that led to it.
    next: Option<(Instant, Duration)>,
    back_to_back: u32,
    /// The recent segments, and the beats on which they went.
    pushed: VecDeque<(Seq, Instant)>,
    tide_gap: Duration,
    /// The last moments at which recent segments could have gone, and still have made their tides.
    last_calls: VecDeque<Instant>,
}

impl Cadence {
    pub fn new(fixed_gap: Option<Duration>) -> Self {
        Self {
            fixed_gap,
            origin: Instant::now(),
            next: None,
            back_to_back: 0,
            pushed: VecDeque::new(),
            tide_gap: Duration::ZERO,
            last_calls: VecDeque::new(),
        }
    }

    /// The earliest time for the next push.
    pub fn earliest(&self) -> Instant {
        self.next.map_or(self.origin, |(at, _)| at)
    }

    pub fn hear(&mut self, echo: Echo) {
        if std::mem::replace(&mut self.tide_gap, echo.tide_gap) != echo.tide_gap {
            self.last_calls.clear();
        }
        if let Some(&(_, at)) = self.pushed.iter().find(|&&(seq, _)| seq == echo.seq) {
            remember(&mut self.last_calls, at + echo.waited);
        }
    }

    /// Notes that segment `seq` goes `now`, and describes it.
    pub fn push(
        &mut self,
        seq: Seq,
        now: Instant,
        has_news: bool,
        conditions: Conditions,
    ) -> Pulse {
        // Pushes that follow one another keep to an exact beat, for the gatherer to time its probes by.
        let beat = self.next.filter(|&(due, gap)| has_news && now - due < gap / 10);
        let at = beat.map_or(now, |(due, _)| due);
        self.back_to_back = match beat {
            Some(_) => (self.back_to_back + 1).min(2 * STEADY_AFTER),
            None => self.back_to_back / 2,
        };
        let steady = self.back_to_back >= STEADY_AFTER;
        remember(&mut self.pushed, (seq, at));

        let (gap, shift_ms) = match self.fixed_gap {
            Some(gap) => (gap, 0),
            None if !conditions.is_far => (NEAR_GAP, 0),
            None if steady && GAPS_IN_STEP.contains(&self.tide_gap) => {
                (self.tide_gap, self.shift_ms(at))
            }
            None => (FAR_GAP, 0),
        };
        let gap = gap.max(conditions.min_gap);
        let shift = Duration::from_millis(shift_ms.unsigned_abs());
        self.next = Some((if shift_ms < 0 { at + gap - shift } else { at + gap + shift }, gap));
        Pulse {
            at_ms: (at - self.origin).as_millis() as u64,
            gap_ms: gap.as_millis().try_into().unwrap_or(u16::MAX),
            steady,
            spread_ms: conditions.jitter.min(MAX_JITTER).as_millis() as u16,
            pressure: conditions.is_pressed.into(),
        }
    }

    /// Describes a segment that goes `now` and is not the last of its push. The next stays due.
    pub fn push_in_burst(&self, now: Instant) -> Pulse {
        let at_ms = (now - self.origin).as_millis() as u64;
        Pulse { at_ms, gap_ms: BURST_GAP_MS, ..Pulse::default() }
    }

    /// How much later than `beat` the next one should lie, give or take whole gaps.
    fn shift_ms(&self, beat: Instant) -> i64 {
        let gap = self.tide_gap.as_millis() as i64;
        let ms = |at: Instant| (at - self.origin).as_millis() as i64;
        // Times a whole gap apart are as good as each other, so differences lie on a circle.
        let between = |from: i64, to: i64| (to - from + gap / 2).rem_euclid(gap) - gap / 2;
        let calls: Vec<_> = self.last_calls.iter().map(|&call| ms(call)).collect();
        let scatter = |&from: &i64| calls.iter().map(|&to| between(from, to).abs()).sum::<i64>();
        let Some(typical) = calls.iter().copied().min_by_key(scatter) else { return 0 };

        let mut around: Vec<_> = calls.iter().map(|&call| between(typical, call)).collect();
        around.sort_unstable();
        let best = typical + around[around.len() / ONE_OUTLIER_IN] - GUARD_MS;
        match between(ms(beat), best) {
            0..=CLOSE_ENOUGH_MS => 0,
            shift => shift.clamp(*SHIFT_MS.start(), *SHIFT_MS.end()),
        }
    }
}

fn remember<T>(recent: &mut VecDeque<T>, newest: T) {
    if recent.len() == SAMPLES {
        recent.pop_front();
    }
    recent.push_back(newest);
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYDNEY: bool = true;

    /// Pushes 400 segments to a gatherer that beats every `tide_gap` ms, and has segment `seq` after
    /// `journey(seq)` ms. Returns how long each of the last 200 waited there, and their mean gap.
    fn waits(tide_gap: u64, is_far: bool, journey: impl Fn(Seq) -> u64) -> (Vec<u64>, f64) {
        let mut cadence = Cadence::new(None);
        let (origin, mut echoes, mut waits) = (cadence.origin, VecDeque::new(), Vec::new());
        let mut halfway = origin;
        for seq in 1..=400 {
            let now = cadence.earliest();
            cadence.push(seq, now, true, Conditions { is_far, ..Conditions::default() });
            let arrived = (now - origin).as_millis() as u64 + journey(seq);
            let waited = arrived.next_multiple_of(tide_gap) - arrived;
            waits.push(waited);
            let [waited, tide_gap] = [waited, tide_gap].map(Duration::from_millis);
            echoes.push_back(Echo { seq, waited, tide_gap });
            if echoes.len() > 6 {
                cadence.hear(echoes.pop_front().unwrap());
            }
            halfway = if seq == 200 { cadence.earliest() } else { halfway };
        }
        (waits.split_off(200), (cadence.earliest() - halfway).as_secs_f64() * 1000.0 / 200.0)
    }

    #[test]
    fn a_far_replica_falls_into_step_from_any_phase() {
        for journey in 190..270 {
            let (waits, gap) = waits(80, SYDNEY, |seq| journey + seq * 7 % 5);
            assert!(waits.iter().all(|wait| (5..=11).contains(wait)), "{journey}: {waits:?}");
            assert_eq!(gap, 80.0);
        }
    }

    #[test]
    fn an_uneven_journey_is_given_room_and_a_rare_slow_one_is_not() {
        let (uneven, _) = waits(80, SYDNEY, |seq| 200 + seq * 7 % 25);
        assert!(uneven.iter().all(|&wait| wait <= 40), "{uneven:?}");
        let (rare, _) = waits(80, SYDNEY, |seq| if seq % 50 == 0 { 230 } else { 200 });
        assert_eq!(rare.iter().filter(|&&wait| wait > 12).count(), 4);
    }

    #[test]
    fn it_follows_a_path_that_grows_longer() {
        let (waits, _) = waits(70, SYDNEY, |seq| 200 + seq / 10);
        assert!(waits.iter().all(|&wait| wait <= 15), "{waits:?}");
    }

    #[test]
    fn other_replicas_keep_their_own_gaps() {
        assert_eq!(waits(80, false, |_| 120).1, 115.0);
        assert_eq!(waits(20, SYDNEY, |_| 200).1, 70.0);
        assert_eq!(waits(150, SYDNEY, |_| 200).1, 70.0);
    }
}
