//! A page of rows, and the visitor that fills it for a scan or a query.

use std::ops::RangeInclusive;

use serde::Serialize;
use tidemark_bucket::Env;
use tidemark_bucket::sst::Joined;
use tidemark_crdt::{RowKey, RowValue, Text, limits};

use super::walk::{Visitor, exists};
use super::{Found, RowList, charged};
use crate::shared::Shared;

/// A page ends once it has this fraction of the memory for answers. A read may reserve twice its
/// size, and an answer of over three eighths would have to wait for those of other tokens.
const PAGE_DIVISOR: u64 = 8;
const PAGE_SIZES: RangeInclusive<u64> = 1 << 20..=limits::ANSWER as u64;

/// One page of a scan or a query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Page<R = Vec<RowValue>> {
    /// In the order that was asked for.
    pub rows: R,
    /// The keys of the page's other rows, which are too large to be read whole. See
    /// [`Replica::read_page`](crate::Replica::read_page).
    pub too_large: Vec<Text>,
    /// The `after` of the next page, if there is one. For a scan in reverse it is the `before`.
    pub next: Option<Text>,
}

/// Fills a page.
pub(super) struct Collector<R> {
    page: Page<R>,
    /// How many rows the page has or names.
    len: usize,
    env: Env,
    last_key: Option<Text>,
    /// The total size of the page's rows.
    size: usize,
    max_size: usize,
    limit: usize,
    max_row_size: usize,
}

impl<R: RowList> Collector<R> {
    pub fn new(limit: usize, shared: &Shared) -> Self {
        let (env, max_row_size) = (shared.bucket.env().clone(), shared.config.max_row_size);
        let share = shared.config.answer_memory / PAGE_DIVISOR;
        let max_size = share.clamp(*PAGE_SIZES.start(), *PAGE_SIZES.end()) as usize;
        Self {
            page: Page::default(),
            len: 0,
            env,
            last_key: None,
            size: 0,
            max_size,
            limit,
            max_row_size,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn into_page(self) -> Page<R> {
        self.page
    }
}

impl<R: RowList> Visitor for Collector<R> {
    async fn visit(&mut self, key: &RowKey, mut joined: Joined) -> tidemark_bucket::Result<bool> {
        if self.len() == self.limit || self.size > self.max_size {
            let exists = exists(joined).await?;
            self.page.next = self.last_key.clone().filter(|_| exists);
            return Ok(!exists);
        }
        let found = match joined.take_whole() {
            Some(row) => match charged(Found::of(key, &row, self.max_row_size)) {
                Ok(found) => found,
                Err(_) => return Ok(false),
            },
            None => Box::pin(Found::read(key, joined, self.max_row_size)).await?,
        };
        let size = found.row().map_or(0, |row| row.size() + row.escapes_size());
        match found {
            Found::Row(None) => return Ok(true),
            Found::Row(Some(row)) => self.page.rows.add(row, &self.env).await,
            Found::TooLarge => self.page.too_large.push(key.key().into()),
        }
        (self.len, self.size) = (self.len + 1, self.size + size);
        self.last_key = Some(key.key().into());
        Ok(true)
    }
}
