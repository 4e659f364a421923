//! Bounds on the store's clock, from the `Date` header of its answers.
//!
//! This is Cristian's algorithm. The store read its clock between a request and the answer, so a
//! late answer gives wider bounds, and never wrong ones. `Date` has whole seconds, but the
//! intersection of many answers' bounds is about as narrow as a round trip.
//!
//! HTTP does not say how `Date` is rounded, and Amazon S3 rounds that of a success up. The bounds are
//! on the clock that gives these dates when it is rounded down, so the true time may be up to
//! [`DATE_ROUNDING_MS`] before them.
//!
//! A bound that is too late can delete rows, so neither this machine's timer nor one answer is
//! trusted to raise it by much. The lower bound never passes the second of the newest date, and a
//! jump forward counts only once every answer has shown it for a few seconds.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use metrics::Gauge;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::missed_time::MissedTime;
use super::repeated_date::RepeatedDate;
use crate::Env;
use crate::timing::{DATE_ROUNDING_MS, MAX_TIMER_DRIFT, surely_elapsed};

/// An answer that is further ahead of the bounds shows a jump, or has a wrong date.
const MAX_CORRECTION_MS: u64 = 1000;
/// A jump forward is believed once the dates that agree with it span this much.
const JUMP_CONFIRMATION_MS: u64 = 3000;
/// A replica that takes writes has had a recent answer. So if its bounds are wider than this, its
/// timer has jumped, and the upper one excuses no wall clock.
const MAX_WIDTH_MS: u64 = 5000;

/// What the store's answers have shown of its clock. Clones share their state.
#[derive(Clone)]
pub struct StoreClock {
    state: Arc<Mutex<Option<State>>>,
    repeated: Arc<Mutex<Option<RepeatedDate>>>,
    missed: Arc<Mutex<MissedTime>>,
    env: Env,
    skew: Gauge,
}

impl StoreClock {
    /// A clock for a store that has not answered yet. A metric reports the skew of the wall clock
    /// of `env` against it.
    pub fn new(env: Env) -> Self {
        let skew = metrics::gauge!("tidemark_clock_skew_seconds");
        Self { state: Arc::default(), repeated: Arc::default(), missed: Arc::default(), env, skew }
    }

    /// Records the answer to a request that was sent at `sent`, by [`Env::timer`]. Its `Date` is
    /// `seconds` since 1970.
    pub fn observe(&self, sent: Instant, seconds: u64) {
        let mut state = self.state.lock();
        let (now, wall_clock_ms) = (self.env.timer(), self.env.wall_clock_ms());
        let answer = Bounds::of_answer(sent, now, seconds, wall_clock_ms);
        let new = state.map_or(State::believing(answer), |old| old.after(answer, now));
        *state = Some(new);
        RepeatedDate::record(&mut self.repeated.lock(), answer.date_ms, new.believed.date_ms);
        self.missed.lock().record(answer.date_ms, (sent, answer.wall_ms), (now, wall_clock_ms));
        drop(state);

        let bounds = with_either_rounding(new.range_ms(now));
        let nearest_ms = wall_clock_ms.max(*bounds.start()).min(*bounds.end());
        self.skew.set((wall_clock_ms as f64 - nearest_ms as f64) / 1000.0);
    }

    /// The lower and upper bounds on the store's clock now, or `None` until an answer has had a
    /// date.
    pub(super) fn now_ms(&self) -> Option<RangeInclusive<u64>> {
        self.state.lock().map(|state| with_either_rounding(state.range_ms(self.env.timer())))
    }

    /// See [`crate::Bucket::store_date_ms`].
    pub(super) fn date_ms(&self) -> Option<u64> {
        self.repeated.lock().map(|repeated| repeated.date_ms)
    }

    /// The time that only this clock has counted.
    pub(super) fn missed_time(&self) -> MutexGuard<'_, MissedTime> {
        self.missed.lock()
    }

    /// See [`crate::Bucket::corrected_time_ms`].
    pub(super) fn correct(&self, wall_ms: u64, date_in_tide_ms: u64) -> Option<u64> {
        let (mut state, now) = ((*self.state.lock())?, self.env.timer());
        // The gatherer is a second witness for a jump, as after a suspension of this machine. It
        // confirms no more than its own date, since the jump may be one wrong answer.
        if let Some((from_ms, mut jumped)) = state.jump
            && date_in_tide_ms > state.believed.latest_ms(now)
        {
            if jumped.date_ms < from_ms && date_in_tide_ms < jumped.earliest_ms(now) {
                jumped.earliest = (date_in_tide_ms, now);
            }
            state = State::believing(jumped);
        }
        let (earliest_ms, latest_ms) = state.range_ms(now).into_inner();
        // A tide cannot come from the future. If the wall clock agrees with its date, then this
        // machine's answers are the ones with wrong dates, as behind a gateway with a clock of its own.
        let by_tide =
            with_either_rounding(date_in_tide_ms..=date_in_tide_ms.saturating_add(MAX_WIDTH_MS));
        if latest_ms < *by_tide.start() && by_tide.contains(&wall_ms) {
            return Some(wall_ms);
        }
        // While the dates have jumped, the lower bound may be old although answers are recent.
        let reached_ms = earliest_ms.max(state.during_jump_ms(now, wall_ms).unwrap_or(0));
        let possible = with_either_rounding(earliest_ms..=latest_ms.min(reached_ms + MAX_WIDTH_MS));
        Some(if possible.contains(&wall_ms) { wall_ms } else { earliest_ms })
    }
}

