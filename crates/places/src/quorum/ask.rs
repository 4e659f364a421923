//! Sending one request to the places of a quorum, and waiting for every answer but that of one
//! silent place (rule Q2 in `docs/protocol.md`).
//!
//! A request that is unanswered when the call returns goes on in the background. A PUT so reaches
//! the third place, and any request still shows whether its place is silent.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::lateness::{Transfer, until_late};
use super::place::DOWN_AFTER;
use super::{Kind, Place, Quorum, Subset};

/// A place that was not asked at first is asked once the others have taken this much longer than a
/// round trip.
const HEDGE_MARGIN: Duration = Duration::from_millis(250);
/// A second timer follows that one. A process that was short of CPU reads its sockets meanwhile.
const HEDGE_DELAY: Duration = Duration::from_millis(50);
/// A request that fails after this long, and before it is late, may have timed out in a pause of this
/// process.
const MIN_PAUSE: Duration = Duration::from_secs(3);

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
        let mut farthest = Duration::ZERO;
        for (rank, &place) in order.iter().enumerate() {
            let is_silent = place.is_silent(kind);
            let is_wanted = first.contains(place.index()) && (!is_silent || insists(place));
            if rank < self.majority() || is_wanted {
                farthest = farthest.max(place.distance());
                round.send(place, &request);
            } else if is_silent && place.take_trial(kind) {
                round.send(place, &request);
            }
        }
        let hedge_at = Instant::now() + farthest + HEDGE_MARGIN;
        let mut hedge_timer = pin!(
            async {
                sleep_until(hedge_at).await;
                sleep(HEDGE_DELAY).await;
            }
            .fuse()
        );
        let mut answers = Answers(self.places().iter().map(|_| None).collect());
        let mut first_error = None::<(usize, Error)>;
        while !suffice(&answers) && !round.is_complete() {
            let held_back = order.iter().find(|it| round.states[it.index()] == State::HeldBack);
            let needs_hedge = first_error.is_some() || round.count(State::Waiting) == 0;
            let timer = hedge_timer.as_mut();
            let hedge = held_back.map(|&place| async move {
                if !needs_hedge {
                    timer.await;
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
                Event::Late => {}
            }
        }
        Ok((answers, Rest(round)))
    }
}

/// The requests that were unanswered when the answers sufficed.
#[must_use = "dropping it cancels the requests"]
pub struct Rest<T>(Round<T>);

impl<T: Send + 'static> Rest<T> {
    /// Sends `request` to `last`, the one place that was left out, unless that is still in flight.
    pub(super) fn ask<F>(&mut self, last: &Place, request: impl Fn(Place) -> F)
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        if self.0.requests.is_empty() {
            self.0.send(last, request);
        }
    }

    /// That place's answer, however late it is, or `None` if nothing is in flight. Safe to cancel.
    pub(super) async fn answer(&mut self) -> Option<Result<T>> {
        loop {
            match self.0.next().await? {
                Event::Answer(_, answer) => return Some(Ok(answer)),
                Event::Failure(_, error) => return Some(Err(error)),
                Event::Late => {}
            }
        }
    }

    /// Lets them go on in the background. If every place of Q2 comes to answer, `on_complete` gets
    /// the further answers.
    pub fn finish(self, on_complete: impl FnOnce(Vec<T>) + Send + 'static) {
        let Self(mut round) = self;
        let (mut on_complete, mut further) = (Some(on_complete), Vec::new());
        let mut note = move |round: &Round<T>, event| {
            if let Some(Event::Answer(_, answer)) = event {
                further.push(answer);
            }
            if let Some(on_complete) = on_complete.take_if(|_| round.is_complete()) {
                on_complete(std::mem::take(&mut further));
            }
        };
        note(&round, None);
        if !round.requests.is_empty() {
            round.quorum.env().clone().spawn_detached(async move {
                while let event @ Some(_) = round.next().await {
                    note(&round, event);
                }
            });
        }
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
    /// It has failed, perhaps only because this process was paused.
    TimedOut,
}

enum Event<T> {
    Answer(usize, T),
    Failure(usize, Error),
    Late,
}

/// One request to each place. It tells the places which of them are silent.
struct Round<T> {
    quorum: Quorum,
    kind: Kind,
    began: Instant,
    states: Vec<State>,
    /// Those of each request that was sent, with the index of its place.
    transfers: Vec<(usize, Arc<Transfer>)>,
    requests: FuturesUnordered<BoxFuture<'static, (usize, Result<T>)>>,
    /// Ends when the last place is late, and gives its index.
    lateness: Option<BoxFuture<'static, usize>>,
}

impl<T: Send + 'static> Round<T> {
    fn new(quorum: Quorum, kind: Kind) -> Self {
        let (began, states) = (Instant::now(), vec![State::HeldBack; quorum.places().len()]);
        let (transfers, requests) = Default::default();
        Self { quorum, kind, began, states, transfers, requests, lateness: None }
    }

    fn send<F>(&mut self, place: &Place, request: impl Fn(Place) -> F)
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (index, in_flight) = (place.index(), place.count_in_flight(self.kind));
        self.states[index] = State::Waiting;
        let (place, transfer) = place.for_one_request();
        let answer = transfer.downloads.watch(request(place)).map(move |result| {
            drop(in_flight);
            (index, result)
        });
        self.transfers.push((index, transfer));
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
        let is_excused = |last: &Place| {
            self.states[last.index()] == State::Failed
                || !self.kind.is_final() && last.is_silent(self.kind)
        };
        self.count(State::Answered) == self.states.len() || self.last().is_some_and(is_excused)
    }

    /// The next event, or `None` if no request is in flight. Safe to cancel.
    async fn next(&mut self) -> Option<Event<T>> {
        let (index, event) = tokio::select! {
            biased;
            next = self.requests.next() => match next? {
                (index, Ok(answer)) => (index, Event::Answer(index, answer)),
                (index, Err(error)) => (index, Event::Failure(index, error)),
            },
            Some(index) = OptionFuture::from(self.lateness.as_mut()) => (index, Event::Late),
        };
        self.lateness = None;
        if self.states[index] == State::Waiting {
            let is_first = self.transfers.iter().filter(|it| it.0 == index).count() == 1;
            self.states[index] = match event {
                Event::Answer(..) => State::Answered,
                Event::Failure(..) if is_first && self.began.elapsed() > MIN_PAUSE => {
                    State::TimedOut
                }
                Event::Failure(..) | Event::Late => State::Failed,
            };
            if self.states[index] == State::Answered {
                self.quorum.places()[index].note_answer(self.kind);
            }
            self.judge_last();
        } else if matches!(event, Event::Answer(..)) && self.began.elapsed() < DOWN_AFTER {
            self.quorum.places()[index].note_slow_answer(self.kind);
        }
        Some(event)
    }

    /// Once all other places have answered, the last is silent if it has failed, or becomes late.
    fn judge_last(&mut self) {
        let Some(last) = self.last() else { return };
        let index = last.index();
        match self.states[index] {
            State::Failed => last.note_failure(self.kind, self.began),
            State::TimedOut => self.states[index] = State::HeldBack,
            State::Waiting => {
                let (_, transfer) =
                    self.transfers.iter().rfind(|it| it.0 == index).expect("it was asked");
                let late = until_late(last, self.kind, self.began.elapsed(), transfer.clone());
                self.lateness = Some(late.map(move |()| index).boxed());
            }
            State::HeldBack | State::Answered => {}
        }
    }
}
