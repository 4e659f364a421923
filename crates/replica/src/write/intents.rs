//! Two-phase deletes, which overrule no write at all (rule W11 in `docs/protocol.md`).
//!
//! A write with `if_exists` asks nobody, so a checked delete could overrule it while it is on its way.
//! The delete therefore first stores an *intent*, and waits until every log's floor has passed that.
//! Each such write is then either in a tide, where the delete sees it, or at a replica that knows of
//! the intent, where it waits for the delete.
//!
//! An intent is the tombstone of a hidden row. It ends when the `oldest_seen` of its log passes it, and
//! the waiting delete holds that back. So it needs no timer, and leaves nothing behind after a crash.

use std::time::Duration;

use tidemark_crdt::{
    Change, CommitMode, Delete, Op, Past, Position, RowKey, Tested, TideNo, changed_rows,
};
use tokio::time::Instant;

use super::WriteRequest;
use crate::Error;
use crate::rows::with_rows;
use crate::shared::Shared;
use crate::state::{Arrival, HeldStamp, State, Times};

/// A live replica has answered an intent by then. The gatherer is asked to seal the others.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// The intents of one attempt of a conditional write.
pub(super) struct Intents {
    /// The rows of its checked deletes.
    rows: Vec<RowKey>,
    /// The stamp of its latest intents, which holds the tidemark back.
    held: Option<HeldStamp>,
}

impl Intents {
    pub fn of<F>(request: &WriteRequest<'_, F>, ops: &[Op]) -> Self {
        let is_checked =
            |op: &&Op| request.tested == Tested::Unchanged && op.change == Change::Delete;
        Self { rows: ops.iter().filter(is_checked).map(|op| op.row.clone()).collect(), held: None }
    }

    /// Whether no intent is needed, or each lasts until a tide has decided a write that is stamped now.
    pub fn are_open(&self, state: &State) -> bool {
        let are_open = |HeldStamp { stamp, .. }: &HeldStamp| {
            // A change ends the wait of others. From the stamp on, the write's guards rule it out.
            let is_unchanged = |row| state.layers().is_unchanged_since(row, stamp.past.seen);
            state.holds_tidemark_for(stamp) && self.rows.iter().all(is_unchanged)
        };
        self.rows.is_empty() || self.held.as_ref().is_some_and(are_open)
    }

    /// Whether to wait for a tide, until an intent from before the `arrival` has ended. The writes that wait
    /// for that one then get their turn. This is only for fairness, so it does not last long.
    pub fn gives_way(&self, state: &mut State, arrival: &Arrival) -> bool {
        let (now, is_first) = (Instant::now(), self.held.is_none());
        let may_wait = |held: &&HeldStamp| {
            is_first && held.may_follow_checked_delete && now - arrival.at < ANSWER_TIMEOUT
        };
        let Some(held) = arrival.held.as_ref().filter(may_wait) else { return false };
        let ended = Past::of_tides(state.header().tidemark.max(state.layers().known_after()));
        let open = self.rows.iter().find_map(|row| {
            let intents = state.layers().unseen_deletes(&row.intent(), &ended)?;
            intents.into_iter().find(|it| it.tide <= held.header.tide && is_open(state, row, it))
        });
        // If a replica has not answered that intent, the time is needed to have it sealed.
        let open = open.filter(|it| state.header().owners.values().all(|log| log.floor >= it.tide));
        open.inspect(|it| state.request_home(it.position.log, now)).is_some()
    }

    /// Stamps new intents, and returns their segment. The replica must be known to take writes.
    pub fn stamp(&mut self, shared: &Shared, state: &mut State) -> Result<Position, Error> {
        let ops = self.rows.iter().map(|row| Op { row: row.intent(), change: Change::Delete });
        let (times, now) = (Times::now(&shared.bucket, state.header()), Instant::now());
        let held = state.note_arrival(times, now).ok_or(Error::NotReady)?;
        let stamped =
            state.stamp_write(ops.collect(), |_| CommitMode::default(), held.stamp.clone(), now);
        self.held = Some(held);
        Ok(stamped.ok_or(Error::NotReady)?.dot.position)
    }

    /// Waits until every replica knows of the intents in the segment at `position`. The tides applied
    /// then hold every write that was saved before those were stamped.
    pub async fn spread(
        shared: &Shared,
        position: Position,
        deadline: Instant,
    ) -> Result<(), Error> {
        let mut gathered = None;
        let is_known_to_all = |state: &mut State| {
            state.header().vector.includes(position).then_some(())?;
            let (tide, at) = *gathered.get_or_insert((state.header().tide, Instant::now()));
            (!awaits_floors(state, tide, at)).then_some(())
        };
        shared.wait_until(deadline, is_known_to_all).await.ok_or_else(|| shared.timeout_error())
    }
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

/// Whether a checked delete of `row` may have been in progress when a write had its `arrival`.
pub(super) fn had_intent(state: &State, row: &RowKey, arrival: &HeldStamp) -> bool {
    let HeldStamp { header, may_follow_checked_delete, .. } = arrival;
    let intents = || state.layers().unseen_deletes(&row.intent(), &Past::of_tides(header.tidemark));
    *may_follow_checked_delete
        && intents().is_none_or(|all| all.iter().any(|it| it.tide <= header.tide))
}

/// Waits until the tides have decided the checked deletes that could overrule `ops`.
pub(super) async fn wait_for_checked_deletes<F>(
    shared: &Shared,
    request: &WriteRequest<'_, F>,
    ops: &[Op],
) -> Result<(), Error> {
    match request.tested {
        Tested::NotDeleted => wait_for_earlier_intents(shared, request, ops).await,
        _ => Ok(()),
    }
}

/// Waits until the tides have decided the checked deletes of the rows of `ops` that began before their arrival.
pub(super) async fn wait_for_earlier_intents<F>(
    shared: &Shared,
    request: &WriteRequest<'_, F>,
    ops: &[Op],
) -> Result<(), Error> {
    match &request.arrival.held {
        Some(held) if held.may_follow_checked_delete => {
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
    let are_decided = |state: &mut State| {
        let Some((_, open)) = intents.iter().find(|(row, it)| is_open(state, row, it)) else {
            return Some(());
        };
        // Its replica may have given the delete up, or have died.
        state.request_home(open.position.log, Instant::now());
        None
    };
    shared.wait_until(deadline, are_decided).await.ok_or_else(|| shared.timeout_error())
}

/// Whether a later tide may still accept the delete of `row` that has this `intent`.
fn is_open(state: &State, row: &RowKey, intent: &Delete) -> bool {
    let since = intent.past.seen.max(state.layers().known_after());
    let owner = state.header().owners.get(&intent.position.log);
    owner.is_some_and(|it| it.oldest_seen < intent.tide) && !state.layers().has_changed(row, since)
}
