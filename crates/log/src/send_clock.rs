//! The send times of a term's tides, as far as the store's dates in them bear them out (rule R2 in
//! `docs/protocol.md`). No I/O.
//!
//! A reader that is behind dates its tides by the time between their sending. That comes from the
//! gatherer's timer, which would make a backlog look new if it ran fast.

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Tide, TideHeader};

/// Follows the gatherer's timer, but never runs faster than the store's clock for long.
#[derive(Default)]
pub struct SendClock(Option<LastTide>);

#[derive(Clone, Copy)]
struct LastTide {
    term: Nonce,
    by_timer_ms: u64,
    date_s: u64,
    sent_ms: u64,
    /// How much later the next tide can have been sent, if it has the same date.
    slack_ms: u64,
}

impl SendClock {
    /// The send time of the next tide, for which its gatherer's timer showed `by_timer_ms`. It never
    /// falls within a term.
    pub fn sent_ms(&mut self, header: &TideHeader, by_timer_ms: u64) -> u64 {
        let (term, date_s) = (header.term, header.clocks.store.time_s);
        let slack_ms = Tide::MAX_DATE_LAG_MS;
        let mut new = LastTide { term, by_timer_ms, date_s, sent_ms: by_timer_ms, slack_ms };
        if let Some(last) = self.0.filter(|it| it.term == term) {
            let by_dates_ms = date_s.saturating_sub(last.date_s).saturating_mul(1000);
            let possible_ms = by_dates_ms.saturating_add(last.slack_ms);
            // A tide that `repair` has rebuilt may have a send time of zero.
            new.by_timer_ms = by_timer_ms.max(last.by_timer_ms);
            let elapsed_ms = possible_ms.min(new.by_timer_ms - last.by_timer_ms);
            new.sent_ms = last.sent_ms + elapsed_ms;
            new.slack_ms = slack_ms.min(possible_ms - elapsed_ms);
        }
        self.0.insert(new).sent_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The send time after a minute of ten tides a second, whose timer runs at `speed`.
    fn after_a_minute(speed: u64) -> u64 {
        let (mut clock, mut header) = (SendClock::default(), TideHeader::first(Nonce(1)));
        let send = |tenth: u64| {
            header.clocks.store.time_s = tenth / 10;
            clock.sent_ms(&header, tenth * 100 * speed)
        };
        (0..=600).map(send).fold(0, u64::max)
    }

    #[test]
    fn a_right_timer_is_followed_exactly_and_a_fast_one_only_as_far_as_the_dates_allow() {
        assert_eq!(after_a_minute(1), 60_000);
        assert!((60_000..=60_000 + Tide::MAX_DATE_LAG_MS).contains(&after_a_minute(2)));
    }
}
