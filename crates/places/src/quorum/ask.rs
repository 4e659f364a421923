//! Sending one request to the places of a quorum, and waiting for every answer but that of one
//! silent place (rule Q2 in `docs/protocol.md`).
//!
//! A request that is unanswered when the call returns goes on in the background. A PUT so reaches
//! the third place, and any request still shows whether its place is silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Kind, Place, Quorum, Subset};

/// The last place is late this long after the others have answered, besides its own round trip and
/// the time that they took.
const LATE_MARGIN: Duration = Duration::from_millis(300);
/// A promise gets this much longer. Each conflict costs it two more round trips, and a vote is large.
/// A place that is wrongly left out may be the only one that has not forgotten the last manifest.
const PROMISE_MARGIN: Duration = Duration::from_millis(2500);
/// A place that has [begun to answer](Place::note_progress) gets this much more. It is slower than the
/// others because it has the object, and it may be the only one that has.
const PROGRESS_MARGIN: Duration = Duration::from_millis(2500);
/// The most that the others' time adds. More is probably a pause of this process.
const MAX_COUNTED_TIME: Duration = Duration::from_secs(2);
/// A place that was not asked at first is asked once the others have taken this much longer than a
/// round trip.
const HEDGE_MARGIN: Duration = Duration::from_millis(300);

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
    pub(super) fn replace(&mut self, index: usize, answer: T) {
        self.0[index] = Some(answer);
    }

    /// How many answers `match`.
    pub fn count(&self, matches: impl Fn(&T) -> bool) -> usize {
        self.iter().filter(|(_, answer)| matches(answer)).count()
    }

    /// Whether every place has answered.
    pub fn is_complete(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }
}

impl Quorum {
    /// Sends `request` to every place. Returns the answers of all, or of all but one that is silent.
    /// Fails if two places do.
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
        let is_stored = |answers: &Answers<()>| answers.iter().count() >= Self::MAJORITY;
        self.ask_until(kind, request, is_stored).await.map(drop)
    }

    /// As [`Self::ask_until`], but asks only the places in `first`, or the nearest that make two.
    /// The rest are a hedge, for when those fail, are slow, or give answers that do not `suffice`.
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
        let mut round = Round::new(self.clone(), kind);
        let mut order = self.nearest(kind);
        order.sort_by_cached_key(|it| (it.is_silent(kind), !first.contains(it.index())));
        let mut farthest = Duration::ZERO;
        for (rank, &place) in order.iter().enumerate() {
            let is_silent = place.is_silent(kind);
            if rank < Self::MAJORITY || !is_silent && first.contains(place.index()) {
                farthest = farthest.max(place.distance());
                round.send(place, &request);
            } else if is_silent && place.take_trial(kind) {
                round.send(place, &request);
            }
        }
        let hedge_at = Instant::now() + farthest + HEDGE_MARGIN;
        let mut answers = Answers(self.places().iter().map(|_| None).collect());
        let mut first_error = None::<Error>;
        while !suffice(&answers) && !round.is_complete() {
            let held_back = order.iter().find(|it| round.states[it.index()] == State::HeldBack);
            let needs_hedge = first_error.is_some() || round.count(State::Waiting) == 0;
            let hedge = held_back.map(|&place| async move {
                if !needs_hedge {
                    sleep_until(hedge_at).await;
                }
                place
            });
            tokio::select! {
                biased;
                Some(event) = round.next() => match event {
                    Event::Answer(index, answer) => answers.0[index] = Some(answer),
                    Event::Failure(error) if error.is_fatal() => return Err(error),
                    Event::Failure(error) => match first_error {
                        Some(earlier) => return Err(more_telling(earlier, error)),
                        None => first_error = Some(error),
                    },
                    Event::Late => {}
                },
                Some(place) = OptionFuture::from(hedge) => round.send(place, &request),
            }
        }
        if !round.requests.is_empty() {
            self.env().spawn_detached(async move { while round.next().await.is_some() {} });
        }
        Ok(answers)
    }
}

