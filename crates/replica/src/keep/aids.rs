//! Which indexes and filters to keep in memory, and how quickly to fetch them.
//!
//! An index saves a whole round trip, so indexes come first. A filter saves only a request that
//! would have run beside the others. Small, young runs give the most of that for their size.
//!
//! A large merge brings tens of megabytes of filters, and every replica learns of it within the
//! same few seconds. No read waits for a filter, so those that are not small come in a trickle.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tidemark_bucket::table::Source;
use tidemark_bucket::{Result, Task};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::layers::{FetchLimiter, Handle, Parts, Snapshot};
use crate::state::Shared;

/// A load that the store throttled is tried again after this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// So many bytes of filters come with their indexes, in the same requests.
const FILTERS_AT_ONCE: usize = 512 << 10;
/// The rest come at this pace, which is about that of the tides at 30,000 writes a second.
const FILTER_BYTES_A_SECOND: f64 = 1e6;

/// The loading of a snapshot's aids. Dropping it stops that, and keeps what has come.
pub(super) struct Warming {
    indexed: oneshot::Receiver<()>,
    _task: Task<()>,
}

impl Warming {
    /// Drops the aids of `snapshot` and its tides that do not fit the budget, and starts to load
    /// those that do.
    pub fn start(shared: &Shared, snapshot: &Snapshot) -> Self {
        let (tell, indexed) = oneshot::channel();
        let at_once = if snapshot.on_disk { usize::MAX } else { FILTERS_AT_ONCE };
        let missing = ration(tables(shared, snapshot), shared.budget.indexes);
        let caches = shared.caches.clone();
        let load = async move {
            let filters_left = load_indexes(&caches.limiter, missing, at_once).await;
            tell.send(()).ok();
            trickle(&caches.limiter, filters_left).await;
        };
        Self { indexed, _task: shared.bucket.env().spawn(load) }
    }

    /// Waits until a read of the snapshot takes only one round trip. Call it once.
    pub async fn indexed(&mut self) {
        (&mut self.indexed).await.ok();
    }
}

/// The tables that are not in memory whole, youngest first.
fn tables(shared: &Shared, snapshot: &Snapshot) -> Vec<Arc<Handle>> {
    let mut tables: Vec<_> = snapshot.files().cloned().collect();
    if let Some(tides) = shared.lock().layers.tides_after(snapshot.tide) {
        tables.extend(tides.map(|(_, tide)| tide.clone()).filter(|tide| tide.resident_size() == 0));
    }
    tables.reverse();
    tables
}

/// Shares out `budget`, drops what gets none of it, and returns the parts still to be loaded.
fn ration(tables: Vec<Arc<Handle>>, mut budget: usize) -> Vec<(Arc<Handle>, Parts)> {
    let mut afford =
        |size: usize| size > 0 && budget.checked_sub(size).map(|rest| budget = rest).is_some();
    let indexes: Vec<_> = tables.iter().map(|table| afford(table.index_memory())).collect();
    let missing = |(table, index): (Arc<Handle>, bool)| {
        let filter = index && afford(filter_size(&table));
        let missing = table.keep_only(Parts { index, filter });
        (table, missing)
    };
    tables.into_iter().zip(indexes).map(missing).collect()
}

/// Loads the indexes, and `allowance` bytes of filters. Returns the tables whose filters must wait.
async fn load_indexes(
    limiter: &FetchLimiter,
    missing: Vec<(Arc<Handle>, Parts)>,
    mut allowance: usize,
) -> Vec<Arc<Handle>> {
    let (mut loads, mut filters_left) = (Vec::new(), Vec::new());
    for (table, Parts { index, filter }) in missing {
        let with_filter = filter && filter_size(&table) <= allowance;
        if with_filter {
            allowance -= filter_size(&table);
        } else if filter {
            filters_left.push(table.clone());
        }
        if index || with_filter {
            // Whoever needs an index that failed to load will try for themselves.
            loads.push(async move {
                in_background(limiter, &table, || table.load(with_filter)).await;
            });
        }
    }
    join_all(loads).await;
    filters_left
}

async fn trickle(limiter: &FetchLimiter, tables: Vec<Arc<Handle>>) {
    for table in tables {
        let pause = Duration::from_secs_f64(filter_size(&table) as f64 / FILTER_BYTES_A_SECOND);
        // One that fails is tried again with the next snapshot.
        join(in_background(limiter, &table, || table.load_filter()), sleep(pause)).await;
    }
}

/// Runs `load` within the limits on background fetches, and again for as long as it is throttled.
async fn in_background<T, F: Future<Output = Result<T>>>(
    limiter: &FetchLimiter,
    table: &Handle,
    load: impl Fn() -> F,
) {
    loop {
        let _permit = limiter.background_permit(!table.is_on_disk()).await;
        if !Box::pin(load()).await.is_err_and(|error| error.is_throttled()) {
            return;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn filter_size(table: &Handle) -> usize {
    table.table().meta.filter_size as usize
}
