//! Where a reader fetches a tide, and what proves that the tide counts.
//!
//! | Source | The bytes come from | The proof is |
//! |---|---|---|
//! | `home` | The home, or this region's mirror | The home's slot |
//! | `quorum` | The nearest place that has them | A second place, a later tide, or the manifest (`sightings`) |
//!
//! `detour` decides when a reader goes around a place that is late or lacks tides. `early` takes the bytes
//! from a mirror.

mod absences;
mod detour;
mod download;
mod early;
mod home;
mod pace;
mod quorum;
mod requests;
mod sightings;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, ready};
use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_crdt::TideNo;
use tidemark_places::Places;
use tokio::sync::mpsc;
use tokio::time::Instant;

use self::detour::Detour;
pub(crate) use self::download::{
    download, download_and_restore, download_anywhere, probe_anywhere,
};
use self::home::HomeTides;
use self::quorum::QuorumTides;
pub(crate) use self::sightings::{Held, Shown, settled_term};
use crate::source::SlotSource;

/// Further ones are dropped, which can only make an age too high.
const MAX_UNREAD_ABSENCES: usize = 64;

/// The tides of one term. The defaults suit a source whose every answer is final.
pub(crate) trait TermSource: SlotSource<Tide> {
    /// Notes the first slot that has not been fetched. Returns the least time between two probes of it.
    fn pace_at(&self, _head: TideNo) -> Duration {
        Duration::ZERO
    }

    /// Notes a tide that has been fetched, and may have no proof yet.
    fn on_fetched(&self, _: &Tide) {}

    /// Whether the fetched `tide` counts, if all before it do.
    fn is_proven(&self, _tide: TideNo) -> bool {
        true
    }

    /// Returns when the fetched `tide` may have got its proof.
    fn find_proof(self: Arc<Self>, _tide: TideNo) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }

    /// Notes that the reader has taken `tide`.
    fn on_returned(&self, tide: &Tide);

    /// What the probe of `slot` that was sent at `sent_at` has shown, which has brought no tide.
    fn shown_by_miss(&self, _slot: TideNo, _sent_at: Instant) -> Shown {
        Shown::Absent
    }

    /// When a seal was first seen in `slot` that did not end the term by itself.
    fn first_sealed(&self, _slot: TideNo) -> Option<Instant> {
        None
    }

    /// Looks for the end of the term, at which a seal hints. Returns when it is time for the next look.
    fn look_for_successor(self: Arc<Self>) -> BoxFuture<'static, ()> {
        pending().boxed()
    }

    /// The term that has `tide`, if something other than a seal shows that this one does not.
    fn successor_at(&self, _tide: TideNo) -> Option<Nonce> {
        None
    }
}

/// Every place of Q2 lacked `slot` when it was asked `at` this time.
#[derive(Clone, Copy)]
pub(crate) struct Absence {
    pub slot: TideId,
    pub at: Instant,
    /// Whether the source has sent that probe by itself, so that the reader has seen no miss.
    pub is_extra: bool,
    pub basis: Basis,
}

/// What an [`Absence`] rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Basis {
    /// The word of every place but one that is down.
    Everyone,
    /// The word of two places that have the tide before. The third is slow, and may have what one of them
    /// has forgotten.
    Pair,
    /// The earlier word of two places, both of which have got the slot's tide since.
    Upheld,
}

/// A source, and in a quorum the absences that its probes show after they have returned.
pub(crate) type OpenedTerm = (Arc<dyn TermSource>, Option<mpsc::Receiver<Absence>>);

/// Makes the sources of one reader. They share what they learn about the places.
pub(crate) struct TideSources(Box<dyn Fn(Nonce) -> OpenedTerm + Send + Sync>);

impl TideSources {
    pub fn new(places: &Places) -> Self {
        let Some(quorum) = places.quorum().cloned() else {
            let home = Arc::new(HomeTides::new(places.clone()));
            return Self(Box::new(move |_| (home.clone(), None)));
        };
        let detours: Arc<[_]> = quorum.places().iter().map(|_| Detour::default()).collect();
        Self(Box::new(move |term| {
            let (sender, absences) = mpsc::channel(MAX_UNREAD_ABSENCES);
            let source = QuorumTides::new(quorum.clone(), term, detours.clone(), sender);
            (Arc::new(source), Some(absences))
        }))
    }

    /// The source of the tides of `term`.
    pub fn of_term(&self, term: Nonce) -> OpenedTerm {
        self.0(term)
    }
}

/// Whether `tide` is empty, and announces no other.
fn is_idle_after(tide: &Tide) -> bool {
    tide.rows.is_none() && !tide.announcements.send_timing.steady && !tide.header.next_may_be_large
}

/// See [`SlotSource::load`]. Every replica has a log.
fn load_of(tide: &Tide) -> Option<(usize, usize)> {
    let rows = tide.rows.as_ref().filter(|_| !tide.header.next_may_be_large)?;
    Some((rows.object().len(), tide.header.vector.logs.len()))
}

fn count_fallback(place: &str, reason: &'static str) {
    let place = place.to_owned();
    metrics::counter!("tidemark_place_fallbacks_total", "place" => place, "reason" => reason)
        .increment(1);
}
