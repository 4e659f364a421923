//! What a conditional write adds to a keyed one (rules K6 to K8 in `docs/protocol.md`).
//!
//! It never takes the fast path. Its conditions are judged in the step that stamps its proposal,
//! and every row that it tests or changes guards that proposal. A false condition proposes the
//! receipt alone, with the same guards, so neither answer can rest on an old tide. A dropped
//! proposal is judged again, and so is one that is certain to be dropped.

use std::time::Duration;

use tidemark_crdt::{Dot, Op, Position, Precondition, RowKey, TideNo, WriteKey};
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

/// The rows that guard the proposals of a write, besides its receipt. Only a conditional write has any.
#[derive(Default)]
pub(super) struct Guards {
    pub rows: Vec<RowKey>,
    /// The tide on which the latest proposal was judged.
    pub checked: TideNo,
    /// The last proposal that was given up before its tide.
    overtaken: Option<Position>,
}

impl Guards {
    pub fn of(ops: &[Op], precondition: &Precondition) -> Self {
        Self { rows: precondition.guards(ops).into_iter().cloned().collect(), ..Self::default() }
    }

    /// Whether the own log has saved a write to a guard that no tide has yet. That write would be
    /// gathered first, and a proposal would be dropped for it.
    pub fn await_own_write(&self, state: &State) -> bool {
        self.rows.iter().any(|row| state.shown_layer(row).is_some_and(|layer| !layer.is_empty()))
    }

    /// Whether to give up the undecided `proposal`, because a tide has changed a guard and so it
    /// will be dropped. A write has at most two in flight, however often its rows change.
    pub fn give_up_if_overtaken(&mut self, state: &State, proposal: Dot) -> bool {
        // A filter's answer is not enough, since the client may be told that this was refused.
        let is_changed = |row: &RowKey| state.layers().has_changed(row, self.checked);
        let is_only_one = self.overtaken.is_none_or(|last| state.header().vector.includes(last));
        let gives_up = is_only_one && self.rows.iter().any(is_changed);
        if gives_up {
            self.overtaken = Some(proposal.position);
        }
        gives_up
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
