//! Stamping: the moment at which a write gets its place in the own log and its causal past.
//!
//! Every condition of a write is checked under the same hold of the lock as its stamp (rules W2
//! and W3 in `docs/protocol.md`).

use std::time::Duration;

use tidemark_crdt::{Batch, CommitMode, Dot, Op, Position, RowKey, Timestamp};
use tokio::time::Instant;

use crate::drain::drain;
use crate::rows::check_existence;
use crate::shared::Shared;
use crate::state::{Arrival, Awaited, ClockReadings, Drained, Overtaken, Stamped, State};
use crate::{Error, RequestOptions};

/// A write that is not stamped yet, without its operations.
pub(crate) struct WriteRequest<'a, F> {
    pub(super) options: &'a RequestOptions,
    pub(super) arrival: Arrival,
    pub(crate) deadline: Instant,
    /// The rows that must exist.
    required: Vec<RowKey>,
    /// Returns whether the client has disconnected.
    abandoned: F,
}

impl<'a, F> WriteRequest<'a, F> {
    pub(super) fn new(
        batch: &Batch,
        if_exists: bool,
        options: &'a RequestOptions,
        arrival: Arrival,
        abandoned: F,
    ) -> Self {
        let mut required: Vec<RowKey> = Vec::new();
        if if_exists {
            required.extend(batch.ops().iter().map(|op| op.row.clone()));
            required.sort_unstable();
            required.dedup();
        }
        Self { options, arrival, deadline: options.deadline(), required, abandoned }
    }
}

impl<'a> WriteRequest<'a, fn() -> bool> {
    /// For deletes that have no client, which are the reaper's.
    pub(crate) fn unconditional(options: &'a RequestOptions) -> Self {
        let (arrival, deadline) = (Arrival { at: Instant::now(), past: None }, options.deadline());
        Self { options, arrival, deadline, required: Vec::new(), abandoned: || false }
    }
}

/// Notes the state for a write that arrives now.
pub(super) fn arrive(shared: &Shared) -> Arrival {
    let state = &mut *shared.lock();
    let (at, clocks) = (Instant::now(), ClockReadings::now(&shared.bucket));
    let past = shared.may_write(state, at).ok().and_then(|()| state.note_arrival(clocks));
    Arrival { at, past }
}

/// Checks a write against what has come since it arrived (rule W8). Call this under the same hold
/// of the lock as the stamp.
pub(super) fn check_overtaken<F>(
    state: &State,
    request: &WriteRequest<'_, F>,
    drained: Option<Drained>,
    ops: &[Op],
) -> Result<Overtaken, Error> {
    let past = request.arrival.past.as_ref().ok_or(Error::NotReady)?;
    state.overtaken(past, Awaited { options: request.options, drained }, ops)
}

/// Logs and counts a write that has been stamped, if a delete has overruled any of it.
pub(super) fn report_overruled(state: &mut State, overtaken: &Overtaken) {
    if let Some(row) = overtaken.deleted.first() {
        tracing::info!(?row, "a concurrent delete overruled a write that was waiting");
        state.count_overruled_write();
    }
}

/// Waits until the tides applied hold every write that was saved before the write arrived. Unlike a
/// strong read, a write does not wait for a replica that is not ready. `asked` is as for [`drain`].
pub(super) async fn drain_before_write(
    shared: &Shared,
    request: &WriteRequest<'_, impl Fn() -> bool>,
    asked: Option<Position>,
) -> Result<Drained, Error> {
    shared.may_write(&mut shared.lock(), request.arrival.at)?;
    Box::pin(drain(shared, asked, request.deadline)).await
}

/// Waits until the replica has all that the session token names. Then calls `finish` under the
/// lock, at a moment when the write may be stamped. If a row that `if_exists` requires does not
/// exist, `finish` is given its key.
pub(crate) async fn when_writable<T>(
    shared: &Shared,
    request: &WriteRequest<'_, impl Fn() -> bool>,
    finish: impl FnOnce(&mut State, Option<&RowKey>) -> Result<T, Error>,
) -> Result<T, Error> {
    let (options, arrived, deadline) = (request.options, request.arrival.at, request.deadline);
    let can_stamp = |state: &mut State| match shared.may_write(state, arrived) {
        Ok(()) if !state.has_reached(options) => Err(Error::BehindSession),
        Ok(()) if Instant::now() >= deadline => Err(Error::Timeout),
        verdict => verdict,
    };
    // Only `BehindSession` is a reason to wait. Every other error refuses the write at once.
    let final_verdict =
        |state: &mut State| Some(can_stamp(state)).filter(|v| *v != Err(Error::BehindSession));
    shared.wait_until(deadline, final_verdict).await.unwrap_or(Err(Error::BehindSession))?;

    // The check and the stamp share one hold of the lock, so they see exactly the same past.
    let finish = |state: &mut State, missing: Option<&RowKey>| {
        can_stamp(state)?;
        finish(state, missing)
    };
    check_existence(shared, &request.required, deadline, finish).await?
}

/// Adds `ops` to the own log, as having seen `state`. Call this only from the `finish` of
/// [`when_writable`].
pub(crate) fn stamp(
    shared: &Shared,
    state: &mut State,
    request: &WriteRequest<'_, impl Fn() -> bool>,
    ops: Vec<Op>,
    value_timestamp: Option<Timestamp>,
    commit_mode: impl FnOnce(Dot) -> CommitMode,
) -> Result<Stamped, Error> {
    let own = state.own_log().ok_or(Error::NotReady)?;
    if !own.has_room_for(&ops, shared.budget.own_writes) {
        return Err(Error::Overloaded);
    }
    if (request.abandoned)() {
        metrics::counter!("tidemark_abandoned_writes_total").increment(1);
        return Err(Error::Timeout);
    }
    let stamped = match &request.arrival.past {
        Some(past) if may_expire_early(shared, state, &request.arrival, past.timestamp, &ops) => {
            None
        }
        Some(past) => state.stamp_write(ops, commit_mode, past, value_timestamp),
        // The reaper's delete arrives only now. It needs no time, so a wrong clock on that machine
        // must not raise later timestamps.
        None => (state.note_arrival(ClockReadings::default()))
            .and_then(|past| state.stamp_write(ops, commit_mode, &past, None)),
    };
    stamped.ok_or(Error::NotReady)
}

/// Whether `ops` has an `expire` that would count from before a suspension of all machines. For a
/// few seconds after that, only the wall clock shows the new time, and timestamps are behind.
fn may_expire_early(
    shared: &Shared,
    state: &State,
    arrival: &Arrival,
    timestamp: Timestamp,
    ops: &[Op],
) -> bool {
    /// Time for the gatherer to believe the store's new dates, and for its tide to arrive.
    const SETTLING_TIME: Duration = Duration::from_secs(7);
    const MAX_LAG: Duration = Duration::from_secs(2);
    let lag =
        || Duration::from_millis(shared.bucket.env().wall_clock_ms().saturating_sub(timestamp));
    state.suspended_at().is_some_and(|at| arrival.at < at + SETTLING_TIME)
        && lag() > arrival.at.elapsed() + MAX_LAG
        && ops.iter().any(|op| op.change.is_expire())
}
