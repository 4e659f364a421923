//! Reading a table in pages.

use tidemark_bucket::sst::{KeyRange, Readahead};
use tidemark_crdt::{RowKey, limits};

use super::page::{Collector, Page};
use super::pinned::PinnedRows;
use super::reverse::walk_backward;
use super::walk::{READAHEAD_MEMORY, walk};
use super::{RowList, TYPICAL_ROW_MEMORY, answer, read_when_fresh};
use crate::admission::memory::{MemoryEstimate, Priority};
use crate::rows::read_view;
use crate::{Error, ReadResult, Replica, RequestOptions};

/// About how many rows a block holds, for sizing a scan's first request.
const ROWS_PER_BLOCK: usize = 100;

/// Asks for one page of a table.
#[derive(Clone, Debug)]
pub struct Scan {
    /// The table, and what the keys start with. See [`RowKey::prefix`].
    pub prefix: RowKey,
    /// Only rows after this one.
    pub after: Option<RowKey>,
    /// The most rows to return or to name as too large.
    pub limit: usize,
}

/// A [`Scan`] with an end and a direction.
#[derive(Clone, Debug)]
pub struct RangeScan {
    /// The table, the prefix, the lower bound and the limit.
    pub scan: Scan,
    /// Only rows before this one.
    pub before: Option<RowKey>,
    /// Whether to begin with the last row. The bounds keep their meaning.
    pub reverse: bool,
}

impl Replica {
    /// One page of a table, at one version.
    pub async fn scan(
        &self,
        scan: &Scan,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page>, Error> {
        let range = RangeScan { scan: scan.clone(), before: None, reverse: false };
        self.scan_range(&range, options).await
    }

    /// As [`Self::scan`], with an end and a direction.
    pub async fn scan_range(
        &self,
        scan: &RangeScan,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page>, Error> {
        self.scan_into(scan, options).await
    }

    /// As [`Self::scan_range`], with the rows in the form `R`.
    pub async fn scan_into<R: RowList>(
        &self,
        RangeScan { scan, before, reverse }: &RangeScan,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page<R>>, Error> {
        if !(1..=limits::ROWS).contains(&scan.limit) {
            return Err(Error::Invalid(format!("`limit` must be from 1 to {}", limits::ROWS)));
        }
        let keys = KeyRange::with_prefix(scan.prefix.as_bytes()).intersect(&KeyRange {
            from: scan.after.as_ref().map_or(Vec::new(), |after| [after.as_bytes(), &[0]].concat()),
            until: before.as_ref().map(|before| before.as_bytes().to_vec()),
        });
        let readahead = Readahead { first: 2 + scan.limit / ROWS_PER_BLOCK, max: 64, depth: 2 };
        let is_short = scan.limit <= ROWS_PER_BLOCK;
        // `limit` says little about what a scan will find. Each scan reserves enough for one block
        // of rows, and is charged for more as it meets them.
        let estimate = Some(MemoryEstimate {
            buffers: readahead.first.min(3) * READAHEAD_MEMORY,
            expected: scan.limit.min(ROWS_PER_BLOCK) * TYPICAL_ROW_MEMORY,
            max: usize::MAX,
            priority: if is_short { Priority::ShortScan } else { Priority::Request },
        });
        let shared = &*self.shared;
        let empty = || Collector::<R>::new(scan.limit, shared);
        if !reverse {
            let answer = walk(shared, &keys, readahead, estimate, options, empty).await?;
            return Ok(answer.map(Collector::into_page));
        }
        let deadline = options.deadline();
        let attempt = || async {
            let (rows, answer) = {
                let state = shared.lock();
                (PinnedRows::new(&state, &keys), answer(shared, &state, options, empty()))
            };
            let Some(mut answer) = answer else { return Ok(None) };
            let walk = walk_backward(shared, &rows, &keys, scan.limit + 1, &mut answer.value);
            let walked = read_view(shared, &rows.view, deadline, Box::pin(walk)).await?;
            Ok(walked.map(|()| answer.map(Collector::into_page)))
        };
        read_when_fresh(shared, options, deadline, estimate, attempt).await
    }
}
