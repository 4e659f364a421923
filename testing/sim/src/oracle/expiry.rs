//! Checks of TTL expiry.
//!
//! A delete by the reaper may count only if its row was due, both by the slowest clock and by
//! the true time, and nobody has touched it since. The delete may overrule a write only if that
//! write arrived after the slowest clock had reached the deadline.

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Change, DEADLINE_FIELD, Op, RowKey, TideNo, Write};

use super::writes::Counted;
use super::{Oracle, Violation, WriteId, WriteSet, bail, ensure};

/// A delete by the reaper that counts.
#[derive(Clone)]
pub(super) struct Purge {
    pub id: WriteId,
    row: RowKey,
    deadline_ms: u64,
}

/// The row that `write` deletes, if it is the reaper's. A client's write always has its id too.
pub(super) fn purged_row(write: &Write) -> Option<&RowKey> {
    match &write.ops[..] {
        [Op { row, change: Change::Delete }] => Some(row),
        _ => None,
    }
}

impl Oracle {
    fn deadline_ms(&self, row: &RowKey, writes: &WriteSet) -> Option<u64> {
        let seconds = self.row(row, writes)?.registers.remove(DEADLINE_FIELD)?;
        seconds.as_str().parse::<u64>().ok().map(|seconds| seconds * 1000)
    }

    /// Whether the slowest clock of `tide`, or of an earlier one, has reached `time_ms`.
    fn was_reached(&self, time_ms: u64, tide: TideNo) -> bool {
        let so_far = self.tides.iter().take(tide as usize);
        so_far.rev().any(|it| it.header.clocks.slowest_ms() >= time_ms)
    }

    /// A row that is due, or will be within `margin_ms`.
    pub fn row_due_within(&self, margin_ms: u64) -> Option<&RowKey> {
        let now_ms = self.clocks.true_ms();
        let (all, limit_ms) = (self.counted(), now_ms + margin_ms);
        self.row_keys().find(|row| self.deadline_ms(row, &all).is_some_and(|ms| ms <= limit_ms))
    }

    /// The writes that count and that a client sent.
    pub fn counted_from_clients(&self) -> WriteSet {
        self.counted().without(&self.writes_where(|it| purged_row(&it.write).is_some()))
    }

    /// Records that write `id` counts, and that `last` is the newest tide which lacks it.
    pub(super) fn check_expiry(&mut self, id: WriteId, last: &TideHeader) -> Result<(), Violation> {
        let it = self.sent[id].counted.clone().expect("it counts");
        let Some(row) = purged_row(&it.write) else {
            return self.purges.iter().try_for_each(|purge| self.check_overruled(purge, &it));
        };
        let before = self.writes_where(|other| other.id != id && self.is_in(&last.vector, other));
        let deadline_ms =
            self.deadline_ms(row, &before).filter(|&ms| self.was_reached(ms, it.write.past.seen));
        let Some(deadline_ms) = deadline_ms else {
            bail!(Expiry, "{row:?} was deleted after tide {}, when it was not due", last.tide);
        };
        let early_ms = deadline_ms.saturating_sub(self.clocks.true_ms());
        let is_due = deadline_ms <= self.clocks.latest_due_ms();
        ensure!(is_due, Expiry, "{row:?} was deleted {early_ms} ms early");
        let purge = Purge { id, row: row.clone(), deadline_ms };
        for other in self.sent.iter().filter_map(|sent| sent.counted.as_ref()) {
            if !before.contains(other.id) && other.id != id {
                self.check_overruled(&purge, other)?;
            }
        }
        self.purges.push(purge);
        self.tally.expired_rows += 1;
        Ok(())
    }

    /// Checks that `purge` overrules `write` only if the write came too late. `write` is in no tide
    /// before the tide of `purge`.
    fn check_overruled(&self, purge: &Purge, write: &Counted) -> Result<(), Violation> {
        let Purge { id, row, deadline_ms } = purge;
        let is_overruled = write.write.rows().any(|it| it == row) && !write.past.contains(*id);
        let is_allowed = !is_overruled || self.was_reached(*deadline_ms, write.write.past.seen);
        ensure!(is_allowed, Expiry, "write {} came in time, but {row:?} was deleted", write.id);
        Ok(())
    }
}
