//! The write path: a write-ahead log in the bucket, with group commit.
//!
//! A write is **stamped** on arrival with the last tide applied, which fixes what it has seen. The
//! write reads nothing, so a cold row costs no more than a hot one. It then waits in the
//! [`OwnLog`](crate::state::OwnLog) for the next segment, which `push` stores, and is answered when
//! that segment and all before it are in the bucket.
//!
//! A write is stamped once or never. One that cannot be stamped now is refused rather than queued,
//! and one whose log ends is failed rather than moved to the next log: with a fresh stamp it would
//! have "seen" deletes made since its client sent it, and would bring their rows back (rule W6 in
//! `docs/protocol.md`).
//!
//! - `stamp` checks a write's conditions, and stamps it.
//! - `push` stores segments, at the times that `push_schedule` chooses.
//! - `log_lifecycle` gets a log, and cleans up when the log has ended.
//! - `segment_repair` stores a segment again if the bucket loses it.
//! - `keyed` makes a write with an idempotency key take effect only once. Such a write may be sent
//!   again at any time, so it may also be stamped again while its client waits.

mod keyed;
mod log_lifecycle;
mod push;
mod push_schedule;
mod segment_repair;
mod stamp;

use tidemark_crdt::{Batch, CommitMode, Position, RowKey};
use tokio::time::{Instant, timeout_at};

pub use self::keyed::KeyedAnswer;
pub(crate) use self::log_lifecycle::run_logs;
use self::stamp::drain_before_write;
pub(crate) use self::stamp::{WriteRequest, stamp, when_writable};
use crate::shared::Shared;
use crate::state::{Stamped, State, WriteOutcome};
use crate::{Error, Pull, Replica, RequestOptions, Session, WriteError};

/// A write that is durably in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    /// The segment that holds it.
    pub position: Position,
    /// The token for the client's next call.
    pub session: Session,
}

impl Replica {
    /// Saves `batch`. With `if_exists`, only if every row that it names exists. With
    /// [`Pull::Strong`], it first sees every write that was saved anywhere before the call.
    pub async fn write(
        &self,
        batch: Batch,
        if_exists: bool,
        options: &RequestOptions,
    ) -> Result<Saved, WriteError> {
        self.write_unless(batch, if_exists, options, || false).await
    }

    /// As [`Self::write`], for a server whose client may disconnect while the write waits.
    ///
    /// A client that has disconnected may have deleted the same row since. Stamped now, the write
    /// would count as newer than that delete, and bring the row back. So `abandoned` is called just
    /// before the stamp, and if it returns true the write is refused with [`Error::Timeout`].
    pub async fn write_unless(
        &self,
        batch: Batch,
        if_exists: bool,
        options: &RequestOptions,
        abandoned: impl Fn() -> bool,
    ) -> Result<Saved, WriteError> {
        let shared = &*self.shared;
        let request = WriteRequest::new(&batch, if_exists, options, abandoned);
        let stamped =
            stamp_when_writable(shared, batch, &request).await.map_err(WriteError::refused)?;
        stamped.saved(shared, request.deadline).await
    }
}

impl Stamped {
    /// Waits until the write's segment is in the bucket.
    async fn saved(self, shared: &Shared, deadline: Instant) -> Result<Saved, WriteError> {
        let position = self.dot.position;
        match timeout_at(deadline, self.outcome).await {
            Ok(Ok(WriteOutcome::Saved)) => {
                let session = Session {
                    database: shared.database,
                    tide: self.seen,
                    own_segment: Some(position),
                };
                Ok(Saved { position, session })
            }
            Ok(Ok(WriteOutcome::Refused)) => Err(WriteError::refused(Error::NotReady)),
            // The log has ended, and nothing shows whether the segment lies before its seal.
            Ok(Err(_)) => Err(WriteError::unknown(Error::NotReady)),
            Err(_) => Err(WriteError::unknown(shared.timeout_error())),
        }
    }
}

/// Catches up as far as the request asks, and stamps a write that has no idempotency key.
async fn stamp_when_writable(
    shared: &Shared,
    batch: Batch,
    request: &WriteRequest<'_, impl Fn() -> bool>,
) -> Result<Stamped, Error> {
    shared.check_session(request.options)?;
    if request.options.pull == Pull::Strong {
        drain_before_write(shared, request).await?;
    }
    let finish = |state: &mut State, missing: Option<&RowKey>| match missing {
        Some(key) => Err(Error::NoSuchRow(key.clone())),
        None => stamp(shared, state, request, batch.into_ops(), |_| CommitMode::default()),
    };
    when_writable(shared, request, finish).await
}
