//! Writes that count only if their rows are still as they were read.

use tidemark_client::{Client, Code, Condition, Op, RowId, Saved, WriteError, WriteOptions};
use tidemark_crdt::TideNo;

use crate::Error;

/// How often a row is read and written before it counts as too busy.
pub(crate) const MAX_ATTEMPTS: usize = 12;
/// A conditional write waits for a tide, so many must be in flight.
pub(crate) const WRITE_CONCURRENCY: usize = 512;

/// What became of a conditional write.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    /// It is saved in this tide.
    Saved(TideNo),
    /// The condition `index` was false at `tide`, which the client's session now covers.
    False { index: usize, tide: TideNo },
    /// Its rows changed too often for it to be judged. It may still be saved, if they stop.
    Contended,
}

pub(crate) async fn write_if(
    client: &mut Client,
    conditions: Vec<Condition>,
    ops: Vec<Op>,
) -> Result<Verdict, Error> {
    let options = WriteOptions { only_if: Some(conditions), ..WriteOptions::default() };
    verdict(client.write_with(ops, options).await)
}

pub(crate) fn verdict(answer: Result<Saved, WriteError>) -> Result<Verdict, Error> {
    match answer {
        Ok(saved) => Ok(Verdict::Saved(saved.seq)),
        Err(WriteError::Refused(tidemark_client::Error::ConditionFailed { index, tide })) => {
            Ok(Verdict::False { index, tide })
        }
        Err(WriteError::Refused(cause) | WriteError::Unknown { cause, .. })
            if cause.code() == Some(Code::Contended) =>
        {
            Ok(Verdict::Contended)
        }
        Err(error) => Err(error.into()),
    }
}

/// No tide after `since` has a write to `row`.
pub(crate) fn unchanged(row: &RowId, since: TideNo) -> Condition {
    row.unchanged_since(since)
}

/// No tide after `since` deletes `row`.
pub(crate) fn not_deleted(row: &RowId, since: TideNo) -> Condition {
    row.not_deleted_since(since)
}
