//! What a write may see: the state at its arrival, and what it asked to wait for (rule W8 in
//! `docs/protocol.md`).
//!
//! A write that waits is stamped with a newer tide than the one at its arrival, and after newer
//! writes of the own log. Stamped as it is, it would have "seen" a delete or a register's value
//! that came while it waited, and would undo them. An older `seen` is no way out, since the log's
//! floor must keep rising. So the operations that those later writes overrule are left out, as in
//! the Thomas write rule. The result is the same as if the write had been concurrent with them.
//!
//! An operation is left out only if the write certainly did not have to see the other. That never
//! depends on comparing the clocks of two machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{
    Change, ElementRange, GATHERER_LOG, LogId, Op, Position, RegisterWrite, Row, RowKey, SetAdd,
    Text, TideNo, Timestamp,
};
use tokio::time::Instant;

use super::layers::TidePin;
use super::{ClockReadings, Drained, OwnOp, State};
use crate::{Error, RequestOptions};

/// The moment at which a write reached the replica. See [`Replica::arrival`](crate::Replica::arrival).
pub struct Arrival {
    pub(crate) at: Instant,
    /// `None` if the replica was not taking writes.
    pub(crate) past: Option<Past>,
}

/// The state at a write's arrival.
pub(crate) struct Past {
    /// Writes are numbered in the order of their arrival.
    pub number: u64,
    header: Arc<TideHeader>,
    log: LogId,
    /// The timestamp that the write would have had without waiting.
    pub timestamp: Timestamp,
    pin: Arc<TidePin>,
}

/// What a write has to see besides the state at its arrival.
#[derive(Clone, Copy)]
pub(crate) struct Awaited<'a> {
    /// All that these session tokens cover.
    pub options: &'a RequestOptions,
    /// For a strong write, all that was saved before it asked for this drain.
    pub drained: Option<Drained>,
}

/// The effect on a write of what came while it waited.
#[derive(Default)]
pub(crate) struct Overtaken {
    /// The rows that were deleted.
    pub deleted: BTreeSet<RowKey>,
    /// The registers that have a newer value.
    overwritten: BTreeSet<(RowKey, Text)>,
    /// The removes whose member has been added again, by row, set and member.
    added_again: BTreeSet<(RowKey, Text, Text)>,
    /// A row whose delete seems to have come later, but which the write may have to see.
    pub doubtful: Option<RowKey>,
}

impl Overtaken {
    /// Leaves out the operations that are overruled. A delete wins over everything.
    pub fn remove_from(&self, ops: &mut Vec<Op>) {
        ops.retain(|op| {
            let is_overwritten = |field: &Text| {
                !self.overwritten.is_empty()
                    && self.overwritten.contains(&(op.row.clone(), field.clone()))
            };
            let is_added_again = |(field, member): (&Text, &Text)| {
                !self.added_again.is_empty()
                    && self.added_again.contains(&(op.row.clone(), field.clone(), member.clone()))
            };
            !self.deleted.contains(&op.row)
                && !register_of(op).is_some_and(is_overwritten)
                && !removed_by(op).is_some_and(is_added_again)
        });
    }
}

fn register_of(op: &Op) -> Option<&Text> {
    match &op.change {
        Change::Set { field, .. } | Change::Unset { field } => Some(field),
        _ => None,
    }
}

/// The set and the member, if `op` is a remove.
fn removed_by(op: &Op) -> Option<(&Text, &Text)> {
    match &op.change {
        Change::Remove { field, member } => Some((field, member)),
        _ => None,
    }
}

/// The set and the member, if `op` is an add.
fn added_by(op: &Op) -> Option<(&Text, &Text)> {
    match &op.change {
        Change::Add { field, member } => Some((field, member)),
        _ => None,
    }
}

/// What a write changes in one row, as far as a later change may overrule it.
#[derive(Default)]
struct Changes<'a> {
    registers: BTreeSet<&'a Text>,
    removed: BTreeSet<(&'a Text, &'a Text)>,
    added: BTreeSet<(&'a Text, &'a Text)>,
}

/// How another write stands to the one that waited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Order {
    Seen,
    /// Later by its timestamp, which is no proof.
    Doubtful,
    Unseen,
}

