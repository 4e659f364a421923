//! Time that has passed on the store's clock, and on neither clock of this machine. No I/O.
//!
//! A virtual machine that is suspended can have its timer and its wall clock stopped together. Only
//! the store's `Date` then shows the pause. A store whose clock is set forward looks the same.
//!
//! The store's servers may have different clocks. So a clock that the dates have gone back from is
//! remembered, and a return to it is no suspend.

use std::time::Duration;

use tokio::time::Instant;

use crate::timing::DATE_ROUNDING_MS;

/// This machine's timer, and its wall clock in milliseconds.
type Clocks = (Instant, u64);

/// A server's clock is forgotten once no answer has shown it for this long. It may have been corrected,
/// and would hide a suspend that is as long as its lead.
const CLOCK_TTL: Duration = Duration::from_secs(60);
/// One date may be rounded down and another up.
const TOLERANCE_MS: u64 = 2 * DATE_ROUNDING_MS;

/// An answer that has shown missed time.
#[derive(Clone, Copy)]
struct Suspicion {
    date_ms: u64,
    missed_ms: u64,
    came: Clocks,
}

#[derive(Default)]
pub(super) struct MissedTime {
    /// The newest date that is believed, and when it was asked for.
    reference: Option<(u64, Clocks)>,
    /// What the last answer showed to be missed. One answer alone may have a wrong date.
    suspected_ms: u64,
    /// The last such answer, until it is confirmed, or the answer to a later request refutes it.
    open: Option<Suspicion>,
    /// The last answer, if its date was before the reference. After two in a row, the later date
    /// replaces the reference, since the clock may have been set back and one date may be wrong.
    early: Option<(u64, Clocks)>,
    /// The last date of each clock that is ahead of the reference, and a moment after it came.
    ahead: Vec<(u64, Clocks)>,
    /// When the store's clock was found to be set back. Earlier requests may still get its old dates.
    set_back_at: Option<Instant>,
    confirmed: Duration,
    /// How many answers have shown missed time, whether or not it was confirmed.
    pub suspicions: u64,
}

impl MissedTime {
    /// Records the date of an answer, with the clocks when its request was `sent`, and `now`.
    pub fn record(&mut self, date_ms: u64, sent: Clocks, now: Clocks) {
        if Some(sent.0) < self.set_back_at {
            return;
        }
        let (known_ms, then) = *self.reference.get_or_insert((date_ms, sent));
        let expected_ms = known_ms + passed_ms(then, now);
        let gained_ms = date_ms.saturating_sub(expected_ms + TOLERANCE_MS);
        let is_other_clock = gained_ms > 0 && self.take_clock(date_ms, sent, now);
        self.ahead.extend(is_other_clock.then_some((date_ms, now)));
        let missed_ms = if is_other_clock { 0 } else { gained_ms };
        // An answer that was on its way already may be from before the suspend, and decides nothing.
        let decided_ms = self.open.take_if(|it| sent.0 >= it.came.0).map_or(0, |it| it.missed_ms);
        let before_ms = std::mem::replace(&mut self.suspected_ms, missed_ms).max(decided_ms);
        let by_both_ms = missed_ms.min(before_ms);
        if missed_ms > 0 {
            self.suspicions += 1;
            self.open = (by_both_ms == 0).then_some(Suspicion { date_ms, missed_ms, came: now });
        }
        let answer = (date_ms, sent);
        let early = std::mem::replace(&mut self.early, (date_ms < known_ms).then_some(answer));
        if by_both_ms > 0 {
            let jump_ms = by_both_ms + TOLERANCE_MS;
            self.confirmed += Duration::from_millis(jump_ms);
            (self.reference, self.suspected_ms) = (Some((expected_ms + jump_ms, now)), 0);
        } else if is_other_clock {
            // The reference stays with the earliest clock, so that every server can show a suspend.
            if now.0 - then.0 > CLOCK_TTL {
                self.reference = Some(answer);
            }
        } else if missed_ms == 0 && (early.is_some() || date_ms >= known_ms) {
            self.reference = early.into_iter().chain([answer]).max_by_key(|it| it.0);
            if date_ms + DATE_ROUNDING_MS < known_ms {
                self.take_clock(known_ms, now, now);
                self.ahead.push((known_ms, now));
            }
            if self.reference.is_some_and(|it| it.0 + 2 * DATE_ROUNDING_MS < known_ms) {
                self.set_back_at = Some(now.0);
            }
        }
    }

