//! Readahead for the parts of large rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{Directory, Source, StoredPart};
use crate::{Error, ObjectKey, Result};

/// The bytes that the first request reads ahead. Each further one reads four times as many.
const MIN_READAHEAD: u64 = 128 << 10;
const MAX_READAHEAD: u64 = 4 << 20;

/// The parts that one layer's reader has fetched ahead. Clones share them.
#[derive(Clone)]
pub(super) struct PartBuffer {
    /// Whether readahead continues into the parts of the next rows. A scan wants that.
    across_rows: bool,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Default)]
struct State {
    /// The fetched parts, by object and offset.
    parts: BTreeMap<(ObjectKey, u64), StoredPart>,
    readahead: u64,
}

impl PartBuffer {
    /// A buffer whose readahead stops at the end of the row.
    pub fn for_one_row() -> Self {
        Self { across_rows: false, state: Arc::default() }
    }

    /// A buffer whose readahead continues into the next rows.
    pub fn for_scan() -> Self {
        Self { across_rows: true, state: Arc::default() }
    }

    /// A buffer with the same parts, which shares nothing with this one from now on.
    pub fn duplicate(&self) -> Self {
        let state = Arc::new(Mutex::new(self.state.lock().clone()));
        Self { across_rows: self.across_rows, state }
    }

    /// Part number `part` of `directory`, which is from `source`.
    pub async fn get(
        &self,
        source: &dyn Source,
        directory: &Directory,
        part: usize,
    ) -> Result<StoredPart> {
        let sst = source.sst();
        let id = (sst.key, sst.parts_range(directory, part..part + 1).start);
        let take = || self.state.lock().parts.remove(&id);
        if let Some(part) = take() {
            return Ok(part);
        }
        self.drop_before(source, directory, part);
        self.fetch(source, directory, part..part + 1, true).await?;
        take().ok_or_else(|| Error::corrupt(sst.key, "it lacks a part that it lists"))
    }

    /// Keeps only the parts of `source` from number `part` of `directory` on.
    pub fn drop_before(&self, source: &dyn Source, directory: &Directory, part: usize) {
        let sst = source.sst();
        let first = sst.parts_range(directory, part..part + 1).start;
        self.state.lock().parts.retain(|&(key, start), _| key == sst.key && start >= first);
    }

    /// Fetches all the parts of `directory` that are not buffered, in concurrent requests.
    pub async fn fetch_all(&self, source: &dyn Source, directory: &Directory) -> Result<()> {
        let (sst, count) = (source.sst(), directory.count());
        let range = |parts| sst.parts_range(directory, parts);
        let is_here = |&part: &usize| {
            self.state.lock().parts.contains_key(&(sst.key, range(part..part + 1).start))
        };
        let (mut first, mut requests) = ((0..count).take_while(is_here).count(), Vec::new());
        for end in first + 1..=count {
            let bytes = range(first..end);
            if end == count || bytes.end - bytes.start >= MAX_READAHEAD {
                requests.push(self.fetch(source, directory, first..end, end == count));
                first = end;
            }
        }
        try_join_all(requests).await.map(drop)
    }

    async fn fetch(
        &self,
        source: &dyn Source,
        directory: &Directory,
        parts: Range<usize>,
        read_ahead: bool,
    ) -> Result<()> {
        let sst = source.sst();
        let (range, mut readahead) = (sst.parts_range(directory, parts), 0);
        if read_ahead {
            let row = sst.parts_range(directory, 0..directory.count());
            let end = if self.across_rows { sst.all_parts_range().end } else { row.end };
            let mut state = self.state.lock();
            state.readahead = (state.readahead * 4).clamp(MIN_READAHEAD, MAX_READAHEAD);
            readahead = state.readahead.min(end.saturating_sub(range.end));
        }
        let fetched = source.parts(range, readahead).await?;
        self.state.lock().parts.extend(fetched.into_iter().map(|it| ((sst.key, it.start), it)));
        Ok(())
    }
}