impl State {
    /// Notes the state for a write that arrives now, if there is an own log.
    pub fn note_arrival(&mut self, clocks: ClockReadings) -> Option<Past> {
        let (log, header) = (self.own.as_ref()?.id(), self.header.clone());
        self.arrivals += 1;
        // Clocks may give it the timestamp in a token of this log, which would then seem to cover it.
        let after_tokens = self.own.as_ref()?.last_saved_timestamp().saturating_add(1);
        Some(Past {
            number: self.arrivals,
            log,
            timestamp: self.clock.clone().stamp(log, clocks, &header).max(after_tokens),
            header,
            pin: self.layers.pin_for_arrival(),
        })
    }

    /// Finds the operations among `ops` that are overruled by what has come since `past`. Fails if
    /// the replica no longer holds the tides that would tell.
    pub fn overtaken(&self, past: &Past, awaited: Awaited, ops: &[Op]) -> Result<Overtaken, Error> {
        let mut check = Check { state: self, past, awaited, found: Overtaken::default() };
        if self.header.tide == past.header.tide && self.last_stamped_arrival <= past.number {
            return Ok(check.found);
        }
        let mut rows = BTreeMap::<&RowKey, Changes>::new();
        for op in ops.iter().filter(|op| op.change != Change::Delete) {
            let changes = rows.entry(&op.row).or_default();
            changes.registers.extend(register_of(op));
            changes.removed.extend(removed_by(op));
            changes.added.extend(added_by(op));
        }
        rows.into_iter().try_for_each(|(key, changes)| check.row(key, changes))?;
        Ok(check.found)
    }
}

/// One call of [`State::overtaken`].
struct Check<'a> {
    state: &'a State,
    past: &'a Past,
    awaited: Awaited<'a>,
    found: Overtaken,
}

