//! Waiting until the replica is new enough for a read.

use tidemark_crdt::{Position, TideNo};
use tokio::time::Instant;

use crate::health::RECENT;
use crate::state::{Shared, State};
use crate::{Call, Error, Pull};

impl Shared {
    /// Waits for what `call` asks, and says whether it had to.
    pub(crate) async fn freshen(&self, call: &Call, deadline: Instant) -> Result<bool, Error> {
        self.check_session(call)?;
        let required = |state: &mut State| match state.health.age() {
            // Its disk may be any age, so a replica says nothing before it has caught up once.
            None => Err(Error::NotReady),
            Some(_) if self.bucket.check_not_halted().is_err() => Err(Error::NotReady),
            Some(_) if !state.has_reached(call.session) => Err(Error::BehindSession),
            Some(age) => Ok(age),
        };
        let desired = |state: &mut State| {
            let age = required(state).ok()?;
            (call.pull != Pull::Recent || age <= RECENT || self.is_cut_off(state)).then_some(())
        };
        if call.pull == Pull::Strong {
            Box::pin(self.drain(deadline)).await?;
        }
        if desired(&mut self.lock()).is_some() {
            return Ok(call.pull == Pull::Strong);
        }
        // A stale answer beats none, so part of the time is kept back for reading the rows.
        let now = Instant::now();
        self.wait_until(now + (deadline - now) * 3 / 4, desired).await;
        self.wait_until(deadline, |state| required(state).ok()).await;
        required(&mut self.lock()).map(|_| true)
    }

    /// Waits until the tides applied hold every write that was saved, anywhere, before now.
    ///
    /// The replica pushes a segment that asks for a drain. The tide that takes that segment is cut
    /// after now, and the gatherer then reads every log to its end.
    pub(crate) async fn drain(&self, deadline: Instant) -> Result<(), Error> {
        let drained = async {
            let asked_in = loop {
                let position = self.wait(|state| self.ask_for_drain(state)).await?;
                if let Some(tide) = self.wait(|state| tide_that_took(state, position)).await {
                    break tide;
                }
            };
            self.wait(|state| (state.header.drained >= asked_in).then_some(())).await;
            Ok(())
        };
        tokio::time::timeout_at(deadline, drained)
            .await
            .unwrap_or_else(|_| Err(self.why_too_slow()))
    }

    fn ask_for_drain(&self, state: &mut State) -> Option<Result<Position, Error>> {
        match self.may_write(state, Instant::now()) {
            Ok(()) => {
                self.push_wanted.notify_one();
                state.own.as_mut().map(|own| Ok(own.ask_for_drain()))
            }
            Err(Error::NotReady) if !state.closing => None,
            Err(error) => Some(Err(error)),
        }
    }
}

/// Once it is settled: a tide no older than the one that took the request at `position`, or
/// `None` if the log ended first. A retired log "includes" even the segments it never had.
fn tide_that_took(state: &State, position: Position) -> Option<Option<TideNo>> {
    if state.own.as_ref().is_none_or(|own| own.id() != position.log) {
        return Some(None);
    }
    state.header.vector.includes(position).then_some(Some(state.header.drain_asked))
}
