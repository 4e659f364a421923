//! Writes with an idempotency key, which take effect once however often they are sent.
//!
//! Each copy of such a write goes through these steps, under one hold of the lock:
//!
//! 1. If the key is older than the database remembers, it is turned away: its receipt may be gone.
//! 2. If this replica's log is the key's *home* and the key is young, the write takes the **fast
//!    path**. It is stamped with its receipt as an ordinary write, unless the own log has the key.
//! 3. If there is a receipt, that is the answer.
//! 4. If the home could still take the fast path, the copy waits, and starts again.
//! 5. The write is stamped as a **proposal**, guarded by its receipt. Of several proposals the
//!    gatherer accepts at most one. Nothing shows a proposal, or answers it, before a tide has.
//!    Its receipt names it, which tells its copy whether it was the first.
//!
//! A failed `if_exists` is recorded like a write, and every later copy gets that answer. So before a
//! copy records one, it waits for all that is saved anywhere, and starts again.
//!
//! `journal/keyed-writes.md` has the simpler designs, and why they are wrong.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Features, Header};
use tidemark_crdt::{
    Admission, Batch, Decision, Dot, ElementRange, GATHERER_LOG, Op, Position, Receipt, Row,
    RowKey, TideNo, WriteKey,
};
use tokio::time::Instant;

use super::request_hash::request_hash;
use super::{Request, Saved, Stamped};
use crate::state::{Shared, State};
use crate::{Call, Error, Outcome, Pull, Replica, WriteError};

/// A home keeps a key in memory until its fast path ends, so it takes none from further ahead.
const MAX_FAST_PATH_AHEAD_MS: u64 = 30_000;
/// While keyed writes are switched off, the manifest is read again for one at most this often.
const FEATURE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The answer to one copy of a keyed write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyedAnswer {
    /// [`Outcome::Refused`] concerns this copy only, unless the error is [`Error::NoSuchRow`].
    pub result: Result<Saved, WriteError>,
    /// Whether it repeats what became of another copy.
    pub replayed: bool,
}

impl Replica {
    /// As [`Self::write`], but all calls with one `key`, to any replicas, take effect only once.
    /// After a failure, call it again with the same key.
    pub async fn write_keyed(
        &self,
        key: &WriteKey,
        batch: Batch,
        if_exists: bool,
        call: &Call,
    ) -> KeyedAnswer {
        self.write_keyed_unless(key, batch, if_exists, call, || false).await
    }

    /// As [`Self::write_keyed`], for a server: see [`Self::write_unless`].
    pub async fn write_keyed_unless(
        &self,
        key: &WriteKey,
        batch: Batch,
        if_exists: bool,
        call: &Call,
        abandoned: impl Fn() -> bool,
    ) -> KeyedAnswer {
        let checksum = checksum(key, &batch, if_exists);
        let request = Request::new(&batch, if_exists, call, abandoned);
        let (shared, ops) = (&*self.shared, batch.into_ops());
        let mut copy = KeyedCopy {
            shared,
            key,
            checksum,
            ops,
            looked_up: None,
            fence: None,
            has_drained: false,
        };
        let answer = copy.serve(&request).await;
        answer.unwrap_or_else(|failure| KeyedAnswer { result: Err(failure), replayed: false })
    }
}

/// A library's keys are unique by construction, so half of the checksum is saved in every tide.
fn checksum(key: &WriteKey, batch: &Batch, if_exists: bool) -> u32 {
    let hash = request_hash(batch, if_exists) as u32;
    if key.home().is_some() { hash >> 16 } else { hash }
}

/// One copy of a keyed write, at this replica.
struct KeyedCopy<'a> {
    shared: &'a Shared,
    key: &'a WriteKey,
    checksum: u32,
    ops: Vec<Op>,
    /// The receipt's row, as of the end of a tide.
    looked_up: Option<(Arc<Row>, TideNo)>,
    /// A tide whose clock has ended the key's fast path.
    fence: Option<TideNo>,
    /// Whether the tides applied hold every write that was saved before this copy arrived.
    has_drained: bool,
}

