//! Reading rows that are too large for the row cache.
//!
//! Such a row is streamed from a view of the layers, with the own writes as one more layer on top.
//! The answer has the version of that view, so nothing needs to be brought up to date afterwards.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use serde::Serialize;
use tidemark_bucket::sst::{Delta, Joined};
use tidemark_crdt::{ElementKey, Row, RowKey, RowValue, TideNo, limits};
use tokio::time::Instant;

use super::{answer, read_when_fresh, row_memory};
use crate::admission::memory::{MemoryEstimate, Priority, charge_or_stop, hold_or_stop};
use crate::cache::View;
use crate::rows::read_view;
use crate::shared::Shared;
use crate::state::State;
use crate::{Error, ReadResult, Replica, RequestOptions};

/// The readers of one batch's large rows hold about this much memory at once.
const BATCH_READER_MEMORY: usize = 16 * READER_MEMORY;
/// A page of a row takes no further element once it has this many bytes.
const MAX_PAGE_SIZE: usize = 4 << 20;
/// About the memory for the parts that a reader of one row holds: a few in each of a few layers.
const READER_MEMORY: usize = 1 << 20;

/// What a read finds for one key.
#[derive(Clone, Debug, Serialize)]
pub(crate) enum Found {
    /// The row, if it exists.
    Row(Option<RowValue>),
    /// The row exists, and must be read in pages.
    TooLarge,
}

impl Found {
    /// What a read finds for the row `key` in the state `row`.
    pub fn of(key: &RowKey, row: &Row, max_size: usize) -> Self {
        match row.value(key) {
            Some(value) if value.json_size() > max_size => Self::TooLarge,
            value => Self::Row(value),
        }
    }

    /// As [`Self::of`], charging the memory of the value. It stops as soon as the row is known to
    /// be too large, which is often before any part is fetched.
    pub async fn read(
        key: &RowKey,
        mut joined: Joined,
        max_size: usize,
    ) -> tidemark_bucket::Result<Self> {
        if joined.min_visible_size() > max_size as u64 {
            return Ok(Self::TooLarge);
        }
        // Beyond this, the row is probably too large, and most of its parts will not be needed.
        let _parts;
        if joined.parts_size() <= 2 * max_size as u64 {
            _parts = hold_or_stop(joined.parts_size() as usize).await;
            joined.prefetch().await?;
        }
        let (mut row, mut size) = (None, 0);
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(chunk) = reader.next().await? {
            let Some(value) = chunk.row.value(key) else { continue };
            charge_or_stop(row_memory(&value)).await;
            size += row.get_or_insert_with(|| RowValue::empty(key)).append(value);
            if size > max_size {
                return Ok(Self::TooLarge);
            }
        }
        Ok(Self::Row(row))
    }

    pub fn row(&self) -> Option<&RowValue> {
        if let Self::Row(row) = self { row.as_ref() } else { None }
    }
}

/// Some large rows at one version, ready to be read without the lock.
pub(super) struct LargeRows<'a> {
    view: View,
    tide: TideNo,
    /// Each key, with the own writes that are shown on top of the view.
    own: BTreeMap<&'a RowKey, Row>,
}

type FoundRows<'a> = BTreeMap<&'a RowKey, Found>;

impl<'a> LargeRows<'a> {
    pub fn new(state: &State, keys: Vec<&'a RowKey>) -> Self {
        let shown = |key| (key, state.shown_layer(key).unwrap_or_default());
        let own = keys.into_iter().map(shown).collect();
        Self { view: state.layers().view(), tide: state.header().tide, own }
    }

    fn with_own(&self, key: &RowKey, mut row: Joined) -> Joined {
        row.push(Delta::Whole(self.own[key].clone()));
        row
    }

    fn missing_from(&self, found: &FoundRows<'a>) -> Vec<&'a RowKey> {
        self.own.keys().copied().filter(|key| !found.contains_key(key)).collect()
    }

    /// What a read finds for each key. `None` means that the read must start again at a newer
    /// version.
    ///
    /// When a file is swept, the finished rows are kept, and the others are read from a newer
    /// snapshot if no tide has changed them. Otherwise a far replica might never finish a batch.
    pub async fn read(
        &self,
        shared: &Shared,
        deadline: Instant,
    ) -> Result<Option<FoundRows<'a>>, Error> {
        let (mut newer_view, mut found) = (None, FoundRows::new());
        loop {
            let view = newer_view.as_ref().unwrap_or(&self.view);
            let read = self.read_missing(view, shared.config.max_row_size, &mut found);
            if let Some(fits) = read_view(shared, view, deadline, read).await? {
                return if fits { Ok(Some(found)) } else { Err(Error::TooLarge) };
            }
            let state = shared.lock();
            let layers = state.layers();
            if self.missing_from(&found).iter().any(|key| layers.may_have_changed(key, self.tide)) {
                return Ok(None);
            }
            newer_view = Some(layers.view());
        }
    }

