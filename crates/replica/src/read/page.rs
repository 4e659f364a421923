//! A page of rows, and the visitor that fills it for a scan or a query.

use serde::Serialize;
use tidemark_bucket::sst::Joined;
use tidemark_crdt::{RowKey, RowValue, Text, limits};

use super::walk::{Visitor, exists};
use super::{Found, charged};

/// One page of a scan or a query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Page {
    /// In the order that was asked for.
    pub rows: Vec<RowValue>,
    /// The keys of the page's other rows, which are too large to be read whole. See
    /// [`Replica::read_page`](crate::Replica::read_page).
    pub too_large: Vec<Text>,
    /// The `after` of the next page, if there is one. For a scan in reverse it is the `before`.
    pub next: Option<Text>,
}

/// Fills a page.
pub(super) struct Collector {
    page: Page,
    last_key: Option<Text>,
    /// The total size of the page's rows.
    size: usize,
    limit: usize,
    max_row_size: usize,
}

impl Collector {
    pub fn new(limit: usize, max_row_size: usize) -> Self {
        Self { page: Page::default(), last_key: None, size: 0, limit, max_row_size }
    }

    /// How many rows the page has or names.
    pub fn len(&self) -> usize {
        self.page.rows.len() + self.page.too_large.len()
    }

    pub fn into_page(self) -> Page {
        self.page
    }
}

impl Visitor for Collector {
    async fn visit(&mut self, key: &RowKey, mut joined: Joined) -> tidemark_bucket::Result<bool> {
        if self.len() == self.limit || self.size > limits::ANSWER {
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
        self.size += found.row().map_or(0, RowValue::size);
        match found {
            Found::Row(None) => return Ok(true),
            Found::Row(Some(row)) => self.page.rows.push(row),
            Found::TooLarge => self.page.too_large.push(key.key().into()),
        }
        self.last_key = Some(key.key().into());
        Ok(true)
    }
}
