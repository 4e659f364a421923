//! What a reader of a quorum asks when its probes have left a slot in doubt: it has a tide without a proof,
//! or a seal (rules Q6 and Q10 in `docs/protocol.md`).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_crdt::TideNo;
use tidemark_places::{Answers, Place, Subset};
use tokio::time::{Instant, sleep, timeout};

use super::{MAX_LAG, MIN_PATIENCE, QuorumTides};
use crate::tide_source::TermSource;
use crate::tide_source::download::unless_late;
use crate::tide_source::pace::Phase;
use crate::tide_source::requests::{Answer, Lease, Request};
use crate::tide_source::sightings::Held;

/// The time between two searches for a proof. It doubles up to the maximum.
const PROOF_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROOF_INTERVAL: Duration = Duration::from_millis(800);
/// The least time between two reads of the nearest place's manifest, once a slot has a seal.
const MANIFEST_INTERVAL: Duration = Duration::from_millis(70);

impl QuorumTides {
    /// Returns once `tide` has a proof, or is known not to count.
    pub(super) async fn search_for_proof(&self, tide: TideNo) {
        let (mut interval, writer) = (PROOF_INTERVAL, self.writer());
        let (phase, expects_more) = {
            let pace = self.pace.lock();
            (pace.phase(), pace.expects_more())
        };
        let has_glanced = tide <= self.last_glanced.load(Relaxed) && phase == Phase::InStep;
        let pair @ [near, _] = self.pair();
        let is_short = phase != Phase::NewTerm && pair.iter().any(|it| it.bucket().is_short());
        if expects_more && (has_glanced || is_short || phase == Phase::Backlog) {
            // The tide that acknowledges it is being fetched. A pause can use up only one of these.
            sleep(pair[1].distance() + MIN_PATIENCE).await;
            sleep(PROOF_INTERVAL).await;
        }
        self.complete_in(near, tide).await;
        while !self.is_proven_once_checked(tide).await {
            self.quorum.wait_for_turn(2).await;
            let (sent, before) = (Instant::now(), self.sightings.lock().of(tide));
            let is_stored = |answers: &Answers<Answer>| {
                let usable = self
                    .quorum
                    .places()
                    .iter()
                    .filter(|it| it.seems_sound() && !it.has_fenced(writer));
                let mut seen = before;
                answers.iter().for_each(|(place, it)| seen.add(place, it.both(), sent));
                seen.is_proof(usable.map(Place::index).collect())
            };
            let asked = self.ask(tide, Subset::ALL, |_| Request::Head, |_| Lease::Kept, is_stored);
            if let Ok(answers) = asked.await {
                let lacking = answers.iter().filter(|(_, it)| it.both() == Held::FREE);
                lacking.for_each(|(place, _)| self.detours[place].record(false));
            }
            let is_ending = self.sightings.lock().of(tide).first_sealed.is_some()
                || self.quorum.places().iter().any(|it| it.has_fenced(writer));
            if is_ending && !self.is_proven(tide) {
                self.quorum.nearby_manifest().await.ok();
            }
            if self.successor_at(tide).is_some() || self.is_proven_once_checked(tide).await {
                return;
            }
            sleep(interval).await;
            interval = MAX_PROOF_INTERVAL.min(2 * interval);
        }
    }

    /// Asks only `near`, if its objects are all that the proof of `tide` lacks. Often only the twin there was too
    /// late for the probe.
    async fn complete_in(&self, near: &Place, tide: TideNo) {
        let (sent, seen) = (Instant::now(), self.sightings.lock().of(tide));
        if seen.lacks_only(near.index()) {
            let head = near.with_lease(Box::pin(Request::Head.send(near.clone(), self.id(tide))));
            if let Some(answer) = unless_late(near, head.map(Result::ok)).await {
                self.record(tide, &[(near.index(), answer.both())], sent);
            }
        }
    }

    /// Whether `tide` is proven, after a short wait if only the checks of its holders are missing.
    async fn is_proven_once_checked(&self, tide: TideNo) -> bool {
        let sighting = self.sightings.lock().of(tide);
        let holders = sighting.holders().filter(|_| sighting.is_proof(Subset::ALL));
        let mut checks = FuturesUnordered::from_iter(holders.map(|(index, at)| {
            let place = &self.quorum.places()[index];
            timeout(MAX_LAG + place.distance(), place.until_covered(at))
        }));
        while !self.is_proven(tide) {
            if checks.next().await.is_none() {
                return false;
            }
        }
        true
    }

    /// Reads the manifest in the nearest place, and every second time in the witness too. A far place gets the
    /// next term's manifest up to three round trips after the place of its gatherer.
    pub(super) async fn read_manifests(&self) {
        // A place that is leaving gets no more manifests.
        let [near, witness] =
            self.pair().map(|it| self.quorum.newest().places()[it.index()].clone());
        let read = async |place: Place| {
            timeout(MAX_LAG + place.distance(), place.bucket().published_manifest()).await.ok();
        };
        let began = Instant::now();
        if began - *self.witness_read.lock() >= 2 * MANIFEST_INTERVAL {
            *self.witness_read.lock() = began;
            self.quorum.env().spawn_detached(read(witness));
        }
        let terms = || self.quorum.own().bucket().known_manifest().map(|it| it.0.terms.last_id());
        let before = terms();
        read(near).await;
        if terms() == before {
            sleep(MANIFEST_INTERVAL.saturating_sub(began.elapsed())).await;
        }
    }
}
