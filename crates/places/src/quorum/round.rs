//! One request to each place of a quorum, and what its outcome shows of the last place to answer: that it is
//! [silent](super::place), or [down](super::outage).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::lateness::{Transfer, until_late, until_overdue};
use super::outage::{DOWN_AFTER, Outage};
use super::place::MAX_DISTANCE;
use super::{Kind, Place, Quorum};

/// A request that fails after this long, and before it is late, may have timed out in a pause of this
/// process.
const MIN_PAUSE: Duration = Duration::from_secs(3);

/// The requests that were unanswered when the answers sufficed.
#[must_use = "dropping it cancels the requests"]
pub struct Rest<T>(pub(super) Round<T>);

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
                Event::Timer => {}
            }
        }
    }

    /// The answer of `last`, which is asked again after each failure, or `None` once it is down. Safe to
    /// cancel.
    pub async fn answer_unless_down<F>(
        &mut self,
        last: &Place,
        request: impl Fn(Place) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (kind, round) = (self.0.kind, &mut self.0);
        let answer = async {
            while !round.has_found_down(last) {
                if round.requests.is_empty() {
                    let retry_at = round.outage.map(|it| last.outages().next_retry(kind, it));
                    OptionFuture::from(retry_at.map(sleep_until)).await;
                    round.send(last, &request);
                }
                if let Some(Event::Answer(_, answer)) = round.next().await {
                    return Some(answer);
                }
            }
            None
        };
        tokio::select! {
            biased;
            () = last.outages().until_down(kind) => None,
            answer = answer => answer,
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    HeldBack,
    Waiting,
    Answered,
    /// The request is late, and still in flight.
    Late,
    /// It has been so for long enough to make its place down.
    Overdue,
    Failed,
    /// It has failed, perhaps only because this process was paused.
    TimedOut,
}

pub(super) enum Event<T> {
    Answer(usize, T),
    Failure(usize, Error),
    /// The last place has become late or overdue.
    Timer,
}

/// One request to each place. It tells the places which of them are silent or down.
pub(super) struct Round<T> {
    quorum: Quorum,
    kind: Kind,
    began: Instant,
    first_answer: Option<Instant>,
    last_failure: Instant,
    states: Vec<State>,
    /// Those of each request that was sent, with the index of its place.
    transfers: Vec<(usize, Arc<Transfer>)>,
    requests: FuturesUnordered<BoxFuture<'static, (usize, Result<T>)>>,
    /// Ends when the last place is late, or then overdue, and gives its index.
    timer: Option<BoxFuture<'static, usize>>,
    /// What these requests alone show of the last place. It may fail only for their key.
    outage: Option<Outage>,
}

impl<T: Send + 'static> Round<T> {
    pub fn new(quorum: Quorum, kind: Kind) -> Self {
        let (began, states) = (Instant::now(), vec![State::HeldBack; quorum.places().len()]);
        let (transfers, requests) = Default::default();
        let (first_answer, timer, outage) = (None, None, None);
        Self {
            quorum,
            kind,
            began,
            first_answer,
            last_failure: began,
            states,
            transfers,
            requests,
            timer,
            outage,
        }
    }

    pub fn send<F>(&mut self, place: &Place, request: impl Fn(Place) -> F)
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

    pub fn state(&self, place: &Place) -> State {
        self.states[place.index()]
    }

    pub fn count(&self, state: State) -> usize {
        self.states.iter().filter(|&&it| it == state).count()
    }

    /// The one place that has not answered, if all others have.
    fn last(&self) -> Option<&Place> {
        let index = self.states.iter().position(|&it| it != State::Answered)?;
        (self.count(State::Answered) + 1 == self.states.len()).then(|| &self.quorum.places()[index])
    }

    /// Whether no further answer is to be waited for.
    pub fn is_complete(&self) -> bool {
        let is_excused = |last: &Place| {
            matches!(self.state(last), State::Late | State::Overdue | State::Failed)
                || !self.kind.is_final() && last.is_silent(self.kind)
        };
        self.count(State::Answered) == self.states.len() || self.last().is_some_and(is_excused)
    }

    /// An unsound place fails by its own fault, and has nothing that the others could have forgotten too.
    fn has_found_down(&self, last: &Place) -> bool {
        self.outage.is_some_and(|it| it.has_lasted() || last.is_unsound())
    }

    /// The next event, or `None` if no request is in flight. Safe to cancel.
    pub async fn next(&mut self) -> Option<Event<T>> {
        let (index, event) = tokio::select! {
            biased;
            next = self.requests.next() => match next? {
                (index, Ok(answer)) => (index, Event::Answer(index, answer)),
                (index, Err(error)) => (index, Event::Failure(index, error)),
            },
            Some(index) = OptionFuture::from(self.timer.as_mut()) => (index, Event::Timer),
        };
        self.timer = None;
        let place = &self.quorum.places()[index];
        match (self.states[index], &event) {
            (State::Waiting, _) => self.end_wait(index, &event),
            (State::Late, Event::Answer(..)) => place.note_slow_answer(self.kind),
            (State::Late, Event::Timer) => {
                self.states[index] = State::Overdue;
                self.note_outage(index, Outage::of_last(DOWN_AFTER));
            }
            (_, Event::Failure(..)) => self.note_outage(index, Outage::at(Instant::now())),
            _ => {}
        }
        Some(event)
    }

    fn end_wait(&mut self, index: usize, event: &Event<T>) {
        let is_first = self.transfers.iter().filter(|it| it.0 == index).count() == 1;
        self.states[index] = match event {
            Event::Answer(..) => State::Answered,
            Event::Failure(..) if is_first && self.began.elapsed() > MIN_PAUSE => State::TimedOut,
            Event::Failure(..) => State::Failed,
            Event::Timer => State::Late,
        };
        if self.states[index] == State::Failed {
            self.last_failure = Instant::now();
        }
        if self.states[index] == State::Answered {
            self.first_answer.get_or_insert_with(Instant::now);
            self.quorum.places()[index].note_answer(self.kind);
        }
        self.judge_last();
    }

    /// Notes a `new` outage of the last place, at `index`. That of a failure has no duration, since its request
    /// may have spent the time in a pause of this process.
    fn note_outage(&mut self, index: usize, new: Outage) {
        let place = &self.quorum.places()[index];
        self.outage = Some(self.outage.map_or(new, |old| old.joined(new)));
        // The same bucket may be a sound place of the next list.
        if !place.is_unsound() {
            place.outages().note(self.kind, new);
        }
    }

    /// Once all other places have answered, the last is silent if it has failed, or becomes late.
    fn judge_last(&mut self) {
        let Some(last) = self.last() else { return };
        let index = last.index();
        let transfer = || {
            let (_, transfer) =
                self.transfers.iter().rfind(|it| it.0 == index).expect("it was asked");
            transfer.clone()
        };
        match self.states[index] {
            State::Failed => {
                last.note_failure(self.kind, self.began);
                // If the others' answers took longer than any round trip, this process's link may have failed.
                let earliest = Instant::now().checked_sub(MAX_DISTANCE).unwrap_or(self.began);
                self.note_outage(index, Outage::at(self.last_failure.max(earliest)));
            }
            State::TimedOut => self.states[index] = State::HeldBack,
            State::Waiting => {
                let late = until_late(last, self.kind, self.began.elapsed(), transfer());
                self.timer = Some(late.map(move |()| index).boxed());
            }
            State::Late => {
                last.note_failure(self.kind, self.began);
                // If no place answered sooner, this process or its link may have held the requests up.
                let held_up_until = self.first_answer.and_then(|it| it.checked_sub(MAX_DISTANCE));
                let overdue = until_overdue(transfer(), held_up_until);
                self.timer = Some(overdue.map(move |()| index).boxed());
            }
            State::HeldBack | State::Answered | State::Overdue => {}
        }
    }
}