/// Of two places' errors, one that may pass, since one more answer is enough.
fn more_telling(one: Error, other: Error) -> Error {
    if matches!(one, Error::Unreachable(_)) { one } else { other }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    HeldBack,
    Waiting,
    Answered,
    /// The request has failed, or is late.
    Failed,
}

enum Event<T> {
    Answer(usize, T),
    Failure(Error),
    Late,
}

/// One request to each place. It tells the places which of them are silent.
struct Round<T> {
    quorum: Quorum,
    kind: Kind,
    began: Instant,
    states: Vec<State>,
    /// Whether each place that was asked has begun to answer.
    progress: Vec<(usize, Arc<AtomicBool>)>,
    requests: FuturesUnordered<BoxFuture<'static, (usize, Result<T>)>>,
    /// Ends when the last place is late, and gives its index.
    lateness: Option<BoxFuture<'static, usize>>,
}

impl<T: Send + 'static> Round<T> {
    fn new(quorum: Quorum, kind: Kind) -> Self {
        let (began, states) = (Instant::now(), vec![State::HeldBack; quorum.places().len()]);
        let (progress, requests) = Default::default();
        Self { quorum, kind, began, states, progress, requests, lateness: None }
    }

    fn send<F>(&mut self, place: &Place, request: impl Fn(Place) -> F)
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (index, in_flight) = (place.index(), place.count_in_flight(self.kind));
        self.states[index] = State::Waiting;
        let (place, has_progress) = place.for_one_request();
        self.progress.push((index, has_progress));
        let answer = request(place).map(move |result| {
            drop(in_flight);
            (index, result)
        });
        self.requests.push(answer.boxed());
        self.judge_last();
    }

    fn count(&self, state: State) -> usize {
        self.states.iter().filter(|&&it| it == state).count()
    }

    /// The one place that has not answered, if all others have.
    fn last(&self) -> Option<&Place> {
        let index = self.states.iter().position(|&it| it != State::Answered)?;
        (self.count(State::Answered) + 1 == self.states.len()).then(|| &self.quorum.places()[index])
    }

    /// Whether no further answer is to be waited for.
    fn is_complete(&self) -> bool {
        let is_excused =
            |last: &Place| self.states[last.index()] == State::Failed || last.is_silent(self.kind);
        self.count(State::Answered) == self.states.len() || self.last().is_some_and(is_excused)
    }

    /// The next event, or `None` if no request is in flight. Safe to cancel.
    async fn next(&mut self) -> Option<Event<T>> {
        let (index, event) = tokio::select! {
            biased;
            next = self.requests.next() => match next? {
                (index, Ok(answer)) => (index, Event::Answer(index, answer)),
                (index, Err(error)) => (index, Event::Failure(error)),
            },
            Some(index) = OptionFuture::from(self.lateness.as_mut()) => (index, Event::Late),
        };
        self.lateness = None;
        if self.states[index] == State::Waiting {
            let is_answer = matches!(event, Event::Answer(..));
            self.states[index] = if is_answer { State::Answered } else { State::Failed };
            if is_answer {
                self.quorum.places()[index].note_answer(self.kind);
            }
            self.judge_last();
        }
        Some(event)
    }

    /// Once all other places have answered, the last is silent if it has failed, or becomes late.
    fn judge_last(&mut self) {
        let Some(last) = self.last() else { return };
        let (index, took) = (last.index(), self.began.elapsed().min(MAX_COUNTED_TIME));
        match self.states[index] {
            State::Failed => last.note_failure(self.kind, self.began),
            State::Waiting => {
                let margin = if self.kind == Kind::Promise { PROMISE_MARGIN } else { LATE_MARGIN };
                let half = (margin + last.distance() + took) / 2;
                let has_progress = self.progress.iter().find(|it| it.0 == index).cloned();
                // A pause of this process can use up only one of the two halves.
                let late = sleep(half).then(move |()| async move {
                    sleep(half).await;
                    if has_progress.is_some_and(|it| it.1.load(Ordering::Relaxed)) {
                        sleep(PROGRESS_MARGIN).await;
                    }
                    index
                });
                self.lateness = Some(late.boxed());
            }
            State::HeldBack | State::Answered => {}
        }
    }
}
