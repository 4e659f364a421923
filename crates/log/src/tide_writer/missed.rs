//! Hinted handoff: the tides that a mirror has missed are copied from the home once it takes a new one
//! (rule M8 in `docs/protocol.md`). A forced promotion stops at the first gap.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::{Entry, Tide, TideId};
use tidemark_bucket::{Error, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Mirror, Places};

/// The oldest are forgotten beyond this. The mirror's next snapshot replaces them.
const MAX_MISSED_TIDES: usize = 4096;
/// Each copy holds a tide in memory.
const MAX_CONCURRENT_COPIES: usize = 4;

/// The tides of one term that one mirror has not acknowledged.
#[derive(Default)]
pub(super) struct Missed(Mutex<BTreeMap<TideNo, TideId>>);

/// A PUT of a tide. The tide is missed if this is dropped before it is acknowledged.
pub(super) struct Sending(Arc<Missed>, Option<TideId>);

impl Missed {
    pub fn sending(self: &Arc<Self>, slot: TideId) -> Sending {
        Sending(self.clone(), Some(slot))
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Copies the missed tides to `mirror`, oldest first, until a request fails.
    pub async fn copy(self: Arc<Self>, places: Places, mirror: Arc<Mirror>) -> Result<()> {
        let slots = Vec::from_iter(self.0.lock().values().copied());
        let copies = slots.into_iter().map(|slot| self.copy_one(&places, &mirror, slot));
        stream::iter(Vec::from_iter(copies)).buffered(MAX_CONCURRENT_COPIES).try_collect().await
    }

    async fn copy_one(&self, places: &Places, mirror: &Mirror, slot: TideId) -> Result<()> {
        let found = places.home().get(slot.key()).await?;
        if places.mirrors().iter().all(|it| it.info() != mirror.info()) {
            return Err(Error::Misconfigured(format!("{} is no longer a mirror", mirror.info())));
        }
        // The tide may have been swept, or have lost its slot to a seal.
        if let Some(bytes) = found.filter(|it| Tide::decode(slot.key(), it.clone()).is_ok()) {
            mirror.put_slot(slot.key(), &bytes).await?;
        }
        self.0.lock().remove(&slot.tide);
        Ok(())
    }
}

impl Sending {
    pub fn acknowledged(mut self) {
        self.1 = None;
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        let mut missed = self.0.0.lock();
        missed.extend(self.1.map(|slot| (slot.tide, slot)));
        if missed.len() > MAX_MISSED_TIDES {
            missed.pop_first();
        }
    }
}
