//! Reading live rows, each with the tide from which a condition on it must count.

use futures::{Stream, stream};
use tidemark_client::{Client, Code, Pull, Row, RowId, Scan};
use tidemark_crdt::{TideNo, limits};

use crate::Error;

pub(crate) enum Live {
    Row(Option<Row>),
    TooLarge,
}

/// The live rows of a range of keys, at one version.
pub(crate) struct LivePage {
    pub rows: Vec<(String, Live)>,
    /// The range's last key, unless it has no end.
    pub upto: Option<String>,
    pub tide: TideNo,
    /// A session that has seen the page.
    pub session: String,
}

/// The live rows, with at least all that `client` has seen. There is at least one page.
pub(crate) fn scan(
    client: Client,
    table: &str,
    prefix: &str,
) -> impl Stream<Item = Result<LivePage, Error>> {
    let first = Scan { prefix: prefix.to_owned(), limit: Some(limits::ROWS), ..Scan::default() };
    stream::try_unfold((client, Some(first)), move |(mut client, scan)| async move {
        let Some(scan) = scan else { return Ok(None) };
        let answer = client.page(table, &scan).await?;
        let (page, tide) = (answer.value, answer.version.tide);
        let found = page.rows.into_iter().map(|row| (row.key.clone(), Live::Row(Some(row))));
        let mut rows = Vec::from_iter(found);
        rows.extend(page.too_large.into_iter().map(|key| (key, Live::TooLarge)));
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        let session = client.session_token().expect("every read gives a session");
        let rest = page.next.clone().map(|next| scan.continued(next));
        Ok(Some((LivePage { rows, upto: page.next, tide, session }, (client, rest))))
    })
}

/// One row, unless it is too large to be read whole.
pub(crate) async fn get(client: &mut Client, row: &RowId) -> Result<(Live, TideNo), Error> {
    match client.get(row, Pull::Recent).await {
        Ok(answer) => Ok((Live::Row(answer.value), answer.version.tide)),
        Err(error) if error.code() == Some(Code::TooLarge) => Ok((Live::TooLarge, 0)),
        Err(error) => Err(error.into()),
    }
}

/// Up to 1,000 rows of any size, and the oldest tide at which one was read.
pub(crate) async fn read(
    client: &mut Client,
    rows: &[RowId],
) -> Result<(Vec<Option<Row>>, TideNo), Error> {
    match client.read(rows, Pull::Recent).await {
        Ok(answer) => return Ok((answer.value, answer.version.tide)),
        Err(error) if error.code() == Some(Code::TooLarge) => {}
        Err(error) => return Err(error.into()),
    }
    let (mut found, mut tide) = (Vec::new(), TideNo::MAX);
    for row in rows {
        let (mut whole, mut after) = (None::<Row>, None);
        loop {
            let page = client.fields(row, after.as_deref(), limits::ELEMENTS, Pull::Recent).await?;
            tide = tide.min(page.version.tide);
            whole = whole.into_iter().chain(page.value.row).reduce(append);
            after = page.value.next;
            if after.is_none() {
                break;
            }
        }
        found.push(whole);
    }
    Ok((found, tide))
}

fn append(mut row: Row, page: Row) -> Row {
    row.registers.extend(page.registers);
    row.ranks.extend(page.ranks);
    row.counters.extend(page.counters);
    for (name, members) in page.sets {
        row.sets.entry(name).or_default().extend(members);
    }
    row
}
