//! Two-phase deletes, which overrule no write at all (rule W11 in `docs/protocol.md`).
//!
//! A write with `if_exists` asks nobody, so a checked delete can overrule it while it is on its way.
//! A *strong* checked delete rules that out. It first stores an *intent*, and waits until every log's
//! floor has passed that. Each such write is then either in a tide, where it fails the delete's
//! condition, or at a replica that knows of the intent, where it waits for the delete.
//!
//! An intent is the tombstone of a hidden row. It ends when the tidemark passes it, and the waiting
//! delete holds the tidemark back. So it needs no timer, and leaves nothing behind after a crash.

use std::time::Duration;

use tidemark_crdt::{
    Change, CommitMode, Delete, Op, Position, RowKey, Test, Tested, TideNo, changed_rows,
};
use tokio::time::Instant;

use super::WriteRequest;
use crate::rows::with_rows;
use crate::shared::Shared;
use crate::state::{HeldStamp, State, Times};
use crate::{Error, Pull};

/// A live replica has answered an intent by then. The gatherer is asked to seal the others.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl<F> WriteRequest<'_, F> {
    /// The rows whose deletes among `ops` need an intent, each with its `unchanged_since`.
    fn rows_to_announce(&self, ops: &[Op]) -> Vec<(&RowKey, TideNo)> {
        let is_deleted = |row| ops.iter().any(|op| op.change == Change::Delete && &op.row == row);
        let conditions = self.precondition.conditions().iter();
        let tested = conditions.filter_map(|it| match it.test {
            Test::Unchanged { since } if is_deleted(&it.row) => Some((&it.row, since)),
            _ => None,
        });
        tested.filter(|_| self.options.pull == Pull::Strong).collect()
    }

    /// Whether `ops` need no intents, or have some that last until a tide has decided the write.
    pub(super) fn has_its_intents(&self, state: &State, ops: &[Op]) -> bool {
        self.announced.get().is_some_and(|held| state.holds_tidemark_for(&held.stamp))
            || self.rows_to_announce(ops).is_empty()
    }
}

/// Stores the intents that `ops` need, if any, and returns whether it has. Every replica then knows of
/// them, and the tides applied hold every write that was saved before the call.
pub(super) async fn announce_deletes<F>(
    shared: &Shared,
    request: &WriteRequest<'_, F>,
    ops: &[Op],
) -> Result<bool, Error> {
    let rows = request.rows_to_announce(ops);
    let Some(since) = rows.iter().map(|&(_, since)| since).max() else { return Ok(false) };
    // Any write after the intent's past must fail the condition, since it ends the wait of others.
    let stamp = |state: &mut State| {
        (state.header().tide >= since).then(|| stamp_intents(shared, state, request, &rows))
    };
    let stamped = shared.wait_until(request.stamp_by, stamp).await;
    let Some((position, held)) = stamped.ok_or(Error::BehindSession)?? else { return Ok(false) };

    let mut gathered = None;
    let is_known_to_all = |state: &mut State| {
        state.header().vector.includes(position).then_some(())?;
        let (tide, at) = *gathered.get_or_insert((state.header().tide, Instant::now()));
        (!awaits_floors(state, tide, at)).then_some(())
    };
    let known = shared.wait_until(request.stamp_by, is_known_to_all).await;
    known.ok_or_else(|| shared.timeout_error())?;
    request.announced.get_or_init(|| held);
    Ok(true)
}

/// Whether any log's floor is below `tide`. Those are named to the gatherer if the wait `began` long ago.
fn awaits_floors(state: &mut State, tide: TideNo, began: Instant) -> bool {
    let (header, now) = (state.header().clone(), Instant::now());
    let mut behind = header.owners.iter().filter(|(_, owner)| owner.floor < tide).peekable();
    let is_any_behind = behind.peek().is_some();
    if now - began >= ANSWER_TIMEOUT {
        behind.for_each(|(&log, _)| state.request_home(log, now));
    }
    is_any_behind
}

/// Returns the intents' segment and stamp, or `None` if one of `rows` has changed already.
fn stamp_intents<F>(
    shared: &Shared,
    state: &mut State,
    request: &WriteRequest<'_, F>,
    rows: &[(&RowKey, TideNo)],
) -> Result<Option<(Position, HeldStamp)>, Error> {
    shared.may_write(state, request.arrival.at)?;
    if !rows.iter().all(|&(row, since)| state.layers().is_unchanged_since(row, since)) {
        return Ok(None);
    }
    let ops = rows.iter().map(|(row, _)| Op { row: row.intent(), change: Change::Delete });
    let held = state.note_arrival(Times::now(&shared.bucket, state.header()), Instant::now());
    let held = held.ok_or(Error::NotReady)?;
    let stamped = state.stamp_write(
        ops.collect(),
        |_| CommitMode::default(),
        held.stamp.clone(),
        Instant::now(),
    );
    Ok(Some((stamped.ok_or(Error::NotReady)?.dot.position, held)))
}

/// Waits until the tides have decided the checked deletes that could overrule `ops`: those of the own
/// log (rule W9), and those with an intent.
pub(super) async fn wait_for_checked_deletes<F>(
    shared: &Shared,
    request: &WriteRequest<'_, F>,
    ops: &[Op],
) -> Result<(), Error> {
    match &request.arrival.held {
        Some(held) if held.may_follow_checked_delete && request.tested == Tested::NotDeleted => {
            Box::pin(wait_for_deletes(shared, ops, held.header.tide, request.stamp_by)).await
        }
        _ => Ok(()),
    }
}

async fn wait_for_deletes(
    shared: &Shared,
    ops: &[Op],
    arrived: TideNo,
    deadline: Instant,
) -> Result<(), Error> {
    let rows = changed_rows(ops);
    let keys = Vec::from_iter(rows.iter().map(|row| row.intent()));
    let mut intents = Vec::new();
    let found = with_rows(shared, &keys, deadline, |_, found| found).await?;
    for (row, found) in rows.into_iter().zip(found) {
        let Some(tombstone) = found.into_row().tombstone() else { continue };
        // This write keeps the later intents from ending, so its stamp is refused for those.
        let earlier = tombstone.deletes().iter().filter(|it| it.tide <= arrived);
        intents.extend(earlier.map(|intent| (row, intent.clone())));
    }
    let began = Instant::now();
    let are_decided = |state: &mut State| {
        let Some((_, open)) = intents.iter().find(|(row, it)| is_open(state, row, it)) else {
            return (!state.has_checked_delete(ops)).then_some(());
        };
        // Its replica may have given the delete up, or have died.
        state.request_home(open.position.log, Instant::now());
        // Any other dead replica keeps the intent open too.
        awaits_floors(state, open.tide, began);
        None
    };
    shared.wait_until(deadline, are_decided).await.ok_or_else(|| shared.timeout_error())
}

/// Whether a later tide may still accept the delete of `row` that has this `intent`.
fn is_open(state: &State, row: &RowKey, intent: &Delete) -> bool {
    let since = intent.past.seen.max(state.layers().known_after());
    intent.tide > state.header().tidemark && !state.layers().has_changed(row, since)
}
