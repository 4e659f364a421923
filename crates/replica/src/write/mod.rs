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
//!
//! `keyed` adds what a write with an idempotency key needs in order to take effect only once, and
//! `purge` makes the reaper's deletes.

mod cadence;
mod clock;
mod keyed;
mod overlay;
mod own_log;
mod purge;
mod push;
mod recent_keys;
mod request_hash;

use tidemark_crdt::{Admission, Batch, Dot, Op, Position, RowKey};
use tokio::time::{Instant, timeout_at};

pub(crate) use self::clock::StampClock;
pub use self::keyed::KeyedAnswer;
pub(crate) use self::overlay::OwnOp;
pub(crate) use self::own_log::OwnLog;
use self::own_log::{Fate, Stamped};
pub(crate) use self::push::push_for_ever;
pub(crate) use self::recent_keys::RecentKeys;
use crate::health::CAUGHT_UP;
use crate::state::{Shared, State};
use crate::{Call, Error, Pull, Replica, Session, WriteError};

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
        let request = Request::new(&batch, if_exists, call, abandoned);
        let stamped = shared.admit(batch, &request).await.map_err(WriteError::refused)?;
        stamped.saved(shared, request.deadline).await
    }
}

/// The circumstances of a write that has yet to be stamped.
struct Request<'a, F> {
    call: &'a Call,
    arrived: Instant,
    deadline: Instant,
    /// The rows that must exist.
    required: Vec<RowKey>,
    /// Whether its client has hung up.
    abandoned: F,
}

impl<'a, F> Request<'a, F> {
    fn new(batch: &Batch, if_exists: bool, call: &'a Call, abandoned: F) -> Self {
        let mut required: Vec<RowKey> = Vec::new();
        if if_exists {
            required.extend(batch.ops().iter().map(|op| op.row.clone()));
            required.sort_unstable();
            required.dedup();
        }
        Self { call, arrived: Instant::now(), deadline: call.deadline(), required, abandoned }
    }
}

impl<'a> Request<'a, fn() -> bool> {
    /// For writes that the replica makes of its own accord.
    fn unconditional(call: &'a Call) -> Self {
        let (arrived, deadline) = (Instant::now(), call.deadline());
        Self { call, arrived, deadline, required: Vec::new(), abandoned: || false }
    }
}

impl Stamped {
    /// Waits until the write's segment is in the bucket.
    async fn saved(self, shared: &Shared, deadline: Instant) -> Result<Saved, WriteError> {
        let position = self.dot.position;
        match timeout_at(deadline, self.fate).await {
            Ok(Ok(Fate::Saved)) => {
                let session =
                    Session { database: shared.database, tide: self.seen, plus: Some(position) };
                Ok(Saved { position, session })
            }
            Ok(Ok(Fate::Refused)) => Err(WriteError::refused(Error::NotReady)),
            Ok(Err(_)) => Err(WriteError::unknown(Error::NotReady)),
            Err(_) => Err(WriteError::unknown(shared.why_too_slow())),
        }
    }
}

impl Shared {
    /// Catches up as far as its call asks, and stamps an ordinary write.
    async fn admit(
        &self,
        batch: Batch,
        request: &Request<'_, impl Fn() -> bool>,
    ) -> Result<Stamped, Error> {
        self.check_session(request.call)?;
        if request.call.pull == Pull::Strong {
            self.drain_for(request).await?;
        }
        let stamp = |state: &mut State, missing: Option<&RowKey>| match missing {
            Some(key) => Err(Error::NoSuchRow(key.clone())),
            None => self.stamp(state, request, batch.into_ops(), |_| Admission::default()),
        };
        self.when_writable(request, stamp).await
    }

    /// Waits until the tides applied hold every write that was saved before now. Unlike a strong
    /// read, a write does not wait for a replica that is not ready.
    async fn drain_for(&self, request: &Request<'_, impl Fn() -> bool>) -> Result<(), Error> {
        self.may_write(&mut self.lock(), request.arrived)?;
        Box::pin(self.drain(request.deadline)).await
    }

    /// Catches up with the session. Then calls `finish` under the lock, at a moment when the write
    /// may be stamped, with one of its required rows that does not exist, if there is one.
    async fn when_writable<T>(
        &self,
        request: &Request<'_, impl Fn() -> bool>,
        finish: impl FnOnce(&mut State, Option<&RowKey>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Request { call, arrived, deadline, .. } = *request;
        let can_stamp = |state: &mut State| match self.may_write(state, arrived) {
            Ok(()) if !state.has_reached(call.session) => Err(Error::BehindSession),
            Ok(()) if Instant::now() >= deadline => Err(Error::Timeout),
            verdict => verdict,
        };
        let settled =
            |state: &mut State| Some(can_stamp(state)).filter(|v| *v != Err(Error::BehindSession));
        self.wait_until(deadline, settled).await.unwrap_or(Err(Error::BehindSession))?;

        // The check and the stamp share one hold of the lock, so they see exactly the same past.
        let finish = |state: &mut State, missing: Option<&RowKey>| {
            can_stamp(state)?;
            finish(state, missing)
        };
        self.check_existence(&request.required, deadline, finish).await?
    }

    /// Adds `ops` to the own log, as having seen `state`.
    fn stamp(
        &self,
        state: &mut State,
        request: &Request<'_, impl Fn() -> bool>,
        ops: Vec<Op>,
        admission: impl FnOnce(Dot) -> Admission,
    ) -> Result<Stamped, Error> {
        let State { own: Some(own), header, clock, .. } = state else {
            return Err(Error::NotReady);
        };
        if !own.has_room_for(&ops, self.budget.own_writes) {
            return Err(Error::Overloaded);
        }
        if (request.abandoned)() {
            metrics::counter!("tidemark_abandoned_writes_total").increment(1);
            return Err(Error::Timeout);
        }
        if !own.has_unsent() {
            self.push_wanted.notify_one();
        }
        let store_ms = *self.bucket.store_time_ms().end();
        let timestamp = clock.stamp(own.id(), self.bucket.env().wall_clock_ms(), store_ms, header);
        Ok(own.append(ops, admission, header, timestamp))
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
