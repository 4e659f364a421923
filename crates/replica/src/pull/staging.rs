//! Applying a large tide in two phases, so that the replica goes on serving meanwhile.
//!
//! A bulk thread decodes the tide and joins it with copies of the cached rows, taking the lock only
//! briefly for each block. One hold of the lock then puts the results in place. That takes time in
//! proportion to what the replica has cached and written, however large the tide is.

use std::sync::Arc;

use tidemark_bucket::Result;
use tidemark_bucket::table::Resident;
use tidemark_crdt::Tombstone;

use super::blocks_of_rows;
use crate::layers::{Barrens, CachedRow};
use crate::state::{Shared, State};

/// What a tide changes in a replica's caches.
pub(super) struct Staged {
    /// The cached rows that it touches. Those without a new state leave the cache.
    rows: Vec<(Vec<u8>, Option<CachedRow>)>,
    barrens: Barrens,
    /// In key order.
    deletes: Vec<(Vec<u8>, Tombstone)>,
}

impl Staged {
    /// Prepares the next tide, whose rows are `tide`. The row cache takes no new rows from now until
    /// it is cleared or [`Self::commit`] is called, since they would miss this tide.
    pub async fn prepare(shared: Arc<Shared>, tide: Arc<Resident>) -> Result<Self> {
        let (barrens, tidemark) = {
            let mut state = shared.lock();
            state.rows.pause_inserts();
            (state.barrens.clone(), state.header.tidemark)
        };
        let mut staged = Self { rows: Vec::new(), barrens, deletes: Vec::new() };
        let mut memory = 0;
        for number in blocks_of_rows(&tide) {
            let block = tide.decode(number..number + 1)?.remove(0);
            let cached: Vec<_> = {
                let rows = &shared.lock().rows;
                let copy = |(at, key)| Some((at, key, rows.copy_of(key)?));
                block.keys().enumerate().filter_map(copy).collect()
            };
            for (at, key, row) in cached {
                let fits = memory < shared.budget.rows;
                let row = fits.then(|| row.joined_with(key, &block.value(at), tidemark)).flatten();
                memory += row.as_ref().map_or(0, CachedRow::size);
                staged.rows.push((key.to_vec(), row));
            }
            staged.barrens.exclude_keys_of(&block);
            let deletes = block.tombstones(|_| true).into_iter();
            staged.deletes.extend(deletes.map(|(key, it)| (key.to_vec(), it)));
            tokio::task::yield_now().await;
        }
        Ok(staged)
    }

    pub fn commit(self, state: &mut State) {
        state.rows.resume_with(self.rows);
        // Any range that a scan has added since the copy was taken is lost, and found again later.
        state.barrens = self.barrens;
        let Some(own) = &mut state.own else { return };
        let delete_of = |key: &[u8]| {
            let at = self.deletes.binary_search_by(|(other, _)| other[..].cmp(key)).ok()?;
            Some(&self.deletes[at])
        };
        let deletes: Vec<_> =
            own.written_rows().filter_map(|key| delete_of(key.as_bytes())).collect();
        for (key, tombstone) in deletes {
            state.overruled += own.report_overruled(key, *tombstone);
        }
    }
}
