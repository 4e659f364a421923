//! What a conditional write adds to a keyed one (rules K6 to K8 in `docs/protocol.md`).
//!
//! It never takes the fast path. Its conditions are judged in the step that stamps its proposal,
//! and the fields that it tests or sets guard that proposal. A false condition proposes the receipt
//! alone, so neither answer can rest on an old tide. Bounds on counters are left to the gatherer
//! (rule K11). A dropped proposal is judged again, and so is one that is certain to be dropped.

use std::time::Duration;

use tidemark_crdt::{
    Check, Dot, Op, Position, Precondition, Read, Row, RowKey, TideNo, Touch, WriteKey, conflicts,
};
use tokio::time::Instant;

use super::KeyedAnswer;
use crate::state::State;
use crate::write::WriteRequest;
use crate::{Error, Replica, WriteError};

/// A proposal is decided within about this time. One that began later would often end as unknown,
/// where the write can still be refused.
const DECISION_TIME: Duration = Duration::from_secs(1);

impl Replica {
    /// A key for a conditional write that came without one.
    pub(in crate::write) fn new_key(&self) -> Result<WriteKey, Error> {
        let env = self.shared.bucket.env();
        let name = format!("{:016x}", env.random());
        Ok(WriteKey::new(self.clock_ms() / 1000, &name)?)
    }
}

/// What guards the proposals of a write, besides its receipt. Only a conditional write has anything.
#[derive(Default)]
pub(super) struct Guards {
    /// The rows that it names.
    pub rows: Vec<RowKey>,
    /// The tide on which it was last judged.
    pub checked: TideNo,
    /// What its conditions read then.
    pub checks: Vec<Check>,
    /// Whether one was firmly false, so that the proposal has no operations.
    is_refusal: bool,
    /// No tide up to this one is known to conflict with that proposal.
    examined: TideNo,
    /// The last proposal that was given up before its tide.
    overtaken: Option<Position>,
}

impl Guards {
    pub fn of(ops: &[Op], precondition: &Precondition) -> Self {
        Self { rows: precondition.guards(ops).into_iter().cloned().collect(), ..Self::default() }
    }

    /// Notes the `checks` that were made on the last `tide`.
    pub fn note_judged(&mut self, checks: Vec<Check>, is_refusal: bool, tide: TideNo) {
        if !self.rows.is_empty() {
            (self.checks, self.is_refusal) = (checks, is_refusal);
        }
        (self.checked, self.examined) = (tide, tide);
    }

    /// The operations of the latest proposal, for a write with `ops`.
    fn proposed<'a>(&self, ops: &'a [Op]) -> &'a [Op] {
        if self.is_refusal { &[] } else { ops }
    }

    /// The touches of `row` that drop that proposal.
    fn conflicts<'a>(&'a self, ops: &'a [Op], row: &RowKey) -> impl Iterator<Item = Touch<'a>> {
        conflicts(&self.checks, self.proposed(ops)).filter(move |it| it.0 == row).map(|it| it.1)
    }

    fn conflicts_with(&self, ops: &[Op], row: &RowKey, delta: &Row) -> bool {
        self.conflicts(ops, row).any(|touch| delta.has(touch))
    }

    /// Whether a tide since the latest proposal was judged has a write that conflicts with it. If a row's
    /// deltas are too large to tell, any write to that row counts.
    pub fn has_conflict(&self, state: &State, ops: &[Op]) -> bool {
        self.rows.iter().any(|row| match state.layers().deltas_after(row, self.checked) {
            Some(deltas) => deltas.iter().any(|delta| self.conflicts_with(ops, row, delta)),
            None => state.layers().has_changed(row, self.checked),
        })
    }

    /// Whether the own log has saved a write that no tide has yet, and for which a proposal would be
    /// dropped. A write to the `missing` row is awaited too, which is quicker than a drain.
    pub fn await_own_write(&self, state: &State, ops: &[Op], missing: Option<&RowKey>) -> bool {
        self.rows.iter().any(|row| {
            state.shown_layer(row).is_some_and(|layer| {
                missing == Some(row) && !layer.is_empty() || self.conflicts_with(ops, row, &layer)
            })
        })
    }

    /// Whether to give up the undecided `proposal`, because a tide conflicts with it and so it will be
    /// dropped. A write has at most two in flight, however often its rows change.
    pub fn give_up_if_overtaken(&mut self, state: &State, ops: &[Op], proposal: Dot) -> bool {
        let header = state.header();
        if self.examined == header.tide
            || self.overtaken.is_some_and(|last| !header.vector.includes(last))
        {
            return false;
        }
        let gives_up = self.rows.iter().any(|row| self.is_overtaken_in(row, state, ops));
        self.examined = header.tide;
        if gives_up {
            self.overtaken = Some(proposal.position);
        }
        gives_up
    }

    /// True only if that is certain, since the client may be told that its write was refused.
    fn is_overtaken_in(&self, row: &RowKey, state: &State, ops: &[Op]) -> bool {
        if self.conflicts(ops, row).any(|touch| touch == Touch::Any) {
            return state.layers().has_changed(row, self.examined);
        }
        // A row in which the write only counts or adds is often busy, and hardly ever conflicts.
        let tests_value = |it: &Check| matches!(it.read, Read::Register(_) | Read::Member(..));
        let has_rivals = self.checks.iter().any(|it| it.row == *row && tests_value(it))
            || self.proposed(ops).iter().any(|op| op.row == *row && op.change.replaces().is_some());
        let deltas = has_rivals.then(|| state.layers().deltas_after(row, self.examined)).flatten();
        deltas.iter().flatten().any(|delta| self.conflicts_with(ops, row, delta))
    }
}

/// A home would store another write under the same key without asking the gatherer.
pub(super) fn check_has_no_home(key: &WriteKey) -> Result<(), Error> {
    let why = "the idempotency key of a conditional write must not name a home; leave out `@HOME`";
    if key.home().is_some() { Err(Error::Invalid(why.into())) } else { Ok(()) }
}

/// Fails if too little time is left to judge the write again. None of its proposals may still count.
pub(super) fn check_time_for_another_try<F>(
    request: &WriteRequest<'_, F>,
) -> Result<(), WriteError> {
    let allowed = request.stamp_by - request.arrival.at;
    if Instant::now() + DECISION_TIME.min(allowed / 2) > request.stamp_by {
        return Err(WriteError::refused(Error::Contended));
    }
    Ok(())
}

/// Counts the answer to one attempt of a conditional write.
pub(super) fn count_answer(answer: &KeyedAnswer) {
    let result = match answer.result.as_ref().map_err(|failure| &failure.error) {
        _ if answer.replayed => "replayed",
        Ok(_) => "saved",
        Err(Error::ConditionFailed { .. }) => "condition_failed",
        Err(Error::Contended) => "contended",
        Err(_) => "error",
    };
    metrics::counter!("tidemark_conditional_writes_total", "result" => result).increment(1);
}
