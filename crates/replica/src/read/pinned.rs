//! Point lookups at a fixed version, for reads that first find their keys and then fetch the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_bucket::Result;
use tidemark_bucket::sst::{Delta, Joined, KeyRange};
use tidemark_crdt::{RowKey, TideNo};

use super::walk::Visitor;
use crate::cache::View;
use crate::config::INDEX_THREADS;
use crate::shared::Shared;
use crate::state::{OwnOp, State};

/// Rows are looked up in groups of this many, so that a page of large rows stops early.
pub(super) const ROWS_PER_LOOKUP: usize = 128;

/// The rows within a range of keys at one version, ready to be read without the lock.
pub(super) struct PinnedRows {
    pub view: Arc<View>,
    pub tide: TideNo,
    /// The own writes that are shown on top of the view.
    pub own: BTreeMap<RowKey, Vec<OwnOp>>,
}

impl PinnedRows {
    pub fn new(state: &State, keys: &KeyRange) -> Self {
        let own = state.shown_rows(keys).into_iter().collect();
        Self { view: Arc::new(state.layers().view()), tide: state.header().tide, own }
    }

    /// Shows the rows `keys` to `visitor` in that order. Returns whether it wants more.
    pub async fn visit(
        &self,
        shared: &Shared,
        keys: &[RowKey],
        visitor: &mut impl Visitor,
    ) -> Result<bool> {
        for keys in keys.chunks(ROWS_PER_LOOKUP) {
            let rows = self.joined(shared, keys).await?;
            for (key, mut row) in keys.iter().zip(rows) {
                if let Some(ops) = self.own.get(key) {
                    row.push(Delta::Whole(OwnOp::layer(ops, self.tide)));
                }
                if !visitor.visit(key, row).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The rows `keys`, without the own writes. A busy row has a delta in every recent tide, so it
    /// is taken from the row cache if that is still at the same tide.
    async fn joined(&self, shared: &Shared, keys: &[RowKey]) -> Result<Vec<Joined>> {
        let cached: Vec<_> = {
            let mut state = shared.lock();
            let is_current = state.header().tide == self.tide;
            keys.iter().map(|key| is_current.then(|| state.cached_row(key)).flatten()).collect()
        };
        let missing = keys.iter().zip(&cached).filter(|(_, row)| row.is_none());
        let missing: Vec<_> = missing.map(|(key, _)| key).collect();
        let mut fetched = self.look_up(shared, &missing).await?.into_iter();
        let joined = cached.into_iter().map(|row| match row {
            Some(row) => Joined::new(Arc::unwrap_or_clone(row), 0),
            None => fetched.next().expect("it was missing"),
        });
        Ok(joined.collect())
    }

    /// Nearly every row of a query is in a block of its own. A replica with indexes has background
    /// threads to spare, so it decodes those blocks there, unless other pages are doing so.
    async fn look_up(&self, shared: &Shared, keys: &[&RowKey]) -> Result<Vec<Joined>> {
        let has_threads = shared.indexes.is_some() && self.view.snapshot.on_disk;
        let Some(Ok(_permit)) = has_threads.then(|| shared.parallel_pages.try_acquire()) else {
            return self.view.all_joined(keys).await;
        };
        let mut tasks = Vec::new();
        for part in keys.chunks(keys.len().div_ceil(INDEX_THREADS).max(1)) {
            let (view, part) = (self.view.clone(), Vec::from_iter(part.iter().copied().cloned()));
            let look_up = async move { view.all_joined(&Vec::from_iter(&part)).await };
            tasks.push(shared.bucket.env().spawn_background(look_up));
        }
        Ok(try_join_all(tasks).await?.into_iter().flatten().collect())
    }
}
