//! When to ask for which slot. No I/O: the caller reports the time and the answers.
//!
//! A bucket cannot tell anyone that an object has arrived, and a request that comes too early costs
//! a round trip. So each entry carries a [`Pulse`], which says when it was sent, when the next will
//! be, and how much its owner's PUTs vary. The reader adds the median [delay](super::delay).
//!
//! - A slot is *due* at that median plus the owner's jitter, and gets one GET then. The reader does
//!   not wait for the answers about earlier slots, because a round trip may be many gaps long.
//! - One slot in eight also gets a HEAD near the median. Half of those miss at no cost in time, and
//!   they keep the estimate right.
//! - While the median is unknown, every slot in the window is due, which is how a reader catches up.
//! - When the log is not steady, or has stopped, only its first free slot is probed, once a gap.

use std::collections::BTreeMap;

use super::delay::{DelayEstimator, Ms};
use crate::format::Pulse;

/// Assumed until a pulse has been seen.
const DEFAULT_GAP: Ms = 80.0;
const MIN_GAP: Ms = 8.0;
/// Added to the owner's jitter, for the reader's own.
const READER_JITTER: Ms = 6.0;
const MAX_PROBES_IN_FLIGHT: usize = 6;
const MIN_CONGESTION_WINDOW: f64 = 2.0;
const SLOTS_PER_CALIBRATION: u64 = 8;
/// After this many calibration probes in a row have found their entries, the next is sent so early
/// that it must miss, unless the reader has fallen behind.
const HITS_BEFORE_LAG_CHECK: u32 = 3;
/// A miss from more than this and a gap before the hit was only a look far ahead. As the estimate's
/// lower bound, it would make a reader that is up to date believe that it is seconds behind.
const MAX_MISS_AGE: Ms = 500.0;

/// A request to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Probe {
    /// A GET of this slot.
    Fetch(u64),
    /// A HEAD of this slot, whose only purpose is to improve the estimate.
    Calibrate(u64),
}

/// What has been asked about one slot. All times are those at which probes were sent.
#[derive(Debug, Default)]
struct SlotProbes {
    /// The last two GETs, newest first.
    sent: [Option<Ms>; 2],
    in_flight: usize,
    is_calibrated: bool,
    is_fetched: bool,
    last_miss: Option<Ms>,
    first_hit: Option<Ms>,
}

#[derive(Debug)]
pub(super) struct Schedule {
    /// The first slot not yet handed to the reader.
    head: u64,
    /// The send timing of the last entry delivered.
    pulse: Option<Pulse>,
    /// When the probe that found that entry was sent.
    last_found: Ms,
    delay: DelayEstimator,
    calibration_hits: u32,
    /// Whether a calibration probe has missed since the estimate was begun. Until then it may rest
    /// on entries that were read late or held up, so every slot gets a lag check.
    is_confirmed: bool,
    slots: BTreeMap<u64, SlotProbes>,
    window: u64,
    max_window: u64,
    /// Halves the window after a failure and widens it gradually, as TCP's congestion window does.
    congestion_window: f64,
    paused_until: Ms,
    /// The end of the log must be seen by a probe sent after this.
    end_wanted_at: Ms,
    end_seen_at: Ms,
    /// The least time between two probes of a quiet log.
    pub min_interval: Ms,
    /// Whether each slot gets a second GET soon after the first, without waiting for its answer.
    pub sends_backups: bool,
    /// Whether a slot gets only one GET at a time, since each that finds the entry downloads it.
    pub expects_large_entries: bool,
}

impl Schedule {
    pub fn new(head: u64, max_window: u64) -> Self {
        Self {
            head,
            pulse: None,
            last_found: Ms::NEG_INFINITY,
            delay: DelayEstimator::default(),
            calibration_hits: 0,
            is_confirmed: false,
            slots: BTreeMap::new(),
            window: 1,
            max_window,
            congestion_window: max_window as f64,
            paused_until: Ms::NEG_INFINITY,
            end_wanted_at: Ms::NEG_INFINITY,
            end_seen_at: Ms::NEG_INFINITY,
            min_interval: 0.0,
            sends_backups: false,
            expects_large_entries: false,
        }
    }

