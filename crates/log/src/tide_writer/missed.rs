//! Hinted handoff: the tides that a mirror has missed are copied from the home once it takes a new one
//! (rule M8 in `docs/protocol.md`). A forced promotion stops at the first gap.
//!
//! An earlier gatherer's hints are gone with it, and a new mirror has none. So a term also asks the mirror
//! for each tide between its own snapshot and the first that it sends there, newest first.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::{Entry, Tide, TideHeader, TideId};
use tidemark_bucket::{Error, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Mirror, Places, Root};

/// The oldest are forgotten beyond this. The mirror's next snapshot replaces them.
const MAX_MISSED_TIDES: usize = 4096;
/// Each copy holds a tide in memory.
const MAX_CONCURRENT_COPIES: usize = 4;

/// The term's own missed tides wait for at most this many inherited ones.
const MAX_INHERITED_BATCH: usize = 32;

/// The tides that one mirror has not acknowledged.
pub(super) struct Missed {
    own: Mutex<BTreeMap<TideNo, TideId>>,
    /// Those from before the first that was sent, oldest first. The mirror probably has them.
    inherited: Mutex<Vec<TideId>>,
}

/// A PUT of a tide. The tide is missed if this is dropped before it is acknowledged.
pub(super) struct Sending(Arc<Missed>, Option<TideId>);

impl Missed {
    /// For a mirror that is sent the tides from `first` on, by a term that `follows` that tide.
    pub fn before(first: TideId, follows: Option<&TideHeader>) -> Self {
        let id = |tide| {
            let last = follows?;
            let term = if tide > last.tide { first.term } else { last.term_of(tide)? };
            Some(TideId { term, tide })
        };
        // The first tide is never stored.
        let oldest = first.tide.saturating_sub(MAX_MISSED_TIDES as TideNo).max(2);
        let inherited = Mutex::new((oldest..first.tide).filter_map(id).collect());
        Self { own: Mutex::default(), inherited }
    }

    pub fn sending(self: &Arc<Self>, slot: TideId) -> Sending {
        Sending(self.clone(), Some(slot))
    }

    pub fn is_empty(&self) -> bool {
        self.own.lock().is_empty() && self.inherited.lock().is_empty()
    }

    /// Copies the missed tides to `mirror`, and some inherited ones that it lacks, until a request fails.
    pub async fn copy(self: Arc<Self>, places: Places, mirror: Arc<Mirror>) -> Result<()> {
        let slots = Vec::from_iter(self.own.lock().values().copied());
        let copies = slots.into_iter().map(|slot| self.copy_one(&places, &mirror, slot));
        let copies = stream::iter(Vec::from_iter(copies)).buffered(MAX_CONCURRENT_COPIES);
        copies.try_collect::<()>().await?;

        if self.inherited.lock().is_empty() {
            return Ok(());
        }
        // The mirror may have missed the home's last snapshots. One that has none needs the newest.
        let own_snapshot = match mirror.read_root().await? {
            Root::Mirror(root) => root.value.snapshot.as_ref().map(|it| it.header.tide),
            _ => None,
        };
        let covered = own_snapshot.or(last_folded(&places));
        self.inherited.lock().retain(|slot| Some(slot.tide) > covered);
        let inherited = self.inherited.lock().clone();
        let (older, batch) =
            inherited.split_at(inherited.len().saturating_sub(MAX_INHERITED_BATCH));
        let checks = batch.iter().rev().map(|&slot| self.copy_if_lacking(&places, &mirror, slot));
        let checks = stream::iter(Vec::from_iter(checks)).buffered(MAX_CONCURRENT_COPIES);
        checks.try_collect::<()>().await?;
        self.inherited.lock().truncate(older.len());
        Ok(())
    }

    async fn copy_if_lacking(&self, places: &Places, mirror: &Mirror, slot: TideId) -> Result<()> {
        match mirror.bucket()?.head(slot.key()).await? {
            Some(_) => Ok(()),
            None => self.copy_one(places, mirror, slot).await,
        }
    }

    async fn copy_one(&self, places: &Places, mirror: &Mirror, slot: TideId) -> Result<()> {
        let found = places.home().get(slot.key()).await?;
        if places.mirrors().iter().all(|it| it.info() != mirror.info()) {
            return Err(Error::Misconfigured(format!("{} is no longer a mirror", mirror.info())));
        }
        if found.is_none() && last_folded(places).is_some_and(|folded| slot.tide > folded) {
            // The tide is still on its way to the home.
            self.own.lock().insert(slot.tide, slot);
            return Ok(());
        }
        // The tide may have been swept, or have lost its slot to a seal.
        if let Some(bytes) = found.filter(|it| Tide::decode(slot.key(), it.clone()).is_ok()) {
            mirror.put_slot(slot.key(), &bytes).await?;
        }
        self.own.lock().remove(&slot.tide);
        Ok(())
    }
}

fn last_folded(places: &Places) -> Option<TideNo> {
    places.home().known_manifest().map(|(manifest, _)| manifest.header.tide)
}

impl Sending {
    pub fn acknowledged(mut self) {
        self.1 = None;
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        let mut missed = self.0.own.lock();
        missed.extend(self.1.map(|slot| (slot.tide, slot)));
        if missed.len() > MAX_MISSED_TIDES {
            missed.pop_first();
        }
    }
}