fn with_either_rounding(bounds_ms: RangeInclusive<u64>) -> RangeInclusive<u64> {
    bounds_ms.start().saturating_sub(DATE_ROUNDING_MS)..=*bounds_ms.end()
}

impl fmt::Debug for StoreClock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("StoreClock").field(&self.now_ms()).finish()
    }
}

#[derive(Clone, Copy)]
struct State {
    believed: Bounds,
    /// Bounds that are far ahead of `believed`, and the date from which they replace it. The first
    /// answer that agrees with `believed` discards them.
    jump: Option<(u64, Bounds)>,
}

impl State {
    fn believing(believed: Bounds) -> Self {
        Self { believed, jump: None }
    }

    fn after(self, answer: Bounds, now: Instant) -> Self {
        if let Some(believed) = self.believed.followed_by(answer, now) {
            // One date that is too early may be the wrong one, so the next answer can undo it.
            let has_fallen = believed.date_ms + MAX_CORRECTION_MS < self.believed.date_ms;
            let jump = has_fallen.then_some((self.believed.date_ms, self.believed));
            return Self { believed, jump };
        }
        let continued =
            self.jump.and_then(|(from_ms, it)| Some((from_ms, it.followed_by(answer, now)?)));
        // The time since the first date of a jump is added to the last believed date. An answer
        // that was overtaken may be older than that date, so it cannot be the first.
        let is_newer = answer.latest.1 >= self.believed.sure.1;
        let restarted = is_newer.then_some((answer.date_ms + JUMP_CONFIRMATION_MS, answer));
        match continued.filter(|(from_ms, it)| it.date_ms + JUMP_CONFIRMATION_MS >= *from_ms) {
            Some((from_ms, bounds)) if bounds.date_ms >= from_ms => Self::believing(bounds),
            jump => Self { jump: jump.or(restarted).or(self.jump), ..self },
        }
    }

    /// While the dates have jumped and are not believed yet, the store's time by this machine's timer
    /// and wall clock. This is no bound, since both may be wrong.
    fn during_jump_ms(&self, now: Instant, wall_ms: u64) -> Option<u64> {
        let Self { believed, jump } = *self;
        // A wall clock that has been set back says nothing about the time that has passed.
        let passed_ms = wall_ms.checked_sub(believed.wall_ms);
        let date_ms = jump?.1.date_ms.min(passed_ms.map_or(u64::MAX, |it| believed.date_ms + it));
        Some(believed.earliest_ms(now).min(date_ms + 1000))
    }

    fn range_ms(&self, now: Instant) -> RangeInclusive<u64> {
        // Dates that have jumped are not believed yet, so they show only how much time has passed.
        // The time that has surely passed also covers the gap before the first of them.
        let date_ms = self.jump.map_or(self.believed.date_ms, |(from_ms, jumped)| {
            let by_dates_ms = (jumped.date_ms + JUMP_CONFIRMATION_MS).saturating_sub(from_ms);
            let reached_ms = self.believed.sure_ms(now).max(self.believed.date_ms + by_dates_ms);
            jumped.date_ms.min(reached_ms)
        });
        let earliest_ms = self.believed.earliest_ms(now).min(date_ms + 1000);
        earliest_ms..=self.believed.latest_ms(now)
    }
}

/// The lower bound runs slow and the upper bound fast, to allow for this machine's timer.
#[derive(Clone, Copy)]
struct Bounds {
    /// A time in milliseconds, and an instant at which the store's clock had reached that time.
    earliest: (u64, Instant),
    /// A time in milliseconds, and an instant at which the store's clock had not passed that time.
    latest: (u64, Instant),
    /// The same as `earliest`, at the last answer, but true even if the timer is wrong.
    sure: (u64, Instant),
    /// The highest date of the answers.
    date_ms: u64,
    /// This machine's wall clock when the last answer's request was sent.
    wall_ms: u64,
}

