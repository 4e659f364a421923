//! What a write may see: the state at its arrival, and what it asked to wait for (rule W8 in
//! `docs/protocol.md`).
//!
//! A write that waits is stamped with a newer tide than the one at its arrival, and after newer
//! writes of the own log. Stamped as it is, it would have "seen" a delete or a register's value
//! that came while it waited, and would undo them. An older `seen` is no way out, since the log's
//! floor must keep rising. So the operations that those later writes overrule are left out, as in
//! the Thomas write rule. The result is the same as if the write had been concurrent with them.
//!
//! The registers that the write still sets must rank as they would have at its arrival too, against
//! values that are still on their way. So they keep an earlier timestamp than the rest of the write.
//!
//! An operation is left out only if the write certainly did not have to see the other. That never
//! depends on comparing the clocks of two machines. A write is refused if the tides that would tell
//! have left the memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{
    Change, DEADLINE_FIELD, ElementKey, ElementRange, FieldKind, GATHERER_LOG, LogId, Op, Position,
    RegisterWrite, Row, RowKey, SetAdd, Text, TideNo, Timestamp, Tombstone,
};
use tokio::time::Instant;

use super::layers::TidePin;
use super::own_log::{ArrivalOrder, OwnChange};
use super::{ClockReadings, Drained, OwnOp, State};
use crate::expiry::MAX_EXTENSION_WAIT_MS;
use crate::{Error, RequestOptions};

/// The most ranges in which a row's change is read, if a tide has it in parts. A write to a few
/// elements decodes only their parts, and a write to many decodes each part about once.
const MAX_RANGES: usize = 8;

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
    /// Whether the write would beat a later value in a proposal that no tide has decided yet.
    pub beats_proposal: bool,
    /// The timestamp for the registers that the write still sets, if it may have waited.
    pub value_timestamp: Option<Timestamp>,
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

impl Changes<'_> {
    /// The elements that a later change may overrule, in order.
    fn elements(&self) -> Vec<ElementKey> {
        let element =
            |kind, field: &Text, member| ElementKey { kind, field: field.clone(), member };
        let registers =
            self.registers.iter().map(|field| element(FieldKind::Register, field, Text::default()));
        // No other add has seen an add of this same write.
        let members = (self.removed.difference(&self.added))
            .map(|&(field, member)| element(FieldKind::Set, field, member.clone()));
        registers.chain(members).collect()
    }
}

/// What the tides after `after`, and then the own log, have done to a range of one row.
struct History<'a> {
    key: &'a RowKey,
    range: ElementRange,
    after: TideNo,
    deltas: Vec<Row>,
    /// The operations that no tide covers. Proposals are left out, since they may not count.
    own: &'a [&'a OwnOp],
}

/// The timestamps that one register of the write has got since the arrival, or has in the own log.
struct Rivals {
    register: (RowKey, Text),
    /// The highest that may count, except those in `proposed_later`.
    highest: Option<Timestamp>,
    /// That of the value that wins, and its log, if the write did not have to see it.
    unseen_winner: Option<(Timestamp, LogId)>,
    /// Those of the undecided proposals that arrived after the write.
    proposed_later: Vec<Timestamp>,
}

/// How another write stands to the one that waited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Order {
    Seen,
    /// Not earlier by its timestamp, which is no proof.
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
        // A write that waits must not outrank a later arrival, even if the clock goes back.
        let last = self.last_arrival.filter(|it| it.0 == log).map_or(0, |it| it.1);
        let timestamp = self.clock.clone().stamp(log, clocks, &header).max(after_tokens).max(last);
        self.last_arrival = Some((log, timestamp));
        Some(Past {
            number: self.arrivals,
            log,
            timestamp,
            header,
            pin: self.layers.pin_for_arrival(),
        })
    }

    /// Finds the operations among `ops` that are overruled by what has come since `past`. Fails if
    /// the replica no longer holds the tides that would tell, or if `ops` change a deadline and the
    /// reaper may have stopped waiting for that (rule E3).
    pub fn overtaken(&self, past: &Past, awaited: Awaited, ops: &[Op]) -> Result<Overtaken, Error> {
        if self.header.clock_ms.saturating_sub(past.header.clock_ms) > MAX_EXTENSION_WAIT_MS
            && ops.iter().filter_map(register_of).any(|field| field == DEADLINE_FIELD)
        {
            return Err(Error::Timeout);
        }
        let mut check =
            Check { state: self, past, awaited, found: Overtaken::default(), rivals: Vec::new() };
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
        check.rank_registers();
        Ok(check.found)
    }
}

