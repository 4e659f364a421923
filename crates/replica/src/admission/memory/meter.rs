//! Memory accounting for one read.
//!
//! A read starts with a reservation of its expected size, and calls [`charge`] as it meets rows and
//! large blocks. If the reservation cannot grow, the read does not wait while it holds memory,
//! because that could deadlock. The read is cancelled, and starts again once it has a reservation
//! twice as large.
//!
//! Memory that is needed only on the way to the answer, such as a row's old versions, is [`Held`]
//! instead. It needs room too, but says nothing about whether the answer is too large.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use tokio::time::Instant;

use super::{AnswerBudget, Priority, Reservation};
use crate::Error;
use crate::admission::context::ReadContext;

/// Tokio's cooperative budget is 128 units for each poll, so a task yields after about 8 MiB of
/// rows.
const BYTES_PER_COOP_UNIT: usize = 64 << 10;

/// The memory that a read expects to need, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryEstimate {
    /// The fixed memory that the read uses until it ends, without calling [`charge`].
    pub buffers: usize,
    /// An estimate of the sum of the read's calls to [`charge`].
    pub expected: usize,
    /// The read fails as too large once its charges exceed this. A background read can be split,
    /// so what it holds counts too.
    pub max: usize,
    pub priority: Priority,
}

/// The memory that one read has reserved and charged.
pub(crate) struct Meter {
    estimate: MemoryEstimate,
    reservation: Reservation,
    /// The bytes that `reservation` covers, or that a stopped read has asked it to cover.
    reserved: usize,
    charged: usize,
    /// The bytes of every [`Held`].
    held: usize,
    /// The part of `held` that a read of fewer rows would need too.
    buffered: usize,
    stopped: bool,
}

/// What a read has returned.
pub(crate) struct Finished<T> {
    pub value: T,
    /// Covers the memory that the read charged.
    pub memory: Reservation,
    /// Whether the read had to wait for the bucket.
    pub has_fetched: bool,
}

/// Counts `bytes` against the read that this task is running, if it is running one. If this returns
/// false, the read should allocate nothing more: whatever it returns is discarded.
#[must_use]
pub(crate) fn charge(bytes: usize) -> bool {
    ReadContext::with(|context| context.meter.as_mut().is_none_or(|meter| meter.charge(bytes)))
        .unwrap_or(true)
}

/// As [`charge`], but it never returns if there is no room. The read is then dropped.
pub(crate) async fn charge_or_stop(bytes: usize) {
    if !charge(bytes) {
        pending().await
    }
    cooperate(bytes).await;
}

/// As [`charge_or_stop`], in place of all earlier charges.
pub(crate) async fn set_charge_or_stop(bytes: usize) {
    with_meter(|meter| meter.charged = bytes);
    charge_or_stop(0).await;
}

/// Takes back `bytes` of earlier charges, whose memory is free again.
pub(crate) fn refund(bytes: usize) {
    with_meter(|meter| meter.charged = meter.charged.saturating_sub(bytes));
}

/// Memory that a read uses until this is dropped, and that is no part of its answer.
#[must_use]
pub(crate) struct Held {
    bytes: usize,
    buffered: usize,
}

impl Held {
    /// Counts the memory until the read ends.
    pub fn until_read_ends(self) {
        std::mem::forget(self);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        with_meter(|meter| {
            meter.held = meter.held.saturating_sub(self.bytes);
            meter.buffered = meter.buffered.saturating_sub(self.buffered);
        });
    }
}

/// As [`charge_or_stop`], for memory that is no part of the answer.
pub(crate) async fn hold_or_stop(bytes: usize) -> Held {
    with_meter(|meter| meter.held += bytes);
    let held = Held { bytes, buffered: 0 };
    charge_or_stop(0).await;
    cooperate(bytes).await;
    held
}

/// As [`hold_or_stop`], for memory that a read of fewer rows would need too. It never makes a read
/// too large.
pub(crate) async fn buffer_or_stop(bytes: usize) -> Held {
    with_meter(|meter| (meter.held, meter.buffered) = (meter.held + bytes, meter.buffered + bytes));
    let held = Held { bytes, buffered: bytes };
    charge_or_stop(0).await;
    held
}

/// Makes room for `bytes` more, which the read will charge later. A read that would run out of room
/// then stops before its requests, and not after them.
pub(crate) async fn reserve_or_stop(bytes: usize) {
    with_meter(|meter| meter.make_room(bytes));
    charge_or_stop(0).await;
}

/// Changes the meter of the read that this task is running. A stopped meter keeps its figures,
/// since they decide what happens next.
fn with_meter(change: impl FnOnce(&mut Meter)) {
    ReadContext::with(|context| context.meter.as_mut().filter(|it| !it.stopped).map(change));
}

/// Counts the work on `bytes` of rows against this task's cooperative budget, and yields once the
/// budget is used up. The task's other futures then stop too, at their next request.
pub(crate) async fn cooperate(bytes: usize) {
    for _ in 0..bytes / BYTES_PER_COOP_UNIT {
        tokio::task::consume_budget().await;
    }
}

impl Meter {
    pub fn priority(&self) -> Priority {
        self.estimate.priority
    }

    /// Whether a charge has found no room.
    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    fn is_too_large(&self) -> bool {
        let held = if self.priority() == Priority::Background { self.held } else { 0 };
        self.charged + held.saturating_sub(self.buffered) > self.estimate.max
    }

