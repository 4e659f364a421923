//! A merging iterator over all layers, in key order, for scans and digests.

use std::iter::Peekable;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryFutureExt;
use tidemark_bucket::Error::Gone;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::sst::{Delta, Joined, KeyRange, Merge, Readahead, Source};
use tidemark_bucket::timing::LEASE_RENEWAL;
use tidemark_crdt::{Row, RowKey, TideNo};
use tokio::time::{sleep, timeout};

use super::preload::Preloaded;
use super::tombstone_scan::record_empty_range;
use super::{answer, read_when_fresh};
use crate::admission::memory::{MemoryEstimate, buffer_or_stop, reserve_or_stop};
use crate::cache::Metered;
use crate::rows::read_view;
use crate::shared::Shared;
use crate::state::{EmptyRanges, OwnOp, RangeView};
use crate::{Error, ReadResult, RequestOptions};

/// This many consecutive deleted rows are worth recording as an empty range.
const MIN_EMPTY_RANGE_ROWS: u64 = 512;
/// After this many consecutive deleted rows, a walk waits for the tombstone scan to find their end.
const TOMBSTONE_SCAN_AFTER: u64 = 4 * MIN_EMPTY_RANGE_ROWS;
/// For walks that are known to be long.
pub(super) const LONG_READAHEAD: Readahead = Readahead { first: 32, max: 96, depth: 4 };
/// About the memory that each block of readahead takes: one block in each of a few layers.
pub(super) const READAHEAD_MEMORY: usize = 128 << 10;
/// About the memory that a walk needs for each tide, apart from its blocks.
const CURSOR_MEMORY: usize = 1 << 10;
/// A walk fetches from this many tides at first for each block of its readahead. That is about one
/// for each row that it expects to need.
const TIDES_PER_BLOCK: usize = 50;
/// The pause before a view is tried again. [`read_view`] makes none once there is a newer snapshot.
const SAME_VIEW_PAUSE: Duration = Duration::from_millis(250);

/// Receives the rows of a walk.
pub(super) trait Visitor: Send {
    /// Whether the walk may take so long that it must not keep beginning again. It then goes on after
    /// a failed GET, and [holds the sweeper back](hold_lease) once it has lost its work to a sweep.
    const IS_LONG: bool = false;

    /// Takes the next row, which may not exist, and says whether to go on. If this fails it must
    /// change nothing, because the row may then be shown again. Deleted rows may be left out.
    fn visit(
        &mut self,
        key: &RowKey,
        row: Joined,
    ) -> impl Future<Output = tidemark_bucket::Result<bool>> + Send;

    /// A key below which the visitor ignores every row, so that the walk may skip to it.
    fn next_wanted(&self) -> Option<&[u8]> {
        None
    }
}

/// Whether a read shows `row`.
pub(super) async fn exists(row: Joined) -> tidemark_bucket::Result<bool> {
    Ok(match row.whole() {
        Some(whole) => whole.exists(),
        None => Box::pin(row.first_visible()).await?.is_some(),
    })
}

/// False only if `row` is known not to exist. A split row would have to be fetched to know that.
pub(super) fn may_exist(row: &Joined) -> bool {
    row.whole().is_none_or(Row::exists)
}

