//! When to push: group commit at a fixed interval. No I/O.
//!
//! PUTs are most of the cost, so the interval cannot be short. The writes of far replicas are the
//! last to be seen, so those replicas get a larger share of the PUTs and of the gatherer's probes.
//! A log with many writes shortens its interval, within [the budget](tidemark_bucket::budget).

use std::time::Duration;

use tidemark_bucket::budget::WriteRate;
use tidemark_bucket::format::SendTiming;
use tidemark_bucket::timing::MAX_STRETCHED_GAP;
use tokio::time::Instant;

/// How a log is timed, given its replica's distance from the bucket.
struct Timing {
    gap: Duration,
    /// The gap is shortened until a segment has only about this many writes.
    writes_per_segment: f64,
    /// The most that the gatherer is asked to wait for a slow PUT before its first probe. The
    /// gatherer is near the bucket, so a probe that misses costs it little time.
    max_jitter: Duration,
}

const NEAR: Timing = Timing {
    gap: Duration::from_millis(115),
    writes_per_segment: 70.0,
    max_jitter: Duration::from_millis(45),
};
const FAR: Timing = Timing {
    gap: Duration::from_millis(80),
    writes_per_segment: 30.0,
    max_jitter: Duration::from_millis(10),
};
/// In a quorum a segment costs two PUTs. So the gaps grow with the fleet, up to these at so many logs.
/// They differ by the time to the gatherer, so that each region's writes show equally soon. A save
/// also waits for the next push, so a log with many writes shortens its gap sooner than in one bucket.
const LARGE_QUORUM_LOGS: usize = 300;
const QUORUM_BESIDE: Timing = Timing { gap: Duration::from_millis(190), ..FAR };
const QUORUM_NEAR: Timing = Timing { gap: Duration::from_millis(150), ..FAR };
const QUORUM_FAR: Timing =
    Timing { gap: Duration::from_millis(90), writes_per_segment: 20.0, ..FAR };
/// The gap that a segment announces when the next one is sent straight after it. The gatherer asks
/// for the next one this often, so it is not zero.
const BURST_GAP_MS: u16 = 20;
/// After this many segments with no pause between them, the log is announced as steady.
const STEADY_AFTER: u32 = 5;

/// What a replica knows about the store and the fleet when it pushes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Conditions {
    pub is_far: bool,
    /// It is known only in a quorum.
    pub is_beside_gatherer: Option<bool>,
    pub live_logs: usize,
    /// How many writes wait for this push.
    pub writes: usize,
    /// How much later than usual this replica's slowest PUTs are acknowledged.
    pub jitter: Duration,
    /// Whether this replica is short of CPU.
    pub is_short_of_cpu: bool,
    /// Whether it has none to spare, which comes first.
    pub is_busy: bool,
    /// Whether the store is short of capacity for tides or segments.
    pub is_throttled: bool,
    /// Whether it queues them.
    pub is_queueing: bool,
    /// The gap that the gatherer asks every replica to keep, while the fleet is under pressure.
    pub min_gap: Duration,
}

impl Conditions {
    fn timing(&self) -> Timing {
        let usual = if self.is_far { FAR } else { NEAR };
        let large = match self.is_beside_gatherer {
            None => return usual,
            Some(_) if self.is_far => QUORUM_FAR,
            Some(true) => QUORUM_BESIDE,
            Some(false) => QUORUM_NEAR,
        };
        let logs = self.live_logs.min(LARGE_QUORUM_LOGS);
        let gap_ms = large.gap.as_millis() as usize * logs / LARGE_QUORUM_LOGS;
        Timing { gap: usual.gap.max(Duration::from_millis(gap_ms as u64)), ..large }
    }

    fn pressure(&self) -> u8 {
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        flag(self.is_short_of_cpu, SendTiming::SHORT_OF_CPU)
            | flag(self.is_throttled, SendTiming::THROTTLED)
            | flag(self.is_queueing, SendTiming::QUEUEING)
    }
}

/// The schedule of one log's pushes.
pub(super) struct PushSchedule {
    fixed_gap: Option<Duration>,
    origin: Instant,
    /// The earliest time for the next push, and the gap that led to it.
    next: Option<(Instant, Duration)>,
    back_to_back: u32,
    /// As `back_to_back`, but it also counts the pushes that were late only because this process was.
    busy_pushes: u32,
    /// Whether something was waiting for the next push before that was due.
    is_awaited: bool,
    /// Whether the gap may be cut short: it is neither set by the operator nor stretched.
    may_hurry: bool,
    is_hurried: bool,
    may_race: bool,
    rate: WriteRate,
}

