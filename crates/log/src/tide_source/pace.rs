//! How many places a reader of a quorum asks about a slot of the tides, and how often. No I/O.
//!
//! A reader that is in step asks two places about each tide, once. One that waits or catches up must cost
//! less than that, since the whole fleet does so together, just when a store or a new gatherer needs room.
//!
//! - Only the *head*, the first slot that has not been fetched, is always worth a request to a far place.
//!   While the tides are steady, a later slot is looked for in the nearest place, unless the probe is timed
//!   to hit. Otherwise the reader's window is small in any case.
//! - Once the head is overdue, it is probed only as often as the reader's age needs.
//!
//! This affects only time. One place's 404 shows nothing, and its tide needs a proof.

use std::ops::Range;
use std::time::Duration;

use tidemark_bucket::format::{SendTiming, TideHeader};
use tidemark_bucket::timing::{MAX_TIDE_GAP, VERIFY_404_AFTER, overdue_after};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

use crate::schedule::SLOTS_PER_CALIBRATION;

/// The least time between two probes that ask the third place only for the reader's age.
const CONFIRM_INTERVAL: Duration = Duration::from_millis(200);
/// So many tides in a row that were neither timed nor waited for are a backlog.
const MIN_BACKLOG: TideNo = 24;
/// After a tide that only a slow third place has, so many more are asked for there too. After one that the
/// nearest place lacks, no place is asked alone about as many.
const TIDES_BEYOND_PAIR: TideNo = 32;
/// Now and then a few tides in a row are late. So a reader that is in step may ask two places about this
/// many slots behind the head, and earns one more in so many gaps.
const SPARE_PROBES: u32 = 3;

/// Whom a probe asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    /// The nearest place, unless that fails.
    Nearest,
    /// That and the witness.
    Pair,
    /// Those, and it does not wait for the third. Its 404 confirms the reader's age.
    Confirming,
    /// All three. Both of the pair may lack a tide that is stored, if one has forgotten it.
    All,
}

/// Whom a calibration probe asks.
pub(super) enum Calibration {
    Everywhere,
    /// The place that sets the pace.
    InOnePlace,
}

/// Where a reader is, compared with the gatherer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The term has acknowledged none of its tides so far. It may have sent many ahead.
    NewTerm,
    /// The next tides are probably stored, and will be acknowledged by those that follow them.
    Backlog,
    InStep,
}

