//! Checks of a write that has waited between its arrival and its stamp (rule W8).
//!
//! It must not undo a write that was sent after it had arrived. It may leave out an operation only
//! in favour of a write that it did not have to see.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Entry, Segment};
use tidemark_crdt::{Change, Dot, Op, Position, RowKey, Text, Write};
use tidemark_replica::Pull;

use super::expiry::purged_row;
use super::rows::Event;
use super::writes::Told;
use super::{Oracle, Violation, WriteId, WriteSet, ensure};

/// Right clocks tell two writes apart if they are this far apart.
const CLOCK_RESOLUTION: Duration = Duration::from_millis(20);

/// The operations of `sent` that `stored` lacks, unless it has one that was not sent.
pub(super) fn left_out<'a>(sent: &'a [Op], stored: &[Op]) -> Option<Vec<&'a Op>> {
    let mut stored = stored.iter().peekable();
    let missing = sent.iter().filter(|op| stored.next_if_eq(op).is_none()).collect();
    stored.peek().is_none().then_some(missing)
}

fn register_of(change: &Change) -> Option<&Text> {
    match change {
        Change::Set { field, .. } | Change::Unset { field } => Some(field),
        _ => None,
    }
}

impl Oracle {
    /// Whether `op` is a remove, and an add among `past` that may overrule it has seen all the adds
    /// that still count and that the remove had to see.
    fn is_added_again(
        &self,
        op: &Op,
        past: &WriteSet,
        may_overrule: impl Fn(&Event) -> bool,
    ) -> bool {
        let Change::Remove { field, member } = op.change.clone() else { return false };
        let add = Change::Add { field, member };
        let events = self.events_of(&op.row, past);
        let counting = self.counting_events(&op.row, past);
        let is_present =
            |add: &Event| !counting.iter().any(|it| *it.change() == op.change && it.saw(add));
        let must_go: Vec<_> = (counting.iter())
            .filter(|it| *it.change() == add && !may_overrule(it) && is_present(it))
            .collect();
        let mut later = events.filter(|it| *it.change() == add && may_overrule(it));
        later.any(|later| must_go.iter().all(|it| later.saw(it)))
    }

    /// Whether the bucket has lost a write to `row`, which may have overruled another.
    fn has_forfeited_write_to(&self, row: &RowKey) -> bool {
        let mut forfeited = self.sent.iter().enumerate().filter(|it| self.forfeited.contains(it.0));
        self.tally.forfeited > 0 && forfeited.any(|(_, it)| it.ops.iter().any(|op| op.row == *row))
    }

    /// The writes up to the end of the last finished drain that the log of `before` had asked for.
    fn last_drain(&self, before: Position) -> Option<WriteSet> {
        let headers = || self.tides.iter().map(|tide| &tide.header);
        self.logs[&before.log].first.range(..before.seq).rev().find_map(|(&seq, bytes)| {
            let position = Position { seq, ..before };
            let segment = Segment::decode(ObjectKey::Segment(position), bytes.clone()).ok()?;
            let asked = segment.wants_drain.then_some(position)?;
            let asked_in = headers().find(|it| it.vector.includes(asked))?.tide;
            self.writes_up_to(headers().find(|it| it.drained >= asked_in)?.tide)
        })
    }