impl PushSchedule {
    pub fn new(fixed_gap: Option<Duration>) -> Self {
        let origin = Instant::now();
        let rate = WriteRate::new(origin);
        let (next, back_to_back, busy_pushes, is_awaited, may_hurry, is_hurried) =
            Default::default();
        Self {
            fixed_gap,
            origin,
            next,
            back_to_back,
            busy_pushes,
            is_awaited,
            may_hurry,
            is_hurried,
            may_race: false,
            rate,
        }
    }

    /// Makes the next push due `now`, because many writes wait for it.
    pub fn hurry(&mut self, now: Instant) {
        if let Some((due, _)) = self.next.as_mut().filter(|_| self.may_hurry) {
            (*due, self.is_hurried) = (now.min(*due), true);
        }
    }

    /// Notes that something is waiting for the next push `now`.
    pub fn note_waiting(&mut self, now: Instant) {
        self.is_awaited |= now <= self.earliest();
    }

    /// The earliest time for the next push.
    pub fn earliest(&self) -> Instant {
        self.next.map_or(self.origin, |(at, _)| at)
    }

    /// The writes a second that pay for racing requests. It is zero during any shortage or backlog, and
    /// if the operator has set the gap.
    pub fn rate_for_races(&self) -> f64 {
        if self.may_race { self.rate.per_second() } else { 0.0 }
    }

    /// Notes that a segment is sent `now`, and returns the timing for it to announce.
    pub fn push(&mut self, now: Instant, has_unsent: bool, conditions: Conditions) -> SendTiming {
        // Consecutive pushes keep to an exact schedule, so that the gatherer can time its probes.
        let on_schedule = self.next.filter(|&(due, gap)| has_unsent && now - due < gap / 10);
        let at = on_schedule.map_or(now, |(due, _)| due);
        let count = |pushes: u32, counts: bool| match counts {
            true => (pushes + 1).min(2 * STEADY_AFTER),
            false => pushes / 2,
        };
        let was_awaited = std::mem::take(&mut self.is_awaited) && has_unsent;
        self.back_to_back = count(self.back_to_back, on_schedule.is_some());
        self.busy_pushes = count(self.busy_pushes, on_schedule.is_some() || was_awaited);
        let timing = conditions.timing();
        // A throttled replica does not wait for a tide to stretch the gap, since none may come.
        let is_store_short = conditions.is_throttled || conditions.is_queueing;
        let own_min_gap = if is_store_short { MAX_STRETCHED_GAP } else { Duration::ZERO };
        self.rate.count(now, conditions.writes);
        let by_rate = self.rate.gap_for(timing.writes_per_segment, timing.gap);
        let usual = if conditions.is_short_of_cpu { timing.gap } else { by_rate };
        let gap = self.fixed_gap.unwrap_or(usual).max(conditions.min_gap).max(own_min_gap);
        self.next = Some((at + gap, gap));
        self.may_hurry = self.fixed_gap.is_none() && gap == usual && !is_store_short;
        let flags =
            conditions.pressure() | (SendTiming::NO_SPARE_CPU * u8::from(conditions.is_busy));
        self.may_race = self.may_hurry && flags == 0 && !self.is_hurried;
        // After a hurried push, the next is probably hurried too.
        let is_hurried = std::mem::take(&mut self.is_hurried);
        let gap = if is_hurried { Duration::from_millis(BURST_GAP_MS.into()) } else { gap };
        SendTiming {
            at_ms: (at - self.origin).as_millis() as u64,
            gap_ms: gap.as_millis().try_into().unwrap_or(u16::MAX),
            steady: self.back_to_back >= STEADY_AFTER && !is_hurried,
            jitter_ms: conditions.jitter.min(timing.max_jitter).as_millis() as u16,
            pressure: flags,
        }
    }

    /// As [`Self::push`], for a segment whose writes are saved once the next one carries it. Returns
    /// the timings of the segments to send now.
    ///
    /// A log that is busy or short of capacity leaves that to its next push. Any other sends an
    /// empty segment at once, which saves the writes sooner but takes another PUT.
    pub fn push_to_save(&mut self, now: Instant, conditions: Conditions) -> Vec<SendTiming> {
        let timing = self.push(now, true, conditions);
        let is_short = conditions.pressure() != 0 || !conditions.min_gap.is_zero();
        match self.busy_pushes >= STEADY_AFTER || is_short {
            true => vec![timing],
            false => vec![SendTiming { gap_ms: BURST_GAP_MS, ..timing }, timing],
        }
    }

