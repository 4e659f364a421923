//! The one budget for requests that repeat another: hedges, requests to a further place, races and
//! checks. No I/O. `journal/one-budget.md` has the measurements.
//!
//! Only timely answers earn tokens. So a store that is slow for everyone gets hardly any repeats, even
//! before a [shortage](crate::Bucket::is_short) has been noticed. A repeat that wins earns more than it
//! has cost, since it shows that the original was lost or unlucky, and that the store has room.

use std::time::Duration;

use tokio::time::Instant;

/// A repeat costs one token. A timely answer earns this many, and more if it has beaten its original.
const TOKENS_PER_ANSWER: f64 = 0.1;
const TOKENS_PER_WIN: f64 = 2.0;
/// The capacity, unless recent answers have earned more than this.
const MAX_TOKENS: f64 = 32.0;
const FIRST_TOKENS: f64 = 12.0;
/// This many tokens are reserved for the requests that delay writes. The rest are *spare*.
const RESERVED_TOKENS: f64 = 6.0;
/// A repeat is *blind* unless a later request has overtaken its original. It may only wait behind that one
/// in a store that has stopped, so only this many are sent until one is answered in time.
const MAX_BLIND: u32 = 2;
/// One repeat in each such interval needs no token. It finds out whether the store is back.
const FREE_INTERVAL: Duration = Duration::from_millis(500);
/// The extra requests of one race may carry this many bytes for each spare token, up to the maximum.
const BYTES_PER_TOKEN: f64 = 81_920.0;
const MAX_RACE_BYTES: usize = 2 << 20;
/// The first tokens say nothing about the link, and nor do those of a hedge that wins. So each timely answer
/// also raises a second limit on those bytes by this much, from zero.
const RACE_BYTES_PER_ANSWER: usize = 8 << 10;

/// The budget of one client's reads, or of its writes.
#[derive(Clone)]
pub(super) struct RepeatBudget {
    tokens: f64,
    /// See [`RACE_BYTES_PER_ANSWER`].
    earned_race_bytes: usize,
    last_repeat: Option<Instant>,
    /// The blind repeats that have had no timely answer, and when the last was sent.
    blind: Option<(u32, Instant)>,
    /// The latest time at which a request was sent that has had a quick answer.
    quick_sent: Option<Instant>,
}

impl RepeatBudget {
    pub fn new() -> Self {
        Self {
            tokens: FIRST_TOKENS,
            earned_race_bytes: 0,
            last_repeat: None,
            blind: None,
            quick_sent: None,
        }
    }

    /// Notes a timely answer to a request that was `sent`, and is one of so many `recent_answers`.
    pub fn on_timely_answer(&mut self, sent: Instant, recent_answers: f64) {
        self.blind.take_if(|(_, last)| sent >= *last);
        self.earned_race_bytes = MAX_RACE_BYTES.min(self.earned_race_bytes + RACE_BYTES_PER_ANSWER);
        self.earn(TOKENS_PER_ANSWER, MAX_TOKENS.max(recent_answers * TOKENS_PER_ANSWER));
    }

    /// Notes that a request which was `sent` has been answered within the median time. It has overtaken
    /// all earlier ones that are still in flight.
    pub fn on_quick_answer(&mut self, sent: Instant) {
        self.quick_sent = self.quick_sent.max(Some(sent));
    }

    /// Notes that a repeat has been answered in time, and before its original.
    pub fn on_win(&mut self) {
        self.earn(TOKENS_PER_WIN, MAX_TOKENS);
    }

    fn earn(&mut self, tokens: f64, capacity: f64) {
        self.tokens = (self.tokens + tokens).min(capacity.max(self.tokens));
    }

    /// Notes that the store throttles. It then has no room, however quickly it answers.
    pub fn on_throttling(&mut self) {
        self.tokens = 0.0;
    }

    /// Notes that a race was slow. Its extra bytes may have filled the link.
    pub fn on_slow_race(&mut self) {
        self.tokens -= self.spare() / 2.0;
        self.earned_race_bytes /= 2;
    }

