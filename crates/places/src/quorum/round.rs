//! One request to each place of a quorum, and what its outcome shows of the last place to answer: that it is
//! [silent](super::place), or [down](super::outage).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tidemark_bucket::{Error, Misses, Result};
use tokio::time::{Instant, sleep_until};

use super::lateness::{Transfer, until_late};
use super::outage::STUCK_AFTER;
use super::overdue::{Sign, signs};
use super::place::MAX_DISTANCE;
use super::{Kind, Place, Quorum};

/// A request that fails after this long, and before it is late, may have timed out in a pause of this
/// process.
const MIN_PAUSE: Duration = Duration::from_secs(3);
/// A request that has failed this often, over [`STUCK_AFTER`], is stuck.
const STUCK_FAILURES: u32 = 3;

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
                    OptionFuture::from(round.next_retry(last).map(sleep_until)).await;
                    round.send(last, &request);
                }
                round.transfer_to(last).attempts.require_retry();
                if let Some(Event::Answer(_, answer)) = round.next().await {
                    return Some(answer);
                }
            }
            None
        };
        tokio::select! {
            biased;
            () = last.outages().until_down(last.bucket(), kind) => None,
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
    /// One of its attempts has had the whole time that a slow place gets.
    Overdue,
    Failed,
    /// It has failed, perhaps only because this process was paused.
    TimedOut,
}

pub(super) enum Event<T> {
    Answer(usize, T),
    Failure(usize, Error),
    /// The last place has become late, or has given a further sign of an outage.
    Timer,
}

/// One request to each place. It tells the places which of them are silent or down.
pub(super) struct Round<T> {
    quorum: Quorum,
    kind: Kind,
    began: Instant,
    first_answer: Option<Instant>,
    /// When a place last answered in time, and when one last failed.
    last_answer: Instant,
    last_failure: Instant,
    states: Vec<State>,
    /// Those of each request that was sent, with the index of its place.
    transfers: Vec<(usize, Arc<Transfer>)>,
    requests: FuturesUnordered<BoxFuture<'static, (usize, Result<T>)>>,
    /// Ends when the last place is late, and gives its index.
    timer: Option<BoxFuture<'static, usize>>,
    /// What its request shows from then on.
    signs: Option<BoxStream<'static, (usize, Sign)>>,
    /// What these requests alone show of the last place.
    outage: Option<Misses>,
    /// When its request first failed by the place's fault, and how often it has.
    failures: Option<(Instant, u32)>,
    /// Whether the place does not serve this request, whatever it does with others.
    is_stuck: bool,
}