    /// The timing of a segment that is sent `now` and is not the last of its burst. The next
    /// segment stays due.
    pub fn push_in_burst(&self, now: Instant) -> SendTiming {
        let at_ms = (now - self.origin).as_millis() as u64;
        SendTiming { at_ms, gap_ms: BURST_GAP_MS, ..SendTiming::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pushes_that_are_a_little_late_keep_to_the_schedule_and_a_pause_ends_it() {
        for (is_far, gap_ms) in [(false, 115), (true, 80)] {
            let (mut schedule, conditions) =
                (PushSchedule::new(None), Conditions { is_far, ..Conditions::default() });
            let mut push_after = |late_ms| {
                schedule.push(
                    schedule.earliest() + Duration::from_millis(late_ms),
                    true,
                    conditions,
                )
            };
            push_after(0);
            for number in 1..=20 {
                let send_timing = push_after(3);
                assert_eq!((send_timing.at_ms, send_timing.steady), (number * gap_ms, number >= 5));
            }
            push_after(500);
            assert!(!push_after(500).steady);
        }
    }

    #[test]
    fn the_gap_follows_the_rate_and_holds_still_while_that_does() {
        let mut schedule = PushSchedule::new(None);
        for (per_second, gaps_ms) in
            [(100, 80..=80), (1_000, 26..=35), (9_000, 25..=29), (50, 80..=80)]
        {
            let mut gaps = vec![80];
            for uneven in [7, 13, 10].repeat(100) {
                let writes = per_second * usize::from(gaps[gaps.len() - 1]) * uneven / 10_000;
                let conditions = Conditions { is_far: true, writes, ..Conditions::default() };
                gaps.push(schedule.push(schedule.earliest(), true, conditions).gap_ms);
            }
            assert!(gaps_ms.contains(&gaps[200]), "{per_second}: {gaps:?}");
            assert!(gaps[200..].iter().all(|&gap| gap == gaps[200]), "{per_second}: {gaps:?}");
        }
    }

    #[test]
    fn a_busy_log_races_only_while_nothing_is_short() {
        let busy = Conditions { writes: 100, ..Conditions::default() };
        for (fixed_gap, conditions, races) in [
            (None, busy, true),
            (Some(Duration::from_millis(25)), busy, false),
            (None, Conditions { is_short_of_cpu: true, ..busy }, false),
            (None, Conditions { is_busy: true, ..busy }, false),
            (None, Conditions { is_throttled: true, ..busy }, false),
            (None, Conditions { is_queueing: true, ..busy }, false),
            (None, Conditions { min_gap: Duration::from_millis(100), ..busy }, false),
        ] {
            let mut schedule = PushSchedule::new(fixed_gap);
            for _ in 0..100 {
                schedule.push(schedule.earliest(), true, busy);
            }
            schedule.push(schedule.earliest(), true, conditions);
            assert_eq!(schedule.rate_for_races() > 0.0, races, "{conditions:?}");
        }
    }

    #[test]
    fn only_a_large_fleet_on_a_quorum_has_longer_gaps() {
        for (live_logs, gaps_ms) in
            [(150, [115, 115, 80]), (300, [190, 150, 90]), (900, [190, 150, 90])]
        {
            let gap_ms = |(is_far, is_beside)| {
                let conditions = Conditions {
                    is_far,
                    is_beside_gatherer: Some(is_beside),
                    live_logs,
                    ..Conditions::default()
                };
                PushSchedule::new(None).push(Instant::now(), true, conditions).gap_ms
            };
            assert_eq!([(false, true), (false, false), (true, false)].map(gap_ms), gaps_ms);
        }
    }

    #[test]
    fn many_writes_cut_the_gap_short_unless_it_is_fixed_or_stretched() {
        let stretched = Conditions { min_gap: MAX_STRETCHED_GAP, ..Conditions::default() };
        let throttled = Conditions { is_throttled: true, ..Conditions::default() };
        for (fixed_gap, conditions, is_cut_short) in [
            (None, Conditions::default(), true),
            (Some(Duration::from_secs(1)), Conditions::default(), false),
            (None, stretched, false),
            (None, throttled, false),
        ] {
            let (mut schedule, now) = (PushSchedule::new(fixed_gap), Instant::now());
            schedule.push(now, true, conditions);
            schedule.hurry(now);
            assert_eq!(schedule.earliest() == now, is_cut_short);
        }
    }

    #[test]
    fn a_replica_that_is_short_of_cpu_sends_no_more_segments_for_that() {
        let (mut schedule, conditions) = (PushSchedule::new(None), Conditions::default());
        let mut push_after = |waits: bool, late_ms, conditions| {
            let now = schedule.earliest() + Duration::from_millis(late_ms);
            schedule.note_waiting(if waits { schedule.earliest() } else { now });
            schedule.push_to_save(now, conditions).len()
        };
        let late = Vec::from_iter((0..20).map(|_| push_after(true, 30, conditions)));
        assert_eq!(late[5..], [1; 15]);
        let quiet = Vec::from_iter((0..5).map(|_| push_after(false, 500, conditions)));
        assert_eq!(quiet[1..], [2; 4]);
        assert_eq!(push_after(false, 500, Conditions { is_short_of_cpu: true, ..conditions }), 1);
    }
}
