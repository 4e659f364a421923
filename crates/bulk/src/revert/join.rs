//! A merge join of an earlier version with a scan of the live table.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_crdt::{RowValue, TideNo};

use crate::Error;
use crate::live::{Live, LivePage};

/// One key, with its row in the earlier version and in the live table.
pub(super) struct Pair {
    pub key: String,
    pub then: Option<RowValue>,
    pub now: Live,
    /// The tide at which the live row, or its absence, was read.
    pub tide: TideNo,
    /// A session that has seen that.
    pub session: String,
}

/// Each key of either stream, in order.
pub(super) fn join(
    earlier: impl Stream<Item = Result<RowValue, Error>>,
    pages: impl Stream<Item = Result<LivePage, Error>>,
) -> impl Stream<Item = Result<Pair, Error>> {
    // No key is empty, so this page covers none.
    let page =
        LivePage { rows: Vec::new(), upto: Some(String::new()), tide: 0, session: String::new() };
    let start = (Box::pin(earlier.fuse()), None::<RowValue>, Box::pin(pages), page);
    stream::try_unfold(start, async |(mut earlier, mut then, mut pages, mut page)| {
        if then.is_none() {
            then = earlier.try_next().await?;
        }
        // Only the page whose range has a key shows that its row is absent.
        let is_beyond = |upto: &String| then.as_ref().is_none_or(|row| *row.key > **upto);
        while page.rows.is_empty() && page.upto.as_ref().is_some_and(is_beyond) {
            page = pages.try_next().await?.expect("the last page has no end");
            page.rows.reverse();
        }
        let keys = [then.as_ref().map(|row| &*row.key), page.rows.last().map(|(key, _)| &**key)];
        let Some(key) = keys.into_iter().flatten().min().map(String::from) else { return Ok(None) };
        let now = page.rows.pop_if(|(live, _)| *live == key).map_or(Live::Row(None), |it| it.1);
        let (tide, session) = (page.tide, page.session.clone());
        let pair = Pair { then: then.take_if(|row| row.key == key), now, key, tide, session };
        Ok(Some((pair, (earlier, then, pages, page))))
    })
}
