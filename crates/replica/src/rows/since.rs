//! The tests `unchanged_since` and `not_deleted_since` (rule K6c in `docs/protocol.md`).
//!
//! They need no row, but every tide since a read. What memory cannot tell is a [`Doubt`], which is
//! resolved without the lock. A test keeps its progress, so each tide is examined once.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::pin::pin;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::{Slot, Tide};
use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{
    Change, Condition, ElementRange, LogId, Past, Position, Row, RowKey, Seq, Span, TideNo,
    VersionVector, Write, gather_rows,
};
use tidemark_log::read_segment_in;
use tokio::time::Instant;

use super::old_tides::{TideSummary, Wanted, read_bucket, read_old_tide, search_old_tides};
use crate::Error;
use crate::drain::drain;
use crate::shared::Shared;
use crate::state::State;

/// A far replica's write is in about the tenth tide after the last that it had applied.
const TIDES_AT_ONCE: usize = 16;
const LOGS_AT_ONCE: usize = 32;

/// Why the condition `index` cannot be judged yet.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    index: usize,
    cause: Cause,
}

#[derive(Clone, Copy)]
enum Cause {
    /// The replica has not reached the read's tide.
    LaterTide,
    /// Memory lacks these tides. The test holds for those from there to the tide `judged`.
    OldTides { span: Span, judged: TideNo },
    /// The row has changed, but perhaps only by writes that the read showed before a tide had them.
    ShownEarly,
}

#[derive(Clone, Copy)]
enum Progress {
    /// The test holds for the tides up to this one.
    Holds(TideNo),
    /// The same, and the read has shown no write of a later tide.
    HoldsPastRead(TideNo),
    False,
}

/// What one attempt has found out about each of its tests.
#[derive(Default)]
pub(crate) struct SinceTests(Mutex<BTreeMap<usize, Progress>>);

impl SinceTests {
    /// Whether the `condition` with this `index` holds as of the last tide applied.
    pub(super) fn judge(
        &self,
        index: usize,
        Condition { row, test }: &Condition,
        state: &State,
    ) -> Result<bool, Doubt> {
        let mut read = test.since().expect("the other tests need their row");
        let mut tests = self.0.lock();
        let progress = tests.entry(index).or_insert(Progress::Holds(read.seen));
        match *progress {
            // The first tide stands for an import, which may have replaced any row.
            Progress::False | Progress::Holds(0) => return Ok(false),
            Progress::Holds(tide) => read.seen = tide,
            Progress::HoldsPastRead(tide) => read = Past::of_tides(tide),
        }
        let (judged, doubt) = (state.header().tide, |cause| Err(Doubt { index, cause }));
        if read.seen > judged {
            return doubt(Cause::LaterTide);
        }
        let (is_false, unknown_upto) = match test.is_of_deletes() {
            true => is_deleted(row, &read, state),
            false => state.layers().changes_since(row, read.seen),
        };
        let may_be_shown = !test.is_of_deletes() && !read.plus().is_empty();
        if may_be_shown && (is_false || unknown_upto > read.seen) {
            return doubt(Cause::ShownEarly);
        }
        if !is_false && unknown_upto > read.seen {
            let span = Span { after: read.seen, upto: unknown_upto };
            return doubt(Cause::OldTides { span, judged });
        }
        if !is_false && !may_be_shown {
            *progress = holding(test.is_of_deletes(), judged);
        }
        Ok(!is_false)
    }