/// One call of [`State::overtaken`].
struct Check<'a> {
    state: &'a State,
    past: &'a Past,
    awaited: Awaited<'a>,
    found: Overtaken,
    rivals: Vec<Rivals>,
}

impl Check<'_> {
    /// Chooses one timestamp for all registers of the write, and finds those in which it loses.
    ///
    /// A stored value loses its timestamp once it is stable, and then loses to any later write. So
    /// each register is either left out, or set with a timestamp above all that it has.
    fn rank_registers(&mut self) {
        let log = self.state.own_log().map_or(self.past.log, |own| own.id());
        let mut timestamp = self.past.timestamp;
        // A later value may have the timestamp of the arrival, and then wins whatever its log. Raised
        // timestamps are often equal, so those are ranked as the join ranks them.
        let rank = |timestamp| (timestamp, if timestamp == self.past.timestamp { 0 } else { log });
        let mut lost = std::mem::take(&mut self.rivals);
        lost.sort_by_key(|it| std::cmp::Reverse(it.unseen_winner));
        let (mut kept, mut proposed) = (Vec::new(), BTreeSet::<Timestamp>::new());
        while let Some(it) = lost.pop_if(|it| it.unseen_winner < Some(rank(timestamp))) {
            // Equal timestamps of one log are in order only if both writes have seen the same tide.
            timestamp = timestamp.max(it.highest.map_or(0, |it| it.saturating_add(1)));
            proposed.extend(&it.proposed_later);
            while proposed.contains(&timestamp) && timestamp < Timestamp::MAX {
                timestamp += 1;
            }
            kept.push(it);
        }
        self.found.overwritten.extend(lost.into_iter().map(|it| it.register));
        self.found.beats_proposal =
            kept.iter().flat_map(|it| &it.proposed_later).any(|&it| it <= timestamp);
        self.found.value_timestamp = Some(timestamp);
    }

    fn row(&mut self, key: &RowKey, changes: Changes) -> Result<(), Error> {
        let own = self.state.own_log().ok_or(Error::NotReady)?;
        let (proposed, own): (Vec<_>, Vec<_>) =
            own.ops(key, 0).partition(|op| op.write.is_proposal());
        let mut proposals = BTreeMap::<&Text, Vec<&OwnOp>>::new();
        for op in proposed {
            if let Some(field) = register_of(op.op()) {
                proposals.entry(field).or_default().push(op);
            }
        }
        let (elements, after) = (changes.elements(), self.past.header.tide);
        let is_split = self.state.layers().has_split_delta(key, after);
        let per_range = elements.len().div_ceil(if is_split { MAX_RANGES } else { 1 });
        let mut chunks = Vec::from_iter(elements.chunks(per_range.max(1)));
        if chunks.is_empty() {
            chunks.push(&[]);
        }
        for (index, elements) in chunks.into_iter().enumerate() {
            let range = match elements.first().zip(elements.last()) {
                Some((first, last)) => {
                    ElementRange { from: first.clone(), until: Some(last.clone().successor()) }
                }
                None => ElementRange::EMPTY,
            };
            let deltas = self.deltas_after(key, &range, after)?;
            let mut history = History { key, range, after, deltas, own: &own };
            // Every range has the row's tombstones.
            match (index == 0).then(|| self.order_of_deletes(&history)) {
                Some(Order::Unseen) => {
                    self.found.deleted.insert(key.clone());
                    break;
                }
                Some(Order::Doubtful) => self.found.doubtful = Some(key.clone()),
                Some(Order::Seen) | None => {}
            }
            for ElementKey { kind, field, member } in elements {
                if *kind == FieldKind::Register {
                    let proposals = proposals.remove(field).unwrap_or_default();
                    let rivals = self.rivals_in(field, &mut history, proposals)?;
                    self.rivals.extend(rivals);
                } else if self.is_added_again(field, member, &mut history)? {
                    self.found.added_again.insert((key.clone(), field.clone(), member.clone()));
                }
            }
        }
        Ok(())
    }

    fn deltas_after(
        &self,
        key: &RowKey,
        range: &ElementRange,
        after: TideNo,
    ) -> Result<Vec<Row>, Error> {
        let layers = self.state.layers();
        // Only a resync ends a pin. Otherwise the tides have outgrown their memory.
        layers.deltas_after(key, range, after).ok_or_else(|| {
            if layers.has_arrival_pin(&self.past.pin) { Error::Overloaded } else { Error::NotReady }
        })
    }

    /// Makes `history` include all tides after `after`.
    fn extend_back(&self, history: &mut History, after: TideNo) -> Result<(), Error> {
        if after < history.after {
            history.deltas = self.deltas_after(history.key, &history.range, after)?;
            history.after = after;
        }
        Ok(())
    }

    /// The order of the delete that the write has least reason to see.
    fn order_of_deletes(&self, history: &History) -> Order {
        let past = self.past;
        let is_later = |op: &&OwnOp| *op.change() == Change::Delete && op.arrival > past.number;
        let own_is_later = self.arrived_later(history.key, OwnChange::Delete);
        if own_is_later == Some(true) || history.own.iter().any(is_later) {
            return Order::Unseen;
        }
        let has_own = own_is_later.is_some() || self.arrival_order().is_none();
        let orders = history.deltas.iter().filter_map(Row::tombstone).map(|it| {
            let order =
                |log, is_later| self.order(it.tide, log, it.min_seen, it.timestamp, is_later);
            if it.other_tide == 0 || it.log != past.log && self.covered_upto(it.log).is_none() {
                return order(it.log, own_is_later);
            }
            // Another log deleted the row in this tide too. The gatherer's log stands for all those
            // that no token names. If it may be the own log or a token's, the timestamp may be that
            // of either delete.
            let named = self.awaited.options.sessions().filter_map(|it| it.own_segment);
            let mut logs: Vec<_> = (named.map(|at| at.log))
                .filter(|&log| log != past.log && self.covered_upto(log).is_some())
                .chain(has_own.then_some(past.log))
                .filter(|&log| log != it.log)
                .collect();
            if !logs.is_empty() {
                logs.push(it.log);
            }
            logs.into_iter().map(|log| order(log, None)).fold(order(GATHERER_LOG, None), Ord::min)
        });
        orders.max().unwrap_or(Order::Seen)
    }

    /// The other values of the register `field`, if it has any. `proposals` are the own log's.
    fn rivals_in(
        &self,
        field: &Text,
        history: &mut History,
        proposals: Vec<&OwnOp>,
    ) -> Result<Option<Rivals>, Error> {
        let winner = self.winner(field, history)?;
        if winner.is_none() && proposals.is_empty() {
            return Ok(None);
        }
        let (later, earlier): (Vec<_>, Vec<_>) =
            proposals.into_iter().partition(|op| op.arrival > self.past.number);
        let timestamps =
            |ops: Vec<&OwnOp>| Vec::from_iter(ops.iter().map(|op| op.write.value_timestamp()));
        Ok(Some(Rivals {
            register: (history.key.clone(), field.clone()),
            highest: timestamps(earlier)
                .into_iter()
                .chain(winner.map(|(it, _)| it.timestamp))
                .max(),
            unseen_winner: winner
                .and_then(|(it, is_newer)| is_newer.then_some((it.timestamp, it.log))),
            proposed_later: timestamps(later),
        }))
    }

    /// The highest value that may count in the register `field` since the arrival, and whether it
    /// certainly counts, is newer than the write, and unseen.
    ///
    /// In doubt the write goes on. Refusing it would starve strong writes to a busy register.
    fn winner(
        &self,
        field: &Text,
        history: &mut History,
    ) -> Result<Option<(RegisterWrite, bool)>, Error> {
        let (past, key) = (self.past, history.key);
        let is_newer = |it: &RegisterWrite| {
            let is_later = self.arrived_later(key, OwnChange::Register(field, it.timestamp));
            it.timestamp >= past.timestamp
                && self.order(it.tide, it.log, it.seen, it.timestamp, is_later) == Order::Unseen
        };
        // A delete that no tide covers overrules all values before it.
        let mut own = history.own.rsplit(|op| *op.change() == Change::Delete);
        let newest_own =
            own.next().into_iter().flatten().rfind(|op| register_of(op.op()) == Some(field));
        let mut values = Vec::new();
        if own.next().is_none() {
            let gathered = history.deltas.iter().flat_map(|delta| delta.writes_to(field));
            values.extend(
                gathered.filter(|it| it.tide > past.header.tide).map(|it| (it, is_newer(&it))),
            );
        }
        values.extend(newest_own.map(|op| {
            let (timestamp, seen, log) =
                (op.write.value_timestamp(), op.write.seen, op.position.log);
            (RegisterWrite { timestamp, log, tide: TideNo::MAX, seen }, op.arrival > past.number)
        }));
        values.sort_by_key(|(it, _)| (it.timestamp, it.log, it.tide, it.seen));
        let lowest_newer = values.iter().position(|&(_, is_newer)| is_newer);
        // A value can only win if it has seen every delete, also those from before the arrival.
        for (index, &(value, is_newer)) in values.iter().enumerate().rev() {
            match self.extend_back(history, value.seen) {
                Err(error) if lowest_newer.is_some_and(|it| it <= index) => return Err(error),
                // It is always safe to beat a value that does not count.
                Ok(()) | Err(_) => {}
            }
            let has_seen = |delete: Tombstone| {
                delete.tide <= value.seen
                    || delete.log == value.log
                        && delete.other_tide == 0
                        && delete.tide <= value.tide
            };
            if history.deltas.iter().filter_map(Row::tombstone).all(has_seen) {
                return Ok(Some((value, is_newer)));
            }
        }
        Ok(None)
    }

    /// Whether an unseen add of `member` has seen every add that the write must take out. Whatever
    /// takes out that add takes out those too, so the remove would change no read.
    fn is_added_again(
        &self,
        field: &Text,
        member: &Text,
        history: &mut History,
    ) -> Result<bool, Error> {
        let (past, key) = (self.past, history.key);
        let gathered = |history: &History| {
            Vec::from_iter(history.deltas.iter().flat_map(|delta| delta.adds_of(field, member)))
        };
        let (mut unseen, mut seen): (Vec<_>, Vec<_>) =
            gathered(history).into_iter().partition(|add| {
                let is_later =
                    self.arrived_later(key, OwnChange::Add(field, member, add.timestamp));
                add.tide > past.header.tide
                    && self.order(add.tide, add.log, add.seen, add.timestamp, is_later)
                        == Order::Unseen
            });
        for op in history.own.iter().filter(|op| added_by(op.op()) == Some((field, member))) {
            let add = SetAdd {
                log: op.position.log,
                proposed_in: None,
                tide: TideNo::MAX,
                seen: op.write.seen,
                timestamp: op.write.timestamp,
            };
            if op.arrival > past.number { unseen.push(add) } else { seen.push(add) }
        }
        // An add that follows a proposal in its log can outlast it: a remove may see only the
        // proposal's tide, or the add may have seen a delete that the proposal has not.
        let has_seen = |later: &SetAdd, add: &SetAdd| {
            add.tide <= later.seen
                || add.log == later.log && add.log != GATHERER_LOG
                || later.proposed_in == Some(add.log)
                    && add.tide <= later.tide
                    && add.seen <= later.seen
        };
        unseen.retain(|later| seen.iter().all(|add| has_seen(later, add)));
        unseen.sort_by_key(|later| later.seen);
        // The add's replica may have lacked tides from before the arrival.
        for later in unseen.iter().rev() {
            self.extend_back(history, later.seen)?;
            if gathered(history)
                .iter()
                .all(|add| add.tide > past.header.tide || has_seen(later, add))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The order of arrival in the log that the write arrived at, if that is still known.
    fn arrival_order(&self) -> Option<&ArrivalOrder> {
        let own = self.state.own_log().filter(|own| own.id() == self.past.log)?;
        own.arrival_order(self.past.header.tide)
    }

    /// Whether `change` of the row `key` arrived after the write, if the own log is known to have it.
    fn arrived_later(&self, key: &RowKey, change: OwnChange) -> Option<bool> {
        self.arrival_order()?.is_later(key, change, self.past.number)
    }

    /// The order of a write of `log` with `seen` and `timestamp`, which is in `tide`.
    /// `arrived_later` is from [`Self::arrived_later`], and counts only for the own log.
    fn order(
        &self,
        tide: TideNo,
        log: LogId,
        seen: TideNo,
        timestamp: Timestamp,
        arrived_later: Option<bool>,
    ) -> Order {
        let is_earlier = timestamp < self.past.timestamp;
        if self.awaited.options.sessions().any(|session| session.tide.tide >= tide) {
            return Order::Seen;
        }
        // The timestamps within one log never fall. An equal one shows only that the log had not
        // saved that write yet, so it is judged like another log's.
        let by_timestamp = (timestamp != self.past.timestamp).then_some(!is_earlier);
        if log == self.past.log
            && let Some(is_later) = arrived_later.or(by_timestamp)
        {
            return if is_later { Order::Unseen } else { Order::Seen };
        }
        if self.covered_upto(log).is_some_and(|end| timestamp <= end) {
            return Order::Seen;
        }
        // It was not saved when this write arrived if the drain missed it, or if it has seen the
        // request for the drain. Otherwise only the clocks say which came first.
        match self.awaited.drained.is_some_and(|it| tide <= it.by && seen < it.asked_in) {
            true if is_earlier => Order::Seen,
            true => Order::Doubtful,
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
