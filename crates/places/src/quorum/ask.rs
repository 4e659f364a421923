//! Sending one request to the places of a quorum, and waiting for every answer but that of one
//! silent place (rule Q2 in `docs/protocol.md`).
//!
//! A request that is unanswered when the call returns goes on in the background. A PUT so reaches
//! the third place, and any request still shows whether its place is silent.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{FusedFuture, OptionFuture};
use tidemark_bucket::timing::REPEAT_POLL_INTERVAL;
use tidemark_bucket::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::round::{Event, Rest, Round, State};
use super::{Kind, Place, Quorum, Subset};

/// The answers to one request, by the index of each place.
#[derive(Debug)]
pub struct Answers<T>(Vec<Option<T>>);

impl<T> Answers<T> {
    /// The answer of the place at `index`, if it has given one.
    pub fn get(&self, index: usize) -> Option<&T> {
        self.0[index].as_ref()
    }

    /// Each answer, with the index of its place.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.0.iter().enumerate().filter_map(|(index, answer)| Some((index, answer.as_ref()?)))
    }

    /// As [`Self::iter`], by value.
    pub fn into_pairs(self) -> impl Iterator<Item = (usize, T)> {
        self.0.into_iter().enumerate().filter_map(|(index, answer)| Some((index, answer?)))
    }

    /// Puts a later `answer` of the place at `index` in place of its last.
    pub fn replace(&mut self, index: usize, answer: T) {
        self.0[index] = Some(answer);
    }

    /// How many answers `match`.
    pub fn count(&self, matches: impl Fn(&T) -> bool) -> usize {
        self.iter().filter(|(_, answer)| matches(answer)).count()
    }

    /// The places that have answered.
    pub fn heard(&self) -> Subset {
        self.iter().map(|(index, _)| index).collect()
    }

    /// The index of the first place that has not answered.
    pub fn unheard(&self) -> Option<usize> {
        self.0.iter().position(Option::is_none)
    }

    /// How many places are a majority of those that could answer.
    pub fn majority(&self) -> usize {
        super::majority(self.0.len())
    }

    /// Whether a majority of the places has answered.
    pub fn are_majority(&self) -> bool {
        self.iter().count() >= self.majority()
    }

    /// Whether every place has answered.
    pub fn is_complete(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }
}

impl Quorum {
    /// Sends `request` to every place. Returns the answers of all, or of all but one that is silent.
    /// Fails if two places do. These answers show no absence: see [`Self::ask_for_absence`].
    ///
    /// An error makes its place silent. So `request` must return damage as an answer.
    pub async fn ask_all<T, F>(
        &self,
        kind: Kind,
        request: impl Fn(Place) -> F,
    ) -> Result<Answers<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.ask_until(kind, request, |_| false).await
    }

    /// As [`Self::ask_all`], but returns as soon as the answers so far `suffice`.
    pub async fn ask_until<T, F>(
        &self,
        kind: Kind,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<Answers<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.ask_first(kind, Subset::ALL, request, suffice).await
    }

    /// Sends `request` to every place, and returns once it has succeeded in two (rule Q1).
    pub async fn store_in_two<F>(&self, kind: Kind, request: impl Fn(Place) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.ask_until(kind, request, Answers::are_majority).await.map(drop)
    }

    /// As [`Self::ask_until`], but asks only the places in `first`, or the nearest that make two.
    /// The rest are a hedge, for when those fail, or give answers that do not `suffice`. They are also
    /// asked when those are late, as far as the budget in `repeats` allows.
    pub async fn ask_first<T, F>(
        &self,
        kind: Kind,
        first: Subset,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<Answers<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (answers, rest) = self.ask_with_rest(kind, first, request, suffice).await?;
        rest.finish(drop);
        Ok(answers)
    }

    /// As [`Self::ask_first`], for a caller that also has a use for the later answers.
    pub async fn ask_with_rest<T, F>(
        &self,
        kind: Kind,
        first: Subset,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<(Answers<T>, Rest<T>)>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.ask_insisting(kind, first, |_| kind.is_final(), request, suffice).await
    }

    /// As [`Self::ask_with_rest`]. A silent place in `first` is asked too if the caller `insists`.
    pub(super) async fn ask_insisting<T, F>(
        &self,
        kind: Kind,
        first: Subset,
        insists: impl Fn(&Place) -> bool,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<(Answers<T>, Rest<T>)>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut round = Round::new(self.clone(), kind);
        let mut order = self.nearest(kind);
        order.sort_by_cached_key(|it| (it.is_silent(kind), !first.contains(it.index())));
        let mut late_after = Duration::ZERO;
        for (rank, &place) in order.iter().enumerate() {
            let is_silent = place.is_silent(kind);
            let is_wanted = first.contains(place.index()) && (!is_silent || insists(place));
            if rank < self.majority() || is_wanted {
                late_after = late_after.max(place.late_after());
                round.send(place, &request);
            } else if is_silent && place.take_trial(kind) {
                round.send(place, &request);
            }
        }
        // A process that was short of CPU reads its sockets between these two timers.
        let hedge_at = Instant::now() + late_after.saturating_sub(REPEAT_POLL_INTERVAL);
        let mut hedge_timer = pin!(
            async {
                sleep_until(hedge_at).await;
                sleep(REPEAT_POLL_INTERVAL).await;
            }
            .fuse()
        );
        let mut answers = Answers(self.places().iter().map(|_| None).collect());
        let mut first_error = None::<(usize, Error)>;
        while !suffice(&answers) && !round.is_complete() {
            let held_back = order.iter().find(|it| round.state(it) == State::HeldBack);
            let needs_hedge = first_error.is_some() || round.count(State::Waiting) == 0;
            let timer = hedge_timer.as_mut();
            let awaited = order.iter().filter(|it| round.state(it) == State::Waiting);
            let awaited = Subset::from_iter(awaited.map(|it| it.index()));
            let hedge = held_back.map(|&place| async move {
                if !needs_hedge {
                    if !timer.is_terminated() {
                        timer.await;
                    }
                    self.until_may_ask(place, kind, awaited).await;
                }
                place
            });
            let event = tokio::select! {
                biased;
                Some(event) = round.next() => event,
                Some(place) = OptionFuture::from(hedge) => {
                    round.send(place, &request);
                    continue;
                }
            };
            match event {
                Event::Answer(index, answer) => answers.0[index] = Some(answer),
                Event::Failure(_, error) if error.is_fatal() => return Err(error),
                // A place that has timed out is asked again, and may so fail twice.
                Event::Failure(index, error) => match first_error {
                    Some((other, earlier)) if other != index => {
                        return Err(more_telling(earlier, error));
                    }
                    _ => first_error = Some((index, error)),
                },
                Event::Timer => {}
            }
        }
        Ok((answers, Rest(round)))
    }
}

/// Of two places' errors, one that may pass, since one more answer is enough.
fn more_telling(one: Error, other: Error) -> Error {
    if matches!(one, Error::Unreachable(_)) { one } else { other }
}
