//! What a conditional write adds to a keyed one (rules K6 to K8 in `docs/protocol.md`).
//!
//! It never takes the fast path. Its conditions are judged in the step that stamps its proposal,
//! and every row that it tests or changes guards that proposal. A false condition proposes the
//! receipt alone, with the same guards, so neither answer can rest on an old tide. A dropped
//! proposal is judged again.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_crdt::{Op, Precondition, RowKey, WriteKey};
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

/// The rows that guard the proposals of a write, besides its receipt.
pub(super) fn guards_of(ops: &[Op], precondition: &Precondition) -> Vec<RowKey> {
    if precondition.conditions().is_empty() {
        return Vec::new();
    }
    BTreeSet::from_iter(precondition.named_rows(ops)).into_iter().cloned().collect()
}

/// A home would store another write under the same key without asking the gatherer.
pub(super) fn check_has_no_home(key: &WriteKey) -> Result<(), Error> {
    let why = "the idempotency key of a conditional write must not name a home; leave out `@HOME`";
    if key.home().is_some() { Err(Error::Invalid(why.into())) } else { Ok(()) }
}

/// Whether the own log has saved a write to one of `guards` that no tide has yet. That write would
/// be gathered first, and a proposal would be dropped for it.
pub(super) fn awaits_own_write(state: &State, guards: &[RowKey]) -> bool {
    guards.iter().any(|row| state.shown_layer(row).is_some_and(|layer| !layer.is_empty()))
}

/// Fails if too little time is left to judge the write again. None of its proposals may be undecided.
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
