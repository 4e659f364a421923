//! Admission control by memory: a budget for the answers in progress.
//!
//! Every read, scan, digest and watch takes a [`Reservation`] from one [`AnswerBudget`]. The
//! reservation travels with the answer, so a server can keep it until the client has the last byte.
//!
//! Small requests are protected from large ones in two ways:
//!
//! - A reservation of up to [`MAX_UNCOUNTED`] bytes is always granted. The number of requests
//!   bounds these.
//! - A quarter of the budget is kept for small reservations, such as a page of 100 ordinary rows.
//!   Such a page may need blocks of many tides, and so be no small reservation. It may still use that
//!   quarter, as long as it leaves some for those that are.
//!
//! No reservation counts as more than seven eighths of the rest. So no legal answer is too large to
//! be sent, and only one at a time can exceed the budget.
//!
//! A watch keeps its backlog of keys while it waits for memory for their rows. So backlogs have a
//! pool of their own, beside the budget, and can never take the memory that they wait for.
//!
//! `fair_pool` shares each of these parts among tokens.
//!
//! The size of an answer is not known in advance. `meter` measures it while the read runs.

mod fair_pool;
mod meter;
mod pool;
mod turns;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use self::fair_pool::{FairPool, FairShare};
pub(crate) use self::meter::{
    Held, MemoryEstimate, Meter, buffer_or_stop, charge, charge_or_stop, cooperate, hold_or_stop,
    refund, reserve_or_stop, set_charge_or_stop,
};
use crate::{Caller, Error};

/// Reservations of up to this many bytes are not counted.
const MAX_UNCOUNTED: usize = 32 << 10;
/// A reservation is small if it is at most this fraction of the budget.
const SMALL_DIVISOR: usize = 64;
/// A reservation of up to this many bytes is small too, if two of them fit in the quarter for small
/// reservations.
const MIN_SMALL_LIMIT: usize = 1 << 20;
/// The backlogs of all watches may take this fraction of the budget, in addition to it.
const BACKLOGS_DIVISOR: usize = 8;
/// How long a request waits for memory before it fails as overloaded.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a short scan that waits looks for room in the part kept for small answers.
const SHORT_SCAN_RETRY: Duration = Duration::from_millis(20);
/// How long the budget counts as exhausted after a request has failed to get memory.
const EXHAUSTED_DURATION: Duration = Duration::from_secs(2);

/// Which part of the budget a read may use, and whose fetches go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A client waits for this answer. If it is small, it may use the part kept for small ones.
    Request,
    /// As [`Self::Request`], for a page of few rows. While its rows are small, it may use most of the
    /// part kept for small answers, however many blocks of tides it holds.
    ShortScan,
    /// Work for a watch, which can make its reads smaller. It never uses the part kept for small
    /// answers.
    Background,
    /// The keys that a watch has yet to deliver. They use only the pool for backlogs.
    Backlog,
}

/// The memory that all answers in progress share.
#[derive(Debug)]
pub struct AnswerBudget {
    small: Arc<FairPool>,
    general: Arc<FairPool>,
    backlogs: Arc<FairPool>,
    max_small: usize,
    last_refusal: Mutex<Option<Instant>>,
}

/// A part of the [`AnswerBudget`]. It is released when dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: Arc<AnswerBudget>,
    priority: Priority,
    caller: Option<Caller>,
    held: Option<FairShare>,
}

impl AnswerBudget {
    pub(crate) fn new(bytes: u64) -> Arc<Self> {
        let bytes = usize::try_from(bytes).unwrap_or(usize::MAX);
        Arc::new(Self {
            small: FairPool::new(bytes / 4),
            general: FairPool::new(bytes / 4 * 3),
            backlogs: FairPool::new(bytes / BACKLOGS_DIVISOR),
            max_small: (bytes / SMALL_DIVISOR).max(MIN_SMALL_LIMIT.min(bytes / 8)),
            last_refusal: Mutex::new(None),
        })
    }

