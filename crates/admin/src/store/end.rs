//! Where one reading of a quorum's tides ends.
//!
//! A slow place may have newer tides each time that it answers, so a reading that ended only at a slot
//! which all places lack could go on for ever. But it needs only the tides from before it began, and one
//! listing shows how far those go.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_bucket::{ObjectKey, Prefix, Result, Task};
use tidemark_crdt::TideNo;
use tidemark_places::{Kind, Place};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::Store;

/// Most readings are over by then, and need no listing.
const LISTING_DELAY: Duration = Duration::from_secs(1);

pub(super) struct End {
    listing: Arc<Listing>,
    without_late_place: Option<Store>,
    _delayed_listing: Task<()>,
}

struct Listing {
    store: Store,
    /// The slot at which the reading began.
    first: TideNo,
    /// No later slot was filled in any place by then.
    last: OnceCell<TideNo>,
}

impl End {
    pub fn new(store: &Store, first: TideNo) -> Self {
        let listing = Arc::new(Listing { store: store.clone(), first, last: OnceCell::new() });
        let delayed = listing.clone();
        Self {
            listing,
            without_late_place: store.without_late_place(Kind::TideRead),
            _delayed_listing: store.env().spawn(async move {
                sleep(LISTING_DELAY).await;
                delayed.last().await;
            }),
        }
    }

    /// The tide `id`, or `None` if its slot was free at some time since the reading began.
    pub async fn read_tide(&self, id: TideId) -> Result<Option<Tide>> {
        if self.listing.last.get().is_some_and(|&last| id.tide > last) {
            return Ok(None);
        }
        if let Some(hasty) = &self.without_late_place {
            match hasty.read_tide(id, id.key()).await {
                Ok(Some(tide)) => return Ok(Some(tide)),
                Ok(None) if id.tide > self.listing.last().await => return Ok(None),
                _ => {}
            }
        }
        self.listing.store.read_tide(id, id.key()).await
    }
}

impl Listing {
    async fn last(&self) -> TideNo {
        *self.last.get_or_init(|| async { self.list().await.unwrap_or(TideNo::MAX) }).await
    }

    /// The last slot of any term that any place has filled, if the listings can tell.
    async fn list(&self) -> Option<TideNo> {
        let list = |place: Place| async move {
            let list = |folder| place.bucket().list(folder, usize::MAX);
            let (slots, twins) = try_join(list(Prefix::Tides), list(Prefix::Copies)).await?;
            let tides = slots.into_iter().chain(twins).filter_map(|it| match it.key.original() {
                ObjectKey::Tide(_, tide) => Some(tide),
                _ => None,
            });
            Ok(tides.max().unwrap_or(0))
        };
        let quorum = self.store.quorum().filter(|_| !self.store.is_across_move())?;
        let answers = self.store.ask(quorum, Kind::List, list).await.ok()?;
        let is_heard = |place: &Place| answers.iter().any(|(it, _)| it.index() == place.index());
        let has_all = quorum.places().iter().all(|it| is_heard(it) || it.is_down(Kind::TideRead));
        let last = answers.iter().map(|&(_, last)| last).max();
        last.filter(|&last| has_all && last + 1 >= self.first)
    }
}
