//! The rows of a scan or a query, which say how current they are.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{fmt, vec};

use futures::stream::BoxStream;
use futures::{Stream, StreamExt};

use crate::{Answer, Error, Row, Version};

type PageOfRows = Answer<Vec<Result<Row, Error>>>;

/// A stream of rows that are fetched a page at a time.
///
/// Its methods concern the pages that have been fetched. So once the stream has ended they cover
/// every row, and also the rows that are missing.
#[must_use = "a stream fetches nothing until it is polled"]
pub struct Rows<'a> {
    pages: BoxStream<'a, Result<PageOfRows, Error>>,
    rows: vec::IntoIter<Result<Row, Error>>,
    version: Option<Version>,
    stale: bool,
    age_ms: u64,
}

impl<'a> Rows<'a> {
    pub(crate) fn new(pages: impl Stream<Item = Result<PageOfRows, Error>> + Send + 'a) -> Self {
        let rows = vec::IntoIter::default();
        Self { pages: pages.boxed(), rows, version: None, stale: false, age_ms: 0 }
    }

    /// The version of the latest page, which has the latest row.
    pub fn version(&self) -> Option<&Version> {
        self.version.as_ref()
    }

    /// Whether any page was [stale](Answer::stale).
    pub fn stale(&self) -> bool {
        self.stale
    }

    /// The greatest [`Answer::age_ms`] of any page.
    pub fn age_ms(&self) -> u64 {
        self.age_ms
    }
}

impl Stream for Rows<'_> {
    type Item = Result<Row, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(row) = self.rows.next() {
                return Poll::Ready(Some(row));
            }
            let Some(page) = ready!(self.pages.poll_next_unpin(context)?) else {
                return Poll::Ready(None);
            };
            (self.rows, self.version) = (page.value.into_iter(), Some(page.version));
            self.stale |= page.stale;
            self.age_ms = self.age_ms.max(page.age_ms);
        }
    }
}

impl fmt::Debug for Rows<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rows")
            .field("version", &self.version)
            .field("stale", &self.stale)
            .finish_non_exhaustive()
    }
}