    /// Finds out enough for the next judgement to get past `doubt`.
    pub async fn resolve(
        &self,
        shared: &Shared,
        conditions: &[Condition],
        Doubt { index, cause }: Doubt,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Condition { row, test } = &conditions[index];
        let read = test.since().expect("the other tests need their row");
        let progress = match cause {
            Cause::LaterTide if reach(shared, read.seen, deadline).await? => return Ok(()),
            // The read was of another history, such as the one before a restore.
            Cause::LaterTide => Progress::False,
            Cause::OldTides { span, judged } => {
                let (hash, is_of_deletes) = (KeyHash::of(row.as_bytes()), test.is_of_deletes());
                let refutes = |tide: &TideSummary| match is_of_deletes {
                    true => tide.deletes.since(0, &read).any(|(row, ..)| row == hash),
                    false => tide.has_changed(hash),
                };
                let wanted = if is_of_deletes { Wanted::Deletes } else { Wanted::Changes };
                match is_refuted(shared, span, wanted, deadline, refutes).await? {
                    Some(false) => holding(is_of_deletes, judged),
                    None if is_of_deletes => return Err(Error::TideTooOld(read.seen)),
                    // By its definition, `unchanged_since` holds only for a tide that is still kept.
                    Some(true) | None => Progress::False,
                }
            }
            Cause::ShownEarly => {
                let passed =
                    read_bucket(shared, deadline, pass_shown_writes(shared, row, &read).boxed());
                passed.await?.unwrap_or(Progress::False)
            }
        };
        self.0.lock().insert(index, progress);
        Ok(())
    }
}

/// A delete names its segment, so a test of deletes can go on leaving out those that the read showed.
fn holding(is_of_deletes: bool, tide: TideNo) -> Progress {
    if is_of_deletes { Progress::Holds(tide) } else { Progress::HoldsPastRead(tide) }
}

/// Whether `row` has a delete that `read` has not seen, and the last tide of which that is unknown.
fn is_deleted(row: &RowKey, read: &Past, state: &State) -> (bool, TideNo) {
    let hash = KeyHash::of(row.as_bytes());
    // The write would see a delete in the own log too, and it may have no guard.
    let own = state.shown_layer(row).and_then(|layer| layer.tombstone());
    let is_deleted = own.is_some_and(|it| it.unseen_by(read).next().is_some())
        || state.recent_deletes().since(0, read).any(|(row, ..)| row == hash);
    (is_deleted, state.lists_every_delete_after())
}

/// Waits for `tide`. Returns false if the database has no such tide yet.
async fn reach(shared: &Shared, tide: TideNo, deadline: Instant) -> Result<bool, Error> {
    tokio::select! {
        biased;
        () = shared.wait(|state| (state.header().tide >= tide).then_some(())) => Ok(true),
        drained = drain(shared, deadline) => drained.map(|()| shared.lock().header().tide >= tide),
    }
}