impl Bounds {
    fn of_answer(sent: Instant, answered: Instant, seconds: u64, wall_ms: u64) -> Self {
        let date_ms = seconds * 1000;
        let wall_ms = wall_ms.saturating_sub((answered - sent).as_millis() as u64);
        let earliest = (date_ms, answered);
        Self { earliest, latest: (date_ms + 1000, sent), sure: earliest, date_ms, wall_ms }
    }

    fn sure_ms(&self, now: Instant) -> u64 {
        let (ms, at) = self.sure;
        ms + surely_elapsed(now - at).as_millis() as u64
    }

    fn earliest_ms(&self, now: Instant) -> u64 {
        let (ms, at) = self.earliest;
        ms + (now - at).mul_f64(1.0 - MAX_TIMER_DRIFT).as_millis() as u64
    }

    fn latest_ms(&self, now: Instant) -> u64 {
        let (ms, at) = self.latest;
        ms + (now - at).div_f64(1.0 - MAX_TIMER_DRIFT).as_millis() as u64
    }

    /// The bounds after `answer`, or `None` if it is far ahead of them. Any other answer that
    /// contradicts them replaces them.
    fn followed_by(self, answer: Self, now: Instant) -> Option<Self> {
        if answer.earliest_ms(now) > self.latest_ms(now) + MAX_CORRECTION_MS {
            return None;
        }
        let both = Self {
            earliest: std::cmp::max_by_key(self, answer, |it| it.earliest_ms(now)).earliest,
            latest: std::cmp::min_by_key(self, answer, |it| it.latest_ms(now)).latest,
            sure: (self.sure_ms(now).max(answer.date_ms), now),
            date_ms: self.date_ms.max(answer.date_ms),
            wall_ms: answer.wall_ms,
        };
        Some(if both.earliest_ms(now) <= both.latest_ms(now) { both } else { answer })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// A store whose clock showed `start_ms` when it was created.
    struct Store {
        start_ms: u64,
        began: Instant,
    }

    impl Store {
        fn new(start_ms: u64) -> Self {
            Self { start_ms, began: Instant::now() }
        }

        fn now_ms(&self) -> u64 {
            self.start_ms + self.began.elapsed().as_millis() as u64
        }

        /// Answers a request with the given delay in each direction. Returns the width of the
        /// bounds.
        async fn answer(&self, clock: &StoreClock, there_ms: u64, back_ms: u64) -> u64 {
            let sent = Instant::now();
            sleep(Duration::from_millis(there_ms)).await;
            let seconds = self.now_ms() / 1000;
            sleep(Duration::from_millis(back_ms)).await;
            clock.observe(sent, seconds);
            // This store rounds down.
            let (earliest_ms, latest_ms) = clock.now_ms().unwrap().into_inner();
            let bounds = earliest_ms + DATE_ROUNDING_MS..=latest_ms;
            assert!(bounds.contains(&self.now_ms()), "{} is not in {bounds:?}", self.now_ms());
            bounds.end() - bounds.start()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_is_late_either_way_gives_true_bounds() {
        for (there_ms, back_ms) in [(8_000, 0), (0, 8_000)] {
            let clock = StoreClock::new(Env::system(0));
            Store::new(1_000_500).answer(&clock, there_ms, back_ms).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_answers_narrow_the_bounds_and_a_late_one_does_not_widen_them() {
        let (store, clock) = (Store::new(1_000_500), StoreClock::new(Env::system(0)));
        for _ in 0..100 {
            store.answer(&clock, 20, 20).await;
        }
        assert!(store.answer(&clock, 20, 20).await < 150);
        // The lower bound needs a recent date, so another answer comes just before the late one.
        let other = sleep(Duration::from_millis(3_950)).then(|()| store.answer(&clock, 20, 20));
        assert!(tokio::join!(store.answer(&clock, 2_000, 2_000), other).0 < 250);
    }

    #[tokio::test(start_paused = true)]
    async fn the_bounds_follow_a_jump_forward_after_some_seconds_and_one_back_at_once() {
        let clock = StoreClock::new(Env::system(0));
        assert!(Store::new(1_000_000).answer(&clock, 20, 20).await < 1_100);
        let ahead = Store::new(9_000_000);
        for _ in 0..30 {
            clock.observe(Instant::now(), ahead.now_ms() / 1000);
            assert!(*clock.now_ms().unwrap().end() < 2_000_000);
            sleep(Duration::from_millis(100)).await;
        }
        assert!(ahead.answer(&clock, 20, 20).await < 1_100);
        assert!(Store::new(1_000_000).answer(&clock, 20, 20).await < 1_100);
    }

    #[tokio::test(start_paused = true)]
    async fn wrong_dates_between_correct_ones_move_neither_bound() {
        let (store, clock) = (Store::new(1_000_500), StoreClock::new(Env::system(0)));
        for _ in 0..100 {
            store.answer(&clock, 50, 50).await;
            clock.observe(Instant::now(), store.now_ms() / 1000 + 86_400);
            assert!(clock.now_ms().unwrap().contains(&store.now_ms()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_late_answer_a_wrong_date_lets_a_doubled_timer_add_only_a_second() {
        let (clock, sent) = (StoreClock::new(Env::system(0)), Instant::now());
        sleep(Duration::from_secs(6)).await;
        clock.observe(sent, 1_000);
        clock.observe(Instant::now(), 1_055);
        sleep(Duration::from_millis(2 * 1_900)).await;
        assert!(*clock.now_ms().unwrap().start() + DATE_ROUNDING_MS <= 1_001_900 + 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wrong_date_that_was_overtaken_does_not_count_a_second_twice() {
        let (clock, sent) = (StoreClock::new(Env::system(0)), Instant::now());
        sleep(Duration::from_millis(100)).await;
        clock.observe(Instant::now(), 1_000);
        clock.observe(sent, 999 + 55);
        clock.observe(Instant::now(), 1_000 + 55);
        sleep(Duration::from_millis(2 * 1_000)).await;
        clock.observe(Instant::now(), 1_001 + 55);
        sleep(Duration::from_millis(2 * 400)).await;
        assert!(*clock.now_ms().unwrap().start() + DATE_ROUNDING_MS <= 1_001_400 + 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn time_passes_during_a_jump_although_the_wall_clock_has_been_set_back() {
        let clock = StoreClock::new(Env::system(0));
        clock.observe(Instant::now(), 1_000);
        clock.state.lock().as_mut().unwrap().believed.wall_ms += 86_400_000;
        sleep(Duration::from_secs(9)).await;
        clock.observe(Instant::now(), 1_009 + 55);
        assert_eq!(clock.correct(1_009_000, 0), Some(1_009_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_wall_clock_outside_the_bounds_gives_way_to_the_lower_one() {
        let clock = StoreClock::new(Env::system(0));
        clock.observe(Instant::now(), 1_000);
        let corrected = [5, 1_000_700, 1_001_500].map(|wall_ms| clock.correct(wall_ms, 0).unwrap());
        assert_eq!(corrected, [1_000_000, 1_000_700, 1_000_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_date_in_a_tide_decides_between_dates_that_disagree() {
        for dates in [[1_000, 2_000], [2_000, 1_000]] {
            let clock = StoreClock::new(Env::system(0));
            dates.into_iter().for_each(|date| clock.observe(Instant::now(), date));
            for date_ms in [1_000_000, 2_000_000] {
                assert_eq!(clock.correct(0, date_ms), Some(date_ms));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_tide_and_the_wall_clock_together_overrule_dates_that_are_always_behind() {
        let clock = StoreClock::new(Env::system(0));
        clock.observe(Instant::now(), 940);
        let corrected = [1_000_700, 2_000_000].map(|ms| clock.correct(ms, 1_000_000).unwrap());
        assert_eq!(corrected, [1_000_700, 940_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_date_in_a_tide_confirms_no_later_one() {
        let clock = StoreClock::new(Env::system(0));
        [5, 1_000, 1_600].into_iter().for_each(|date| clock.observe(Instant::now(), date));
        let corrected = [0, 1_000_700, 1_600_000].map(|ms| clock.correct(ms, 1_000_000).unwrap());
        assert_eq!(corrected, [1_000_000, 1_000_700, 1_000_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_answer_undoes_a_date_that_was_too_early() {
        let (store, clock) = (Store::new(1_000_500), StoreClock::new(Env::system(0)));
        store.answer(&clock, 50, 50).await;
        clock.observe(Instant::now(), 5);
        store.answer(&clock, 50, 50).await;
    }

    #[tokio::test(start_paused = true)]
    async fn the_timer_alone_does_not_carry_the_lower_bound_past_the_second_of_the_last_date() {
        let clock = StoreClock::new(Env::system(0));
        clock.observe(Instant::now(), 1_000);
        sleep(Duration::from_secs(86_400)).await;
        assert_eq!(*clock.now_ms().unwrap().start() + DATE_ROUNDING_MS, 1_001_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_right_wall_clock_is_believed_however_the_dates_are_rounded() {
        for rounds_up in [|_| false, |_| true, |answer| answer % 3 == 0] {
            let (store, clock) = (Store::new(1_000_500), StoreClock::new(Env::system(0)));
            for answer in 0..200 {
                clock.observe(Instant::now(), store.now_ms() / 1000 + u64::from(rounds_up(answer)));
                sleep(Duration::from_millis(70)).await;
                assert_eq!(clock.correct(store.now_ms(), 0), Some(store.now_ms()));
            }
        }
    }
}