/// Shows each row within `keys` to a visitor, until that says to stop. If the snapshot is swept
/// meanwhile, the walk continues in the next snapshot if no row has changed, and otherwise begins
/// again from `start` at a newer version, with the youngest SSTs [`Preloaded`].
pub(super) async fn walk<T: Visitor>(
    shared: &Shared,
    keys: &KeyRange,
    readahead: Readahead,
    estimate: Option<MemoryEstimate>,
    options: &RequestOptions,
    start: impl Fn() -> T,
) -> Result<ReadResult<T>, Error> {
    let deadline = options.deadline();
    // A walk with long readahead is as fast as the tombstone scan, or is that scan.
    let may_wait = AtomicBool::new(readahead.max < LONG_READAHEAD.max);
    let (restarts, is_metered) = (AtomicU32::new(0), estimate.is_some());
    let lease = OnceLock::new();
    let attempt = || async {
        let (mut view, mut walk, answer) = {
            let mut state = shared.lock();
            let own = state.shown_rows(keys);
            // An own write needs its row's tombstone, so the walk must not skip that row.
            let mut empty_ranges = state.empty_ranges().clone();
            own.iter().for_each(|(key, _)| empty_ranges.exclude(key.as_bytes()));
            let (tide, own) = (state.header().tide, own.into_iter().peekable());
            let keys = empty_ranges.skip(keys);
            let restarts = restarts.load(Ordering::Relaxed);
            let walk =
                Walk { shared, tide, restarts, is_metered, keys, own, empty_ranges, deleted: None };
            (state.view_within(&walk.keys), walk, answer(shared, &state, options, start()))
        };
        let Some(mut answer) = answer else { return Ok(None) };
        loop {
            view.plan_fetches(&walk.keys, readahead.first * TIDES_PER_BLOCK);
            let may_wait_now = may_wait.load(Ordering::Relaxed);
            let mut was_swept = false;
            let rows = walk.run(&view, readahead, may_wait_now, &mut answer.value);
            let rows = rows.inspect_err(|error| was_swept = matches!(error, Gone(_)));
            match read_view(shared, &view.view, deadline, rows).await? {
                Some(Walked::ToTheEnd) => return Ok(Some(answer)),
                Some(Walked::AfterTombstoneScan) => {
                    may_wait.store(false, Ordering::Relaxed);
                    return Ok(None);
                }
                None if T::IS_LONG && !was_swept && !view.view.snapshot.on_disk => {
                    sleep(SAME_VIEW_PAUSE).await;
                    continue;
                }
                None => {}
            }
            let mut state = shared.lock();
            if state.layers().tides_after(walk.tide).is_none_or(|mut since| since.next().is_some())
            {
                let is_replaced = !Arc::ptr_eq(state.layers().snapshot(), &view.view.snapshot);
                if was_swept && is_replaced {
                    restarts.fetch_add(1, Ordering::Relaxed);
                    if T::IS_LONG {
                        let places = &shared.places;
                        lease.get_or_init(|| places.env().spawn(hold_lease(places.clone())));
                    }
                }
                return Ok(None);
            }
            view = state.view_within(&walk.keys);
        }
    };
    read_when_fresh(shared, options, deadline, estimate, attempt).await
}

/// Asks the sweeper to delete no tide or snapshot file, until this is dropped (rule R7 in
/// `docs/protocol.md`). No answer depends on it: a read whose file is swept anyway begins again.
async fn hold_lease(places: tidemark_places::Places) {
    loop {
        let put = timeout(LEASE_RENEWAL, places.put_signal(ObjectKey::Lease, "keep".into()));
        let _ = futures::join!(put, sleep(LEASE_RENEWAL));
    }
}

/// How a walk ended.
enum Walked {
    ToTheEnd,
    /// The walk waited for the tombstone scan, and should begin again with the new empty ranges.
    AfterTombstoneScan,
}

/// One pass over a view, with the own writes that are shown on top of it.
struct Walk<'a> {
    shared: &'a Shared,
    tide: TideNo,
    /// How many earlier passes were lost because an SST was swept.
    restarts: u32,
    is_metered: bool,
    /// The keys that are still to be visited.
    keys: KeyRange,
    own: Peekable<std::vec::IntoIter<(RowKey, Vec<OwnOp>)>>,
    empty_ranges: EmptyRanges,
    /// The sequence of deleted rows that the walk is in: its first key, and its length.
    deleted: Option<(Vec<u8>, u64)>,
}

