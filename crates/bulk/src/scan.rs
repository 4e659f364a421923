//! Reading the live rows under a prefix.

use futures::{Stream, stream};
use tidemark_client::{Client, Pull, Row, Scan};
use tidemark_crdt::limits;

use crate::Error;

pub(crate) enum Live {
    Row(Option<Row>),
    TooLarge,
}

/// A page of live rows, and the session that has seen it.
pub(crate) type LivePage = (Vec<(String, Live)>, String);

/// The live rows, as of every write that was saved before the call. There is at least one page.
pub(crate) fn scan(
    client: Client,
    table: &str,
    prefix: &str,
) -> impl Stream<Item = Result<LivePage, Error>> {
    let (prefix, limit) = (prefix.to_owned(), Some(limits::ROWS));
    let first = Scan { prefix, limit, pull: Pull::Strong, ..Scan::default() };
    stream::try_unfold((client, Some(first)), move |(mut client, scan)| async move {
        let Some(scan) = scan else { return Ok(None) };
        let page = client.page(table, &scan).await?.value;
        let found = page.rows.into_iter().map(|row| (row.key.clone(), Live::Row(Some(row))));
        let mut rows = Vec::from_iter(found);
        rows.extend(page.too_large.into_iter().map(|key| (key, Live::TooLarge)));
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        let session = client.session_token().expect("every read gives a session");
        Ok(Some(((rows, session), (client, page.next.map(|next| scan.continued(next))))))
    })
}
