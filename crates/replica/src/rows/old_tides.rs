//! Searching tides that the replica no longer has, or never had, for the changes of a few rows (rule
//! W10a in `docs/protocol.md`).
//!
//! The bucket keeps each tide for `keep`. After a restart many writes need the same tides at once, so
//! each tide is fetched once for all of them, and a summary of it is cached. A write that runs out of
//! time leaves its summaries for the next attempt.

use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use tidemark_bucket::format::{RecentDeletes, Tide, TideId};
use tidemark_bucket::sst::{InMemorySst, KeyHash, KeyRange, Source};
use tidemark_bucket::{Priority, Result};
use tidemark_crdt::{Span, TideNo, Timestamp};
use tidemark_history::unswept;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::shared::Shared;
use crate::state::latest_write_ms;

/// The GETs in flight for all writes together.
const MAX_FETCHES: usize = 32;
/// The GET of a tide counts once for each this many bytes of the last one.
const BYTES_PER_FETCH: usize = 1 << 20;
/// Enough for the summaries of about a million changes.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// About the memory that a cached summary takes besides its lists.
const ENTRY_OVERHEAD: usize = 256;

/// What a search looks for. The summaries of deletes are much smaller, so they are cached apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Wanted {
    Changes,
    Deletes,
}

/// Which rows one tide has changed, or which it has deleted.
pub(crate) struct TideSummary {
    /// See [`latest_write_ms`].
    pub latest_write_ms: Option<Timestamp>,
    /// In order.
    changed: Vec<KeyHash>,
    pub deletes: RecentDeletes,
}

impl TideSummary {
    fn of(tide: &Tide, wanted: Wanted) -> Result<Self> {
        let (mut changed, mut deletes) = (Vec::new(), RecentDeletes::default());
        let has_any =
            |rows: &&Arc<InMemorySst>| wanted == Wanted::Changes || rows.sst().meta.tombstones > 0;
        if let Some(rows) = tide.rows.as_ref().filter(has_any) {
            for number in rows.index_in_memory().blocks_of(&KeyRange::without_receipts()) {
                let block = rows.decode(number..number + 1)?.remove(0);
                match wanted {
                    Wanted::Changes => changed.extend(block.keys().map(KeyHash::of)),
                    Wanted::Deletes => deletes.add_block(&block),
                }
            }
        }
        deletes.date_by_tide(&tide.header, 0);
        changed.sort_unstable();
        changed.shrink_to_fit();
        Ok(Self { latest_write_ms: latest_write_ms(&tide.header), changed, deletes })
    }

    pub fn has_changed(&self, row: KeyHash) -> bool {
        self.changed.binary_search(&row).is_ok()
    }
}

/// What the searches of one replica share.
pub(crate) struct OldTides {
    fetches: Semaphore,
    last_tide_size: AtomicUsize,
    cache: Mutex<Cache>,
}

impl Default for OldTides {
    fn default() -> Self {
        let fetches = Semaphore::new(MAX_FETCHES);
        Self { fetches, last_tide_size: 0.into(), cache: Mutex::default() }
    }
}

/// `None` stands for a tide that has been swept.
type Entry = Arc<OnceCell<Option<Arc<TideSummary>>>>;

/// The summaries and their sizes, oldest entry first.
#[derive(Default)]
struct Cache {
    entries: LinkedHashMap<(TideNo, Wanted), (Entry, usize)>,
    size: usize,
}

impl Cache {
    fn entry(&mut self, tide: (TideNo, Wanted)) -> Entry {
        if let Some((entry, _)) = self.entries.get(&tide) {
            return entry.clone();
        }
        let entry = Entry::default();
        self.entries.insert(tide, (entry.clone(), 0));
        self.charge(tide, ENTRY_OVERHEAD);
        entry
    }

    fn charge(&mut self, tide: (TideNo, Wanted), bytes: usize) {
        if let Some((_, size)) = self.entries.get_mut(&tide) {
            *size += bytes;
            self.size += bytes;
        }
        while self.size > MAX_CACHED_BYTES
            && let Some((_, (_, size))) = self.entries.pop_front()
        {
            self.size -= size;
        }
    }
}

