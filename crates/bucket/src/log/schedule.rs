//! When to ask for which slot. No I/O: the caller reports the time and the answers.
//!
//! A bucket cannot tell anyone that an object has arrived, and asking too early costs a whole
//! round trip before it is known that one must ask again. So each entry carries a [`Pulse`], and a
//! probe is timed to reach the store just after its entry does:
//!
//! - While the log is **steady**, each slot gets one probe when it is due, without waiting for the
//!   answers about earlier slots. The round trip may be many gaps long.
//! - While it is **quiet**, the first free slot is probed once a gap.
//! - While the reader is **behind**, the number of slots asked for at once doubles with each find.
//!
//! A reader who has learnt the rhythm while the owner's requests were slow would go on finding each
//! entry on time, seconds after it landed. So after a run of finds it sends a **lookout** to a slot
//! that should still be free.

use std::collections::BTreeMap;

use super::offset::{Ms, Offset, Steps, TOLERANCE};
use crate::format::Pulse;

/// Before any pulse has been seen.
const FIRST_GAP: Ms = 100.0;
/// Slots asked for ahead of the first free one, while the log is steady.
const STEADY_WINDOW: u64 = 16;
/// Probes in flight for one slot.
const OVERLAP: u32 = 8;
/// After this many misses a slot is not merely late: the log has stopped.
const MISSES_UNTIL_QUIET: usize = 2;
/// One slot in this many gets a scout.
const SCOUT_EVERY: u64 = 6;
/// Added to the owner's spread, for the reader's own unevenness.
const SCOUTED_MARGIN: Ms = 6.0;
/// Finding the end of a log should take no longer than this.
const HURRY_TAKES: Ms = 400.0;
/// While the rhythm is in doubt, the first lookout goes after this many finds with no miss.
const LOOKOUT_AFTER: u64 = 4;
/// They then thin out, to one in so many.
const LOOKOUT_EVERY: u64 = 128;
/// A lookout asks for a slot that is not due for this long, and for two gaps.
const LOOKOUT_LEAD: Ms = 200.0;

/// How a reader finds the moment to probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probing {
    /// Creeps earlier until a probe misses. For a reader close to the bucket, to whom a miss costs
    /// little.
    Creeping,
    /// Sends an early HEAD now and then to find when entries usually land, and probes well after
    /// that. For readers of whom none may miss, because the slowest sets the time for all.
    Scouted,
}

/// A request to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ask {
    Probe(u64),
    Scout(u64),
    Lookout(u64),
}

/// What has been asked about one slot.
#[derive(Debug, Default)]
struct Asked {
    in_flight: u32,
    last_sent: Option<Ms>,
    /// When the latest probes that found nothing were sent, newest first.
    missed: [Option<Ms>; MISSES_UNTIL_QUIET + 1],
    /// When its scout was sent, and what it found.
    scout: Option<(Ms, Option<bool>)>,
    /// When the probe that found it was sent.
    found: Option<Ms>,
    /// How much later than usual that probe may have reached the store.
    held_up: Ms,
}

impl Asked {
    fn misses_since(&self, due: Ms) -> usize {
        self.missed.iter().flatten().filter(|&&sent| sent + TOLERANCE >= due).count()
    }
}

#[derive(Debug)]
pub(super) struct Schedule {
    probing: Probing,
    /// The first slot not yet handed to the reader.
    head: u64,
    /// That of the slot before `head`.
    pulse: Option<Pulse>,
    /// When the probe that found that slot was sent.
    last_found: Ms,
    /// The slots found since a probe or a scout last found nothing.
    unmissed: u64,
    lookout_wanted: bool,
    offset: Offset,
    slots: BTreeMap<u64, Asked>,
    window: u64,
    widest_window: u64,
    paused_until: Ms,
    /// The end of the log must be seen by a probe sent after this.
    hurry: Ms,
    /// The first such time since it was last seen.
    hurried_since: Ms,
    clear_at: Ms,
}

