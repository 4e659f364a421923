//! Keeping each tide's cut apart from the tide, so that it can be made again (rule K9 in
//! `docs/protocol.md`).
//!
//! The cuts are stored in batches, and nothing waits for that. Each tide repeats all cuts that are
//! neither stored nor in the snapshot. So if any later tide is intact, no cut is missing.

use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use tidemark_bucket::format::{Cut, Cuts, TideId};
use tidemark_bucket::{Result, Task};
use tidemark_crdt::TideNo;
use tidemark_places::{Kind, Place, Places};
use tokio::time::Instant;

/// The least time between two batches, unless the second is full.
const STORE_INTERVAL: Duration = Duration::from_secs(1);
/// The cuts of tides without writes are stored only once there are this many. With the default
/// settings a snapshot passes them first, so an idle database stores none.
const MAX_IDLE_CUTS: usize = 16;

pub(super) struct CutWriter {
    /// Oldest first.
    unstored: Vec<Cut>,
    /// The PUTs of a batch, and the last tide in it.
    storing: Option<(TideNo, Task<Result<()>>)>,
    last_sent: Option<Instant>,
}

impl CutWriter {
    /// The writer for a term that follows the tide `last`, which holds `cuts`.
    pub fn after(last: TideId, cuts: &Cuts) -> Self {
        let unstored = cuts.unpack(last.key()).unwrap_or_default();
        Self { unstored, storing: None, last_sent: None }
    }

    /// Adds the `cut` of the next tide, and returns the cuts for that tide to hold.
    pub fn add(&mut self, mut cut: Cut) -> Cuts {
        cut.repeats = self.unstored.len();
        self.unstored.push(cut);
        Cuts::pack(&self.unstored)
    }

    /// Stores a batch if one is due. It has only tides up to `acknowledged`, so it also shows that they
    /// count. A batch that fails becomes part of the next.
    pub fn step(&mut self, places: &Places, acknowledged: TideNo) {
        if let Some((last, puts)) = &mut self.storing
            && let Some(result) = puts.now_or_never()
        {
            match result {
                Ok(()) => self.unstored.retain(|cut| cut.id.tide > *last),
                Err(error) => tracing::debug!(%error, "cannot store the cuts of tides"),
            }
            self.storing = None;
        }
        if let Some((manifest, _)) = places.home().known_manifest() {
            self.unstored.retain(|cut| cut.id.tide > manifest.header.tide);
        }
        let count =
            self.unstored.partition_point(|cut| cut.id.tide <= acknowledged).min(Cuts::MAX_BATCH);
        let batch = &self.unstored[..count];
        let is_wanted = count >= MAX_IDLE_CUTS || batch.iter().any(Cut::has_writes);
        let is_due = count == Cuts::MAX_BATCH
            || self.last_sent.is_none_or(|at| at.elapsed() >= STORE_INTERVAL);
        if is_wanted && is_due && self.storing.is_none() {
            let last = batch[count - 1].id;
            let puts = places.env().spawn(store(places.clone(), last, Cuts::pack(batch)));
            (self.storing, self.last_sent) = (Some((last.tide, puts)), Some(Instant::now()));
        }
    }
}

/// Stores `cuts`, which end with the tide `last`: in two places of a quorum, or else with a twin.
async fn store(places: Places, last: TideId, cuts: Cuts) -> Result<()> {
    let keys @ [key, _] = last.cuts_keys();
    let Some(quorum) = places.quorum() else {
        let puts = keys.map(|key| places.home().put(key, cuts.encode(key)));
        return try_join_all(puts).await.map(drop);
    };
    let put = |place: Place| {
        let bytes = cuts.encode(key);
        async move { place.bucket().put(key, bytes).await }
    };
    quorum.store_in_two(Kind::Write, put).await
}
