//! Which indexes and filters to keep in memory.
//!
//! An index saves a whole round trip, so indexes come first. A filter saves only a request that
//! would have run beside the others. Small, young runs give the most of that for their size.

use std::sync::Arc;

use futures::StreamExt;
use tidemark_bucket::table::Source;

use crate::layers::{Handle, Parts, Snapshot};
use crate::state::Shared;

const LOADS_AT_ONCE: usize = 12;

/// Drops the aids of `snapshot` and its tides that do not fit the budget, and loads those that do.
pub(super) async fn balance(shared: Arc<Shared>, snapshot: Arc<Snapshot>) {
    let mut tables: Vec<Arc<Handle>> = snapshot.files().cloned().collect();
    if let Some(tides) = shared.lock().layers.tides_after(snapshot.tide) {
        tables.extend(tides.map(|(_, tide)| tide.clone()).filter(|tide| tide.resident_size() == 0));
    }
    tables.reverse();

    let mut left = shared.budget.indexes;
    let mut afford =
        |size: usize| size > 0 && left.checked_sub(size).map(|rest| left = rest).is_some();
    let indexes: Vec<_> = tables.iter().map(|table| afford(table.index_memory())).collect();
    let mut loads = Vec::new();
    for (table, index) in tables.into_iter().zip(indexes) {
        let filter = index && afford(table.table().meta.filter_size as usize);
        if table.keep_only(Parts { index, filter }) {
            // Whoever needs an index that failed to load will try for themselves.
            loads.push(async move { table.load(filter).await.map(drop).unwrap_or(()) });
        }
    }
    futures::stream::iter(loads).buffer_unordered(LOADS_AT_ONCE).count().await;
}