    fn charge(&mut self, bytes: usize) -> bool {
        self.charged += bytes;
        self.make_room(0);
        !self.stopped
    }

    fn make_room(&mut self, extra: usize) {
        let rows = self.charged + self.held.saturating_sub(self.buffered);
        if self.priority() == Priority::ShortScan && rows > self.reservation.budget.max_small {
            (self.estimate.priority, self.reservation.priority) =
                (Priority::Request, Priority::Request);
        }
        let needed = self.estimate.buffers + self.charged + self.held + extra;
        self.stopped = self.stopped
            || self.is_too_large()
            || (needed > self.reserved && !self.reservation.resize(needed));
        self.reserved = self.reserved.max(needed);
    }
}

impl AnswerBudget {
    /// Runs `read` in a [`ReadContext`]. With an `estimate`, the read runs within the budget.
    pub(crate) async fn run<T, F: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        mut estimate: Option<MemoryEstimate>,
        deadline: Instant,
        read: impl Fn() -> F,
    ) -> Result<Finished<T>, Error> {
        let mut reserved = estimate.map_or(0, |estimate| estimate.buffers + estimate.expected);
        let mut has_fetched = false;
        loop {
            let mut meter = None;
            if let Some(estimate) = estimate {
                let reservation = self.reserve(reserved, estimate.priority, deadline).await?;
                meter = Some(Meter {
                    estimate,
                    reservation,
                    reserved,
                    charged: 0,
                    held: 0,
                    buffered: 0,
                    stopped: false,
                });
            }
            let (result, context) = ReadContext::new(meter).run(pin!(read())).await;
            has_fetched |= context.has_fetched;
            let mut memory = self.empty(Priority::Request);
            if context.meter.as_ref().is_some_and(Meter::is_too_large) {
                return Err(Error::TooLarge);
            }
            // A short scan may have turned out to have large rows.
            estimate = context.meter.as_ref().map(|meter| meter.estimate);
            if let Some(Meter { estimate, reservation, reserved: asked, charged, held, .. }) =
                context.meter
            {
                (memory, reserved) =
                    (reservation, asked.max(estimate.buffers + 2 * (charged + held)));
                let _shrinks_unless_stopped = result.is_some() && memory.resize(charged);
            }
            if let Some(result) = result {
                return Ok(Finished { value: result?, memory, has_fetched });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MIB: usize = 1 << 20;
    const ESTIMATE: MemoryEstimate =
        MemoryEstimate { buffers: 0, expected: MIB, max: 100 * MIB, priority: Priority::Request };

    async fn read(
        budget: &Arc<AnswerBudget>,
        mebibytes: usize,
        held: &Cell<usize>,
    ) -> Result<(), Error> {
        struct Held<'a>(&'a Cell<usize>);
        impl Drop for Held<'_> {
            fn drop(&mut self) {
                self.0.update(|held| held - 1);
            }
        }
        let grow = || async {
            let mut rows = Vec::new();
            for _ in 0..mebibytes {
                charge_or_stop(MIB).await;
                held.update(|held| held + 1);
                rows.push(Held(held));
                assert!(held.get() <= mebibytes.max(64), "{} MiB are held", held.get());
                sleep(Duration::from_millis(1)).await;
            }
            Ok(())
        };
        budget.run(Some(ESTIMATE), Instant::now() + Duration::from_secs(5), grow).await.map(drop)
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_exceed_their_estimate_all_finish_within_the_budget() {
        let (budget, held) = (AnswerBudget::new(64 << 20), Cell::new(0));
        let results = join_all((0..20).map(|_| read(&budget, 30, &held))).await;
        assert_eq!(results, vec![Ok(()); 20]);
        assert_eq!(budget.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_for_memory_does_not_make_reads_fetch_their_rows_twice() {
        let (budget, fetches) = (AnswerBudget::new(64 << 20), Cell::new(0));
        let large_row = || async {
            charge_or_stop(MIB).await;
            fetches.update(|fetches| fetches + 1);
            sleep(Duration::from_millis(20)).await;
            charge_or_stop(2 * MIB).await;
            Ok(())
        };
        let (estimate, deadline) =
            (MemoryEstimate { expected: 0, ..ESTIMATE }, Instant::now() + Duration::from_secs(5));
        let read = async |_| budget.run(Some(estimate), deadline, large_row).await.map(drop);
        let results = tokio::task::unconstrained(join_all((0..1000).map(read))).await;
        assert_eq!(results, vec![Ok(()); 1000]);
        // Only those that filled the budget before there was a queue may have to start again.
        assert!(fetches.get() <= 1064, "{} fetches", fetches.get());
    }

    #[tokio::test]
    async fn a_read_that_never_waits_still_lets_other_tasks_run() {
        let mut read = pin!(async {
            for _ in 0..100 {
                charge_or_stop(MIB).await;
            }
        });
        let mut turns = 0;
        poll_fn(|context| {
            turns += 1;
            read.as_mut().poll(context)
        })
        .await;
        assert!(turns >= 10, "it took {turns} turns");
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_may_exceed_the_budget_but_not_its_own_maximum() {
        let (budget, held) = (AnswerBudget::new(64 << 20), Cell::new(0));
        assert_eq!(read(&budget, 100, &held).await, Ok(()));
        assert_eq!(read(&budget, 101, &held).await, Err(Error::TooLarge));
    }
}