pub(super) struct Pace {
    head: TideNo,
    /// When the last tide came, or else when the reading began.
    last_fetched: Instant,
    /// What the last tide has announced.
    timing: SendTiming,
    has_acknowledgement: bool,
    /// Whether two places have lacked some tide, since the last that was overdue.
    has_seen_end: bool,
    /// The tides that have been fetched since a probe was last on time, or found the end.
    in_a_row: Range<TideNo>,
    /// The probes of the tides up to this one wait for the third place.
    asks_all_up_to: TideNo,
    /// One place's 404 may be false for the tides up to this one.
    doubts_up_to: TideNo,
    /// Whether the nearest place has lacked a tide since two places last did. A reader that is behind then
    /// believes no single 404, since each false one slows it to the pace at which the tides were written.
    has_met_hole: bool,
    next_confirming: Instant,
    /// The spare probes have been earned since this time.
    spares_since: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        // A term's first tide is due at once.
        let gap_ms = MAX_TIDE_GAP.as_millis() as u16;
        Self {
            head: 0,
            last_fetched: now,
            has_seen_end: false,
            timing: SendTiming { gap_ms, steady: true, ..SendTiming::default() },
            has_acknowledgement: false,
            in_a_row: 0..0,
            asks_all_up_to: 0,
            doubts_up_to: 0,
            has_met_hole: false,
            next_confirming: now,
            spares_since: now,
        }
    }

    pub fn phase(&self) -> Phase {
        match self.has_acknowledgement {
            false => Phase::NewTerm,
            true if self.in_a_row.end - self.in_a_row.start >= MIN_BACKLOG => Phase::Backlog,
            true => Phase::InStep,
        }
    }

    pub fn set_head(&mut self, head: TideNo) {
        self.head = head;
    }

    /// Notes the next tide, which has this `header` and `timing`.
    pub fn on_fetched(&mut self, header: &TideHeader, timing: SendTiming, now: Instant) {
        self.has_acknowledgement |= header.term_of(header.acknowledged) == Some(header.term);
        let Range { start, end } = self.in_a_row;
        self.in_a_row = if end == header.tide { start } else { header.tide }..header.tide + 1;
        self.has_seen_end &= !self.is_overdue(now);
        (self.last_fetched, self.timing) = (now, timing);
    }

    pub fn end_backlog(&mut self) {
        self.in_a_row.start = self.in_a_row.end;
    }

    /// Notes that two places lack some tide.
    pub fn on_end_seen(&mut self) {
        (self.has_seen_end, self.has_met_hole) = (true, false);
    }

    /// The same for a fetch of `tide`.
    pub fn on_miss(&mut self, tide: TideNo) {
        self.on_end_seen();
        if tide <= self.in_a_row.end {
            self.end_backlog();
        }
    }

    /// Notes that only a slow place, which is not of the pair, has `tide`.
    pub fn on_found_beyond_pair(&mut self, tide: TideNo) {
        self.asks_all_up_to = self.asks_all_up_to.max(tide + TIDES_BEYOND_PAIR);
    }

    /// Notes that the nearest place lacks `tide`, which another has.
    pub fn on_found_elsewhere(&mut self, tide: TideNo) {
        self.has_met_hole = true;
        self.doubts_up_to = self.doubts_up_to.max(tide + TIDES_BEYOND_PAIR);
    }

    /// Whether one place's 404 for `tide` may well be false.
    pub fn doubts(&self, tide: TideNo) -> bool {
        self.has_met_hole || tide <= self.doubts_up_to
    }

    /// Whether the last tide has said that more will follow, which will acknowledge it.
    pub fn expects_more(&self) -> bool {
        self.timing.steady
    }

    /// The least time between two probes of the head.
    pub fn probe_interval(&self, now: Instant) -> Duration {
        if self.is_overdue(now) { CONFIRM_INTERVAL } else { Duration::ZERO }
    }

    /// Whom to ask about `tide`. The probe `is_timed` if it is the first, and should hit.
    pub fn reach(&mut self, tide: TideNo, is_timed: bool, now: Instant) -> Reach {
        let is_silent = now - self.last_fetched > VERIFY_404_AFTER;
        match (tide <= self.head, self.is_overdue(now)) {
            _ if tide <= self.asks_all_up_to => Reach::All,
            (true, _) if is_silent => Reach::All,
            (true, true) => Reach::Confirming,
            (false, true) => Reach::Nearest,
            _ if is_timed => Reach::Pair,
            (false, _) if self.timing.steady && !self.take_spare(now) => Reach::Nearest,
            _ if self.take_turn_to_confirm(now) => Reach::Confirming,
            _ => Reach::Pair,
        }
    }

    /// Whom the calibration probe of `tide` asks, if it is sent. Each slot gets one until the delay is known, but
    /// only the usual few ask every place. One place is enough only for a reader that has been at the end, since
    /// a false 404 would keep any other from catching up.
    pub fn calibration(&mut self, tide: TideNo, now: Instant) -> Option<Calibration> {
        match self.has_seen_end {
            _ if tide.is_multiple_of(SLOTS_PER_CALIBRATION) => Some(Calibration::Everywhere),
            true => Some(Calibration::InOnePlace),
            false => self.take_turn_to_confirm(now).then_some(Calibration::Everywhere),
        }
    }

    /// Whether `tide` may come within this `time`, if the head has not come yet.
    pub fn may_come_within(&self, tide: TideNo, time: Duration) -> bool {
        tide <= self.head + 1 + time.div_duration_f64(self.gap()) as TideNo
    }

    /// Whether a probe that may well miss should ask the third place too.
    pub fn take_turn_to_confirm(&mut self, now: Instant) -> bool {
        let is_due = self.next_confirming <= now;
        if is_due {
            self.next_confirming = now + CONFIRM_INTERVAL;
        }
        is_due
    }

    pub fn renew_turn_to_confirm(&mut self, now: Instant) {
        self.next_confirming = now;
    }

    fn take_spare(&mut self, now: Instant) -> bool {
        let price = SPARE_PROBES * self.gap();
        let earned = (now - self.spares_since).min(SPARE_PROBES * price);
        let left = earned.checked_sub(price);
        self.spares_since = left.map_or(self.spares_since, |left| now - left);
        left.is_some()
    }

    fn is_overdue(&self, now: Instant) -> bool {
        now - self.last_fetched > overdue_after(self.timing)
    }

    fn gap(&self) -> Duration {
        Duration::from_millis(self.timing.gap_ms.max(1).into())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;

    use super::Reach::*;
    use super::*;

    /// A reader that has had the tides up to 99 at their gap of 50 ms, and the time of the last.
    fn in_step(steady: bool) -> (Pace, Instant) {
        let began = Instant::now();
        let (mut pace, mut now) = (Pace::new(began), began);
        for tide in 1..=99 {
            now += Duration::from_millis(50);
            fetch(&mut pace, tide, steady, now);
        }
        (pace, now)
    }

    fn fetch(pace: &mut Pace, tide: TideNo, steady: bool, now: Instant) {
        let header = TideHeader { tide, acknowledged: tide - 1, ..TideHeader::first(Nonce(1)) };
        pace.on_fetched(&header, SendTiming { gap_ms: 50, steady, ..SendTiming::default() }, now);
        pace.set_head(tide + 1);
    }

    #[test]
    fn only_a_few_untimed_probes_behind_the_head_ask_a_second_place() {
        let (mut pace, now) = in_step(true);
        let reaches = Vec::from_iter((100..106).map(|tide| pace.reach(tide, false, now)));
        assert_eq!(reaches, [Confirming, Pair, Pair, Pair, Nearest, Nearest]);
        assert_eq!([pace.reach(100, false, now), pace.reach(106, true, now)], [Pair, Pair]);
        let (mut unsteady, now) = in_step(false);
        assert!((100..106).all(|tide| unsteady.reach(tide, false, now) != Nearest));
    }

    #[test]
    fn a_place_that_has_lacked_a_tide_is_doubted_until_the_end_is_seen() {
        let (mut pace, _) = in_step(true);
        pace.on_found_elsewhere(100);
        assert!(pace.doubts(500));
        pace.on_miss(500);
        assert!(!pace.doubts(501));
    }

    #[test]
    fn an_overdue_head_is_probed_rarely_and_in_every_place() {
        for (steady, ms, head, is_paced) in [
            (true, 300, Pair, false),
            (true, 500, Confirming, true),
            (false, 1200, Pair, false),
            (false, 1400, All, true),
        ] {
            let (mut pace, came) = in_step(steady);
            let now = came + Duration::from_millis(ms);
            assert_eq!(pace.reach(100, true, now), head, "{steady}, {ms}");
            assert_eq!(pace.reach(101, true, now) == Nearest, is_paced, "{steady}, {ms}");
            assert_eq!(!pace.probe_interval(now).is_zero(), is_paced, "{steady}, {ms}");
        }
    }
}
