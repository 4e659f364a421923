//! A circuit breaker that decides when a place is *silent*. No I/O.
//!
//! It counts rounds, and not requests. A pause of this process makes every request in flight late at
//! once, and says nothing about the place.

use std::time::Duration;

use tokio::time::Instant;

/// A place is silent after this many rounds of failures with no timely answer between.
const SILENT_ROUNDS: u32 = 3;
/// The time between two trials of a silent place, or of a file that a place lacked.
pub(crate) const TRIAL_INTERVAL: Duration = Duration::from_secs(1);

/// The recent outcomes of one kind of request to one place.
#[derive(Default)]
pub(crate) struct Silence {
    rounds: u32,
    /// When the last round ended. A request that was sent before this belongs to that round.
    round_ended: Option<Instant>,
    last_trial: Option<Instant>,
}

impl Silence {
    /// Notes a timely answer, even one that says "no such object".
    pub fn on_answer(&mut self) {
        *self = Self::default();
    }

    /// Notes that the request which was sent at `sent` has failed, or is late.
    pub fn on_failure(&mut self, sent: Instant, now: Instant) {
        if self.round_ended.is_none_or(|ended| sent >= ended) {
            (self.rounds, self.round_ended) = (self.rounds.saturating_add(1), Some(now));
        }
    }

    pub fn is_silent(&self) -> bool {
        self.rounds >= SILENT_ROUNDS
    }

    /// Whether a request should find out now if the place answers again.
    pub fn take_trial(&mut self, now: Instant) -> bool {
        let is_due = self.last_trial.is_none_or(|last| now >= last + TRIAL_INTERVAL);
        self.last_trial = if is_due { Some(now) } else { self.last_trial };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_one_round_and_one_answer_ends_a_silence() {
        let (mut silence, began) = (Silence::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        (0..500).for_each(|sent| silence.on_failure(at(sent), at(9000)));
        silence.on_failure(at(9001), at(9300));
        assert!(!silence.is_silent());
        silence.on_failure(at(9301), at(9600));
        assert!(silence.is_silent());
        assert_eq!((9600..12_600).filter(|&ms| silence.take_trial(at(ms))).count(), 3);
        silence.on_answer();
        assert!(!silence.is_silent());
    }
}
