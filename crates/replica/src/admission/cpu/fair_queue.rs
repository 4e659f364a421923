//! A queue in which clients take turns, so that one client's backlog does not delay another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;

/// Who has sent a request. Tokens take turns, and so do the connections of one token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Requester {
    /// Tells the request's token from the server's other tokens.
    pub token: u64,
    /// Tells its connection from the others.
    pub connection: u64,
}

/// The waiters of one connection in order of arrival, each with the clock at its arrival.
type Waiters = VecDeque<(Duration, oneshot::Sender<()>)>;

#[derive(Default)]
pub(super) struct FairQueue {
    tokens: RoundRobin<RoundRobin<Waiters>>,
    /// How many waiters arrived at each time.
    arrivals: BTreeMap<Duration, usize>,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub fn push(&mut self, from: Requester, clock: Duration) -> oneshot::Receiver<()> {
        let (sender, turn) = oneshot::channel();
        self.tokens.join(from.token, clock).join(from.connection, clock).push_back((clock, sender));
        *self.arrivals.entry(clock).or_default() += 1;
        turn
    }

    /// Lets up to `count` waiters begin, and returns how many did. Cancelled ones take no turn.
    pub fn release(&mut self, count: usize, clock: Duration) -> usize {
        let waiters = std::iter::from_fn(|| self.pop(clock));
        waiters.filter_map(|sender| sender.send(()).ok()).take(count).count()
    }

    fn pop(&mut self, clock: Duration) -> Option<oneshot::Sender<()>> {
        let (arrived, sender) = self.tokens.serve(clock, |connections| {
            let first = connections.serve(clock, |it| (it.pop_front(), !it.is_empty()));
            (first, !connections.order.is_empty())
        })?;
        let count = self.arrivals.get_mut(&arrived).expect("each waiter is counted");
        *count -= 1;
        if *count == 0 {
            self.arrivals.remove(&arrived);
        }
        Some(sender)
    }

    /// When the oldest waiter arrived.
    pub fn oldest(&self) -> Option<Duration> {
        self.arrivals.keys().next().copied()
    }

    /// The start of the longest wait that a new request `from` this client would have to sit out:
    /// that of a token, of one of its token's connections, or of a request on its own connection.
    pub fn oldest_ahead_of(&self, from: Requester) -> Option<Duration> {
        let connections = self.tokens.members.get(&from.token);
        let own = connections.and_then(|it| Some(it.members.get(&from.connection)?.front()?.0));
        let waits = [self.tokens.next_since(), connections.and_then(RoundRobin::next_since), own];
        waits.into_iter().flatten().min()
    }
}

#[derive(Default)]
struct RoundRobin<T> {
    /// The keys of `members` in the order of their turns, each with the time since which it waits.
    order: VecDeque<(u64, Duration)>,
    members: BTreeMap<u64, T>,
}

impl<T: Default> RoundRobin<T> {
    fn join(&mut self, key: u64, clock: Duration) -> &mut T {
        self.members.entry(key).or_insert_with(|| {
            self.order.push_back((key, clock));
            T::default()
        })
    }

    /// Gives the next member its turn. `take` also returns whether the member needs another.
    fn serve<U>(
        &mut self,
        clock: Duration,
        take: impl FnOnce(&mut T) -> (Option<U>, bool),
    ) -> Option<U> {
        let (key, _) = self.order.pop_front()?;
        let (taken, has_more) = take(self.members.get_mut(&key).expect("each key has a member"));
        if has_more {
            self.order.push_back((key, clock));
        } else {
            self.members.remove(&key);
        }
        taken
    }

    fn next_since(&self) -> Option<Duration> {
        self.order.front().map(|&(_, since)| since)
    }
}