    /// Adds as many of the missing rows to `found` as it can. Says whether all fit in one answer.
    async fn read_missing(
        &self,
        view: &View,
        max_size: usize,
        found: &mut FoundRows<'a>,
    ) -> tidemark_bucket::Result<bool> {
        let (keys, max_total) = (self.missing_from(found), limits::ANSWER + max_size);
        let (rows, mut outcome) = view.joined(&keys).await;
        let with_own = |(key, row): (_, Option<_>)| Some((key, self.with_own(key, row?)));
        let rows: Vec<_> = keys.into_iter().zip(rows).filter_map(with_own).collect();
        let sizes = rows.iter().map(|(_, row)| row.min_visible_size() as usize);
        if sizes.filter(|&size| size <= max_size).sum::<usize>() > max_total {
            return Ok(false);
        }
        // Each row takes several round trips, so the smaller the rows, the more are read at once.
        let largest = rows.iter().map(|(_, row)| row.parts_size() as usize).max().unwrap_or(0);
        let concurrency = BATCH_READER_MEMORY / largest.clamp(1, READER_MEMORY);
        // The parts are those of all versions of a row, and can be far larger than the answer.
        let concurrency = concurrency.min(limits::ANSWER / largest.clamp(1, limits::ANSWER));
        let read = |(key, row)| async move { (key, Found::read(key, row, max_size).await) };
        let reads: Vec<_> = rows.into_iter().map(read).collect();
        let mut reads = stream::iter(reads).buffer_unordered(concurrency);
        let json_size = |found: &Found| found.row().map_or(0, RowValue::answer_size);
        let mut total: usize = found.values().map(json_size).sum();
        while let Some((key, result)) = reads.next().await {
            match result {
                Ok(row) => {
                    total += json_size(&row);
                    found.insert(key, row);
                }
                Err(error) => outcome = Err(error),
            }
            // One row's limit does not count its escapes.
            if total > max_total && found.len() > 1 {
                return Ok(false);
            }
        }
        outcome.map(|()| true)
    }
}

/// Some of the registers, counters and set members of one row.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowPage {
    /// A row with only this page's elements, or `None` if the page is empty.
    pub row: Option<RowValue>,
    /// The `after` of the next page, if there is one.
    pub next: Option<ElementKey>,
}

impl Replica {
    /// Up to `limit` elements of the row `key` that come after `after`, at one version. This reads
    /// a row of any size: registers first, then counters, then the members of sets.
    pub async fn read_page(
        &self,
        key: &RowKey,
        after: Option<&ElementKey>,
        limit: usize,
        options: &RequestOptions,
    ) -> Result<ReadResult<RowPage>, Error> {
        if !(1..=limits::ELEMENTS).contains(&limit) {
            return Err(Error::Invalid(format!("`limit` must be from 1 to {}", limits::ELEMENTS)));
        }
        let (shared, deadline) = (&*self.shared, options.deadline());
        let from = after.cloned().map_or(ElementKey::MIN, ElementKey::successor);
        let attempt = || async {
            let (rows, answer) = {
                let state = shared.lock();
                (LargeRows::new(&state, vec![key]), answer(shared, &state, options, ()))
            };
            let Some(answer) = answer else { return Ok(None) };
            let read = async {
                let row = rows.view.all_joined(&[key]).await?.remove(0);
                page(key, rows.with_own(key, row), &from, limit).await
            };
            let page = read_view(shared, &rows.view, deadline, read).await?;
            Ok(page.map(|page| answer.map(|()| page)))
        };
        let priority = Priority::Request;
        let estimate =
            MemoryEstimate { buffers: READER_MEMORY, expected: 0, max: usize::MAX, priority };
        read_when_fresh(shared, options, deadline, Some(estimate), attempt).await
    }
}

async fn page(
    key: &RowKey,
    joined: Joined,
    from: &ElementKey,
    limit: usize,
) -> tidemark_bucket::Result<RowPage> {
    let (mut row, mut count, mut size, mut last, mut next) = (Row::default(), 0, 0, None, None);
    let mut reader = joined.read_from(from.clone());
    while next.is_none()
        && let Some(chunk) = reader.next().await?
    {
        for element in chunk.row.into_elements().filter(|element| element.exists()) {
            if count == limit || size >= MAX_PAGE_SIZE {
                next = last.take();
                break;
            }
            (count, size) = (count + 1, size + element.answer_size());
            last = Some(element.key().clone());
            row.push(element);
        }
    }
    let row = row.value(key);
    charge_or_stop(row.as_ref().map_or(0, row_memory)).await;
    Ok(RowPage { row, next })
}
