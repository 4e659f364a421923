//! A strong write: a strong read, and then a write with that read's token (rule W8 in
//! `docs/protocol.md`).
//!
//! The read also brings writes that were made after the write had arrived. If one of those is a
//! delete, the write would bring its row back, and is refused instead. So a delete that the read brings
//! counts as earlier only if its timestamp says so, and nothing contradicts that.

use futures::FutureExt;
use tidemark_bucket::format::Tide;
use tidemark_crdt::{Delete, Op, RowKey, TideNo, Tombstone, changed_rows};
use tokio::time::Instant;

use super::WriteRequest;
use crate::Error;
use crate::drain::drain;
use crate::rows::read_view;
use crate::shared::Shared;
use crate::state::{State, Times};

/// Makes a strong read, and lets the write see all that it shows. Returns a row of `ops` that may
/// have been deleted after the write had arrived.
pub(super) async fn pull_before_write(
    shared: &Shared,
    request: &WriteRequest<'_, impl Fn() -> bool>,
    ops: &[Op],
) -> Result<Option<RowKey>, Error> {
    shared.may_write(&mut shared.lock(), request.arrival.at)?;
    let held = request.arrival.held.as_ref().ok_or(Error::NotReady)?;
    let last_earlier = Box::pin(drain_after(shared, request.arrival.at, request.stamp_by)).await?;
    let arrived = shared.lock().with_sessions(held, request.options)?;
    // The tide that has ended the drain was cut after the arrival.
    let date_ms = shared.lock().header().clocks.store.time_s.saturating_mul(1000);
    let arrived_ms = arrived.moment.times.store_ms;
    let is_own_time_possible = arrived_ms <= date_ms.saturating_add(Tide::MAX_DATE_LAG_MS);
    let has_later_delete = |state: &State, tombstone: Tombstone| {
        let is_earlier = |Delete { past, timestamp, .. }: &Delete| {
            let possible_ms = state.tide_dates().earliest_ms(past.seen)..arrived_ms;
            is_own_time_possible && past.seen <= last_earlier && possible_ms.contains(timestamp)
        };
        tombstone.unseen_by(&arrived.past).any(|delete| !is_earlier(delete))
    };
    loop {
        let (mut deleted, mut to_fetch) = (None, Vec::new());
        let (pulled, view) = {
            let state = &mut *shared.lock();
            for row in changed_rows(ops) {
                let in_tides = state.layers().unseen_deletes(row, &arrived.past);
                to_fetch.extend(in_tides.is_none().then_some(row));
                let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
                let mut tombstones = in_tides.into_iter().flatten().map(Into::into).chain(own);
                if tombstones.any(|it| has_later_delete(state, it)) {
                    deleted.get_or_insert(row);
                }
            }
            let now = Times::now(&shared.bucket, state.header());
            let pulled = state.note_pull(&arrived, now).ok_or(Error::NotReady)?;
            (pulled, state.layers().view_of(to_fetch.iter().copied()))
        };
        // The write holds the tidemark back, so the snapshot still has the deletes that it lacks.
        if deleted.is_none() && !to_fetch.is_empty() {
            let read = read_view(shared, &view, request.stamp_by, view.all_joined(&to_fetch));
            let Some(stored) = read.boxed().await? else { continue };
            let is_later = |tombstone| has_later_delete(&shared.lock(), tombstone);
            let found = stored.iter().position(|row| row.tombstone().is_some_and(is_later));
            deleted = found.map(|at| to_fetch[at]);
        }
        request.pulled.get_or_init(|| pulled);
        return Ok(deleted.cloned());
    }
}

/// Waits for a drain. Returns a tide such that all later ones were stored after the write `arrived`.
async fn drain_after(
    shared: &Shared,
    arrived: Instant,
    deadline: Instant,
) -> Result<TideNo, Error> {
    let mut drained = std::pin::pin!(drain(shared, deadline));
    tokio::select! {
        biased;
        result = &mut drained => result.map(|()| shared.lock().header().tide),
        tide = shared.wait(|state| state.newest_tide_as_of(arrived)) => drained.await.map(|()| tide),
    }
}