impl<T: Send + 'static> Round<T> {
    pub fn new(quorum: Quorum, kind: Kind) -> Self {
        let (began, states) = (Instant::now(), vec![State::HeldBack; quorum.places().len()]);
        let (transfers, requests) = Default::default();
        let (first_answer, timer, signs, outage, failures, is_stuck) = Default::default();
        Self {
            quorum,
            kind,
            began,
            first_answer,
            last_answer: began,
            last_failure: began,
            states,
            transfers,
            requests,
            timer,
            signs,
            outage,
            failures,
            is_stuck,
        }
    }

    pub fn send<F>(&mut self, place: &Place, request: impl Fn(Place) -> F)
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (index, in_flight) = (place.index(), place.count_in_flight(self.kind));
        self.states[index] = State::Waiting;
        let (place, transfer) = place.for_one_request();
        let answer =
            transfer.attempts.watch(transfer.downloads.watch(request(place))).map(move |result| {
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

    fn transfer_to(&self, place: &Place) -> &Arc<Transfer> {
        &self.transfers.iter().rfind(|it| it.0 == place.index()).expect("it was asked").1
    }

    /// An unsound place fails by its own fault, and has nothing that the others could have forgotten too.
    fn has_found_down(&self, last: &Place) -> bool {
        let is_shown = |it| last.outages().is_shown_by(last.bucket(), self.kind, it);
        self.is_stuck || self.outage.is_some_and(|it| is_shown(it) || last.is_unsound())
    }

    /// When to ask `last` again, unless that is at once.
    fn next_retry(&self, last: &Place) -> Option<Instant> {
        let (own, (failed, _)) = self.outage.zip(self.failures)?;
        let times = [failed, self.transfer_to(last).sent];
        Some(last.outages().next_retry(last.bucket(), self.kind, own, times))
    }

    /// The next event, or `None` if no request is in flight. Safe to cancel.
    pub async fn next(&mut self) -> Option<Event<T>> {
        let sign = OptionFuture::from(self.signs.as_mut().map(StreamExt::next));
        let (index, event) = tokio::select! {
            biased;
            next = self.requests.next() => match next? {
                (index, Ok(answer)) => (index, Event::Answer(index, answer)),
                (index, Err(error)) => (index, Event::Failure(index, error)),
            },
            Some(index) = OptionFuture::from(self.timer.as_mut()) => (index, Event::Timer),
            Some(Some((index, sign))) = sign => {
                self.note_sign(index, sign);
                return Some(Event::Timer);
            }
        };
        (self.timer, self.signs) = (None, None);
        if let Event::Failure(..) = event {
            self.last_failure = Instant::now();
        }
        match (self.states[index], &event) {
            (State::Waiting, _) => self.end_wait(index, &event),
            (State::Late, Event::Answer(..)) => {
                self.quorum.places()[index].note_slow_answer(self.kind)
            }
            (_, Event::Failure(..)) => self.note_failed_request(index),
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
        if self.states[index] == State::Answered {
            self.last_answer = Instant::now();
            self.first_answer.get_or_insert(self.last_answer);
            self.quorum.places()[index].note_answer(self.kind);
        }
        self.judge_last();
    }

    fn note_sign(&mut self, index: usize, sign: Sign) {
        match sign {
            Sign::Overdue(misses) => {
                self.states[index] = State::Overdue;
                self.note_outage(index, misses);
            }
            Sign::Failed(misses) => self.note_failures(index, misses),
            Sign::Stuck => self.is_stuck = true,
        }
    }

    /// Notes that the request to the last place, at `index`, has ended in failure.
    fn note_failed_request(&mut self, index: usize) {
        let (transfer, at) = (self.transfer_to(&self.quorum.places()[index]), self.last_failure);
        // A check that it shares with others has failed, or an answer was of no use.
        let whole = Misses { from: at, to: transfer.sent, noticed: at, count: 1, similar: None };
        let misses = transfer.attempts.take_failures();
        let Some(misses) = misses.or((!transfer.attempts.has_failed()).then_some(whole)) else {
            return;
        };
        let (_, count) = self.failures.get_or_insert((at, 0));
        *count += 1;
        self.is_stuck |= *count >= STUCK_FAILURES && self.last_answer.elapsed() >= STUCK_AFTER;
        self.note_failures(index, misses);
    }

    fn note_failures(&mut self, index: usize, misses: Misses) {
        // If the others' answers took longer than any round trip, this process's link may have failed.
        let earliest = self.last_answer.checked_sub(MAX_DISTANCE).unwrap_or(self.began);
        let (from, noticed) = (misses.from.max(earliest), misses.noticed.max(earliest));
        self.note_outage(index, Misses { from, noticed, ..misses });
    }

    /// Notes a `new` outage of the last place, at `index`.
    fn note_outage(&mut self, index: usize, new: Misses) {
        let place = &self.quorum.places()[index];
        let old = self.outage.and_then(|it| place.outages().unheard(place.bucket(), self.kind, it));
        self.outage = Some(old.map_or(new, |old| old.joined(new)));
        // The same bucket may be a sound place of the next list.
        if !place.is_unsound() {
            place.outages().note(place.bucket(), self.kind, new);
        }
    }

    /// Once all other places have answered, the last is silent if it has failed, or becomes late.
    fn judge_last(&mut self) {
        let Some(last) = self.last() else { return };
        let (index, transfer) = (last.index(), || self.transfer_to(last).clone());
        match self.states[index] {
            State::Failed => {
                last.note_failure(self.kind, self.began);
                self.note_failed_request(index);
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
                let signs = signs(last.bucket().clone(), transfer(), held_up_until);
                self.signs = Some(signs.map(move |sign| (index, sign)).fuse().boxed());
            }
            State::HeldBack | State::Answered | State::Overdue => {}
        }
    }
}