/// Shows `visit` the tides of `span`, newest first, until it breaks. The replica must have passed them.
/// Returns false if the search ends at a tide that is not kept.
pub(crate) async fn search_old_tides(
    shared: &Shared,
    span: Span,
    wanted: Wanted,
    deadline: Instant,
    mut visit: impl FnMut(&TideSummary) -> ControlFlow<()> + Send,
) -> Result<bool, Error> {
    let search = async {
        // The first tide is never stored.
        let (after, mut upto) = (span.after.max(1), span.upto);
        let mut newest = shared.lock().header().clone();
        while upto > after {
            let Some(header) = unswept::header_for(&shared.places, newest, upto).await? else {
                return Ok(false);
            };
            newest = header.clone();
            let id = move |tide| Some(TideId { term: header.term_of(tide)?, tide });
            let ids = stream::iter((after + 1..=upto).rev().map_while(id));
            let mut summaries =
                pin!(ids.map(|id| summary(shared, id, wanted)).buffered(MAX_FETCHES));
            while let Some(summary) = summaries.next().await {
                let Some(summary) = summary? else { return Ok(false) };
                if visit(&summary).is_break() {
                    return Ok(true);
                }
                upto -= 1;
                tokio::task::consume_budget().await;
            }
        }
        Ok(true)
    };
    read_bucket(shared, deadline, search.boxed()).await
}

/// The tide with this `number`, which the replica has passed, unless it is not kept.
pub(super) async fn read_old_tide(shared: &Shared, number: TideNo) -> Result<Option<Tide>> {
    let newest = shared.lock().header().clone();
    let header = unswept::header_for(&shared.places, newest, number).await?;
    let Some(term) = header.and_then(|it| it.term_of(number)) else { return Ok(None) };
    fetch(shared, TideId { term, tide: number }, Ok).await
}

/// Runs `read` for a write that must be stamped by `deadline`.
pub(super) async fn read_bucket<T>(
    shared: &Shared,
    deadline: Instant,
    read: BoxFuture<'_, Result<T>>,
) -> Result<T, Error> {
    let result = timeout_at(deadline, read).await.map_err(|_| shared.timeout_error())?;
    result.map_err(|error| Error::Unavailable(error.to_string()))
}

async fn summary(shared: &Shared, id: TideId, wanted: Wanted) -> Result<Option<Arc<TideSummary>>> {
    let cache = &shared.old_tides.cache;
    let entry = cache.lock().entry((id.tide, wanted));
    let summarize = || async {
        let summary = fetch(shared, id, move |tide| TideSummary::of(&tide, wanted)).await?;
        let size = |it: &TideSummary| size_of_val(&it.changed[..]) + it.deletes.memory();
        cache.lock().charge((id.tide, wanted), summary.as_ref().map_or(0, size));
        Ok(summary.map(Arc::new))
    };
    entry.get_or_try_init(summarize).await.cloned()
}

/// Downloads a tide in its turn, and lets a background thread `decode` it. While the store throttles,
/// one is fetched at a time.
async fn fetch<T: Send + 'static>(
    shared: &Shared,
    id: TideId,
    decode: impl FnOnce(Tide) -> Result<T> + Send + 'static,
) -> Result<Option<T>> {
    let OldTides { fetches, last_tide_size, .. } = &shared.old_tides;
    let weight = match shared.bucket.limits(Priority::Background) {
        true => MAX_FETCHES,
        false => last_tide_size.load(Relaxed).div_ceil(BYTES_PER_FETCH).clamp(1, MAX_FETCHES),
    };
    let _turn = fetches.acquire_many(weight as u32).await;
    let Some(tide) = unswept::read(&shared.places, id).await? else { return Ok(None) };
    last_tide_size.store(tide.rows.as_ref().map_or(0, |rows| rows.object().len()), Relaxed);
    shared.bucket.env().spawn_background(async move { decode(tide) }).await.map(Some)
}
