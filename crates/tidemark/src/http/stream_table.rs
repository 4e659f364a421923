//! The memory that `h2` keeps for the streams of connections that have shown a token.
//!
//! `h2` has a table of streams for each connection. It holds the open ones, those whose last frames
//! wait for the socket, and those that the server has reset lately. That table never shrinks, so a
//! connection is charged for its largest size until it closes. Connections that may write have a
//! budget of their own, so that readers cannot get them closed.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::{Budget, Permit};

/// How long `h2` remembers a stream that the server has reset.
pub const RESET_LIFETIME: Duration = Duration::from_secs(5);
/// The most such streams that it remembers for one connection.
pub const MAX_RESETS: usize = 4096;
/// The entries for which a connection is not charged. Each takes about 1 KiB.
const FREE_ENTRIES: usize = 32;

/// What to do with a connection whose table has grown.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Keep,
    /// The budget is running out. A client that reconnects frees its table and loses nothing.
    AskToClose,
    Close,
}

/// An upper estimate of the size of one connection's table.
pub struct StreamTable {
    budget: Budget,
    permit: Permit,
    largest: usize,
    /// The size that `permit` covers.
    paid: usize,
    /// The streams that have ended since the socket last took all that `h2` had for it.
    unflushed: usize,
    resets: VecDeque<Instant>,
    /// The most streams that `h2` keeps open or unflushed.
    max_streams: usize,
}

impl StreamTable {
    /// All connections share `budget`, which counts entries.
    pub fn new(budget: Budget, max_streams: usize) -> Self {
        let (permit, resets) = (budget.empty(), VecDeque::new());
        let (largest, paid) = (FREE_ENTRIES, FREE_ENTRIES);
        Self { budget, permit, largest, paid, unflushed: 0, resets, max_streams }
    }

    /// Makes `budget` pay for the whole table, from the next charge on.
    pub fn move_to(&mut self, budget: &Budget) {
        if !self.permit.is_of(budget) {
            (self.budget, self.permit, self.paid) = (budget.clone(), budget.empty(), FREE_ENTRIES);
        }
    }

    /// Records that the server is done with a stream.
    pub fn end_stream(&mut self, is_reset: bool) {
        self.unflushed += 1;
        if is_reset {
            if self.resets.len() == MAX_RESETS {
                self.resets.pop_front();
            }
            self.resets.push_back(Instant::now());
        }
    }

    /// Charges for the table, now that `open` streams are being answered.
    pub fn charge(&mut self, open: usize, is_flushed: bool) -> Verdict {
        if is_flushed {
            self.unflushed = 0;
        }
        while self.resets.front().is_some_and(|at| at.elapsed() > RESET_LIFETIME) {
            self.resets.pop_front();
        }
        let size = (open + self.unflushed).min(self.max_streams) + self.resets.len();
        self.largest = self.largest.max(size);
        if self.largest <= self.paid {
            return Verdict::Keep;
        } else if !self.permit.grow(self.largest - self.paid) {
            return Verdict::Close;
        }
        self.paid = self.largest;
        let is_running_out = self.budget.used() > self.budget.limit() / 4 * 3;
        if is_running_out { Verdict::AskToClose } else { Verdict::Keep }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_table_is_charged_for_its_largest_size_until_it_is_dropped() {
        let budget = Budget::new(400);
        let [mut first, mut second] = [(); 2].map(|()| StreamTable::new(budget.clone(), 2048));
        for _ in 0..10 {
            (0..100).for_each(|_| first.end_stream(true));
            assert_eq!((first.charge(FREE_ENTRIES, true), budget.used()), (Verdict::Keep, 100));
            tokio::time::sleep(2 * RESET_LIFETIME).await;
        }
        assert_eq!((first.charge(0, true), budget.used()), (Verdict::Keep, 100));

        (0..250).for_each(|_| second.end_stream(false));
        assert_eq!(second.charge(FREE_ENTRIES, false), Verdict::AskToClose);
        assert_eq!(second.charge(400, true), Verdict::Close);
        drop((first, second));
        assert_eq!(budget.used(), 0);
    }
}
