//! The snapshot and the tides after it, and the caches in front of them.
//!
//! From the quickest way to a row to the slowest:
//!
//! 1. The [`RowCache`] has joined rows, kept current from each tide.
//! 2. Recent tides are in memory, whole.
//! 3. The [`Caches`] have blocks of snapshot files, in memory and on disk.
//! 4. With the files' indexes and filters in memory, the rest is one round of parallel ranged GETs.
//!
//! A [`Handle`] hides which of the last three a table's bytes come from.

mod barrens;
mod caches;
mod disk_cache;
mod handle;
mod row_cache;
mod snapshot;
mod turnstile;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Key;
use tidemark_bucket::table::{KeyHash, Source};
use tidemark_crdt::{Row, RowKey, TideNo};
use tokio::time::Instant;

pub(crate) use self::barrens::Barrens;
pub(crate) use self::caches::{Caches, noting_fetches};
pub(crate) use self::handle::{Handle, Parts};
pub(crate) use self::row_cache::RowCache;
pub(crate) use self::snapshot::{Snapshot, View};

/// Tides that the snapshot covers stay this long, within this share of the memory for tides. They
/// let watches resume, and bring slow fetches up to date.
const HISTORY: Duration = Duration::from_secs(300);
const HISTORY_SHARE: usize = 2;

struct HeldTide {
    number: TideNo,
    handle: Arc<Handle>,
    arrived: Instant,
}

pub(crate) struct Layers {
    snapshot: Arc<Snapshot>,
    /// Every tide after `known_after` that has rows. The oldest `released` are not in memory.
    tides: VecDeque<HeldTide>,
    known_after: TideNo,
    released: usize,
    memory: usize,
}

impl Layers {
    pub fn new(snapshot: Snapshot) -> Self {
        let (known_after, snapshot) = (snapshot.tide, Arc::new(snapshot));
        Self { snapshot, tides: VecDeque::new(), known_after, released: 0, memory: 0 }
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }

    pub fn known_after(&self) -> TideNo {
        self.known_after
    }

    /// Whether tides that are still needed have outgrown their memory.
    pub fn has_released_tides(&self) -> bool {
        self.released > 0
    }

    /// Adds the next tide that has rows. Returns the memory that tides now take.
    pub fn push(&mut self, number: TideNo, handle: Arc<Handle>) -> usize {
        self.memory += handle.resident_size();
        self.tides.push_back(HeldTide { number, handle, arrived: Instant::now() });
        self.memory
    }

    /// Reaches back to `after`, given the tides with rows from there to [`Self::known_after`].
    pub fn extend_back(&mut self, after: TideNo, tides: Vec<(TideNo, Arc<Handle>)>) {
        for (number, handle) in tides.into_iter().rev() {
            self.tides.push_front(HeldTide { number, handle, arrived: Instant::now() });
            self.released += 1;
        }
        self.known_after = after;
    }

    /// Reads from `snapshot` from now on, if it ends among the tides up to `newest` that are known.
    ///
    /// No row changes by this, so nothing cached needs to go.
    pub fn install(&mut self, snapshot: Arc<Snapshot>, newest: TideNo) -> bool {
        let fits = (self.known_after..=newest).contains(&snapshot.tide);
        if fits {
            self.snapshot = snapshot;
        }
        fits
    }

    /// Brings the tides' memory within `budget`: first by forgetting history, then by leaving the
    /// oldest tides that are still needed to be read from the bucket.
    pub fn shed(&mut self, budget: usize) {
        while let Some(oldest) = self.tides.pop_front_if(|oldest| {
            let unwanted =
                self.memory > budget / HISTORY_SHARE || oldest.arrived.elapsed() > HISTORY;
            oldest.number <= self.snapshot.tide && (unwanted || self.released > 0)
        }) {
            self.known_after = oldest.number;
            self.memory -= oldest.handle.resident_size();
            self.released = self.released.saturating_sub(1);
        }
        while self.memory > budget {
            self.memory -= self.tides[self.released].handle.release();
            self.released += 1;
        }
    }

    /// The tides with rows after `after`, with their numbers, if they are all known.
    pub fn tides_after(
        &self,
        after: TideNo,
    ) -> Option<impl Iterator<Item = (TideNo, &Arc<Handle>)>> {
        let first = self.tides.partition_point(|tide| tide.number <= after);
        let tides = self.tides.range(first..).map(|tide| (tide.number, &tide.handle));
        (after >= self.known_after).then_some(tides)
    }

    /// The objects that a read may need.
    pub fn objects(&self) -> BTreeSet<Key> {
        let View { snapshot, tides } = self.view();
        snapshot.files().chain(&tides).map(|table| table.table().key).collect()
    }

    /// The layers as they are now, to read at leisure.
    pub fn view(&self) -> View {
        let tides =
            self.tides_after(self.snapshot.tide).expect("the snapshot ends among the tides");
        View {
            snapshot: self.snapshot.clone(),
            tides: tides.map(|(_, tide)| tide.clone()).collect(),
        }
    }

    /// Brings `row` from the end of tide `from` to the present, if that needs no fetching.
    pub fn catch_up(&self, key: &RowKey, mut row: Arc<Row>, from: TideNo) -> Option<Arc<Row>> {
        let hash = KeyHash::of(key.as_bytes());
        for (_, tide) in self.tides_after(from)?.filter(|(_, tide)| tide.may_contain(key, hash)) {
            if let Some(delta) = tide.resident_row(key)?.ok()? {
                Arc::make_mut(&mut row).join(delta, 0);
            }
        }
        Some(row)
    }
}