impl Check<'_> {
    fn row(&mut self, key: &RowKey, changes: Changes) -> Result<(), Error> {
        let Changes { registers, removed, added } = changes;
        let (layers, from) = (self.state.layers(), self.past.header.tide);
        // Decoding a large change would hold the lock for too long.
        let is_whole = registers.len() + removed.len() > 0 && !layers.has_split_delta(key, from);
        let range = if is_whole { ElementRange::ALL } else { ElementRange::EMPTY };
        let deltas = layers.deltas_after(key, &range, from);
        // Only a resync ends a pin. Otherwise the tides have outgrown the memory for waiting writes.
        let deltas = deltas.ok_or_else(|| match layers.has_arrival_pin(&self.past.pin) {
            true => Error::Overloaded,
            false => Error::NotReady,
        })?;
        let own = self.state.own_log().ok_or(Error::NotReady)?;
        let own = Vec::from_iter(own.ops(key, 0));

        match self.order_of_deletes(&deltas, &own) {
            Order::Unseen => drop(self.found.deleted.insert(key.clone())),
            Order::Doubtful => self.found.doubtful = Some(key.clone()),
            Order::Seen if is_whole => {
                for field in registers {
                    if self.is_overwritten(key, field, &deltas, &own) {
                        self.found.overwritten.insert((key.clone(), field.clone()));
                    }
                }
                // No other add has seen an add of this same write.
                for &(field, member) in removed.difference(&added) {
                    if self.is_added_again((field, member), &deltas, &own) {
                        self.found.added_again.insert((key.clone(), field.clone(), member.clone()));
                    }
                }
            }
            Order::Seen => {}
        }
        Ok(())
    }

    /// The order of the delete that the write has least reason to see.
    fn order_of_deletes(&self, deltas: &[Row], own: &[&OwnOp]) -> Order {
        let is_later_delete = |op: &&OwnOp| {
            *op.change() == Change::Delete
                && op.arrival > self.past.number
                && !op.write.is_proposal()
        };
        if own.iter().any(is_later_delete) {
            return Order::Unseen;
        }
        let orders = deltas.iter().filter_map(Row::tombstone).map(|it| {
            let mut logs = vec![it.log];
            // If several logs deleted the row in this tide, the timestamp may be that of any. The
            // gatherer's log stands for all those that no token names.
            if it.other_tide > 0 && (it.log == self.past.log || self.covered_upto(it.log).is_some())
            {
                let named = self.awaited.options.sessions().filter_map(|it| it.own_segment);
                logs.extend(named.map(|at| at.log).chain([self.past.log, GATHERER_LOG]));
            }
            let orders =
                logs.into_iter().map(|log| self.order(it.tide, log, it.min_seen, it.timestamp));
            orders.min().unwrap_or(Order::Seen)
        });
        orders.max().unwrap_or(Order::Seen)
    }

    /// Whether the value that wins in the register `field` is newer than the write, and unseen.
    ///
    /// In doubt the write goes on. Refusing it would starve strong writes to a busy register.
    fn is_overwritten(&self, key: &RowKey, field: &Text, deltas: &[Row], own: &[&OwnOp]) -> bool {
        let rank = |it: &RegisterWrite| (it.timestamp, it.log);
        let gathered = deltas.iter().filter_map(|delta| delta.newest_write(field)).max_by_key(rank);
        let newest_own = own.iter().rfind(|op| {
            !op.write.is_proposal()
                && register_of(op.op()) == Some(field)
                && gathered.is_none_or(|it| rank(&it) <= (op.write.timestamp, op.position.log))
        });
        let seen = match (newest_own, gathered) {
            (Some(op), _) if op.arrival > self.past.number => op.write.seen,
            (None, Some(it))
                if it.timestamp > self.past.timestamp
                    && self.order(it.tide, it.log, it.seen, it.timestamp) == Order::Unseen =>
            {
                it.seen
            }
            _ => return false,
        };
        // The newer value must not itself be overruled, by a delete that the write has seen.
        let later = self.state.layers().deltas_after(key, &ElementRange::EMPTY, seen);
        later.is_some_and(|deltas| deltas.iter().all(|delta| delta.tombstone().is_none()))
            && own.iter().all(|op| *op.change() != Change::Delete)
    }

    /// Whether an unseen add of `member` has seen every add that the write must take out. Whatever
    /// takes out that add takes out those too, so the remove would change no read.
    fn is_added_again(&self, member: (&Text, &Text), deltas: &[Row], own: &[&OwnOp]) -> bool {
        let past = self.past;
        let gathered = deltas.iter().flat_map(|delta| delta.adds_of(member.0, member.1));
        let (mut unseen, mut seen): (Vec<_>, Vec<_>) = gathered.partition(|add| {
            add.log == past.log && add.seen > past.header.tide
                || self.order(add.tide, add.log, add.seen, add.timestamp) == Order::Unseen
        });
        for op in own.iter().filter(|op| added_by(op.op()) == Some(member)) {
            let (seen_tide, timestamp) = (op.write.seen, op.write.timestamp);
            let add =
                SetAdd { log: op.position.log, tide: TideNo::MAX, seen: seen_tide, timestamp };
            match op.arrival > past.number {
                _ if op.write.is_proposal() => {}
                true => unseen.push(add),
                false => seen.push(add),
            }
        }
        unseen.iter().any(|later| {
            let has_seen = |add: &SetAdd| {
                add.tide <= later.seen || add.log == later.log && add.log != GATHERER_LOG
            };
            later.seen >= past.header.tide && seen.iter().all(has_seen)
        })
    }

    /// The order of a write of `log` with `seen` and `timestamp`, which is in `tide`.
    fn order(&self, tide: TideNo, log: LogId, seen: TideNo, timestamp: Timestamp) -> Order {
        let is_later = timestamp > self.past.timestamp;
        let unseen_if = |is_unseen| if is_unseen { Order::Unseen } else { Order::Seen };
        if self.awaited.options.sessions().any(|session| session.tide.tide >= tide) {
            return Order::Seen;
        }
        // The timestamps within one log never fall.
        if log == self.past.log {
            return unseen_if(is_later);
        }
        if self.covered_upto(log).is_some_and(|end| timestamp <= end) {
            return Order::Seen;
        }
        // It was not saved when this write arrived if the drain missed it, or if it has seen the
        // request for the drain. Otherwise only the clocks say which came first.
        match self.awaited.drained.is_some_and(|it| tide <= it.by && seen < it.asked_in) {
            true if is_later => Order::Doubtful,
            true => Order::Seen,
            false => Order::Unseen,
        }
    }

    /// The last timestamp of `log` that a token covers, unless the replica had that at the arrival.
    fn covered_upto(&self, log: LogId) -> Option<Timestamp> {
        let is_awaited = |at: Position| at.log == log && !self.past.header.vector.includes(at);
        let sessions = self.awaited.options.sessions();
        sessions
            .filter(|it| it.own_segment.is_some_and(is_awaited))
            .map(|it| it.own_timestamp)
            .max()
    }
}