    /// Checks the operations of write `id`, which is stored as `write` at `at`, and has seen `past`.
    pub(super) fn check_waiting(
        &self,
        id: WriteId,
        at: Dot,
        write: &Write,
        past: &WriteSet,
    ) -> Result<(), Violation> {
        let (sent, log) = (&self.sent[id], at.position.log);
        let owner = self.logs[&log].owner.as_ref().expect("it stored the write").number;
        // Any attempt of a keyed write at this replica may be the one that counts.
        let attempts = sent.attempts.iter().flat_map(|it| &it.arrivals);
        let mut arrivals = attempts.chain(&sent.arrived).filter(|it| it.process == owner);
        let Some(first) = arrivals.next().filter(|_| !write.ops.is_empty()) else { return Ok(()) };
        let last = arrivals.map(|it| it.at).fold(first.at, Ord::max);

        let call = &sent.asked.call;
        let mut must_see = self.writes_up_to(first.tide).unwrap_or_default();
        must_see = must_see.union(&sent.asked.known.without(&self.forfeited));
        if call.pull == Pull::Strong {
            must_see = must_see.union(&self.saved_before(&sent.asked));
        }
        let may_overrule = |other: &Event| {
            // Only a tide shows a proposal, and another replica may have answered it first.
            let was_shown = other.dot.position.log == log
                && !other.write.is_proposal()
                && matches!(self.sent[other.id].told, Some(Told::Saved(at)) if at < first.at);
            !was_shown && !must_see.contains(other.id)
        };
        for op in left_out(&sent.ops, &write.ops).expect("the write was identified") {
            let mut deletes = self.events_of(&op.row, past).filter(|it| it.is_delete());
            let is_register = |it: &&Event| register_of(it.change()) == register_of(&op.change);
            let rivals = self.counting_events(&op.row, past).into_iter().filter(is_register);
            let winner =
                rivals.max_by_key(|it| (it.write.value_timestamp(), it.dot.position.log, it.dot));
            // It must lose by the same timestamp that it has in its other registers.
            let outranks = |it: &&Event| it.write.value_timestamp() >= write.value_timestamp();
            let is_overruled = op.change != Change::Delete && deletes.any(may_overrule)
                || register_of(&op.change).and(winner).filter(outranks).is_some_and(may_overrule)
                || self.is_added_again(op, past, may_overrule);
            let is_excused = is_overruled || self.has_forfeited_write_to(&op.row);
            ensure!(is_excused, Saved, "write {id} has lost {op:?}");
        }

        let at_arrival = self.tide(first.tide).map_or(0, |it| it.header.max_timestamp);
        ensure!(write.value_timestamp() > at_arrival, Stamp, "write {id} ranks below its arrival");
        // A value that the write has seen may lose its timestamp at any time, and must lose either way.
        for op in write.ops.iter().filter(|op| register_of(&op.change).is_some()) {
            let is_register = |it: &&Event| register_of(it.change()) == register_of(&op.change);
            for seen in self.counting_events(&op.row, past).into_iter().filter(is_register) {
                let (theirs, ours) = (seen.write.value_timestamp(), write.value_timestamp());
                let is_tied =
                    theirs == ours && seen.dot.position.log == log && seen.write.seen == write.seen;
                let other = seen.id;
                ensure!(
                    theirs < ours || is_tied,
                    Stamp,
                    "write {id} does not outrank {other} in {op:?}"
                );
            }
        }

        // Only the clocks tell a strong write what was saved before it began. And with wrong clocks,
        // a later delete may share its timestamp with the last write that a token covers.
        let needs_clocks = call.session.is_some() || call.pull == Pull::Strong;
        // A keyed write is not refused in doubt, so it sees the deletes that its drain has brought.
        let may_drain = sent.attempts.is_some() && (call.pull == Pull::Strong || sent.if_exists);
        let is_in_drain = |delete| {
            may_drain && self.last_drain(at.position).is_some_and(|it| it.contains(delete))
        };
        for op in write.ops.iter().filter(|op| op.change != Change::Delete) {
            for delete in self.events_of(&op.row, past).filter(|it| it.is_delete()) {
                let is_later = self.sent[delete.id].asked.at > last + CLOCK_RESOLUTION;
                // The reaper's deletes have no client, so nobody knows when they were sent.
                let is_noticed = purged_row(&delete.write).is_none()
                    && (!needs_clocks || self.clocks.were_always_right());
                let other = delete.id;
                ensure!(
                    !(is_later && is_noticed) || is_in_drain(other),
                    Stamp,
                    "write {id} undoes the later delete {other}"
                );
            }
        }
        Ok(())
    }
}