    /// Forgets the clocks that are old, and those that could give this answer. Says whether any could.
    fn take_clock(&mut self, date_ms: u64, sent: Clocks, now: Clocks) -> bool {
        self.ahead.retain(|(_, then)| now.0 - then.0 <= CLOCK_TTL);
        let agrees = |&mut (last_ms, then): &mut (u64, Clocks)| {
            date_ms + TOLERANCE_MS >= last_ms + passed_ms(then, sent)
                && date_ms <= last_ms + passed_ms(then, now) + TOLERANCE_MS
        };
        self.ahead.extract_if(.., agrees).count() > 0
    }

    /// Whether one answer has shown missed time, and no other has confirmed or refuted that.
    pub fn is_suspected(&self) -> bool {
        self.open.is_some()
    }

    /// Takes such an answer as its own confirmation.
    pub fn believe(&mut self) {
        if let Some(Suspicion { date_ms, came, .. }) = self.open {
            self.record(date_ms, came, came);
        }
    }

    /// The time that has been missed since the last call.
    pub fn take(&mut self) -> Duration {
        std::mem::take(&mut self.confirmed)
    }
}

fn passed_ms(from: Clocks, to: Clocks) -> u64 {
    ((to.0 - from.0).as_millis() as u64).max(to.1.saturating_sub(from.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that are missed after answers with these dates and wall clocks, in no time.
    fn missed_s(answers: &[(u64, u64)]) -> u64 {
        let (mut missed, timer) = (MissedTime::default(), Instant::now());
        for &(date_s, wall_s) in answers {
            missed.record(date_s * 1000, (timer, wall_s * 1000), (timer, wall_s * 1000));
        }
        missed.take().as_secs()
    }

    #[test]
    fn a_pause_that_stopped_both_clocks_is_reported_once() {
        assert_eq!(missed_s(&[(100, 100), (120, 100), (120, 100), (120, 100), (121, 101)]), 20);
        assert_eq!(missed_s(&[(900, 100), (100, 100), (100, 100), (120, 100), (120, 100)]), 20);
    }

    #[test]
    fn only_a_later_request_refutes_a_suspend() {
        let (mut missed, start) = (MissedTime::default(), Instant::now());
        let at = |ms| (start + Duration::from_millis(ms), ms);
        missed.record(100_000, at(0), at(10));
        missed.record(120_000, at(30), at(40));
        missed.record(100_000, at(20), at(50));
        assert!(missed.is_suspected());
        missed.record(100_000, at(50), at(60));
        assert_eq!((missed.is_suspected(), missed.take()), (false, Duration::ZERO));
        missed.record(120_000, at(60), at(70));
        missed.believe();
        assert_eq!((missed.is_suspected(), missed.take().as_secs()), (false, 19));
    }

    #[test]
    fn answers_from_before_the_clock_was_set_back_are_no_suspend() {
        let (mut missed, start) = (MissedTime::default(), Instant::now());
        let at = |ms| (start + Duration::from_millis(ms), ms);
        for (ms, date_s) in (0..).zip([900, 100, 100, 900, 900]) {
            missed.record(date_s * 1000, at(ms), at(200 + ms));
        }
        assert_eq!(missed.take(), Duration::ZERO);
    }

    #[test]
    fn rounding_single_wrong_dates_and_what_the_wall_clock_shows_are_no_such_pause() {
        assert_eq!(missed_s(&[(100, 100), (102, 100), (102, 100)]), 0);
        assert_eq!(missed_s(&[(100, 100), (900, 100), (100, 100), (900, 100), (100, 100)]), 0);
        assert_eq!(missed_s(&[(100, 100), (5, 100), (100, 100), (100, 100)]), 0);
        assert_eq!(missed_s(&[(100, 100), (99, 100), (5, 100), (100, 100), (100, 100)]), 0);
        assert_eq!(missed_s(&[(100, 100), (120, 120), (120, 120)]), 0);
    }

    #[test]
    fn a_wrong_server_looks_like_one_suspend_at_most_and_a_real_one_still_shows() {
        for error_s in [-3600, -10, -3, 3, 10, 3600] {
            let (mut missed, start) = (MissedTime::default(), Instant::now());
            let mut shows_suspend = |step: u64, suspended_s: u64| {
                let now = (start + Duration::from_millis(130 * step), 130 * step);
                let date_s = 10_000 + now.1 / 1000 + suspended_s;
                let error_s = if step % 8 >= 6 { error_s } else { 0 };
                missed.record(date_s.saturating_add_signed(error_s) * 1000, now, now);
                !missed.take().is_zero()
            };
            assert!((0..2004).filter(|&it| shows_suspend(it, 0)).count() <= 1, "{error_s}");
            assert!((2004..2006).any(|it| shows_suspend(it, 7)), "{error_s}");
        }
    }
}
