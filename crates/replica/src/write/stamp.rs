//! Stamping: the moment at which a write gets its place in the own log and its causal past.
//!
//! Every condition of a write is checked under the same hold of the lock as its stamp (rules W2
//! and W3 in `docs/protocol.md`).

use tidemark_crdt::{Batch, CommitMode, Dot, Op, RowKey};
use tokio::time::Instant;

use crate::drain::drain;
use crate::rows::check_existence;
use crate::shared::Shared;
use crate::state::{ClockReadings, Stamped, State};
use crate::{Error, RequestOptions};

/// A write that is not stamped yet, without its operations.
pub(crate) struct WriteRequest<'a, F> {
    pub(super) options: &'a RequestOptions,
    pub(super) arrived: Instant,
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
        abandoned: F,
    ) -> Self {
        let mut required: Vec<RowKey> = Vec::new();
        if if_exists {
            required.extend(batch.ops().iter().map(|op| op.row.clone()));
            required.sort_unstable();
            required.dedup();
        }
        Self { options, arrived: Instant::now(), deadline: options.deadline(), required, abandoned }
    }
}

impl<'a> WriteRequest<'a, fn() -> bool> {
    /// For writes that have no client, such as the reaper's deletes.
    pub(crate) fn unconditional(options: &'a RequestOptions) -> Self {
        let (arrived, deadline) = (Instant::now(), options.deadline());
        Self { options, arrived, deadline, required: Vec::new(), abandoned: || false }
    }
}

/// Waits until the tides applied hold every write that was saved before now. Unlike a strong
/// read, a write does not wait for a replica that is not ready.
pub(super) async fn drain_before_write(
    shared: &Shared,
    request: &WriteRequest<'_, impl Fn() -> bool>,
) -> Result<(), Error> {
    shared.may_write(&mut shared.lock(), request.arrived)?;
    Box::pin(drain(shared, request.deadline)).await
}

/// Waits until the replica has all that the session token names. Then calls `finish` under the
/// lock, at a moment when the write may be stamped. If a row that `if_exists` requires does not
/// exist, `finish` is given its key.
pub(crate) async fn when_writable<T>(
    shared: &Shared,
    request: &WriteRequest<'_, impl Fn() -> bool>,
    finish: impl FnOnce(&mut State, Option<&RowKey>) -> Result<T, Error>,
) -> Result<T, Error> {
    let WriteRequest { options, arrived, deadline, .. } = *request;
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
    let clocks = ClockReadings::now(&shared.bucket);
    state.stamp_write(ops, commit_mode, clocks).ok_or(Error::NotReady)
}