    /// Whether a request that was last `sent` then may be repeated `now`. If so, that is charged.
    pub fn take(&mut self, delays_writes: bool, sent: Instant, now: Instant) -> bool {
        let is_overtaken = self.quick_sent > Some(sent);
        let tokens = if delays_writes { self.tokens } else { self.spare() };
        let is_paid = tokens >= 1.0 && (is_overtaken || self.blind_repeats() < MAX_BLIND);
        let is_free = self.last_repeat.is_none_or(|last| now - last >= FREE_INTERVAL);
        if is_paid || is_free {
            self.tokens -= f64::from(is_paid);
            self.last_repeat = Some(now);
            if !is_overtaken {
                self.blind = Some((self.blind_repeats().saturating_add(1), now));
            }
        }
        is_paid || is_free
    }

    fn blind_repeats(&self) -> u32 {
        self.blind.map_or(0, |(count, _)| count)
    }

    /// Whether requests may be sent in advance, before any is late.
    pub fn has_room(&self) -> bool {
        self.spare() > 0.0 && self.blind_repeats() <= MAX_BLIND
    }

    /// The bytes that the extra requests of one race may carry.
    pub fn race_bytes(&self) -> usize {
        self.earned_race_bytes.min((self.spare() * BYTES_PER_TOKEN) as usize)
    }

    fn spare(&self) -> f64 {
        (self.tokens - RESERVED_TOKENS).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// The repeats in ten seconds, if each millisecond has a request that wants one. `answer` tells the
    /// budget what becomes of a request, given when it was sent and whether it was repeated.
    fn repeats(mut answer: impl FnMut(&mut RepeatBudget, Instant, bool)) -> usize {
        let (mut budget, start) = (RepeatBudget::new(), Instant::now());
        let is_repeated = |step: &u32| {
            let now = start + STEP * *step;
            let is_repeated = budget.take(true, now, now);
            answer(&mut budget, now, is_repeated);
            is_repeated
        };
        (0..10_000).filter(is_repeated).count()
    }

    #[test]
    fn a_store_that_answers_nothing_in_time_gets_two_repeats_a_second() {
        assert_eq!(repeats(|_, _, _| ()), 21);
    }

    #[test]
    fn repeats_that_do_not_help_add_a_tenth() {
        let count = repeats(|budget, sent, _| budget.on_timely_answer(sent, 2000.0));
        assert!((1000..1020).contains(&count), "{count}");
    }

    #[test]
    fn repeats_that_win_pay_for_themselves() {
        let count = repeats(|budget, sent, is_repeated| {
            budget.on_timely_answer(sent, 2000.0);
            if is_repeated {
                budget.on_win();
            }
        });
        assert_eq!(count, 10_000);
    }

    #[test]
    fn an_outage_leaves_the_tokens_for_the_requests_that_it_has_lost() {
        let (mut budget, lost) = (RepeatBudget::new(), Instant::now());
        let back = lost + STEP * 10_000;
        assert_eq!((0..10_000).filter(|&ms| budget.take(true, lost, lost + STEP * ms)).count(), 21);
        assert!(!budget.has_room());
        budget.on_quick_answer(back);
        assert_eq!((0..99).filter(|_| budget.take(true, lost, back)).count(), 10);
    }

    #[test]
    fn only_timely_answers_let_a_race_carry_bytes() {
        let mut budget = RepeatBudget::new();
        budget.on_win();
        assert_eq!(budget.race_bytes(), 0);
        (0..10).for_each(|_| budget.on_timely_answer(Instant::now(), 0.0));
        assert_eq!(budget.race_bytes(), 10 * RACE_BYTES_PER_ANSWER);
    }

    #[test]
    fn slow_races_halve_the_bytes_of_the_next_and_leave_the_reserve() {
        let (mut budget, now) = (RepeatBudget::new(), Instant::now());
        (0..300).for_each(|_| budget.on_timely_answer(now, 0.0));
        assert_eq!(budget.race_bytes(), MAX_RACE_BYTES);
        (0..5).for_each(|_| budget.on_slow_race());
        assert!(budget.race_bytes() < 84_000);
        assert!(budget.take(true, now, now) && budget.take(true, now, now));
    }
}