impl Schedule {
    pub fn new(head: u64, probing: Probing, widest_window: u64) -> Self {
        Self {
            probing,
            head,
            pulse: None,
            last_found: Ms::NEG_INFINITY,
            unmissed: 0,
            lookout_wanted: false,
            offset: Offset::new(match probing {
                Probing::Creeping => Steps::RARELY_MISS,
                Probing::Scouted => Steps::MEDIAN,
            }),
            slots: BTreeMap::new(),
            window: widest_window.div_ceil(16),
            widest_window,
            paused_until: Ms::NEG_INFINITY,
            hurry: Ms::NEG_INFINITY,
            hurried_since: Ms::NEG_INFINITY,
            clear_at: Ms::NEG_INFINITY,
        }
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    /// Every slot that was acknowledged before this time has been handed over: a probe sent then
    /// found nothing at or before `head`.
    pub fn clear_at(&self) -> Ms {
        self.clear_at
    }

    /// When `head` can be fetched at the earliest, if that is known.
    pub fn head_due(&self) -> Option<Ms> {
        self.pulse.and(self.offset.get()).map(|_| self.due(self.head))
    }

    /// Asks that `clear_at` reach `now` as soon as it can.
    pub fn hurry(&mut self, now: Ms) {
        if self.clear_at >= self.hurried_since {
            self.hurried_since = now;
        }
        self.hurry = now;
    }

    /// Calls `send` for each request that is due, and returns when the next will be.
    pub fn poll(&mut self, now: Ms, mut send: impl FnMut(Ask)) -> Option<Ms> {
        if now < self.paused_until {
            return Some(self.paused_until);
        }
        if std::mem::take(&mut self.lookout_wanted)
            && let Some(due) = self.head_due()
        {
            let lead = now + LOOKOUT_LEAD.max(2.0 * self.gap()) - due;
            send(Ask::Lookout(self.head + (lead / self.gap()).ceil() as u64));
        }
        let mut wake = Ms::INFINITY;
        for slot in self.head..self.head + self.window.max(STEADY_WINDOW) {
            if let Some(at) = self.next_scout(slot, now) {
                if at <= now {
                    self.slots.entry(slot).or_default().scout = Some((now, None));
                    send(Ask::Scout(slot));
                } else {
                    wake = wake.min(at);
                }
            }
            if self.next_probe(slot, now).is_some_and(|at| at <= now) {
                let asked = self.slots.entry(slot).or_default();
                asked.in_flight += 1;
                asked.last_sent = Some(now);
                send(Ask::Probe(slot));
            }
            wake = wake.min(self.next_probe(slot, now).unwrap_or(Ms::INFINITY));
        }
        wake.is_finite().then_some(wake)
    }

    fn gap(&self) -> Ms {
        self.pulse.map_or(FIRST_GAP, |pulse| Ms::from(pulse.gap_ms).max(4.0 * TOLERANCE))
    }

    fn is_steady(&self) -> bool {
        self.pulse.is_some_and(|pulse| pulse.steady) && self.offset.get().is_some()
    }

    fn margin(&self) -> Ms {
        match (self.probing, self.pulse) {
            (Probing::Scouted, Some(pulse)) => Ms::from(pulse.spread_ms) + SCOUTED_MARGIN,
            _ => 0.0,
        }
    }

    /// When to probe for `slot` if the log keeps its rhythm. Until that has been learnt, every
    /// find makes all later slots due.
    fn due(&self, slot: u64) -> Ms {
        let (Some(pulse), Some(offset)) = (self.pulse, self.offset.get()) else {
            return self.last_found;
        };
        pulse.at_ms as Ms + (slot + 1 - self.head) as Ms * self.gap() + offset + self.margin()
    }

    /// Whether there is reason to think that `slot` will be filled on time.
    fn expects(&self, slot: u64) -> bool {
        let misses =
            self.slots.get(&self.head).map_or(0, |head| head.misses_since(self.due(self.head)));
        slot == self.head || slot < self.head + self.window && misses < MISSES_UNTIL_QUIET
    }

    fn next_scout(&self, slot: u64, now: Ms) -> Option<Ms> {
        let turn = self.offset.is_searching() || slot.is_multiple_of(SCOUT_EVERY);
        let wanted = self.probing == Probing::Scouted && turn && self.is_steady();
        let at = self.due(slot) - self.margin();
        (wanted
            && now < at + 2.0 * TOLERANCE
            && !self.slots.contains_key(&slot)
            && self.expects(slot))
        .then_some(at)
    }

    fn next_probe(&self, slot: u64, now: Ms) -> Option<Ms> {
        let untouched = Asked::default();
        let asked = self.slots.get(&slot).unwrap_or(&untouched);
        if asked.found.is_some() || asked.in_flight >= OVERLAP {
            return None;
        }
        let due = self.due(slot);
        // To see the end of a log, ask for every slot that may exist and for one more.
        // If that keeps finding entries, they land sooner than we think, so ask further ahead.
        let lead = self.gap() + self.margin() + (now - self.hurried_since - HURRY_TAKES).max(0.0);
        let may_be_the_end = slot == self.head || self.expects(slot) && due - lead <= now;
        let hurried =
            self.clear_at < self.hurry && asked.last_sent.is_none_or(|sent| sent < self.hurry);
        if hurried && may_be_the_end {
            return Some(now);
        }
        if !self.expects(slot) {
            return None;
        }
        // The estimate moves a little all the time, and that must not repeat the probes in flight.
        let this_beat = due - self.gap() / 2.0;
        let Some(sent) = asked.last_sent.filter(|&sent| sent >= this_beat) else {
            return Some(due);
        };
        match (self.is_steady(), asked.misses_since(this_beat)) {
            (true, 0) => None,
            (true, 1..=MISSES_UNTIL_QUIET) => (asked.in_flight == 0).then_some(now),
            _ if slot != self.head => None,
            _ if due.is_finite() => {
                let beats = ((sent - due) / self.gap()).round() + 1.0;
                Some(due + beats * self.gap())
            }
            _ => Some(sent + self.gap()),
        }
    }

    /// A probe of `slot` that was sent at `sent` found something.
    ///
    /// If it took `held_up` longer than usual, it may have spent that on opening a connection, and
    /// then it does not show that the entry could be had so early.
    pub fn found(&mut self, slot: u64, sent: Ms, held_up: Ms) {
        if let Some(asked) = self.answered(slot).filter(|asked| asked.found.is_none()) {
            (asked.found, asked.held_up) = (Some(sent), held_up);
        }
    }

    /// A probe of `slot` that was sent at `sent` found nothing.
    pub fn missed(&mut self, slot: u64, sent: Ms) {
        let Some(asked) = self.answered(slot) else { return };
        if asked.missed[0].is_none_or(|latest| latest < sent) {
            asked.missed.rotate_right(1);
            asked.missed[0] = Some(sent);
        }
        self.look_at_head();
    }

    /// A probe of `slot` got no usable answer. Nothing more is sent until `retry_at`.
    pub fn failed(&mut self, slot: u64, retry_at: Ms) {
        if let Some(asked) = self.answered(slot) {
            asked.last_sent = None;
            self.paused_until = retry_at;
        }
    }

    pub fn scouted(&mut self, slot: u64, present: bool) {
        if let Some(Asked { scout: Some((_, result)), .. }) = self.slots.get_mut(&slot) {
            *result = Some(present);
        }
    }

    /// A lookout found its slot filled: the reader is behind, and has to learn the rhythm again.
    pub fn overtaken(&mut self) {
        self.offset.forget();
    }

    fn answered(&mut self, slot: u64) -> Option<&mut Asked> {
        let asked = self.slots.get_mut(&slot)?;
        asked.in_flight = asked.in_flight.saturating_sub(1);
        Some(asked)
    }

    fn look_at_head(&mut self) {
        let Some(sent) = self.slots.get(&self.head).and_then(|head| head.missed[0]) else { return };
        self.clear_at = self.clear_at.max(sent);
        if let Some(pulse) = self.pulse.filter(|pulse| pulse.steady) {
            self.offset.lock_near(sent - pulse.at_ms as Ms - self.gap(), 2.0 * self.gap());
        }
    }

    /// Moves on from `head`, which was found and had `pulse`. Returns when its probe was sent.
    pub fn advance(&mut self, pulse: Pulse) -> Ms {
        let asked = self.slots.remove(&self.head).unwrap_or_default();
        let sent = asked.found.expect("only a slot that was found is handed over");
        self.learn(&asked, sent, pulse.at_ms as Ms);
        (self.head, self.pulse, self.last_found) = (self.head + 1, Some(pulse), sent);

        let missed = asked.missed[0].is_some() || matches!(asked.scout, Some((_, Some(false))));
        self.unmissed = if missed { 0 } else { self.unmissed + 1 };
        let first =
            if pulse.steady && !self.offset.is_searching() { LOOKOUT_EVERY } else { LOOKOUT_AFTER };
        let every = self.unmissed.next_power_of_two().clamp(first, LOOKOUT_EVERY);
        self.lookout_wanted |= !missed && self.unmissed.is_multiple_of(every);

        // A miss from when the window was wide says nothing of where the log has got to since.
        let just_missed = asked.missed[0].is_some_and(|missed| sent - missed <= 2.0 * self.gap());
        let behind = !just_missed && self.due(self.head) <= sent;
        self.window = match (behind, pulse.steady) {
            (true, _) => (self.window * 2).min(self.widest_window),
            (false, true) => STEADY_WINDOW,
            (false, false) => 1,
        };
        self.look_at_head();
        sent
    }

    fn learn(&mut self, asked: &Asked, sent: Ms, stored: Ms) {
        let found = sent + asked.held_up;
        let Some(offset) = self.offset.get() else {
            self.offset.hit(found - stored);
            if let Some(missed) = asked.missed[0] {
                self.offset.lock_near(missed - stored, 2.0 * self.gap());
            }
            return;
        };
        // A slow answer cannot bring the estimate forward by a leap, but it still bears it out.
        let found = found.min(sent.max(stored + offset));
        let misses = asked.misses_since(stored + offset + self.margin());
        match (misses, asked.scout) {
            // The estimate rested on a miss that came because the log had stopped.
            _ if found - stored < offset - self.gap() => self.offset.hit(found - stored),
            (0, Some((sent, Some(true)))) => self.offset.hit(sent - stored),
            (0, Some((sent, Some(false)))) => self.offset.miss(sent - stored),
            (0, _) if asked.missed[0].is_none() || !self.is_steady() => {
                self.offset.hit(found - stored)
            }
            (1, _) => self.offset.miss(offset),
            _ => {}
        }
        // A probe that missed by an older, earlier estimate says nothing in favour of this one.
        let by_older_estimate = misses == 0 && asked.missed[0].is_some() && self.is_steady();
        if !by_older_estimate {
            self.offset.surprise(misses > 1 || misses == 1 && self.probing == Probing::Scouted);
        }
    }

    /// Goes on from a later slot, remembering only the offset.
    pub fn skip_to(&mut self, head: u64) {
        let offset = self.offset.clone();
        *self = Self { offset, ..Self::new(head, self.probing, self.widest_window) };
    }
}

#[cfg(test)]
mod tests;
