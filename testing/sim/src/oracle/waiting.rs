//! Checks of a write that has waited between its arrival and its stamp.
//!
//! It has seen all that its replica showed at its arrival, and nothing that was sent later. No wrong
//! clock excuses either. Only a strong pull may bring later writes, but no later delete of its rows.

use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Change, Dot, RowKey, Write};
use tidemark_replica::Pull;

use super::expiry::purged_row;
use super::rows::Event;
use super::writes::{Counted, Sent, Told};
use super::{Oracle, Violation, WriteId, WriteSet, ensure};

/// Right clocks tell two writes apart if they are this far apart.
const CLOCK_RESOLUTION: Duration = Duration::from_millis(20);

impl Sent {
    /// Whether the write may make a strong read before its stamp.
    fn may_pull(&self) -> bool {
        self.asked.call.pull == Pull::Strong
            || self.attempts.is_some() && self.if_exists && self.asked.call.pull != Pull::None
    }
}

impl Oracle {
    /// Checks write `id`, which is stored as `write` at `at`, and has seen `past`.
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

        let was_saved_here = |it: &Counted| {
            it.saved_at.log == log
                && matches!(self.sent[it.id].told, Some(Told::Saved(at)) if at < first.at)
                // Another replica may have answered a keyed write first.
                && self.sent[it.id].attempts.iter().flat_map(|it| &it.arrivals).all(|it| it.process == owner)
        };
        let shown = self.writes_up_to(first.tide).unwrap_or_default();
        let unseen = shown.union(&self.writes_where(was_saved_here)).missing_from(past);
        ensure!(unseen.is_none(), Stamp, "write {id} has not seen {unseen:?}, which was shown");

        // A conditional write takes its past when it is judged.
        if !sent.conditions.is_empty() {
            return Ok(());
        }
        self.check_delayed(id, write, past)?;
        // The reaper's deletes have no client, so nobody knows when they were sent.
        let is_later = |other: WriteId, by| {
            let other = &self.sent[other];
            other.asked.at > last + by
                && other.counted.iter().all(|it| purged_row(&it.write).is_none())
        };
        if !sent.may_pull() {
            let later = past.ids().find(|&other| is_later(other, Duration::ZERO));
            ensure!(later.is_none(), Stamp, "write {id} has seen the later write {later:?}");
        } else if self.clocks.were_always_right() {
            for op in write.ops.iter().filter(|op| op.change != Change::Delete) {
                let deletes = self.events_of(&op.row, past).filter(|it| it.is_delete());
                let later = deletes.map(|it| it.id).find(|&it| is_later(it, CLOCK_RESOLUTION));
                ensure!(later.is_none(), Stamp, "write {id} undoes the later delete {later:?}");
            }
        }
        Ok(())
    }

    /// With right clocks, write `id` has seen no delete of one of its rows that was sent after it, and two
    /// seconds after the time in its key. No token covers such a delete.
    fn check_delayed(&self, id: WriteId, write: &Write, past: &WriteSet) -> Result<(), Violation> {
        let sent = &self.sent[id];
        let born = sent.attempts.as_ref().and_then(|it| it.key.born());
        let Some(born) = born.filter(|_| self.clocks.were_always_right()) else { return Ok(()) };
        for op in &write.ops {
            let later = self.events_of(&op.row, past).find(|it| {
                let is_after_key = it.write.timestamp >= (born + 2) * 1000;
                it.is_delete() && is_after_key && self.sent[it.id].asked.at > sent.asked.at
            });
            let later = later.map(|it| it.id);
            ensure!(later.is_none(), Stamp, "write {id} was delayed past the delete {later:?}");
        }
        Ok(())
    }

    /// Whether `event` arrived from the second `time_s` on, or the tides show that it was saved from then on.
    fn is_dated_from(&self, event: &Event, time_s: u64) -> bool {
        let Some(counted) = &self.sent[event.id].counted else { return false };
        let shows_it = |header: &TideHeader| match event.write.is_proposal() {
            true => header.tide == counted.saved_at.seq && header.clocks.store.time_s >= time_s,
            false => !self.is_in(&header.vector, counted) && header.clocks.store.time_s > time_s,
        };
        event.write.timestamp >= time_s * 1000
            || (1..).map_while(|number| self.tide(number)).any(|it| shows_it(&it.header))
    }

    /// Write `id` may get `row_deleted` only after a pull, and for a delete of `row` that its session
    /// has not seen. With right clocks, that delete was not saved before the write was sent. Without
    /// a pull, the delete must have arrived or been saved two seconds after the time in the write's key.
    pub(super) fn check_row_deleted(&self, id: WriteId, row: &RowKey) -> Result<(), Violation> {
        let sent = &self.sent[id];
        let is_earlier = |other: WriteId| {
            let was_saved = |at| at + CLOCK_RESOLUTION < sent.asked.at;
            sent.asked.known.contains(other)
                || self.clocks.were_always_right()
                    && matches!(self.sent[other].told, Some(Told::Saved(at)) if was_saved(at))
        };
        let born = sent.attempts.as_ref().and_then(|it| it.key.born());
        let born = born.filter(|_| sent.conditions.is_empty());
        let has_cause = self.events.get(row).into_iter().flatten().any(|it| {
            let is_after_key = born.is_some_and(|born| self.is_dated_from(it, born + 2));
            let came_during_pull = sent.may_pull() && !is_earlier(it.id);
            it.is_delete()
                && (came_during_pull || is_after_key && !sent.asked.known.contains(it.id))
        });
        ensure!(
            has_cause,
            Stamp,
            "write {id} was refused, though nobody deleted {row:?} meanwhile"
        );
        Ok(())
    }
}