    pub fn with_window_of(self, earlier: &Self) -> Self {
        let Self { window, max_window, congestion_window, .. } = *earlier;
        Self { window, max_window, congestion_window, ..self }
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    /// Every slot that was acknowledged before this time has been handed over: a probe sent then
    /// found nothing at or before `head`.
    pub fn end_seen_at(&self) -> Ms {
        self.end_seen_at
    }

    /// A time before which `head` probably could not be fetched, if that is known.
    pub fn head_absent_until(&self) -> Option<Ms> {
        Some(self.expected_send(self.head)? + self.delay.median()?.start())
    }

    pub fn set_max_window(&mut self, slots: u64) {
        (self.max_window, self.window) = (slots, self.window.min(slots));
    }

    /// Asks that `end_seen_at` reach `now` as soon as it can.
    pub fn find_end(&mut self, now: Ms) {
        self.end_wanted_at = now;
    }

    /// Calls `send` for each request that is due, and returns when the next will be.
    pub fn poll(&mut self, now: Ms, mut send: impl FnMut(Probe)) -> Option<Ms> {
        if now < self.paused_until {
            return Some(self.paused_until);
        }
        let mut wake = Ms::INFINITY;
        let window =
            if self.has_stopped() { 1 } else { self.window.min(self.congestion_window as u64) };
        for slot in self.head..self.head + window {
            match self.next_calibration(slot, now) {
                Some(at) if at > now => wake = wake.min(at),
                Some(_) => {
                    self.slots.entry(slot).or_default().is_calibrated = true;
                    send(Probe::Calibrate(slot));
                }
                None => {}
            }
            if self.next_fetch(slot).is_some_and(|at| at <= now) {
                let probes = self.slots.entry(slot).or_default();
                (probes.sent, probes.in_flight) =
                    ([Some(now), probes.sent[0]], probes.in_flight + 1);
                send(Probe::Fetch(slot));
            }
            wake = wake.min(self.next_fetch(slot).unwrap_or(Ms::INFINITY));
        }
        (wake < Ms::INFINITY).then_some(wake)
    }

    fn gap(&self) -> Ms {
        self.pulse.map_or(DEFAULT_GAP, |pulse| Ms::from(pulse.gap_ms).max(MIN_GAP))
    }

    fn jitter(&self) -> Ms {
        self.pulse.map_or(0.0, |pulse| Ms::from(pulse.spread_ms)) + READER_JITTER
    }

    fn is_steady(&self) -> bool {
        self.pulse.is_some_and(|pulse| pulse.steady)
    }

    /// When the owner sends `slot`, by its own clock, if it keeps to its gap.
    fn expected_send(&self, slot: u64) -> Option<Ms> {
        Some(self.pulse?.at_ms as Ms + (slot + 1 - self.head) as Ms * self.gap())
    }

    fn due(&self, slot: u64) -> Option<Ms> {
        let due = self.expected_send(slot)? + self.delay.wait()? + self.jitter();
        // Only a steady log is calibrated, so the estimate must not hold up any other for long, and
        // not at all while the reader is catching up.
        let latest = self.last_found
            + if self.window > 2 { 0.0 } else { (slot + 1 - self.head) as Ms * self.gap() };
        Some(if self.is_steady() { due } else { due.min(latest) })
    }

    /// Whether the slot was still free when the last entry delivered was found. An older miss was
    /// only a look ahead, and the log may have grown by any number of entries since.
    fn is_awaited(&self, probes: &SlotProbes) -> bool {
        probes.last_miss >= Some(self.last_found)
    }

    /// Whether `head` is more than a gap overdue.
    fn has_stopped(&self) -> bool {
        let overdue = self.due(self.head).map_or(Ms::NEG_INFINITY, |due| due + self.gap());
        let head = self.slots.get(&self.head).filter(|head| self.is_awaited(head));
        head.is_some_and(|head| !head.is_fetched && head.last_miss >= Some(overdue))
    }

    fn next_calibration(&self, slot: u64, now: Ms) -> Option<Ms> {
        let median = self.delay.median().filter(|_| self.is_steady())?;
        let is_rough = median.end() - median.start() > self.jitter();
        let probes = self.slots.get(&slot);
        if !(is_rough || !self.is_confirmed || slot.is_multiple_of(SLOTS_PER_CALIBRATION))
            || probes.is_some_and(|probes| probes.is_calibrated || probes.is_fetched)
        {
            return None;
        }
        // Probes at one fixed time would never show where else the median may lie, and the answer
        // to one that is far from the median is known beforehand.
        let dither =
            ((slot as Ms * std::f64::consts::FRAC_1_PI).fract() - 0.5) * self.jitter() / 2.0;
        let is_trusted = self.is_confirmed && self.calibration_hits < HITS_BEFORE_LAG_CHECK;
        let lead = if is_trusted { 0.0 } else { self.lag_lead() };
        let at = self.expected_send(slot)? + median.start().midpoint(*median.end()) + dither - lead;
        (now < at + READER_JITTER).then_some(at)
    }

    /// No entry can be fetched this much sooner than the median.
    fn lag_lead(&self) -> Ms {
        self.gap() + 2.0 * self.jitter()
    }

    fn next_fetch(&self, slot: u64) -> Option<Ms> {
        let untouched = SlotProbes::default();
        let probes = self.slots.get(&slot).unwrap_or(&untouched);
        let max_in_flight = if self.expects_large_entries { 1 } else { MAX_PROBES_IN_FLIGHT };
        if probes.is_fetched || probes.in_flight >= max_in_flight {
            return None;
        }
        let due = self.due(slot).unwrap_or(Ms::NEG_INFINITY);
        // To see the end of the log, ask for every slot that may exist, and for one more.
        if self.end_seen_at < self.end_wanted_at && probes.sent[0] < Some(self.end_wanted_at) {
            return Some(if slot == self.head { Ms::NEG_INFINITY } else { due - self.lag_lead() });
        }
        // The estimate moves a little all the time, and that must not repeat a probe in flight.
        // Without an estimate, a probe is out of date once a later one has found an earlier entry.
        let oldest = if due.is_finite() { due } else { self.last_found } - self.jitter();
        let [last, earlier] = probes.sent.map(|at| at.filter(|&at| at >= oldest));
        let Some(last) = last else { return Some(due) };
        let interval = self.gap().max(self.min_interval);
        let is_timed = self.is_steady() && due.is_finite();
        if is_timed && !self.has_stopped() {
            return if self.sends_backups && earlier.is_none() && last < due + self.gap() {
                Some(last + self.jitter() / 2.0)
            } else {
                (probes.in_flight == 0).then(|| last + (last - due).clamp(MIN_GAP, interval))
            };
        }
        // Until a probe has missed, the reader is probably behind, and the one in flight will do.
        let is_free = probes.last_miss.is_some() || probes.in_flight == 0;
        let is_current = due.is_finite() && last < due + interval;
        (slot == self.head && (is_free || is_current)).then_some(last + interval)
    }

    /// Takes in the answer to `probe`, which was sent at `sent`. For a hit, `sent` should be moved
    /// later by any time that the request may have spent waiting for a connection.
    pub fn answered(&mut self, probe: Probe, sent: Ms, is_present: bool) {
        let (Probe::Fetch(slot) | Probe::Calibrate(slot)) = probe;
        if probe == Probe::Calibrate(slot) {
            self.calibration_hits = if is_present { self.calibration_hits + 1 } else { 0 };
            self.is_confirmed |= !is_present;
        }
        let Some(probes) = self.slots.get_mut(&slot) else { return };
        if probe == Probe::Fetch(slot) {
            probes.in_flight -= 1;
            probes.is_fetched |= is_present;
        }
        if is_present {
            probes.first_hit = Some(probes.first_hit.map_or(sent, |hit| hit.min(sent)));
        } else {
            probes.last_miss = Some(probes.last_miss.map_or(sent, |miss| miss.max(sent)));
            self.note_end();
        }
    }

    /// A GET of `slot` got no usable answer. Nothing more is sent until `retry_at`.
    pub fn failed(&mut self, slot: u64, retry_at: Ms) {
        if let Some(probes) = self.slots.get_mut(&slot) {
            (probes.sent, probes.in_flight) = ([None; 2], probes.in_flight - 1);
            self.paused_until = retry_at;
            self.congestion_window = MIN_CONGESTION_WINDOW.max(self.congestion_window / 2.0);
        }
    }

    fn note_end(&mut self) {
        let missed = self.slots.get(&self.head).and_then(|head| head.last_miss);
        self.end_seen_at = missed.map_or(self.end_seen_at, |at| at.max(self.end_seen_at));
    }

    /// Moves on from `head`, which was fetched and had `pulse`. Returns when it was first found.
    pub fn advance(&mut self, pulse: Pulse) -> Ms {
        let probes = self.slots.remove(&self.head).unwrap_or_default();
        let found = probes.first_hit.expect("only a slot that was fetched is handed over");
        let was_awaited = self.is_awaited(&probes);
        (self.head, self.pulse, self.last_found) = (self.head + 1, Some(pulse), found);

        let sent = pulse.at_ms as Ms;
        let earliest = self.delay.median().map(|median| median.start() - self.lag_lead() / 2.0);
        let usual_hits = if self.is_confirmed { HITS_BEFORE_LAG_CHECK } else { 0 };
        if self.calibration_hits > usual_hits && Some(found - sent) < earliest {
            (self.delay, self.calibration_hits, self.is_confirmed) = Default::default();
        }
        let missed = probes.last_miss.filter(|&missed| found - missed <= self.gap() + MAX_MISS_AGE);
        self.delay.record(missed.map(|missed| missed - sent), found - sent);

        self.congestion_window = (self.congestion_window + 0.5).min(self.max_window as f64);
        let is_behind = self.head_absent_until().is_none_or(|until| until + self.gap() <= found);
        self.window = match (pulse.steady, is_behind && !was_awaited) {
            (true, _) => self.max_window,
            (false, true) => (2 * self.window).min(self.max_window),
            (false, false) => 1,
        };
        self.note_end();
        found
    }

    /// Goes on from another slot, remembering only the delay.
    pub fn skip_to(&mut self, head: u64) {
        let (delay, min_interval) = (std::mem::take(&mut self.delay), self.min_interval);
        *self = Self { delay, min_interval, ..Self::new(head, self.max_window) };
    }
}

#[cfg(test)]
mod tests;
