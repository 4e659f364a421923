//! A queue in which clients take turns, so that one client's backlog does not delay another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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

#[derive(Default)]
pub(super) struct FairQueue {
    waiters: BTreeMap<Ticket, oneshot::Sender<()>>,
    /// The waiters whose turn came too late in its round. They go first.
    postponed: BTreeSet<Ticket>,
    /// The tickets of each connection of each token. Some of their waiters have been refused.
    tokens: RoundRobin<RoundRobin<VecDeque<Ticket>>>,
    tickets_issued: u64,
}

/// Tickets sort in order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    arrived: Duration,
    number: u64,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// The receiver fails if the waiter is refused.
    pub fn push(&mut self, from: Requester, clock: Duration) -> oneshot::Receiver<()> {
        let (ticket, turn) = self.add_waiter(clock);
        self.tokens.join(from.token).join(from.connection).push_back(ticket);
        turn
    }

    /// As [`Self::push`], for a waiter that could not use its turn.
    pub fn postpone(&mut self, arrived: Duration) -> oneshot::Receiver<()> {
        let (ticket, turn) = self.add_waiter(arrived);
        self.postponed.insert(ticket);
        turn
    }

    fn add_waiter(&mut self, arrived: Duration) -> (Ticket, oneshot::Receiver<()>) {
        let (sender, turn) = oneshot::channel();
        self.tickets_issued += 1;
        let ticket = Ticket { arrived, number: self.tickets_issued };
        self.waiters.insert(ticket, sender);
        (ticket, turn)
    }

    /// Lets up to `count` waiters begin, and returns how many did. Cancelled ones take no turn.
    pub fn release(&mut self, count: usize) -> usize {
        let waiters = std::iter::from_fn(|| self.next_turn()).flatten();
        waiters.filter_map(|sender| sender.send(()).ok()).take(count).count()
    }

    /// Gives the next connection its turn, if there is one. It may have no waiter left.
    fn next_turn(&mut self) -> Option<Option<oneshot::Sender<()>>> {
        if let Some(ticket) = self.postponed.pop_first() {
            return Some(self.waiters.remove(&ticket));
        }
        self.tokens.serve(|connections| {
            let first = connections.serve(|tickets| {
                let waiter = std::iter::from_fn(|| tickets.pop_front())
                    .find_map(|ticket| self.waiters.remove(&ticket));
                (waiter, !tickets.is_empty())
            });
            (first.flatten(), !connections.order.is_empty())
        })
    }

    /// When the oldest waiter arrived.
    pub fn oldest(&self) -> Option<Duration> {
        self.waiters.keys().next().map(|ticket| ticket.arrived)
    }

    pub fn refuse_oldest(&mut self) {
        self.waiters.pop_first();
    }
}

#[derive(Default)]
struct RoundRobin<T> {
    /// The keys of `members` in the order of their turns.
    order: VecDeque<u64>,
    members: BTreeMap<u64, T>,
}

impl<T: Default> RoundRobin<T> {
    fn join(&mut self, key: u64) -> &mut T {
        self.members.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            T::default()
        })
    }

    /// Gives the next member its turn. `take` also returns whether the member needs another.
    fn serve<U>(&mut self, take: impl FnOnce(&mut T) -> (U, bool)) -> Option<U> {
        let key = self.order.pop_front()?;
        let (taken, has_more) = take(self.members.get_mut(&key).expect("each key has a member"));
        if has_more {
            self.order.push_back(key);
        } else {
            self.members.remove(&key);
        }
        Some(taken)
    }
}