/// How far one hold of the lock has brought a copy.
enum Step {
    /// It is in the own log, with this receipt.
    Fast(Stamped, Receipt),
    /// Another copy is in this segment of the own log, with this receipt.
    InOwnLog(Position, Receipt),
    Proposed(Dot),
    Found(Receipt),
    /// The receipt's row must be fetched first.
    LookUp,
    /// It must first see every write that is saved.
    Drain,
    /// Nothing can be done until a tide after this one.
    Wait(TideNo),
}

impl KeyedCopy<'_> {
    async fn serve(
        &mut self,
        request: &Request<'_, impl Fn() -> bool>,
    ) -> Result<KeyedAnswer, WriteError> {
        let (shared, deadline) = (self.shared, request.deadline);
        shared.check_session(request.call).map_err(WriteError::refused)?;
        shared.require(Features::KEYED_WRITES, deadline).await.map_err(WriteError::refused)?;
        let (receipt, replayed) = loop {
            let step =
                shared.when_writable(request, |state, missing| self.step(state, request, missing));
            match step.await.map_err(|error| self.failure(error))? {
                Step::Fast(stamped, receipt) => {
                    let saved = stamped.saved(shared, deadline).await?;
                    if matches!(receipt.decision, Decision::NoSuchRow(_)) {
                        break (receipt, false);
                    }
                    return Ok(KeyedAnswer { result: Ok(saved), replayed: false });
                }
                Step::InOwnLog(position, receipt) => {
                    let is_saved = |state: &mut State| state.has_saved(position).then_some(());
                    shared.wait_until(deadline, is_saved).await.ok_or_else(|| self.too_slow())?;
                    // A retired log counts as saved whole, but it may have ended before that copy.
                    if shared.lock().own.as_ref().is_some_and(|own| own.has_saved(position)) {
                        break (receipt, true);
                    }
                }
                Step::Proposed(dot) => {
                    let receipt = self.decided(dot, deadline).await?;
                    break (receipt, receipt.proposal != Some(dot));
                }
                Step::Found(receipt) => break (receipt, true),
                Step::LookUp => self.look_up(deadline).await.map_err(|it| self.failure(it))?,
                Step::Drain => {
                    shared.drain_for(request).await.map_err(WriteError::refused)?;
                    self.has_drained = true;
                }
                Step::Wait(tide) => {
                    shared.next_tide(tide, deadline).await.ok_or_else(|| self.too_slow())?;
                }
            }
        };
        self.answer(receipt, replayed, request).await
    }

    /// The steps at the top of this file. `missing` is a row that fails `if_exists`.
    fn step(
        &mut self,
        state: &mut State,
        request: &Request<'_, impl Fn() -> bool>,
        missing: Option<&RowKey>,
    ) -> Result<Step, Error> {
        let (key, header) = (self.key, state.header.clone());
        self.check_age(&header)?;
        let own = state.own.as_ref().ok_or(Error::NotReady)?;
        let is_fast = key.home() == Some(own.id()) && header.clock_ms < key.fast_until_ms();
        let wants_drain = match request.call.pull {
            Pull::Strong => true,
            Pull::Recent => missing.is_some(),
            Pull::None => false,
        };
        let drain = (wants_drain && !self.has_drained).then_some(Step::Drain);
        if is_fast {
            if let Some((position, receipt)) = state.keys.in_own_log(key) {
                return Ok(Step::InOwnLog(position, receipt));
            }
            if key.fast_until_ms() - header.clock_ms > MAX_FAST_PATH_AHEAD_MS {
                return Err(Error::NotReady);
            }
        } else {
            let Some(receipt) = self.current_receipt(state) else { return Ok(Step::LookUp) };
            if let Some(receipt) = receipt {
                return Ok(Step::Found(receipt));
            }
            if !self.is_fast_path_closed(&header) {
                self.ask_for_home(state);
                // The two waits overlap, so that one call has time for both.
                return Ok(drain.unwrap_or(Step::Wait(header.tide)));
            }
        }
        if let Some(drain) = drain {
            return Ok(drain);
        }

        // A failed `if_exists` is recorded too. A delayed copy could otherwise make it untrue.
        let index_of = |row: &RowKey| self.ops.iter().position(|op| op.row == *row);
        let refusal = missing.and_then(index_of).map(|index| Decision::NoSuchRow(index as u64));
        let ops = match refusal {
            Some(_) => Vec::new(),
            None if is_fast => std::mem::take(&mut self.ops),
            // The answer may yet be another copy's, which names one of these rows.
            None => self.ops.clone(),
        };
        let receipt_at = |dot: Dot| {
            let (saved, proposal) = match is_fast {
                true => (Decision::SavedAtHome(dot.position.seq), None),
                false => (Decision::SavedInTide(0), Some(dot)),
            };
            Receipt { decision: refusal.unwrap_or(saved), checksum: self.checksum, proposal }
        };
        let stamped = self.shared.stamp(state, request, ops, |dot| Admission {
            is_proposal: !is_fast,
            receipt: Some((key.receipt_row().clone(), receipt_at(dot))),
        })?;
        if !is_fast {
            return Ok(Step::Proposed(stamped.dot));
        }
        let (position, receipt) = (stamped.dot.position, receipt_at(stamped.dot));
        state.keys.add_to_own_log(key, position, receipt);
        Ok(Step::Fast(stamped, receipt))
    }

    fn is_expired(&self, header: &Header) -> bool {
        self.key.born() < self.shared.settings.keys.oldest_born(header.clock_ms)
    }

    fn check_age(&self, header: &Header) -> Result<(), Error> {
        if self.is_expired(header) {
            return Err(Error::KeyExpired);
        }
        // This bounds how long receipts are kept. After a long outage the last tide's clock can be
        // behind, but it will step to a time that both the store and this machine have reached.
        let bucket = &self.shared.bucket;
        let witnessed_ms = bucket.env().wall_clock_ms().min(*bucket.store_time_ms().start());
        let now_ms = header.clock_ms.max(witnessed_ms);
        let ahead = Duration::from_millis((self.key.born() * 1000).saturating_sub(now_ms));
        if ahead > self.shared.settings.keys.remember {
            let why = "the time in this idempotency key is in the future; check the client's clock";
            return Err(Error::Invalid(why.into()));
        }
        Ok(())
    }

    /// Whether every copy that the key's home will ever store by the fast path is in the tides.
    fn is_fast_path_closed(&mut self, header: &Header) -> bool {
        let Some(home) = self.key.home() else { return true };
        if header.clock_ms >= self.key.fast_until_ms() {
            self.fence.get_or_insert(header.tide);
        }
        match header.owners.get(&home) {
            // The floor must pass the fence: `repair` may rebuild one tide with an earlier clock.
            Some(owner) => self.fence.is_some_and(|fence| owner.floor > fence),
            // A log that is admitted after the fence will never see an earlier clock.
            None => header.vector.is_retired(home) || self.fence.is_some(),
        }
    }

    /// Has the gatherer ask the key's home to raise its floor, and seal it if it does not.
    fn ask_for_home(&self, state: &mut State) {
        if let (Some(home), Some(own)) = (self.key.home(), &mut state.own)
            && state.keys.may_ask_for(home)
        {
            own.ask_for_home(home);
            self.shared.push_wanted.notify_one();
        }
    }

    async fn look_up(&mut self, deadline: Instant) -> Result<(), Error> {
        let rows = std::slice::from_ref(self.key.receipt_row());
        let found = self.shared.with_rows(rows, deadline, |state, mut rows| {
            (rows.remove(0).into_row(), state.header.tide)
        });
        self.looked_up = Some(found.await?);
        Ok(())
    }

    /// The key's receipt or its absence as of the last tide applied, if that needs no fetching.
    fn current_receipt(&mut self, state: &State) -> Option<Option<Receipt>> {
        let (row, tide) = self.looked_up.take()?;
        let row = state.layers.catch_up(self.key.receipt_row(), row, &ElementRange::ALL, tide)?;
        let receipt = Receipt::from_row(&row);
        self.looked_up = Some((row, state.header.tide));
        Some(receipt)
    }

    /// Waits for the tide that decides the proposal at `dot`, and returns the key's receipt.
    async fn decided(&mut self, dot: Dot, deadline: Instant) -> Result<Receipt, WriteError> {
        let shared = self.shared;
        shared.until_decided(dot, deadline).await.ok_or_else(|| self.too_slow())?;
        loop {
            let found = {
                let state = shared.lock();
                self.current_receipt(&state).map(|it| (it, self.is_expired(&state.header)))
            };
            match found {
                Some((Some(receipt), _)) => return Ok(receipt),
                Some((None, false)) => return Err(WriteError::refused(Error::NotReady)),
                // `KeyExpired` would tell the client that this copy was not stored.
                Some((None, true)) => return Err(WriteError::unknown(Error::Timeout)),
                None => self.look_up(deadline).await.map_err(WriteError::unknown)?,
            }
        }
    }

    async fn answer(
        &self,
        receipt: Receipt,
        replayed: bool,
        request: &Request<'_, impl Fn() -> bool>,
    ) -> Result<KeyedAnswer, WriteError> {
        let reused = || WriteError::refused(Error::KeyReused);
        if receipt.checksum != self.checksum {
            return Err(reused());
        }
        let position = match receipt.decision {
            Decision::SavedInTide(tide) => Position { log: GATHERER_LOG, seq: tide },
            Decision::SavedAtHome(seq) => {
                Position { log: self.key.home().ok_or_else(reused)?, seq }
            }
            Decision::NoSuchRow(index) => {
                let row = self.ops.get(index as usize).ok_or_else(reused)?.row.clone();
                let result = Err(WriteError::refused(Error::NoSuchRow(row)));
                return Ok(KeyedAnswer { result, replayed });
            }
        };
        // The own log may just have ended. What it showed then comes back with a tide.
        let session = |state: &mut State| {
            let is_shown = state.has_reached(request.call.session) && state.has_saved(position);
            is_shown.then(|| self.shared.session_at(&state.version()))
        };
        let session = self.shared.wait_until(request.deadline, session).await;
        let session = session.ok_or_else(|| self.too_slow())?;
        Ok(KeyedAnswer { result: Ok(Saved { position, session }), replayed })
    }

    /// The failure of a copy that was not stamped.
    fn failure(&self, error: Error) -> WriteError {
        let outcome = if error == Error::KeyExpired { Outcome::Unknown } else { Outcome::Refused };
        WriteError { outcome, error }
    }

    fn too_slow(&self) -> WriteError {
        WriteError::unknown(self.shared.why_too_slow())
    }
}

impl Shared {
    /// Fails unless the database has `feature` switched on.
    pub(crate) async fn require(&self, feature: Features, deadline: Instant) -> Result<(), Error> {
        let (features, read_at) = {
            let (manifest, read_at) = &self.lock().manifest;
            (manifest.features, *read_at)
        };
        if features.contains(feature) {
            return Ok(());
        }
        if read_at.elapsed() > FEATURE_CHECK_INTERVAL {
            let manifest = tokio::time::timeout_at(deadline, Box::pin(self.refresh_manifest()));
            let manifest = manifest.await.ok().and_then(Result::ok);
            if manifest.ok_or(Error::BucketUnreachable)?.features.contains(feature) {
                return Ok(());
            }
        }
        let why = format!("this database lacks {feature}; have an operator run `tidemark upgrade`");
        Err(Error::Invalid(why))
    }

    /// Waits until a tide has decided the proposal at `dot`, or ended its log.
    pub(super) async fn until_decided(&self, dot: Dot, deadline: Instant) -> Option<()> {
        let decided = |state: &mut State| state.header.vector.includes(dot.position).then_some(());
        self.wait_until(deadline, decided).await
    }
}
