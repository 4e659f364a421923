//! The write path.
//!
//! A write is **stamped** on arrival with the last tide applied, which fixes what it has seen. It
//! reads nothing, so a cold row costs no more than a hot one. It then waits in the [`OwnLog`] for
//! the next segment, which `push` stores, and is answered when that segment and all before it are
//! in the bucket.
//!
//! A write is stamped once or never. One that cannot be stamped now is refused rather than queued,
//! and one whose log ends is failed rather than moved to the next log: with a fresh stamp it would
//! have "seen" deletes made since its client sent it, and would bring their rows back.

mod cadence;
mod clock;
mod overlay;
mod own_log;
mod push;

use tidemark_crdt::{Batch, Position, RowKey};
use tokio::time::{Instant, timeout_at};

pub(crate) use self::clock::StampClock;
pub(crate) use self::overlay::OwnOp;
pub(crate) use self::own_log::OwnLog;
use self::own_log::{Fate, Receipt};
pub(crate) use self::push::push_for_ever;
use crate::health::CAUGHT_UP;
use crate::state::{Shared, State};
use crate::{Call, Error, Outcome, Replica, Session, WriteError};

/// A write that is durably in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    /// The segment that holds it.
    pub position: Position,
    /// The token for the client's next call.
    pub session: Session,
}

impl Replica {
    /// Saves `batch`. With `if_exists`, only if every row that it names exists.
    pub async fn write(
        &self,
        batch: Batch,
        if_exists: bool,
        call: &Call,
    ) -> Result<Saved, WriteError> {
        self.write_unless(batch, if_exists, call, || false).await
    }

    /// As [`Self::write`], for a server whose client may hang up while the write waits.
    ///
    /// A client that has given up may have gone on to delete this very row. Stamped now, the write
    /// would count as newer than that delete, and bring the row back. So `abandoned` is asked at the
    /// last moment, and if it says yes the write is refused with [`Error::Timeout`].
    pub async fn write_unless(
        &self,
        batch: Batch,
        if_exists: bool,
        call: &Call,
        abandoned: impl Fn() -> bool,
    ) -> Result<Saved, WriteError> {
        let shared = &*self.shared;
        let deadline = call.deadline();
        let failed = |outcome, error| WriteError { outcome, error };
        let Receipt { position, seen, fate } =
            (shared.admit(batch, if_exists, call, deadline, abandoned).await)
                .map_err(|error| failed(Outcome::Refused, error))?;
        match timeout_at(deadline, fate).await {
            Ok(Ok(Fate::Saved)) => {
                let session =
                    Session { database: shared.database, tide: seen, plus: Some(position) };
                Ok(Saved { position, session })
            }
            Ok(Ok(Fate::Refused)) => Err(failed(Outcome::Refused, Error::NotReady)),
            Ok(Err(_)) => Err(failed(Outcome::Unknown, Error::NotReady)),
            Err(_) => Err(failed(Outcome::Unknown, shared.why_too_slow())),
        }
    }
}

impl Shared {
    /// Catches up with the session, and stamps the write.
    async fn admit(
        &self,
        batch: Batch,
        if_exists: bool,
        call: &Call,
        deadline: Instant,
        abandoned: impl Fn() -> bool,
    ) -> Result<Receipt, Error> {
        let arrived = Instant::now();
        self.check_session(call)?;
        let can_stamp = |state: &mut State| match self.may_write(state, arrived) {
            Ok(()) if !state.has_reached(call.session) => Err(Error::BehindSession),
            Ok(()) if Instant::now() >= deadline => Err(Error::Timeout),
            verdict => verdict,
        };
        let settled =
            |state: &mut State| Some(can_stamp(state)).filter(|v| *v != Err(Error::BehindSession));
        self.wait_until(deadline, settled).await.unwrap_or(Err(Error::BehindSession))?;

        let mut required: Vec<RowKey> = Vec::new();
        if if_exists {
            required.extend(batch.ops().iter().map(|op| op.row.clone()));
            required.sort_unstable();
            required.dedup();
        }
        // The check and the stamp share one hold of the lock, so they see exactly the same past.
        let stamp = |state: &mut State, missing: Option<&RowKey>| {
            can_stamp(state)?;
            let State { own: Some(own), header, clock, .. } = state else {
                return Err(Error::NotReady);
            };
            if let Some(key) = missing {
                return Err(Error::NoSuchRow(key.clone()));
            }
            if !own.has_room_for(&batch, self.budget.own_writes) {
                return Err(Error::Overloaded);
            }
            if abandoned() {
                metrics::counter!("tidemark_abandoned_writes_total").increment(1);
                return Err(Error::Timeout);
            }
            if !own.has_unsent() {
                self.push_wanted.notify_one();
            }
            let timestamp = clock.stamp(self.bucket.env().wall_clock_ms(), header);
            Ok(own.append(batch, header, timestamp))
        };
        self.check_existence(&required, deadline, stamp).await?
    }

    /// Whether a write that came to light at `arrived` may be stamped now.
    pub(crate) fn may_write(&self, state: &mut State, arrived: Instant) -> Result<(), Error> {
        let is_halted = self.bucket.check_not_halted().is_err();
        if is_halted || state.closing || state.health.may_have_slept_on(arrived) {
            return Err(Error::NotReady);
        }
        // A replica that can push but not pull would hold the tidemark back, with a log too busy
        // to seal.
        let caught_up = state.health.age().is_some_and(|age| age <= CAUGHT_UP);
        match state.own.as_ref().map(OwnLog::is_stuck) {
            Some(true) => Err(Error::BucketUnreachable),
            Some(false) if caught_up => Ok(()),
            _ if self.is_cut_off(state) => Err(Error::BucketUnreachable),
            _ => Err(Error::NotReady),
        }
    }

    /// The likeliest reason why something that needed the bucket ran out of time.
    pub(crate) fn why_too_slow(&self) -> Error {
        let mut state = self.lock();
        let stuck = state.own.as_ref().is_some_and(OwnLog::is_stuck);
        if stuck || self.is_cut_off(&mut state) { Error::BucketUnreachable } else { Error::Timeout }
    }
}
