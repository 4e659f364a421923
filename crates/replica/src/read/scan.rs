//! Reading a table in pages.

use serde::Serialize;
use tidemark_bucket::sst::{Joined, KeyRange, Readahead};
use tidemark_crdt::{RowKey, RowValue, Text, limits};

use super::walk::{READAHEAD_MEMORY, Visitor, walk};
use super::{Found, TYPICAL_ROW_MEMORY, charged};
use crate::admission::memory::{MemoryEstimate, Priority};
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

/// One page of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Page {
    /// In key order.
    pub rows: Vec<RowValue>,
    /// The keys of the page's other rows, which are too large to be read whole. See
    /// [`Replica::read_page`].
    pub too_large: Vec<Text>,
    /// The `after` of the next page, if there is one.
    pub next: Option<Text>,
}

impl Replica {
    /// One page of a table, at one version.
    pub async fn scan(
        &self,
        scan: &Scan,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page>, Error> {
        if !(1..=limits::ROWS).contains(&scan.limit) {
            return Err(Error::Invalid(format!("`limit` must be from 1 to {}", limits::ROWS)));
        }
        let mut keys = KeyRange::with_prefix(scan.prefix.as_bytes());
        if let Some(after) = &scan.after {
            keys.from = keys.from.max([after.as_bytes(), &[0]].concat());
        }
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
        let (limit, max_row_size) = (scan.limit, self.shared.config.max_row_size);
        let empty = || Collector { page: Page::default(), size: 0, limit, max_row_size };
        let answer = walk(&self.shared, &keys, readahead, estimate, options, empty);
        Ok(answer.await?.map(|collector| collector.page))
    }
}

/// Fills a page.
struct Collector {
    page: Page,
    /// The total size of the page's rows.
    size: usize,
    limit: usize,
    max_row_size: usize,
}

impl Visitor for Collector {
    async fn visit(&mut self, key: &RowKey, mut joined: Joined) -> tidemark_bucket::Result<bool> {
        let Page { rows, too_large, next } = &mut self.page;
        let whole = joined.take_whole();
        if rows.len() + too_large.len() == self.limit || self.size > limits::ANSWER {
            let exists = match whole {
                Some(row) => row.exists(),
                None => {
                    joined.min_visible_size() > 0
                        || Box::pin(joined.first_visible()).await?.is_some()
                }
            };
            if exists {
                *next = rows.last().map(|last| &last.key).max(too_large.last()).cloned();
            }
            return Ok(!exists);
        }
        let found = match whole {
            Some(row) => match charged(Found::of(key, &row, self.max_row_size)) {
                Ok(found) => found,
                Err(_) => return Ok(false),
            },
            None => Box::pin(Found::read(key, joined, self.max_row_size)).await?,
        };
        self.size += found.row().map_or(0, RowValue::size);
        match found {
            Found::Row(row) => rows.extend(row),
            Found::TooLarge => too_large.push(key.key().into()),
        }
        Ok(true)
    }
}