    /// The bytes that are reserved now.
    pub fn used(&self) -> usize {
        self.small.used() + self.general.used() + self.backlogs.used()
    }

    /// Whether a request has just failed for lack of memory.
    pub fn is_exhausted(&self) -> bool {
        self.last_refusal.lock().is_some_and(|at| at.elapsed() < EXHAUSTED_DURATION)
    }

    /// Whether the part that is kept for small reservations is running out.
    pub fn is_reserve_low(&self) -> bool {
        self.small.is_crowded()
    }

    /// A reservation of no bytes, to be resized later.
    pub(crate) fn empty(self: &Arc<Self>, priority: Priority) -> Reservation {
        Reservation { budget: self.clone(), priority, caller: Caller::current(), held: None }
    }

    /// Reserves `bytes`. Waits in a FIFO queue, not beyond `deadline`, and for at most
    /// [`WAIT_TIMEOUT`] unless it waits for the turns of other tokens.
    pub(crate) async fn reserve(
        self: &Arc<Self>,
        bytes: usize,
        priority: Priority,
        deadline: Instant,
    ) -> Result<Reservation, Error> {
        let mut reservation = self.empty(priority);
        if reservation.resize(bytes) {
            return Ok(reservation);
        }
        // Boxed, so that a read which does not wait does not carry the state of the wait.
        reservation.held = Some(Box::pin(self.wait_until(bytes, priority, deadline)).await?);
        Ok(reservation)
    }

    async fn wait_until(
        &self,
        bytes: usize,
        priority: Priority,
        deadline: Instant,
    ) -> Result<FairShare, Error> {
        let pool = if self.is_small(bytes, priority) { &self.small } else { &self.general };
        let keeps_its_place = pool.waits_for_other_tokens(Caller::current(), bytes);
        let mut share = pin!(self.wait_for(pool, bytes, priority));
        loop {
            let until = deadline.min(Instant::now() + WAIT_TIMEOUT);
            if let Ok(share) = timeout_at(until, &mut share).await {
                return Ok(share);
            }
            // This also limits the time that the clients ahead have to read their answers.
            *self.last_refusal.lock() = Some(Instant::now());
            if !keeps_its_place || until == deadline {
                return Err(Error::Overloaded);
            }
        }
    }

    async fn wait_for(&self, pool: &Arc<FairPool>, bytes: usize, priority: Priority) -> FairShare {
        let caller = Caller::current();
        // It does not queue for the small part, where it would keep small requests waiting.
        let spare_room = async {
            loop {
                sleep(SHORT_SCAN_RETRY).await;
                if self.has_spare_room(bytes, 0)
                    && let Some(share) = self.small.try_take(caller, bytes)
                {
                    return share;
                }
            }
        };

        tokio::select! {
            biased;
            share = pool.take(caller, bytes) => share,
            share = spare_room, if priority == Priority::ShortScan => share,
        }
    }

    fn is_small(&self, bytes: usize, priority: Priority) -> bool {
        matches!(priority, Priority::Request | Priority::ShortScan) && bytes <= self.max_small
    }

    /// Whether a short scan that has `held` bytes of the small part may have `bytes` of it.
    fn has_spare_room(&self, bytes: usize, held: usize) -> bool {
        bytes <= held || self.small.used() - held + bytes <= self.small.crowded_above()
    }
}

impl Reservation {
    /// Roughly the bytes that the reservation covers, up to the size of the budget.
    pub fn size(&self) -> usize {
        self.held.as_ref().map_or(0, FairShare::size)
    }