/// Whether any tide of `span` `refutes` a test, unless the first is not kept.
async fn is_refuted(
    shared: &Shared,
    span: Span,
    wanted: Wanted,
    deadline: Instant,
    refutes: impl Fn(&TideSummary) -> bool + Sync,
) -> Result<Option<bool>, Error> {
    let mut is_found = false;
    // The oldest tide is swept first, and without it the others are not worth fetching.
    let oldest = span.after + 1;
    for part in [Span { upto: oldest, ..span }, Span { after: oldest, ..span }] {
        let visit = |tide: &TideSummary| {
            is_found = refutes(tide);
            if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if !search_old_tides(shared, part, wanted, deadline, visit).await? {
            return Ok(None);
        }
        if is_found {
            break;
        }
    }
    Ok(Some(is_found))
}

/// Goes through the tides that bring the writes which `read` showed on top of its own tide. Returns
/// `None` if they have any other write to `row`, or are not kept.
///
/// A tide has only the sum of a counter's increments, and not their logs. So its delta of the row is
/// compared with the one that the shown segments give alone. Increments that cancel show only in their
/// segments.
async fn pass_shown_writes(
    shared: &Shared,
    row: &RowKey,
    read: &Past,
) -> tidemark_bucket::Result<Option<Progress>> {
    let newest = shared.lock().header().tide;
    let tides = stream::iter(read.seen..=newest).map(|number| read_old_tide(shared, number));
    let mut tides = pin!(tides.buffered(TIDES_AT_ONCE));
    let Some(mut last) = tides.try_next().await?.flatten() else { return Ok(None) };
    // A replica shows only its own log early.
    let Some(&shown) = read.plus().iter().find(|&&it| !last.header.vector.includes(it)) else {
        return Ok(Some(Progress::HoldsPastRead(read.seen)));
    };
    while last.header.tide < newest && !last.header.vector.includes(shown) {
        let Some(tide) = tides.try_next().await?.flatten() else {
            return Ok(None);
        };
        if let Some(delta) = delta_of(&tide, row)? {
            let end =
                |it: &VersionVector| it.logs.get(&shown.log).map_or(0, |&seq| seq.min(shown.seq));
            let mut writes = Vec::new();
            for seq in end(&last.header.vector) + 1..=end(&tide.header.vector) {
                let segment = read_segment_in(&shared.places, Position { seq, ..shown }).await?;
                let Some(Slot::Filled(segment)) = segment else { return Ok(None) };
                writes.extend(segment.writes.into_iter().filter(|write| !write.is_proposal()));
            }
            let ops = writes.iter().flat_map(|write| {
                let of_row = write.effective_ops().filter(|op| op.row == *row);
                of_row.map(move |op| (op, &**write, shown.log))
            });
            if gather_rows(tide.header.tide, ops.collect(), drop).next().map(|it| it.1)
                != Some(delta)
                || writes.iter().any(|write| increments(write, row))
                    && has_other_increments(shared, row, shown, [&last, &tide]).await?
            {
                return Ok(None);
            }
        }
        last = tide;
    }
    let progress = match last.header.vector.includes(shown) {
        true => Progress::HoldsPastRead,
        false => Progress::Holds,
    };
    Ok(Some(progress(last.header.tide)))
}

fn increments(write: &Write, row: &RowKey) -> bool {
    write.effective_ops().any(|op| op.row == *row && matches!(op.change, Change::Incr { .. }))
}

/// Whether `tide` may have increments of `row` that add up to 0, besides those up to the segment `shown`.
async fn has_other_increments(
    shared: &Shared,
    row: &RowKey,
    shown: Position,
    [before, tide]: [&Tide; 2],
) -> tidemark_bucket::Result<bool> {
    // One proposal alone would show in the sum, had the tide accepted it. So it counts half.
    const CERTAIN: usize = 2;
    let count_in = |(log, included): (LogId, Seq)| async move {
        let included = if log == shown.log { included.max(shown.seq) } else { included };
        // A vector does not say where a retired log ended.
        let (last, mut count) = (tide.header.vector.logs.get(&log), 0);
        for seq in included + 1..=last.copied().unwrap_or(Seq::MAX) {
            let slot = read_segment_in(&shared.places, Position { log, seq }).await?;
            let Some(Slot::Filled(segment)) = slot else {
                return tidemark_bucket::Result::Ok(if last.is_some() { CERTAIN } else { count });
            };
            let writes = segment.writes.iter().filter(|write| increments(write, row));
            count += writes.map(|it| if it.is_proposal() { 1 } else { CERTAIN }).sum::<usize>();
        }
        Ok(count)
    };
    let logs = Vec::from_iter(before.header.vector.logs.iter().map(|(&log, &seq)| (log, seq)));
    let counts = stream::iter(logs).map(count_in).buffer_unordered(LOGS_AT_ONCE);
    let counts: tidemark_bucket::Result<Vec<usize>> = counts.try_collect().await;
    Ok(counts?.iter().sum::<usize>() >= CERTAIN)
}

fn delta_of(tide: &Tide, row: &RowKey) -> tidemark_bucket::Result<Option<Row>> {
    let Some(rows) = &tide.rows else { return Ok(None) };
    let number = rows.index_in_memory().find(row.as_bytes());
    let block = rows.decode(number..number + 1)?.remove(0);
    block.get(row.as_bytes()).map(|value| rows.row(&value, &ElementRange::ALL)).transpose()
}
