//! Ending a writer's leases, before its log or term is ended without some place (rule Q33 in
//! `docs/protocol.md`).
//!
//! The place that has missed the seals still takes the writer's entries. If another then forgets its
//! seals, the two would be a majority. So the sealer *fences* the writer in the marks of the places that
//! it relies on, and waits until every earlier [lease](super::lease) has ended. From then on, a check finds
//! the fence, or no sound mark.

use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_bucket::format::{Fences, Writer};
use tidemark_bucket::{Nonce, ObjectKey, Result};
use tokio::time::sleep;

use super::lease::LEASE;
use super::marks::Marks;
use super::monitor::Monitor;
use super::{Kind, Place, Quorum, Subset};

/// The wait for the leases has steps of this length. A jump of the timer ends only one of them.
const WAIT_STEP: Duration = Duration::from_millis(100);
/// That whole wait. This process's timer may run twice as fast as that of a lease's holder.
pub(super) const FENCE_DELAY: Duration = LEASE.saturating_mul(2).saturating_add(WAIT_STEP);

/// How far this process's fences in one place have got.
#[derive(Default)]
pub(super) struct Fencing {
    wanted: Mutex<Fences>,
    /// Those that the marks have shown. It is locked during a write, so the next write has all that are
    /// wanted by then.
    written: tokio::sync::Mutex<Fences>,
    /// Those that no lease is older than.
    in_force: Monitor<Fences>,
}

impl Place {
    /// Makes this place's marks show that `writer` is fenced, and begins the wait for its leases.
    async fn write_fence(&self, writer: Writer) -> Result<()> {
        self.fencing().wanted.lock().insert(writer);
        let mut written = self.fencing().written.lock().await;
        if written.contains(writer) {
            return Ok(());
        }
        let mut fences = self.fencing().wanted.lock().clone();
        if let Some((manifest, _)) = self.bucket().known_manifest() {
            fences.insert_retired(&manifest.header.vector);
        }
        self.update_mark(|mark| mark.fences.join(&fences)).await?;
        written.join(&fences);
        tracing::debug!(place = self.name(), ?writer, "a writer is fenced");
        let place = self.clone();
        self.bucket().env().spawn_detached(async move {
            for _ in 0..FENCE_DELAY.as_millis() / WAIT_STEP.as_millis() {
                sleep(WAIT_STEP).await;
            }
            place.fencing().in_force.update(|it| it.join(&fences));
        });
        Ok(())
    }

    async fn fence(&self, writer: Writer) -> Result<()> {
        let in_force = &self.fencing().in_force;
        if !in_force.lock().contains(writer) {
            self.write_fence(writer).await?;
            in_force.until(|it| it.contains(writer).then_some(())).await;
        }
        Ok(())
    }
}

impl Quorum {
    /// Who fills the slot `key`.
    pub fn writer_of(&self, key: ObjectKey) -> Writer {
        match key {
            ObjectKey::Segment(position) => Writer::Log(position.log),
            ObjectKey::Tide(term, _) => {
                let known = self.own().bucket().known_manifest();
                // A term that is no longer listed is older than all that are.
                let listed = |term| known.as_ref()?.0.terms.number_of(term);
                let proposed = || {
                    let (_, old) = self.clients.proposed_term.lock().filter(|it| it.0 == term)?;
                    Some(listed(old)? + 1)
                };
                Writer::Term(listed(term).or_else(proposed).unwrap_or(0))
            }
            _ => panic!("{key} is not a slot"),
        }
    }

    /// Notes that this process proposes `term` to follow `old`. Its tides are fenced by the number that it
    /// gets if it is chosen.
    pub fn propose_term(&self, term: Nonce, old: Nonce) {
        *self.clients.proposed_term.lock() = Some((term, old));
    }

    /// Returns once none of `places` vouches for the entries of `writer` to anybody.
    pub(super) async fn fence(&self, places: Subset, writer: Writer) -> Result<()> {
        let fences = Vec::from_iter(self.places_in(places).map(|it| it.fence(writer)));
        try_join_all(fences).await.map(drop)
    }

    /// Reads the marks in the background, so that a fence which follows needs only one round trip.
    pub fn prepare_fence(&self) {
        for place in self.places().iter().cloned() {
            self.env().spawn_detached(async move { drop(Marks::read(place).await) });
        }
    }

    /// If a place is silent, begins to fence `writer` in the others, so that its seals will wait less.
    /// Returns whether it does. The writer then stops as at a seal.
    pub fn begin_fence(&self, writer: Writer) -> bool {
        let answering = Vec::from_iter(self.places().iter().filter(|it| !it.is_silent(Kind::Seal)));
        let is_needed = (self.majority()..self.places().len()).contains(&answering.len());
        for place in answering.into_iter().filter(|_| is_needed) {
            let place = place.clone();
            self.env().spawn_detached(async move { drop(place.write_fence(writer).await) });
        }
        is_needed
    }
}

#[cfg(test)]
mod tests;