    /// Makes the reservation cover `bytes`, without waiting. Returns false, and changes nothing, if
    /// it would have to grow and there is no room.
    #[must_use]
    pub fn resize(&mut self, bytes: usize) -> bool {
        if bytes <= MAX_UNCOUNTED {
            self.held = None;
            return true;
        }
        let budget = &*self.budget;
        let held =
            self.held.as_ref().filter(|it| it.is_of(&budget.small)).map_or(0, FairShare::size);
        let is_small = budget.is_small(bytes, self.priority)
            || self.priority == Priority::ShortScan && budget.has_spare_room(bytes, held);
        let small = is_small.then_some(&budget.small);
        let first =
            if self.priority == Priority::Backlog { &budget.backlogs } else { &budget.general };
        [Some(first), small].into_iter().flatten().any(|pool| match &mut self.held {
            Some(share) if share.is_of(pool) => share.resize(bytes),
            held => pool.try_take(self.caller, bytes).map(|share| *held = Some(share)).is_some(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    async fn reserve(budget: &Arc<AnswerBudget>, bytes: usize) -> Result<Reservation, Error> {
        budget.reserve(bytes, Priority::Request, Instant::now() + 5 * WAIT_TIMEOUT).await
    }

    #[tokio::test(start_paused = true)]
    async fn large_answers_always_leave_room_for_small_ones() {
        let budget = AnswerBudget::new(64 << 20);
        let mut huge = reserve(&budget, 500 * MIB).await.unwrap();
        assert!(huge.resize(900 * MIB));
        let rest = reserve(&budget, 6 * MIB).await.unwrap();
        let small = reserve(&budget, MIB).await.unwrap();
        assert!(!budget.empty(Priority::Background).resize(MIB));
        assert!(!budget.is_exhausted());

        let began = Instant::now();
        assert_eq!(reserve(&budget, 2 * MIB).await.unwrap_err(), Error::Overloaded);
        assert_eq!(began.elapsed(), WAIT_TIMEOUT);
        assert!(budget.is_exhausted());

        drop((huge, rest, small));
        assert_eq!(budget.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_huge_answer_waits_for_only_one_of_another_token() {
        let (budget, deadline) = (AnswerBudget::new(64 << 20), Instant::now() + 20 * WAIT_TIMEOUT);
        let take = |token, bytes| {
            let caller = Some(Caller { token, must_share: true });
            Caller::run(caller, budget.reserve(bytes, Priority::Request, deadline))
        };
        let first = take(1, 30 * MIB).await.unwrap();
        let hold = async {
            sleep(10 * WAIT_TIMEOUT).await;
            assert!(budget.is_exhausted());
            assert!(take(2, 5 * MIB).await.is_ok(), "the wait must not hold its token's quota");
            drop(first);
        };
        let again = async {
            sleep(WAIT_TIMEOUT * 19 / 2).await;
            take(1, 30 * MIB).await
        };
        let (other, again, ()) = tokio::join!(take(2, 30 * MIB), again, hold);
        assert!(other.is_ok() && again.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_budget_leaves_room_for_small_answers_too() {
        for (budget, small) in [(MIB, MIB / 8), (8 * MIB, MIB)] {
            let budget = AnswerBudget::new(budget as u64);
            let _huge = reserve(&budget, 500 * MIB).await.unwrap();
            let _both =
                [reserve(&budget, small).await, reserve(&budget, small).await].map(Result::unwrap);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_request_gets_what_another_gives_back() {
        let budget = AnswerBudget::new(64 << 20);
        let mut first = reserve(&budget, 40 * MIB).await.unwrap();
        let shrink = async {
            tokio::time::sleep(WAIT_TIMEOUT / 2).await;
            let mut new = budget.empty(Priority::Request);
            assert!(!new.resize(2 * MIB), "a new request must not overtake a waiting one");
            assert!(first.resize(41 * MIB), "a running one may, or its work would be lost");
            assert!(first.resize(10 * MIB));
        };
        let (second, ()) = tokio::join!(reserve(&budget, 30 * MIB), shrink);
        assert!(second.is_ok());
        assert_eq!(budget.used(), 40 * MIB);
    }
}
