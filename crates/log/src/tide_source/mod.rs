//! Where a reader fetches a tide, and what proves that the tide counts.
//!
//! | Source | The bytes come from | The proof is |
//! |---|---|---|
//! | `home` | The home, or this region's mirror | The home's slot |
//!
//! `detour` decides when a reader goes around a place that is late or lacks tides.

mod detour;
mod home;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_crdt::TideNo;
use tidemark_places::Places;
use tokio::time::Instant;

use self::home::HomeTides;
use crate::source::SlotSource;

/// The tides of one term. The defaults suit a source whose every answer is final.
pub(crate) trait TermSource: SlotSource<Tide> {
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

    /// Whether the probe of `slot` that was sent at `sent_at` showed that no tide counted there.
    fn was_absent(&self, _slot: TideNo, _sent_at: Instant) -> bool {
        true
    }

    /// The term that has `tide`, if something other than a seal shows that this one does not.
    fn successor_at(&self, _tide: TideNo) -> Option<Nonce> {
        None
    }
}

/// Makes the sources of one reader. They share what they learn about the places.
pub(crate) struct TideSources(Arc<HomeTides>);

impl TideSources {
    pub fn new(places: &Places) -> Self {
        Self(Arc::new(HomeTides::new(places.clone())))
    }

    /// The source of the tides of one term, from the slot `head` on.
    pub fn of_term(&self, _head: TideId) -> Arc<dyn TermSource> {
        self.0.clone()
    }
}