impl Walk<'_> {
    async fn run(
        &mut self,
        view: &RangeView,
        readahead: Readahead,
        may_wait: bool,
        visitor: &mut impl Visitor,
    ) -> tidemark_bucket::Result<Walked> {
        let env = self.shared.bucket.env();
        let tides = &view.view.tides;
        let _cursors = buffer_or_stop(tides.len() * CURSOR_MEMORY).await;
        if tides.iter().any(|tide| !tide.is_in_memory()) {
            let opening =
                view.opened_at_first().map(|tide| Metered::opening_memory(tide, readahead.first));
            reserve_or_stop(opening.sum()).await;
        }
        let preloaded =
            Preloaded::fetch(self.shared, &view.view, &self.keys, self.restarts, self.is_metered)
                .await?;
        let layers = view.layers(&self.keys, self.is_metered).map(|layer| preloaded.apply(layer));
        let mut merge = Merge::open(env, layers, &self.keys, readahead).await?;
        while let Some(versions) = merge.next().await? {
            if let Some(end) = self.empty_ranges.end_of(versions.key()) {
                self.keys.from = end.to_vec();
                merge.skip_to(end);
                continue;
            }
            // Only an own write needs the tombstone of a deleted row.
            let may_have_own =
                self.own.peek().is_some_and(|(own, _)| own.as_bytes() <= versions.key());
            let row =
                (may_have_own || !versions.is_deleted()).then(|| versions.join(0)).transpose()?;
            self.track_deleted(versions.key(), row.as_ref().is_some_and(may_exist));
            if may_wait && self.request_tombstone_scan() {
                drop(merge);
                self.shared.wait(|state| state.tombstone_scan().is_none().then_some(())).await;
                return Ok(Walked::AfterTombstoneScan);
            }
            if row.is_none() && visitor.next_wanted().is_none() {
                self.move_past(versions.key());
                continue;
            }
            let (key, row) =
                (versions.row_key()?, row.unwrap_or_else(|| Joined::new(Row::default(), 0)));
            if !(self.visit_own_before(Some(&key), visitor).await?
                && self.visit(&key, row, visitor).await?)
            {
                return Ok(Walked::ToTheEnd);
            }
            if let Some(wanted) = visitor.next_wanted().filter(|wanted| *wanted > key.as_bytes()) {
                (self.keys.from, self.deleted) = (wanted.to_vec(), None);
                merge.skip_to(wanted);
            }
        }
        if let Some(end) = self.keys.until.clone() {
            self.track_deleted(&end, true);
        }
        self.visit_own_before(None, visitor).await?;
        Ok(Walked::ToTheEnd)
    }

    /// Asks for a tombstone scan if the sequence of deleted rows has just become long. Returns
    /// whether the scan that is running covers this sequence.
    fn request_tombstone_scan(&self) -> bool {
        let Some((first, TOMBSTONE_SCAN_AFTER)) = &self.deleted else { return false };
        let wanted = KeyRange { from: first.clone(), until: self.keys.until.clone() };
        let running = self.shared.lock().request_tombstone_scan(wanted);
        running.from <= *first && !running.ends_before(first)
    }

    /// Visits the rows that only own writes have, up to `end`. Says whether to go on.
    async fn visit_own_before(
        &mut self,
        end: Option<&RowKey>,
        visitor: &mut impl Visitor,
    ) -> tidemark_bucket::Result<bool> {
        while let Some((key, _)) =
            self.own.peek().filter(|(key, _)| end.is_none_or(|end| key < end))
        {
            let key = key.clone();
            if !self.visit(&key, Joined::new(Row::default(), 0), visitor).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits `row` with the own writes on top, and moves past it. Says whether to go on.
    async fn visit(
        &mut self,
        key: &RowKey,
        mut row: Joined,
        visitor: &mut impl Visitor,
    ) -> tidemark_bucket::Result<bool> {
        if let Some((_, ops)) = self.own.peek().filter(|(own, _)| own == key) {
            row.push(Delta::Whole(OwnOp::layer(ops, self.tide)));
        }
        let go_on = visitor.visit(key, row).await?;
        self.own.next_if(|(own, _)| own == key);
        self.move_past(key.as_bytes());
        Ok(go_on)
    }

    fn move_past(&mut self, key: &[u8]) {
        key.clone_into(&mut self.keys.from);
        self.keys.from.push(0);
    }

    /// Counts consecutive deleted rows. A long sequence is recorded as it grows, so that even a
    /// scan that times out helps the next.
    fn track_deleted(&mut self, key: &[u8], exists: bool) {
        if exists && self.deleted.is_none() {
            return;
        }
        let (first, count) = self.deleted.get_or_insert_with(|| (key.to_vec(), 0));
        *count += 1;
        if *count >= MIN_EMPTY_RANGE_ROWS
            && (exists || count.is_multiple_of(64 * MIN_EMPTY_RANGE_ROWS))
        {
            record_empty_range(self.shared, first, key, self.tide);
        }
        self.deleted.take_if(|_| exists);
    }
}
